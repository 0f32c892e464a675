package treasury_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

const testChildBudget, testClusterVSize = 3_000_000, 54_000

func onBitcoin(clusterCount uint32, edit func(*charter.Policy)) *treasurytest.World {
	return treasurytest.New(memstore.New().State, treasurytest.Coins(0, 0), func(c *charter.Charter) {
		c.PlanVersion = treasury.Version
		c.Chain = charter.Chain{StartHash: [32]byte{1}, Confirmations: 6, ClusterCount: clusterCount, ClusterVSize: testClusterVSize}
		c.Policy.SetChildBudget(testChildBudget)
		edit(&c.Policy)
	})
}

// relayModel judges templates by their bytes alone. Those before a number are mined.
type relayModel struct {
	*treasurytest.World
	mined     uint64
	numbers   map[bitcoin.TxID]uint64
	clusters  []*[]*bitcoin.Template // by template; right until a block is undone
	childFees bitcoin.Amount
	largest   int // cluster, in vbytes
}

func watchRelay(t *testing.T, w *treasurytest.World, reorganises bool) *relayModel {
	m := &relayModel{World: w, numbers: map[bitcoin.TxID]uint64{}}
	c := w.Group.Charter
	w.Planned = func(n uint64, tx *bitcoin.Template) {
		cluster, size, fee := new([]*bitcoin.Template), 0, -tx.Outputs[0].Amount
		for i, in := range tx.Inputs {
			if parent, own := m.numbers[in.TxID]; own && parent >= m.mined && !w.Confirmed(parent) {
				if cluster = m.clusters[parent]; i > 0 {
					t.Fatalf("template %d joins clusters", n)
				}
			}
			fee += in.Amount
		}
		if len(*cluster) > 0 && len(tx.Outputs) == 1 {
			m.childFees += fee
		}
		*cluster, m.numbers[tx.ID()], m.clusters = append(*cluster, new(*tx)), n, append(m.clusters, cluster)
		for _, each := range *cluster {
			size += c.Wallet().VSize(len(each.Inputs), each.Outputs)
		}
		if m.largest = max(m.largest, size); !reorganises && (len(*cluster) > int(c.Chain.ClusterCount) || size > testClusterVSize) {
			t.Fatalf("template %d is in a cluster of %d, with %d vbytes", n, len(*cluster), size)
		}
		if m.childFees > testChildBudget || !tx.Outputs[len(tx.Outputs)-1].Pays(c.Wallet().Script()) {
			t.Fatalf("template %d has no change, or children have cost %d", n, m.childFees)
		}
	}
	return m
}

// Funds are short, so children and second outputs of change compete with admitted requests. The twin has trials
// and restarts, and two members lie about blocks.
func TestRandomHistoriesOnBitcoin(t *testing.T) {
	var childFees bitcoin.Amount
	for seed := range uint64(*seeds / 4) {
		childFees += playOnBitcoin(t, seed, stirOnBitcoin)
	}
	if childFees == 0 {
		t.Error("no history had a child")
	}
}

func playOnBitcoin(t *testing.T, seed uint64, stir func(*treasurytest.World, *rand.Rand)) bitcoin.Amount {
	edit := func(p *charter.Policy) {
		if p.ShareUpTo = []int{0, 0, 7}[seed%3]; seed%5 == 0 {
			p.VolumeLimit, p.VolumeWindow = 30_000_000, time.Hour
		}
	}
	rng, count := rand.New(rand.NewPCG(seed, 0)), []uint32{2, 6, 25, 64}[seed/2%4]
	w, twin := onBitcoin(count, edit), onBitcoin(count, edit)
	m, tip := watchRelay(t, w, seed%2 == 1), uint64(100)
	for w.ConfirmAfter = 120; w.Epoch < 400 || w.Summary().Waiting > 0; {
		if w.Epoch < 400 {
			stir(w, rng)
		} else if w.Epoch > 4000 {
			t.Fatalf("seed %d: %+v", seed, w.Summary())
		}
		in := w.Next()
		due := w.Epoch%100 == 0 // so that nothing confirms before it is mined
		if twin.Next(); due || rng.IntN(12) == 0 {
			if tip++; due || rng.IntN(3) == 0 {
				m.mined = uint64(len(m.clusters))
			} else if seed%2 == 1 && rng.IntN(3) == 0 {
				m.mined = rng.Uint64N(m.mined + 1)
			}
			tellBlocks(in, tip, m.mined, rng)
		}
		if rng.IntN(5) == 0 {
			twin.Foresee(w.Epoch, in[rng.IntN(3):])
		} else if rng.IntN(10) == 0 {
			check(twin.Flush(nil))
			twin.Reopen()
		}
		if !reflect.DeepEqual(w.Run(in), twin.Run(in)) || twin.Vote() != w.Vote() || twin.Summary() != w.Summary() || w.Horizon() > tip {
			t.Fatalf("seed %d: the twins differ at epoch %d, or liars have raised the horizon", seed, w.Epoch)
		}
	}
	check(errors.Join(w.Flush(nil), twin.Flush(nil), w.CheckLines()))
	if s := w.Summary().Totals; !maps.Equal(dump(t, w.KV), dump(t, twin.KV)) || seed%5 == 0 && s.Paid+s.Fees-m.childFees > w.Policy().VolumeLimit {
		t.Fatalf("seed %d: the stores differ, or too much left: %+v", seed, s)
	}
	return m.childFees
}

