package treasury_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

var heir = chartertest.New(4, 7).Charter

// enact has five members approve a change of the present rules.
func enact(w *treasurytest.World, change charter.Change) {
	change.Version = w.Rules().Version
	approve(w, change, 1e6, 0, 1, 2, 3, 4)
}

// closeAndExport closes the group, lets it pay what it has admitted, and returns its handover.
func closeAndExport(t *testing.T, w *treasurytest.World) ([]byte, charter.Predecessor) {
	t.Helper()
	enact(w, charter.Change{Action: charter.Close})
	w.Settle(5000)
	header, unsettled := w.Handover()
	if unsettled != 0 || !w.Rules().Closed {
		t.Fatalf("%d requests are unsettled under %+v", unsettled, w.Rules())
	}
	var file bytes.Buffer
	out := handover.NewWriter(&file, header)
	for n := range w.Requests() {
		check(out.Add(new(must(w.Request(n + 1)))))
	}
	predecessor := must(out.Close())
	return file.Bytes(), predecessor
}

// succeed closes a group and returns its successor, funded and resumed. Another threshold gives that another address.
func succeed(t *testing.T, w *treasurytest.World, threshold int, edits ...func(*charter.Charter)) *treasurytest.World {
	t.Helper()
	file, predecessor := closeAndExport(t, w)
	next := treasurytest.Speaking(w.Speaks).Successor(memstore.New().State, treasurytest.Coins(10, 1e8), bytes.NewReader(file), append(edits, func(c *charter.Charter) {
		c.Threshold, c.Predecessor, c.PlanVersion = threshold, predecessor, w.Speaks
	})...)
	if a := answer(next, "too early", 5000); code(a) != request.CodePaused {
		t.Fatalf("before the successor is resumed: %+v", a)
	}
	enact(next, charter.Change{Action: charter.Resume})
	return next
}

func TestSuccessorsAnswerAsTheirPredecessorsDid(t *testing.T) {
	w, sent := newWorld(func(c *charter.Charter) { c.Policy.MaxAmount, c.Policy.ShareUpTo = 10_000, 100 }), 0
	var settled []request.Record
	for generation, threshold := range []int{4, 5} {
		for range 35 { // enough for the import to write in several batches
			for range 1000 {
				w.Withdraw(fmt.Sprint(sent), bitcoin.Amount(9000+sent%1100))
				sent++
			}
			w.Step()
		}
		old := w
		w = succeed(t, old, threshold, newKey, func(c *charter.Charter) { c.Policy.ShareUpTo = 100 })
		for n := len(settled); n < sent; n++ {
			settled = append(settled, must(old.Lookup(requester, fmt.Sprint(n))))
		}
		for _, want := range settled {
			w.Withdraw(want.ID, want.Amount)
			w.Withdraw(want.ID, want.Amount+1)
		}
		answers := w.Step().Answers[0]
		for i, want := range settled {
			same, other := answers[2*i], answers[2*i+1]
			want.Figures, want.Itemized = request.Figures{}, false // only reads have them
			if !want.Status.Final() || !same.Retry || !other.Conflict || fmt.Sprint(same.Record) != fmt.Sprint(want) {
				t.Fatalf("successor %d answers %+v and %+v for %+v", generation, same, other, want)
			}
		}
		if s := w.Summary(); s.Totals.Templates != 0 || s.Cursor != 0 || w.Requests() != uint64(sent) {
			t.Fatalf("successor %d acted on old ids: %+v", generation, s)
		}
	}
}

func TestClosingTakesAQuorumAndIsForGood(t *testing.T) {
	w := newWorld()
	approve(w, charter.Change{Action: charter.Sweep, Successor: heir.Address()}, 1e6, 0, 1, 2, 3, 4)
	approve(w, charter.Change{Action: charter.Close}, 1e6, 0, 1, 2, 3)
	for i := range 10 { // they take every coin, so the next has to wait
		w.Withdraw(fmt.Sprint(i), 9e7)
	}
	if a := answer(w, "waiting", 5000); a.Status != request.Received || w.Rules().Successor != "" {
		t.Fatalf("an open group answers %+v under %+v", a, w.Rules())
	}
	approve(w, charter.Change{Action: charter.Close}, 1e6, 4)
	if _, unsettled := w.Handover(); unsettled != 11 {
		t.Fatalf("%d are unsettled", unsettled)
	}
	enact(w, charter.Change{Action: charter.Sweep, Successor: heir.Address()})
	enact(w, charter.Change{Action: charter.Pause})
	enact(w, charter.Change{Action: charter.Resume})
	a := answer(w, "new", 5000)
	if code(a) != request.CodeClosed || a.Err.Final() || !strings.Contains(a.Err.Message, "founded from its handover") || w.Requests() != 11 {
		t.Fatalf("a closed group answers %+v", a)
	}
	w.Settle(2000)
	if a := answer(w, "waiting", 5000); !a.Retry || a.Status != request.Confirmed || w.Summary().Balance != 0 {
		t.Fatalf("%+v, with %+v", a, w.Summary())
	}
}

