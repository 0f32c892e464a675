package admin

import (
	"net/http"
	"testing"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/signer"
)

// reseated is a signer whose last member has no key of the wallet. With a phase, it has no seat itself.
type reseated struct {
	*fake
	outside string
}

func (r reseated) Committee() *charter.Committee {
	return r.Secrets.Seating(charter.Transition{Era: 4, Seat: 6}, "hal", chartertest.Stranger("hal")).Committee
}

func (r reseated) Health() signer.Health {
	if r.outside != "" {
		return signer.Health{Member: signer.NoSeat, Phase: r.outside, Detail: "it has no seat"}
	}
	h := r.fake.Health()
	h.Peers[6] = signer.PeerHealth{Name: "hal", Connected: true, Keyless: true}
	return h
}

func TestThePageAndTheMetricsSayHowManyCanSign(t *testing.T) {
	h := Handler(only(Group{Name: "main", Signer: reseated{fake: newFake("ready")}}))
	expect(t, h, "/", http.StatusOK, "6 can sign for the wallet", "no key of the wallet", "only 6 of the 7 members can sign")
	expect(t, h, "/metrics", http.StatusOK, `quorate_wallet_holders{group="main",wallet="0"} 6`, `quorate_wallet_keys_exposed{group="main",wallet="0"} 1`,
		`quorate_members_since_era{group="main"} 4`, `quorate_peer_can_sign{group="main",peer="hal"} 0`)
}

func TestAGroupWithoutASeatKeepsNoOtherFromBeingReady(t *testing.T) {
	for _, phase := range []string{signer.Waiting, signer.Retired} {
		outside := Group{Name: "main", Signer: reseated{newFake("ready"), phase}}
		expect(t, Handler(only(outside)), "/", http.StatusOK, phase, "it has no seat")
		expect(t, Handler(only(outside)), "/readyz", http.StatusServiceUnavailable)
		expect(t, Handler(only(outside, Group{Name: "other", Signer: newFake("ready")})), "/readyz", http.StatusOK)
	}
}

// rekeyed is like reseated, after a second wallet has begun.
type rekeyed struct{ reseated }

func (r rekeyed) Committee() *charter.Committee {
	return r.Secrets.Seating(charter.Transition{Era: 4, Seat: 6}, "hal", chartertest.Stranger("hal")).WithNewWallet().Committee
}

func (r rekeyed) Health() signer.Health {
	h := r.reseated.Health()
	h.Overview.Wallets = []treasury.Holding{{Coins: 41, Amount: 150_000_000}, {Coins: 7, Amount: 900}}
	h.Overview.Stalled = 1
	h.Overview.Moves = treasury.Moves{
		Budget: charter.MoveBudget{FeeRate: 3, Share: 150, Daily: 5000}, Spent: 700, Fees: 900,
		Moved: treasury.Holding{Coins: 2, Amount: 1800}, Waits: treasury.MovesAwaitKeys,
	}
	return h
}

func TestThePageAndTheMetricsShowEachWallet(t *testing.T) {
	s := rekeyed{reseated{fake: newFake("ready")}}
	h := Handler(only(Group{Name: "main", Signer: s}))
	expect(t, h, "/", http.StatusOK, "6 can sign for every wallet", "old, still credited", "hal has no key", "too few holders at work", ">41<", s.Committee().Wallet().Address())
	expect(t, h, "/metrics", http.StatusOK, `quorate_wallet{group="main"} 1`, `quorate_wallet_holders{group="main",wallet="0"} 6`,
		`quorate_wallet_holders{group="main",wallet="1"} 7`, `quorate_wallet_keys_exposed{group="main",wallet="1"} 0`,
		`quorate_wallet_satoshis{group="main",wallet="1"} 900`, `quorate_wallet_stalled{group="main",wallet="0"} 1`, `quorate_wallet_stalled{group="main",wallet="1"} 0`)
}

func TestThePageAndTheMetricsShowTheMoves(t *testing.T) {
	h := Handler(only(Group{Name: "main", Signer: rekeyed{reseated{fake: newFake("ready")}}}))
	expect(t, h, "/", http.StatusOK, "up to 3 satoshis a vbyte, 1.5% of a coin", "Moves wait for more holders", "BTC in 2 coins")
	expect(t, h, "/metrics", http.StatusOK, `quorate_moves_daily_budget_satoshis{group="main"} 5000`, `quorate_moves_daily_spent_satoshis{group="main"} 700`,
		`quorate_moves_fee_satoshis_total{group="main"} 900`, `quorate_moves_input_satoshis_total{group="main"} 1800`)
}
