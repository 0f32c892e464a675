// Idindex measures ways to tell whether a request's id is new, on the signer's real store.
// Run it on one core, since compaction shares the signer's:
//
//	go build ./experiments/idindex && taskset -c 0 ./idindex -way runs -ids 20000000
//
// The ways are:
//
//	keys    a key for each id, looked up before it is written
//	blind   the same without the look-up: the best that a perfect filter in memory could do
//	runs    the treasury's own index
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/core/treasury/paged"
)

// perFlush is a quarter of a second at 20,000 requests a second.
const perFlush = 5000

// A way adds perFlush new ids, and writes them.
type way func(rng *rand.Rand, b *store.Batch) error

func main() {
	name := flag.String("way", "runs", "keys, blind or runs")
	count := flag.Int("ids", 20_000_000, "how many ids to add")
	flag.Parse()
	if err := run(*name, *count); err != nil {
		log.Fatal(err)
	}
}

func run(name string, count int) (err error) {
	dir, err := os.MkdirTemp("", "idindex")
	if err != nil {
		return err
	}
	folder, err := store.Open(dir, store.Options{Cache: store.NewCache(64<<20, 1)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, folder.Close(), os.RemoveAll(dir)) }()
	add := map[string]way{"keys": keys(folder.State, true), "blind": keys(folder.State, false), "runs": runs(folder.State)}[name]
	if add == nil {
		return fmt.Errorf("there is no way %q", name)
	}
	rng, b := rand.New(rand.NewPCG(1, 1)), new(store.Batch)
	for quarter := 1; quarter <= 4; quarter++ {
		start := cpuTime()
		for range count / 4 / perFlush {
			b.Reset()
			if err := add(rng, b); err != nil {
				return err
			}
		}
		fmt.Printf("%s, up to %d ids: %v of CPU each\n", name, quarter*count/4, (cpuTime()-start)/time.Duration(count/4))
	}
	return nil
}

func keys(kv store.KV, lookUp bool) way {
	var number uint64
	key, value := make([]byte, 16), make([]byte, binary.MaxVarintLen64)
	return func(rng *rand.Rand, b *store.Batch) error {
		for range perFlush {
			binary.BigEndian.PutUint64(key, rng.Uint64())
			binary.BigEndian.PutUint64(key[8:], rng.Uint64())
			if lookUp {
				if _, err := kv.Get(key); err != nil {
					return err
				}
			}
			number++
			b.Set(key, binary.AppendUvarint(value[:0], number))
		}
		return kv.Write(b)
	}
}

func runs(kv store.KV) way {
	pages := paged.New(kv)
	index := ids.Open(pages, 0x10, 0)
	return func(rng *rand.Rand, b *store.Batch) (err error) {
		defer paged.Catch(&err)
		for range perFlush {
			hash := rng.Uint64()
			index.Find(hash, func(uint64) bool { return false })
			index.Add(hash)
		}
		index.Save()
		return pages.Flush(b)
	}
}

// cpuTime is the whole process's, so it takes in compaction.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
