package salvage_test

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
	"quorate/internal/ops/succession/salvage"
)

// told is the record of an id whose requester heard that the group's nth transaction paid it.
func (g *group) told(id string, nth int, vout ...uint32) []salvage.Sent {
	one := sent(5000, id)
	if one[0].TxID = g.spends[nth].ID(); vout != nil {
		one[0].Vout = &vout[0]
	}
	return one
}

func (g *group) wantDoubt(t *testing.T, disk treasury.Remains, requests int, records ...[]salvage.Sent) {
	t.Helper()
	s, err := salvage.Write(new(bytes.Buffer), disk, g.payments(), from(slices.Concat(records...)))
	if doubt, ok := errors.AsType[*salvage.Interchangeable](err); !ok || len(doubt.Requests) != requests || len(doubt.Payments) != requests {
		t.Errorf("it guesses whose the payments are: %+v, %v", s, err)
	}
}

func (g *group) wantPaid(t *testing.T, next *group, id string, nth int, vout uint32) {
	t.Helper()
	if got := must(next.Lookup(chartertest.RequesterName, id)); got.TxID != g.spends[nth].ID() || got.Vout != vout {
		t.Errorf("%s has another's payment, %v:%d", id, got.TxID, got.Vout)
	}
}

func TestForgottenRequestsForOnePaymentKeepTheirOwnTxids(t *testing.T) {
	g := newGroup(latest)
	for range 3 {
		g.spendElsewhere(treasurytest.Payee, 5000)
	}
	disk := g.Remains()
	g.wantDoubt(t, disk, 3, sent(5000, "third", "second", "first"))
	g.wantDoubt(t, disk, 2, sent(5000, "third", "second"), g.told("first", 0))
	g.wantDoubt(t, disk, 1, g.told("third", 1), g.told("second", 1), g.told("first", 0))
	next := g.succeed(t, disk, slices.Concat(sent(5000, "third", "first"), g.told("second", 1), g.told("first", 0)))
	for nth, id := range []string{"first", "second", "third"} {
		g.wantPaid(t, next, id, nth, 0)
	}
}

func TestRequestsThatSharedATransactionNeedTheirVouts(t *testing.T) {
	g := newGroup(latest)
	g.spendElsewhere(treasurytest.Payee, 5000)
	g.spends[0].Outputs = append(g.spends[0].Outputs, bitcoin.Output{Script: treasurytest.Payee, Amount: 5000})
	disk := g.Remains()
	g.wantDoubt(t, disk, 2, g.told("b", 0), g.told("a", 0))
	next := g.succeed(t, disk, slices.Concat(g.told("b", 0), g.told("a", 0, 0)))
	g.wantPaid(t, next, "a", 0, 0)
	g.wantPaid(t, next, "b", 0, 1)
}

func TestATemplateAloneDoesNotSayWhoseAPaymentIs(t *testing.T) {
	g := newGroup(untagged)
	g.Withdraw("planned", 5000)
	g.Step()
	g.spendElsewhere(treasurytest.Payee, 5000)
	disk := g.Remains()
	g.wantDoubt(t, disk, 2, sent(5000, "planned", "forgotten"))
	for nth := range 2 {
		next := g.succeed(t, disk, slices.Concat(sent(5000, "planned"), g.told("forgotten", nth)))
		g.wantPaid(t, next, "forgotten", nth, 0)
		g.wantPaid(t, next, "planned", 1-nth, 0)
	}
}

func TestTheCheckHoldsAHandoverAgainstAllThatTheRecordsSay(t *testing.T) {
	g := newGroup(latest)
	g.pay("known", 5000)
	known := g.spends
	g.spendElsewhere(treasurytest.Payee, 5000)
	g.spendElsewhere(treasurytest.Payee, 5000)
	disk, all, first := g.Remains(), g.spends, len(known)
	ids := sent(5000, "known", "a")
	for name, c := range map[string]struct {
		spends           []*bitcoin.Template
		written, checked []salvage.Sent
	}{
		"another txid":              {all, slices.Concat(ids, g.told("b", first)), g.told("a", first)},
		"a forgotten id, as unpaid": {all[:first+1], slices.Concat(ids, unpaid(5000, "b")), unpaid(5000, "a")},
		"a known id, as unpaid":     {known, slices.Concat(ids, unpaid(5000, "a")), slices.Concat(ids, unpaid(5000, "known"))},
	} {
		g.spends = c.spends
		var file bytes.Buffer
		must(salvage.Write(&file, disk, g.payments(), from(c.written)))
		if _, err := salvage.Check(&file, disk, g.payments(), from(c.checked)); err == nil {
			t.Errorf("%s: it passed", name)
		}
	}
}

