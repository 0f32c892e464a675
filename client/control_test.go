package client

import (
	"bytes"
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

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
