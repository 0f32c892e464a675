package treasury_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

var benchHistory = flag.Int("history", 10_000, "how many requests are paid before the books are read")

// BenchmarkBooks reads pages of 100 from random times in the history of the busiest treasury, and all events of a quiet one.
//
//	go test ./internal/core/treasury -run - -bench Books -v -treasuries 1 -history 10000000
func BenchmarkBooks(b *testing.B) {
	cache := store.NewCache(64<<20, 1)
	defer cache.Close()
	folder := must(store.Open(b.TempDir(), store.Options{Cache: cache}))
	defer func() { check(folder.Close()) }()
	w, rng := fundedTreasuries(folder.State), rand.New(rand.NewPCG(1, 1))
	began, cursor := request.TimeOf(w.Time())+1, w.Cursor()
	payHistory(w, rng)
	logStoredBytes(b, folder.State)
	a, someTime := w.First(), func() request.Time { return began + request.Time(rng.IntN(*benchHistory/4000+1)) }
	time := func(name string, read func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				check(read())
			}
		})
	}
	time("statement", func() error {
		_, err := a.Statement(treasury.Period{From: someTime(), After: cursor, Until: w.Cursor()}, 100)
		return err
	})
	time("since", func() error {
		_, _, _, err := a.List("", request.Unknown, must(a.Before(someTime())), 100)
		return err
	})
	time("newest", func() error {
		_, _, _, err := a.ListNewest("", request.Unknown, 0, math.MaxUint64, 100)
		return err
	})
	for _, sifted := range []bool{false, true}[:min(w.Treasuries(), 2)] {
		time("catch-up, sifted="+strconv.FormatBool(sifted), func() (err error) {
			f := treasury.Filter{Statuses: 1<<request.Confirmed | 1<<request.Refused, Deposits: true, Sifted: sifted, Treasury: w.Treasuries() / 10}
			for after := cursor; after < w.Cursor() && err == nil; {
				_, after, err = w.Events(after, w.Cursor(), f, 1000)
			}
			return err
		})
	}
}

// payHistory pays 4,000 requests in each second of the group's time.
func payHistory(w *treasurytest.World, rng *rand.Rand) {
	load := treasurytest.NewLoad(1)
	for i := 1; i <= *benchHistory; i++ {
		n := uint32(math.Pow(float64(*benchTreasuries+1), rng.Float64())) - 1
		amount := load.Next(func(amount bitcoin.Amount) { w.DepositTo(n, amount) })
		if w.Send(request.Withdrawal{Treasury: n, ID: strconv.Itoa(i), Script: treasurytest.Payee, Amount: amount}); i%20 == 0 {
			in := w.Next()
			in[0].Answer = false
			w.Run(in)
		}
		if i%10_000 == 0 {
			check(w.Flush(nil))
		}
	}
}

func logStoredBytes(b *testing.B, kv store.KV) {
	for name, span := range map[string][2][]byte{"events": {{0x15}, {0x15, 0, 1}}, "records": {{0x18}, {0x18, 0, 1}}, "books": {{0x1c}, {0x1d}}} {
		size := 0
		check(kv.Scan(span[0], span[1], func(_, value []byte) bool { size += len(value); return true }))
		b.Logf("%s: %.1f bytes a request", name, float64(size)/float64(*benchHistory))
	}
}
