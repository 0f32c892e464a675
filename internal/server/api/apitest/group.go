// Package apitest is a stand-in for a group, for testing the API and its clients. A real treasury
// gives the answers, but there is no ordering, signing or ledger: the test says when to confirm.
package apitest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/access"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/signer"
)

// MaxAmount is the policy's largest withdrawal.
const MaxAmount = 1_000_000

// Group answers as any of its signers would. It satisfies api.Group, and panics on disk errors.
type Group struct {
	Secrets *chartertest.Group                // the founders'
	seated  atomic.Pointer[chartertest.Group] // nil until the members change

	Node atomic.Pointer[ledger.Unburied] // what [Group.Unburied] shows

	mu        sync.Mutex
	treasury  *treasury.Treasury
	keys      *access.Keys
	epoch     uint64
	changed   chan struct{} // closed and replaced at each change
	held      bool
	hurried   bool // see [Group.OrderOnly]
	expired   uint64
	proofs    proofs
	summaries map[moment]treasury.Summary
	read      map[uint32]bool // the treasuries whose figures are kept
}

// New returns a 5-of-7 group with one coin for each withdrawal that it is to pay. It confirms
// every withdrawal as soon as it has acknowledged it.
func New(coins int, edits ...func(*charter.Charter)) *Group {
	return Of(chartertest.New(5, 7, append(edits, limit)...), coins)
}

// Of is [New] for any founders.
func Of(secrets *chartertest.Group, coins int) *Group {
	disk := memstore.New()
	must(treasury.Found(disk.State, secrets.Charter, nil, nil))
	t, err := treasury.Open(disk.State, secrets.Committee)
	must(err)
	g := serve(secrets, t)
	for ; coins > 0; coins -= perEntry {
		g.Deposit(min(coins, perEntry), 2*MaxAmount)
	}
	return g
}

func limit(c *charter.Charter) { c.Policy.MaxAmount = MaxAmount }

// serve goes on from a treasury that has confirmed no request.
func serve(secrets *chartertest.Group, t *treasury.Treasury) *Group {
	keys, err := access.Load(t)
	must(err)
	g := &Group{Secrets: secrets, treasury: t, keys: keys, epoch: t.Summary().Epoch, changed: make(chan struct{}), summaries: map[moment]treasury.Summary{}, read: map[uint32]bool{0: true}}
	g.Forget()
	g.apply(treasury.Payload{})
	return g
}

const perEntry = 1000

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Address returns a regtest address.
func Address(n byte) string {
	return bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0, 20}, slices.Repeat([]byte{n}, 20)...))
}

// apply runs an epoch in which member 0 brings own and everyone brings reports, and then as many
// as the treasury needs to settle. The caller holds the lock.
func (g *Group) apply(own treasury.Payload, reports ...treasury.Report) (answers [][]request.Answer) {
	for n := 0; n == 0 || g.treasury.Busy() && !g.hurried; n++ {
		in := make([]treasury.Input, g.Charter().Size())
		for i := range in {
			p := own
			p.Clock, p.FeeRate, p.Vote, p.Reports = time.Now().UnixMilli(), 2, g.treasury.Vote(), reports
			p.Speaks, p.View = treasury.Version, treasury.View{Epoch: g.treasury.WantsView(), Head: g.treasury.Position()}
			in[i] = treasury.Input{Author: i, Payload: &p, Answer: true}
			own = treasury.Payload{}
		}
		g.epoch++
		recorded := g.treasury.Requests()
		out, err := g.treasury.Apply(g.epoch, in)
		must(err)
		must(g.keys.Follow(g.treasury, &out))
		g.proveOutcomes(recorded, in[0].Payload.Batches)
		for n := range g.read {
			g.keep(n)
		}
		answers, reports = append(answers, out.Answers...), nil
	}
	close(g.changed)
	g.changed = make(chan struct{})
	return answers
}

// Deposit pays treasury 0 at most 1,000 coins of one amount.
func (g *Group) Deposit(coins int, amount bitcoin.Amount) { g.DepositTo(0, 0, coins, amount) }

