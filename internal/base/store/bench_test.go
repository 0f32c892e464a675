package store

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func reportTail(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1e3, "max-ms")
}

// BenchmarkRound appends and syncs what one busy round brings: seven blocks of 2 KiB.
func BenchmarkRound(b *testing.B) {
	f, err := Open(b.TempDir(), Options{})
	check(b, err)
	block := make([]byte, 2<<10)
	var took []time.Duration
	for round := uint64(0); b.Loop(); round++ {
		began := time.Now()
		for range 7 {
			check(b, f.Blocks.Append(round, block))
		}
		check(b, f.Blocks.Sync())
		took = append(took, time.Since(began))
	}
	reportTail(b, took)
	check(b, f.Close())
}

// BenchmarkRoundBesideCheckpoints is a round every 4 ms beside the state's writes at 20,000 requests a
// second: 1.6 MB every 58 rounds, and a sync in the background every 750.
func BenchmarkRoundBesideCheckpoints(b *testing.B) {
	f, err := Open(b.TempDir(), Options{})
	check(b, err)
	var batch Batch
	var syncs errgroup.Group
	var took []time.Duration
	block := noise(1, 4<<10)
	for round := uint64(1); b.Loop(); round++ {
		if round%58 == 0 {
			batch.Reset()
			for page := range uint64(400) {
				batch.Set(binary.BigEndian.AppendUint64(nil, round*400+page), block)
			}
			check(b, f.State.Write(&batch))
		}
		if round%750 == 0 {
			syncs.Go(f.State.Sync)
		}
		began := time.Now()
		check(b, errors.Join(f.Blocks.Append(round, block), f.Blocks.Sync()))
		took = append(took, time.Since(began))
		time.Sleep(4 * time.Millisecond)
	}
	reportTail(b, took)
	check(b, errors.Join(syncs.Wait(), f.Close()))
}

// BenchmarkNewKey looks up a random key and inserts it. The tail is that of a batch of 1,000.
func BenchmarkNewKey(b *testing.B) {
	cache := NewCache(256<<20, 1)
	defer cache.Close()
	f, err := Open(b.TempDir(), Options{Cache: cache})
	check(b, err)
	var batch Batch
	var took []time.Duration
	rng, key, began := rand.New(rand.NewPCG(1, 1)), make([]byte, 16), time.Now()
	for i := 0; b.Loop(); i++ {
		binary.BigEndian.PutUint64(key, rng.Uint64())
		if _, err := f.State.Get(key); err != nil {
			b.Fatal(err)
		}
		if batch.Set(key, key[:8]); i%1000 == 0 {
			check(b, f.State.Write(&batch))
			batch.Reset()
			took, began = append(took, time.Since(began)), time.Now()
		}
	}
	reportTail(b, took)
	check(b, f.Close())
}

// BenchmarkBesideCompactions writes 8 MB of pages a second, and measures how late a goroutine wakes
// from a sleep of 1 ms meanwhile. A stall is over 5 ms. It is meant for one core.
func BenchmarkBesideCompactions(b *testing.B) {
	f, err := Open(b.TempDir(), Options{})
	check(b, err)
	var batch Batch
	var late []time.Duration
	rng, page := rand.New(rand.NewPCG(1, 1)), make([]byte, 4<<10)
	for b.Loop() {
		batch.Reset()
		batch.Set(binary.BigEndian.AppendUint64(nil, rng.Uint64()), page)
		batch.Set(binary.BigEndian.AppendUint64(nil, rng.Uint64()), page)
		check(b, f.State.Write(&batch))
		began := time.Now()
		time.Sleep(time.Millisecond)
		late = append(late, time.Since(began)-time.Millisecond)
	}
	var stalled time.Duration
	for _, d := range late {
		if d > 5*time.Millisecond {
			stalled += d
		}
	}
	b.ReportMetric(100*stalled.Seconds()/b.Elapsed().Seconds(), "%-in-stalls")
	reportTail(b, late)
	check(b, f.Close())
}

// BenchmarkScanOfSegments reads every other run of 8 pages from a snapshot, in order, as a save does. Seven flushes
// have changed pages all over the store.
func BenchmarkScanOfSegments(b *testing.B) {
	const pages, run = 1 << 18, 8
	cache := NewCache(128<<20, 1)
	defer cache.Close()
	f, err := Open(b.TempDir(), Options{Cache: cache})
	check(b, err)
	key := func(n int) []byte { return binary.BigEndian.AppendUint32([]byte{1}, uint32(n%pages)) }
	page := make([]byte, 400)
	for _, stride := range []int{1, 17, 19, 23, 29, 31, 37} {
		var batch Batch
		for n := 0; n < pages; n += stride {
			batch.Set(key(n), page)
		}
		check(b, errors.Join(f.State.Write(&batch), f.State.(*diskKV).flushIndex()))
	}
	frozen := f.State.Snapshot()
	for n := 0; b.Loop(); n += 2 * run {
		check(b, frozen.Scan(key(n), key(n+run), func(_, _ []byte) bool { return true }))
	}
	check(b, errors.Join(frozen.Close(), f.Close()))
}
