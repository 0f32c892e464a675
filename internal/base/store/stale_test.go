package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var harmSeeds = flag.Int("harm-seeds", 1, "how many folders to harm")

// stateOf returns the content of each of the state's files, by path.
func stateOf(t *testing.T, disk vfs.FS) map[string][]byte {
	const dir = "/data/current/state/"
	names, err := disk.List(dir)
	check(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		files[dir+name] = contentOf(t, disk, dir+name)
	}
	return files
}

// A harm gives files other contents. Nil removes one.
type harm map[string][]byte

// harmsTo returns each swap of two files, each return of one to an earlier content, and random changes and cuts.
func harmsTo(now map[string][]byte, earlier []map[string][]byte, rng *rand.Rand) map[string]harm {
	harms, paths := map[string]harm{}, slices.Sorted(maps.Keys(now))
	for i, path := range paths {
		content := now[path]
		harms[path+" removed"] = harm{path: nil}
		for _, other := range paths[:i] {
			harms[path+" swapped with "+other] = harm{path: now[other], other: content}
		}
		for range min(len(content), 6) {
			at, changed := rng.IntN(len(content)), bytes.Clone(content)
			changed[at] ^= 1 << rng.IntN(8)
			harms[fmt.Sprint(path, " changed at ", at)] = harm{path: changed}
			harms[fmt.Sprint(path, " cut at ", at)] = harm{path: content[:at]}
			harms[fmt.Sprint(path, " zeroed from ", at)] = harm{path: append(content[:at:at], make([]byte, len(content)-at)...)}
		}
	}
	for age, files := range earlier {
		for path, content := range files {
			if _, kept := now[path]; !kept || !bytes.Equal(content, now[path]) {
				harms[fmt.Sprint(path, " as in copy ", age)] = harm{path: content}
			}
		}
	}
	return harms
}

// The folder has reclaimed volumes, so its index can't be made again from them.
func TestSwappedAndStaleFilesAreReportedOrHarmless(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*harmSeeds) {
		rng, sound := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var copies []map[string][]byte
		var batches uint64
		for range 3 {
			f, c := openChurn(t, sound)
			c.run(t, f.State, 1+rng.IntN(100))
			check(t, f.State.Sync())
			check(t, f.Close())
			copies, batches = append(copies, stateOf(t, sound)), c.batches
		}
		for name, h := range harmsTo(copies[2], copies[:2], rng) {
			disk := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rng})
			for path, content := range h {
				if content == nil {
					check(t, disk.Remove(path))
				} else {
					check(t, writeFile(disk, path, content))
				}
			}
			if err := holdsChurn(t, disk, batches); err != nil && !errors.Is(err, ErrCorrupt) {
				t.Errorf("seed %d: %s: %v", seed, name, err)
			}
		}
	}
}

func holdsChurn(t *testing.T, disk vfs.FS, batches uint64) error {
	f, err := Open("/data", small(t, disk))
	if err != nil {
		return err
	}
	defer release(f)
	c, err := churnIn(f.State)
	if err == nil && c.batches != batches {
		err = fmt.Errorf("%d of %d batches were found", c.batches, batches)
	}
	return err
}