func stirOnBitcoin(w *treasurytest.World, rng *rand.Rand) {
	amount := func() bitcoin.Amount { return bitcoin.Amount(1000 + rng.Int64N(1000<<rng.IntN(16))) }
	switch rng.IntN(30) {
	case 0:
		w.Deposit(8 * amount())
	case 1:
		w.FeeRate = []bitcoin.Amount{2, 2, 20, 200}[rng.IntN(4)]
	case 2:
		w.Withdraw(fmt.Sprint(w.Epoch), max(w.Summary().Spendable/bitcoin.Amount(1+rng.IntN(3)), 1000))
	case 3, 4, 5, 6:
		for i := range 1 << rng.IntN(6) {
			w.Withdraw(fmt.Sprint(w.Epoch, "-", i), 1000+amount()/32)
		}
	}
}

func tellBlocks(in []treasury.Input, tip, mined uint64, rng *rand.Rand) {
	for i := range in {
		in[i].Payload = new(*in[i].Payload)
		b := &treasury.Blocks{Tip: tip, Searched: true, Mined: []treasury.Span{{To: mined}}[:min(mined, 1)]}
		if in[i].Payload.Blocks = b; i >= 5 {
			b.Tip, b.Mined = rng.Uint64(), []treasury.Span{{From: rng.Uint64N(50), To: 60}, {From: rng.Uint64N(200), To: 1 << 60}}
		}
	}
}

func TestSharedPaymentsFillAClusterBySize(t *testing.T) {
	w := onBitcoin(64, func(p *charter.Policy) { p.ShareUpTo = charter.MaxShare })
	m := watchRelay(t, w, false)
	w.Deposit(1e10)
	for epoch := range 60 {
		for i := 0; i < charter.MaxShare && epoch%10 == 2; i++ {
			w.Withdraw(fmt.Sprint(epoch, "-", i), 100_000)
		}
		w.Step()
	}
	if waiting := w.Summary().Waiting; waiting != 3*charter.MaxShare {
		t.Errorf("%d requests wait, beside a cluster of %d vbytes", waiting, m.largest)
	}
}

func TestAStreamThatOutnumbersTheCoinsWaitsForNoBlock(t *testing.T) {
	w := onBitcoin(charter.DefaultClusterCount, func(*charter.Policy) {})
	watchRelay(t, w, false)
	for range 410 {
		w.Deposit(1e7)
	}
	for w.ConfirmAfter = 1e6; w.Epoch < 1500; w.Step() {
		w.Withdraw(fmt.Sprint(w.Epoch), 100_000)
	}
	if waiting := w.Summary().Waiting; waiting > 0 {
		t.Errorf("%d requests wait", waiting)
	}
}

func TestARangeKeepsTheHorizonThatItBeganAt(t *testing.T) {
	w := onBitcoin(charter.DefaultClusterCount, func(*charter.Policy) {})
	for i := range uint32(2) {
		in, wider := w.Next(), *w.Policy()
		tellBlocks(in, uint64(100+i), 0, rand.New(rand.NewPCG(0, 0)))
		w.Run(in)
		wider.Addresses = 5 + i
		carry(w, charter.Change{Action: charter.SetPolicy, Policy: &wider})
	}
	restart(w)
	if got := must(w.Ranges(0)); len(got) != 2 || got[0].From != 96 || got[1].From != 97 {
		t.Errorf("the ranges are %+v", got)
	}
}
