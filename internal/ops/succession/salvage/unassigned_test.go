package salvage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

func sharing(n int) func(*memstore.Disk) *treasurytest.World {
	return func(d *memstore.Disk) *treasurytest.World {
		return treasurytest.New(d.State, treasurytest.Coins(100, 1e6), func(c *charter.Charter) { c.Policy.ShareUpTo = n })
	}
}

// backup returns the group's state as it is now.
func (g *group) backup() treasury.Remains {
	must(0, g.Flush(nil))
	kv := memstore.New().State
	treasurytest.Copy(kv, g.KV)
	return must(treasury.Open(kv, g.Group.Committee)).Remains()
}

func (g *group) lost() treasury.Remains {
	return must(treasury.NoRemains(memstore.New().State, g.Group.Charter, nil))
}

func (g *group) restart() {
	must(0, g.Flush(nil))
	g.Reopen()
}

func (g *group) output(spend int, vout uint32) bitcoin.Outpoint {
	return bitcoin.Outpoint{TxID: g.spends[spend].ID(), Index: vout}
}

func (g *group) assign(payment bitcoin.Outpoint, number uint64) {
	g.enact(charter.Change{Action: charter.Assign, Assigns: &charter.Assignments{{Payment: payment, Request: number}}})
}

func (g *group) record(id string) request.Record {
	return must(g.Lookup(chartertest.RequesterName, id))
}

func (g *group) paid(id string) bool { return g.record(id).Status == request.Confirmed }

func paymentOf(r request.Record) bitcoin.Outpoint {
	return bitcoin.Outpoint{TxID: r.TxID, Index: r.Vout}
}

func (g *group) send(id string, amount bitcoin.Amount) request.Answer {
	g.Withdraw(id, amount)
	return g.Step().Answers[0][0]
}

func isAmbiguous(a request.Answer) bool { return a.Err != nil && a.Err.Code == request.CodeAmbiguous }

func (g *group) wantAmbiguous(t *testing.T, amount bitcoin.Amount, ids ...string) {
	t.Helper()
	for _, id := range ids {
		if a := g.send(id, amount); !isAmbiguous(a) {
			t.Errorf("%q got %+v", id, a)
		}
	}
}

func (g *group) wantPaid(t *testing.T, id string, by bitcoin.Outpoint) {
	t.Helper()
	if r := g.record(id); r.Status != request.Confirmed || paymentOf(r) != by {
		t.Errorf("%q is %+v, and was paid by %s", id, r, by.Text())
	}
}

func TestATagSaysWhichOfEqualRequestsWerePaid(t *testing.T) {
	for _, asLockTime := range []bool{false, true} {
		g := newGroup(latest)
		backup := g.backup()
		for i, id := range []string{"a", "b"} {
			if g.pay(id, 5000); asLockTime { // as under version 4 of the plan
				g.spends[i].Sequence, g.spends[i].LockTime = 0, tag.Of(nil, chartertest.RequesterName).Add([]byte(id)).LockTime()
			}
		}
		next := g.succeed(t, backup, slices.Concat(sent(4000, "a"), sent(5000, "refused", "b", "a", "a")))
		next.wantPaid(t, "a", g.output(0, 0))
		next.wantPaid(t, "b", g.output(1, 0))
		next.resend(t, 5000, map[string]request.Status{"refused": request.Received, "new": request.Confirmed}, 1)
	}
}

func TestATagOfVersion4StillProvesItsID(t *testing.T) {
	g := newGroup(untagged)
	g.Speaks = 4
	g.Settle(100)
	g.pay("a", 5000)
	none := g.lost()
	g.succeed(t, none, sent(5000, "b", "a")).wantPaid(t, "a", g.output(0, 0))
}

func TestATaggedPaymentToTheTreasuryItselfIsConfirmed(t *testing.T) {
	g := newGroup(latest)
	backup, own, records := g.backup(), g.Group.Charter.Wallet().Script(), sent(5000, "home")
	g.Send(request.Withdrawal{ID: "home", Script: own, Amount: 5000})
	g.Step()
	records[0].Address = address(own)
	g.succeed(t, backup, records).wantPaid(t, "home", g.output(0, 0))
}

