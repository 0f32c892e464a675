package treasury_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func amending(p *charter.Replacement) charter.Change {
	return charter.Change{Action: charter.Amend, Treasury: charter.Group, Replaces: p}
}

// beginWallet runs a whole change in which some members bring new wallet keys. The era's last epoch has what last adds.
func beginWallet(t *testing.T, w *treasurytest.World, last func(), members ...int) {
	carryOut(w, amending(w.Group.NewWallet(members...)))
	last()
	require.True(t, endsWith(w, allSeven...))
	w.Group = w.Group.WithNewWallet(members...)
	restart(w)
}

// walletBook knows where each coin lies that no template has taken.
type walletBook struct {
	t      *testing.T
	w      *treasurytest.World
	coins  map[bitcoin.Outpoint]placedCoin
	txids  map[uint64]bitcoin.TxID
	minted uint64
	mixed  int
}

type placedCoin struct {
	bitcoin.Place
	amount bitcoin.Amount
}

func newWalletBook(t *testing.T, w *treasurytest.World) *walletBook {
	b := &walletBook{t: t, w: w, coins: map[bitcoin.Outpoint]placedCoin{}, txids: map[uint64]bitcoin.TxID{}}
	w.Planned = b.planned
	return b
}

func (b *walletBook) home(treasury uint32, wallet int) []byte {
	return b.w.Group.Committee.Deriver().Script(bitcoin.Place{Treasury: treasury}.In(wallet))
}

func (b *walletBook) deposit(at bitcoin.Place, amount bitcoin.Amount) {
	b.minted++
	c := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: uint32(b.minted)}, Amount: amount}
	b.coins[c.Outpoint] = placedCoin{at, amount}
	b.w.Deliver(ledger.Deposit{Treasury: at.Treasury, Index: at.Index, Coins: []bitcoin.Coin{c}})
}

func (b *walletBook) planned(n uint64, tx *bitcoin.Template) {
	for _, in := range tx.Inputs {
		require.Equal(b.t, b.coins[in.Outpoint], placedCoin{bitcoin.Place{Treasury: tx.Treasury, Index: in.Address}, in.Amount})
		delete(b.coins, in.Outpoint)
	}
	if oldest, newest := tx.Wallets(); oldest != newest {
		b.mixed++
	}
	b.txids[n] = tx.ID()
	present := b.w.Group.Committee.Wallet().Number()
	for i, out := range tx.Outputs {
		require.True(b.t, i == 0 || out.Pays(treasurytest.Payee) || out.Pays(b.home(tx.Treasury, present)), "change goes to the present wallet")
		for wallet := range present + 1 {
			if out.Pays(b.home(tx.Treasury, wallet)) {
				b.coins[bitcoin.Outpoint{TxID: tx.ID(), Index: uint32(i)}] = placedCoin{bitcoin.Place{Treasury: tx.Treasury}.In(wallet), out.Amount}
			}
		}
	}
}

func (b *walletBook) checkFlights() {
	for n := range b.w.InFlight() {
		tx, _ := b.w.Template(n)
		require.Equal(b.t, b.txids[n], tx.ID())
	}
}

func (b *walletBook) checkHoldings() {
	want := make([]treasury.Holding, len(b.w.Group.Committee.Wallets()))
	for _, c := range b.coins {
		want[c.Wallet()].Coins++
		want[c.Wallet()].Amount += c.amount
	}
	require.False(b.t, b.w.Overview().Counting)
	require.Equal(b.t, want, b.w.Overview().Wallets)
}

