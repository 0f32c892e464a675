// Package treasurytest drives one group's plan with honest signers and a punctual ledger, for tests,
// benchmarks and studies. Time is counted in epochs, and nothing is signed.
package treasurytest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/uptime"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// EpochMillis is how far the signers' clocks move in an epoch.
const EpochMillis = 5

// Payee is a P2WPKH script.
var Payee = append([]byte{0, 20}, make([]byte, 20)...)

// World is a 5-of-7 group around a treasury. It panics on any error.
type World struct {
	*treasury.Treasury
	Group   *chartertest.Group
	KV      store.KV
	Epoch   uint64
	Speaks  int
	FeeRate bitcoin.Amount
	// A template is reported in the mempool, and confirmed, this many epochs after it is committed.
	SubmitAfter, ConfirmAfter uint64
	// While LedgerDown is set, the signers report no entry and give no view.
	LedgerDown bool
	// A batch that is sent again after an undecided answer belongs to its first call, unless NewCalls is set.
	NewCalls bool
	// Planned, if set, is shown each new template.
	Planned func(n uint64, t *bitcoin.Template)
	// Applier, if set, takes the place of the treasury's own Apply. It must call that.
	Applier func(epoch uint64, in []treasury.Input) (treasury.Outcome, error)

	items     []request.Withdrawal
	deposits  []ledger.Deposit // of one coin each
	approvals []*charter.Approval
	committed []uint64 // the number of committed templates after each epoch
	position  uint64
	minted    uint64
	old       *oldPlan // see [Founded]

	firstLooks map[string]uint64 // by call: the epoch that first left it undecided
}

// New founds a treasury in kv with the given opening coins.
func New(kv store.KV, opening iter.Seq[bitcoin.Amount], edits ...func(*charter.Charter)) *World {
	return Speaking(treasury.Version).New(kv, opening, edits...)
}

// OnBitcoin is like [New] for a group on Bitcoin under the latest plan. Its coins are its first deposits.
func OnBitcoin(kv store.KV, coins iter.Seq[bitcoin.Amount]) *World {
	w := New(kv, Coins(0, 0), func(c *charter.Charter) {
		c.PlanVersion, c.Chain = treasury.Version, charter.Chain{StartHash: [32]byte{1}, Confirmations: 6, ClusterCount: 25, ClusterVSize: 101_000}
	})
	for amount := range coins {
		w.Deposit(amount)
	}
	w.Step()
	return w
}

// Successor is like [New] for a group that begins with a handover file, which the edits must name.
func Successor(kv store.KV, opening iter.Seq[bitcoin.Amount], handover io.Reader, edits ...func(*charter.Charter)) *World {
	return Speaking(treasury.Version).Successor(kv, opening, handover, edits...)
}

// Speaking founds groups whose signers say that they know no later plan than this, until [World.Speaks] is raised.
type Speaking int

// New is like [New].
func (s Speaking) New(kv store.KV, opening iter.Seq[bitcoin.Amount], edits ...func(*charter.Charter)) *World {
	return s.found(kv, opening, nil, edits)
}

// Successor is like [Successor].
func (s Speaking) Successor(kv store.KV, opening iter.Seq[bitcoin.Amount], handover io.Reader, edits ...func(*charter.Charter)) *World {
	return s.found(kv, opening, handover, append(edits, func(c *charter.Charter) { c.PlanVersion = cmp.Or(c.PlanVersion, int(s)) }))
}

// Resume goes on with the treasury that another world has left in kv. Its ledger has yet to show the
// templates in flight.
func Resume(kv store.KV, g *chartertest.Group) *World {
	w := newWorld(kv)
	w.Group = g
	w.Reopen()
	w.Epoch, w.position = w.Summary().Epoch, w.Position()
	w.committed, w.minted = make([]uint64, w.Epoch+1), (w.Epoch+1)<<32
	return w
}

func newWorld(kv store.KV) *World {
	return &World{
		KV: kv, Speaks: treasury.Version, FeeRate: 2, SubmitAfter: 4, ConfirmAfter: 200,
		committed: []uint64{0}, position: 1, firstLooks: map[string]uint64{},
	}
}

func (s Speaking) found(kv store.KV, opening iter.Seq[bitcoin.Amount], handover io.Reader, edits []func(*charter.Charter)) *World {
	w := newWorld(kv)
	w.Speaks = int(s)
	coins := w.charter(opening, edits)
	check(treasury.Found(kv, w.Group.Charter, coins, handover))
	w.Reopen()
	w.Step() // for the time and the fee rate
	return w
}

