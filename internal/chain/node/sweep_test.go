package node

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// unsigned judges transactions without their signatures, which would take too long to make.
func (r *running) unsigned(a *account, templates []*bitcoin.Template) ([]ledger.Result, error) {
	results, candidates := make([]ledger.Result, len(templates)), make([]candidate, len(templates))
	for i, template := range templates {
		candidates[i] = candidate{spend: new(spend), result: &results[i]}
		r.inspect(a, &candidates[i], template.AppendUnsigned(nil))
	}
	r.recall(a, r.resolve(a, candidates), candidates)
	r.admit(a, candidates)
	return results, nil
}

// traffic makes random payments and deposits, and knows which coins they leave.
type traffic struct {
	*treasury
	rng   *rand.Rand
	pool  []bitcoin.Coin
	steps []step
}

type step struct {
	deposit []bitcoin.Coin
	spends  []*bitcoin.Template
}

func (m *traffic) next(spends int) step {
	var s step
	for range spends {
		inputs := make([]bitcoin.Coin, 1+m.rng.IntN(8)/7)
		for i := range inputs {
			j := m.rng.IntN(len(m.pool))
			inputs[i], m.pool[j], m.pool = m.pool[j], m.pool[len(m.pool)-1], m.pool[:len(m.pool)-1]
		}
		template := m.pay(payee, 1000, inputs...)
		if m.rng.IntN(10) == 0 { // no change
			template.Outputs = template.Outputs[:1]
		} else {
			m.pool = append(m.pool, change(template))
		}
		s.spends = append(s.spends, template)
	}
	for len(m.pool)+len(s.deposit) < 10_000 {
		id := bitcoin.TxID{byte(m.rng.IntN(4))} // these share their short keys
		binary.BigEndian.PutUint64(id[24:], m.rng.Uint64())
		for i := range []int{1, 1, 3, 50, 50, 1200}[m.rng.IntN(6)] {
			s.deposit = append(s.deposit, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: uint32(i * i * i)}, Amount: testCoin + bitcoin.Amount(i)})
		}
	}
	m.pool, m.steps = append(m.pool, s.deposit...), append(m.steps, s)
	return s
}

// play reports whether the node lived to confirm all of a step.
func (m *traffic) play(t *testing.T, r *running, s step) bool {
	t.Helper()
	a, err := r.hold(m.Script())
	if err != nil {
		return false
	}
	results, err := r.unsigned(a, s.spends)
	if err != nil {
		return false
	}
	if i := slices.IndexFunc(results, func(r ledger.Result) bool { return r.Verdict != ledger.Accepted }); i >= 0 {
		t.Fatalf("spend %d: %+v", i, results[i])
	}
	err = r.deposit(r.ctx, &deposit{script: m.Script(), source: protocol.Transfer, coins: s.deposit})
	for a.state().Mempool > 0 && r.ctx.Err() == nil {
		time.Sleep(100 * time.Microsecond)
	}
	return err == nil && r.ctx.Err() == nil
}

// check compares the node's listing with the pool, in the order in which the feed made the coins.
func (m *traffic) check(t *testing.T, r *running) {
	t.Helper()
	left := map[bitcoin.Outpoint]bitcoin.Coin{}
	for _, c := range m.pool {
		left[c.Outpoint] = c
	}
	entries := r.now(t, m.treasury).entries
	var want []bitcoin.Coin
	for i, e := range entries {
		var made []bitcoin.Coin
		for _, id := range e.Spends {
			made = append(made, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: 1}})
		}
		for _, c := range append(made, e.Deposits...) {
			if unspent, ok := left[c.Outpoint]; ok {
				want = append(want, unspent)
			}
		}
		if i >= len(entries)-10 && !slices.Equal(r.coins(t, m.treasury, e.Position), want) {
			t.Fatalf("the coins up to %d differ", e.Position)
		}
	}
	if len(want) != len(m.pool) {
		t.Fatalf("the feed makes %d of the %d unspent coins", len(want), len(m.pool))
	}
}

// checkPast repeats old steps, looks up their spends, and spends their inputs again.
func (m *traffic) checkPast(t *testing.T, r *running) {
	t.Helper()
	a := r.find(m.Script())
	before := a.state()
	for _, s := range m.steps[1:] {
		i := m.rng.IntN(len(s.spends))
		old := s.spends[i]
		if !m.play(t, r, step{s.deposit, s.spends[i : i+1]}) {
			t.Fatal("the node stopped")
		}
		if found, err := r.lookUp(a, old.ID()); err != nil || found.Position == 0 {
			t.Fatalf("looking up a confirmed spend: %+v, %v", found, err)
		}
		results, err := r.unsigned(a, []*bitcoin.Template{m.pay(payee, 2000, old.Inputs...)})
		if err != nil || results[0].Verdict != ledger.MissingInput {
			t.Fatalf("a double spend: %+v, %v", results, err)
		}
	}
	if !m.play(t, r, m.steps[0]) || a.state() != before {
		t.Fatalf("%+v became %+v", before, a.state())
	}
}

