package payouts

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

// fakeGroup answers at once. It refuses amounts above a million, which its policy doesn't show, and falls silent after a while.
type fakeGroup struct {
	known     map[string]client.Result
	recorded  []client.Result // in order
	listed    atomic.Bool     // from the start
	long      bool            // a hundred million requests of others follow
	pages     atomic.Int64    // read of those
	number    uint32
	requester string
	sends     int
	silentAt  int
	interrupt func()
	rules     client.Rules
	balance   client.Balance
	revoked   bool // the key no longer belongs to a requester
	overLimit bool // the requester's own volume has no room for the row that is sent last
	tight     bool // that row's estimate
	waits     bool // likewise
	together  int  // rows that were sent so
}

var fakes atomic.Int64

// newFakeGroup returns a new requester's view of a group.
func newFakeGroup() *fakeGroup {
	return &fakeGroup{
		requester: fmt.Sprint("clerk-", fakes.Add(1)),
		known:     map[string]client.Result{}, silentAt: -1, rules: client.Rules{SolePayer: true, Policy: client.Policy{MinFeeRate: 1, MaxFeeRate: 500}},
		balance: client.Balance{Balance: 2e9, Available: 2e9, Spendable: 1e9, Admissible: 1e9, FeeRate: 2, Coins: 100},
	}
}

var fakeCharter = chartertest.New(5, 7).Charter

func (*fakeGroup) Charter() *client.Charter { return fakeCharter }

func (g *fakeGroup) Balance(context.Context) (client.Balance, error) { return g.balance, nil }
func (g *fakeGroup) PublicKey() ed25519.PublicKey                    { return nil }

func (g *fakeGroup) sender() Sender { return Sender{fakeCharter, g.number, g.requester} }

func (g *fakeGroup) payer() string { return g.sender().payers()[0] }

func (g *fakeGroup) Number() uint32 { return g.number }

func (g *fakeGroup) Rules(context.Context) (client.Rules, error) { return g.rules, nil }

func (g *fakeGroup) EstimateInParts(_ context.Context, ws []client.Withdrawal, each func([]client.Estimate)) error {
	list := slices.Repeat([]client.Estimate{{Fee: 556, Limit: 2050, Allowed: true}}, len(ws))
	if g.tight {
		list[len(list)-1].Tight, list[len(list)-1].Waits = true, g.waits
	}
	if g.overLimit {
		list[len(list)-1].Allowed, list[len(list)-1].Refusal = false, client.CodeVolumeLimit
	}
	for part := range slices.Chunk(list, wire.MaxIDs) {
		each(part)
	}
	return nil
}

func (g *fakeGroup) Status(_ context.Context, ids ...string) ([]client.Result, error) {
	results := make([]client.Result, len(ids))
	for i, id := range ids {
		results[i] = g.known[id]
	}
	return results, nil
}

func (g *fakeGroup) SendTogether(ctx context.Context, list []client.Sending) {
	g.together += len(list)
	for _, s := range list {
		g.Send(ctx, s.Withdrawal, s.Progress)
	}
}

func (g *fakeGroup) Send(_ context.Context, w client.Withdrawal, progress func(client.Result, error)) {
	if g.sends == g.silentAt {
		g.interrupt()
		return
	}
	if g.revoked {
		progress(client.Result{ID: w.ID}, &client.Error{Code: client.CodeUnknownRequester})
		return
	}
	g.sends++
	r := client.Result{ID: w.ID, Address: strings.ToLower(w.Address), Amount: w.Amount, Status: client.Received}
	if w.Amount > 1e6 {
		r.Status = client.Refused
		progress(r, request.Refusal(client.CodeAmountLimit))
	} else {
		progress(r, nil)
		r.Status, r.TxID = client.Confirmed, "tx-"+w.ID
		progress(r, nil)
	}
	if r.Status == client.Refused {
		r.Error = wire.NewError(request.Refusal(client.CodeAmountLimit))
	}
	g.known[w.ID], g.recorded = r, append(g.recorded, r)
}

