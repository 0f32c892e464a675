package treasury_test

import (
	"maps"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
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