func TestATagThatTwoIDsShareProvesNothing(t *testing.T) {
	g := newGroup(latest)
	backup, seen := g.backup(), map[uint32]string{}
	var first, second string
	for i := 0; first == ""; i++ {
		second = strconv.Itoa(i)
		shown := tag.Of(nil, chartertest.RequesterName).Add([]byte(second)).Sequence(g.Group.Charter.TagKey())
		first, seen[shown] = seen[shown], second
	}
	g.pay(second, 5000)
	g.succeed(t, backup, sent(5000, first, second)).wantAmbiguous(t, 5000, first, second)

	// Nor does it overrule a folder that has the payment.
	g.succeed(t, g.backup(), sent(5000, first)).resend(t, 5000, map[string]request.Status{first: request.Received, second: request.Confirmed}, 0)
}

func TestASharedTagProvesOnlyItsOwnRequestersIDs(t *testing.T) {
	g := newGroup(sharing(2))
	backup := g.backup()
	g.Withdraw("a", 5000)
	g.pay("b", 6000)
	records := slices.Concat(sent(6000, "b"), sent(5000, "a"))
	g.succeed(t, backup, records).wantPaid(t, "b", g.output(0, 1))

	must(0, backup.AddRequester("interim"))
	records[0].Requester = "interim"
	g.succeed(t, backup, records).wantAmbiguous(t, 6000, "b")
}

// The salvage has the same folder, ledger and records as if the listed id had been paid.
func TestAnUnpaidIDTakesNoUntaggedPaymentOfAnOmittedOne(t *testing.T) {
	g, behind := lagging(untagged)
	g.pay("omitted", 6000)
	next := g.succeed(t, behind.Remains(), sent(6000, "unpaid"))
	next.wantAmbiguous(t, 6000, "unpaid", "omitted")
	if r := next.record("unpaid"); r.Status != request.Unknown || r.Ambiguous == nil {
		t.Errorf("a read gets %+v", r)
	}
	next.restart()
	next.wantAmbiguous(t, 6000, "unpaid", "omitted")
	next.succeed(t, next.Remains(), nil).wantAmbiguous(t, 6000, "unpaid", "omitted")
}

// A restored group can plan, for a new id, the very transaction that paid a forgotten one.
func TestAnUntaggedTemplateDoesNotTakeAForgottenIDsPayment(t *testing.T) {
	g, restored := lagging(untagged)
	g.pay("rent-1", 7000)
	restored.Withdraw("rent-2", 7000)
	if restored.Step(); restored.output(1, 0) != g.output(1, 0) {
		t.Fatal("the restored group planned another transaction")
	}
	next := g.succeed(t, restored.Remains(), sent(7000, "rent-1", "rent-2"))
	next.wantAmbiguous(t, 7000, "rent-1", "rent-2")
	next.assign(g.output(1, 0), 3)
	next.resend(t, 7000, map[string]request.Status{"rent-1": request.Confirmed, "rent-2": request.Received, "rent-2 anew": request.Confirmed}, 1)
}

// Requests that are sent at once can be admitted in any order, and a tag is too short to show one of so many.
func TestManyEqualRequestsAreSalvagedInAnyOrder(t *testing.T) {
	g := newGroup(sharing(30))
	backup, ids := g.backup(), []string(nil)
	for i := range 30 {
		ids = append(ids, strconv.Itoa(i))
		g.Withdraw(ids[i], 5000)
	}
	g.Settle(5000)
	slices.Reverse(ids)
	g.succeed(t, backup, sent(5000, ids...)).wantAmbiguous(t, 5000, ids...)
}

