package api

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func TestAStreamOfAllTreasuriesPassesOverNoneUnasked(t *testing.T) {
	h := many(t)
	open := func(query string) func() wire.Event {
		return h.follow(h.readAt(request.All, backEnd, "events?after=0"+query, ""))
	}
	// upTo reads until a deposit or an error, and reports whether it saw that of treasury 1.
	upTo := func(next func() wire.Event, amount int64) (seen bool, _ request.Code) {
		for {
			switch e := next(); {
			case e.Error != nil:
				return seen, e.Error.Code
			case e.Deposit != nil && e.Deposit.Amount == amount:
				return seen, ""
			case e.Deposit != nil:
				seen = seen || e.Deposit.Amount == 5000
			}
		}
	}
	live := open("")
	h.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: policyFor("zoo", stranger, h.Charter().Policy)})
	h.DepositTo(1, 0, 1, 5000)
	h.DepositTo(2, 0, 1, 6000)
	if _, code := upTo(live, 6000); code != request.CodeConflict {
		t.Errorf("the stream passed over a deposit: %q", code)
	}
	if seen, code := upTo(open("&without=9,1"), 6000); seen || code != "" {
		t.Errorf("without that treasury: saw its deposit: %t, %q", seen, code)
	}

	key := access.Key(backEnd[32:])
	err := h.View(t.Context(), func(t *plan.View) error {
		keys, err := access.Load(t)
		return errors.Join(err, access.Scope{Treasury: request.All, Key: &key, Whole: &access.Whole{}}.CheckWhole(keys))
	})
	if e, ok := errors.AsType[*request.Error](err); !ok || e.Code != request.CodeConflict {
		t.Errorf("a restart forgets who has dropped the key: %v", err)
	}

	h.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: policyFor("one", backEnd, h.Charter().Policy)})
	h.DepositTo(1, 0, 1, 7000)
	if seen, code := upTo(open(""), 7000); !seen || code != "" {
		t.Errorf("with the key back: saw the deposit: %t, %q", seen, code)
	}
}

// Such a stream would have everyone's requests there, and only the key's own once a policy gave it a name.
func TestAStreamOfAKeysOwnRequestsStopsAtATreasuryThatItOnlyReads(t *testing.T) {
	h := many(t)
	end := func(next func() wire.Event) request.Code {
		for {
			if e := next(); e.Error != nil {
				return e.Error.Code
			} else if e.Deposit != nil && e.Deposit.Amount == 6000 {
				return ""
			}
		}
	}
	open := func(query string) func() wire.Event {
		return h.follow(h.readAt(request.All, backEnd, "events?after=0"+query, ""))
	}
	live, policy := open(""), h.Charter().Policy
	policy.Readers = []charter.Reader{{Name: "desk", Key: backEnd.Public().(ed25519.PublicKey)}}
	h.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	h.DepositTo(2, 0, 1, 6000)
	require.Equal(t, request.CodeConflict, end(live))
	h.refused(h.readAt(request.All, backEnd, "events?after=0", ""), 400, request.CodeConflict, "without")
	for _, query := range []string{"&without=0", "&status=none", "&requester=*&without=1,2"} {
		require.Empty(t, end(open(query)), query)
	}
}
