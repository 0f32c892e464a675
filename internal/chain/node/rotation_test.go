package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// rotating is a group with two later wallets, whose keys are all new.
type rotating struct {
	*group
	last *bitcoin.Wallet
	ring bitcoin.Keyring
}

func newRotating(t testing.TB) *rotating {
	g := &rotating{group: newGroup(t, 1)}
	g.last, g.ring = g.WithChainCode(g.chainCode), bitcoin.NewKeyring(g.keys...)
	for _, seed := range []byte{2, 3} {
		var public []bitcoin.PublicKey
		for _, key := range newTreasury(t, seed).keys {
			public, g.ring[key.Public()] = append(public, key.Public()), key
		}
		var err error
		g.last, err = g.last.Next(public)
		must(t, err)
	}
	return g
}

func (g *rotating) begins(wallet int) ledger.Range {
	return ledger.Range{Wallet: string(g.last.At(wallet).WitnessScript())}
}

func (g *rotating) in(wallet int, treasury, index uint32) []byte {
	return g.last.Deriver().Script(bitcoin.Place{Treasury: treasury, Index: index}.In(wallet))
}

// signer returns a member's ledger, in an era with so many later wallets.
func (g *rotating) signer(r *running, member, wallets int, ranges ...ledger.Range) ledger.Ledger {
	l := r.client.Watch(g.Script())
	own := g.members(min(wallets, 1))[member]
	own.Wallets = wallets
	for n := 1; n <= wallets; n++ {
		own.Later = append(own.Later, g.ring[g.last.At(n).Key(member)])
	}
	l.(ledger.Vouching).VouchAs(own)
	l.(ledger.Paced).Ordered(0, func(from int) []ledger.Range { return ranges[from:] })
	return l
}

func (g *rotating) widen(t testing.TB, r *running, wallets int, ranges ...ledger.Range) {
	var asking errgroup.Group
	for member := range 3 {
		asking.Go(func() error { _, err := g.signer(r, member, wallets, ranges...).Settle(t.Context()); return err })
	}
	require.NoError(t, asking.Wait())
}

// spend pays a fee, and leaves the rest in the last output. It is signed as a wallet's members would.
func (g *rotating) spend(by *bitcoin.Wallet, outputs []bitcoin.Output, coins ...arrival) (*bitcoin.Template, []byte) {
	t, last := &bitcoin.Template{Treasury: coins[0].at.Treasury, Outputs: outputs}, &outputs[len(outputs)-1]
	last.Amount = 0
	for _, out := range outputs[:len(outputs)-1] {
		last.Amount -= out.Amount
	}
	for _, c := range coins {
		c.Address = c.at.Index
		t.Inputs, last.Amount = append(t.Inputs, c.Coin), last.Amount+c.Amount-testFee
	}
	byMember := make([][]bitcoin.Signature, 7)
	for member := range 5 {
		byMember[member] = by.SignAs(member, g.ring, t)
	}
	return t, by.Assemble(t, byMember)
}

func (g *rotating) mint(t *testing.T, r *running, scripts ...[]byte) {
	for _, script := range scripts {
		must(t, r.client.Mint(t.Context(), script, "once", []bitcoin.Amount{testCoin}))
	}
}

func places(arrivals []arrival) (all [][3]int) {
	for _, a := range arrivals {
		all = append(all, [3]int{a.at.Wallet(), int(a.at.Treasury), int(a.at.Child())})
	}
	return all
}