// charter makes the group, and returns its opening coins.
func (w *World) charter(opening iter.Seq[bitcoin.Amount], edits []func(*charter.Charter)) treasury.Coins {
	coins := func(each func([]bitcoin.Coin) error) error {
		w.minted = 0
		var chunk []bitcoin.Coin
		for amount := range opening {
			if chunk = append(chunk, w.mint(amount)); len(chunk) == ledger.MaxEntryEvents {
				if err := each(chunk); err != nil {
					return err
				}
				chunk = chunk[:0]
			}
		}
		return each(chunk)
	}
	digest, err := treasury.Digest(coins)
	check(err)
	w.Group = chartertest.New(5, 7, append(edits, func(c *charter.Charter) {
		if c.Opening = (charter.Opening{Position: w.position, Digest: digest}); c.OnBitcoin() {
			c.Opening, w.position, coins = charter.Opening{}, 0, nil
		}
	})...)
	return coins
}

// Coins returns n equal amounts.
func Coins(n int, amount bitcoin.Amount) iter.Seq[bitcoin.Amount] {
	return slices.Values(slices.Repeat([]bitcoin.Amount{amount}, n))
}

// Reopen replaces the treasury with the one that KV holds. Flush first.
func (w *World) Reopen() {
	var err error
	w.Treasury, err = treasury.Open(w.KV, w.Group.Committee)
	check(err)
}

// mint gives each coin its own txid, as real deposits have.
func (w *World) mint(amount bitcoin.Amount) bitcoin.Coin {
	w.minted++
	txid := sha256.Sum256(binary.BigEndian.AppendUint64(make([]byte, 0, 8), w.minted))
	return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: txid}, Amount: amount}
}

// Withdraw puts a withdrawal to [Payee] in the next epoch.
func (w *World) Withdraw(id string, amount bitcoin.Amount) {
	w.Send(request.Withdrawal{ID: id, Script: Payee, Amount: amount})
}

// Send puts a withdrawal in the next epoch.
func (w *World) Send(item request.Withdrawal) { w.items = append(w.items, item) }

// Deposit confirms a coin in the next epoch.
func (w *World) Deposit(amount bitcoin.Amount) { w.DepositTo(0, amount) }

// DepositTo is [World.Deposit] for any treasury.
func (w *World) DepositTo(n uint32, amount bitcoin.Amount) bitcoin.Coin {
	c := w.mint(amount)
	home := bitcoin.Place{}.In(w.Group.Committee.Wallet().Number())
	w.Deliver(ledger.Deposit{Treasury: n, Index: home.Index, Coins: []bitcoin.Coin{c}})
	return c
}

// Deliver has the ledger report a coin as a deposit to a treasury.
func (w *World) Deliver(d ledger.Deposit) { w.deposits = append(w.deposits, d) }

// Carry puts a quorum's approvals of a change in the next epoch, for the version in force.
func (w *World) Carry(change charter.Change) {
	if change.Version = w.GroupRules().Version; change.Treasury != charter.Group {
		_, change.Version, _ = w.PolicyOf(change.Treasury)
	}
	change = w.Inform(change)
	for member := range w.Group.Charter.Quorum() {
		w.Approve(&charter.Approval{Member: member, Change: change, Expires: w.Time().Add(time.Hour)})
	}
}

// Inform marks a change of policy as [charter.Change.Informed], unless the signers know only plan 5.
func (w *World) Inform(change charter.Change) charter.Change {
	change.Informed = change.Action == charter.SetPolicy && w.Speaks >= 6
	return change
}

// Creation returns the change that adds n treasuries with one policy.
func (w *World) Creation(n int, p *charter.Policy) charter.Change {
	creates := charter.NewCreation(w.Treasuries(), slices.Repeat([]*charter.Policy{p}, n))
	return charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: creates}
}

// Create steps until it has added n treasuries with one policy.
func (w *World) Create(n int, p *charter.Policy) {
	for ; n > 0; n -= charter.MaxCreated {
		w.Carry(w.Creation(min(n, charter.MaxCreated), p))
		w.Step()
		w.Step()
	}
}

// BlockDue is [treasury.Treasury.AwaitsClock] for a member whose clock is right.
func (w *World) BlockDue(member int) (at time.Time, awaited bool) {
	return w.Alarm(member).Due(w.Time(), uptime.Reading{})
}

