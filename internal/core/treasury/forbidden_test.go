package treasury_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

func TestANewPolicyHoldsTheWaitingRequestsThatItForbids(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(*charter.Policy)
		lack request.Code
	}{
		"address": {func(p *charter.Policy) { p.Deny = []string{bitcoin.FormatAddress(bitcoin.Regtest, coldScript)} }, request.CodeAddressDenied},
		"amount":  {func(p *charter.Policy) { p.MaxAmount = 60_000 }, request.CodeAmountLimit},
	} {
		t.Run(name, func(t *testing.T) {
			w := groupUnder(treasury.Version, 1, sharing(100, time.Second))
			depositCoins(w, 0, 10, 1e6)
			before := *w.Policy()
			wantAnswer(t, ask(w, "allowed", 50_000), request.Received, "")
			wantAnswer(t, sendCold(w, "forbidden", 70_000), request.Received, "")
			setPolicy(w, c.edit)
			restart(w)
			w.Settle(1000)
			wantStatus(t, w, "allowed", request.Confirmed)
			wantHeldFor(t, sendCold(w, "forbidden", 70_000), c.lack)
			require.NoError(t, w.CheckLines())

			setPolicy(w, func(p *charter.Policy) { *p = before })
			w.Settle(1000)
			wantStatus(t, w, "forbidden", request.Confirmed)
		})
	}
}

func TestAClosedGroupSaysWhatItsPolicyForbids(t *testing.T) {
	w := groupUnder(treasury.Version, 1, sharing(100, time.Hour))
	depositCoins(w, 0, 10, 1e6)
	wantAnswer(t, sendCold(w, "a", 70_000), request.Received, "")
	enact(w, charter.Change{Action: charter.Pause})
	enact(w, charter.Change{Action: charter.Close})
	setPolicy(w, func(p *charter.Policy) { p.MaxAmount = 60_000 })
	wantHeldFor(t, sendCold(w, "a", 70_000), request.CodeAmountLimit)
}

func TestAPaymentToAnExemptAddressGoesAlone(t *testing.T) {
	w := groupUnder(treasury.Version, 1, exempting, sharing(100, 0))
	depositCoins(w, 0, 10, 1e6)
	w.Withdraw("a", 50_000)
	w.Send(request.Withdrawal{ID: "cold", Script: coldScript, Amount: 2e6})
	w.Send(request.Withdrawal{ID: "colder", Script: coldScript, Amount: 2e6})
	w.Withdraw("b", 50_000)
	wantPlanned(t, w, w.Step(), "[[2] [3] [1 4]]")
}

func TestOnBitcoinALackOfFundsUsesUpNoID(t *testing.T) {
	w := onBitcoin(25, func(*charter.Policy) {})
	require.Equal(t, request.CodeShortOfFunds, code(sendAs(w, requester, request.Withdrawal{ID: "a", Script: coldScript, Amount: 50_000})))
	depositCoins(w, 0, 1, 1e6) // the nodes had trailed
	require.Equal(t, uint64(1), sendCold(w, "a", 50_000).Number)
	require.Zero(t, w.Summary().Totals.Refused)
}