func TestEveryWalletHasEveryAddressOnceItHasBegun(t *testing.T) {
	t.Parallel()
	kv := memstore.New().State
	r, g := runOn(t, Config{}, kv), newRotating(t)
	ranges := []ledger.Range{{Addresses: 2}, {Treasury: 1, Addresses: 1}, g.begins(1), {Treasury: 1, Addresses: 3}, {Treasury: 2}, g.begins(2)}
	g.mint(t, r, g.in(0, 1, 3), g.in(1, 0, 0), g.in(1, 0, bitcoin.ChildZero), g.in(1, 1, 3), g.in(1, 1, 4), g.in(2, 2, 0))
	g.widen(t, r, 0, ranges...)
	require.Empty(t, r.arrivals(t, g.Script()), "the members' committee has no later wallet yet")

	g.widen(t, r, 1, ranges...)
	want := [][3]int{{0, 1, 3}, {1, 0, 0}, {1, 0, 0}, {1, 1, 3}}
	require.ElementsMatch(t, want, places(r.arrivals(t, g.Script())))

	r.halt()
	r = runOn(t, Config{}, kv)
	g.mint(t, r, g.in(0, 0, 2), g.in(1, 2, 0))
	g.widen(t, r, 2, ranges...)
	require.ElementsMatch(t, append(want, [3]int{0, 0, 2}, [3]int{1, 2, 0}, [3]int{2, 2, 0}), places(r.arrivals(t, g.Script())))
	require.EqualValues(t, 3*(4+4+1)-1, r.addresses.size(), "each address is derived once")
	require.Equal(t, 2, r.settle(t, g.treasury).Wallets)
}

// A reader may know of a wallet before the signers have told the node, and the node counts it before it has derived it.
func TestAReaderAwaitsEveryAddressOfTheWalletThatItKnows(t *testing.T) {
	t.Parallel()
	const last = 20_000
	r, g := runOn(t, Config{}, memstore.New().State), newRotating(t)
	ranges := []ledger.Range{{Addresses: last}, g.begins(1)}
	g.widen(t, r, 0, ranges...)
	g.mint(t, r, g.in(1, 0, last))
	soon, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, chain.AwaitWatched(soon, r.client, g.last.At(1)), "no signer has told the node")

	var telling sync.WaitGroup
	defer telling.Wait()
	telling.Go(func() { g.widen(t, r, 1, ranges...) })
	require.NoError(t, chain.AwaitWatched(t.Context(), r.client, g.last.At(1)))
	require.EqualValues(t, last+1, r.addresses.extent(g.Script(), 0, 1))
	_, err := r.client.Watch(g.Script()).Settle(t.Context()) // as every reader does: a collector fetches the older coins
	require.NoError(t, err)
	require.Equal(t, [][3]int{{1, 0, last}}, places(r.arrivals(t, g.Script())))
}

func TestASpendMayMixWalletsAndEachInputNeedsItsOwnKeys(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newRotating(t)
	g.widen(t, r, 2, ledger.Range{Addresses: 1}, g.begins(1), g.begins(2))
	g.mint(t, r, g.in(2, 0, 1), g.in(0, 0, 0), g.in(1, 0, 0), g.in(2, 0, 0), g.in(0, 0, 1))
	coins := r.arrivals(t, g.Script())

	template, _ := g.spend(g.last, paying(payee), coins[0], coins[1])
	byOldKeys := make([][]bitcoin.Signature, 7)
	for member := range 5 {
		byOldKeys[member] = g.last.Sign(g.keys[member], template)
	}
	r.expect(t, g.treasury, ledger.BadSignature, g.last.Assemble(template, byOldKeys))
	elsewhere := coins[0]
	elsewhere.at = elsewhere.at.In(0)
	_, asOldCoin := g.spend(g.last, paying(payee), elsewhere)
	r.expect(t, g.treasury, ledger.BadSignature, asOldCoin)

	// It was planned under wallet 1, so only its payment to wallet 2 comes back as a deposit.
	parent, raw := g.spend(g.last, paying(g.in(0, 0, 0), g.in(2, 0, 0), g.in(1, 0, 0)), coins...)
	change := arrival{Coin: bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: parent.ID(), Index: 2}, Amount: parent.Outputs[2].Amount}, at: bitcoin.Place{}.In(1)}
	_, child := g.spend(g.last, paying(g.in(2, 0, 0)), change)
	r.expect(t, g.treasury, ledger.Accepted, raw, child)
	totals := r.settle(t, g.treasury)
	require.Equal(t, [][3]int{{2, 0, 0}}, places(r.arrivals(t, g.Script())[len(coins):]))
	require.Equal(t, []bitcoin.Amount{5002, 5002, 5*testCoin - 6*testFee}, []bitcoin.Amount{totals.Paid, totals.Received, totals.Unspent})
}

