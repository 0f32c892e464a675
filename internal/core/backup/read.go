package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"quorate/internal/base/codec"
	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

const (
	parallelReads = 16
	// verifyTries is how often [Verify] starts again because the signer has deleted what it was reading.
	verifyTries = 20
)

// Contents describes a backup that was read whole.
type Contents struct {
	Round    uint64 `json:"round"` // the last in which the signer may have signed a block
	Segments int    `json:"segments"`
	Entries  int    `json:"entries"`
	Bytes    uint64 `json:"bytes"`
	Copy     bool   `json:"copy"` // it was written to another store, so the signer may have gone on there
}

// Restore fills an empty disk from a backup. What is in the archive stays there. After an error the disk is of no use.
func Restore(ctx context.Context, p Place, disk store.Disk, cross Cross) (Contents, error) {
	last, err := p.newest(ctx)
	if err != nil {
		return Contents{}, err
	}
	here, copied, err := p.isCopy(ctx, last)
	if err != nil {
		return Contents{}, err
	}
	r, sorter := reader{Place: p, last: last, contents: Contents{Copy: copied}}, legSorter{last: last.facts[store.Era], logs: logsOf(disk)}
	if err := r.readLog(ctx, sorter.take); err != nil {
		return Contents{}, err
	}
	if err := r.restoreState(ctx, disk.State); err != nil {
		return Contents{}, err
	}
	if len(sorter.legs) > 0 {
		if err := cross(disk, sorter.legs, sorter.last); err != nil {
			return Contents{}, err
		}
	}
	disk.Blocks.Note(last.round)
	return r.contents, cmp.Or(disk.Blocks.Sync(), disk.History.Sync(), disk.Facts.Put(last.facts), disk.Facts.Put(p.facts(here)))
}

// Verify reads and checks all that [Restore] would, and the archive. The signer may be running. Without all, it only
// sees that the segments exist.
func Verify(ctx context.Context, p Place, all bool) (Contents, error) {
	sound := map[[32]byte]bool{}
	last, err := p.newest(ctx)
	for try := 1; err == nil; try++ {
		r := reader{Place: p, last: last}
		found := r.verify(ctx, sound, all)
		if !errors.Is(found, ErrCut) {
			return r.contents, found
		}
		if last, err = p.newest(ctx); err == nil && last.checkpoint == r.last.checkpoint && last.first == r.last.first {
			err = found
		} else if try == verifyTries {
			err = errors.New("the signer replaces its backup faster than it can be read from here")
		}
	}
	return Contents{}, err
}

// Blocks returns the last round in which the signer may have signed a block, as far as the backup knows, with the facts
// that name its era, and the stored blocks of some rounds. It leaves out those of entries that are lost.
func (p Place) Blocks(ctx context.Context, from, to uint64) (round uint64, facts store.Changes, blocks [][]byte, _ error) {
	last, err := p.newest(ctx)
	if err != nil {
		return 0, nil, nil, err
	}
	take := func(_ string, e *entry) error {
		return e.each(func(log int, key uint64, record []byte) error {
			if log == blocksLog && from <= key && key <= to {
				blocks = append(blocks, slices.Clone(record))
			}
			return nil
		})
	}
	err = readAhead(ctx, last.earlier(), func(ctx context.Context, name string) (*entry, error) {
		e, err := p.readEntry(ctx, name)
		if Lacks(err) {
			return new(entry), nil
		}
		return e, err
	}, take)
	err = cmp.Or(err, take("", last))
	return last.round, last.facts, blocks, err
}

// newest returns the last whole entry.
func (p Place) newest(ctx context.Context) (*entry, error) {
	numbers, err := p.entryNumbers(ctx)
	if err != nil {
		return nil, err
	}
	head, err := p.readEntry(ctx, headName)
	switch {
	case errors.Is(err, ErrCut) && len(numbers) == 0:
		return nil, ErrNone
	case errors.Is(err, ErrCut):
		return nil, fmt.Errorf("%w, unless the signer has yet to finish its first checkpoint", err)
	case err != nil:
		return nil, err
	case !head.whole():
		return nil, fmt.Errorf("%w: %s names no checkpoint", ErrDamaged, headName)
	}
	return p.newestFrom(func(name string) (*entry, error) { return p.readEntry(ctx, name) }, head, numbers)
}

type entryReader func(name string) (*entry, error)

// newestFrom looks past the head, which lags in a bucket. In a folder only a crash leaves it behind. An entry there
// that can't be read, and never became the head, was torn before anything could rest on it.
func (p Place) newestFrom(read entryReader, head *entry, numbers []uint64) (*entry, error) {
	_, tears := p.Store.(objects.Linker)
	for _, number := range slices.Backward(numbers) {
		if number < head.number {
			break
		}
		e, err := read(entryName(number))
		if torn := tears && errors.Is(err, ErrDamaged) && number > head.number; !torn && (err != nil || e.whole()) {
			return e, err
		}
	}
	return head, nil
}

