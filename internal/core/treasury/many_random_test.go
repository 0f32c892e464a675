package treasury_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// A town is a group whose treasuries are created, governed, paid into and out of at random. Its twin gets the same
// epochs, but caches two accounts, and is tried, read, flushed and reopened at random.
type town struct {
	*treasurytest.World
	t    *testing.T
	rng  *rand.Rand
	twin *treasurytest.World
	off  [7]int64 // by how much each member's clock is wrong

	coins map[bitcoin.Outpoint]ownedCoin // unspent
	known map[request.Ref]request.Record // as last seen
	paid  map[uint64]bitcoin.TxID        // by request
	swept int
}

type ownedCoin struct {
	treasury uint32
	amount   bitcoin.Amount
}

var elsewhere = []string{chartertest.New(4, 7).Charter.Address(), chartertest.New(6, 7).Charter.Address()}

func TestEachOfManyTreasuriesKeepsThePromises(t *testing.T) {
	for seed := range uint64(*seeds / 10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &town{
				World: emptyWorld(), twin: emptyWorld(), t: t, rng: rand.New(rand.NewPCG(seed, 38)),
				coins: map[bitcoin.Outpoint]ownedCoin{}, known: map[request.Ref]request.Record{}, paid: map[uint64]bitcoin.TxID{},
			}
			for w.Planned = w.checkTemplate; w.Epoch < 400; w.step() {
				w.govern()
				w.trade()
			}
			w.wrapUp()
		})
	}
}

func (w *town) oneIn(n int) bool { return w.rng.IntN(n) == 0 }

// any favours the newest and the oldest treasury, so that the others sleep for long.
func (w *town) any() uint32 {
	return [...]uint32{0, w.Treasuries() - 1, w.rng.Uint32N(w.Treasuries()), w.rng.Uint32N(w.Treasuries())}[w.rng.IntN(4)]
}

func (w *town) policy() *charter.Policy {
	p := w.Group.Charter.Policy
	if w.oneIn(3) {
		p.VolumeLimit, p.VolumeWindow = 3_000_000, time.Second
	}
	if w.oneIn(3) {
		p.ShareUpTo, p.ShareWait = 5, time.Duration(w.rng.IntN(3))*20*time.Millisecond
	}
	if w.oneIn(6) {
		p.Requesters = keysOf("another")
	}
	p.Addresses = uint32(w.Epoch / 100)
	return &p
}

var anyRelease = charter.Sum{Requests: 1 << 20, Amount: bitcoin.MaxAmount}

func (w *town) govern() {
	n := w.any()
	switch roll := w.rng.IntN(100); {
	case roll < 3 || w.Epoch < 3:
		w.Carry(w.Creation(1+w.rng.IntN(2), w.policy()))
	case roll < 12:
		w.Carry(charter.Change{Action: charter.SetPolicy, Treasury: n, Policy: w.policy(), Releases: anyRelease})
	case roll < 16:
		w.Carry(charter.Change{Action: charter.Pause, Treasury: n})
	case roll < 17:
		w.Carry(charter.Change{Action: charter.Pause, Treasury: charter.Group})
	case roll < 19 && w.Epoch > 200:
		w.Carry(charter.Change{Action: charter.Retire, Treasury: n, Successor: elsewhere[w.rng.IntN(2)]})
	case roll < 50:
		w.Carry(charter.Change{Action: charter.Resume, Treasury: n})
		w.Carry(charter.Change{Action: charter.Resume, Treasury: charter.Group})
	case roll < 54:
		w.FeeRate = bitcoin.Amount(1 + w.rng.IntN(20))
	case roll < 58:
		w.off[w.rng.IntN(7)] = -w.rng.Int64N(3) * 1500
	}
}

func (w *town) trade() {
	n, coins, requests := w.any(), w.rng.IntN(3), w.rng.IntN(5)
	if w.oneIn(60) {
		coins = 700
	}
	for range coins {
		c := w.DepositTo(n, bitcoin.Amount(30_000+w.rng.IntN(9000))<<(6*w.rng.IntN(2)))
		w.coins[c.Outpoint] = ownedCoin{n, c.Amount}
	}
	if w.oneIn(60) {
		requests = 200
	}
	for i := range requests {
		if i < 5 {
			n = w.any()
		}
		id := w.rng.IntN(2000)
		w.Send(request.Withdrawal{Treasury: n, ID: fmt.Sprint(id), Script: treasurytest.Payee, Amount: bitcoin.Amount(5000 + 200*id)})
	}
}

func (w *town) step() {
	in := w.Next()
	for i := range in {
		in[i].Payload = new(*in[i].Payload)
		in[i].Payload.Clock += 10_000 + w.off[i]
	}
	out := w.Run(in)
	for _, answers := range out.Answers {
		for i, a := range answers {
			if asked := in[0].Payload.Batches[0].Items[i]; a.Err == nil && a.Treasury() != asked.Treasury {
				w.t.Fatalf("%+v is answered with %+v", asked, a)
			} else if a.Err == nil {
				w.see(a.Record)
			}
		}
	}
	w.twin.Next()
	w.disturb(in)
	if !reflect.DeepEqual(w.twin.Run(in), out) || w.twin.Vote() != w.Vote() || !reflect.DeepEqual(w.twin.Overview(), w.Overview()) {
		w.t.Fatalf("the twins differ at epoch %d", w.Epoch)
	}
	if w.Epoch%50 == 0 {
		w.audit()
	}
}

