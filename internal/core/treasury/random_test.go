package treasury_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

const requester = chartertest.RequesterName

var seeds = flag.Int("seeds", 60, "how many random histories to run")

// TestRandomHistories runs random requests, deposits, fee rates, pauses and renamings, with idle
// spells, late signers and as many liars as the group tolerates. Some histories have a volume limit.
// A model judges every step. A twin treasury gets the same
// epochs, but also tries right and wrong guesses of them, and is flushed and reopened at other times. It must
// hold the same bytes.
//
// In the last third of them, operators keep changing how transactions are shared.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(*seeds * 3 / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed, charter.MaxFeeCeiling)
			h.shares = seed >= uint64(*seeds)
			h.run()
		})
	}
}

// The same, where the bound on fees binds: coins are near the cost of spending them, and the rate leaps.
func TestRandomHistoriesWithinTheBoundOnFees(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed, []charter.BasisPoints{0, 0, 0, 150, 5000}[seed%5])
			h.shares, h.coinBits, h.rate = seed%3 == 0, 11+h.rng.IntN(9), 1+bitcoin.Amount(seed%2)
			h.run()
		})
	}
}

func TestRandomHistoriesWithALevelPool(t *testing.T) {
	for seed := range uint64(*seeds / 3) {
		for _, mergeRate := range []bitcoin.Amount{100, 5} { // no history passes the first
			t.Run(fmt.Sprint(seed, " up to ", mergeRate), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed, 0, levelAt(1+int64(seed%20)), func(c *charter.Charter) { c.Policy.MergeFeeRate = mergeRate })
				h.shares = seed%3 == 0
				h.run()
			})
		}
	}
}

func (h *history) run() {
	t := h.T
	for range 300 {
		h.step(false)
	}
	for !h.settled() {
		if h.step(true); h.epoch > 20_000 {
			t.Fatalf("not settled: %+v", h.main.Summary())
		}
	}
	h.compareStores()
	h.model.checkBooks(h.main)
	for _, r := range h.model.order {
		if !r.logged.Final() {
			t.Fatalf("%+v was never paid", r)
		}
	}
	if s := h.main.Summary(); s.Pending != 0 || uint64(h.model.deposits) != s.Totals.Deposits {
		t.Fatalf("%d deposits were logged, and the summary is %+v", h.model.deposits, s)
	}
}

type history struct {
	*testing.T
	rng            *rand.Rand
	group          *chartertest.Group
	model          *model
	main, twin     *treasury.Treasury
	mainKV, twinKV store.KV
	epoch          uint64
	clock          int64 // the true time
	shares         bool

	coinBits, amountBits int // the scale of this history's deposits and withdrawals
	rate                 bitcoin.Amount
	feed                 []treasury.Report
	mempool              []uint64 // in the order of acceptance
	outside              []uint64 // planned, and not yet in the mempool
	signers              []signerView
	batches              []*request.Batch
	approvals            []*charter.Approval
	lastEpoch            []treasury.Input
}

// signerView is how much an honest signer has reported.
type signerView struct {
	entries, mempool int
	batch            *request.Batch // its last, which it orders again now and then
	firstLook        uint64         // the epoch that first had that
}

func newHistory(t *testing.T, seed uint64, maxFee charter.BasisPoints, edits ...func(*charter.Charter)) *history {
	rng := rand.New(rand.NewPCG(seed, 1))
	shape := [][2]int{{5, 7}, {5, 7}, {3, 4}, {7, 10}}[rng.IntN(4)]
	h := &history{
		T: t, rng: rng, signers: make([]signerView, shape[1]),
		mainKV: memstore.New().State, twinKV: memstore.New().State, rate: 2,
		coinBits: 11 + rng.IntN(22), amountBits: 12 + rng.IntN(14),
	}
	h.group = chartertest.New(shape[0], shape[1], func(c *charter.Charter) {
		c.Policy.MaxFee = maxFee
		for _, edit := range edits {
			edit(c)
		}
		if h.oneIn(2) {
			limitTo(h.amount(h.amountBits+10), time.Duration(1+rng.IntN(3))*time.Second)(c)
		}
	})
	h.model = &model{
		firstSeen: map[string]int{},
		t:         t, charter: h.group.Charter, requests: map[string]*modelRequest{},
		coins: map[bitcoin.Outpoint]bitcoin.Amount{}, maker: map[bitcoin.TxID]uint64{},
	}
	for _, kv := range []store.KV{h.mainKV, h.twinKV} {
		h.must(treasury.Found(kv, h.group.Charter, nil, nil))
	}
	h.main, h.twin = h.open(h.mainKV), h.open(h.twinKV)
	return h
}

