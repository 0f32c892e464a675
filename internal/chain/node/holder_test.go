package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

// The fingerprints of three charters. The first has the chain code of newGroup(t, 1).
var firstCharter, secondCharter, thirdCharter = [32]byte{1}, [32]byte{2}, [32]byte{3}

func (r *running) swap(t *testing.T, g *group, from, to [32]byte) [32]byte {
	t.Helper()
	holder, err := r.client.SwapHolder(t.Context(), g.Script(), from, to)
	must(t, err)
	return holder
}

// claimAs returns the answer to the last key.
func (r *running) claimAs(t *testing.T, g *group, keys []bitcoin.PrivateKey, from, to [32]byte) (holder [32]byte, err error) {
	for _, key := range keys {
		holder, err = r.client.ClaimHolder(t.Context(), ledger.Member{Witness: g.WitnessScript(), Key: key}, from, to, 0)
	}
	return holder, err
}

func (r *running) mustClaim(t *testing.T, g *group, from, to [32]byte) {
	t.Helper()
	if holder, err := r.claimAs(t, g, g.keys[:3], from, to); err != nil || holder != to {
		t.Fatalf("after three members' claims, the holder is %x: %v", holder, err)
	}
}

// under returns the group that another charter makes of the same keys.
func (g group) under(t *testing.T, fingerprint [32]byte) *group {
	var err error
	g.chainCode = bitcoin.MarkerChainCode(fingerprint)
	g.deriver, err = bitcoin.NewDeriver(g.WitnessScript(), g.chainCode)
	must(t, err)
	return &g
}

// Liars must not be enough. A running quorum must, and so must the keys that a salvage has.
func TestAQuorumOfAnyThresholdGetsAddressesWatched(t *testing.T) {
	keys, note := slices.Concat(newTreasury(t, 1).keys, newTreasury(t, 2).keys), new(protocol.Widening).Note()
	var public []bitcoin.PublicKey
	for _, key := range keys {
		public = append(public, key.Public())
		for m, n := 1, len(public); m <= n && n >= 3; m++ {
			wallet, err := bitcoin.NewWallet(bitcoin.Regtest, m, public)
			must(t, err)
			voucher := protocol.Vouch(wallet.WitnessScript(), keys[0], note)
			enough, err := voucher.Check(wallet.Script(), note)
			must(t, err)
			if c := chartertest.New(m, n).Charter; enough > min(c.Quorum(), m) || enough <= c.Liars() {
				t.Errorf("%d of %d: it takes %d members; the quorum is %d, and %d may lie", m, n, enough, c.Quorum(), c.Liars())
			}
		}
	}
}

func TestACallerWithNoKeyCannotReplaceAHolder(t *testing.T) {
	t.Parallel()
	kv, g := memstore.New().State, newGroup(t, 1)
	r := runOn(t, Config{}, kv)
	var earlier store.Batch // as release 0.5.0 wrote it
	earlier.Set(holderKey(g.Script()), firstCharter[:])
	must(t, kv.Write(&earlier))
	for range 2 {
		for _, to := range [][32]byte{secondCharter, {}} {
			if holder := r.swap(t, g, firstCharter, to); holder != firstCharter {
				t.Fatal("a call that no member signed has replaced the holder")
			}
		}
		if _, err := r.claimAs(t, g, newGroup(t, 2).keys, firstCharter, secondCharter); err == nil {
			t.Fatal("the node takes strangers' claims")
		}
		if holder, err := r.claimAs(t, g, slices.Repeat(g.keys[5:], 3), firstCharter, secondCharter); err != nil || holder != firstCharter {
			t.Fatalf("after two members' claims, the holder is %x: %v", holder, err)
		}
		r.mustClaim(t, g, firstCharter, firstCharter)
	}
}

func TestFewMembersReplaceAFirmHolderOnlyByNamingIt(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.swap(t, g, [32]byte{}, thirdCharter) // a stranger came first
	r.mustClaim(t, g, thirdCharter, firstCharter)
	r.mustClaim(t, g, firstCharter, secondCharter)
	for _, from := range [][32]byte{firstCharter, thirdCharter, {}} {
		if holder, err := r.claimAs(t, g, g.keys[:4], from, firstCharter); err != nil || holder != secondCharter {
			t.Errorf("four of the replaced charter's signers start again, and the holder is %x: %v", holder, err)
		}
	}
	if r.vouch(t.Context(), g, g.keys, ledger.Range{Addresses: 1}) == nil {
		t.Error("the node watches the replaced charter's addresses")
	}
}

