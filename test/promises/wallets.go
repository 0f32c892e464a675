package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// maxWallets is how many the manual lets a group have.
const maxWallets = 16

// walletEpisodes each begin a wallet, in which some members have new keys. Payments must go on through all but the last.
var walletEpisodes = []episode{
	changingWallet(2, func(f *faults, s []int, c change) { // two others are down, and miss the change
		f.kill(s[5:])
		f.awaitChange(c, s[:5])
		f.hold()
	}),
	changingWallet(signers, func(f *faults, s []int, c change) { // one of those is frozen once it has its new key
		f.await("a signer lacks its new key", func() bool { return f.voteFor(f.ctx, c, s[:1]) == nil })
		f.freeze(s[6:])
		c.absent = true
		f.awaitChange(c, s[:5])
		f.hold()
	}),
	changingWallet(3, func(f *faults, s []int, c change) { // all crash somewhere in the hand-over
		f.crashInHandOver(c, s[:5], s)
		f.start(s)
		f.awaitChange(c, s[:5])
		f.resume()
	}),
}

// changingWallet has the first so many signers make new keys, by the manual's commands.
func changingWallet(rekeyed int, play func(f *faults, s []int, c change)) episode {
	return func(f *faults, s []int) {
		f.oneEra.Lock()
		defer f.oneEra.Unlock()
		f.changing.Lock()
		defer f.changing.Unlock()
		if f.wallet == maxWallets-1 {
			return
		}
		c, err := f.newWalletKeys(s[:rekeyed])
		if f.must(err); err != nil {
			return
		}
		f.each("give a new wallet key to", s[:rekeyed], func(node int) error { return f.cluster.signal(node, syscall.SIGHUP) })
		play(f, s, c)
		if f.err == nil {
			f.wallet++
			f.must(quorate(f.ctx, f.program, "members", "save", "--dir", f.dir))
		}
		if f.err == nil && f.wallet == 1 {
			f.startMoves(s[:5])
		}
		if f.err == nil && f.tenants != nil {
			f.must(f.tenants.addWallet(f.ctx, f.wallet))
		}
	}
}

// newWalletKeys records the home of the wallet that the cards make, which it works out by itself.
func (f *faults) newWalletKeys(seats []int) (change, error) {
	c := change{name: fmt.Sprint("wallet ", f.wallet+1), proposal: []string{"--wallet"}, after: f.seatedEra}
	dir, err := os.MkdirTemp(f.cluster.dir, "wallet")
	if err != nil {
		return c, err
	}
	for _, seat := range seats {
		var card struct{ Member member }
		file := filepath.Join(dir, fmt.Sprint(seat, ".card"))
		err := quorate(f.ctx, f.program, "members", "rekey", "--dir", f.dir, "--key", f.cluster.key(seat), "--card", file)
		if err = cmp.Or(err, readTOML(file, &card)); err != nil {
			return c, err
		}
		c.proposal, f.api.cards[seat] = append(c.proposal, file), card.Member
	}
	_, home, err := charter{Threshold: f.api.threshold, Member: f.api.cards}.address()
	f.rec.add(entry{Kind: kindCard, Home: home, Call: f.rec.now()})
	return c, err
}

// withWalletChanges puts a change of the wallet first, and after each two episodes, with --wallets.
func (f *faults) withWalletChanges(deck []episode) (dealt []episode) {
	if f.wallets == 0 {
		return deck
	}
	for pair := range slices.Chunk(deck, 2) {
		dealt = append(append(dealt, walletEpisodes[(f.wallets-1+len(dealt)/3)%len(walletEpisodes)]), pair...)
	}
	return dealt
}

// addWallet has the load pay a new wallet's addresses too.
func (t *tenants) addWallet(ctx context.Context, wallet int) error {
	addresses, err := t.derive(ctx, allAddresses)
	if err != nil {
		return err
	}
	t.rec.add(entry{Kind: kindAddresses, Count: int64(wallet), Addresses: addresses})
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addresses = append(t.addresses, addresses)
	return nil
}
