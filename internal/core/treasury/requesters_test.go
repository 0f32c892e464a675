package treasury_test

import (
	"crypto/ed25519"
	"maps"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestPlan5TakesIfRepeatForAnUnknownField(t *testing.T) {
	var votes []treasury.Vote
	var states []map[string]string
	for _, item := range []request.Withdrawal{
		{Treasury: 1, ID: "a", Script: treasurytest.Payee, Amount: 5000, StopIfRepeat: true},
		{Treasury: 1, ID: "a", Invalid: request.Errorf(request.CodeMalformed, "if_repeat", "unknown field")},
	} {
		w := groupUnder(5, 2)
		depositCoins(w, 1, 1, 100_000)
		w.Send(item)
		wantCodes(t, askEach(w, "unfunded", 1), request.CodeMalformed, request.CodeUndecided) // so the batch's hash is stored
		restart(w)
		votes, states = append(votes, w.Vote()), append(states, dump(t, w.KV))
	}
	if votes[0] != votes[1] || !maps.Equal(states[0], states[1]) {
		t.Error("the signers of release 0.5.0 derive another state")
	}
}

func TestOnlyPlan6CarriesOutIfRepeat(t *testing.T) {
	till := charter.Requester{Name: "till", Key: chartertest.Key("till").Public().(ed25519.PublicKey)}
	w := groupUnder(6, 2, func(c *charter.Charter) { c.Policy.Requesters = append(c.Policy.Requesters, till) })
	depositCoins(w, 1, 20, 100_000)
	item := func(id string, stop bool) request.Withdrawal {
		return request.Withdrawal{Treasury: 1, ID: id, Script: treasurytest.Payee, Amount: 5000, StopIfRepeat: stop}
	}
	in := w.Next()
	in[1].Payload.Batches = []*request.Batch{{Key: [32]byte(till.Key), Items: []request.Withdrawal{item("theirs", false)}}}
	w.Run(in)
	ask := func(items ...request.Withdrawal) []request.Code {
		for _, item := range items {
			w.Send(item)
		}
		return askEach(w, "")
	}
	wantCodes(t, ask(item("theirs", true), item("own", true)), request.CodeAmbiguous, "")
	switchPlan(w)
	wantCodes(t, ask(item("theirs", true), item("new", true), item("own", true)), request.CodeMalformed, request.CodeMalformed, "")
	wantCodes(t, ask(item("theirs", false), item("new", false)), "", "")
}