// Approve puts an approval in the next epoch.
func (w *World) Approve(a *charter.Approval) { w.approvals = append(w.approvals, a) }

// Step applies the next epoch. The answers to its withdrawals, if any, are in Answers[0].
func (w *World) Step() treasury.Outcome { return w.Run(w.Next()) }

// Next returns the next epoch's payloads, one for each member. Pass them to [World.Run].
func (w *World) Next() []treasury.Input {
	w.Epoch++
	common := treasury.Payload{
		Speaks: w.Speaks, Clock: int64(w.Epoch * EpochMillis), FeeRate: w.FeeRate, Vote: w.Vote(), Reports: w.reports(),
	}
	if !w.LedgerDown {
		common.View = treasury.View{Epoch: w.WantsView(), Head: w.position}
	}
	if due := w.due(w.SubmitAfter); due.From < due.To {
		common.Submitted = []treasury.Span{due}
	}
	in := make([]treasury.Input, w.Group.Charter.Size())
	for author := range in {
		in[author] = treasury.Input{Author: author, Payload: &common}
	}
	first := common
	first.Approvals = w.approvals
	if len(w.items) > 0 {
		first.Batches = []*request.Batch{{Key: [32]byte(w.Group.Requester[32:]), Items: w.items}}
		if epoch, again := w.firstLooks[w.callOf(first.Batches[0])]; again && !w.NewCalls {
			first.MarkSecondLook(0, epoch)
		}
	}
	in[0] = treasury.Input{Payload: &first, Answer: true}
	w.items, w.approvals = nil, nil
	return in
}

// Run applies the payloads of [World.Next], which the caller may have changed.
func (w *World) Run(in []treasury.Input) treasury.Outcome {
	out, err := w.Try(in)
	check(err)
	return out
}

// Try is like [World.Run], but returns an error.
func (w *World) Try(in []treasury.Input) (treasury.Outcome, error) {
	out, err := w.apply(in)
	w.committed = append(w.committed, w.Committed().Templates)
	if len(out.Answers) > 0 && len(in[0].Payload.Batches) > 0 {
		w.noteLook(in[0].Payload.Batches[0], out.Answers[0])
	}
	for n := out.Planned.From; n < out.Planned.To && w.Planned != nil; n++ {
		t, _ := w.Template(n)
		w.Planned(n, t)
	}
	return out, err
}

// callOf names a batch by its content. That is slow, so it returns "" while no call is open.
func (w *World) callOf(b *request.Batch) string {
	if len(w.firstLooks) == 0 {
		return ""
	}
	return fmt.Sprint(b.Key, b.Items)
}

func (w *World) noteLook(b *request.Batch, answers []request.Answer) {
	if !slices.ContainsFunc(answers, func(a request.Answer) bool { return a.Err != nil && a.Err.Code == request.CodeUndecided }) {
		delete(w.firstLooks, w.callOf(b))
		return
	}
	call := fmt.Sprint(b.Key, b.Items)
	w.firstLooks[call] = cmp.Or(w.firstLooks[call], w.Epoch)
}

// Settle steps until nothing is waiting or in flight, or limit epochs have passed.
func (w *World) Settle(limit int) bool {
	for range limit {
		w.Step()
		if s := w.Overview(); s.Waiting == 0 && s.InFlight == 0 && w.Position() == w.position && !w.Busy() {
			return true
		}
	}
	return false
}

// due returns the templates that were committed this many epochs ago.
func (w *World) due(ago uint64) treasury.Span {
	if w.Epoch <= ago {
		return treasury.Span{}
	}
	return treasury.Span{From: w.committed[w.Epoch-ago-1], To: w.committed[w.Epoch-ago]}
}

func (w *World) reports() (list []treasury.Report) {
	if w.LedgerDown {
		return nil
	}
	for due := w.due(w.ConfirmAfter); due.From < due.To; due.From += ledger.MaxEntryEvents {
		w.position++
		spends := treasury.Span{From: due.From, To: min(due.To, due.From+ledger.MaxEntryEvents)}
		list = append(list, treasury.Report{Position: w.position, Confirmed: []treasury.Span{spends}})
	}
	for chunk := range slices.Chunk(w.deposits, ledger.MaxEntryEvents) {
		w.position++
		list = append(list, treasury.Report{Position: w.position})
		list[len(list)-1].SetDeposits(chunk)
	}
	w.deposits = nil
	return list
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
