package treasury_test

import (
	"fmt"
	"io"
	"runtime"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// BenchmarkInherit founds a successor on a real disk from b.N ids of 36 characters, which are made as
// it reads them. It reports the most heap in use, which must not grow as the file does.
func BenchmarkInherit(b *testing.B) {
	old := newWorld()
	enact(old, charter.Change{Action: charter.Close})
	header, _ := old.Handover()
	header.Requests = uint64(b.N)
	var heap uint64
	write := func(to io.Writer) (charter.Predecessor, error) {
		out := handover.NewWriter(to, header)
		for n := range header.Requests {
			r := request.Record{Number: n + 1, Requester: requester, ID: fmt.Sprintf("%036d", n), Script: treasurytest.Payee, Amount: 50_000, Status: request.Confirmed}
			if err := out.Add(&r); err != nil {
				return charter.Predecessor{}, err
			}
			if n%100_000 == 0 {
				var m runtime.MemStats
				runtime.ReadMemStats(&m)
				heap = max(heap, m.HeapAlloc)
			}
		}
		return out.Close()
	}
	predecessor := must(write(io.Discard))
	c := chartertest.New(4, 7, func(c *charter.Charter) { c.PlanVersion, c.Predecessor = treasury.Version, predecessor }).Charter
	folder := must(store.Open(b.TempDir(), store.Options{}))
	defer func() { check(folder.Close()) }()
	file, to := io.Pipe()
	go func() {
		_, err := write(to)
		to.CloseWithError(err)
	}()
	b.ResetTimer()
	check(treasury.Found(folder.State, c, nil, file))
	b.ReportMetric(float64(heap>>20), "MiB-heap")
}