func (h *history) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *history) open(kv store.KV) *treasury.Treasury {
	tr, err := treasury.Open(kv, h.group.Committee)
	h.must(err)
	return tr
}

func (h *history) oneIn(n int) bool { return h.rng.IntN(n) == 0 }

// amount is spread evenly over the top few powers of two below 2^bits.
func (h *history) amount(bits int) bitcoin.Amount {
	return 1 + bitcoin.Amount(h.rng.Int64N(1<<(bits-h.rng.IntN(6))))
}

func (h *history) settled() bool {
	s := h.main.Summary()
	return s.Waiting == 0 && s.InFlight == 0 && !h.main.Busy() && s.Position == uint64(len(h.feed))
}

// step runs an epoch. When calm, no new work comes, and a pause is lifted.
func (h *history) step(calm bool) {
	h.epoch += 1 + uint64(h.rng.IntN(2))
	h.clock += 10
	if h.oneIn(60) {
		h.clock += h.rng.Int64N(5000)
	}
	h.runLedger(calm)
	var in []treasury.Input
	for _, author := range h.rng.Perm(len(h.signers)) {
		switch {
		case author < h.group.Charter.Liars():
			in = append(in, treasury.Input{Author: author, Payload: h.lie(calm), Answer: true})
		case !h.oneIn(4):
			in = append(in, treasury.Input{Author: author, Payload: h.tell(author, calm), Answer: true})
		}
	}
	h.apply(in)
	h.model.readEvents(h.main, 1+h.rng.IntN(500))
	if h.oneIn(10) {
		h.must(h.twin.Flush(nil))
		if h.oneIn(2) {
			h.twin = h.open(h.twinKV)
		}
	}
	if h.oneIn(60) {
		h.compareStores()
		h.model.checkBooks(h.twin)
	}
}

func (h *history) apply(in []treasury.Input) {
	position := h.main.Position()
	out, err := h.main.Apply(h.epoch, in)
	h.must(err)
	h.foresee(in)
	twinOut, err := h.twin.Apply(h.epoch, in)
	h.must(err)
	if !reflect.DeepEqual(out, twinOut) || h.main.WantsView() != h.twin.WantsView() ||
		h.main.Vote() != h.twin.Vote() || h.main.Summary() != h.twin.Summary() ||
		h.main.Busy() != h.twin.Busy() {
		h.Fatalf("the twins differ at epoch %d:\n%+v\n%+v", h.epoch, h.main.Summary(), h.twin.Summary())
	}
	h.model.now, h.model.head, h.model.after = h.clock, len(h.feed), h.main.Summary()
	h.model.paused, h.model.plan = h.main.Rules().Paused, h.main.Version()
	for _, block := range in {
		for _, batch := range block.Payload.Batches {
			h.model.undecided = nil
			for i, w := range batch.Items {
				h.model.answered(w, out.Answers[0][i])
			}
			out.Answers = out.Answers[1:]
		}
	}
	var confirmed []treasury.Span
	for _, entry := range h.feed[position:h.main.Position()] {
		for c := range entry.Deposits.All() {
			h.model.coins[c.Outpoint] = c.Amount
		}
		for _, s := range entry.Confirmed {
			for n := s.From; n < s.To; n++ {
				confirmed = treasury.AddToSpans(confirmed, n)
			}
		}
	}
	if !slices.Equal(confirmed, out.Confirmed) {
		h.Fatalf("the ledger confirmed %v, and the treasury %v", confirmed, out.Confirmed)
	}
	for n := out.Planned.From; n < out.Planned.To; n++ {
		h.model.planned(h.main, n)
		h.outside = append(h.outside, n)
	}
}

