package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	plan "quorate/internal/core/treasury"
	"quorate/internal/identity/directory"
)

// send has from pay to with a coin, and returns the confirmed output.
func (r *running) send(t *testing.T, from *treasury, coin bitcoin.Coin, to []byte) bitcoin.Coin {
	t.Helper()
	template := from.pay(to, 50_000, coin)
	r.expect(t, from, ledger.Accepted, from.sign(template))
	_, err := watch(t.Context(), r.client.Watch(from.Script()), 0, func(v *view) bool { return v.confirmed[template.ID()] })
	must(t, err)
	return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: template.ID()}, Amount: 50_000}
}

// spendsOnce waits until the treasury has been given just these coins, and spends them.
func (r *running) spendsOnce(t *testing.T, tr *treasury, coins ...bitcoin.Coin) {
	t.Helper()
	v, err := watch(t.Context(), r.client.Watch(tr.Script()), 0, func(v *view) bool { return v.current && len(deposits(v)) >= len(coins) })
	if got := deposits(v); err != nil || len(got) != len(coins) || slices.ContainsFunc(coins, func(c bitcoin.Coin) bool { return !slices.Contains(got, c) }) {
		t.Fatalf("deposits: %+v, want %+v: %v", got, coins, err)
	}
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coins...)))
}

func madeUp(i int) []byte { return bitcoin.P2WSH(fmt.Append(nil, i)) }

func storedKeys(t *testing.T, kv store.Reader) (keys int) {
	must(t, kv.Scan(nil, nil, func(_, _ []byte) bool { keys++; return true }))
	return keys
}

func TestAnAddressThatWasPaidBeforeAnyoneKnewItCanSpend(t *testing.T) {
	m, rng := newMachine(t), rand.New(rand.NewPCG(1, 1))
	payer, late := newTreasury(t, 1), newTreasury(t, 2)
	m.boot(t, rng, new(directory.Directory))
	coins := m.fund(t, payer, 2)
	first := m.send(t, payer, coins[0], late.Script())
	m.boot(t, rng, new(directory.Directory))
	second := m.send(t, payer, coins[1], late.Script())
	m.expect(t, late, ledger.Accepted, late.sign(late.pay(payee, 5000, first, second))) // the first call that names it
	if totals := m.settle(t, late); totals.Received != 100_000 || totals.Spends != 1 {
		t.Errorf("totals: %+v", totals)
	}
}

func TestCoinsFollowAnAddressToTheNodeThatItJoins(t *testing.T) {
	for name, meanwhile := range map[string]func(*testing.T, *machine, *treasury) []bitcoin.Coin{
		"unknown": func(*testing.T, *machine, *treasury) []bitcoin.Coin { return nil },
		"read at the wrong node": func(t *testing.T, m *machine, tr *treasury) []bitcoin.Coin {
			l := m.client.Watch(tr.Script())
			go func() { _, _ = watch(t.Context(), l, 0, func(*view) bool { return false }) }()
			m.now(t, tr)
			return nil
		},
		"minted to at the wrong node": func(t *testing.T, m *machine, tr *treasury) []bitcoin.Coin { return m.fund(t, tr, 60) },
	} {
		for cut := range int64(6) {
			t.Run(fmt.Sprint(name, " ", cut), func(t *testing.T) {
				t.Parallel()
				rng, one, two := rand.New(rand.NewPCG(1, uint64(cut))), newMachine(t), newMachine(t)
				trs := []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
				before, after := place(t, trs[:1], one.address()), place(t, trs, one.address(), two.address())
				one.boot(t, rng, before)
				two.boot(t, rng, after)
				funds := one.fund(t, trs[0], 2)
				want := []bitcoin.Coin{one.send(t, trs[0], funds[0], trs[1].Script())}
				want = append(want, meanwhile(t, one, trs[1])...)
				must(t, one.UseDirectory(after, one.address()))
				if cut > 0 {
					one.fuse.Store(cut)
					time.Sleep(20 * time.Millisecond)
					one.boot(t, rng, after)
				}
				want = append(want, one.send(t, trs[0], funds[1], trs[1].Script()))
				two.spendsOnce(t, trs[1], want...)
				one.settle(t, trs[0])

				one.boot(t, rng, after)
				one.settle(t, trs[0])
				must(t, one.UseDirectory(before, one.address()))
				if left := one.settle(t, trs[1]); left.Unspent > 0 {
					t.Errorf("the first node still has %+v", left)
				}
			})
		}
	}
}

func TestAMistakeInTheDirectoryMovesNoCoins(t *testing.T) {
	r, other, trs := run(t, Config{}), run(t, Config{}), []*treasury{newTreasury(t, 1)}
	coins := r.fund(t, trs[0], 1)
	d := place(t, trs, r.addr)
	must(t, r.UseDirectory(d, "another name:7400"))
	if r.forward(r.routes.Load(), trs[0].Script()) {
		t.Error("the node sent coins to itself")
	}
	must(t, r.UseDirectory(d, r.addr))
	if err := r.UseDirectory(place(t, trs, other.addr), r.addr); !errors.Is(err, errMisplaced) || r.forward(r.routes.Load(), trs[0].Script()) {
		t.Errorf("a treasury that was placed here was moved away from its coins: %v", err)
	}
	must(t, r.UseDirectory(d, r.addr))
	r.spendsOnce(t, trs[0], coins...)
}

