package client

import (
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"quorate/internal/api/apitest"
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

// Every submission is answered with the first acknowledgement, and four signers show the epoch 0: two
// liars and two that lag. Each way of asking is tried by a client that has just started, and by one
// that was running before the request was made.
func TestNoCallBelievesAnOldAcknowledgement(t *testing.T) {
	item, epoch := withdrawal("a", 1000), regexp.MustCompile(`"epoch":\d+`)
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
					switch {
					case path == "withdrawals":
						first.CompareAndSwap(nil, new(slices.Clone(line)))
						return *first.Load()
					case path == "health" && rank < 4:
						return epoch.ReplaceAll(line, []byte(`"epoch":0`))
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

// Two signers that show a false epoch cost a read each at most, and none if receipts are kept.
func TestAFreshAcknowledgementTakesNoRead(t *testing.T) {
	epoch := regexp.MustCompile(`"epoch":\d+`)
	for _, c := range []struct {
		liars, reads int
		keep         bool
	}{{0, 0, false}, {0, 0, true}, {2, 2, false}, {2, 0, true}} {
		calmly(t, func(path string, rank int, line []byte) []byte {
			if path == "health" && rank < c.liars {
				return epoch.ReplaceAll(line, []byte(`"epoch":999999`))
			}
			return line
		}, func(w *world) {
			client := w.connect(Config{Key: w.group.Secrets.Requester, KeepReceipts: c.keep})
			for i := range 20 {
				_, err := client.Withdraw(w.Context(), withdrawal(fmt.Sprint("fresh", i), 1000), Received)
				w.must(err)
			}
			if w.calls("withdrawals") != 20 || w.calls("status") > 3*c.reads {
				w.Errorf("%+v: got these calls: %v", c, w.asked)
			}
		})
	}
}

func TestAFreshAcknowledgementKeepsItsReceipt(t *testing.T) {
	calmly(t, nil, func(w *world) {
		w.group.Hold(true)
		r, err := w.client.Withdraw(w.Context(), withdrawal("held", apitest.MaxAmount), Received)
		w.must(err)
		provesNothingElse(w.T, w.group.Charter(), r)
	})
}
