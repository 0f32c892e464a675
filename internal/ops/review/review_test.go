package review

import (
	"encoding/hex"
	"slices"
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

func TestSignerCannotPassOffAnotherPolicy(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	proposed := c.Policy
	proposed.MaxAmount = 5000
	digest := Digest(charter.Change{Action: charter.SetPolicy, Version: 4, Policy: &proposed})

	inForce := client.Policy{MinFeeRate: charter.DefaultMinFeeRate, MaxFeeRate: charter.DefaultMaxFeeRate,
		Requesters: []wire.Requester{{Name: chartertest.RequesterName, Key: hex.EncodeToString(c.Policy.Requesters[0].Key)}}}
	for _, test := range []struct {
		version   uint64
		maxAmount int64
		found     bool
	}{{4, 5000, true}, {4, 5001, false}, {5, 5000, false}} {
		shown := inForce
		shown.MaxAmount = test.maxAmount
		state, err := Decode(c.Network, client.Rules{Version: test.version, Policy: inForce,
			Pending: []wire.PendingChange{{Action: "set-policy", Digest: digest, Policy: &shown}}})
		if _, found := state.Find(digest); err != nil || found != test.found {
			t.Errorf("%+v: found %v, %v", test, found, err)
		}
	}
}

func TestDiffSaysWhenAnAllowListEnds(t *testing.T) {
	got := Diff(&charter.Policy{Allow: []string{"a"}, Deny: []string{"b", "c"}}, &charter.Policy{MaxAmount: 7, Deny: []string{"c", "b"}})
	want := []string{"- no largest withdrawal", "- allow a", "+ largest withdrawal 7 satoshis", "+ allow every address that is not denied"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
