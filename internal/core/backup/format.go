package backup

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/base/codec"
	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/crypto/edsig"
	"quorate/internal/identity/charter"
)

// format is the first byte of every object.
const format = 1

// The kinds of object.
const (
	logKind, checkpointKind, branchKind, segmentKind = "log", "checkpoints", "branches", "segments"
	archiveKind                                      = "archive"

	headName = logKind + "/head"
)

var stateKinds = []string{checkpointKind, branchKind, segmentKind}

// These are wrapped by the errors that say what is wrong with a backup that could be reached.
var (
	ErrNone    = errors.New("there is no backup of this signer")
	ErrCut     = errors.New("the backup has lost objects")
	ErrDamaged = errors.New("the backup is damaged, or was tampered with")
	ErrForeign = errors.New("the backup is not this signer's")
)

// Place is one signer's backup.
type Place struct {
	Store              objects.Store // at [Path]
	*charter.Committee               // whose member signs the entries
	Member             int
}

// factPlace is the hash of where a disk last saved its state, or was restored from.
const factPlace store.Fact = "backup/place"

func (p Place) hash() []byte {
	hash := sha256.Sum256([]byte(p.Store.String()))
	return hash[:]
}

func (p Place) facts(id objects.Identity) store.Changes {
	return store.Changes{factPlace: p.hash(), factOrigin: encodeOrigin(id), factOriginAt: p.hash()}
}

// Path returns where a member's objects lie in a folder or a bucket. Founders count from 1 there.
func Path(c *charter.Committee, member int) string { return PathOf(c.Charter, c.Card(member).Identity) }

// PathOf is [Path] for an identity, whose seat need not be known. Each has its own, since it signs the entries.
func PathOf(c *charter.Charter, identity ed25519.PublicKey) string {
	if member, founder := c.Founding().Member(identity); founder {
		return fmt.Sprintf("%x/%d", c.Fingerprint(), member+1)
	}
	return fmt.Sprintf("%x/%x", c.Fingerprint(), identity[:8])
}

func hashName(kind string, hash [32]byte) string { return fmt.Sprintf("%s/%x", kind, hash) }

// entryName sorts as the numbers do.
func entryName(number uint64) string { return fmt.Sprintf("%s/%016d", logKind, number) }

func entryNumber(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, logKind+"/"), 10, 64)
	return number, err == nil && len(name) == len(entryName(0))
}

// The logs, as records name them.
const (
	blocksLog = iota
	historyLog
	logCount
)

func logsOf(disk store.Disk) [logCount]store.Log { return [...]store.Log{disk.Blocks, disk.History} }

// splitRecords returns as many whole records as fit in some bytes, but at least one, and the others.
func splitRecords(records []byte, limit int) (some, rest []byte) {
	if len(records) <= limit {
		return records, nil
	}
	end := 0
	for r := codec.NewReader(records); ; end = len(records) - r.Len() {
		readRecord(r)
		if end > 0 && len(records)-r.Len() > limit || end == len(records) {
			return records[:end:end], records[end:]
		}
	}
}

func readRecord(r *codec.Reader) (log int, key uint64, record []byte) {
	return r.Int(logCount - 1), r.Uvarint(), r.Bytes(store.MaxRecord)
}

func appendRecord(dst []byte, log int, key uint64, record []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(codec.AppendInt(dst, log), key), record)
}

// entry is an object of the log. One that names a checkpoint is whole: that state, the records of the entries from
// first to itself, and its own facts make a disk.
type entry struct {
	number     uint64
	previous   [32]byte // the hash of the entry before, unless a run began with this one
	checkpoint [32]byte // zero while the run's first is being saved
	first      uint64
	round      uint64 // the last in which the signer may have signed a block
	facts      store.Changes
	records    []byte

	hash [32]byte // what is signed
}

func (e *entry) whole() bool { return e.checkpoint != [32]byte{} }

func entryHash(body []byte) [32]byte {
	h := sha256.New()
	h.Write(codec.AppendBytes(nil, "quorate backup"))
	h.Write(body)
	return [32]byte(h.Sum(nil))
}

