package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
)

// lateAt is the page of an honest signer while a payment arrives between any two reads.
func lateAt(count uint64) Uncredited {
	page := Uncredited{Next: count, Total: 7 * int64(count)}
	for i := range count {
		page.Payments = append(page.Payments, UncreditedPayment{Number: i + 1, UncreditedAmount: 7, RecordedAt: time.Unix(9, 0).UTC()})
	}
	return page
}

func TestUncreditedPaymentsAreListedWhileTheyArrive(t *testing.T) {
	const before = 10
	for name, lie := range map[string]func(*Uncredited){
		"nobody lies":    func(*Uncredited) {},
		"a false amount": func(p *Uncredited) { p.Payments[0].UncreditedAmount++ },
		"a false total":  func(p *Uncredited) { p.Total = 0 },
		"a false flag":   func(p *Uncredited) { p.Unrecorded = true },
		"a hidden row":   func(p *Uncredited) { p.Payments = p.Payments[1:] },
		"an early end":   func(p *Uncredited) { *p = Uncredited{} },
		"a late end":     func(p *Uncredited) { p.Next = 999 },
	} {
		t.Run(name, func(t *testing.T) {
			var reads atomic.Uint64
			calmly(t, func(path string, rank int, line []byte) []byte {
				if path == "uncredited" {
					page := lateAt(before + reads.Add(1))
					if rank < 2 {
						lie(&page)
					}
					line, _ = json.Marshal(page)
				}
				return line
			}, func(w *world) {
				ctx, cancel := context.WithTimeout(w.Context(), time.Second)
				defer cancel()
				got, err := w.client.Uncredited(ctx, 0, 0)
				w.must(err)
				last := before + reads.Load()
				if got.Next <= before || got.Next > last || got.Total <= 7*before || got.Total > 7*int64(last) || got.Unrecorded {
					w.Fatalf("next %d, total %d, unrecorded %v", got.Next, got.Total, got.Unrecorded)
				}
				if !slices.Equal(got.Payments, lateAt(got.Next).Payments) {
					w.Errorf("%+v", got)
				}
			})
		})
	}
}