func TestCoinsOfAllWalletsPayAndChangeGoesToTheLatest(t *testing.T) {
	const treasuries, busy = 300, 3 // more than one epoch counts
	mixed := 0
	for seed := range uint64(3) {
		rng, w := rand.New(rand.NewPCG(seed, 0)), groupUnder(treasury.Version, treasuries)
		b, sent := newWalletBook(t, w), 0
		for n := range uint32(treasuries) {
			b.deposit(bitcoin.Place{Treasury: n}, 500_000)
		}
		traffic := func() {
			n, wallet := rng.Uint32N(busy), rng.IntN(len(w.Group.Committee.Wallets()))
			b.deposit(bitcoin.Place{Treasury: n, Index: pickOne(rng, 0, 7, bitcoin.ChildZero*(1-min(n, 1)))}.In(wallet), 20_000+bitcoin.Amount(rng.IntN(200_000)))
			sent++
			script := pickOne(rng, treasurytest.Payee, treasurytest.Payee, b.home(n, wallet))
			w.Send(request.Withdrawal{Treasury: n, ID: fmt.Sprint(sent), Script: script, Amount: 10_000 + bitcoin.Amount(rng.IntN(300_000))})
		}
		for change := range 3 {
			for range 40 {
				traffic()
				w.Step()
				if rng.IntN(4) == 0 {
					restart(w)
				}
			}
			beginWallet(t, w, traffic, change, 6)
			require.NotZero(t, w.Overview().InFlight)
			b.checkFlights()
		}
		require.True(t, w.Settle(1000))
		b.checkHoldings()
		ranges := must(w.Ranges(0))
		for i, r := range ranges[len(ranges)-3:] {
			require.Equal(t, ledger.Range{Wallet: string(w.Group.Committee.Wallet().At(i + 1).WitnessScript())}, r)
		}
		mixed += b.mixed
	}
	require.NotZero(t, mixed)
}

func pickOne[T any](rng *rand.Rand, items ...T) T { return items[rng.IntN(len(items))] }

func TestARepealedWalletLeavesNoTrace(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	carryOut(w, amending(w.Group.NewWallet(0)))
	require.False(t, endsWith(w, 0, 1, 2, 3))
	carryOut(w, repeal)
	require.Empty(t, must(w.Ranges(0)))
	require.Nil(t, w.Overview().Wallets)
}

func TestACardThatGivesUpAnOldKeyMustLeaveFiveHoldersAtWork(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	for range 70 {
		must(step(w, func(member int, _ *treasury.Payload) bool { return member < 5 }))
	}
	p := w.Group.NewWallet(0)
	require.NoError(t, w.Objection(amending(p)))
	forgetful := chartertest.Stranger("a new key")
	forgetful.Identity = w.Group.Keys[0].Identity
	p.Staying[0] = w.Group.Card(0, "signer0", forgetful)
	require.ErrorContains(t, w.Objection(amending(p)), "would stop payments")
}

// withALostKey returns a group whose seat 6 holds only wallet 1, in which treasuries 0 and 1 each have old coins and new.
func withALostKey(t *testing.T, edits ...func(*charter.Charter)) (*treasurytest.World, *walletBook) {
	return withALostKeyUnder(t, treasury.Version, edits...)
}

func withALostKeyUnder(t *testing.T, plan int, edits ...func(*charter.Charter)) (*treasurytest.World, *walletBook) {
	w := groupUnder(plan, 2, edits...)
	w.Group = w.Group.Seating(charter.Transition{Era: 1, Seat: 6}, "hal", chartertest.Stranger("hal"))
	restart(w)
	b := newWalletBook(t, w)
	beginWallet(t, w, func() {})
	for i := range 1200 { // the old ones come first, and outnumber the others
		b.deposit(bitcoin.Place{Treasury: uint32(i % 2)}.In(i/1100), 100_000+bitcoin.Amount(i%7)*30_000)
	}
	require.True(t, w.Settle(100))
	return w, b
}

func TestPaymentsKeepOffAWalletThatTooFewCanSignFor(t *testing.T) {
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w, b := withALostKey(t)
		withoutTwoHolders := func(epochs int) {
			for range epochs {
				must(step(w, func(member int, _ *treasury.Payload) bool { return member != 4 && member != 5 }))
				if rng.IntN(3) == 0 {
					restart(w)
				}
			}
		}
		withoutTwoHolders(8)
		require.Equal(t, 1, w.Overview().Stalled)
		require.True(t, w.Missed(4) && !w.Missed(3))
		w.Planned = func(n uint64, tx *bitcoin.Template) {
			oldest, _ := tx.Wallets()
			require.Equal(t, 1, oldest)
			b.planned(n, tx)
		}
		for n := range uint32(2) { // more than the new wallet has
			w.Send(request.Withdrawal{Treasury: n, ID: "large", Script: treasurytest.Payee, Amount: 15_000_000})
		}
		for i := range 60 {
			w.Send(request.Withdrawal{Treasury: uint32(i % 2), ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: 10_000 + bitcoin.Amount(rng.IntN(400_000))})
			withoutTwoHolders(1 + rng.IntN(3))
		}
		withoutTwoHolders(100)
		require.EqualValues(t, 60, w.Overview().Totals.Confirmed)
		require.Contains(t, w.First().Holdup(), "coins of an old wallet")

		w.Planned = b.planned
		require.True(t, w.Settle(300))
		require.EqualValues(t, 62, w.Overview().Totals.Confirmed)
		require.Zero(t, w.First().Summary().Pending, "no coin stays aside")
		b.checkHoldings()
	}
}