func (w *town) disturb(in []treasury.Input) {
	for range w.rng.IntN(5) {
		switch w.twin.CacheAccounts(2); w.rng.IntN(12) {
		case 0:
			restart(w.twin)
		case 1, 2, 3:
			check(w.twin.Flush(nil))
		case 4, 5:
			w.twin.Foresee(w.Epoch, in[w.rng.IntN(4):][:4])
		case 6, 7, 8:
			w.twin.Foresee(w.Epoch, in)
		default:
			if n := w.rng.Uint32N(w.twin.Treasuries()); must(w.twin.Account(n)).Summary().Totals.Deposits > w.twin.Overview().Totals.Deposits {
				w.t.Fatalf("treasury %d has more deposits than the group", n)
			}
		}
	}
}

// see checks that a request keeps its number, and that its status only moves forward.
func (w *town) see(r request.Record) {
	ref := request.Ref{Requester: r.Requester, ID: r.ID}
	if was, known := w.known[ref]; known && (r.Number != was.Number || r.Status < was.Status || was.Status.Final() && r.Status != was.Status) {
		w.t.Fatalf("%+v became %+v", was, r)
	}
	if r.TxID != (bitcoin.TxID{}) && r.TxID != w.paid[r.Number] {
		w.t.Fatalf("%+v was planned in %v", r, w.paid[r.Number])
	}
	w.known[ref] = r
}

// checkTemplate checks that it spends unspent coins of one treasury, and pays only that one's requests, once.
func (w *town) checkTemplate(n uint64, t *bitcoin.Template) {
	for _, c := range t.Inputs {
		if w.coins[c.Outpoint] != (ownedCoin{t.Treasury, c.Amount}) {
			w.t.Fatalf("template %d of treasury %d spends %v, which is %+v", n, t.Treasury, c, w.coins[c.Outpoint])
		}
		delete(w.coins, c.Outpoint)
	}
	for vout, o := range t.Outputs {
		switch r, pays := w.Payment(n, uint32(vout)); {
		case pays && r.Treasury() == t.Treasury && w.paid[r.Number] == bitcoin.TxID{}:
			w.paid[r.Number] = t.ID()
		case !pays && bytes.Equal(o.Script, homeOf(w.World, t.Treasury)):
			w.coins[bitcoin.Outpoint{TxID: t.ID(), Index: uint32(vout)}] = ownedCoin{t.Treasury, o.Amount}
		case !pays && bitcoin.FormatAddress(w.Group.Charter.Network, o.Script) == must(w.Account(t.Treasury)).Rules().Successor:
			w.swept++
		default:
			w.t.Fatalf("template %d of treasury %d has the output %v, for %+v", n, t.Treasury, o, r)
		}
	}
}

// audit compares each treasury's books and list with the model's, and their sum with the group's.
func (w *town) audit() {
	funds, listed, sum := map[uint32]bitcoin.Amount{}, 0, treasury.Overview{}
	for _, c := range w.coins {
		funds[c.treasury] += c.amount
	}
	for n := range w.Treasuries() {
		s := must(w.Account(n)).Summary()
		if other := must(w.twin.Account(n)).Summary(); s != other || s.Available+s.Pending != funds[n] || s.Totals.Deposited-s.Totals.Paid-s.Totals.Fees != funds[n] {
			w.t.Fatalf("at epoch %d, treasury %d has %d, and shows\n%+v\n%+v", w.Epoch, n, funds[n], s, other)
		}
		sum.Waiting, sum.Held, sum.InFlight = sum.Waiting+s.Waiting, sum.Held+s.HeldRequests, sum.InFlight+s.InFlight
		for _, r := range listOf(w.twin, n, request.Unknown) {
			w.see(r)
			listed++
		}
		if open := listOf(w.twin, n, request.Received); uint64(len(open)) != s.Totals.Received {
			w.t.Fatalf("treasury %d lists %d of %d received requests", n, len(open), s.Totals.Received)
		}
	}
	if o := w.Overview(); listed != len(w.known) || o.Waiting != sum.Waiting || o.Held != sum.Held || o.InFlight != sum.InFlight {
		w.t.Fatalf("%d of %d requests are listed, and %+v sums up %+v", listed, len(w.known), o, sum)
	}
	check(errors.Join(w.Flush(nil), w.twin.Flush(nil), w.twin.CheckLines()))
	if !maps.Equal(dump(w.t, w.KV), dump(w.t, w.twin.KV)) {
		w.t.Fatalf("the stores differ at epoch %d", w.Epoch)
	}
}

// wrapUp resumes all, and checks that every request that isn't held is then paid.
func (w *town) wrapUp() {
	for range 10 {
		w.Carry(charter.Change{Action: charter.Resume, Treasury: charter.Group})
		for n := range w.Treasuries() {
			w.Carry(charter.Change{Action: charter.Resume, Treasury: n})
		}
		w.step()
	}
	for o := w.Overview(); o.Waiting+o.InFlight > 0 || w.Busy(); o = w.Overview() {
		if w.step(); w.Epoch > 2000 {
			w.t.Fatalf("the group is stuck at %+v", o)
		}
	}
	w.audit()
	if o := w.Overview(); o.Totals.Received != o.Held || o.Totals.Confirmed != uint64(len(w.paid)) || len(w.paid) < 100 {
		w.t.Errorf("%d requests were paid, and the group shows %+v", len(w.paid), o)
	}
	w.t.Logf("%d sweeps, %+v", w.swept, w.Overview())
}