func (g *fakeGroup) List(_ context.Context, q client.Query) (client.Page, error) {
	if q.After == 0 {
		g.listed.Store(true)
	}
	total := uint64(len(g.recorded))
	if q.Newest {
		to := min(q.After-1, total)
		from := to - min(to, uint64(q.Limit))
		page := client.Page{Results: slices.Clone(g.recorded[from:to]), Next: from + 1, More: from > 0}
		slices.Reverse(page.Results)
		return page, nil
	}
	if g.long && q.After >= total {
		const end = 100_000_000
		g.pages.Add(1)
		next := min(q.After+uint64(q.Limit), end)
		return client.Page{Next: next, More: next < end}, nil
	}
	from, to := min(q.After, total), min(q.After+uint64(q.Limit), total)
	return client.Page{Results: g.recorded[from:to], Next: to, More: to < total || g.long}, nil
}

func (g *fakeGroup) pay(t *testing.T, text string) (*Plan, error) {
	t.Helper()
	return g.run(t, text+"\n", Statement{}, "")
}

// run pays a file as the command does, beside these earlier results.
func (g *fakeGroup) run(t *testing.T, text string, s Statement, results string) (*Plan, error) {
	t.Helper()
	file, err := load(text, s)
	if err != nil {
		return nil, err
	}
	if results != "" {
		if err := file.Recall(strings.NewReader(results), fakeCharter.Network); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	g.interrupt = cancel
	plan, err := Prepare(ctx, g, g.sender(), file, func(int64) {})
	if err == nil {
		plan.Pay(ctx, client.Confirmed, func(int) {})
	}
	return plan, err
}

func TestInterruptedRunResumes(t *testing.T) {
	const rows = 2*window + 500
	var file strings.Builder
	file.WriteString("id,address,amount\n")
	for i := range rows {
		fmt.Fprintf(&file, "r%d,$A,1000\n", i)
	}
	g := newFakeGroup()
	g.silentAt = window + 100
	plan, err := g.pay(t, file.String())
	if err != nil || plan.Tally().Unknown < rows-g.silentAt {
		t.Fatalf("first run: %+v, %v", plan.Tally(), err)
	}
	g.silentAt = -1
	for _, wantNew := range []int{rows - window - 100, 0} {
		plan, err = g.pay(t, file.String())
		if err != nil || plan.New != wantNew || plan.Tally() != (Tally{Confirmed: rows}) || g.sends != rows {
			t.Errorf("%d new, %+v, %d sends, %v", plan.New, plan.Tally(), g.sends, err)
		}
	}
}

func TestResultsCanBePaidAgain(t *testing.T) {
	g := newFakeGroup()
	plan, err := g.pay(t, "id,address,amount\n'007,"+strings.ToUpper(addressA)+",1000\nbig,$B,2000000\n")
	if err != nil {
		t.Fatal(err)
	}
	var results strings.Builder
	if err := plan.WriteResults(&results); err != nil {
		t.Fatal(err)
	}
	want := "row,id,address,amount,status,txid,error,vout,fee,received_at,confirmed_at,payer\n2,'007," + strings.ToUpper(addressA) + ",1000,confirmed,tx-007,,0,,,," + g.payer() +
		"\n3,big," + addressB + ",2000000,refused,,amount_limit,,,,," + g.payer() + "\n"
	if results.String() != want {
		t.Errorf("got\n%swant\n%s", &results, want)
	}
	if plan, err = g.pay(t, want); err != nil || plan.New != 0 || plan.Tally() != (Tally{Confirmed: 1, Refused: 1}) {
		t.Errorf("second run: %+v, %v", plan, err)
	}
}

func TestFileThatContradictsThePastSendsNothing(t *testing.T) {
	g := newFakeGroup()
	if _, err := g.pay(t, "id,address,amount\n'000123,$A,1000\n"); err != nil {
		t.Fatal(err)
	}
	for row, want := range map[string]string{
		"000123,$A,1001":    "row 3: conflict",
		"000123,$B,1000":    "row 3: conflict",
		"123,$A,1000":       `row 3: the id "123" may be "000123", which has the same address`,
		"all,$A,1000000000": "the treasury can spend 1000000000",
	} {
		if _, err := g.pay(t, "id,address,amount\nfine,$A,1000\n"+row); err == nil || !strings.Contains(err.Error(), want) || g.sends != 1 {
			t.Errorf("%s: %v after %d sends, want %q", row, err, g.sends, want)
		}
	}
	if _, err := g.pay(t, "id,address,amount\n123,$A,2000\n"); err != nil {
		t.Errorf("another payment under a similar id: %v", err)
	}
}

func TestARemovedKeyRefusesNoRow(t *testing.T) {
	g := newFakeGroup()
	g.known["pending"], g.revoked = client.Result{Status: client.Received, Address: addressA, Amount: 1000}, true
	plan, err := g.pay(t, "id,address,amount\npending,$A,1000\nunanswered,$A,1000\n")
	if err != nil || plan.Tally() != (Tally{Pending: 1, Unknown: 1}) {
		t.Errorf("got %+v, %v", plan.Tally(), err)
	}
}

func TestAFileOfWhichARowMightBeRefusedSendsNothing(t *testing.T) {
	const file = "id,address,amount\na,$A,1000\nb,$B,9000\n"
	for want, change := range map[string]func(*fakeGroup){
		"row 3: amount: the amount is above": func(g *fakeGroup) { g.rules.Policy.MaxAmount = 8999 },
		"row 2: amount: the amount is below": func(g *fakeGroup) { g.rules.Policy.MinAmount = 1001 },
		"row 2: address: the policy":         func(g *fakeGroup) { g.rules.Policy.Deny = []string{strings.ToUpper(addressA)} },
		"row 3: address: the policy":         func(g *fakeGroup) { g.rules.Policy.Allow = []string{addressA} },
		"no room for row 2":                  func(g *fakeGroup) { g.overLimit = true },
		"have paused payouts":                func(g *fakeGroup) { g.rules.Paused = true },
		"the treasury can spend 10100":       func(g *fakeGroup) { g.balance.Spendable = 10_100 },
		"the volume limit leaves 10100": func(g *fakeGroup) {
			g.rules.Policy.VolumeLimit, g.rules.Policy.VolumeWindowMS, g.balance.Admissible = 1e6, 1000, 10_100
		},
	} {
		g := newFakeGroup()
		change(g)
		if _, err := g.pay(t, file); err == nil || !strings.Contains(err.Error(), want) || g.sends > 0 {
			t.Errorf("%v after %d sends, want %q", err, g.sends, want)
		}

		// What was paid before the change can still be read.
		g = newFakeGroup()
		_, firstErr := g.pay(t, file)
		change(g)
		if _, err := g.pay(t, file); firstErr != nil || err != nil {
			t.Errorf("%s: %v, then %v", want, firstErr, err)
		}
	}
}

func TestRowsGoFromTheLargestDownAndStopAtARefusal(t *testing.T) {
	var file strings.Builder
	file.WriteString("id,address,amount\n")
	for i := range 2 * window {
		fmt.Fprintf(&file, "r%d,$A,1000\n", i)
	}
	plan, err := newFakeGroup().pay(t, file.String()+"big,$A,2000000")
	if want := (Tally{Refused: 1, Confirmed: window - 1, Unknown: window + 1}); err != nil || plan.Tally() != want {
		t.Errorf("got %+v, %v; want %+v", plan.Tally(), err, want)
	}
}

func TestAPauseIsNoAnswerForRowsOnTheirWay(t *testing.T) {
	for status, want := range map[client.Status]bool{client.Received: true, client.Confirmed: false} {
		g := newFakeGroup()
		g.known["a"], g.rules.Paused = client.Result{Status: status, Address: addressA, Amount: 1000}, true
		if _, err := g.pay(t, "id,address,amount\na,$A,1000\nb,$A,1000\n"); err == nil || errors.Is(err, ErrOnTheirWay) != want {
			t.Errorf("with a row %v: %v", status, err)
		}
	}
}

// Its times are then looked up by that id.
func TestARowThatIsRefusedInItsRunKeepsItsRequest(t *testing.T) {
	plan, err := newFakeGroup().pay(t, "id,address,amount\nbig,$A,2000000")
	if err != nil {
		t.Fatal(err)
	}
	if r := plan.Results[0]; r.ID != "big" || r.Status != client.Refused || r.Error == nil {
		t.Errorf("got %+v", r)
	}
}
