package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/amounts"
	"quorate/internal/core/treasury/paged"
)

func TestShelvesCoverEveryValueOnce(t *testing.T) {
	for i := range shelves - 1 {
		low, high := floor(i), floor(i+1)-1
		if shelfOf(low) != i || shelfOf(high) != i || high < low || high-low > low/8 || shelfFor(high+1) != i+1 {
			t.Fatalf("shelf %d holds %d to %d", i, low, high)
		}
	}
	if floor(0) != 0 || floor(shelves-1) <= bitcoin.MaxAmount {
		t.Errorf("the shelves go from %d to %d", floor(0), floor(shelves-1))
	}
}

// Picks are compared with a sorted list of the same coins.
func TestPicksAgainstSortedList(t *testing.T) {
	t.Run("queues", func(t *testing.T) { comparePicks(t, 0) })
	t.Run("trays", func(t *testing.T) { comparePicks(t, 1) })
}

func comparePicks(t *testing.T, number uint32) {
	rng := rand.New(rand.NewPCG(1, 1))
	price := Price{Fee: 380, Cost: 384, Dust: 330}
	p := New(paged.New(memstore.New().State), 1, number, nil)
	p.SetPrice(price)
	var coins []bitcoin.Amount // the economic ones
	for range 3000 {
		for range rng.IntN(8) {
			c := bitcoin.Coin{Amount: bitcoin.Amount(rng.Int64N(1 << (8 + rng.IntN(12))))}
			if p.Deposit(c); c.Amount >= price.MinCoin() {
				coins = append(coins, c.Amount)
			}
		}
		p.Stow(LongList, LargeCoins)
		slices.Sort(coins)
		need := 1 + bitcoin.Amount(rng.Int64N(1<<(8+rng.IntN(14))))
		fewest, rest, worth := 0, need, bitcoin.Amount(0)
		ceiling := [...]bitcoin.Amount{NoCeiling, floor(shelfOf(bitcoin.Amount(rng.Int64N(1 << 19))))}[rng.IntN(2)]
		for _, c := range slices.Backward(coins) {
			if worth += c - price.Cost; rest > 0 && c < ceiling {
				fewest, rest = fewest+1, rest-(c-price.Fee)
			}
		}
		bound := p.InputsUnder(need, Confirmed, ceiling)
		if p.Worth() != worth || p.WorthAt(price) != worth || (bound == Unpayable) != (rest > 0) {
			t.Fatalf("worth %d instead of %d; %d inputs for %d", p.Worth(), worth, bound, need)
		}
		if bound == Unpayable {
			continue
		}
		taken := p.Take(nil, need, Confirmed, ceiling)
		for _, c := range taken {
			if c.Amount >= ceiling {
				t.Fatalf("took a coin of %d under a ceiling of %d", c.Amount, ceiling)
			}
			i, _ := slices.BinarySearch(coins, c.Amount)
			coins, need = slices.Delete(coins, i, i+1), need-(c.Amount-price.Fee)
		}
		if need > 0 || len(taken) > bound || len(taken) > fewest+1+fewest/8 {
			t.Fatalf("took %d coins, %d short, where the bound is %d and %d would do", len(taken), need, bound, fewest)
		}
	}
}

