package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/access"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/lab/knownbug"
)

func manyBalances(t testing.TB, treasuries int) (*treasurytest.World, *balances) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1_000_000))
	for ; treasuries > 0; treasuries -= 100 {
		w.Create(100, w.First().Policy())
	}
	return w, &balances{plan: plantest.Runner(t, w)}
}

func readerKey(n uint32) access.Key { return access.Key{1, byte(n), byte(n >> 8)} }

// crowdBalances reads further treasuries' balances, and fails if that ends another key's watch on treasury 1.
func crowdBalances(t *testing.T, treasuries, keys uint32) {
	w, bs := manyBalances(t, int(treasuries)+1)
	bs.watch(start, access.Key{}, 1)
	epoch := w.Summary().Epoch
	for n := range treasuries {
		bs.watch(start, readerKey(n%keys), 1+n)
	}
	w.Step()
	bs.note(start.Add(leastWatch))
	if _, err := bs.at(1, epoch); err != nil {
		t.Errorf("its figures are gone: %v", err)
	}
	if bs.note(start.Add(2 * leastWatch)); len(bs.watched) > 2*lastingWatches {
		t.Errorf("%d watches go on", len(bs.watched))
	}
	if bs.note(start.Add(2 * watchFor)); len(bs.watched)+len(bs.byNumber)+len(bs.places)+len(bs.unsure) > 0 {
		t.Errorf("%d watches of %d keys never end", len(bs.watched), len(bs.places))
	}
}

func TestReadsOfManyBalancesLeaveAnothersFigures(t *testing.T) {
	for _, keys := range []uint32{1, 3, maxWatched - 1} {
		crowdBalances(t, 2*maxWatched, keys)
	}
}

func TestReadsByManyKeysLeaveAnothersFigures(t *testing.T) {
	crowdBalances(t, 1000, 256)
	crowdBalances(t, 1000, 1000)
}

func TestReadsByThousandsOfKeysLeaveAnothersFigures(t *testing.T) {
	crowdBalances(t, 2*maxWatched, 2*maxWatched)
}

// A command reads treasury 1's balance, and before its second question the same key reads many more.
func TestReadsOfManyBalancesLeaveTheSameKeysOtherFigures(t *testing.T) {
	knownbug.Expect(t, "after 1024 others, its figures are gone")
	for _, others := range []uint32{maxWatched - 1, maxWatched} {
		w, bs := manyBalances(t, int(others)+2)
		epoch := w.Summary().Epoch
		for n := range 1 + others {
			bs.watch(start, readerKey(0), 1+n)
		}
		w.Step()
		bs.note(start)
		if _, err := bs.at(1, epoch); err != nil {
			t.Fatalf("after %d others, its figures are gone: %v", others, err)
		}
	}
}

func TestBesideThousandsOfKeysANewcomerGetsItsFiguresAndAFloodGetsNoMore(t *testing.T) {
	const keys = 2 * maxWatched
	w, bs := manyBalances(t, 2*keys)
	for n := range uint32(keys) {
		bs.watch(start, readerKey(n), 1+n)
	}
	for n := range uint32(keys) {
		bs.watch(start, access.Key{}, 1+keys+n)
	}
	if len(bs.watched) != keys+sureWatches {
		t.Errorf("%d treasuries are watched", len(bs.watched))
	}
	epoch := w.Summary().Epoch
	w.Step()
	bs.note(start.Add(leastWatch))
	for n := range uint32(sureWatches) {
		_, err := bs.at(2*keys-n, epoch)
		must(t, err)
	}
}

func TestKeptFiguresAreThoseOfTheirEpoch(t *testing.T) {
	const treasuries = 200
	w, bs := manyBalances(t, treasuries)
	random, now, found := rand.New(rand.NewPCG(1, 2)), start, 0
	truth := map[uint32][]treasury.Summary{}
	for range 60 {
		for range 20 {
			bs.watch(now, readerKey(random.Uint32N(9)), 1+random.Uint32N(treasuries))
			w.DepositTo(1+random.Uint32N(treasuries), 50_000)
		}
		w.Step()
		now = now.Add(200 * time.Millisecond)
		bs.note(now)
		for n := uint32(1); n <= treasuries; n++ {
			a, err := w.Account(n)
			must(t, err)
			truth[n] = append(truth[n], a.Summary())
			for _, want := range truth[n] {
				if got, err := bs.at(n, want.Epoch); err == nil && got != want {
					t.Fatalf("treasury %d had %+v, and not %+v", n, want, got)
				} else if err == nil && got.Balance != a.Summary().Balance {
					found++
				}
			}
		}
	}
	if found == 0 {
		t.Error("no earlier balance was kept")
	}
}

func BenchmarkAnEpochWithAllBalancesWatched(b *testing.B) {
	_, bs := manyBalances(b, maxWatched)
	for n := range uint32(maxWatched) {
		bs.watch(start, readerKey(n), 1+n)
	}
	for b.Loop() {
		bs.note(start)
	}
}

func TestASlowReaderKeepsItsFiguresBesideAnotherKeysMany(t *testing.T) {
	w, bs := manyBalances(t, 500)
	for n := range uint32(500) {
		bs.watch(start, readerKey(min(n, 1)), 1+n)
	}
	bs.note(start.Add(watchFor))
	_, err := bs.at(1, w.Summary().Epoch)
	must(t, err)
}