// DepositTo is Deposit for any address of any treasury.
func (g *Group) DepositTo(n, index uint32, coins int, amount bitcoin.Amount) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := treasury.Report{Position: g.treasury.Position() + 1}
	var txid bitcoin.TxID
	binary.BigEndian.PutUint64(txid[:], r.Position)
	deposits := make([]bitcoin.Coin, coins)
	for i := range deposits {
		deposits[i] = bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: txid, Index: uint32(i)}, Amount: amount}
	}
	if coins > 0 {
		r.SetDeposits([]ledger.Deposit{{Treasury: n, Index: index, Coins: deposits}})
	}
	g.apply(treasury.Payload{}, r)
}

// Hold stops confirmations, or lets those that were held and later ones through.
func (g *Group) Hold(held bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = held
	g.confirm()
}

func (g *Group) confirm() {
	if g.held {
		return
	}
	for part := range slices.Chunk(slices.Collect(g.treasury.InFlight()), perEntry) {
		r := treasury.Report{Position: g.treasury.Position() + 1}
		var paid []uint64
		for _, n := range part {
			r.Confirmed = treasury.AddToSpans(r.Confirmed, n)
			for _, number := range g.treasury.Pays(n) {
				paid = append(paid, number)
			}
		}
		g.apply(treasury.Payload{}, r)
		g.proveEntry(r.Position, paid)
	}
}

// Expire forgets all events so far.
func (g *Group) Expire() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expired = g.treasury.Cursor()
}

// Change has as many members approve a change of the present rules as it takes.
func (g *Group) Change(change charter.Change) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change.Version = g.keys.RulesVersion(change.Treasury)
	for _, keys := range g.Present().Keys[:g.Charter().Needs(change.Action)] {
		a, err := g.Committee().Approve(keys.Identity, change, time.Now().Add(time.Hour))
		must(err)
		g.apply(treasury.Payload{Approvals: []*charter.Approval{a}})
	}
}

// Totals counts the requests.
func (g *Group) Totals() treasury.Totals {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.treasury.Summary().Totals
}

// Charter returns the charter.
func (g *Group) Charter() *charter.Charter { return g.Secrets.Charter }

// Committee returns the present members.
func (g *Group) Committee() *charter.Committee { return g.Present().Committee }

// Present returns the secrets of the present members.
func (g *Group) Present() *chartertest.Group { return cmp.Or(g.seated.Load(), g.Secrets) }

// Reseat begins an era with other members. Like signers, it can prove what came before only on demand.
func (g *Group) Reseat(next *chartertest.Group) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seated.Store(next)
	g.forget()
}

// EraEnded implements [api.Group].
func (g *Group) EraEnded() bool { return false }

// Newcomers implements [api.Group].
func (g *Group) Newcomers() []ed25519.PublicKey { return nil }

// WaitsWithoutLedger implements [api.Group].
func (g *Group) WaitsWithoutLedger() bool { return false }

// WalletKeys returns none.
func (g *Group) WalletKeys() []bitcoin.PublicKey { return nil }

// Keys indexes the policies in force.
func (g *Group) Keys() *access.Keys { return g.keys }

// Submit orders a batch. Its confirmations race with the answer, as real ones can.
func (g *Group) Submit(_ context.Context, b *request.Batch) ([]request.Answer, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.confirm()
	own, first := treasury.Payload{Batches: []*request.Batch{b}}, g.epoch+1
	answers := g.apply(own)[0]
	undecided := func(a request.Answer) bool { return a.Err != nil && a.Err.Code == request.CodeUndecided }
	if slices.ContainsFunc(answers, undecided) {
		own.MarkSecondLook(0, first)
		for i, second := range g.apply(own)[0] {
			if answers[i].Err != nil {
				answers[i] = second
			}
		}
	}
	for i := range answers {
		g.attach(&answers[i].Record)
	}
	return answers, nil
}

// OrderOnly runs a batch's own epoch, and not those that vote on it and date its requests.
func (g *Group) OrderOnly(b *request.Batch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hurried = true
	g.apply(treasury.Payload{Batches: []*request.Batch{b}})
	g.hurried = false
}

// Approve orders an approval.
func (g *Group) Approve(_ context.Context, a *charter.Approval) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.apply(treasury.Payload{Approvals: []*charter.Approval{a}})
	return nil
}

// View reads the treasury.
func (g *Group) View(_ context.Context, read func(*plan.View) error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return plan.Look(g.treasury, read)
}

