package treasury_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

var hoard = flag.Int("hoard", 100_000, "how many of each kind of thing TestNothingGrowsWithoutABound stores")

// A kindOfThing is something that a group stores.
type kindOfThing struct {
	// found returns the group, if it needs more than some coins.
	found func(t *testing.T) *treasurytest.World
	// add stores the things with these ids, which are 1,000 at most.
	add func(w *treasurytest.World, ids []string)
	// count returns how many there are.
	count func(w *treasurytest.World) uint64
}

func itemsFor(ids []string, item func(id string) request.Withdrawal) (items []request.Withdrawal) {
	for _, id := range ids {
		items = append(items, item(id))
	}
	return items
}

func sendEach(w *treasurytest.World, label string, ids []string, item func(id string) request.Withdrawal) {
	for items := itemsFor(ids, item); len(items) > 0; {
		answers, sent := batchAs(w, label, items...), items
		items = nil
		for i, a := range answers {
			if undecided(a) {
				items = append(items, sent[i])
			}
		}
	}
}

func askForEach(w *treasurytest.World, ids []string, amount bitcoin.Amount) {
	sendEach(w, requester, ids, func(id string) request.Withdrawal { return payout(id, amount) })
}

func depositEach(w *treasurytest.World, ids []string, amount bitcoin.Amount) (coins []bitcoin.Coin) {
	for range ids {
		coins = append(coins, w.DepositTo(0, amount))
	}
	w.Step()
	return coins
}

func payEach(w *treasurytest.World, ids []string) {
	depositEach(w, ids, 1e6)
	askForEach(w, ids, 9000)
}

func voteThrough(w *treasurytest.World, change charter.Change) {
	w.Carry(change)
	w.Step()
	w.Step()
}

func confirmed(w *treasurytest.World) uint64 { return w.Overview().Totals.Confirmed }
func refused(w *treasurytest.World) uint64   { return w.Overview().Totals.Refused }

func groupWith(edits ...func(*charter.Charter)) func(*testing.T) *treasurytest.World {
	return func(*testing.T) *treasurytest.World {
		return treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6), append(edits, latestPlan)...)
	}
}

var kindsOfThing = map[string]kindOfThing{
	"deposits": {
		add:   func(w *treasurytest.World, ids []string) { depositEach(w, ids, 1e6) },
		count: func(w *treasurytest.World) uint64 { return w.Overview().Totals.Deposits },
	},
	"payments": {add: payEach, count: confirmed},
	"payments on Bitcoin": {
		found: func(*testing.T) *treasurytest.World {
			return treasurytest.OnBitcoin(memstore.New().State, treasurytest.Coins(0, 0))
		},
		add: payEach, count: confirmed,
	},
	"uncredited payments": {
		found: func(t *testing.T) *treasurytest.World {
			c := newCloser(t, treasury.Version, 1)
			c.close(0)
			return c.World
		},
		add: func(w *treasurytest.World, ids []string) {
			for _, id := range ids {
				w.Deliver(ledger.Deposit{Coins: []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: sha256.Sum256([]byte(id))}, Amount: 1e6}}})
			}
			w.Step()
		},
		count: func(w *treasurytest.World) uint64 { return w.Overview().Closed.Uncredited.Coins },
	},
	"payments under limits": {
		found: groupWith(func(c *charter.Charter) {
			c.Policy.VolumeLimit, c.Policy.VolumeWindow, c.Policy.Requesters[0].Limits.VolumeLimit = 1e14, time.Second, 1e14
		}),
		add: payEach, count: confirmed,
	},
	"refusals": {add: func(w *treasurytest.World, ids []string) { askForEach(w, ids, 1e12) }, count: refused},
	"barred ids": {
		add: func(w *treasurytest.World, ids []string) {
			sendEach(w, requester, ids, func(id string) request.Withdrawal { return request.Withdrawal{ID: id, Cancel: true} })
		},
		count: refused,
	},
	"rejections": {
		found: groupWith(reviewing(0)),
		add: func(w *treasurytest.World, ids []string) {
			askForEach(w, ids, 20_000)
			sendEach(w, "ann", ids, func(id string) request.Withdrawal { return rejection(id, 20_000, "no") })
		},
		count: refused,
	},
	"held requests": {
		found: groupWith(func(c *charter.Charter) {
			reviewing(0)(c)
			c.Policy.VolumeWindow, c.Policy.Requesters[0].Limits.VolumeLimit = 24*time.Hour, 30_000
		}),
		add: func(w *treasurytest.World, ids []string) {
			askForEach(w, ids, 20_000)
			for _, approver := range []string{"ann", "bob"} {
				sendEach(w, approver, ids, func(id string) request.Withdrawal { return approval(id, 20_000) })
			}
		},
		count: func(w *treasurytest.World) uint64 { return w.Overview().Held + confirmed(w) },
	},
	"frozen deposits": {
		found: groupWith(screensDeposits),
		add:   func(w *treasurytest.World, ids []string) { depositEach(w, ids, 1e6) },
		count: func(w *treasurytest.World) uint64 { return w.Overview().Frozen },
	},
	"released deposits": {
		found: groupWith(screensDeposits),
		add: func(w *treasurytest.World, ids []string) {
			var items []request.Withdrawal
			for _, c := range depositEach(w, ids, 1e6) {
				items = append(items, request.Withdrawal{ID: c.Text(), Release: true})
			}
			w.Settle(100)
			batchAs(w, "ann", items...)
		},
		count: func(w *treasurytest.World) uint64 { return w.Overview().Totals.Deposits },
	},
	"returned deposits": {
		found: groupWith(screensDeposits),
		add: func(w *treasurytest.World, ids []string) {
			coins := depositEach(w, ids, 1e6)
			w.Settle(100)
			for _, c := range coins {
				voteThrough(w, sendingBack(c, coldScript))
			}
		},
		count: func(w *treasurytest.World) uint64 { return w.Overview().Screened - w.Overview().Frozen },
	},
	"policies that remove a reader": {
		add: func(w *treasurytest.World, ids []string) {
			for _, id := range ids {
				p := *w.Policy()
				p.Readers = []charter.Reader{{Name: "auditor", Key: publicOf(id)}}
				voteThrough(w, charter.Change{Action: charter.SetPolicy, Policy: &p})
			}
		},
		count: func(w *treasurytest.World) uint64 { return w.RulesVersion() },
	},
	"pauses and resumes of the group": {
		add: func(w *treasurytest.World, ids []string) {
			for i := range ids {
				voteThrough(w, charter.Change{Action: []charter.Action{charter.Pause, charter.Resume}[i%2], Treasury: charter.Group})
			}
		},
		count: func(w *treasurytest.World) uint64 { return w.GroupRules().Version },
	},
	"treasuries that have screened, and paid": {
		found: groupWith(screensDeposits),
		add: func(w *treasurytest.World, ids []string) {
			first := w.Treasuries()
			w.Create(len(ids), w.Policy())
			var releases, payouts []request.Withdrawal
			for i, id := range ids {
				n := first + uint32(i)
				w.DepositTo(n, 1e6)
				releases = append(releases, request.Withdrawal{Treasury: n, ID: w.DepositTo(n, 1e6).Text(), Release: true})
				payouts = append(payouts, request.Withdrawal{Treasury: n, ID: id, Script: treasurytest.Payee, Amount: 9000})
			}
			w.Settle(100)
			batchAs(w, "ann", releases...)
			w.Settle(100)
			batchAs(w, requester, payouts...)
		},
		count: confirmed,
	},
}

