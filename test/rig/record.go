package rig

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/server/api/wire"
)

// Record is what a group was asked, and what it said. Archives hold it as JSON, so fields may only be added.
type Record struct {
	Sent     map[string]int64         // the amount of each id, acknowledged or not
	Said     map[string]client.Result // the furthest answer for each id
	Held     []string                 // the ids of a removed key
	Returned []string                 // the coins of frozen deposits that the operators have sent back
	Events   []string                 // all up to Cursor
	Cursor   uint64
	Rules    *client.Rules // if they are known
	Receipts string        // as the command line printed them
}

func newRecord() Record { return Record{Sent: map[string]int64{}, Said: map[string]client.Result{}} }

// Sent records a withdrawal to the id's [Payee].
func (g *Group) Sent(id string, amount int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.record.Sent[id] = amount
}

// Said records an answer, which must fit all others for its id. Answers may come out of order.
func (g *Group) Said(r client.Result) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r.Receipt, r.Waiting = "", ""
	earlier, known := g.record.Said[r.ID]
	if earlier.Status > r.Status {
		earlier, r = r, earlier
	}
	if known && !follows(earlier, r) {
		g.T.Errorf("the group said both\n%+v and\n%+v", earlier, r)
	}
	g.record.Said[r.ID] = r
}

// follows reports whether a request that was once as in was can be as in now.
func follows(was, now client.Result) bool {
	same := now.Address == was.Address && now.Amount == was.Amount && (was.Number == 0 || now.Number == 0 || now.Number == was.Number)
	if was.Status == client.Refused || now.Status == client.Refused {
		return same && now.Status == was.Status && now.Error.Code == was.Error.Code
	}
	return same && now.Status >= was.Status && (was.TxID == "" || now.TxID == was.TxID && now.Vout == was.Vout)
}

// InFlight counts the requests that were last heard of with a transaction that had not confirmed.
func (g *Group) InFlight() (n int) {
	for _, r := range g.record.Said {
		if r.TxID != "" && r.Status != client.Confirmed {
			n++
		}
	}
	return n
}

// NoteRules records the rules and the waiting votes.
func (g *Group) NoteRules(r *Release) { g.record.Rules = &Ask[client.Rules](g, r, "rules", "show")[0] }

// NoteRestore is for a group that has gone on from copies since [Group.NoteRules]. Its pause has raised the rules'
// version, and voided the vote that [Group.Pause] left, which is given again. All else must be as it was.
func (g *Group) NoteRestore(r *Release) {
	was := g.record.Rules
	if was == nil {
		return
	}
	if was.Paused {
		g.Resume(r, 0)
	}
	now := Ask[client.Rules](g, r, "rules", "show")[0]
	was.Version, was.Pending = now.Version, now.Pending
}

// describe leaves out cursors, and the words for people.
func describe(events []client.Event) (lines []string) {
	for _, e := range events {
		if r := e.Request; r != nil {
			lines = append(lines, fmt.Sprint(r.Number, " ", r.ID, " ", r.Status, " ", r.TxID))
		} else if e.Deposit != nil {
			lines = append(lines, fmt.Sprint("deposit ", e.Deposit.TxID, " ", e.Deposit.Amount))
		}
	}
	return lines
}

// Finish judges a running group of the present release, with no load. All that was said before must still hold.
// The group is then resumed if it was paused, every id is sent again, and each must be paid once.
func (g *Group) Finish() {
	g.T.Helper()
	g.checkRequests()
	g.checkEvents()
	if g.record.Receipts != "" {
		g.Do(Present, "receipt", g.Write(g.record.Receipts))
	}
	if was := g.record.Rules; was != nil {
		if g.WantRules(*was); was.Paused {
			g.Resume(Present, Five[1:]...) // the vote that Pause left must count
		}
	}
	if g.T.Failed() {
		g.T.FailNow()
	}
	g.sendAllAgain()
	g.checkEnd(g.checkRequests())
	g.checkReturns()
	g.Do(Present, "audit", "--key", g.Key(0))
}