func TestAnAssignmentThatDoesNotFitChangesNothing(t *testing.T) {
	g := newGroup(latest)
	g.pay("paid", 5000)
	for _, amount := range []bitcoin.Amount{5000, 5000, 6000} {
		g.spendElsewhere(treasurytest.Payee, amount)
	}
	next := g.succeed(t, g.backup(), slices.Concat(sent(5000, "fits"), sent(6000, "larger")))
	next.pay("its own", 7000)
	next.assign(g.output(1, 0), 2)
	for number := range uint64(5) { // paid, assigned already, of another amount, not inherited, unknown
		next.assign(g.output(2, 0), number+1)
	}
	next.assign(g.output(0, 0), 3)
	next.restart()
	next.wantPaid(t, "paid", g.output(0, 0))
	next.wantPaid(t, "fits", g.output(1, 0))
	next.wantAmbiguous(t, 5000, "new")
	next.wantAmbiguous(t, 6000, "larger")
	if s := next.Summary(); s.HeldRequests != 1 || s.Held != 6000 || s.Totals.Received != 1 {
		t.Errorf("the figures are %+v", s)
	}

	next.assign(g.output(2, 0), 0)
	next.resend(t, 5000, map[string]request.Status{"new": request.Confirmed}, 2)
}

// Each seed pays equal and unequal requests, alone or shared, loses all since some moment, and is salvaged with a shuffled
// part of the records, among them ids that were never paid. Then every id is sent again, before and after the operators
// assign what the books know.
func TestNoSalvageIsRefusedOrPaysAnIDAgain(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			g := newGroup(sharing(2 * rng.IntN(3)))
			backup, all := g.payAndForget(rng)
			for i := range 4 {
				all = append(all, sent(5000+rng.Int64N(6), fmt.Sprint("unpaid ", i))...)
			}
			rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			whole := seed%2 == 0
			omitted := func(w salvage.Sent) bool { return !whole && g.paid(w.ID) && rng.IntN(3) == 0 }
			next := g.succeed(t, backup, slices.DeleteFunc(slices.Clone(all), omitted))
			g.wantTrueOrAmbiguous(t, next, all, true)
			for number := uint64(1); number <= next.Requests(); number++ {
				if r := must(next.Request(number)); r.Waiting == treasury.HeldInDoubt && g.paid(r.ID) {
					next.assign(paymentOf(g.record(r.ID)), number)
				}
			}
			next.restart()
			g.wantTrueOrAmbiguous(t, next, all, !whole)
		})
	}
}

// payAndForget returns a backup from some moment of a history, and all its requests.
func (g *group) payAndForget(rng *rand.Rand) (backup treasury.Remains, all []salvage.Sent) {
	backupAt := rng.IntN(6)
	for round := range 6 {
		if round == backupAt {
			backup = g.backup()
		}
		for range 1 + rng.IntN(4) {
			id, amount := strconv.Itoa(len(all)), 5000+rng.Int64N(6)
			all = append(all, sent(amount, id)...)
			g.Withdraw(id, bitcoin.Amount(amount))
		}
		g.Step()
	}
	g.Settle(5000)
	return backup, all
}

func (g *group) wantTrueOrAmbiguous(t *testing.T, next *group, all []salvage.Sent, mayDoubt bool) {
	t.Helper()
	for _, w := range all {
		switch a := next.send(w.ID, bitcoin.Amount(w.Amount)); {
		case mayDoubt && isAmbiguous(a):
		case g.paid(w.ID):
			next.wantPaid(t, w.ID, paymentOf(g.record(w.ID)))
		case a.Status != request.Received:
			t.Errorf("%q was never paid, and got %+v", w.ID, a)
		}
	}
	if len(next.spends) > 0 {
		t.Errorf("the successor made %d transactions", len(next.spends))
	}
}

func TestATaggedPaymentIsNeverForeign(t *testing.T) {
	g := newGroup(sharing(2))
	backup := g.backup()
	g.Withdraw("may", 5000)
	g.pay("june", 5000)
	next := g.succeed(t, backup, sent(5000, "may"), address(treasurytest.Payee))
	next.wantAmbiguous(t, 5000, "may", "june")
	next.succeed(t, next.Remains(), nil, address(treasurytest.Payee)).wantAmbiguous(t, 5000, "may", "june")
}