// ViewRules is View.
func (g *Group) ViewRules(ctx context.Context, _ uint32, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

// ViewStatuses is View.
func (g *Group) ViewStatuses(ctx context.Context, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

type moment struct {
	treasury uint32
	epoch    uint64
}

// keep files a treasury's present figures, and has those of later epochs filed too.
func (g *Group) keep(n uint32) {
	a, err := g.treasury.Account(n)
	must(err)
	g.read[n], g.summaries[moment{n, g.epoch}] = true, a.Summary()
}

// KeepFigures has a treasury's figures filed from now on.
func (g *Group) KeepFigures(_ context.Context, n uint32) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.keep(n)
	return nil
}

// TreasuryStalls finds none.
func (g *Group) TreasuryStalls(context.Context, uint32) ([]replica.Stall, error) { return nil, nil }

// SummaryAt returns a treasury's figures at any epoch since they were kept.
func (g *Group) SummaryAt(_ context.Context, n uint32, epoch uint64) (treasury.Summary, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s, ok := g.summaries[moment{n, epoch}]
	if !ok {
		return s, request.Errorf(request.CodeUnavailable, "epoch", "this signer has no figures for that epoch")
	}
	return s, nil
}

// Lookup reads records.
func (g *Group) Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error) {
	records, err := g.Await(ctx, refs, request.Unknown)
	for i, r := range records {
		if r.Status == request.Committed {
			records[i].Waiting = "its transaction is being signed"
		}
	}
	return records, err
}

// Await reads records once all have the wanted status.
func (g *Group) Await(ctx context.Context, refs []request.Ref, want request.Status) ([]request.Record, error) {
	for {
		g.mu.Lock()
		var records []request.Record
		for _, ref := range refs {
			r, err := g.treasury.Lookup(ref.Requester, ref.ID)
			must(err)
			g.attach(&r)
			records = append(records, r)
		}
		changed := g.changed
		g.mu.Unlock()
		if !slices.ContainsFunc(records, func(r request.Record) bool { return r.Status < want }) {
			return records, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Follow streams events, with a heartbeat.
func (g *Group) Follow(ctx context.Context, after uint64, f treasury.Filter, s access.Scope, each func([]treasury.Event, uint64, bool) error) error {
	for ctx.Err() == nil {
		g.mu.Lock()
		events, next, err := g.treasury.Events(after, g.treasury.Cursor(), f, perEntry)
		events = slices.DeleteFunc(events, func(e treasury.Event) bool { return !s.ShowsEvent(g.keys, &e) })
		if err == nil {
			err = s.CheckWhole(g.keys)
		}
		if after < g.expired {
			err = request.Errorf(request.CodeCursorExpired, "after", "those events are no longer kept")
		}
		changed, more := g.changed, next < g.treasury.Cursor()
		g.mu.Unlock()
		if err == nil {
			err = each(events, next, false)
		}
		if err != nil {
			return err
		}
		if after = next; more {
			continue
		}
		awaitBeat(ctx, changed)
	}
	return ctx.Err()
}

// awaitBeat returns at the next change, or when a stream's heartbeat is due.
func awaitBeat(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-changed:
	case <-time.After(50 * time.Millisecond):
	case <-ctx.Done():
	}
}

// Reach says that the signers are near each other.
func (g *Group) Reach() time.Duration { return 0 }

// Silent names nobody.
func (g *Group) Silent() order.Set { return 0 }

// LatestOutage implements api.Group.
func (g *Group) LatestOutage() signer.Outage { return signer.Outage{} }

// Milestone returns none.
func (g *Group) Milestone() *receipt.Milestone { return nil }

// Show does nothing, since the group never goes back.
func (g *Group) Show(context.Context, *receipt.Milestone) {}

// Health says that all is well.
func (g *Group) Health() signer.Health {
	g.mu.Lock()
	defer g.mu.Unlock()
	return signer.Health{
		Phase: "ready", Ready: true, Epoch: g.epoch, Summary: g.treasury.Summary(), Overview: g.treasury.Overview(),
		Peers: []signer.PeerHealth{{Name: "signer1", Connected: true}},
	}
}

// Create adds a treasury for each policy.
func (g *Group) Create(policies ...*charter.Policy) {
	g.Change(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(g.keys.Treasuries(), policies)})
}