// meter counts the pages that are read from a store and written to it.
type meter struct {
	store.KV
	pages int
}

func (m *meter) Get(key []byte) ([]byte, error) {
	m.pages++
	return m.KV.Get(key)
}

func (m *meter) Scan(from, to []byte, each func(key, value []byte) bool) error {
	return m.KV.Scan(from, to, func(key, value []byte) bool {
		m.pages++
		return each(key, value)
	})
}

func (m *meter) Write(b *store.Batch) error {
	for range b.Ops() {
		m.pages++
	}
	return m.KV.Write(b)
}

// The bounds on an epoch and on memory are the same for any number of things. The manifest has an entry for each segment,
// and only its branches cost something at each checkpoint.
func TestNothingGrowsWithoutABound(t *testing.T) {
	const epochPages, idlePages, memory = 20_000, 50, 160 << 20
	for name, kind := range kindsOfThing {
		t.Run(name, func(t *testing.T) {
			if kind.found == nil {
				kind.found = groupWith()
			}
			w := kind.found(t)
			disk := &meter{KV: w.KV}
			w.KV, w.ConfirmAfter = disk, 10
			restart(w)
			most := 0
			w.Applier = func(epoch uint64, in []treasury.Input) (treasury.Outcome, error) {
				disk.pages = 0
				out, err := w.Apply(epoch, in)
				check(errors.Join(w.Flush(nil), disk.Sync()))
				most = max(most, disk.pages)
				return out, err
			}
			ids := make([]string, *hoard)
			for i := range ids {
				ids[i] = fmt.Sprint(i)
			}
			for some := range slices.Chunk(ids, 1000) {
				kind.add(w, some)
			}
			require.True(t, w.Settle(10_000))
			require.EqualValues(t, *hoard, kind.count(w))
			check(w.Flush(nil))

			busiest, held := most, liveHeap()
			w.Treasury = nil
			held -= liveHeap()
			disk.pages = 0
			w.Reopen()
			w.DepositTo(0, 1e6)
			w.Step()
			check(w.Flush(nil))
			idle := disk.pages
			branches, segments := manifestOf(disk.KV)
			t.Logf("%d branches, %d segments, %d KiB, %d pages in the busiest epoch, %d for a start and a deposit", branches, segments, held>>10, busiest, idle)
			require.Less(t, branches, 100+*hoard/2000)
			require.Less(t, segments, 200+*hoard/3)
			require.Less(t, held, memory)
			require.Less(t, busiest, epochPages)
			require.Less(t, idle, idlePages)
		})
	}
}