// WantRules compares the rules with an earlier release's, in all that every release has.
func (g *Group) WantRules(was client.Rules) {
	lasting := func(r client.Rules) []any {
		p := r.Policy
		if g.unpacked { // the spare votes of [Group.Pause] expire a day after the archive was written
			r.Pending = slices.DeleteFunc(slices.Clone(r.Pending), func(c wire.PendingChange) bool { return c.Action == "pause" })
		}
		return []any{
			r.Version, r.Paused, r.Pending, r.Closed, r.Successor, p.Requesters, p.MaxAmount, p.MinAmount,
			p.VolumeLimit, p.VolumeWindowMS, p.Allow, p.Deny, p.MinFeeRate, p.MaxFeeRate, p.ShareUpTo, p.ShareWaitMS,
		}
	}
	if now := Ask[client.Rules](g, Present, "rules", "show")[0]; !reflect.DeepEqual(lasting(now), lasting(was)) {
		g.T.Errorf("the rules are\n%+v\nand were\n%+v", now, was)
	}
}

// checkRequests returns the group's requests, of which none may be lost, changed or gone back.
func (g *Group) checkRequests() map[string]client.Result {
	listed := map[string]client.Result{}
	for _, r := range Ask[client.Result](g, Present, "list", "--limit", "0") {
		if _, twice := listed[r.ID]; twice || r.Amount != g.record.Sent[r.ID] {
			g.T.Errorf("%+v is listed twice, or was not sent", r)
		}
		listed[r.ID] = r
	}
	for id, was := range g.record.Said {
		if !follows(was, listed[id]) {
			g.T.Errorf("%s was\n%+v, and is\n%+v", id, was, listed[id])
		}
	}
	return listed
}

// checkEvents has one follower begin again, and one go on from its cursor.
func (g *Group) checkEvents() {
	after := func(cursor uint64) []string {
		return describe(Ask[client.Event](g, Present, "events", "--after", fmt.Sprint(cursor), "--follow=false"))
	}
	resumed := slices.Concat(g.record.Events, after(g.record.Cursor))
	all := after(0) // it is read later, and so may be longer
	for i, event := range resumed {
		if i >= len(all) || all[i] != event {
			g.T.Errorf("event %d is %q for a follower that had %d, and %q for a new one", i, event, len(g.record.Events), all[i:min(i+1, len(all))])
			return
		}
	}
}

// Client returns a Go client of the present release, with the requester's key.
func (g *Group) Client() *client.Client {
	key, err := client.LoadKey(g.Dir + "/requester.pem")
	g.Must(err)
	c, err := client.Open(g.Directory(), "", key)
	g.Must(err)
	g.T.Cleanup(c.Close)
	return c
}

func (g *Group) sendAllAgain() {
	c := g.Client()
	var open sync.WaitGroup
	for id, amount := range g.record.Sent {
		if slices.Contains(g.record.Held, id) {
			continue
		}
		open.Go(func() {
			r, err := c.Withdraw(g.Ctx, client.Withdrawal{ID: id, Address: Payee(id), Amount: amount}, client.Confirmed)
			g.mu.Lock()
			refused := g.record.Said[id].Status == client.Refused
			g.mu.Unlock()
			if err != nil && !refused {
				g.T.Errorf("%s, sent again: %+v: %v", id, r, err)
			}
			g.Said(r)
		})
	}
	open.Wait()
}

// checkEnd holds the settled requests against the ledger's own record.
func (g *Group) checkEnd(listed map[string]client.Result) {
	paid, held := g.Payments(), int64(0)
	for _, id := range slices.Sorted(maps.Keys(g.record.Sent)) {
		r, want := listed[id], []string(nil)
		if slices.Contains(g.record.Held, id) {
			held += r.Amount
		} else if r.Status != client.Refused {
			want = []string{fmt.Sprintf("%d in %s:%d", r.Amount, r.TxID, r.Vout)}
		}
		if got := paid[Payee(id)]; !slices.Equal(got, want) {
			g.T.Errorf("the ledger pays %s %v, not %v", id, got, want)
		}
	}
	if b := Ask[client.Balance](g, Present, "balance")[0]; b.Held != held || b.Owed != 0 {
		g.T.Errorf("the balance is %+v, and should hold %d and owe nothing", b, held)
	}
}

// Payments returns the confirmed outputs of the treasury's transactions, by address.
func (g *Group) Payments() map[string][]string {
	node, paid := remote.New(g.Ledger(), nil), map[string][]string{}
	defer node.Close()
	g.Must(node.Transactions(g.Ctx, g.Charter().Wallet().Script(), 0, math.MaxUint64, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return err
		}
		for i, out := range tx.Outputs {
			address := bitcoin.FormatAddress(bitcoin.Regtest, out.Script)
			paid[address] = append(paid[address], fmt.Sprintf("%d in %s:%d", out.Amount, tx.TxID, i))
		}
		return nil
	}))
	return paid
}