// foresee has the twin try the epoch that the main treasury has just applied, and a wrong guess of it.
// Every other time the right one comes last, so that it is redone, after some reads.
func (h *history) foresee(in []treasury.Input) {
	check := h.epoch%16 == 0
	if check {
		tryUnnoticed(h.T, h.twin, h.epoch, in)
	}
	vote, ok := h.twin.Foresee(h.epoch, in)
	if ok && vote != h.main.Vote() {
		h.Fatalf("epoch %d was foreseen as %v, and led to %v", h.epoch, vote, h.main.Vote())
	}
	guess := slices.Concat(h.lastEpoch, in[len(in)/2:], in[:len(in)/3])
	for i := range guess {
		payload := *guess[i].Payload
		guess[i].Payload = &payload
		payload.Speaks++
	}
	if check {
		tryUnnoticed(h.T, h.twin, h.epoch, guess)
	}
	h.twin.Foresee(h.epoch, guess)
	h.lastEpoch = in
	if h.epoch%2 == 1 {
		h.twin.Foresee(h.epoch, in)
		readAround(h.T, h.twin, int(h.epoch/2))
	}
}

func (h *history) compareStores() {
	h.Helper()
	h.must(h.main.Flush(nil))
	h.must(h.twin.Flush(nil))
	if !reflect.DeepEqual(dump(h.T, h.mainKV), dump(h.T, h.twinKV)) {
		h.Fatalf("the stores differ at epoch %d", h.epoch)
	}
}

func dump(t *testing.T, kv store.KV) map[string]string {
	t.Helper()
	all := map[string]string{}
	if err := kv.Scan(nil, nil, func(key, value []byte) bool { all[string(key)] = string(value); return true }); err != nil {
		t.Fatal(err)
	}
	return all
}

// runLedger accepts and confirms templates out of order. It doesn't wait for ordered votes, as
// signers don't.
func (h *history) runLedger(calm bool) {
	templates := h.model.templates
	h.outside = slices.DeleteFunc(h.outside, func(n uint64) bool {
		orphan := slices.ContainsFunc(templates[n].parents, func(p uint64) bool { return !templates[p].inMempool })
		if templates[n].inMempool = h.oneIn(3) && !orphan; templates[n].inMempool {
			h.mempool = append(h.mempool, n)
		}
		return templates[n].inMempool
	})
	entry, room := treasury.Report{Position: uint64(len(h.feed) + 1)}, 500
	for n, tx := range templates {
		orphan := slices.ContainsFunc(tx.parents, func(p uint64) bool { return !templates[p].confirmed })
		if tx.inMempool && !tx.confirmed && !orphan && room > 0 && h.oneIn(12) {
			tx.confirmed, entry.Confirmed, room = true, treasury.AddToSpans(entry.Confirmed, uint64(n)), room-1
		}
	}
	if !calm && (h.oneIn(40) || len(h.feed) == 0) {
		txid := bitcoin.TxID{byte(h.epoch), byte(h.epoch >> 8)}
		var coins []bitcoin.Coin
		for i := range uint32(1 + h.rng.IntN(max(500>>max((h.coinBits-16)/2, 0), 2))) {
			coins = append(coins, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: txid, Index: i}, Amount: h.amount(h.coinBits)})
		}
		entry.Deposits = bitcoin.PackCoins(coins...)
	}
	if entry.Confirmed != nil || entry.Deposits.Len() > 0 {
		h.feed = append(h.feed, entry)
	}
	if h.oneIn(50) {
		h.rate = 1 + bitcoin.Amount(h.rng.IntN(1<<h.rng.IntN(7)))
	}
}

// tell returns an honest signer's payload.
func (h *history) tell(author int, calm bool) *treasury.Payload {
	p, view := &treasury.Payload{Clock: h.clock, FeeRate: h.rate}, &h.signers[author]
	p.Speaks, p.View = treasury.Version, treasury.View{Epoch: h.main.WantsView(), Head: uint64(len(h.feed))}
	if !h.oneIn(3) {
		p.Vote = h.main.Vote()
	}
	for _, n := range h.mempool[view.mempool:] {
		p.Submitted = treasury.AddToSpans(p.Submitted, n)
	}
	p.Reports = h.feed[max(view.entries-h.rng.IntN(2), 0):]
	if !calm && view.batch != nil && h.oneIn(3) {
		p.Batches = []*request.Batch{view.batch}
		p.MarkSecondLook(0, view.firstLook)
	}
	view.entries, view.mempool = len(h.feed), len(h.mempool)
	if !calm && h.oneIn(4) {
		view.batch, view.firstLook = h.batch(), h.epoch
		p.Batches = append(p.Batches, view.batch)
	}
	if change, ok := h.change(calm); ok {
		a := &charter.Approval{Member: author, Change: change, Expires: time.UnixMilli(h.clock + 4000)}
		p.Approvals, h.approvals = []*charter.Approval{a}, append(h.approvals, a)
	}
	return p
}