// checkSize fails if memory, or what a start reads, has kept much of the history.
func (m *traffic) checkSize(t *testing.T, r *running, kv store.Reader) {
	t.Helper()
	stored, coins, found := 0, 0, 0
	for _, space := range []byte{pageSpace, spendSpace} {
		must(t, scan(kv, []byte{space}, []byte{space + 1}, func(key, value []byte) error {
			stored += len(key) + len(value)
			return nil
		}))
	}
	a := r.find(m.Script())
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range a.coins.pages {
		coins += len(p.coins)
	}
	for _, shard := range a.coins.finder {
		found += len(shard.short) + len(shard.long)
	}
	if most := 2 * len(m.pool); coins > most || found > most || stored > 50*most {
		t.Fatalf("for %d unspent coins it holds %d, with %d txids, and %d bytes on disk", len(m.pool), coins, found, stored)
	}
}

func TestALongHistoryLeavesMemoryAndIsStillKnown(t *testing.T) {
	disk, m := memstore.New(), traffic{treasury: newTreasury(t, 1), rng: rand.New(rand.NewPCG(1, 1))}
	var fuse atomic.Int64
	disk.Hook = func(op string) error {
		if (op == "state.write" || op == "state.sync") && fuse.Add(-1) < 0 {
			return errPowerCut
		}
		return nil
	}
	boot := func() *running {
		fuse.Store(1 << 40)
		return runOn(t, Config{Delay: 4 * time.Millisecond, BlockInterval: 100 * time.Microsecond}, disk.State)
	}
	crashes, r := rand.New(rand.NewPCG(2, 2)), boot()
	// Enough for the sweep to go round many times, and for the archive's table to become a run.
	for spends, size := 0, 0; spends < 100_000; spends, size = spends+size, []int{1, 1, 20, 600, 1500}[m.rng.IntN(5)] {
		for s := m.next(size); !m.play(t, r, s); {
			r.halt()
			disk.Crash(crashes)
			r = boot()
			m.checkSize(t, r, disk.State)
		}
		if len(m.steps)%8 == 0 {
			fuse.Store(crashes.Int64N(8))
		}
	}
	r.halt()
	r = boot()
	for range 2 { // as it is, and after a migration
		m.checkPast(t, r)
		m.check(t, r)
		m.checkSize(t, r, disk.State)
		r.halt()
		makeOld(t, disk)
		r = boot()
	}
}

func TestAListingIsOfItsStartWhileTheSweepGoesOn(t *testing.T) {
	r, m := run(t, Config{}), traffic{treasury: newTreasury(t, 1), rng: rand.New(rand.NewPCG(1, 1))}
	first := m.next(0)
	m.play(t, r, first)
	a := r.find(m.Script())
	var want, got []byte
	must(t, r.listCoins(a, a.state().Head, r.callers.share(func() {}), func(frames []byte) error {
		want = append(want, frames...)
		return nil
	}))
	must(t, r.listCoins(a, a.state().Head, r.callers.share(func() {}), func(frames []byte) error {
		got = append(got, frames...)
		for range 10 {
			m.play(t, r, m.next(500))
		}
		return nil
	}))
	if len(want) < len(first.deposit) || !slices.Equal(got, want) {
		t.Errorf("listed %d bytes, and %d among spends", len(want), len(got))
	}
}

func TestCopiesOfADepositRace(t *testing.T) {
	r, m := run(t, Config{}), traffic{treasury: newTreasury(t, 1), rng: rand.New(rand.NewPCG(1, 1))}
	coins := m.next(0).deposit
	failures := make([]error, 8)
	inParallel(len(failures), func(i int) {
		for group := range byTxID(coins) {
			failures[i] = errors.Join(failures[i], r.deposit(t.Context(), &deposit{script: m.Script(), source: protocol.Transfer, coins: group}))
		}
		if totals := r.find(m.Script()).state(); totals.Coins != uint64(len(coins)) {
			t.Errorf("%d coins were deposited: %+v", len(coins), totals)
		}
	})
	must(t, errors.Join(failures...))
	m.check(t, r)
}

// The coins are claimed while one's parent is in no block, and before their page is rewritten.
func TestAClaimOutlastsItsCoinsMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := runTimed(t, memstore.New())
		a, parent := r.find(r.tr.Script()), r.tr.pay(payee, 5000, r.coins[0])
		expect := func(want ledger.Verdict, amount bitcoin.Amount, coins ...bitcoin.Coin) {
			t.Helper()
			for _, c := range coins {
				results, err := r.submit(t.Context(), a, [][]byte{r.tr.sign(r.tr.pay(payee, amount, c))})
				if err != nil || results[0].Verdict != want {
					t.Fatalf("at %v: %+v, %v, want %v", time.Since(r.began), results, err, want)
				}
			}
		}
		expect(ledger.Accepted, 5000, r.coins[0])
		r.until(500 * ms)
		claimed := []bitcoin.Coin{change(parent), r.coins[1]}
		expect(ledger.Accepted, 5000, claimed...)
		for _, at := range []time.Duration{600 * ms, 950 * ms, 1100 * ms, 1450 * ms, 1600 * ms} {
			r.until(at)
			a.mu.Lock()
			(&saver{coinSet: &a.coins, batch: new(store.Batch)}).clean(0)
			a.mu.Unlock()
			expect(ledger.MissingInput, 6000, claimed...)
			expect(ledger.Accepted, 5000, claimed...)
		}
	})
}
