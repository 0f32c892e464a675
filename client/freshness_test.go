package client

import (
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"quorate/internal/server/api/apitest"
)

func TestARepeatedAcknowledgementDoesNotTakeAStatusBack(t *testing.T) {
	var first []byte
	var repeating atomic.Bool
	calmly(t, func(path string, rank int, line []byte) []byte {
		switch {
		case path != "withdrawals" || rank > 0:
		case repeating.Load():
			return first
		default:
			first = slices.Clone(line)
		}
		return line
	}, func(w *world) {
		item := withdrawal("a", 1000)
		paid, err := w.client.Withdraw(w.Context(), item, Confirmed)
		w.must(err)
		repeating.Store(true)
		for range 20 { // so that the liar has its turn
			if got, err := w.client.Withdraw(w.Context(), item, Received); err != nil || got.Status != Confirmed || got.TxID != paid.TxID {
				w.Fatalf("it was %v, and now is %v with the txid %q: %v", paid.Status, got.Status, got.TxID, err)
			}
		}
	})
}

// Every submission is answered with the first acknowledgement, which is of the very same withdrawal. Each
// way of asking is tried by a client that has just started, and by one that was running before the request
// was made.
func TestNoCallBelievesAnOldAcknowledgement(t *testing.T) {
	item := withdrawal("a", 1000)
	withdraw := func(item Withdrawal, until Status) func(*world, *Client) Result {
		return func(w *world, c *Client) Result {
			r, _ := c.Withdraw(w.Context(), item, until)
			return r
		}
	}
	for name, ask := range map[string]func(*world, *Client) Result{
		"received":              withdraw(item, Received),
		"committed":             withdraw(item, Committed),
		"conflict":              withdraw(withdrawal("a", 2000), Received),
		"conflict, with a wait": withdraw(withdrawal("a", 2000), Confirmed),
		"first progress": func(w *world, c *Client) Result {
			told := make(chan Result, 2)
			c.Send(w.Context(), item, func(r Result, _ error) { told <- r })
			return <-told
		},
	} {
		for _, held := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", held), func(t *testing.T) {
				var first atomic.Pointer[[]byte]
				calmly(t, func(path string, rank int, line []byte) []byte {
					if path == "withdrawals" {
						first.CompareAndSwap(nil, new(slices.Clone(line)))
						return *first.Load()
					}
					return line
				}, func(w *world) {
					running := w.connect(Config{Key: w.group.Secrets.Requester, KeepReceipts: true})
					w.must(running.Warm(w.Context()))
					w.group.Hold(held)
					_, err := w.client.Withdraw(w.Context(), item, Received)
					w.must(err)
					want := w.truth(item.ID)
					for _, c := range []*Client{w.connect(Config{Key: w.group.Secrets.Requester}), running} {
						if got := ask(w, c); got.Status != want.Status || got.TxID != want.TxID || want.Status == Received {
							w.Errorf("it is %v, and the client says %+v", want.Status, got)
						}
					}
				})
			})
		}
	}
}

func TestAFreshAcknowledgementTakesNoOtherCall(t *testing.T) {
	for _, keep := range []bool{false, true} {
		calmly(t, nil, func(w *world) {
			client := w.connect(Config{Key: w.group.Secrets.Requester, KeepReceipts: keep})
			for i := range 20 {
				_, err := client.Withdraw(w.Context(), withdrawal(fmt.Sprint("fresh", i), 1000), Received)
				w.must(err)
			}
			if w.calls("withdrawals") != 20 || w.calls("status") > 0 || w.calls("health") >= 20 {
				w.Errorf("got these calls: %v", w.asked)
			}
		})
	}
}

// A group under version 2 of the plan has no leaves for batches.
func TestAnAcknowledgementWithoutItsBatchIsReadAgain(t *testing.T) {
	path := regexp.MustCompile(`,"batch":"[^"]*"`)
	calmly(t, func(_ string, _ int, line []byte) []byte { return path.ReplaceAll(line, nil) }, func(w *world) {
		got, err := w.client.Withdraw(w.Context(), withdrawal("a", 1000), Received)
		if err != nil || got.Status != Confirmed || w.calls("withdrawals") != 1 || w.client.Stats().Reread != 1 {
			w.Errorf("got %+v, %v, after these calls: %v", got, err, w.asked)
		}
	})
}

func TestAFreshAcknowledgementKeepsItsReceipt(t *testing.T) {
	calmly(t, nil, func(w *world) {
		w.group.Hold(true)
		r, err := w.client.Withdraw(w.Context(), withdrawal("held", apitest.MaxAmount), Received)
		w.must(err)
		provesNothingElse(w.T, w.group.Charter(), r)
	})
}
