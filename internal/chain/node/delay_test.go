package node

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const rivalDelay = 30 * time.Millisecond

// bootDelayed starts the machine's node with a delay, after a power cut if it was running.
func (m *machine) bootDelayed(t *testing.T, rng *rand.Rand, trs []*treasury) {
	if m.running != nil {
		m.fuse.Store(0)
		m.halt()
		m.disk.Crash(rng)
	}
	m.fuse.Store(1 << 40)
	n, err := start(Config{Delay: rivalDelay}, m.disk.State)
	must(t, err)
	must(t, n.UseDirectory(place(t, trs, m.address(), m.address()), m.address()))
	must(t, m.listener.SetDeadline(time.Time{}))
	m.running = serveOn(t, n, keptListener{m.listener}, m.address())
}

// followTimed adds a feed's entries to shown until it breaks, and checks that none comes before its time.
func followTimed(ctx context.Context, t *testing.T, l ledger.Ledger, sentAt *sync.Map, shown *[]protocol.Entry) {
	seen := 0
	_, _ = watch(ctx, l, 0, func(v *view) bool {
		for ; seen < len(v.entries); seen++ {
			e := v.entries[seen]
			ids := slices.Clone(e.Spends)
			for _, c := range e.Deposits {
				ids = append(ids, c.TxID)
			}
			for _, id := range ids {
				if at, ok := sentAt.Load(id); ok && time.Since(at.(time.Time)) < rivalDelay {
					t.Errorf("%s is confirmed after %v", id, time.Since(at.(time.Time)))
				}
			}
			if seen == len(*shown) {
				*shown = append(*shown, e)
			} else if !reflect.DeepEqual(e, (*shown)[seen]) {
				t.Errorf("entry %d has changed", e.Position)
			}
		}
		return false
	})
}

// Two chains spend each coin, and race while the power goes: before their block is written, before it is
// shown, or after. Each pays another treasury.
func TestRivalSpendsThroughPowerCutsDuringTheDelay(t *testing.T) {
	const rounds = 25
	rng, m := rand.New(rand.NewPCG(3, 3)), newMachine(t)
	trs := []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	payer := trs[0]
	m.bootDelayed(t, rng, trs)
	var sentAt sync.Map
	var rivals [2][][]byte
	var shown [2][]protocol.Entry
	for _, coin := range m.fund(t, payer, rounds) {
		var following, sending sync.WaitGroup
		for i, tr := range trs {
			following.Go(func() { followTimed(m.ctx, t, m.client.Watch(tr.Script()), &sentAt, &shown[i]) })
		}
		for i := range rivals {
			parent := payer.pay(trs[1].Script(), 5000+bitcoin.Amount(i), coin)
			child := payer.pay(trs[1].Script(), 5000, change(parent))
			rivals[i] = append(rivals[i], payer.sign(parent), payer.sign(child))
			sentAt.Store(parent.ID(), time.Now())
			sentAt.Store(child.ID(), time.Now())
		}
		for _, txs := range rivals {
			sending.Go(func() { _, _ = m.client.Watch(payer.Script()).Submit(m.ctx, txs) })
		}
		sending.Wait()
		time.Sleep(time.Duration(rng.Int64N(int64(2 * rivalDelay))))
		m.fuse.Store(0)
		m.halt()
		following.Wait()
		m.bootDelayed(t, rng, trs)
		for i, tr := range trs {
			if kept := m.now(t, tr).entries; len(kept) < len(shown[i]) {
				t.Fatalf("%d entries were shown, and %d kept", len(shown[i]), len(kept))
			}
		}
	}
	m.submit(t, payer, slices.Concat(rivals[:]...)...)
	paid, got := m.settle(t, payer), m.settle(t, trs[1])
	if paid.Spends != 2*rounds || paid.Coins != rounds || got.Coins != 2*rounds || got.Received != paid.Paid {
		t.Errorf("the payer has %+v, and the payee %+v", paid, got)
	}
}

func TestAFeedTellsItsDelay(t *testing.T) {
	r, tr := run(t, Config{Delay: 150 * time.Second, BlockInterval: time.Second}), newTreasury(t, 1)
	var terms ledger.Terms
	_ = r.client.Watch(tr.Script()).Follow(t.Context(), ledger.Point{}, func(u ledger.Update) error {
		terms = u.Terms
		return errEnough
	})
	if terms != (ledger.Terms{Delay: 151 * time.Second}) {
		t.Errorf("got %+v", terms)
	}
}