func TestSweepTakesEveryCoinPastThePolicy(t *testing.T) {
	const coins, dust = 20_000, 400
	opening := slices.Concat(slices.Collect(treasurytest.Coins(coins, 5000)), []bitcoin.Amount{dust})
	w := treasurytest.New(memstore.New().State, slices.Values(opening), func(c *charter.Charter) {
		p := &c.Policy
		p.MaxAmount, p.VolumeLimit, p.VolumeWindow = 1000, 2000, time.Hour
		p.Allow = []string{bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee)}
	})
	inputs := 0
	w.Planned = func(n uint64, template *bitcoin.Template) {
		if inputs += len(template.Inputs); len(template.Outputs) != 1 || !template.Outputs[0].Pays(heir.Wallet().Script()) {
			t.Fatalf("template %d: %+v", n, template)
		}
	}
	enact(w, charter.Change{Action: charter.Close})
	enact(w, charter.Change{Action: charter.Sweep, Successor: w.Group.Charter.Address()})
	approve(w, charter.Change{Action: charter.Sweep, Version: 1, Successor: heir.Address()}, 1e6, 0, 1, 2, 3)
	if w.Settle(100); inputs != 0 {
		t.Fatal("four members moved the funds")
	}
	enact(w, charter.Change{Action: charter.Sweep, Successor: heir.Address()}) // it restarts with sweeps in flight
	enact(w, charter.Change{Action: charter.Pause})
	before := inputs
	if w.Settle(1000); inputs != before || inputs == 0 {
		t.Fatalf("%d coins were swept before a pause, and %d in it", before, inputs-before)
	}
	enact(w, charter.Change{Action: charter.Resume})
	enact(w, charter.Change{Action: charter.Sweep, Successor: bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee)})
	w.Settle(5000)
	w.Deposit(1e9)
	w.Settle(1000)
	if s := w.Summary(); inputs != coins+1 || s.Balance != dust || s.Totals.Paid+s.Totals.Fees != coins*5000+1e9 {
		t.Fatalf("%d coins were swept: %+v", inputs, s)
	}
}

func TestPlan5HandsHeldRequestsOverUnpaid(t *testing.T) {
	w := treasurytest.Speaking(5).New(memstore.New().State, treasurytest.Coins(10, 1e8))
	for i := range 10 { // they take every coin, so the next has to wait
		w.Withdraw(fmt.Sprint(i), 9e7)
	}
	answer(w, "stolen", 5000)
	rotated := w.Group.Charter.Policy
	rotated.Requesters = []charter.Requester{{Name: requester, Key: chartertest.Key("rotated").Public().(ed25519.PublicKey)}}
	enact(w, charter.Change{Action: charter.Pause})
	enact(w, charter.Change{Action: charter.SetPolicy, Policy: &rotated})
	enact(w, charter.Change{Action: charter.Resume})
	next := succeed(t, w, 4, func(c *charter.Charter) { c.Policy.Requesters = append(c.Policy.Requesters, rotated.Requesters...) })
	enact(w, charter.Change{Action: charter.SetPolicy, Policy: &w.Group.Charter.Policy})
	for _, g := range []*treasurytest.World{w, next} {
		switchPlan(g)
		cancel(g, "")
		g.Settle(1000)
		listed, _, _, err := g.First().List("", request.Received, 0, 10)
		if a := answer(g, "stolen", 5000); err != nil || len(listed) != 1 || !a.Retry || a.Status != request.Received || !strings.Contains(a.Waiting, "never be paid") {
			t.Fatalf("with the key listed again: %+v, in the list %+v, %v", a, listed, err)
		}
	}
}

func TestFoundingRefusesAnyOtherHandover(t *testing.T) {
	w := newWorld()
	answer(w, "a", 5000)
	answer(w, "b", 1e12)
	file, predecessor := closeAndExport(t, w)
	found := func(file []byte, name string) error {
		c := chartertest.New(4, 7, func(c *charter.Charter) {
			c.PlanVersion, c.Predecessor, c.Policy.Requesters[0].Name = treasury.Version, predecessor, name
		}).Charter
		return treasury.Found(memstore.New().State, c, nil, bytes.NewReader(file))
	}
	check(found(file, requester))
	if found(file, "renamed") == nil || found(append(slices.Clip(file), 0), requester) == nil {
		t.Fatal("a renamed key or a longer file was accepted")
	}
	for i := range file {
		for _, flip := range []byte{1, 0x80} {
			damaged := slices.Clone(file)
			if damaged[i] ^= flip; found(damaged, requester) == nil || found(file[:i], requester) == nil {
				t.Fatalf("a file that is changed or cut at byte %d was accepted", i)
			}
		}
	}
}