func TestATransactionsTagSaysWhoseItIs(t *testing.T) {
	g, backup := newGroup(latest), newGroup(latest).Remains()
	g.pay("first", 5000)
	second := len(g.spends)
	g.pay("second", 5000)
	next := g.succeed(t, backup, sent(5000, "second", "first"))
	g.wantPaid(t, next, "first", 0, 0)
	g.wantPaid(t, next, "second", second, 0)
	mistaken := slices.Concat(sent(5000, "first", "second", "third"), unpaid(5000, "second"))
	if s, err := salvage.Write(new(bytes.Buffer), backup, g.payments(), from(mistaken)); err == nil {
		t.Errorf("a paid id was called unpaid: %+v", s)
	}
}

func TestATaggedPaymentToTheTreasuryItselfIsConfirmed(t *testing.T) {
	g, backup := newGroup(latest), newGroup(latest).Remains()
	own := g.Group.Charter.Wallet().Script()
	g.Send(request.Withdrawal{ID: "home", Script: own, Amount: 5000})
	g.Step()
	records := sent(5000, "home")
	records[0].Address = address(own)
	g.wantPaid(t, g.succeed(t, backup, records), "home", 0, 0)
}

func TestATagThatTwoIDsShareProvesNothing(t *testing.T) {
	g, backup := newGroup(latest), newGroup(latest).Remains()
	var a, b string
	for i, seen := 0, map[uint32]string{}; a == ""; i++ {
		b = strconv.Itoa(i)
		tag := backup.Tag(request.Record{Requester: chartertest.RequesterName, ID: b})
		a, seen[tag] = seen[tag], b
	}
	g.pay(a, 5000)
	g.wantPaid(t, g.succeed(t, backup, slices.Concat(sent(5000, a), unpaid(5000, b))), a, 0, 0)
	second := len(g.spends)
	g.pay(b, 5000)
	g.wantDoubt(t, backup, 2, sent(5000, a, b))
	g.wantPaid(t, g.succeed(t, backup, slices.Concat(g.told(a, 0), sent(5000, b))), b, second, 0)
	g.wantPaid(t, g.succeed(t, g.Remains(), sent(5000, a)), a, 0, 0)
}

func TestTagsSayWhichOfEqualRequestsWerePaid(t *testing.T) {
	g, backup := newGroup(latest), newGroup(latest)
	for _, w := range []*group{g, backup} {
		w.pay("known", 5000)
	}
	g.pay("b", 5000)
	g.pay("d", 5000)
	next := g.succeed(t, backup.Remains(), sent(5000, "known", "a", "b", "c", "d"))
	next.resend(t, 5000, map[string]request.Status{"a": request.Received, "b": request.Confirmed, "c": request.Received, "d": request.Confirmed}, 0)
}

func sharing(upTo int) func(*memstore.Disk) *treasurytest.World {
	return func(d *memstore.Disk) *treasurytest.World {
		return treasurytest.New(d.State, treasurytest.Coins(100, 1e6), func(c *charter.Charter) { c.Policy.ShareUpTo = upTo })
	}
}

func TestUnpaidIDsAreNotAskedToShareOutThePaymentsOfOthers(t *testing.T) {
	g, backup := newGroup(latest), newGroup(latest).Remains()
	g.pay("omitted-1", 5000)
	second := len(g.spends)
	g.pay("omitted-2", 5000)
	for _, records := range [][]salvage.Sent{sent(5000, "a", "b"), slices.Concat(g.told("a", 0), g.told("b", second))} {
		if s, err := salvage.Write(new(bytes.Buffer), backup, g.payments(), from(records)); !errors.Is(err, salvage.ErrOtherIDs) {
			t.Errorf("%+v, %v", s, err)
		}
	}
}

func TestASharedTransactionsTagSaysWhichOfEqualRequestsItPaid(t *testing.T) {
	g, before := newGroup(sharing(2)), newGroup(sharing(2))
	g.pay("known", 7000)
	before.pay("known", 7000)
	backup, shared := before.Remains(), len(g.spends)
	g.Withdraw("other", 6000)
	g.pay("paid", 5000)
	records := slices.Concat(sent(6000, "other"), sent(5000, "open", "paid"))
	next := g.succeed(t, backup, records)
	g.wantPaid(t, next, "paid", shared, 1)
	next.resend(t, 5000, map[string]request.Status{"open": request.Received}, 0)
	_, err := salvage.Write(new(bytes.Buffer), backup, g.payments(), from(append(records, unpaid(5000, "paid")...)))
	if err == nil || !strings.Contains(err.Error(), `"paid" is called unpaid`) {
		t.Errorf("with the wrong one as unpaid: %v", err)
	}
}

func TestManyEqualRequestsOfSharedTransactionsAreFoundInTheOrderOfSending(t *testing.T) {
	g, backup := newGroup(sharing(10)), newGroup(sharing(10)).Remains()
	var ids []string
	for i := range 20 {
		ids = append(ids, strconv.Itoa(i))
		g.Withdraw(ids[i], 5000)
	}
	g.Step()
	next := g.succeed(t, backup, sent(5000, ids...))
	for i, id := range ids {
		g.wantPaid(t, next, id, i/10, uint32(i%10))
	}
	slices.Reverse(ids) // too far for the search, which then guesses nothing
	if s, err := salvage.Write(new(bytes.Buffer), backup, g.payments(), from(sent(5000, ids...))); !errors.Is(err, salvage.ErrOtherIDs) {
		t.Errorf("%+v, %v", s, err)
	}
}