func TestAnUnpaidIDTakesNoShareOfATaggedTransaction(t *testing.T) {
	g := newGroup(sharing(2))
	backup := g.backup()
	g.Withdraw("listed", 5000)
	g.pay("omitted", 6000)
	g.succeed(t, backup, slices.Concat(sent(5000, "listed"), sent(6000, "unpaid"))).wantAmbiguous(t, 6000, "unpaid", "omitted")
}

func TestAnIDWithTheTagOfTwoPaymentsIsGivenNeither(t *testing.T) {
	g := newGroup(latest)
	backup := g.backup()
	g.pay("a", 5000)
	g.spendElsewhere(treasurytest.Payee, 5000)
	g.spends[1].Sequence = g.spends[0].Sequence
	g.succeed(t, backup, sent(5000, "a")).wantAmbiguous(t, 5000, "a")
}

func TestAPaymentThatFitsAnUnpaidIDIsNeverForeign(t *testing.T) {
	g := newGroup(untagged)
	backup := g.backup()
	g.pay("may", 5000)
	g.spendElsewhere(treasurytest.Payee, 6000)
	next := g.succeed(t, backup, sent(5000, "may"), address(treasurytest.Payee))
	next.wantAmbiguous(t, 5000, "may", "may again")
	next.resend(t, 6001, map[string]request.Status{"new": request.Confirmed}, 1)
}

// The records lack "may", and an operator takes its payee for a thief.
func TestAWrongWordOnAForeignAddressLetsNoIDBePaidAgain(t *testing.T) {
	g := newGroup(untagged)
	backup := g.backup()
	g.pay("may", 5000)
	g.succeed(t, backup, nil, address(treasurytest.Payee)).wantAmbiguous(t, 5000, "may")
}

func TestACheckVouchesForAnOmittedMoveButNoOmittedForeignPayment(t *testing.T) {
	g := newGroup(latest)
	g.pay("paid", 5000)
	var file bytes.Buffer
	must(salvage.Write(&file, g.Remains(), g.payments(), from(nil)))
	listed := g.spends[len(g.spends)-1].ID()
	g.spendElsewhere(thief, 9000)
	lastVouchedFor := func(paid *salvage.Payments) (bitcoin.TxID, error) {
		s, err := salvage.Check(bytes.NewReader(file.Bytes()), g.Remains(), paid, from(nil))
		return salvage.Found(g.Remains(), paid, s, nil).Last, err
	}
	if _, err := lastVouchedFor(g.payments()); !errors.As(err, new(salvage.Omitted)) {
		t.Errorf("with no word on it: %v", err)
	}
	if last, err := lastVouchedFor(g.payments(address(thief))); err != nil || last != listed {
		t.Errorf("as a foreign payment, the check vouches up to %v: %v", last, err)
	}
	paid := g.payments()
	paid.MovedTo([]string{string(thief)})
	if last, err := lastVouchedFor(paid); err != nil || last != g.spends[len(g.spends)-1].ID() {
		t.Errorf("as a move, the check vouches up to %v: %v", last, err)
	}
}

func TestForeignPaymentsAreLeftOutOfAHandoverThatWouldOverflow(t *testing.T) {
	g := newGroup(latest)
	g.spendElsewhere(treasurytest.Payee, 5000)
	for range handover.MaxUnassigned / 2000 {
		g.spendElsewhere(thief, 330)
		last := g.spends[len(g.spends)-1]
		last.Outputs = slices.Repeat(last.Outputs, 2000)
	}
	if _, err := salvage.Write(new(bytes.Buffer), g.Remains(), g.payments(), from(nil)); err == nil {
		t.Fatal("the handover holds them all")
	}
	next := g.succeed(t, g.Remains(), nil, address(thief))
	if left, _, _ := next.Unassigned(0); len(left) != 1 {
		t.Errorf("%d payments are unassigned", len(left))
	}
}
