package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
)

// The fingerprints of three charters. The first has the chain code of newGroup(t, 1).
var firstCharter, secondCharter, thirdCharter = [32]byte{1}, [32]byte{2}, [32]byte{3}

// found reports whether the node takes a charter's note. key is nil for a founding that signs nothing.
func (r *running) found(t *testing.T, g *group, charter [32]byte, key *bitcoin.PrivateKey) bool {
	t.Helper()
	holder, err := r.client.NoteHolder(t.Context(), g.WitnessScript(), charter, key)
	if err != nil && !isOtherCharter(err) || err == nil && holder != charter {
		t.Fatalf("the holder is %x: %v", holder, err)
	}
	return err == nil
}

func isOtherCharter(err error) bool {
	return err != nil && strings.Contains(err.Error(), errOtherCharter.Error())
}

func (r *running) wantHolder(t *testing.T, g *group, shown, signed [32]byte) {
	t.Helper()
	holder, err := r.client.Holder(t.Context(), g.Script())
	must(t, err)
	firm, err := r.client.SignedHolder(t.Context(), g.Script())
	must(t, err)
	if holder != shown || firm != signed {
		t.Errorf("the holder is %x, and by a signed note %x", holder, firm)
	}
}

// watches reports whether some members soon get a group's first deposit address watched.
func (r *running) watches(t *testing.T, g *group, members []bitcoin.PrivateKey) bool {
	soon, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	return r.vouch(soon, g, members, ledger.Range{Addresses: 1}) == nil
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
			must(t, voucher.Check(wallet.Script(), note))
			enough := voucher.Group().WeakQuorum()
			if c := chartertest.New(m, n).Charter; enough > min(c.Quorum(), m) || enough <= c.Liars() {
				t.Errorf("%d of %d: it takes %d members; the quorum is %d, and %d may lie", m, n, enough, c.Quorum(), c.Liars())
			}
		}
	}
}

func TestNobodyReplacesAHolder(t *testing.T) {
	t.Parallel()
	turnAndClaim := slices.Concat([]byte{0, 2}, make([]byte, 33), secondCharter[:], []byte{9})
	for noted, note := range map[string]func(*running, *group){
		"by a member":      func(r *running, g *group) { r.found(t, g, firstCharter, &g.keys[6]) },
		"by release 0.5.0": func(r *running, g *group) { r.storeNote(t, g, firstCharter[:]) },
		"by release 0.6.0": func(r *running, g *group) { r.storeNote(t, g, slices.Concat(firstCharter[:], turnAndClaim)) },
		"and then watched": func(r *running, g *group) {
			r.found(t, g, firstCharter, nil)
			r.widen(t, g, ledger.Range{Addresses: 1})
		},
	} {
		kv, g := memstore.New().State, newGroup(t, 1)
		r := runOn(t, Config{}, kv)
		note(r, g)
		r.halt()
		r = runOn(t, Config{}, kv)
		for i := range g.keys {
			if r.found(t, g, secondCharter, &g.keys[i]) || r.found(t, g, secondCharter, nil) {
				t.Fatalf("noted %s: a second charter is founded", noted)
			}
		}
		if !r.found(t, g, firstCharter, nil) || !r.found(t, g, firstCharter, &g.keys[0]) {
			t.Errorf("noted %s: the holder's signers are refused", noted)
		}
		r.wantHolder(t, g, firstCharter, firstCharter)
	}
}

// This stranger has the charter, and so the witness script.
func TestAStrangerCannotClaimAnAddressBeforeItsFounding(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	if _, err := r.client.NoteHolder(t.Context(), g.WitnessScript(), thirdCharter, &newGroup(t, 2).keys[0]); err == nil {
		t.Error("the node takes a stranger's signature")
	}
	replayed := protocol.Founding{Charter: firstCharter, Witness: g.WitnessScript()}
	forged := protocol.Founding{Charter: thirdCharter, Witness: g.WitnessScript()}
	for call, body := range map[string][]byte{
		protocol.Holder: slices.Concat(make([]byte, 32), thirdCharter[:]),
		protocol.Found + "?signed=" + replayed.Sign(g.keys[0]): forged.Append(nil),
		protocol.Found + "?signed=zz":                          forged.Append(nil),
		protocol.Found:                                         (&protocol.Founding{Charter: thirdCharter}).Append(nil),
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprintf("http://%s/v1/%x%s", r.addr, g.Script(), call), bytes.NewReader(body))
		must(t, err)
		answer, err := http.DefaultClient.Do(request)
		must(t, err)
		must(t, answer.Body.Close())
		if answer.StatusCode/100 != 4 {
			t.Errorf("%s gets %s", call, answer.Status)
		}
	}
	r.wantHolder(t, g, [32]byte{}, [32]byte{})
	r.found(t, g, thirdCharter, nil)
	r.wantHolder(t, g, thirdCharter, [32]byte{})
	if !r.found(t, g, firstCharter, &g.keys[0]) {
		t.Error("the stranger's note stands")
	}
	r.wantHolder(t, g, firstCharter, firstCharter)
}

// Release 0.6.0 signs no founding, and nor does an operator without the passphrase.
func TestAnUnsignedNoteBarsOtherUnsignedFoundingsUntilASignerSignsIt(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	if !r.found(t, g, firstCharter, nil) || r.found(t, g, secondCharter, nil) {
		t.Error("the first founding is not the one that stands")
	}
	if !r.found(t, g, firstCharter, &g.keys[0]) || r.found(t, g, secondCharter, &g.keys[1]) {
		t.Error("its signer's note is not the one that stands")
	}
}