func TestAnUnpaidIDTakesNoPaymentThatWasMadeForAnother(t *testing.T) {
	for outputs, start := range map[int]func(*memstore.Disk) *treasurytest.World{2: latest, 3: sharing(2)} {
		g, backup := newGroup(start), newGroup(start).Remains()
		g.Withdraw("listed", 6000)
		g.pay("omitted", 5000)
		if len(g.spends[0].Outputs) != outputs {
			t.Fatalf("the first transaction has %d outputs, not %d", len(g.spends[0].Outputs), outputs)
		}
		partial := from(slices.Concat(sent(6000, "listed"), sent(5000, "unpaid")))
		s, err := salvage.Write(new(bytes.Buffer), backup, g.payments(), partial)
		if _, ok := errors.AsType[salvage.Unexplained](err); !ok {
			t.Errorf("%d outputs: %+v, %v", outputs, s, err)
		}
		// A txid in the records is not enough. An operator's word stands, but not for a check that lacks it.
		var file bytes.Buffer
		nth := slices.IndexFunc(g.spends, func(t *bitcoin.Template) bool {
			return slices.ContainsFunc(t.Outputs, func(o bitcoin.Output) bool { return o.Amount == 5000 })
		})
		listed := sent(6000, "listed")
		listed[0].TxID = g.spends[0].ID()
		told := from(slices.Concat(listed, g.told("unpaid", nth)))
		if s, err := salvage.Write(new(bytes.Buffer), backup, g.payments(), told); !errors.Is(err, salvage.ErrOtherIDs) {
			t.Errorf("%d outputs, with a txid: %+v, %v", outputs, s, err)
		}
		byHand := told
		byHand.ByHand = []bitcoin.TxID{g.spends[nth].ID()}
		must(salvage.Write(&file, backup, g.payments(), byHand))
		must(salvage.Check(bytes.NewReader(file.Bytes()), backup, g.payments(), byHand))
		for _, records := range []salvage.Records{partial, told} {
			if _, err := salvage.Check(bytes.NewReader(file.Bytes()), backup, g.payments(), records); err == nil {
				t.Errorf("%d outputs: the check passed", outputs)
			}
		}
		g.succeed(t, backup, slices.Concat(sent(6000, "listed"), sent(5000, "omitted"))).resend(t, 5000, map[string]request.Status{"omitted": request.Confirmed}, 0)
	}
}

// The salvage has the same folder, ledger and records as if the listed id had been paid.
func TestAnUnpaidIDTakesNoUntaggedPaymentOfAnOmittedOne(t *testing.T) {
	knownbug.Expect(t, "the unpaid id has the payment")
	g, backup := newGroup(untagged), newGroup(untagged).Remains()
	g.pay("omitted", 5000)
	if s, err := salvage.Write(new(bytes.Buffer), backup, g.payments(), from(sent(5000, "unpaid"))); err == nil && s.Confirmed > 0 {
		t.Error("the unpaid id has the payment")
	}
}

// manyEqual pays thirty equal requests in three shared transactions, and returns their ids and a folder from before.
func manyEqual() (g *group, backup treasury.Remains, ids []string) {
	g = newGroup(sharing(10))
	for i := range 30 {
		ids = append(ids, strconv.Itoa(i))
		g.Withdraw(ids[i], 5000)
	}
	g.Step()
	return g, newGroup(sharing(10)).Remains(), ids
}

func TestEqualRequestsAreFoundPastUnpaidOnesAndInAnyOrderOfConfirmation(t *testing.T) {
	g, backup, ids := manyEqual()
	for name, c := range map[string]struct {
		ledger  []int
		records []salvage.Sent
	}{
		"confirmed in another order": {[]int{2, 0, 1}, sent(5000, ids...)},
		"an open id before them":     {[]int{0, 1, 2}, slices.Concat(sent(5000, "open"), sent(5000, ids...))},
		"an unpaid id among them":    {[]int{1, 0, 2}, slices.Concat(unpaid(5000, "refused"), sent(5000, ids[:11]...), sent(5000, "refused"), sent(5000, ids[11:]...))},
	} {
		t.Run(name, func(t *testing.T) {
			reordered := &group{World: g.World, trusted: true} // an empty folder is no witness to the ledger
			for _, nth := range c.ledger {
				reordered.spends = append(reordered.spends, g.spends[nth])
			}
			next := reordered.succeed(t, backup, c.records)
			for i, id := range ids {
				g.wantPaid(t, next, id, i/10, uint32(i%10))
			}
		})
	}
}

// Requests that are sent at once can be admitted in any order, and a tag is too short to show one of so many.
func TestManyEqualRequestsAreFoundInAnyOrderOfAdmission(t *testing.T) {
	knownbug.Expect(t, "the records seem to leave out ids")
	g, backup, ids := manyEqual()
	slices.Reverse(ids)
	g.succeed(t, backup, sent(5000, ids...))
}
