package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

func (r *running) found(t *testing.T, g *group, charter [32]byte) [32]byte {
	t.Helper()
	holder, _, err := r.client.NoteHolder(t.Context(), g.WitnessScript(), charter)
	must(t, err)
	return holder
}

func (r *running) storeNote(t *testing.T, g *group, stored []byte) {
	var batch store.Batch
	batch.Set(holderKey(g.Script()), stored)
	must(t, r.kv.Write(&batch))
}

// signerOf returns the ledger as one of a group's signers sees it.
func (r *running) signerOf(g *group) ledger.Ledger {
	l := r.client.Watch(g.Script())
	l.(ledger.Vouching).VouchAs(ledger.Member{Witness: g.WitnessScript(), ChainCode: g.chainCode, Key: g.keys[0]})
	return l
}

// shownTo returns the entries that a group's signer gets, until its feed is current or fails.
func (r *running) shownTo(t *testing.T, g *group) (entries []ledger.Entry, err error) {
	err = r.signerOf(g).Follow(t.Context(), ledger.Point{}, func(u ledger.Update) error {
		if entries = append(entries, u.Entries...); u.Current {
			return errEnough
		}
		return nil
	})
	return entries, err
}

// claimAs returns the answer to the last key.
func (r *running) claimAs(t *testing.T, g *group, keys []bitcoin.PrivateKey, to [32]byte) (holder [32]byte, err error) {
	for _, key := range keys {
		holder, err = r.client.ClaimHolder(t.Context(), ledger.Member{Witness: g.WitnessScript(), Key: key}, to)
	}
	return holder, err
}