// The last founding is of the first charter again. The node restarts at each step.
func TestAGroupWithDepositAddressesCanBeFoundedAnew(t *testing.T) {
	t.Parallel()
	for _, charters := range [][][32]byte{{secondCharter}, {secondCharter, firstCharter}} {
		kv, g, payer, ranges := memstore.New().State, newGroup(t, 1), newTreasury(t, 2), []ledger.Range{{Addresses: 10}, {Treasury: 1}}
		r := runOn(t, Config{}, kv)
		restart := func() { r.halt(); r = runOn(t, Config{}, kv) }
		holder, old := r.swap(t, g, [32]byte{}, firstCharter), g
		r.widen(t, g, ranges...)
		for _, next := range charters {
			old, g = g, g.under(t, next)
			r.swap(t, g, holder, next)
			_, err := r.claimAs(t, g, g.keys[:2], holder, next)
			must(t, err)
			restart()
			if holder, err = r.claimAs(t, g, g.keys[2:3], holder, next); err != nil || holder != next {
				t.Fatalf("the holder is %x: %v", holder, err)
			}
			if len(charters) > 1 {
				restart()
				r.settle(t, payer)
			}
			r.widen(t, g, ranges...)
		}
		var want []string
		coins := r.fund(t, payer, 6)
		for _, index := range []uint32{3, 4} {
			for _, to := range [][]byte{old.at(0, index), old.at(1, 0), g.at(0, index)} {
				r.send(t, payer, coins[0], to)
				coins = coins[1:]
			}
			r.widen(t, g, ranges...)
			got := r.arrivals(t, g.Script())
			want = append(want, fmt.Sprintf("%d at 0/%d from outside", got[0].Amount, index))
			wantArrivals(t, got, want...)
			restart()
		}
		r.expect(t, g.treasury, ledger.Accepted, g.spend(nil, r.arrivals(t, g.Script())...))
	}
}

// paidAtADepositAddress returns a node on which a second founding has begun, and the first charter has then been paid.
func paidAtADepositAddress(t *testing.T) (*running, *group) {
	r, g, payer := run(t, Config{}), newGroup(t, 1), newTreasury(t, 2)
	r.swap(t, g, [32]byte{}, firstCharter)
	r.widen(t, g, ledger.Range{Addresses: 10})
	r.swap(t, g, firstCharter, secondCharter)
	r.send(t, payer, r.fund(t, payer, 1)[0], g.at(0, 3))
	r.widen(t, g, ledger.Range{Addresses: 10})
	return r, g
}

func TestNoCharterIsShownAnothersDeposits(t *testing.T) {
	t.Parallel()
	r, g := paidAtADepositAddress(t)
	_, unsigned := r.client.SwapHolder(t.Context(), g.Script(), firstCharter, secondCharter)
	_, signed := r.claimAs(t, g, g.keys, firstCharter, secondCharter)
	for _, err := range []error{unsigned, signed} {
		if err == nil || !strings.Contains(err.Error(), errFurtherCoins.Error()) {
			t.Errorf("the second charter gets: %v", err)
		}
	}
	l := r.client.Watch(g.Script())
	l.(ledger.Vouching).VouchAs(ledger.Member{Witness: g.WitnessScript(), ChainCode: bitcoin.MarkerChainCode(secondCharter), Key: g.keys[0]})
	if err := l.Follow(t.Context(), ledger.Point{}, func(ledger.Update) error { return errEnough }); !errors.Is(err, ledger.ErrNoAnswer) {
		t.Errorf("its signer follows the feed: %v", err)
	}
}

func TestAGroupWhoseDepositAddressWasPaidCanBeFoundedAnew(t *testing.T) {
	knownbug.Expect(t, "the second charter is refused: .*has coins at further addresses")
	r, g := paidAtADepositAddress(t)
	if _, err := r.claimAs(t, g, g.keys, firstCharter, secondCharter); err != nil {
		t.Errorf("the second charter is refused: %v", err)
	}
}

// A founding has no key, so its call looks like the stranger's.
func TestAStrangerCannotClaimAnAddressBeforeItsFounding(t *testing.T) {
	knownbug.Expect(t, "the stranger's note stands")
	r, g := run(t, Config{}), newGroup(t, 1)
	if r.swap(t, g, [32]byte{}, thirdCharter); r.swap(t, g, [32]byte{}, firstCharter) != firstCharter {
		t.Error("the stranger's note stands")
	}
}

func TestAnAbandonedFoundingTakesNoAddressLater(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(*running, *group){
		"its signers start again": func(r *running, g *group) { r.mustClaim(t, g, firstCharter, firstCharter) },
		"it pays":                 func(r *running, g *group) { r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee) },
	} {
		r, g := run(t, Config{}), newGroup(t, 1)
		r.mustClaim(t, g, firstCharter, firstCharter)
		_, err := r.claimAs(t, g, g.keys[:2], firstCharter, secondCharter)
		must(t, err)
		goOn(r, g)
		if holder, _ := r.claimAs(t, g, g.keys[2:3], firstCharter, secondCharter); holder == secondCharter {
			t.Errorf("one signer takes the address from a group after %s", name)
		}
	}
}

