package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"strings"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// A branch stays in memory for restAfter checkpoints after its last use, unless more than maxAwake are there. Whoever opens
// the manifest must read each of those apart, and a peer that copies the state waits for that.
const restAfter, maxAwake = 64, 4096

// lazyManifest is the manifest of a [Store]. An old state's has millions of entries, nearly all of which never
// change again. So a branch that rests keeps only its hash and size in memory, and its entries stay on the disk.
//
// The disk has a table with a row for each branch: those two figures while it rests, and otherwise nothing. So a
// start reads only the branches in use. Others who write the manifest ignore the table. It
// counts only while its seal matches the stored certificate, and is otherwise made again from all the entries.
type lazyManifest struct {
	Manifest
	disk              store.Reader
	sealed, committed int         // checkpoints since it was opened
	digests           [][32]byte  // of the committed checkpoint, and then of the later ones
	table             store.Batch // a new one, until it is committed
}

func sealOf(certificate []byte, digest [32]byte) []byte {
	seal := sha256.Sum256(slices.Concat(certificate, digest[:]))
	return seal[:]
}

func openManifest(disk store.Reader) (*lazyManifest, error) {
	m := &lazyManifest{disk: disk}
	sound, err := m.readTable()
	if err == nil && !sound {
		m = &lazyManifest{disk: disk}
		err = m.makeTable()
	}
	m.digests = [][32]byte{m.Summary().Digest}
	return m, err
}

// readTable reports whether the disk's table is that of its state.
func (m *lazyManifest) readTable() (bool, error) {
	status, certificate, err := ReadStatus(m.disk)
	if store.IsBadValue(err) || err == nil && (status != Whole || len(certificate) == 0) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err = scanPrefix(m.disk, prefixBranch, func(prefix string, row []byte) {
		b, r := &branch{prefix: prefix, listed: true, resting: len(row) > 0}, codec.NewReader(row)
		r.Fill(b.hash[:])
		b.size = r.Uvarint()
		m.branches = append(m.branches, b)
	})
	for _, b := range m.branches {
		if !b.resting && err == nil {
			b.segments, err = readEntries(m.disk, prefixManifest, b)
			b.size = uint64(len(appendEntries(nil, b.segments)))
		}
		m.size += b.size
	}
	if err != nil {
		return false, err
	}
	seal, err := m.disk.Get([]byte(keyBranchSeal))
	return bytes.Equal(seal, sealOf(certificate, m.Summary().Digest)), err
}

// makeTable reads every entry, and keeps none.
func (m *lazyManifest) makeTable() error {
	hashes := map[*branch]hash.Hash{}
	err := scanPrefix(m.disk, prefixManifest, func(id string, entry []byte) {
		b := m.branchFor(id)
		if hashes[b] == nil {
			hashes[b] = sha256.New()
		}
		hashes[b].Write(entry)
		b.size, m.size = b.size+uint64(len(entry)), m.size+uint64(len(entry))
	})
	m.tidy()
	for _, b := range m.branches {
		b.hash = [32]byte(hashes[b].Sum(nil))
	}
	storeTable(&m.table, &m.Manifest)
	return err
}

// storeTable puts all of m's branches to rest, and adds a table of just those to b.
func storeTable(b *store.Batch, m *Manifest) {
	b.DeleteRange([]byte(prefixBranch), endOf(prefixBranch))
	for _, branch := range m.branches {
		branch.rest(b)
	}
}

// span returns the range of a branch's keys. Other branches' may sort between them.
func (b *branch) span() keyRange {
	if b.prefix == "" {
		return keyRange{"\x00", "\xff\xff\x00"}
	}
	return keyRange{b.prefix + "\x00\x00", b.prefix + "\xff\xff\x00"}
}

// readEntries returns those entries under a prefix that belong in a branch.
func readEntries(disk store.Reader, prefix string, b *branch) (segments []Segment, err error) {
	span, sound := b.span(), true
	err = disk.Scan([]byte(prefix+span.from), []byte(prefix+span.to), func(key, entry []byte) bool {
		if id := key[len(prefix):]; string(id[:max(len(id)-2, 0)]) == b.prefix {
			r := codec.NewReader(entry)
			s := readEntry(r)
			segments, sound = append(segments, s), r.Close() == nil && s.ID == string(id)
		}
		return sound
	})
	if !sound {
		return nil, errBadEntry
	}
	return segments, err
}

