package salvage_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

var thief = append([]byte{0, 20}, bytes.Repeat([]byte{9}, 20)...)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// group is a treasury, and the ledger's record of it.
type group struct {
	*treasurytest.World
	spends         []*bitcoin.Template
	mempool        int
	unspent        bitcoin.Amount
	empty, trusted bool // the ledger
	mixed          bool // every spend has coins of several treasuries
}

func (g *group) Totals(context.Context, []byte) (ledger.Totals, error) {
	if g.empty {
		return ledger.Totals{}, nil
	}
	return ledger.Totals{Head: 1e6, Mempool: g.mempool, Unspent: g.unspent}, nil
}

func (g *group) Books(ctx context.Context, _ []byte, each func(uint32, ledger.Totals) error) (err error) {
	for n := range g.Treasuries() {
		err = errors.Join(err, each(n, must(g.Totals(ctx, nil))))
	}
	return err
}

func (g *group) Transactions(_ context.Context, _ []byte, _, _ uint64, each func(ledger.Transaction) error) (err error) {
	for _, t := range g.spends {
		err = errors.Join(err, each(ledger.Transaction{Treasury: t.Treasury, Mixed: g.mixed, Raw: t.AppendUnsigned(nil)}))
	}
	return err
}

func newGroup(start func(*memstore.Disk) *treasurytest.World) *group {
	g := &group{World: start(memstore.New())}
	g.Planned = func(_ uint64, t *bitcoin.Template) {
		g.spends = append(g.spends, &bitcoin.Template{Treasury: t.Treasury, Inputs: slices.Clone(t.Inputs), Outputs: slices.Clone(t.Outputs), LockTime: t.LockTime, Sequence: t.Sequence})
	}
	return g
}

func latest(d *memstore.Disk) *treasurytest.World {
	return treasurytest.New(d.State, treasurytest.Coins(100, 1e6), func(c *charter.Charter) { c.Policy.MaxAmount = 1e6 })
}

// untagged stays under rules 1, whose transactions don't depend on their ids.
func untagged(d *memstore.Disk) *treasurytest.World {
	return treasurytest.Founded(d.State, treasurytest.Coins(100, 1e6))
}

func (g *group) pay(id string, amount bitcoin.Amount) {
	g.Withdraw(id, amount)
	g.Step()
	g.Settle(5000)
}

func (g *group) enact(change charter.Change) {
	change.Version = g.Rules().Version
	for _, keys := range g.Group.Keys[:5] {
		g.Approve(must(g.Group.Committee.Approve(keys.Identity, change, g.Time().AddDate(0, 0, 1))))
	}
	for g.Step(); g.Rules().Version == change.Version; {
		g.Step()
	}
}

// spendElsewhere puts a payment on the ledger that the treasury knows nothing of.
func (g *group) spendElsewhere(script []byte, amount bitcoin.Amount) {
	coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: uint32(len(g.spends))}}
	g.spends = append(g.spends, &bitcoin.Template{Inputs: []bitcoin.Coin{coin}, Outputs: []bitcoin.Output{{Script: script, Amount: amount}}})
}

func (g *group) payments(foreign ...string) *salvage.Payments {
	paid := must(salvage.ReadPayments(context.Background(), g, g.Group.Committee, foreign, func(int64) {}))
	paid.Trusted = g.trusted
	return paid
}

func address(script []byte) string { return bitcoin.FormatAddress(bitcoin.Regtest, script) }

func sent(amount int64, ids ...string) (all []salvage.Sent) {
	for _, id := range ids {
		all = append(all, salvage.Sent{Requester: chartertest.RequesterName, Withdrawal: client.Withdrawal{ID: id, Address: address(treasurytest.Payee), Amount: amount}})
	}
	return all
}

// from returns the records of the group's requester, under each name that it has had.
func from(all []salvage.Sent) salvage.Records {
	return salvage.Records{Sent: all, From: []string{"interim"}, Everywhere: []string{chartertest.RequesterName}}
}