func TestAMemberGetsNoFeedUntilTheNodeKnowsItsHomes(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newRotating(t)
	ranges := []ledger.Range{{Treasury: 1}, g.begins(1)}
	g.widen(t, r, 0, ranges...)
	_, err := watch(t.Context(), g.signer(r, 0, 1, ranges...), 0, func(*view) bool { return true })
	require.Error(t, err) // the next test has the reason

	g.widen(t, r, 1, ranges...)
	_, err = watch(t.Context(), g.signer(r, 0, 1, ranges...), 0, func(v *view) bool { return v.current })
	require.NoError(t, err)
}

func TestANodeSaysThatItLacksTheHomesBeforeAFollowerGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, answer := runTimed(t, memstore.New()), httptest.NewRecorder()
		ctx, cancel := context.WithTimeout(t.Context(), protocol.Silence)
		defer cancel()
		url := fmt.Sprintf("%s%x%s?after=0&%s=1", protocol.Prefix, r.tr.Script(), protocol.Feed, protocol.Wallets)
		r.handler(true).ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, url, nil))
		require.Equal(t, http.StatusServiceUnavailable, answer.Code)
		require.Contains(t, answer.Body.String(), "doesn't watch the homes")
		require.Less(t, time.Since(r.began), protocol.Silence)
	})
}

func TestAStreamSaysThatAWalletIsPreparedAndTheNodeWatchesNoMore(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newRotating(t)
	ctx, cancel := context.WithTimeout(t.Context(), testLimit)
	defer cancel()
	l, expected := g.signer(r, 0, 0), []string{g.begins(1).Wallet, ""}
	err := l.Follow(ctx, ledger.Point{}, func(u ledger.Update) error {
		if u.Prepared == expected[0] {
			expected = expected[1:]
		}
		if len(expected) == 0 {
			return errEnough
		}
		l.(ledger.Preparing).Expect(expected[0])
		return nil
	})
	require.ErrorIs(t, err, errEnough)
	require.Zero(t, r.addresses.size())
}

func TestAWalletMustBeLikeTheFirst(t *testing.T) {
	g := newRotating(t)
	smaller, err := bitcoin.NewWallet(bitcoin.Regtest, 1, []bitcoin.PublicKey{g.keys[0].Public()})
	require.NoError(t, err)
	for _, ranges := range [][]ledger.Range{{{Wallet: "text"}}, {{Wallet: string(smaller.WitnessScript())}}, {{}, g.begins(1)}, {{Addresses: bitcoin.MaxIndex + 1}}} {
		require.Error(t, checkWallets(&protocol.Widening{Ranges: ranges}, &protocol.Voucher{Witness: g.WitnessScript()}))
	}
}

// BenchmarkFeedInANewWallet times how long the signers of 10,000 treasuries, with 100 addresses each, wait for their feeds.
// Run it with -benchtime 1x.
func BenchmarkFeedInANewWallet(b *testing.B) {
	r, g := run(b, Config{}), newRotating(b)
	extent := ledger.Extent(slices.Repeat([]uint32{100}, 10_000))
	g.widen(b, r, 0, extent.Ranges()...)
	ranges, began := append(extent.Ranges(), g.begins(1)), time.Now()
	var following errgroup.Group
	for member := range 3 {
		following.Go(func() error {
			_, err := watch(b.Context(), g.signer(r, member, 1, ranges...), 0, func(v *view) bool { return v.current })
			return err
		})
	}
	require.NoError(b, following.Wait())
	b.ReportMetric(time.Since(began).Seconds()*1000, "ms-to-feed")
	g.widen(b, r, 1, ranges...)
	b.ReportMetric(time.Since(began).Seconds(), "s-to-watch")
}