// seal encodes and signs an entry, and sets its hash.
func (p Place) seal(e *entry, key ed25519.PrivateKey) []byte {
	group := p.Charter.Fingerprint()
	size := 256 + len(e.records) + ed25519.SignatureSize
	for fact, value := range e.facts {
		size += 8 + len(fact) + len(value)
	}
	out := append(make([]byte, 0, size), format)
	out = codec.AppendInt(append(out, group[:]...), p.Member)
	out = append(append(out, e.previous[:]...), e.checkpoint[:]...)
	for _, n := range []uint64{e.number, e.first, e.round, uint64(len(e.facts))} {
		out = binary.AppendUvarint(out, n)
	}
	for _, fact := range slices.Sorted(maps.Keys(e.facts)) {
		out = codec.AppendBytes(codec.AppendBytes(out, fact), e.facts[fact])
	}
	out = append(out, e.records...)
	e.hash = entryHash(out)
	return append(out, ed25519.Sign(key, e.hash[:])...)
}

// claimed is an entry whose signature has not been checked.
type claimed struct {
	*entry
	group     [32]byte
	member    int
	signature []byte
}

func decodeEntry(name string, data []byte) (*claimed, error) {
	if len(data) > 0 && data[0] > format {
		return nil, fmt.Errorf("%w, or a later release wrote it: %s has format %d", ErrDamaged, name, data[0])
	}
	body := data[:max(len(data)-ed25519.SignatureSize, 0)]
	e, r := &entry{facts: store.Changes{}, hash: entryHash(body)}, codec.NewReader(body)
	var group [32]byte
	if r.Byte() != format {
		r.Fail("no format")
	}
	r.Fill(group[:])
	member := r.Int(charter.MaxSize)
	r.Fill(e.previous[:])
	r.Fill(e.checkpoint[:])
	e.number, e.first, e.round = r.Uvarint(), r.Uvarint(), r.Uvarint()
	for range r.Count(r.Len(), 2) {
		fact := store.Fact(r.Bytes(r.Len()))
		e.facts[fact] = append([]byte{}, r.Bytes(r.Len())...)
	}
	e.records = r.Take(r.Len())
	if r.Close() != nil {
		return nil, fmt.Errorf("%w: %s can't be read", ErrDamaged, name)
	}
	return &claimed{e, group, member, data[len(body):]}, nil
}

// unseal undoes seal.
func (p Place) unseal(name string, data []byte) (*entry, error) {
	e, err := decodeEntry(name, data)
	switch {
	case err != nil:
		return nil, err
	case e.group != p.Charter.Fingerprint() || e.member != p.Member:
		return nil, fmt.Errorf("%w: %s says that it belongs to member %d of group %x", ErrForeign, name, e.member+1, e.group)
	case !edsig.Verify(p.Card(p.Member).Identity, e.hash[:], e.signature):
		return nil, fmt.Errorf("%w: %s doesn't have the signer's signature", ErrDamaged, name)
	case name != headName && name != entryName(e.number):
		return nil, fmt.Errorf("%w: %s holds entry %d", ErrDamaged, name, e.number)
	}
	return e.entry, nil
}

// root is what an entry names as its checkpoint.
type root struct {
	checkpoint.Root
	catalog [32]byte // the hash of that; zero if nothing is packed, as in every backup that release 0.6.0 reads
}

func (r root) encode() []byte {
	data := codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(r.Digest[:], r.ManifestSize), r.Certificate), r.Outline)
	if r.catalog == [32]byte{} {
		return data
	}
	return append(data, r.catalog[:]...)
}

func decodeRoot(data []byte) (root root, _ error) {
	r := codec.NewReader(data)
	r.Fill(root.Digest[:])
	root.ManifestSize, root.Certificate, root.Outline = r.Uvarint(), r.Bytes(len(data)), r.Bytes(len(data))
	if r.Len() > 0 {
		r.Fill(root.catalog[:])
	}
	return root, r.Close()
}