func TestConfirmedCoinsStayAvailableWhileTheirWalletLacksHolders(t *testing.T) {
	for _, plan := range []int{7, 8} {
		w, _ := withALostKeyUnder(t, plan)
		without := func(member int, p *treasury.Payload) bool {
			p.Speaks = plan
			return member != 4 && member != 5
		}
		stepsWith(w, 8, without)
		before := w.First().Summary()
		w.Withdraw("more than the new wallet has", 15_000_000)
		stepsWith(w, 20, without)
		s := w.First().Summary()
		require.Equal(t, plan, s.Version)
		require.Contains(t, w.First().Holdup(), "coins of an old wallet")
		require.Zero(t, s.InFlight)
		require.Equal(t, before.Available-s.Totals.Fees, s.Available+s.Pending)
		require.Equal(t, plan == 8, s.Pending == 0)
		require.Equal(t, plan == 8, s.Coins >= before.Coins)
	}
}

// The ledger would take such an output for change, which the plan has not counted.
func TestNoPaymentWithoutChangeToTheNextHomeIsInFlightWhenItsWalletBegins(t *testing.T) {
	const coin, number = 100_000, 1
	for _, inLastEpoch := range []bool{false, true} {
		w := groupUnder(treasury.Version, 2)
		b, next := newWalletBook(t, w), w.Group.WithNewWallet(0)
		b.deposit(bitcoin.Place{Treasury: number}, coin)
		b.deposit(bitcoin.Place{Treasury: number}, coin)
		require.True(t, w.Settle(100))
		home := next.Committee.Wallet().Of(number, false).Script()
		var planned []bitcoin.Template
		w.Planned = func(_ uint64, tx *bitcoin.Template) { planned = append(planned, *tx) }
		send := func() { w.Send(request.Withdrawal{Treasury: number, ID: "home", Script: home, Amount: coin - 700}) }

		carryOut(w, amending(w.Group.NewWallet(0)))
		send()
		if !inLastEpoch {
			w.Step()
			require.Len(t, planned, 1)
			require.False(t, endsWith(w, allSeven...))
			for w.Overview().InFlight > 0 {
				require.False(t, w.Step().EndsEra && w.Overview().InFlight > 0)
			}
		}
		require.True(t, len(w.Overview().Wallets) == 2 || endsWith(w, allSeven...))
		require.Zero(t, w.Overview().InFlight)

		w.Group = next
		restart(w)
		require.True(t, w.Settle(100))
		require.Len(t, planned, 1)
		require.Len(t, planned[0].Outputs, 1)
		if inLastEpoch { // it was planned under the new wallet, and so counts as the treasury's
			require.Equal(t, treasury.Holding{Coins: 1, Amount: coin - 700}, w.Overview().Wallets[1])
		}
	}
}