func (p Place) get(ctx context.Context, name string) ([]byte, error) {
	data, err := p.Store.Get(ctx, name)
	if errors.Is(err, objects.ErrMissing) {
		return nil, missing(name)
	}
	return data, err
}

func (p Place) readEntry(ctx context.Context, name string) (*entry, error) {
	data, err := p.get(ctx, name)
	if err != nil {
		return nil, err
	}
	return p.unseal(name, data)
}

// readChecked returns an object's content, without its format.
func (p Place) readChecked(ctx context.Context, name string, matches func(content []byte) bool) ([]byte, error) {
	data, err := p.get(ctx, name)
	if err != nil {
		return nil, err
	}
	if len(data) == 0 || data[0] != format || !matches(data[1:]) {
		return nil, fmt.Errorf("%w: %s doesn't have its hash", ErrDamaged, name)
	}
	return data[1:], nil
}

func (p Place) readHashed(ctx context.Context, kind string, hash [32]byte) ([]byte, error) {
	return p.readChecked(ctx, hashName(kind, hash), func(content []byte) bool { return sha256.Sum256(content) == hash })
}

// reader reads the disk that one whole entry stands for.
type reader struct {
	Place
	last     *entry
	contents Contents

	root     root
	parts    map[[32]byte]packed // by the root's catalog
	branches []string            // the objects that hold the manifest's
	manifest *checkpoint.Manifest
	segments []checkpoint.Segment
	settled  checkpoint.Settled
}

func (r *reader) nameOf(s checkpoint.Segment) string {
	if r.settled.Covers(s.ID) {
		return hashName(archiveKind, s.Hash)
	}
	if part, ok := r.parts[s.Hash]; ok {
		return part.in.name()
	}
	return hashName(segmentKind, s.Hash)
}

// verify leaves out the segments that are known to be sound, and adds to those.
func (r *reader) verify(ctx context.Context, sound map[[32]byte]bool, all bool) (err error) {
	if _, r.contents.Copy, err = r.isCopy(ctx, r.last); err != nil {
		return err
	}
	if err := r.readManifest(ctx); err != nil {
		return err
	}
	if err := r.readLog(ctx, func(e *entry) error { return e.each(func(int, uint64, []byte) error { return nil }) }); err != nil {
		return err
	}
	archived, archiveErr := r.Store.List(ctx, archiveKind)
	live, err := r.Store.List(ctx, segmentKind)
	if err := cmp.Or(archiveErr, err); err != nil {
		return err
	}
	listed := slices.Concat(archived, live)
	r.segments = slices.DeleteFunc(r.segments, func(s checkpoint.Segment) bool {
		_, exists := slices.BinarySearch(listed, r.nameOf(s))
		return sound[s.Hash] || exists && !all
	})
	return r.readSegments(ctx, func(s checkpoint.Segment, _ []byte) error {
		sound[s.Hash] = true
		return nil
	})
}

func (r *reader) restoreState(ctx context.Context, state store.KV) error {
	if err := r.readManifest(ctx); err != nil {
		return err
	}
	copied, err := checkpoint.NewCopy(state, r.manifest)
	if err != nil {
		return err
	}
	var settled, live []checkpoint.Segment
	for _, s := range r.segments {
		if r.settled.Covers(s.ID) {
			settled = append(settled, s)
		} else {
			live = append(live, s)
		}
	}
	r.segments = live
	if err := cmp.Or(copied.Omit(settled), r.readSegments(ctx, copied.Put)); err != nil {
		return err
	}
	return copied.Install(r.root.Certificate)
}

func (r *reader) readManifest(ctx context.Context) error {
	root, catalog, err := r.readRoot(ctx, r.last.checkpoint)
	if err != nil {
		return err
	}
	r.root, r.parts = root, catalog.byHash()
	branches, err := r.readBranches(ctx)
	if err != nil {
		return err
	}
	r.manifest, r.segments, err = root.Manifest(func(hash [32]byte) ([]byte, error) { return branches[hash], nil })
	for _, s := range r.segments {
		r.contents.Segments++
		r.contents.Bytes += s.Size
	}
	i := slices.IndexFunc(r.segments, func(s checkpoint.Segment) bool { return s.ID == checkpoint.SettledID })
	if i < 0 {
		return err
	}
	s := r.segments[i]
	data, err := r.readLive(ctx, s, r.parts)
	if err == nil {
		r.settled, err = s.DecodeSettled(data)
	}
	return err
}