// open has a treasury's charter begin with the coins of one entry.
func open(t *testing.T, tr *directory.Treasury, coins []bitcoin.Coin) {
	digest, err := plan.Digest(func(each func([]bitcoin.Coin) error) error { return each(coins) })
	must(t, err)
	tr.Charter.Opening.Position, tr.Charter.Opening.Digest = 1, digest
}

func TestAPaymentThatWasClaimedEarlyIsNoOpening(t *testing.T) {
	one, two, trs := run(t, Config{}), run(t, Config{}), []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	d, opening := place(t, trs, one.addr, two.addr), two.fund(t, trs[1], 1)
	open(t, d.Treasuries[1], opening)
	topUp := one.send(t, trs[0], one.fund(t, trs[0], 1)[0], trs[1].Script())
	one.now(t, trs[1])
	must(t, errors.Join(two.UseDirectory(d, two.addr), one.UseDirectory(d, one.addr)))
	two.spendsOnce(t, trs[1], opening[0], topUp)
}

func TestOneMisplacedTreasuryHoldsUpNoOther(t *testing.T) {
	one, two := run(t, Config{}), run(t, Config{})
	payer, opened, fresh := newTreasury(t, 1), newTreasury(t, 2), newTreasury(t, 3)
	trs, funds, opening := []*treasury{payer, opened, fresh}, one.fund(t, payer, 3), one.fund(t, opened, 1)
	one.send(t, payer, funds[0], payee)
	wrong := place(t, trs, two.addr, two.addr, two.addr)
	must(t, two.UseDirectory(wrong, two.addr))
	open(t, wrong.Treasuries[1], opening)
	if err := one.UseDirectory(wrong, one.addr); !errors.Is(err, errMisplaced) || one.forward(one.routes.Load(), opened.Script()) {
		t.Errorf("the opening coins were moved: %v", err)
	}
	two.spendsOnce(t, fresh, one.send(t, payer, funds[1], fresh.Script()))
	topUp := one.send(t, payer, funds[2], opened.Script())
	one.settle(t, payer)

	// What the wrong node was paid comes home once the treasury has shown where that is.
	right := place(t, trs, one.addr, one.addr, two.addr)
	must(t, one.UseDirectory(right, one.addr))
	if err := two.UseDirectory(right, two.addr); !errors.Is(err, errMisplaced) {
		t.Errorf("at the wrong node: %v", err)
	}
	one.spendsOnce(t, opened, opening...)
	eventually(t, "the top-up has come", func() bool { return one.find(opened.Script()).state().Received == topUp.Amount })
}

func TestAPaymentWaitsForItsTreasurysOpening(t *testing.T) {
	r, trs := run(t, Config{}), []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	d := place(t, trs, r.addr, r.addr)
	d.Treasuries[1].Charter.Opening.Position = 1
	must(t, r.UseDirectory(d, r.addr))
	early := r.send(t, trs[0], r.fund(t, trs[0], 1)[0], trs[1].Script())
	r.now(t, trs[1])
	opening := r.fund(t, trs[1], 2)
	if r.settle(t, trs[1]); !slices.Equal(r.coins(t, trs[1], 1), opening) {
		t.Errorf("the first entry has %+v", r.coins(t, trs[1], 1))
	}
	r.spendsOnce(t, trs[1], append(opening, early)...)
}

func TestReadsStoreNothing(t *testing.T) {
	disk := memstore.New()
	r := runOn(t, Config{}, disk.State)
	before := storedKeys(t, disk.State)
	for i := range 50 {
		l := r.client.Watch(madeUp(i))
		if _, err := watch(t.Context(), l, uint64(i%2), func(v *view) bool { return v.current }); (err != nil) != (i%2 == 1) {
			t.Fatal(i, err)
		}
		must(t, r.client.Deposit(t.Context(), madeUp(i), protocol.Faucet, nil))
	}
	if after := storedKeys(t, disk.State); after != before {
		t.Errorf("%d keys, from %d", after, before)
	}
}