// One signer is restarted and tries epochs out. Another is left alone, and must derive the same.
func TestOutagesThatComeAndGoLoseNoCoin(t *testing.T) {
	for seed := range *stallSeeds {
		rng := rand.New(rand.NewPCG(seed, 1))
		w, b := withALostKey(t, func(c *charter.Charter) {
			if seed%2 == 1 {
				c.Policy.ShareUpTo = 4
			}
			if seed%3 == 1 {
				c.Policy.VolumeLimit, c.Policy.VolumeWindow = 40_000_000, time.Second
			}
			if seed%4 >= 2 {
				c.Policy.Level = charter.Level{MaxCoins: 50, MergeFeeRate: 10}
			}
		})
		check(w.Flush(nil))
		other := memstore.New().State
		treasurytest.Copy(other, w.KV)
		plain := must(treasury.Open(other, w.Group.Committee))
		w.Applier = func(epoch uint64, in []treasury.Input) (treasury.Outcome, error) {
			if rng.IntN(3) == 0 {
				w.Foresee(epoch, in[rng.IntN(2):])
			}
			must(plain.Apply(epoch, in))
			return w.Apply(epoch, in)
		}
		w.Planned = func(n uint64, tx *bitcoin.Template) {
			oldest, _ := tx.Wallets()
			require.GreaterOrEqual(t, oldest, w.Overview().Stalled, "seed %d", seed)
			b.planned(n, tx)
		}
		away, stalled := false, 0
		for epoch := range 500 {
			away = away != (rng.IntN(30) == 0)
			if rng.IntN(40) == 0 {
				w.FeeRate = 1 + bitcoin.Amount(rng.IntN(20))
			}
			for i := range rng.IntN(3) {
				n, wallet := rng.Uint32N(2), rng.IntN(2)
				b.deposit(bitcoin.Place{Treasury: n}.In(wallet), pickOne[bitcoin.Amount](rng, 9000, 50_000, 200_000, 200_000, 20_000_000*bitcoin.Amount(rng.IntN(8)/7)+9000))
				amount := pickOne[bitcoin.Amount](rng, 20_000, 20_000, 100_000, 700_000, 30_000_000*bitcoin.Amount(rng.IntN(20)/19)+20_000)
				script := pickOne(rng, treasurytest.Payee, treasurytest.Payee, treasurytest.Payee, b.home(n, wallet))
				w.Send(request.Withdrawal{Treasury: n, ID: fmt.Sprint(epoch, "-", i), Script: script, Amount: amount})
			}
			must(step(w, func(member int, _ *treasury.Payload) bool { return !away || member != 4 && member != 5 }))
			stalled += w.Overview().Stalled
			require.Equal(t, plain.Vote(), w.Vote(), "seed %d", seed)
			if rng.IntN(5) == 0 {
				restart(w)
			}
		}
		require.NotZero(t, stalled)
		require.True(t, w.Settle(3000), "seed %d", seed)
		b.checkHoldings()
		check(cmp.Or(w.Flush(nil), plain.Flush(nil)))
		require.True(t, maps.Equal(dump(t, other), dump(t, w.KV)), "seed %d", seed)
	}
}

var stallSeeds = flag.Uint64("stalls", 6, "how many seeds of outages that stall a wallet")

func TestAWalletWaitsForASharedPaymentToItsHomeAndThenBegins(t *testing.T) {
	w := groupUnder(treasury.Version, 1, func(c *charter.Charter) { c.Policy.ShareUpTo = 2 })
	w.ConfirmAfter = 30
	var planned *bitcoin.Template
	w.Planned = func(_ uint64, tx *bitcoin.Template) { planned = tx }
	w.Deposit(200_700)
	w.Deposit(1_000_000)
	w.Step()
	w.Send(request.Withdrawal{ID: "home", Script: w.Group.WithNewWallet(0).Committee.Wallet().Script(), Amount: 100_000})
	w.Withdraw("other", 100_000)
	carryOut(w, amending(w.Group.NewWallet(0)))
	require.True(t, len(planned.Outputs) == 2 && planned.Outputs[1].Pays(treasurytest.Payee), "it has no change: %v", planned)
	for w.Overview().InFlight > 0 {
		require.False(t, endsWith(w, allSeven...))
	}
	require.True(t, w.Busy(), "or an idle group would never make the epoch that ends the era")
	require.True(t, endsWith(w))
}

func TestATreasuryThatIsRetiredToItsOwnNextHomeKeepsItsCoins(t *testing.T) {
	w := groupUnder(treasury.Version, 2)
	b, next := newWalletBook(t, w), w.Group.WithNewWallet(0)
	home := bitcoin.FormatAddress(w.Group.Charter.Network, next.Committee.Wallet().Of(1, false).Script())
	carryOut(w, charter.Change{Action: charter.Retire, Treasury: 1, Successor: home})
	carryOut(w, amending(w.Group.NewWallet(0)))
	b.deposit(bitcoin.Place{Treasury: 1}, 100_000)
	w.Step()
	require.EqualValues(t, 1, w.Overview().InFlight)
	require.False(t, endsWith(w, allSeven...), "a sweep is in flight")
	for w.Overview().InFlight > 0 {
		w.Step()
	}

	b.deposit(bitcoin.Place{Treasury: 1}, 200_000)
	require.True(t, w.Step().EndsEra)
	w.Group = next
	restart(w)
	require.True(t, w.Settle(100))
	require.EqualValues(t, 1, w.Overview().Totals.Templates)
	require.Equal(t, treasury.Holding{Coins: 1, Amount: 200_000}, w.Overview().Wallets[0])
}
