package client

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// review has requests above 10,000 satoshis wait for one operator, and returns that one's client.
func (w *world) review() *Client {
	p := w.group.Charter().Policy
	p.ReviewAbove, p.Approvals = 10_000, 1
	w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
	return w.connect(Config{Key: w.group.Secrets.Keys[0].Identity})
}

func TestACallWaitsThroughAReview(t *testing.T) {
	for _, until := range []Status{Received, Confirmed} {
		calmly(t, nil, func(w *world) {
			approver, large, c := w.review(), withdrawal("large", 20_000), w.connect(Config{Key: w.group.Secrets.Requester, KeepReceipts: true})
			pending, err := c.Withdraw(w.Context(), large, Pending)
			w.must(err)
			w.must(CheckReceipt(w.group.Charter(), pending))
			passedOff := pending
			if passedOff.Status = Received; pending.Status != Pending || CheckReceipt(w.group.Charter(), passedOff) == nil {
				w.Fatalf("the receipt of %+v passes for an admission", pending)
			}
			var approving sync.WaitGroup
			approving.Go(func() {
				time.Sleep(3 * time.Second)
				if _, err := approver.ApproveWithdrawal(w.Context(), chartertest.RequesterName, large); err != nil {
					w.Error(err)
				}
			})
			if r, err := c.Withdraw(w.Context(), large, until); err != nil || r.Status < until {
				w.Errorf("until %v: %+v, %v", until, r, err)
			}
			approving.Wait()
		})
	}
}

func TestTwoLiarsCannotMisreportACancel(t *testing.T) {
	var from, to []byte
	status := regexp.MustCompile(`"status":"\w+"`)
	lie := func(path string, rank int, line []byte) []byte {
		if path != "withdrawals" || rank >= 2 || from == nil {
			return line
		}
		return bytes.ReplaceAll(status.ReplaceAll(line, to), from, []byte(CodeCancelled))
	}
	calmly(t, lie, func(w *world) {
		w.review()
		w.submit(withdrawal("planned", 5000), withdrawal("large", 20_000))
		from, to = []byte(CodeTooLate), []byte(`"status":"refused"`)
		if r, err := w.client.Cancel(w.Context(), "planned"); codeOf(err) != CodeTooLate || r.Status == Refused {
			w.Errorf("%+v, %v", r, err)
		}
		to = []byte(`"status":"received"`)
		if r, err := w.client.Cancel(w.Context(), "large"); err != nil || r.Status != Refused {
			w.Errorf("%+v, %v", r, err)
		}
	})
}

func TestWithdrawalsThatRetryIfShortShareABatchWithOthers(t *testing.T) {
	calmly(t, nil, func(w *world) {
		p := w.group.Charter().Policy
		p.MaxAmount = 0
		w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
		var calls sync.WaitGroup
		for i := range 20 {
			c, want := w.client, CodeInsufficientFunds
			if i%2 == 0 {
				c, want = c.RetryingIfShort().Treasury(0), CodeShortOfFunds
			}
			calls.Go(func() {
				if r, err := c.Withdraw(w.Context(), withdrawal(fmt.Sprint(i), 1e15), Confirmed); codeOf(err) != want {
					w.Errorf("%+v, %v", r, err)
				}
			})
		}
		calls.Wait()
	})
}

func TestNoApprovalIsSignedBeforeItsRequestHasCome(t *testing.T) {
	calmly(t, nil, func(w *world) {
		_, err := w.review().ApproveWithdrawal(w.Context(), chartertest.RequesterName, withdrawal("early", 20_000))
		if codeOf(err) != CodeNotFound || w.calls("withdrawals") > 0 {
			w.Errorf("%v, and %d copies have left", err, w.calls("withdrawals"))
		}
	})
}