// A pool with trays gives out each coin once, through trials and reloads, and ends with no page.
func TestTraysGiveEachCoinOnce(t *testing.T) {
	rng, kv, price := rand.New(rand.NewPCG(2, 2)), memstore.New().State, Price{Fee: 1, Cost: 1}
	s := paged.New(kv)
	box, held := paged.NewBox[Pool](s), map[bitcoin.Coin]bool{}
	*box.Get() = *New(s, 1, 7, nil)
	box.Get().SetPrice(price)
	for step := 0; step < 1000 || len(held) > 0; step++ {
		var added, taken []bitcoin.Coin
		for i := range rng.IntN(1<<rng.IntN(9)) * min(max(1000-step, 0), 1) {
			c := bitcoin.Coin{Amount: 2 + bitcoin.Amount(rng.Int64N(1<<(4+rng.IntN(30)))), Address: uint32(step)}
			c.TxID[0], c.Index = byte(rng.IntN(2)), uint32(i)
			added, held[c] = append(added, c), true
		}
		need := 1 + bitcoin.Amount(rng.Int64N(1<<(4+rng.IntN(32))))
		change := func() {
			p := box.Get()
			for _, c := range added {
				p.Deposit(c)
			}
			p.Stow(LongList, step/100%2*LargeCoins)
			taken = p.Take(nil, min(need, p.Worth()), Confirmed, NoCeiling)
		}
		image := func() []byte { return box.Get().appendInventory(box.Get().Save(nil)) }
		before := image()
		if s.Try(change); !slices.Equal(before, image()) {
			t.Fatalf("step %d: the trial changed the pool", step)
		}
		if rng.IntN(2) == 0 || !s.Redo() {
			change()
		}
		for _, c := range taken {
			if !held[c] {
				t.Fatalf("step %d took %v, which the pool doesn't hold", step, c)
			}
			delete(held, c)
		}
		if rng.IntN(20) == 0 {
			saved, was := box.Get().Save(nil), image()
			*box.Get() = *New(s, 1, 7, nil)
			paged.Decode(paged.Key{}, saved, box.Get().Load)
			if box.Get().SetPrice(price); !slices.Equal(was, image()) {
				t.Fatalf("step %d: loading changed the pool", step)
			}
		}
		if n, _ := box.Get().Total(Confirmed); n != uint64(len(held)) {
			t.Fatalf("step %d: the pool counts %d coins instead of %d", step, n, len(held))
		}
	}
	for _, part := range []uint16{partFirstTrays, partLaterTrays} {
		if left := s.Part(paged.Key{Space: 1, Part: part}); len(left) > 0 {
			t.Errorf("the empty pool has %d trays in part %d", len(left), part)
		}
	}
}

type countedReads struct {
	store.KV
	reads int
}

func (c *countedReads) Get(key []byte) ([]byte, error) {
	c.reads++
	return c.KV.Get(key)
}

func TestDepositsReadNoPage(t *testing.T) {
	kv, next := &countedReads{KV: memstore.New().State}, amounts.Opening(1, 0)
	s := paged.New(kv)
	saved := New(s, 1, 7, nil).Save(nil)
	for range 1000 {
		p := New(s, 1, 7, nil)
		paged.Decode(paged.Key{}, saved, p.Load)
		kv.reads = 0
		p.Deposit(bitcoin.Coin{Amount: next()})
		p.Stow(LongList, LargeCoins)
		saved = p.Save(nil)
		if err := s.Flush(new(store.Batch)); err != nil || kv.reads > 0 {
			t.Fatalf("%d pages were read: %v", kv.reads, err)
		}
	}
}

func TestAPickOfALargeNewCoinReadsNoPage(t *testing.T) {
	kv := &countedReads{KV: memstore.New().State}
	s := paged.New(kv)
	p := New(s, 1, 7, nil)
	p.SetPrice(Price{Fee: 1, Cost: 1})
	for i := range uint32(50 * LargeCoins) {
		c := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{byte(i)}, Index: i}, Amount: 1000}
		if i%50 == 0 {
			c.Amount = 1_000_000
		}
		p.Deposit(c)
		p.Stow(LongList, LargeCoins)
	}
	if err := s.Flush(new(store.Batch)); err != nil || p.trays == 0 {
		t.Fatalf("there are %d trays: %v", p.trays, err)
	}
	if taken := p.Take(nil, 999_999*LargeCoins, Confirmed, NoCeiling); len(taken) != LargeCoins || kv.reads > 0 {
		t.Errorf("taking %d coins read %d pages", len(taken), kv.reads)
	}
}