// succeed salvages and checks a handover, and returns the successor that begins with it, resumed.
func (g *group) succeed(t *testing.T, disk treasury.Remains, records []salvage.Sent, foreign ...string) *group {
	t.Helper()
	var file bytes.Buffer
	written, err := salvage.Write(&file, disk, g.payments(foreign...), from(records))
	if err != nil {
		t.Fatal(err)
	}
	if checked, err := salvage.Check(bytes.NewReader(file.Bytes()), disk, g.payments(foreign...), from(records)); err != nil || checked != written {
		t.Fatalf("wrote %+v, and the check gives %+v, %v", written, checked, err)
	}
	next := newGroup(func(d *memstore.Disk) *treasurytest.World {
		return treasurytest.Successor(d.State, treasurytest.Coins(100, 1e6), &file, func(c *charter.Charter) {
			c.Threshold, c.Predecessor = 9-g.Group.Charter.Threshold, written.Predecessor
			c.Members[0].Wallet = chartertest.New(8, 8).Charter.Members[7].Wallet // not the first group's address again
		})
	})
	if written.Treasuries > 0 {
		next.vote(charter.Change{Action: charter.Resume, Treasury: charter.Group})
	} else {
		next.enact(charter.Change{Action: charter.Resume})
	}
	return next
}

// resend sends ids again, and fails unless each then has the status, and the group has made so many payments.
func (g *group) resend(t *testing.T, amount bitcoin.Amount, want map[string]request.Status, payments int) {
	t.Helper()
	for id, status := range want {
		g.pay(id, amount)
		if got := must(g.Lookup(chartertest.RequesterName, id)); got.Status != status {
			t.Errorf("%s is %v, not %v", id, got.Status, status)
		}
	}
	if made := g.Summary().Totals.Confirmed; made != uint64(payments) {
		t.Errorf("the successor made %d payments, not %d", made, payments)
	}
}

func TestStolenKeysLeaveEveryIDKnown(t *testing.T) {
	for name, start := range map[string]func(*memstore.Disk) *treasurytest.World{
		"the latest rules": latest,
		"rules 1":          untagged,
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(start)
			g.pay("paid", 5000)
			g.Withdraw("paid before its vote was ordered", 5000)
			g.Step()
			g.Planned = nil
			g.Withdraw("its coin was stolen", 5000)
			g.Step()
			g.spendElsewhere(thief, 900_000)
			disk := g.Remains()
			want := map[string]request.Status{"paid": request.Confirmed, "paid before its vote was ordered": request.Confirmed, "its coin was stolen": request.Received, "new": request.Confirmed}
			next := g.succeed(t, disk, nil)
			if name == "rules 1" { // its template has no tag, and the group never confirmed it
				next.wantAmbiguous(t, 5000, "paid before its vote was ordered", "its coin was stolen", "new")
				next.assign(g.output(1, 0), 2)
			}
			next.resend(t, 5000, want, 1)

			// A successor that halts in turn hands on what it inherited.
			next.succeed(t, next.Remains(), nil).resend(t, 5000, want, 0)
		})
	}
}

func TestAPaymentThatTheLedgerLostIsNeitherConfirmedNorMadeAgain(t *testing.T) {
	g := newGroup(latest)
	g.pay("kept", 5000)
	kept := len(g.spends)
	g.pay("undone", 5000)
	g.spends = g.spends[:kept]
	disk := g.Remains()
	if s, err := salvage.Write(new(bytes.Buffer), disk, g.payments(), from(nil)); !errors.Is(err, salvage.ErrOtherHistory) {
		t.Errorf("without an operator's word: %+v, %v", s, err)
	}
	g.trusted = true
	g.succeed(t, disk, nil).resend(t, 5000, map[string]request.Status{"kept": request.Confirmed, "undone": request.Received}, 0)
}

func TestNothingIsSalvagedWhileATransactionIsUnconfirmed(t *testing.T) {
	g := newGroup(latest)
	g.mempool = 1
	if _, err := salvage.ReadPayments(t.Context(), g, g.Group.Committee, nil, func(int64) {}); err == nil {
		t.Error("the ledger was read")
	}
}

