package checkpoint

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// randomKey draws from few keys of two lengths, so that segments fill, empty and interleave.
func randomKey(rng *rand.Rand) []byte {
	key := []byte{byte(1 + rng.IntN(2)), byte(rng.IntN(2)), byte(rng.IntN(256))}
	if rng.IntN(8) == 0 {
		key = append(key, byte(rng.IntN(256)))
	}
	return key
}

func randomBatch(rng *rand.Rand) *store.Batch {
	b := new(store.Batch)
	for range rng.IntN(60) {
		switch n := rng.IntN(100); {
		case n == 0:
			b.DeleteRange(randomKey(rng), randomKey(rng))
		case n < 30:
			b.Delete(randomKey(rng))
		default:
			b.Set(randomKey(rng), randomKey(rng)[:rng.IntN(4)])
		}
	}
	return b
}

func contents(state store.Reader) map[string]string {
	all := map[string]string{}
	check(state.Scan([]byte(FirstKey), nil, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	}))
	return all
}

// indexed returns a disk that took the batches directly, and was indexed afterwards.
func indexed(batches ...*store.Batch) *memstore.Disk {
	disk := memstore.New()
	for _, b := range batches {
		check(disk.State.Write(b))
	}
	check(Index(disk.State))
	check(disk.State.Sync())
	return disk
}

func randomDisk(rng *rand.Rand) *memstore.Disk {
	return indexed(randomBatch(rng), randomBatch(rng), randomBatch(rng), randomBatch(rng))
}

func TestAStoreAgreesWithAPlainDiskThatIsIndexedAfresh(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	disk := indexed()
	s := must(Open(disk.State))
	var batches []*store.Batch
	sealed := []int{0} // how many batches each checkpoint holds
	for step := range 200 {
		batches = append(batches, randomBatch(rng))
		check(s.Write(batches[step]))
		if rng.IntN(2) == 0 {
			continue
		}
		s.Seal()
		sealed = append(sealed, len(batches))
		plain := indexed(batches...).State
		if s.Summary() != must(Open(plain)).Summary() || !maps.Equal(contents(s), contents(plain)) {
			t.Fatalf("step %d: the summary or the contents differ", step)
		}
		for range 20 {
			key := randomKey(rng)
			if got, want := must(s.Get(key)), must(plain.Get(key)); string(got) != string(want) || (got == nil) != (want == nil) {
				t.Fatalf("step %d: %x is %x, not %x", step, key, got, want)
			}
		}
		check(s.Commit(rng.IntN(len(s.layers)), nil, new(store.Batch)))
		if !maps.Equal(contents(disk.State), contents(indexed(batches[:sealed[len(sealed)-len(s.layers)]]...).State)) {
			t.Fatalf("step %d: the disk holds other than the committed checkpoints", step)
		}
		if len(s.layers) == 1 {
			s = must(Open(disk.State))
		}
	}
}

// copyFrom copies up to limit segments, and installs them if that was all.
func copyFrom(source store.KV, disk store.KV, limit int) error {
	var reader ManifestReader
	target := must(DecodeOutline(must(reader.ReadOutline(source, 0, 1<<30)), must(Open(source)).Summary()))
	c, err := NewCopy(disk, target)
	if err != nil {
		return err
	}
	for {
		missing := must(c.Missing())
		unlisted := c.Unlisted()
		if len(missing)+len(unlisted) == 0 {
			return c.Install([]byte("certificate"))
		}
		for _, b := range unlisted {
			check(c.List(must(reader.ReadBranches(source, []string{b.Prefix}, 0, 1<<30))))
		}
		for _, s := range missing[:min(limit, len(missing))] {
			if err := c.Put(s, must(AppendSegment(nil, source, s.ID))); err != nil {
				return err
			}
		}
		if limit -= len(missing); limit < 0 {
			return nil
		}
	}
}

func TestACrashLeavesTheOldStateOrTheWholeCopy(t *testing.T) {
	errCut := errors.New("power cut")
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 3))
		source, disk := randomDisk(rng).State, randomDisk(rng)
		if seed%3 == 0 {
			disk = memstore.New()
		}
		old := contents(disk.State)
		check(copyFrom(randomDisk(rng).State, disk.State, 3)) // given up

		writes := rng.IntN(120)
		disk.Hook = func(op string) error {
			if op != "state.write" {
				return nil
			}
			if writes--; writes < 0 {
				return errCut
			}
			return nil
		}
		if err := copyFrom(source, disk.State, 1000); err != nil && !errors.Is(err, errCut) {
			t.Fatal(err)
		}
		disk.Hook = nil
		disk.Crash(rng)
		status, _, _ := ReadStatus(disk.State)
		if status == Installing {
			check(Resume(disk.State))
		}
		if now := contents(disk.State); len(old) > 0 && !maps.Equal(now, old) && !maps.Equal(now, contents(source)) {
			t.Fatalf("seed %d: the disk holds neither state", seed)
		}

		check(copyFrom(source, disk.State, 1000))
		status, certificate, _ := ReadStatus(disk.State)
		same := maps.Equal(contents(disk.State), contents(source)) && must(Open(disk.State)).Summary() == must(Open(source)).Summary() &&
			bytes.Equal(wholeManifest(disk.State), wholeManifest(source))
		if !same || status != Whole || string(certificate) != "certificate" {
			t.Fatalf("seed %d: the second try leaves status %d, certificate %q, the same state: %v", seed, status, certificate, same)
		}
	}
}

func TestNoChangedByteIsCopied(t *testing.T) {
	source := randomDisk(rand.New(rand.NewPCG(4, 4))).State
	summary := must(Open(source)).Summary()
	eachChange := func(sound []byte, try func([]byte) error) {
		for i := range sound {
			data := append([]byte{}, sound...)
			data[i]++
			if !errors.Is(try(data), ErrMismatch) || !errors.Is(try(sound[:i]), ErrMismatch) {
				t.Fatalf("a change of byte %d in %x passes", i, sound)
			}
		}
	}
	var reader ManifestReader
	eachChange(must(reader.ReadOutline(source, 0, 1<<30)), func(data []byte) error {
		target, err := DecodeOutline(data, summary)
		if err != nil {
			return err
		}
		c := must(NewCopy(memstore.New().State, target))
		must(c.Missing())
		for i, b := range c.Unlisted() { // whatever the outline calls it, the liar gives the true branch
			data := must(reader.ReadBranches(source, []string{reader.branches.branches[i].prefix}, 0, int(b.Size)))
			eachChange(data, c.List)
			if err := c.List(data); err != nil {
				return err
			}
		}
		return nil
	})
	for _, disk := range []*memstore.Disk{indexed(), memstore.New()} {
		target := must(loadEntries(source, prefixManifest))
		target.Summary()
		c := must(NewCopy(disk.State, target))
		for _, s := range must(c.Missing()) {
			eachChange(must(AppendSegment(nil, source, s.ID)), func(data []byte) error { return c.Put(s, data) })
		}
	}
}
