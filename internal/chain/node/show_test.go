package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const ms = time.Millisecond

// timed is a node with a delay of a second, in a bubble of synctest, and what one follower hears.
type timed struct {
	*Node
	t     *testing.T
	tr    *treasury
	coins []bitcoin.Coin
	began time.Time

	mu     sync.Mutex
	frames []string
}

func runTimed(t *testing.T, disk *memstore.Disk) *timed {
	n, err := start(Config{Delay: time.Second}, disk.State)
	must(t, err)
	r := &timed{Node: n, t: t, tr: newTreasury(t, 1)}
	r.coins = ledger.Minted(r.tr.Script(), "", slices.Repeat([]bitcoin.Amount{testCoin}, 10))
	must(t, n.deposit(t.Context(), &deposit{script: r.tr.Script(), source: protocol.Opening, coins: r.coins}))
	time.Sleep(time.Second)
	r.began = time.Now()
	n.workers.Go(func() { _ = n.follow(n.ctx, n.find(r.tr.Script()), 1, n.callers.share(func() {}), r.hear) })
	t.Cleanup(func() { _ = n.Close() })
	return r
}

func (r *timed) hear(frames []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for in := codec.NewReader(frames); in.Len() > 0; {
		size := in.Take(4)
		u := protocol.ReadUpdate(codec.NewReader(in.Take(int(size[2])<<8 | int(size[3]))))
		text := fmt.Sprintf("%v: %d sighted", time.Since(r.began), len(u.Mempool))
		for _, e := range u.Entries {
			text += fmt.Sprintf(", %d spent and %d deposited", len(e.Spends), len(e.Deposits))
		}
		if len(u.Mempool)+len(u.Entries) > 0 {
			r.frames = append(r.frames, text)
		}
	}
	return nil
}

func (r *timed) until(at time.Duration) {
	time.Sleep(at - time.Since(r.began))
	synctest.Wait()
}

// spend submits a payment at a time, and returns its change.
func (r *timed) spend(at time.Duration, coin bitcoin.Coin) bitcoin.Coin {
	r.until(at)
	template := r.tr.pay(payee, 5000, coin)
	results, err := r.submit(r.t.Context(), r.find(r.tr.Script()), [][]byte{r.tr.sign(template)})
	if err != nil || results[0].Verdict != ledger.Accepted {
		r.t.Fatalf("%+v, %v", results, err)
	}
	return change(template)
}

func (r *timed) mint(at time.Duration) bitcoin.Coin {
	r.until(at)
	coins := ledger.Minted(r.tr.Script(), at.String(), []bitcoin.Amount{testCoin})
	r.workers.Go(func() { _ = r.deposit(r.ctx, &deposit{script: r.tr.Script(), source: protocol.Faucet, coins: coins}) })
	return coins[0]
}

func (r *timed) expect(want ...string) {
	r.t.Helper()
	time.Sleep(3 * time.Second)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.frames, want) {
		r.t.Errorf("heard %q, want %q", r.frames, want)
	}
}

func TestNewsRidesWithABlockThatIsNear(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := runTimed(t, memstore.New())
		r.mint(0) // too long before a spend
		r.mint(60 * ms)
		r.spend(100*ms, r.coins[0])
		r.spend(101*ms, r.coins[1]) // within the block interval
		r.spend(1080*ms, r.coins[2])
		r.spend(1092*ms, r.coins[3])
		r.expect(
			"100ms: 1 sighted", "102ms: 1 sighted",
			"1s: 0 sighted, 0 spent and 1 deposited",
			"1.08s: 1 sighted",
			"1.1s: 1 sighted, 1 spent and 1 deposited", "1.102s: 0 sighted, 1 spent and 0 deposited",
			"2.08s: 0 sighted, 1 spent and 0 deposited", "2.092s: 0 sighted, 1 spent and 0 deposited",
		)
	})
}

func TestALinkOfAChainIsShownAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := runTimed(t, memstore.New())
		r.spend(995*ms, r.spend(0, r.coins[0]))
		r.expect("0s: 1 sighted", "995ms: 1 sighted", "1s: 0 sighted, 1 spent and 0 deposited", "1.995s: 0 sighted, 1 spent and 0 deposited")
	})
}

func TestABlockWaitsForASlowDisk(t *testing.T) {
	for took, want := range map[time.Duration]string{100 * ms: "1s", 400 * ms: "1.25s"} {
		synctest.Test(t, func(t *testing.T) {
			disk := memstore.New()
			disk.Hook = func(op string) error {
				if op == "state.sync" {
					time.Sleep(took)
				}
				return nil
			}
			r := runTimed(t, disk)
			r.spend(0, r.coins[0])
			r.expect("0s: 1 sighted", want+": 0 sighted, 1 spent and 0 deposited")
		})
	}
}

func TestNothingOfAWrittenBlockShowsBeforeItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memstore.New()
		r := runTimed(t, disk)
		neighbour, err := r.hold(newTreasury(t, 2).Script())
		must(t, err)
		a, deposited, transfer := r.find(r.tr.Script()), r.mint(0), r.tr.pay(neighbour.script, 5000, r.coins[0])
		_, err = r.submit(t.Context(), a, [][]byte{r.tr.sign(transfer)})
		must(t, err)

		r.until(999 * ms)
		early, err := r.submit(t.Context(), a, [][]byte{r.tr.sign(r.tr.pay(payee, 5000, deposited))})
		tx, lookErr := r.lookUp(a, transfer.ID())
		must(t, errors.Join(err, lookErr))
		var listed []byte
		must(t, r.listCoins(a, 1, r.callers.share(func() {}), func(frames []byte) error {
			listed = append(listed, frames...)
			return nil
		}))
		head, unspent := a.state().Head, bytes.Equal(listed, protocol.AppendFrame(nil, func(b []byte) []byte { return bitcoin.AppendCoins(b, r.coins) }))
		if early[0].Verdict != ledger.MissingInput || tx.Position != 0 || head != 1 || !unspent || neighbour.state().Head != 0 {
			t.Errorf("%+v, position %d, head %d, all unspent: %t, %+v", early, tx.Position, head, unspent, neighbour.state())
		}

		r.stop(context.Canceled)
		disk.Crash(rand.New(rand.NewPCG(1, 1)))
		again, err := start(r.Config, disk.State)
		must(t, err)
		defer func() { must(t, again.Close()) }()
		if totals := again.find(a.script).state(); totals.Spends != 1 || totals.Head != 2 || time.Since(r.began) < time.Second {
			t.Errorf("after a restart, at %v: %+v", time.Since(r.began), totals)
		}
	})
}

func TestOnlyAHeavyLoadSpacesBlocksOut(t *testing.T) {
	for perSecond, want := range map[int]time.Duration{
		0: DefaultBlockInterval, 2000: DefaultBlockInterval, 10_000: 8 * time.Millisecond, 100_000: maxBusyInterval,
	} {
		var last tip
		for ms := range 2000 {
			last.recent.Add(time.UnixMilli(int64(ms)), rateSpan, perSecond/1000)
		}
		if got := last.interval(DefaultBlockInterval); (got-want).Abs() > want/20 || last.interval(time.Second) != time.Second {
			t.Errorf("%d a second: %v, and not %v", perSecond, got, want)
		}
	}
}
