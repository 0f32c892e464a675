package succession

import (
	"context"
	"errors"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
	"quorate/internal/ops/audit"
)

// history has the outputs of one transaction for each address.
type history struct {
	audit.Record
	spends  map[*charter.Charter][]*charter.Charter
	failure error
}

func (h history) Transactions(_ context.Context, script []byte, _, _ uint64, each func(ledger.Transaction) error) error {
	for from, payees := range h.spends {
		if string(from.Wallet().Script()) == string(script) {
			t := bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)}
			for _, to := range payees {
				t.Outputs = append(t.Outputs, bitcoin.Output{Script: to.Wallet().Script(), Amount: 1000})
			}
			return each(ledger.Transaction{Raw: t.AppendUnsigned(nil)})
		}
	}
	return h.failure
}

func TestFundsAreNotSweptInACircle(t *testing.T) {
	group := func(size int) *charter.Charter { return chartertest.New(size, size).Charter }
	first, second, third, closing, fresh := group(2), group(3), group(4), *group(5), group(6)
	closing.Predecessor.Address = third.Address()
	type spends = map[*charter.Charter][]*charter.Charter
	for name, c := range map[string]struct {
		successor *charter.Charter
		history
		want string
	}{
		"new keys":                         {fresh, history{spends: spends{first: {second}, second: {third}}}, ""},
		"one that has paid already":        {fresh, history{spends: spends{fresh: {third, fresh}}}, ""},
		"one that has merged its coins":    {fresh, history{spends: spends{fresh: {fresh}}}, ""},
		"keys that were tried on this one": {fresh, history{spends: spends{fresh: {&closing}, &closing: {third}}}, ""},
		"a predecessor that never spent":   {third, history{}, "earlier group"},
		"the first of four groups":         {first, history{spends: spends{first: {second}, second: {third}}}, "earlier group"},
		"no answer":                        {fresh, history{failure: errors.New("silence")}, "silence"},
	} {
		err := CheckNoCircle(t.Context(), &closing, c.successor, nil, func([]byte) audit.Record { return c.history })
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// sweepToFirst has a third group sweep to the address of the first, which never spent. The second closed under
// version 3, so its handover did not name the first.
func sweepToFirst(t *testing.T, secondIsListed bool) {
	first, second, third := chartertest.New(2, 2).Charter, *chartertest.New(3, 3).Charter, *chartertest.New(4, 4).Charter
	second.Predecessor.Address, third.Predecessor.Address = first.Address(), second.Address()
	swept, listed := history{spends: map[*charter.Charter][]*charter.Charter{&second: {&third}}}, []*charter.Charter{&third}
	if secondIsListed {
		listed = append(listed, &second)
	}
	if CheckNoCircle(t.Context(), &third, first, listed, func([]byte) audit.Record { return swept }) == nil {
		t.Error("the first group's address was accepted")
	}
}

func TestAnAncestorThatNeverSpentIsKnownFromTheDirectory(t *testing.T) { sweepToFirst(t, true) }

func TestAnAncestorThatNeverSpentIsKnownFromVersion3(t *testing.T) {
	knownbug.Expect(t, "the first group's address was accepted")
	sweepToFirst(t, false)
}
