package host_test

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

// noteless is a node from before there were notes of holders.
type noteless struct{ ledger.Node }

func (noteless) Holder(context.Context, []byte) (none [32]byte, _ error) { return none, nil }

func TestOneCharterHoldsAnAddress(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Addresses: 10})
	first := c.Directory().Treasuries[0]
	draft := *first.Charter
	draft.Policy.MinAmount++
	second, err := charter.New(draft)
	must(t, err)
	node := remote.New(first.Ledger.Address, first.Ledger.Key)
	defer node.Close()
	found := func(p *local.Process, data string, otherEnded bool) error {
		loaded, err := config.Load(fleet.ConfigFile(c.dir, p.Name()), data)
		must(t, err)
		seat := loaded.Seats[0]
		seat.Charter, seat.OtherGroupEnded = second, otherEnded
		return host.Found(c.ctx, loaded, seat, slog.New(slog.DiscardHandler))
	}

	// A refusal for funds waits until the deposit addresses are watched.
	tooMuch := client.Withdrawal{ID: "much", Address: apitest.Address(1), Amount: 1e9}
	if result, err := c.connect("t0").Withdraw(c.ctx, tooMuch, client.Confirmed); result.Status != client.Refused {
		t.Fatal(result, err)
	}
	must(t, c.Ledger(0).Kill())
	must(t, c.Ledger(0).Restart())
	if err := found(c.Signer(0), t.TempDir(), false); !errors.Is(err, host.ErrAddressTaken) {
		t.Fatalf("before the live group has spent: %v", err)
	}
	must(t, found(c.Signer(0), t.TempDir(), true))
	if err := host.CheckAddress(c.ctx, node, first.Charter); err != nil {
		t.Fatalf("a founding, which has no key, took the address: %v", err)
	}

	for _, p := range c.Signers() {
		must(t, p.Kill())
		must(t, os.RemoveAll(p.DataDir()))
		must(t, found(p, "", true))
	}
	must(t, filepath.WalkDir(c.dir, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == filepath.Base(first.CharterFile) {
			return errors.Join(os.Remove(path), second.Save(path))
		}
		return nil
	}))
	for _, p := range c.Signers() {
		must(t, p.Restart())
	}
	c.pay("t0", "first")
	must(t, host.CheckAddress(c.ctx, node, second))
	if err := host.CheckAddress(c.ctx, noteless{node}, first.Charter); !errors.Is(err, host.ErrAddressTaken) {
		t.Errorf("an address that has spent is free: %v", err)
	}
}

// The node loses its notes, so the group is like one that an earlier release founded.
func TestASignerThatStartsClaimsItsAddress(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	group := c.Directory().Treasuries[0]
	for _, p := range append(c.Signers(), c.Ledger(0)) {
		must(t, p.Kill())
	}
	must(t, os.RemoveAll(c.Ledger(0).DataDir()))
	must(t, c.Ledger(0).Restart())
	node := remote.New(group.Ledger.Address, group.Ledger.Key)
	defer node.Close()
	holderIs := func(want [32]byte) func() bool {
		return func() bool {
			holder, err := node.Holder(c.ctx, group.Charter.Wallet().Script())
			return err == nil && holder == want
		}
	}
	c.eventually("the address is free", holderIs([32]byte{}))
	must(t, c.Signer(0).Restart())
	c.eventually("it has claimed the address", holderIs(group.Charter.Fingerprint()))
}

func TestAGroupThatHasPaidGetsItsAddressBack(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	c.pay("t0", "first")
	group, other := c.Directory().Treasuries[0], [32]byte{1}
	node, wallet := remote.New(group.Ledger.Address, group.Ledger.Key), group.Charter.Wallet()
	defer node.Close()
	totals, err := node.Totals(c.ctx, wallet.Script())
	must(t, err)
	for _, p := range c.Signers() {
		must(t, p.Kill())
		secrets, err := keys.Load(fleet.KeyFile(c.dir, p.Name(), "t0"), keys.Plain())
		must(t, err)
		_, err = node.ClaimHolder(c.ctx, ledger.Member{Witness: wallet.WitnessScript(), Key: secrets.Wallet}, group.Charter.Fingerprint(), other, totals.Head)
		must(t, err)
	}
	if err := host.CheckAddress(c.ctx, node, group.Charter); !errors.Is(err, host.ErrAddressTaken) {
		t.Fatalf("the address has not passed: %v", err)
	}
	for _, p := range c.Signers() {
		must(t, p.Restart())
	}
	c.eventually("it holds the address", func() bool { return host.CheckAddress(c.ctx, node, group.Charter) == nil })
	c.pay("t0", "second")
}

func TestOfRacingChartersOneIsFounded(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	var founded atomic.Int32
	var inits sync.WaitGroup
	begin := make(chan struct{})
	for i := range bitcoin.Amount(8) {
		loaded, err := config.Load(fleet.ConfigFile(c.dir, c.Signer(0).Name()), t.TempDir())
		must(t, err)
		seat := loaded.Seats[0]
		draft := *seat.Charter
		draft.Threshold++ // an address that is free
		draft.Opening, draft.Policy.MaxAmount = charter.Opening{}, 1e6+i
		seat.Charter, err = charter.New(draft)
		must(t, err)
		inits.Go(func() {
			<-begin
			if err := host.Found(c.ctx, loaded, seat, slog.New(slog.DiscardHandler)); err == nil {
				founded.Add(1)
			} else if !errors.Is(err, host.ErrAddressTaken) {
				t.Error(err)
			}
		})
	}
	close(begin)
	if inits.Wait(); founded.Load() != 1 {
		t.Errorf("%d were founded", founded.Load())
	}
}