// change returns what an honest operator approves, if anything.
func (h *history) change(calm bool) (charter.Change, bool) {
	rules := h.main.Rules()
	change := charter.Change{Action: charter.Pause, Version: rules.Version}
	switch {
	case rules.Paused:
		change.Action = charter.Resume
		return change, h.oneIn(10)
	case h.shares && !calm && h.epoch/25%3 == 0: // all approve the same, for a while
		policy := *rules.Policy
		shareSomehow(rand.New(rand.NewPCG(uint64(h.amountBits), h.epoch/25)), &policy)
		change.Action, change.Policy = charter.SetPolicy, &policy
		return change, policy.ShareUpTo != rules.Policy.ShareUpTo
	case h.oneIn(20):
		policy := *rules.Policy
		policy.Requesters = []charter.Requester{{Name: "renamed", Key: policy.Requesters[0].Key}}
		change.Action, change.Policy = charter.SetPolicy, &policy
		return change, true
	}
	return change, !calm && h.oneIn(200)
}

func (h *history) batch() *request.Batch {
	b := &request.Batch{Key: [32]byte(h.group.Requester[32:])}
	for range 1 + h.rng.IntN(8) {
		w := request.Withdrawal{ID: fmt.Sprint(h.rng.IntN(20_000)), Script: treasurytest.Payee, Amount: 330 + h.amount(h.amountBits)}
		switch spendable := h.main.Summary().Spendable; h.rng.IntN(100) {
		case 0:
			w.Invalid = request.Errorf(request.CodeInvalidAmount, "amount", "dust")
		case 1, 2, 3:
			w.Script = h.group.Charter.Wallet().Script()
		case 4:
			w.Script = append([]byte{0x60, 40}, make([]byte, 40)...)
			w.Amount += 500
		case 6, 7, 8:
			w.Script = []byte{0x51, 2, 0x4e, 0x73}
		case 9, 10, 11: // near what the limit leaves
			w.Amount = max(h.headroom()-h.amount(h.amountBits), 330)
		case 5: // all or much of what is left
			w.Amount = max(spendable>>h.rng.IntN(6), 330)
		}
		b.Items = append(b.Items, w)
	}
	h.batches = append(h.batches, b)
	return b
}

func (h *history) headroom() bitcoin.Amount {
	return h.group.Charter.Policy.VolumeLimit - h.main.Summary().Volume
}

// lie returns anything that decodes, and repeats what others have signed.
func (h *history) lie(calm bool) *treasury.Payload {
	number := func(near int) uint64 {
		return []uint64{0, uint64(h.rng.IntN(near + 3)), uint64(near + h.rng.IntN(3)), h.rng.Uint64(), math.MaxUint64}[h.rng.IntN(5)]
	}
	spans := func() (list []treasury.Span) {
		for range h.rng.IntN(4) {
			list = append(list, treasury.Span{From: number(len(h.model.templates)), To: number(len(h.model.templates))})
		}
		return list
	}
	p := &treasury.Payload{Clock: int64(number(0)), FeeRate: bitcoin.Amount(number(0)), Vote: h.main.Vote(), Submitted: spans()}
	p.Speaks, p.View = treasury.Version, treasury.View{Epoch: number(int(h.epoch) - 1), Head: number(len(h.feed))}
	p.Vote.Hash[0] ^= byte(h.rng.IntN(2))
	// The liars agree on a deposit that never was.
	p.Reports = []treasury.Report{
		{Position: h.main.Position() + 1, Deposits: bitcoin.PackCoins(bitcoin.Coin{Amount: 1e9})},
		{Position: number(len(h.feed)), Confirmed: spans()},
	}
	r := codec.NewReader(p.Append(nil))
	p = treasury.ReadPayload(r, h.group.Charter)
	h.must(r.Close())
	if !calm && len(h.batches) > 0 && h.oneIn(10) {
		p.Batches = []*request.Batch{h.batches[h.rng.IntN(len(h.batches))]}
	}
	if len(h.approvals) > 0 {
		p.Approvals = []*charter.Approval{h.approvals[h.rng.IntN(len(h.approvals))]}
	}
	return p
}