func TestAReplacedGroupRefusesNothingAndAQuorumCanGoBackToIt(t *testing.T) {
	t.Parallel()
	r, g, payer, ranges := run(t, Config{}), newGroup(t, 1), newTreasury(t, 2), ledger.Range{Addresses: 10}
	r.mustClaim(t, g, firstCharter, firstCharter)
	r.widen(t, g, ranges)
	l := r.client.Watch(g.Script())
	l.(ledger.Vouching).VouchAs(ledger.Member{Witness: g.WitnessScript(), ChainCode: g.chainCode, Key: g.keys[0]})
	updates := 0
	err := l.Follow(t.Context(), ledger.Point{}, func(ledger.Update) error {
		if updates++; updates == 1 {
			r.mustClaim(t, g, firstCharter, secondCharter)
		} else if updates > 60 {
			return errEnough
		}
		return nil
	})
	if _, unsettled := l.Settle(t.Context()); !errors.Is(err, ledger.ErrNoAnswer) || unsettled == nil {
		t.Fatalf("the replaced group's feed ends with %v, and it settles with %v", err, unsettled)
	}

	r.send(t, payer, r.fund(t, payer, 1)[0], g.at(0, 3))
	if holder, err := r.claimAs(t, g, g.keys[:5], firstCharter, firstCharter); err != nil || holder != firstCharter {
		t.Fatalf("the holder is %x: %v", holder, err)
	}
	r.widen(t, g, ranges)
	wantArrivals(t, r.arrivals(t, g.Script()), "50000 at 0/3 from outside")
}

// The notes are those that release 0.5.0 left, and those that members have claimed before or after the payment.
func TestNoAddressPassesToACharterThatWouldHalt(t *testing.T) {
	t.Parallel()
	for _, claimed := range []string{"never", "before", "after"} {
		r, g := run(t, Config{}), newGroup(t, 1)
		if r.swap(t, g, [32]byte{}, firstCharter); claimed == "before" {
			r.mustClaim(t, g, firstCharter, firstCharter)
		}
		if r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee); claimed == "after" {
			r.claimAtHead(t, g, firstCharter)
		}
		for _, from := range [][32]byte{firstCharter, secondCharter} {
			if _, err := r.claimAs(t, g, g.keys, from, secondCharter); err == nil {
				t.Errorf("claimed %s: the node takes the claims of a group that knows nothing of the payment", claimed)
			}
		}
		if r.vouch(t.Context(), g.under(t, secondCharter), g.keys, ledger.Range{Addresses: 1}) == nil {
			t.Errorf("claimed %s: the node watches that group's addresses", claimed)
		}
		if r.swap(t, g, firstCharter, secondCharter) != firstCharter {
			t.Fatalf("claimed %s: the group that paid has lost its address", claimed)
		}
		r.mustClaim(t, g, firstCharter, firstCharter)
		r.widen(t, g, ledger.Range{Addresses: 1})
	}
}

// claimAtHead has a quorum claim the address for a group that has applied the whole feed.
func (r *running) claimAtHead(t *testing.T, g *group, to [32]byte) {
	t.Helper()
	totals, err := r.client.Totals(t.Context(), g.Script())
	must(t, err)
	for _, key := range g.keys[:5] {
		_, err := r.client.ClaimHolder(t.Context(), ledger.Member{Witness: g.WitnessScript(), Key: key}, to, to, totals.Head)
		must(t, err)
	}
}

// settleAs fails if a group's signers get no feed.
func (r *running) settleAs(t *testing.T, g *group) error {
	l := r.client.Watch(g.Script())
	l.(ledger.Vouching).VouchAs(ledger.Member{Witness: g.WitnessScript(), ChainCode: g.chainCode, Key: g.keys[0]})
	_, err := l.Settle(t.Context())
	return err
}

func TestAnUnsignedNoteYieldsToNoFewStraySigners(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.swap(t, g, [32]byte{}, firstCharter)
	if holder, err := r.claimAs(t, g, g.keys[:4], secondCharter, secondCharter); err != nil || holder != firstCharter {
		t.Errorf("the holder is %x: %v", holder, err)
	}
}

// Under release 0.5.0, a founding took the note even if it was then given up.
func TestAGroupThatPaidUnderAnothersNoteKeepsItsFeed(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.swap(t, g, [32]byte{}, secondCharter)
	r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee)
	r.mustClaim(t, g, secondCharter, secondCharter)
	must(t, r.settleAs(t, g))
	r.claimAtHead(t, g, firstCharter)
	r.widen(t, g, ledger.Range{Addresses: 1})
}

// With no feed, the group can't apply the payment, and so can't say that it was its own.
func TestAGroupThatPaysAfterItWasReplacedCanGoBack(t *testing.T) {
	knownbug.Expect(t, "it can't go back: .*has spent from it")
	r, g := run(t, Config{}), newGroup(t, 1)
	r.mustClaim(t, g, firstCharter, firstCharter)
	r.mustClaim(t, g, firstCharter, secondCharter)
	r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee)
	if _, err := r.claimAs(t, g, g.keys, firstCharter, firstCharter); err != nil {
		t.Errorf("it can't go back: %v", err)
	}
}