func (r *running) mustClaim(t *testing.T, g *group, to [32]byte) {
	t.Helper()
	if holder, err := r.claimAs(t, g, g.keys[:5], to); err != nil || holder != to {
		t.Fatalf("after a quorum's claims, the holder is %x: %v", holder, err)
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
	r, g := run(t, Config{}), newGroup(t, 1)
	r.storeNote(t, g, firstCharter[:]) // as release 0.5.0 wrote it
	for range 2 {
		for _, to := range [][32]byte{secondCharter, {}} {
			if holder := r.swap(t, g, firstCharter, to); holder != firstCharter || r.found(t, g, to) != firstCharter {
				t.Fatal("a call that no member signed has replaced the holder")
			}
		}
		if _, err := r.claimAs(t, g, newGroup(t, 2).keys, secondCharter); err == nil {
			t.Fatal("the node takes strangers' claims")
		}
		if holder, err := r.claimAs(t, g, slices.Repeat(g.keys[5:], 3), secondCharter); err != nil || holder != firstCharter {
			t.Fatalf("after two members' claims, the holder is %x: %v", holder, err)
		}
		r.mustClaim(t, g, firstCharter)
	}
}

func TestOnlyAQuorumReplacesAHolder(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.found(t, g, thirdCharter)
	r.mustClaim(t, g, firstCharter)
	r.mustClaim(t, g, secondCharter)
	if holder, err := r.claimAs(t, g, g.keys[:4], firstCharter); err != nil || holder != secondCharter {
		t.Errorf("four of the replaced charter's signers start again, and the holder is %x: %v", holder, err)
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
		r.found(t, g, firstCharter)
		old := g
		r.widen(t, g, ranges...)
		for _, next := range charters {
			old, g = g, g.under(t, next)
			r.found(t, g, next)
			_, err := r.claimAs(t, g, g.keys[:4], next)
			must(t, err)
			restart()
			if holder, err := r.claimAs(t, g, g.keys[4:5], next); err != nil || holder != next {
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
	r.found(t, g, firstCharter)
	r.widen(t, g, ledger.Range{Addresses: 10})
	r.found(t, g, secondCharter)
	r.send(t, payer, r.fund(t, payer, 1)[0], g.at(0, 3))
	r.widen(t, g, ledger.Range{Addresses: 10})
	return r, g
}

func TestNoCharterIsShownAnothersDeposits(t *testing.T) {
	t.Parallel()
	r, g := paidAtADepositAddress(t)
	_, unsigned := r.client.SwapHolder(t.Context(), g.Script(), firstCharter, secondCharter)
	_, _, founded := r.client.NoteHolder(t.Context(), g.WitnessScript(), secondCharter)
	_, signed := r.claimAs(t, g, g.keys, secondCharter)
	for _, err := range []error{unsigned, founded, signed} {
		if err == nil || !strings.Contains(err.Error(), errFurtherCoins.Error()) {
			t.Errorf("the second charter gets: %v", err)
		}
	}
	if entries, err := r.shownTo(t, g.under(t, secondCharter)); len(entries) > 0 || !errors.Is(err, ledger.ErrNoAnswer) {
		t.Errorf("its signer follows the feed: %v", err)
	}
}

func TestAGroupWhoseDepositAddressWasPaidCanBeFoundedAnew(t *testing.T) {
	knownbug.Expect(t, "the second charter is refused: .*has coins at further addresses")
	r, g := paidAtADepositAddress(t)
	if _, err := r.claimAs(t, g, g.keys, secondCharter); err != nil {
		t.Errorf("the second charter is refused: %v", err)
	}
}

// A founding by release 0.5.0 makes the very call that the stranger does.
func TestAStrangerCannotClaimAnAddressBeforeItsFounding(t *testing.T) {
	knownbug.Expect(t, "the stranger's note stands")
	r, g := run(t, Config{}), newGroup(t, 1)
	if r.swap(t, g, [32]byte{}, thirdCharter); r.found(t, g, firstCharter) != firstCharter {
		t.Error("the stranger's note stands")
	}
}

// Its programs send no witness script.
func TestAGroupOfRelease050KeepsItsAddress(t *testing.T) {
	t.Parallel()
	for _, goOn := range []func(*running, *group){
		func(*running, *group) {},
		func(r *running, g *group) { r.widen(t, g, ledger.Range{Addresses: 1}) },
		func(r *running, g *group) { r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee) },
	} {
		r, g := run(t, Config{}), newGroup(t, 1)
		r.swap(t, g, [32]byte{}, firstCharter)
		if goOn(r, g); r.found(t, g, secondCharter) != firstCharter {
			t.Error("a second founding took the address")
		}
	}
}

// Four members have claimed it, so one more claim would carry.
func TestAnAbandonedFoundingTakesNoAddressLater(t *testing.T) {
	t.Parallel()
	var clock atomic.Int64
	lapse := func() { clock.Add(int64(claimLife + time.Second)) }
	for name, goOn := range map[string]func(*running, *group){
		"the claims lapse":         func(*running, *group) { lapse() },
		"its signers claim it":     func(r *running, g *group) { r.mustClaim(t, g, firstCharter) },
		"its signers start again":  func(r *running, g *group) { lapse(); r.found(t, g, firstCharter) },
		"the founding is repeated": func(r *running, g *group) { lapse(); r.found(t, g, secondCharter) },
		"it pays":                  func(r *running, g *group) { lapse(); r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee) },
	} {
		r, g := run(t, Config{claimTime: func() time.Time { return time.Unix(0, clock.Load()) }}), newGroup(t, 1)
		r.mustClaim(t, g, firstCharter)
		_, err := r.claimAs(t, g, g.keys[:4], secondCharter)
		must(t, err)
		goOn(r, g)
		if holder, err := r.claimAs(t, g, g.keys[3:], secondCharter); err != nil || holder != firstCharter {
			t.Errorf("four signers start after %s, and the holder is %x: %v", name, holder, err)
		}
	}
}

func TestAnUnsignedNoteYieldsToNoFewStraySigners(t *testing.T) {
	t.Parallel()
	r, old, g := run(t, Config{}), newGroup(t, 1), newGroup(t, 2)
	r.swap(t, old, [32]byte{}, firstCharter)
	r.found(t, g, firstCharter)
	for _, g := range []*group{old, g} {
		if holder, err := r.claimAs(t, g, g.keys[:4], secondCharter); err != nil || holder != firstCharter {
			t.Errorf("the holder is %x: %v", holder, err)
		}
	}
}

// Its signers make no claim, but may ask for their addresses. A watch on those would shut out the group that paid.
func TestNoAddressesAreWatchedForACharterThatWouldHalt(t *testing.T) {
	t.Parallel()
	for _, noted := range []string{"by release 0.5.0", "by a founding", "by claims before", "by claims after"} {
		r, g := run(t, Config{}), newGroup(t, 1)
		switch noted {
		case "by release 0.5.0":
			r.swap(t, g, [32]byte{}, firstCharter)
		case "by a founding":
			r.found(t, g, firstCharter)
		case "by claims before":
			r.mustClaim(t, g, firstCharter)
		}
		if r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee); noted == "by claims after" {
			r.mustClaim(t, g, firstCharter)
		}
		err := r.vouch(t.Context(), g.under(t, secondCharter), g.keys, ledger.Range{Addresses: 1})
		if err == nil || !strings.Contains(err.Error(), errOtherChainCode.Error()) {
			t.Errorf("noted %s: the watch on that charter's addresses gets %v", noted, err)
		}
		if r.swap(t, g, firstCharter, secondCharter) != firstCharter || r.found(t, g, secondCharter) != firstCharter {
			t.Fatalf("noted %s: the group that paid has lost its address", noted)
		}
		r.widen(t, g, ledger.Range{Addresses: 1})
	}
}

func TestADamagedNoteFavoursNoCharter(t *testing.T) {
	t.Parallel()
	r, g, ranges := run(t, Config{}), newGroup(t, 1), ledger.Range{Addresses: 1}
	r.storeNote(t, g, firstCharter[1:])
	if r.vouch(t.Context(), g.under(t, secondCharter), g.keys[:3], ranges) == nil {
		t.Fatal("three signers of another charter get its addresses watched")
	}
	r.mustClaim(t, g, firstCharter)
	r.widen(t, g, ranges)
	r.mustClaim(t, g, secondCharter)
	r.storeNote(t, g, secondCharter[1:])
	if _, err := r.shownTo(t, g); !errors.Is(err, ledger.ErrNoAnswer) {
		t.Errorf("the replaced charter's signer follows the feed: %v", err)
	}
	if _, err := r.shownTo(t, g.under(t, secondCharter)); !errors.Is(err, errEnough) {
		t.Errorf("the holder's signer doesn't: %v", err)
	}
}

// Release 0.5.0 watched one charter's addresses under another's note.
func TestACharterThatHasOnlyTheNoteMustClaimTheAddress(t *testing.T) {
	t.Parallel()
	r, g, ranges := run(t, Config{}), newGroup(t, 1), ledger.Range{Addresses: 1}
	r.widen(t, g, ranges)
	if r.storeNote(t, g, secondCharter[:]); r.found(t, g, secondCharter) == secondCharter {
		t.Fatal("its signers are told that they hold the address")
	}
	r.mustClaim(t, g, secondCharter)
	r.widen(t, g.under(t, secondCharter), ranges)
}

func TestAReplacedGroupRefusesNothingAndAQuorumCanGoBackToIt(t *testing.T) {
	t.Parallel()
	r, g, payer, ranges := run(t, Config{}), newGroup(t, 1), newTreasury(t, 2), ledger.Range{Addresses: 10}
	r.mustClaim(t, g, firstCharter)
	r.widen(t, g, ranges)
	l, updates := r.signerOf(g), 0
	err := l.Follow(t.Context(), ledger.Point{}, func(ledger.Update) error {
		if updates++; updates == 1 {
			r.mustClaim(t, g, secondCharter)
		} else if updates > 60 {
			return errEnough
		}
		return nil
	})
	if _, unsettled := l.Settle(t.Context()); !errors.Is(err, ledger.ErrNoAnswer) || unsettled == nil {
		t.Fatalf("the replaced group's feed ends with %v, and it settles with %v", err, unsettled)
	}

	r.send(t, payer, r.fund(t, payer, 1)[0], g.at(0, 3))
	if holder, err := r.claimAs(t, g, g.keys[:5], firstCharter); err != nil || holder != firstCharter {
		t.Fatalf("the holder is %x: %v", holder, err)
	}
	r.widen(t, g, ranges)
	wantArrivals(t, r.arrivals(t, g.Script()), "50000 at 0/3 from outside")
}

// Under release 0.5.0, a founding took the note even if it was then given up.
func TestAGroupThatPaidUnderAnothersNoteKeepsItsFeed(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.storeNote(t, g, secondCharter[:])
	r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee)
	r.mustClaim(t, g, secondCharter)
	_, err := r.signerOf(g).Settle(t.Context())
	must(t, err)
	r.mustClaim(t, g, firstCharter)
	r.widen(t, g, ledger.Range{Addresses: 1})
}

func TestAReplacedGroupIsShownThePaymentsThatFollow(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.widen(t, g, ledger.Range{Addresses: 1})
	r.mustClaim(t, g, secondCharter)
	r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee)
	if entries, err := r.shownTo(t, g); len(entries) != 2 || len(entries[1].Spends) != 1 || !errors.Is(err, ledger.ErrNoAnswer) {
		t.Errorf("it gets %v, and then %v", entries, err)
	}
}

func TestEachTakeoverOfAnAddressIsCounted(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.storeNote(t, g, firstCharter[:])
	for want, holder := range [][32]byte{firstCharter, secondCharter, firstCharter} {
		r.mustClaim(t, g, holder)
		if _, turn, err := r.client.NoteHolder(t.Context(), g.WitnessScript(), firstCharter); err != nil || turn != uint64(want) {
			t.Errorf("takeover %d has turn %d: %v", want, turn, err)
		}
	}
}