func TestTheCheckRefusesAFalseHandover(t *testing.T) {
	g := newGroup(latest)
	g.pay("a", 5000)
	g.pay("b", 5000)
	g.pay("refused", 1e9)
	disk := g.backup()
	g.pay("forgotten", 5000)
	g.spendElsewhere(treasurytest.Payee, 5000)
	var file bytes.Buffer
	must(salvage.Write(&file, disk, g.payments(), from(sent(5000, "forgotten"))))
	for name, edit := range map[string]func(*handover.Header, []request.Record){
		"":                       func(*handover.Header, []request.Record) {},
		"another group":          func(h *handover.Header, _ []request.Record) { h.Fingerprint[0]++ },
		"other keys":             func(h *handover.Header, _ []request.Record) { h.Names[len(h.Names)-1]++ },
		"a known id left out":    func(h *handover.Header, _ []request.Record) { h.Requests = 2 },
		"a payment left out":     func(h *handover.Header, _ []request.Record) { h.Requests = 3 },
		"another id":             func(_ *handover.Header, r []request.Record) { r[0].ID = "z" },
		"txids swapped":          func(_ *handover.Header, r []request.Record) { r[0].TxID, r[1].TxID = r[1].TxID, r[0].TxID },
		"a refusal undone":       func(_ *handover.Header, r []request.Record) { r[2].Status = request.Received },
		"a payment denied":       func(_ *handover.Header, r []request.Record) { r[3].Status = request.Received },
		"a payment used twice":   func(_ *handover.Header, r []request.Record) { r[3].TxID = r[0].TxID },
		"a forgotten id changed": func(_ *handover.Header, r []request.Record) { r[3].ID = "z" },
		"no unassigned payment":  func(h *handover.Header, _ []request.Record) { h.Unassigned = nil },
		"an invented one":        func(h *handover.Header, _ []request.Record) { h.Unassigned = append(h.Unassigned, handover.Payment{}) },
		"one listed twice":       func(h *handover.Header, _ []request.Record) { h.Unassigned = slices.Repeat(h.Unassigned, 2) },
		"another amount":         func(_ *handover.Header, r []request.Record) { r[3].Amount++ },
	} {
		in := must(handover.NewReader(bytes.NewReader(file.Bytes())))
		var records []request.Record
		must(in.Each(func(r *request.Record) error {
			r.Script = slices.Clone(r.Script)
			records = append(records, *r)
			return nil
		}))
		edit(&in.Header, records)
		var edited bytes.Buffer
		out := handover.NewWriter(&edited, in.Header)
		for i := range in.Requests {
			_ = out.Add(&records[i]) // Close repeats it
		}
		must(out.Close())
		if _, err := salvage.Check(&edited, disk, g.payments(), from(nil)); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestAForgottenPaymentToTheTreasuryItselfIsNotMadeAgain(t *testing.T) {
	g := newGroup(latest)
	own := g.Group.Charter.Wallet().Script()
	g.spendElsewhere(own, 5000)
	records := sent(5000, "home")
	records[0].Address = address(own)
	next := g.succeed(t, g.Remains(), records)
	next.Send(request.Withdrawal{ID: "home", Script: own, Amount: 5000})
	next.Step()
	if next.Settle(5000); next.Summary().Totals.Paid != 0 {
		t.Errorf("the successor paid %d to the old address", next.Summary().Totals.Paid)
	}
}

func TestAnIDUnderARetiredNameExplainsNoSecondPayment(t *testing.T) {
	g := newGroup(untagged)
	rename := func(name string) {
		policy := *g.Rules().Policy
		policy.Requesters = []charter.Requester{{Name: name, Key: policy.Requesters[0].Key}}
		g.enact(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	}
	rename("interim")
	g.pay("january", 5000)
	rename(chartertest.RequesterName)
	g.spendElsewhere(treasurytest.Payee, 5000)
	disk := g.Remains()
	next := g.succeed(t, disk, sent(5000, "january"))
	next.wantAmbiguous(t, 5000, "february")
	next.resend(t, 5000, map[string]request.Status{"january": request.Confirmed}, 0)
}

func TestAFolderThatIsBehindNeedsEveryRequestersRecords(t *testing.T) {
	g := newGroup(latest)
	g.spendElsewhere(treasurytest.Payee, 5000)
	disk, records := g.Remains(), from(sent(5000, "unpaid, and like the bank's"))
	must(0, disk.AddRequester("bank"))
	s, err := salvage.Write(new(bytes.Buffer), disk, g.payments(), records)
	if missing, _ := errors.AsType[salvage.Unheard](err); !slices.Equal(missing, salvage.Unheard{"bank"}) {
		t.Fatalf("without the bank's records: %+v, %v", s, err)
	}
	records.From = append(records.From, "bank")
	must(salvage.Write(new(bytes.Buffer), disk, g.payments(), records))
}

func TestTheCheckNeedsEverySentIDAndWaitsForTheOldCoins(t *testing.T) {
	g := newGroup(latest)
	g.pay("known", 7000)
	g.spendElsewhere(treasurytest.Payee, 5000)
	disk, records := g.Remains(), slices.Concat(sent(5000, "paid"), sent(6000, "open"))
	var file bytes.Buffer
	must(salvage.Write(&file, disk, g.payments(), from(records)))
	check := func(records []salvage.Sent) error {
		_, err := salvage.Check(bytes.NewReader(file.Bytes()), disk, g.payments(), from(records))
		return err
	}
	if err := check(sent(5000, "the true id")); err == nil {
		t.Error("an invented id passed for a forgotten one")
	}
	if g.unspent = 5000; !errors.Is(check(records), salvage.ErrUnsettled) {
		t.Errorf("with coins left: %v", check(records))
	}
	if g.unspent = 4999; check(records) != nil {
		t.Errorf("with too little to pay any: %v", check(records))
	}
}

func TestAnEmptyLedgerCallsNoIDUnpaid(t *testing.T) {
	g := newGroup(latest)
	g.empty = true
	disk := g.lost()
	if s, err := salvage.Write(new(bytes.Buffer), disk, g.payments(), from(sent(5000, "paid"))); !errors.Is(err, salvage.ErrOtherHistory) {
		t.Errorf("%+v, %v", s, err)
	}
}

// The folder may be from before a refusal, of which the ledger shows nothing.
func TestAFolderThatExplainsEveryPaymentNeedsTheRecordsToo(t *testing.T) {
	g := newGroup(latest)
	g.pay("known", 5000)
	disk := g.Remains()
	s, err := salvage.Write(new(bytes.Buffer), disk, g.payments(), salvage.Records{})
	if _, ok := errors.AsType[salvage.Unheard](err); !ok {
		t.Errorf("without records: %+v, %v", s, err)
	}
	alike := sent(5000, "known", "refused since")
	g.succeed(t, disk, alike).resend(t, 5000, map[string]request.Status{"known": request.Confirmed, "refused since": request.Received}, 0)
	g.succeed(t, disk, sent(6000, "refused since")).resend(t, 6000, map[string]request.Status{"refused since": request.Received}, 0)
}

func TestAFolderIsBehindIfItMissedARequestOrAPayment(t *testing.T) {
	g := newGroup(latest)
	g.pay("known", 5000)
	g.spendElsewhere(thief, 900_000)
	planning := newGroup(latest)
	planning.Withdraw("known", 5000)
	planning.Step()
	for name, c := range map[string]struct {
		disk    treasury.Remains
		records []salvage.Sent
		behind  bool
	}{
		"only a theft": {g.Remains(), sent(5000, "known"), false},
		"a request":    {g.Remains(), sent(6000, "later"), true},
		"a payment":    {planning.Remains(), sent(5000, "known"), true},
	} {
		paid := g.payments(address(thief))
		s := must(salvage.Write(new(bytes.Buffer), c.disk, paid, from(c.records)))
		if got := must(salvage.Behind(c.disk, paid, s)); got != c.behind {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// Forgotten ids may have been refused for their amounts, so no funds bound their sum.
func TestTheSumOfUnpaidIDsDoesNotOverflow(t *testing.T) {
	g := newGroup(latest)
	g.pay("paid", 5000)
	var ids []string
	for i := range 5000 {
		ids = append(ids, strconv.Itoa(i))
	}
	s := g.succeed(t, g.Remains(), sent(int64(bitcoin.MaxAmount), ids...)).Summary()
	if s.Held < 1000*bitcoin.MaxAmount || s.HeldRequests != 5000 {
		t.Errorf("%d requests are held, for %d", s.HeldRequests, s.Held)
	}
}
