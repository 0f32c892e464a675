package client

import (
	"crypto/ed25519"
	"strings"
	"sync"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
)

func TestAnAmbiguousIDIsAnErrorUntilItIsSentAgain(t *testing.T) {
	t.Parallel()
	h := serve(t, apitest.Renamed("old"))
	h.group.Hold(false)
	for _, liar := range h.fakes[:2] {
		liar.fault.Store(&fault{lookup: func(r *request.Record) { r.Ambiguous = nil }})
	}
	h.prefer(0, 1, 2)
	got, err := h.Status(h.ctx, "never sent", "old")
	if codeOf(err) != CodeAmbiguous || finalError(err) != nil || !strings.Contains(err.Error(), "send the same withdrawal again") ||
		len(got) != 2 || got[0].Error != nil || got[1].Status != Unknown || got[1].Error == nil {
		t.Fatalf("%+v, %v", got, err)
	}
	paid, err := h.Withdraw(h.ctx, Withdrawal{"old", apitest.Address(1), 1000}, Confirmed)
	h.must(err)
	got, err = h.Status(h.ctx, "old")
	if h.must(err); got[0].TxID != paid.TxID || h.group.Totals().Confirmed != 1 {
		t.Errorf("%+v after %+v, with %+v", got, paid, h.group.Totals())
	}
}

// A new name may or may not have the key that sent "old", so the group neither pays it nor calls it paid.
func TestAnAmbiguousWithdrawalHoldsUpNoOtherOfItsBatch(t *testing.T) {
	t.Parallel()
	group, key := apitest.Renamed("old"), chartertest.Key("newcomer")
	policy := group.Charter().Policy
	policy.Requesters = []charter.Requester{{Name: "newcomer", Key: key.Public().(ed25519.PublicKey)}}
	group.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	group.Hold(false)
	h := serve(t, group, func(c *Config) { c.Key = key })
	var all sync.WaitGroup
	for _, id := range []string{"a", "b", "c", "old", "d", "e", "f"} {
		all.Go(func() {
			got, err := h.Withdraw(h.ctx, Withdrawal{id, apitest.Address(1), 1000}, Confirmed)
			if h.ctx.Err() != nil || id == "old" && codeOf(err) != CodeAmbiguous || id != "old" && err != nil {
				t.Errorf("%s: %+v, %v", id, got, err)
			}
		})
	}
	all.Wait()
}

func TestTwoLiarsCannotMakeAnIDAmbiguous(t *testing.T) {
	h := start(t)
	for _, liar := range h.fakes[:2] {
		liar.fault.Store(&fault{lookup: func(r *request.Record) { r.Ambiguous = request.Errorf(CodeAmbiguous, "id", "a lie") }})
	}
	h.prefer(0, 1, 2)
	got, err := h.Status(h.ctx, "never sent")
	if h.must(err); got[0].Error != nil {
		t.Errorf("%+v", got[0].Error)
	}
}