func TestASignedDecisionThatRecordsNothingIsNeverFinal(t *testing.T) {
	const no = `"error":{"code":"not_found","message":"","final":true}`
	for _, answer := range []string{`{` + no + `}`, `{"results":[{"id":"large","status":"unknown",` + no + `}]}`} {
		calmly(t, func(path string, _ int, line []byte) []byte {
			if path == "withdrawals" {
				return []byte(answer)
			}
			return line
		}, func(w *world) {
			approver, large := w.review(), withdrawal("large", 20_000)
			w.submit(large)
			r, err := approver.ApproveWithdrawal(w.Context(), chartertest.RequesterName, large)
			if err == nil || finalError(err) != nil || r.Error != nil && r.Error.Final {
				w.Errorf("%s gave %+v, %v", answer, r, err)
			}
		})
	}
}

func TestAnApproversOwnRequestDoesNotPassForTheApprovedOne(t *testing.T) {
	h := start(t)
	p, large := h.Charter().Policy, withdrawal("same", 20_000)
	p.ReviewAbove, p.Approvals, p.Approvers = 10_000, 1, []charter.Approver{{Name: "shop", Key: p.Requesters[1].Key}}
	h.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
	_, err := h.Withdraw(h.ctx, large, Pending)
	h.must(err)
	h.Client = h.another(func(c *Config) { c.Key, c.KeepReceipts = shop, true })
	_, err = h.Cancel(h.ctx, large.ID)
	h.must(err)
	own, err := h.group.Lookup(h.ctx, request.Refs("shop", large.ID))
	h.must(err)
	var lied atomic.Bool
	for _, f := range h.fakes {
		f.fault.Store(&fault{submit: func(b *request.Batch) ([]request.Answer, error) {
			if !lied.Swap(true) {
				return []request.Answer{{Record: own[0]}}, nil
			}
			time.Sleep(50 * time.Millisecond) // the liar is heard first
			return h.group.Submit(h.ctx, b)
		}})
	}
	for range 2 { // the second finds it paid
		r, err := h.ApproveWithdrawal(h.ctx, chartertest.RequesterName, large)
		results := []Result{r}
		if err = errors.Join(err, h.Itemize(h.ctx, results)); err != nil || r.TxID != "" && results[0].Fee == 0 {
			t.Fatalf("%+v, %v", results[0], err)
		}
	}
}

func TestTheReceiptOfALateCancelHolds(t *testing.T) {
	calmly(t, nil, func(w *world) {
		r, err := w.client.Cancel(w.Context(), "paid")
		if codeOf(err) != CodeTooLate || r.Error == nil {
			w.Fatalf("%+v, %v", r, err)
		}
		w.must(CheckReceipt(w.group.Charter(), r))
	})
}

func TestAFormerRequesterThatStillReadsGetsReceipts(t *testing.T) {
	for _, spanning := range []bool{false, true} {
		calmly(t, nil, func(w *world) {
			policy := w.group.Charter().Policy
			policy.Readers = []charter.Reader{{Name: "audit", Key: policy.Requesters[0].Key}}
			policy.Requesters = policy.Requesters[1:]
			w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
			c := w.connect(Config{Key: w.group.Secrets.Requester, KeepReceipts: true})
			if spanning {
				c.Treasury(All)
			}
			results, err := c.Status(w.Context(), "paid")
			w.must(err)
			w.must(CheckReceipt(w.group.Charter(), results[0]))
		})
	}
}

func TestAStatusWithItsReceiptSaysWhyTheRequestWaits(t *testing.T) {
	calmly(t, nil, func(w *world) {
		w.review()
		c := w.connect(Config{Key: w.group.Secrets.Requester, KeepReceipts: true})
		_, err := c.Withdraw(w.Context(), withdrawal("large", 20_000), Pending)
		w.must(err)
		got, err := c.Status(w.Context(), "large")
		if w.must(err); got[0].Receipt == "" || got[0].Waiting == "" {
			w.Errorf("the status is %+v", got[0])
		}
	})
}