func TestAStrangersNoteKeepsNoGroupFromItsDeposits(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee) // which shows the witness script to all
	r.found(t, g, thirdCharter, nil)
	r.widen(t, g, ledger.Range{Addresses: 1})
	if r.found(t, g, thirdCharter, nil) || !r.found(t, g, firstCharter, nil) {
		t.Error("the charter whose addresses are watched is not the one that can be noted")
	}
	r.wantHolder(t, g, firstCharter, firstCharter)
}

// A liar may have signed the note, or release 0.5.0 took it for a founding that was given up. Or the note is right, and the
// callers are a few signers that a second charter has left behind.
func TestItTakesAQuorumToHaveAddressesWatchedAgainstANote(t *testing.T) {
	for noted, note := range map[string]func(*testing.T, *running, *group){
		"by a member":      func(t *testing.T, r *running, g *group) { r.found(t, g, secondCharter, &g.keys[6]) },
		"by release 0.5.0": func(t *testing.T, r *running, g *group) { r.storeNote(t, g, secondCharter[:]) },
		"and damaged":      func(t *testing.T, r *running, g *group) { r.storeNote(t, g, firstCharter[1:]) },
	} {
		t.Run(noted, func(t *testing.T) {
			t.Parallel()
			r, g := run(t, Config{}), newGroup(t, 1)
			note(t, r, g)
			r.send(t, g.treasury, r.fund(t, g.treasury, 1)[0], payee)
			if r.watches(t, g, g.keys[:4]) || r.addresses.size() > 0 {
				t.Fatal("four members are enough")
			}
			_, err := r.signerOf(g).Settle(t.Context())
			must(t, err)
			must(t, r.vouch(t.Context(), g, g.keys[:5], ledger.Range{Addresses: 1}))
			if r.found(t, g, secondCharter, &g.keys[6]) || !r.found(t, g, firstCharter, &g.keys[0]) {
				t.Error("the charter whose addresses are watched is not the one that can be noted")
			}
			r.widen(t, g, ledger.Range{Addresses: 1}, ledger.Range{Addresses: 2})
		})
	}
}

func TestNoSecondCharterGetsAnAddressWhoseDepositAddressesAreWatched(t *testing.T) {
	t.Parallel()
	for _, stored := range [][]byte{nil, firstCharter[:], secondCharter[:], secondCharter[1:]} {
		r, g, payer := run(t, Config{}), newGroup(t, 1), newTreasury(t, 2)
		second := g.under(t, secondCharter)
		r.widen(t, g, ledger.Range{Addresses: 10})
		if stored != nil {
			r.storeNote(t, g, stored)
		}
		if r.found(t, g, secondCharter, &g.keys[0]) {
			t.Error("it is founded")
		}
		if err := r.vouch(t.Context(), second, g.keys, ledger.Range{Addresses: 10}); !isOtherCharter(err) {
			t.Errorf("the watch on its addresses gets %v", err)
		}
		r.send(t, payer, r.fund(t, payer, 1)[0], g.at(0, 3))
		r.widen(t, g, ledger.Range{Addresses: 10})
		if entries, err := r.shownTo(t, second); len(entries) > 0 || !errors.Is(err, ledger.ErrNoAnswer) {
			t.Errorf("its signer follows the feed: %v", err)
		}
		if _, err := r.signerOf(second).Settle(t.Context()); err == nil {
			t.Error("its signer settles, and so may refuse an id")
		}
		if entries, err := r.shownTo(t, g); len(entries) != 1 || !errors.Is(err, errEnough) {
			t.Errorf("the first charter's signer gets %v, and then %v", entries, err)
		}
	}
}

func TestAFeedEndsOnceAnotherChartersAddressesAreWatched(t *testing.T) {
	t.Parallel()
	r, g, updates := run(t, Config{}), newGroup(t, 1), 0
	err := r.signerOf(g.under(t, secondCharter)).Follow(t.Context(), ledger.Point{}, func(ledger.Update) error {
		if updates++; updates == 1 {
			r.widen(t, g, ledger.Range{Addresses: 1})
		} else if updates > 60 {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, ledger.ErrNoAnswer) {
		t.Errorf("the feed ends with %v", err)
	}
}

// passAsRelease060Did stores what that release did when a quorum's claims passed an address to another charter.
func passAsRelease060Did(t *testing.T, r *running, to *group, charter [32]byte) {
	var batch store.Batch
	batch.Set(append([]byte{watcherSpace}, to.Script()...), slices.Concat(to.chainCode[:], to.WitnessScript()))
	batch.Set(append([]byte{eraSpace}, to.Script()...), (&watcher{since: uint32(r.addresses.size())}).era())
	batch.Set(holderKey(to.Script()), append(charter[:], 0, 1))
	must(t, r.kv.Write(&batch))
}

// The last founding is of the first charter again. The node restarts at each step.
func TestAGroupThatRelease060FoundedAnewGoesOn(t *testing.T) {
	t.Parallel()
	for _, charters := range [][][32]byte{{secondCharter}, {secondCharter, firstCharter}} {
		kv, g, payer, ranges := memstore.New().State, newGroup(t, 1), newTreasury(t, 2), []ledger.Range{{Addresses: 10}, {Treasury: 1}}
		r := runOn(t, Config{}, kv)
		restart := func() { r.halt(); r = runOn(t, Config{}, kv) }
		old := g
		r.widen(t, g, ranges...)
		for _, next := range charters {
			old, g = g, g.under(t, next)
			passAsRelease060Did(t, r, g, next)
			restart()
			if err := r.vouch(t.Context(), old, g.keys, ranges...); !isOtherCharter(err) || !r.found(t, g, next, &g.keys[0]) {
				t.Fatalf("the replaced charter's signers get %v, or the holder's are refused", err)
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
