// Package plantest drives one treasury with honest signers and a punctual ledger, for tests,
// benchmarks and studies. Time is counted in epochs, and nothing is signed.
package plantest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/past/oldchange"
	"quorate/internal/past/plan"
)

// EpochMillis is how far the signers' clocks move in an epoch.
const EpochMillis = 5

// Payee is a P2WPKH script.
var Payee = append([]byte{0, 20}, make([]byte, 20)...)

// World is a 5-of-7 group around a treasury. It panics on any error.
type World struct {
	*plan.Treasury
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
	// Applied, if set, is shown the world after each epoch.
	Applied func(*World)

	items     []request.Withdrawal
	deposits  []bitcoin.Coin
	approvals []*oldchange.Approval
	committed []uint64 // the number of committed templates after each epoch
	position  uint64
	minted    uint64

	firstLooks map[string]uint64 // by call: the epoch that first left it undecided
}

// Successor is like [New] for a group that begins with a handover file, which the edits must name.
func Successor(kv store.KV, opening iter.Seq[bitcoin.Amount], handover io.Reader, edits ...func(*charter.Charter)) *World {
	w := found(kv, opening, handover, append(edits, func(c *charter.Charter) { c.PlanVersion = cmp.Or(c.PlanVersion, plan.Version) }))
	return w.upgraded(w.Group.Charter.PlanVersion)
}

func (w *World) upgraded(version int) *World {
	w.Speaks = version
	for w.Busy() {
		w.Step()
	}
	return w
}

// Founded is like [New], but applies no epoch, and its signers speak rules 1.
func Founded(kv store.KV, opening iter.Seq[bitcoin.Amount], edits ...func(*charter.Charter)) *World {
	return found(kv, opening, nil, edits)
}

func found(kv store.KV, opening iter.Seq[bitcoin.Amount], handover io.Reader, edits []func(*charter.Charter)) *World {
	w := &World{KV: kv, Speaks: 1, FeeRate: 2, SubmitAfter: 4, ConfirmAfter: 200, committed: []uint64{0}, position: 1, firstLooks: map[string]uint64{}}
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
	digest, err := plan.Digest(coins)
	check(err)
	w.Group = chartertest.New(5, 7, append(edits, func(c *charter.Charter) {
		c.Opening = charter.Opening{Position: w.position, Digest: digest}
	})...)
	check(plan.Found(kv, w.Group.Charter, coins, handover))
	w.Reopen()
	return w
}

// Coins returns n equal amounts.
func Coins(n int, amount bitcoin.Amount) iter.Seq[bitcoin.Amount] {
	return slices.Values(slices.Repeat([]bitcoin.Amount{amount}, n))
}

// Reopen replaces the treasury with the one that KV holds. Flush first.
func (w *World) Reopen() {
	var err error
	w.Treasury, err = plan.Open(w.KV, w.Group.Charter)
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
func (w *World) Deposit(amount bitcoin.Amount) { w.deposits = append(w.deposits, w.mint(amount)) }

// Approve puts an approval in the next epoch.
func (w *World) Approve(a *oldchange.Approval) { w.approvals = append(w.approvals, a) }

// Step applies the next epoch. The answers to its withdrawals, if any, are in Answers[0].
func (w *World) Step() plan.Outcome { return w.Run(w.Next()) }

// Next returns the next epoch's payloads, one for each member. Pass them to [World.Run].
func (w *World) Next() []plan.Input {
	w.Epoch++
	common := plan.Payload{
		Speaks: w.Speaks, Clock: int64(w.Epoch * EpochMillis), FeeRate: w.FeeRate, Vote: w.Vote(), Reports: w.reports(),
	}
	if w.Speaks > 1 && !w.LedgerDown {
		common.View = plan.View{Epoch: w.WantsView(), Head: w.position}
	}
	if due := w.due(w.SubmitAfter); due.From < due.To {
		common.Submitted = []plan.Span{due}
	}
	in := make([]plan.Input, w.Group.Charter.Size())
	for author := range in {
		in[author] = plan.Input{Author: author, Payload: &common}
	}
	first := common
	first.Approvals = w.approvals
	if len(w.items) > 0 {
		first.Batches = []*request.Batch{{Key: [32]byte(w.Group.Requester[32:]), Items: w.items}}
		if epoch, again := w.firstLooks[w.callOf(first.Batches[0])]; again && w.Speaks >= 4 && !w.NewCalls {
			first.MarkSecondLook(0, epoch)
		}
	}
	in[0] = plan.Input{Payload: &first, Answer: true}
	w.items, w.approvals = nil, nil
	return in
}

// Run applies the payloads of [World.Next], which the caller may have changed.
func (w *World) Run(in []plan.Input) plan.Outcome {
	out, err := w.Try(in)
	check(err)
	return out
}

// Try is like [World.Run], but returns an error.
func (w *World) Try(in []plan.Input) (plan.Outcome, error) {
	out, err := w.Apply(w.Epoch, in)
	w.committed = append(w.committed, w.Committed().Templates)
	if len(out.Answers) > 0 && len(in[0].Payload.Batches) > 0 {
		w.noteLook(in[0].Payload.Batches[0], out.Answers[0])
	}
	for n := out.Planned.From; n < out.Planned.To && w.Planned != nil; n++ {
		t, _ := w.Template(n)
		w.Planned(n, t)
	}
	if w.Applied != nil {
		w.Applied(w)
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
		if s := w.Summary(); s.Waiting == 0 && s.InFlight == 0 && s.Position == w.position && !w.Busy() {
			return true
		}
	}
	return false
}

// due returns the templates that were committed this many epochs ago.
func (w *World) due(ago uint64) plan.Span {
	if w.Epoch <= ago {
		return plan.Span{}
	}
	return plan.Span{From: w.committed[w.Epoch-ago-1], To: w.committed[w.Epoch-ago]}
}

func (w *World) reports() (list []plan.Report) {
	if w.LedgerDown {
		return nil
	}
	for due := w.due(w.ConfirmAfter); due.From < due.To; due.From += ledger.MaxEntryEvents {
		w.position++
		spends := plan.Span{From: due.From, To: min(due.To, due.From+ledger.MaxEntryEvents)}
		list = append(list, plan.Report{Position: w.position, Confirmed: []plan.Span{spends}})
	}
	for chunk := range slices.Chunk(w.deposits, ledger.MaxEntryEvents) {
		w.position++
		list = append(list, plan.Report{Position: w.position, Deposits: bitcoin.PackCoins(chunk...)})
	}
	w.deposits = nil
	return list
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
