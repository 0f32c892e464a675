package treasury_test

import (
	"encoding/hex"
	"flag"
	"maps"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

var benchTight = flag.Bool("tight", false, "have the benchmark of growth free volumes sooner")

// BenchmarkGrowth shows how a disk grows with a level pool, when settled segments leave it as they do with a backup:
//
//	go test ./internal/core/treasury -run - -bench Growth -benchtime 24000000x -v
func BenchmarkGrowth(b *testing.B) {
	const perEpoch, checkpointEvery, saveEvery, reportEvery = 10, 10_000, 100_000, 4_000_000
	dir, cache := b.TempDir(), store.NewCache(64<<20, 1)
	defer cache.Close()
	folder := must(store.Open(dir, store.Options{Cache: cache, Tight: *benchTight}))
	defer func() { check(folder.Close()) }()
	level := func(c *charter.Charter) {
		c.PlanVersion, c.Policy.MaxCoins, c.Policy.MergeFeeRate = treasury.Version, int64(*benchCoins), 2
	}
	w, load := treasurytest.New(folder.State, treasurytest.MoneyPotCoins(*benchCoins), level), treasurytest.NewLoad(1)
	check(checkpoint.Index(folder.State))
	states := must(checkpoint.Open(folder.State))
	w.KV, w.SubmitAfter, w.ConfirmAfter = states, 1, 20 // so that merges keep up with the deposits
	w.Reopen()
	for i := 1; b.Loop(); i++ {
		if i%perEpoch == 0 {
			load.Add(w, perEpoch)
			w.Step()
		}
		if i%checkpointEvery == 0 {
			var batch store.Batch
			checkpoint.Settled(w.Settled()).Declare(&batch)
			check(w.Flush(&batch))
			states.Seal()
			check(states.Commit(1, []byte("a certificate"), new(store.Batch)))
		}
		if i%saveEvery == 0 {
			for _, id := range must(states.Settled().Present(folder.State)) {
				check(checkpoint.Evict(folder.State, []checkpoint.Segment{must(checkpoint.Listed(folder.State, id))}))
			}
		}
		if i%reportEvery == 0 {
			b.Logf("%d million requests, %d coins: %d MB live, %d MB on disk, %d MB written",
				i/1e6, w.Summary().Coins, liveSize(folder.State)/1e6, folderSize(dir)/1e6, bytesWritten()/1e6)
		}
	}
	parts := map[string]int{}
	check(folder.State.Scan(nil, nil, func(key, value []byte) bool {
		parts[hex.EncodeToString(key[:3])] += len(key) + len(value)
		return true
	}))
	maps.DeleteFunc(parts, func(_ string, size int) bool { return size < b.N/10 })
	b.Logf("live bytes by space and part: %v", parts)
}