// use keeps a branch in memory, at least until the next checkpoint is committed.
func (m *lazyManifest) use(b *branch) error {
	if b.usedAt = m.sealed + 1; !b.resting {
		return nil
	}
	var err error
	if b.segments, err = readEntries(m.disk, prefixManifest, b); err != nil {
		return err
	}
	if b.sum() != b.hash {
		return fmt.Errorf("%w: the state's manifest, at %x", store.ErrCorrupt, b.prefix)
	}
	b.resting, b.listed = false, false
	return nil
}

// fetch is like [Manifest.get]. It must come before any change to the segment.
func (m *lazyManifest) fetch(id string) (Segment, error) {
	if b := m.branchAt(prefixOf(id)); b != nil {
		if err := m.use(b); err != nil {
			return Segment{}, err
		}
	}
	return m.get(id), nil
}

// change is like [Manifest.set], and adds what it changes on the disk to index.
func (m *lazyManifest) change(s Segment, index *store.Batch) {
	b := m.branchFor(s.ID)
	if b.resting {
		panic("checkpoint: a segment changed before it was fetched")
	}
	m.set(s)
	storeEntry(index, prefixManifest, s)
	if b.size == 0 {
		index.Delete([]byte(prefixBranch + b.prefix))
	} else if !b.listed {
		index.Set([]byte(prefixBranch+b.prefix), nil)
	}
	b.listed, b.usedAt = b.size > 0, m.sealed+1
}

// cut removes the branches that lie wholly in a range, unread, and adds that to index. It returns the ids in the
// other branches that the range reaches.
func (m *lazyManifest) cut(r keyRange, index *store.Batch) (ids []string, err error) {
	m.tidy()
	var run branchRun
	m.branches = slices.DeleteFunc(m.branches, func(b *branch) bool {
		if err != nil || b.prefix >= r.to || b.prefix < r.from && !strings.HasPrefix(r.from, b.prefix) {
			return false
		}
		if span := b.span(); r.from <= span.from && span.to <= r.to {
			run.add(b.prefix, span)
			m.size -= b.size
			return true
		}
		run.remove(index)
		err = m.use(b)
		for _, s := range b.segments {
			ids = append(ids, s.ID)
		}
		return false
	})
	run.remove(index)
	return ids, err
}

// A branchRun is neighbouring branches that leave the disk together, since each deleted range slows the disk's reads.
type branchRun struct{ prefixes, ids keyRange }

func (r *branchRun) add(prefix string, span keyRange) {
	if *r == (branchRun{}) {
		r.prefixes.from, r.ids.from = prefix, span.from
	}
	r.prefixes.to, r.ids = prefix+"\x00", keyRange{min(r.ids.from, span.from), max(r.ids.to, span.to)}
}

// remove adds the run's removal to index, and ends it.
func (r *branchRun) remove(index *store.Batch) {
	if *r == (branchRun{}) {
		return
	}
	index.DeleteRange([]byte(prefixManifest+r.ids.from), []byte(prefixManifest+r.ids.to))
	index.DeleteRange([]byte(prefixHint+r.ids.from), []byte(prefixHint+r.ids.to))
	index.DeleteRange([]byte(prefixBranch+r.prefixes.from), []byte(prefixBranch+r.prefixes.to))
	*r = branchRun{}
}

// seal ends a checkpoint's changes.
func (m *lazyManifest) seal() Summary {
	summary := m.Summary()
	m.sealed, m.digests = m.sealed+1, append(m.digests, summary.Digest)
	return summary
}

// beginCommit adds to b what must precede any checkpoint's changes.
func (m *lazyManifest) beginCommit(b *store.Batch) {
	b.Append(&m.table)
	m.table = store.Batch{}
}

// endCommit adds to b what follows the changes of n more checkpoints.
func (m *lazyManifest) endCommit(n int, certificate []byte, b *store.Batch) {
	m.committed, m.digests = m.committed+n, slices.Delete(m.digests, 0, n)
	var awake []*branch
	for _, branch := range m.branches {
		if !branch.resting {
			awake = append(awake, branch)
		}
	}
	unused := n // a resting branch is read without waiting for this commit, so that must not change it
	if len(awake) <= maxAwake {
		unused = max(unused, restAfter)
	}
	for _, branch := range awake {
		if branch.usedAt+unused <= m.committed {
			branch.rest(b)
		}
	}
	b.Set([]byte(keyBranchSeal), sealOf(certificate, m.digests[0]))
}

// rest drops the entries of a branch that is the same on the disk, and adds its row to table.
func (b *branch) rest(table *store.Batch) {
	b.segments, b.resting = nil, true
	table.Set([]byte(prefixBranch+b.prefix), binary.AppendUvarint(b.hash[:], b.size))
}