func TestPayeesTakeBoundedMemory(t *testing.T) {
	const payees = 3 * maxIdleAccounts
	disk, tr := memstore.New(), newTreasury(t, 1)
	r := runOn(t, Config{BlockInterval: time.Nanosecond}, disk.State)
	inMemory := func() int {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.accounts)
	}
	first := r.send(t, tr, r.fund(t, tr, 1)[0], madeUp(0))
	if totals := r.settle(t, tr); inMemory() != 1 || totals.Outbox != 0 {
		t.Errorf("%d accounts for a payee that nobody asked about", inMemory())
	}
	for i := range payees {
		must(t, r.deposit(t.Context(), &deposit{script: madeUp(i), source: protocol.Transfer, coins: []bitcoin.Coin{first}}))
	}
	for range 2 {
		for i := range payees {
			if totals, err := r.totalsOf(madeUp(i)); err != nil || totals.Unspent != first.Amount || inMemory() > 2*maxIdleAccounts {
				t.Fatalf("payee %d, with %d in memory: %+v, %v", i, inMemory(), totals, err)
			}
		}
		r.halt()
		r = runOn(t, Config{}, disk.State)
	}
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: first.TxID, Index: 1}, Amount: testCoin - first.Amount - testFee})))
}

// age gives a halted node's folder an older format, with an empty account such as those had.
func (m *machine) age(t *testing.T, format string) {
	if format == formatWithoutHashes {
		makeOld(t, m.disk)
	}
	var batch store.Batch
	clearSpaces(&batch, outboxSpace, sequenceSpace)
	batch.Set(accountKey(madeUp(0)), protocol.AppendTotals(nil, 100_000, ledger.Totals{}))
	batch.Set([]byte{formatSpace}, []byte(format))
	must(t, errors.Join(m.disk.State.Write(&batch), m.disk.State.Sync()))
}

func TestAnOldFolderDoesNotRepayATreasuryThatLeftTheDirectory(t *testing.T) {
	rng, one, two := rand.New(rand.NewPCG(1, 1)), newMachine(t), newMachine(t)
	trs := []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	d := place(t, trs, one.address(), two.address())
	one.boot(t, rng, d)
	two.boot(t, rng, d)
	two.spendsOnce(t, trs[1], one.send(t, trs[0], one.fund(t, trs[0], 1)[0], trs[1].Script()))
	one.halt()
	one.age(t, formatWithoutPayees)
	one.boot(t, rng, place(t, trs[:1], one.address()))
	if one.settle(t, trs[1]).Unspent > 0 {
		t.Error("both nodes have the payment")
	}

	// Nor if it leaves afterwards, while its node is down.
	two.halt()
	must(t, two.listener.Close())
	must(t, one.UseDirectory(d, one.address()))
	must(t, one.UseDirectory(place(t, trs[:1], one.address()), one.address()))
	time.Sleep(3 * deliveryPause)
	if totals, err := one.client.Totals(t.Context(), trs[1].Script()); err != nil || totals.Unspent > 0 {
		t.Errorf("after it was listed for a moment: %+v, %v", totals, err)
	}
}

func TestAnOldOutboxIsDeliveredWithoutADirectory(t *testing.T) {
	rng, one := rand.New(rand.NewPCG(1, 1)), newMachine(t)
	payer, awaiting := newTreasury(t, 1), newTreasury(t, 2)
	one.boot(t, rng, new(directory.Directory))
	underWay := one.send(t, payer, one.fund(t, payer, 1)[0], awaiting.Script())
	one.settle(t, payer)
	one.halt()
	var batch store.Batch
	key := outboxKey(string(awaiting.Script()), 7)
	key[0] = oldOutboxSpace
	batch.Set(key, bitcoin.AppendCoins(nil, []bitcoin.Coin{underWay}))
	must(t, one.disk.State.Write(&batch))
	one.age(t, formatWithoutPayees)
	one.boot(t, rng, new(directory.Directory))
	one.spendsOnce(t, awaiting, underWay)
}

// Older formats dropped a payment to an unknown address, and could put one in an account at the wrong node.
func TestAnOldFolderGivesBackWhatItLost(t *testing.T) {
	for _, old := range []string{formatWithoutHashes, formatWithoutPayees} {
		rng, one, two := rand.New(rand.NewPCG(1, 1)), newMachine(t), newMachine(t)
		trs := []*treasury{newTreasury(t, 1), newTreasury(t, 2), newTreasury(t, 3), newTreasury(t, 4)}
		payer, dropped, astray, paid := trs[0], trs[1], trs[2], trs[3]
		one.boot(t, rng, new(directory.Directory))
		funds := one.fund(t, payer, 3)
		coins := []bitcoin.Coin{
			one.send(t, payer, funds[0], dropped.Script()), one.send(t, payer, funds[1], astray.Script()), one.send(t, payer, funds[2], paid.Script()),
		}
		one.settle(t, astray)
		one.spendsOnce(t, paid, coins[2])
		one.settle(t, paid)
		one.halt()
		one.age(t, old)

		d := place(t, trs, one.address(), one.address(), two.address(), one.address())
		one.boot(t, rng, d)
		two.boot(t, rng, d)
		one.spendsOnce(t, dropped, coins[0])
		two.spendsOnce(t, astray, coins[1])
		if totals := one.settle(t, paid); totals.Received != coins[2].Amount || one.find(madeUp(0)) != nil {
			t.Errorf("%s: %+v", old, totals)
		}
	}
}
