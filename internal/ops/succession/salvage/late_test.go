package salvage_test

import (
	"bytes"
	"testing"

	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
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
	must(0, paid.ReadLate(t.Context(), func() (ledger.History, error) { return first, nil }, first.Group.Committee, disk))
	if s := must(salvage.Write(new(bytes.Buffer), disk, paid, from(nil))); s.Unassigned != 1 {
		t.Errorf("it hands on %d payments", s.Unassigned)
	}
}

func TestALatePaymentToTheHomeIsKnownAtTheNextSalvage(t *testing.T) {
	first := newGroup(latest)
	home := first.Group.Charter.Wallet().Script()
	first.Send(request.Withdrawal{ID: "home", Script: home, Amount: 5000})
	first.Step()
	late := first.spends
	first.spends = nil
	second := first.succeed(t, first.original(), nil)
	first.spends = late
	older := second.backup()
	payments := func() *salvage.Payments {
		paid := second.payments()
		must(0, paid.ReadLate(t.Context(), func() (ledger.History, error) { return first, nil }, nil, older))
		return paid
	}
	second.vote(charter.Change{Action: charter.Assign, Assigns: &charter.Assignments{{Payment: first.output(0, 0), Request: 1, Script: string(home), Amount: 5000}}})
	var file bytes.Buffer
	must(salvage.Write(&file, second.original(), second.payments(), from(nil)))
	if s, err := salvage.Check(&file, older, payments(), from(nil)); err != nil || s.Confirmed != 1 {
		t.Errorf("a folder from before the vote finds %d confirmed: %v", s.Confirmed, err)
	}
	if s := must(salvage.Write(new(bytes.Buffer), older, payments(), from(nil))); s.Unassigned != 1 || s.Unpaid != 0 {
		t.Errorf("its own salvage has %+v", s)
	}
}

func TestAnUnlistedPredecessorWithNoHistoryMayHavePaidLate(t *testing.T) {
	first := newGroup(latest)
	second := first.succeed(t, first.original(), nil)
	otherNode := func() (ledger.History, error) { return &group{empty: true}, nil }
	disk := second.original()
	wantAdvice(t, second.payments().ReadLate(t.Context(), otherNode, nil, disk), "list the treasury")
	must(0, second.payments().ReadLate(t.Context(), otherNode, first.Group.Committee, disk))
}
