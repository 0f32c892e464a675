package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// startMany adds funded treasuries 1 to n, in each of which the client has another name, and one that doesn't list it.
func startMany(t *testing.T, n int, edits ...func(*Config)) *harness {
	h := start(t, edits...)
	var policies []*charter.Policy
	for i := range n {
		p := h.Charter().Policy
		p.Requesters = []charter.Requester{{Name: fmt.Sprint("desk", i+1), Key: p.Requesters[0].Key}}
		policies = append(policies, &p)
	}
	foreign := h.Charter().Policy
	foreign.Requesters = foreign.Requesters[1:]
	h.group.Create(append(policies, &foreign)...)
	for i := range n {
		h.group.DepositTo(uint32(i+1), 0, 3, 1e8)
	}
	return h
}

func (h *harness) pay(treasury uint32, id string) Result {
	h.Helper()
	r, err := h.Treasury(treasury).Withdraw(h.ctx, withdrawal(id, 50_000), Confirmed)
	h.must(err)
	return r
}

func (h *harness) inBook(what string, holds func() bool) {
	h.eventually(what, func() bool {
		h.book.mu.Lock()
		defer h.book.mu.Unlock()
		return holds()
	})
}

func TestOneClientServesManyTreasuries(t *testing.T) {
	const n = 40
	h := startMany(t, n, func(c *Config) { c.KeepReceipts = true })
	h.pay(0, "before") // so that the stream has to widen
	ends := make(chan notice, n+3)
	for treasury := range uint32(n + 3) {
		h.Treasury(treasury).Send(h.ctx, withdrawal("same", 50_000+int64(treasury)), func(r Result, err error) {
			if err != nil || r.Status == Confirmed {
				ends <- notice{call: &call{treasury: treasury}, result: r, err: err}
			}
		})
	}
	for range n + 3 {
		end := <-ends
		treasury, r := end.call.treasury, end.result
		if treasury > n {
			if e, _ := errors.AsType[*Error](end.err); e == nil || e.Final() || e.Code != []Code{CodeKeyNotListed, CodeUnknownTreasury}[treasury-n-1] {
				t.Errorf("treasury %d: %v", treasury, end.err)
			}
			continue
		}
		if err := errors.Join(end.err, CheckReceipt(h.Charter(), r)); err != nil || r.Treasury != treasury || r.Amount != 50_000+int64(treasury) {
			t.Fatalf("treasury %d: %+v, %v", treasury, r, err)
		}
		moved, disguised := r, r
		moved.Treasury++
		disguised.Treasury, disguised.Requester = 0, fmt.Sprint(treasury, "/", r.Requester)
		if CheckReceipt(h.Charter(), moved) == nil || CheckReceipt(h.Charter(), disguised) == nil {
			t.Errorf("the receipt of treasury %d holds for another", treasury)
		}
	}
	h.inBook("idle treasuries were forgotten", func() bool { return len(h.book.flows) == 0 })

	_, err := h.Treasury(n+2).Withdraw(h.ctx, withdrawal("alone", 50_000), Received)
	if e, _ := errors.AsType[*Error](err); e == nil || e.Code != CodeUnknownTreasury {
		t.Errorf("an unknown treasury, in a batch of its own: %v", err)
	}
	words, err := h.lookUp(h.ctx, []ref{{3, "same"}, {3, "before"}, {0, "before"}, {n + 1, "same"}, {n + 2, "same"}}, Unknown)
	if err != nil || words[0].amount != 50_003 || words[1].status != Unknown || words[2].status != Confirmed || !words[3].unreadable() || !words[4].unreadable() {
		t.Errorf("a look-up across treasuries: %+v, %v", words, err)
	}
}

func TestListsOfTreasuriesAndDeposits(t *testing.T) {
	h := startMany(t, 3)
	list, err := h.Treasuries(h.ctx, 2, 0)
	if err != nil || len(list.Treasuries) != 2 || list.Treasuries[1].Requester != "desk3" || list.Treasuries[1].Balance != 3e8 {
		t.Errorf("got %+v, %v", list, err)
	}
	var lengths []int
	for page := (Deposits{More: true}); page.More; lengths = append(lengths, len(page.Deposits)) {
		page, err = h.Treasury(2).Deposits(h.ctx, page.Next, 2)
		h.must(err)
	}
	if !slices.Equal(lengths, []int{2, 1}) {
		t.Errorf("three deposits come in pages of %v", lengths)
	}
}

func TestATreasuryInTroubleHoldsUpNoOther(t *testing.T) {
	overloaded := func(h *harness) (end func()) {
		for _, f := range h.fakes {
			f.fault.Store(&fault{submit: func(b *request.Batch) ([]request.Answer, error) {
				if slices.ContainsFunc(b.Items, func(w request.Withdrawal) bool { return w.Treasury == 1 }) {
					return nil, &Error{Code: CodeOverloaded, Field: "treasury", Treasury: 1}
				}
				return h.group.Submit(h.ctx, b)
			}})
		}
		return func() {
			for _, f := range h.fakes {
				f.fault.Store(new(fault))
			}
		}
	}
	paused := func(h *harness) (end func()) {
		h.group.Change(charter.Change{Action: charter.Pause, Treasury: 1})
		return func() { h.group.Change(charter.Change{Action: charter.Resume, Treasury: 1}) }
	}
	for name, trouble := range map[string]func(*harness) func(){"overloaded": overloaded, "paused": paused} {
		for _, calls := range []int{1, 2500} { // the second is more than the client holds for one treasury
			t.Run(fmt.Sprint(name, calls), func(t *testing.T) {
				h := startMany(t, 2, func(c *Config) { c.MaxPending = 2000 })
				for range 3 { // for those of the flood that get in
					h.group.DepositTo(1, 0, 1000, 1e6)
				}
				end := trouble(h)
				patient := make(chan error, 1)
				h.Treasury(1).Send(h.ctx, withdrawal("patient", 50_000), func(r Result, err error) {
					if err != nil || r.Status == Confirmed {
						patient <- err
					}
				})
				flood, stop := context.WithCancel(h.ctx)
				for i := range calls {
					h.Treasury(1).Send(flood, withdrawal(fmt.Sprint(i), 50_000), func(Result, error) {})
				}
				for i := range 3 {
					h.pay(2, fmt.Sprint(i))
				}
				stop()
				end()
				h.must(<-patient)
				h.inBook("the book emptied", func() bool { return len(h.book.flows)+len(h.book.postponing)+h.sharedBatcher.unanswered == 0 })
			})
		}
	}
}