// needs returns what [saved.needs] was for the checkpoint.
func (r *reader) needs(ctx context.Context) ([]string, error) {
	if err := r.readManifest(ctx); err != nil {
		return nil, err
	}
	names := append(slices.Clone(r.branches), hashName(checkpointKind, r.last.checkpoint))
	if r.root.catalog != [32]byte{} {
		names = append(names, hashName(branchKind, r.root.catalog))
	}
	for _, s := range r.segments {
		if !r.settled.Covers(s.ID) {
			names = append(names, r.nameOf(s))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// readBranches returns the manifest's branches by hash. It reads several objects at once, and each only once.
func (r *reader) readBranches(ctx context.Context) (map[[32]byte][]byte, error) {
	hashes, err := r.root.Branches()
	if err != nil {
		return nil, err
	}
	within := map[string][][32]byte{}
	for _, hash := range hashes {
		name := hashName(branchKind, hash)
		if part, ok := r.parts[hash]; ok {
			name = part.in.name()
		}
		within[name] = append(within[name], hash)
	}
	r.branches = slices.Sorted(maps.Keys(within))
	read := func(ctx context.Context, name string) ([]byte, error) {
		if part, ok := r.parts[within[name][0]]; ok {
			return r.readPack(ctx, part.in)
		}
		return r.readHashed(ctx, branchKind, within[name][0])
	}
	branches := map[[32]byte][]byte{}
	return branches, readAhead(ctx, r.branches, read, func(name string, content []byte) error {
		for _, hash := range within[name] {
			branches[hash] = content
			if part, ok := r.parts[hash]; ok {
				branches[hash] = part.of(content)
			}
		}
		return nil
	})
}

// readSegments takes them an object at a time.
func (r *reader) readSegments(ctx context.Context, each func(checkpoint.Segment, []byte) error) error {
	var names []string
	within := map[string][]checkpoint.Segment{}
	for _, s := range r.segments {
		name := r.nameOf(s)
		if within[name] == nil {
			names = append(names, name)
		}
		within[name] = append(within[name], s)
	}
	read := func(ctx context.Context, name string) ([][]byte, error) { return r.readObject(ctx, name, within[name]) }
	return readAhead(ctx, names, read, func(name string, encodings [][]byte) error {
		for i, s := range within[name] {
			if err := each(s, encodings[i]); err != nil {
				return err
			}
		}
		return nil
	})
}

// readObject returns the encodings of the segments that are in one object. Equal ones share an object that is no pack.
func (r *reader) readObject(ctx context.Context, name string, segments []checkpoint.Segment) ([][]byte, error) {
	in := r.parts[segments[0].Hash].in
	if in == nil || in.name() != name {
		data, err := r.readChecked(ctx, name, segments[0].Matches)
		return slices.Repeat([][]byte{data}, len(segments)), err
	}
	content, err := r.readPack(ctx, in)
	encodings := make([][]byte, len(segments))
	for i := 0; i < len(segments) && err == nil; i++ {
		encodings[i], err = r.parts[segments[i].Hash].segment(content, segments[i])
	}
	return encodings, err
}

// earlier returns the names of the entries that a whole one rests on.
func (e *entry) earlier() (names []string) {
	for number := e.first; number < e.number; number++ {
		names = append(names, entryName(number))
	}
	return names
}

func (e *entry) each(take func(log int, key uint64, record []byte) error) (err error) {
	records := codec.NewReader(e.records)
	for records.Len() > 0 && err == nil {
		err = take(readRecord(records))
	}
	return cmp.Or(err, records.Close())
}

func (r *reader) readLog(ctx context.Context, each func(*entry) error) error {
	var previous [32]byte
	take := func(name string, e *entry) error {
		if e.number > r.last.first && e.previous != previous {
			return fmt.Errorf("%w: %s doesn't follow the entry before it", ErrDamaged, name)
		}
		previous, r.contents.Round = e.hash, e.round
		r.contents.Entries++
		r.contents.Bytes += uint64(len(e.records))
		return each(e)
	}
	if err := readAhead(ctx, r.last.earlier(), r.readEntry, take); err != nil {
		return err
	}
	return take(entryName(r.last.number), r.last)
}

// readAhead reads several items at once, and takes them in order.
func readAhead[K, V any](ctx context.Context, items []K, read func(context.Context, K) (V, error), take func(K, V) error) error {
	var slots [parallelReads]struct {
		reading sync.WaitGroup
		value   V
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for i := range slots {
			slots[i].reading.Wait()
		}
	}()
	begun := 0
	for i, item := range items {
		for ; begun < min(i+len(slots), len(items)); begun++ {
			slot, next := &slots[begun%len(slots)], items[begun]
			slot.reading.Go(func() { slot.value, slot.err = read(ctx, next) })
		}
		slot := &slots[i%len(slots)]
		if slot.reading.Wait(); slot.err != nil {
			return slot.err
		}
		if err := take(item, slot.value); err != nil {
			return err
		}
	}
	return nil
}
