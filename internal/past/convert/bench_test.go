package convert_test

import (
	"flag"
	"strconv"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/past/convert"
	"quorate/internal/past/plan/plantest"
)

var (
	coins    = flag.Int("coins", 300_000, "the benchmark's opening coins")
	inFlight = flag.Int("flights", 20_000, "the benchmark's unconfirmed payments")
)

// BenchmarkState converts a treasury on a real store. The tests are beside the golden histories, in package plan.
func BenchmarkState(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	cache := store.NewCache(64<<20, 1)
	defer cache.Close()
	for b.Loop() {
		b.StopTimer()
		folder, err := store.Open(b.TempDir(), store.Options{Cache: cache})
		check(err)
		w := plantest.Founded(folder.State, plantest.Coins(*coins, 1e6))
		w.Speaks, w.ConfirmAfter = 4, 1e6
		for i := range *inFlight {
			if w.Withdraw(strconv.Itoa(i), 5000); i%1000 == 999 {
				w.Step()
			}
		}
		check(w.Flush(nil))
		b.StartTimer()
		check(convert.State(folder.State, w.Group.Charter))
		b.StopTimer()
		check(folder.Close())
		b.StartTimer()
	}
}
