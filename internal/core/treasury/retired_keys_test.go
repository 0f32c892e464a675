package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// listingOperators names two members' identities as approvers, and the second as a requester too.
func listingOperators(c *charter.Charter) {
	c.Policy.Controls = charter.Controls{ReviewAbove: 10_000, Approvals: 2}
	for _, name := range []string{"signer0", "signer6"} {
		c.Policy.Approvers = append(c.Policy.Approvers, charter.Approver{Name: name, Key: publicOf(name)})
	}
	c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "zed", Key: publicOf("signer6")})
}

func TestARetiredIdentityHasNoRoleInAPolicy(t *testing.T) {
	for plan, void := range map[int]bool{7: false, treasury.Version: true} {
		t.Run(fmt.Sprint(plan), func(t *testing.T) {
			w := treasurytest.Speaking(plan).New(memstore.New().State, treasurytest.Coins(10, 1e8), listingOperators)
			for _, id := range []string{"before", "after", "rejected"} {
				wantAnswer(t, answer(w, id, 20_000), request.Pending, "")
			}
			sendAs(w, "signer6", approval("before", 20_000))
			giveSeat6ToHal(t, w, func(*treasury.Payload) {})

			sendAs(w, "signer6", approval("after", 20_000))
			sendAs(w, "signer6", rejection("rejected", 20_000, "no"))
			sendAs(w, "signer0", approval("before", 20_000))
			sendAs(w, "signer0", approval("after", 20_000))
			for _, id := range []string{"before", "after", "rejected"} {
				require.Equal(t, void, answer(w, id, 20_000).Status == request.Pending, id)
			}
			own := sendAs(w, "signer6", request.Withdrawal{ID: "own", Script: treasurytest.Payee, Amount: 5000})
			require.Equal(t, void, own.Err == treasury.ErrKeyNotListed)
		})
	}
}

func TestAThirdRotationMustAcceptItsExposure(t *testing.T) {
	for plan, refused := range map[int]bool{7: false, treasury.Version: true} {
		w := groupUnder(plan, 1)
		w.Group = w.Group.Replacing(6, "hal").Replacing(5, "ida")
		restart(w)
		rotation := replacing(w, 4, "signer4", w.Group.Heir(4, "new"))
		require.Equal(t, refused, w.Objection(rotation) != nil, "plan %d", plan)
		rotation.Replaces.Exposed = true
		require.NoError(t, w.Objection(rotation))
	}
}

func TestARetiredRequestersRequestsAreHeldAndNoSuccessorListsItsKey(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(10, 1e8), listingOperators)
	w.Settle(10)
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.Approvals, p.Delay = 100, 5*time.Second, 0, 5*time.Second
	})
	for id, amount := range map[string]bitcoin.Amount{"gathering": 5000, "pending": 20_000} {
		require.Nil(t, sendAs(w, "signer6", request.Withdrawal{ID: id, Script: treasurytest.Payee, Amount: amount}).Err)
	}
	giveSeat6ToHal(t, w, func(*treasury.Payload) {})
	runFor(w, 12*perSecond)
	require.EqualValues(t, 2, w.Summary().HeldRequests)
	require.Zero(t, w.Summary().Totals.Paid)

	w.Create(1, &w.Group.Charter.Policy)
	w.Settle(100)
	carryOut(w, closeGroup)
	w.Settle(100)
	salvaged, _, err := w.Remains().Bequest(1)
	require.NoError(t, err)
	closed := handover.ReadBequest(codec.NewReader(must(w.Bequests(1))[0].Content))
	for _, p := range []*charter.Policy{w.Remains().Policy(), salvaged.Policy, closed.Policy} {
		require.Len(t, p.Approvers, 2, "with fewer, the policy could be looser")
		require.NotContains(t, string(must(p.TOML())), fmt.Sprintf("%x", publicOf("signer6")))
		require.Contains(t, string(must(p.TOML())), fmt.Sprintf("%x", publicOf("signer0")))
		require.NoError(t, w.Group.Charter.CheckChange(charter.Change{Action: charter.SetPolicy, Policy: p}))
	}
}

func TestARetiredKeysRequestIsHeldThoughThePolicyHadDroppedTheKey(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(10, 1e8), listingOperators, sharing10)
	w.Settle(10)
	require.Nil(t, sendAs(w, "signer6", request.Withdrawal{ID: "gathering", Script: treasurytest.Payee, Amount: 5000}).Err)
	setPolicy(w, func(p *charter.Policy) { p.Requesters = p.Requesters[:len(p.Requesters)-1] })
	require.Zero(t, w.Summary().HeldRequests)
	giveSeat6ToHal(t, w, func(*treasury.Payload) {})
	sendAs(w, requester, request.Withdrawal{ID: "other", Script: treasurytest.Payee, Amount: 5000})
	require.EqualValues(t, 1, w.Summary().HeldRequests)
}
