package salvage_test

import (
	"bytes"
	"testing"

	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/ops/succession/salvage"
)

func TestASecondSalvageHandsOnWhatTheFirstGroupPaidLate(t *testing.T) {
	first := newGroup(latest)
	first.pay("known", 5000)
	backup := first.backup()
	first.pay("unassigned", 6000)
	second := first.succeed(t, backup, nil)
	first.pay("late", 7000)
	first.spendElsewhere(thief, 8000)
	second.spendElsewhere(second.Group.Charter.Wallet().Script(), 9000)
	second.spends[0].Sequence = 0x80000007 // a wallet's, which only looks like a payment's tag
	disk := second.Remains()
	payments := func() *salvage.Payments {
		paid := second.payments()
		must(0, paid.ReadLate(t.Context(), func() (ledger.History, error) { return first, nil }, nil, disk))
		return paid
	}
	var whole, short bytes.Buffer
	must(salvage.Write(&whole, disk, payments(), from(nil)))
	must(salvage.Check(bytes.NewReader(whole.Bytes()), disk, payments(), from(nil)))
	if list := must(handover.NewReader(&whole)).Unassigned; len(list) != 2 || list[1].Outpoint != paymentOf(first.record("late")) {
		t.Errorf("it hands on %+v", list)
	}
	must(salvage.Write(&short, disk, second.payments(), from(nil)))
	if _, err := salvage.Check(&short, disk, payments(), from(nil)); err == nil {
		t.Error("a handover that lacks the late payment passed")
	}
}

func TestAFurtherTreasurysChangeIsNoLatePayment(t *testing.T) {
	first := newGroup(latest)
	first.grow(1)
	second := first.succeed(t, first.original(), nil)
	first.payIn(1, "late", 7000)
	disk, paid := second.original(), second.payments()
	must(0, paid.ReadLate(t.Context(), func() (ledger.History, error) { return first, nil }, first.Group.Charter, disk))
	if s := must(salvage.Write(new(bytes.Buffer), disk, paid, from(nil))); s.Unassigned != 1 {
		t.Errorf("it hands on %d payments", s.Unassigned)
	}
}
