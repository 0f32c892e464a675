package host_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

// noteless is a node from before there were notes of holders.
type noteless struct{ ledger.Node }

func (noteless) Holder(context.Context, []byte) (none [32]byte, _ error) { return none, nil }

// secondCharter returns another one on the keys of the cluster's group.
func (c *cluster) secondCharter() *charter.Charter {
	draft := *c.Directory().Treasuries[0].Charter
	draft.Policy.MinAmount++
	second, err := charter.New(draft)
	must(c.t, err)
	return second
}

// foundOther runs init for a signer of the cluster on a new folder, with another charter, and perhaps without its key.
func (c *cluster) foundOther(other *charter.Charter, withKey bool) error {
	return c.foundDisowning(other, withKey, [32]byte{})
}

func (c *cluster) foundDisowning(other *charter.Charter, withKey bool, stranger [32]byte) error {
	loaded, err := config.Load(fleet.ConfigFile(c.dir, c.Signer(0).Name()), c.t.TempDir())
	must(c.t, err)
	seat := loaded.Seats[0]
	seat.Charter, seat.Disowned = other, stranger
	if !withKey {
		seat.KeyFile += ".absent"
	}
	return host.Found(c.ctx, loaded, seat, slog.New(slog.DiscardHandler))
}

func TestOneCharterHoldsAnAddress(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	first, second := c.Directory().Treasuries[0], c.secondCharter()
	node := remote.New(first.Ledger.Address, first.Ledger.Key)
	defer node.Close()
	for _, p := range append(c.Signers(), c.Ledger(0)) {
		must(t, p.Kill())
	}
	must(t, c.Ledger(0).Restart())
	for _, withKey := range []bool{true, false} {
		if err := c.foundOther(second, withKey); !errors.Is(err, host.ErrAddressTaken) || strings.Contains(err.Error(), "stranger") {
			t.Fatalf("after the group has ended, without a spend: %v", err)
		}
	}
	for _, p := range c.Signers() {
		must(t, p.Restart())
	}
	c.pay("t0", "first")
	must(t, host.CheckAddress(c.ctx, node, first.Charter))
	if err := c.foundOther(second, true); !errors.Is(err, host.ErrAddressTaken) {
		t.Errorf("after a spend: %v", err)
	}
	if err := host.CheckUnused(c.ctx, noteless{node}, second); !errors.Is(err, host.ErrAddressTaken) {
		t.Errorf("an address that has spent is free: %v", err)
	}
}

func TestAMemberCanDisownAStrangersNote(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	group := c.Directory().Treasuries[0]
	node := remote.New(group.Ledger.Address, group.Ledger.Key)
	defer node.Close()
	draft := *group.Charter
	draft.Threshold++ // an address that is free
	draft.Opening = charter.Opening{}
	fresh, err := charter.New(draft)
	must(t, err)
	_, err = node.NoteHolder(c.ctx, fresh.Wallet().WitnessScript(), [32]byte{1}, nil)
	must(t, err)

	must(t, host.CheckUnused(c.ctx, node, fresh))
	if err := c.foundDisowning(fresh, true, [32]byte{2}); !errors.Is(err, host.ErrAddressTaken) || !strings.Contains(err.Error(), "--disown") {
		t.Errorf("disowning another charter: %v", err)
	}
	if err := c.foundDisowning(fresh, false, [32]byte{1}); err == nil || !strings.Contains(err.Error(), "with the key's passphrase") {
		t.Errorf("without the key: %v", err)
	}
	must(t, c.foundDisowning(fresh, true, [32]byte{1}))
	draft.Depth++
	second, err := charter.New(draft)
	must(t, err)
	if err := c.foundDisowning(second, true, fresh.Fingerprint()); !errors.Is(err, host.ErrAddressTaken) {
		t.Errorf("disowning a signed note: %v", err)
	}
	must(t, c.foundOther(fresh, false))
	must(t, host.CheckAddress(c.ctx, node, fresh))
}

// The node can't tell the first founding's unsigned note from a stranger's.
func TestAFoundingWithoutTheKeyKeepsASecondCharterOut(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	draft := *c.Directory().Treasuries[0].Charter
	draft.Threshold++ // an address that is free
	draft.Opening = charter.Opening{}
	first, err := charter.New(draft)
	must(t, err)
	draft.Depth++
	second, err := charter.New(draft)
	must(t, err)
	must(t, c.foundOther(first, false))
	if err := c.foundOther(second, true); !errors.Is(err, host.ErrAddressTaken) {
		t.Errorf("the second charter got %v", err)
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
			holder, err := node.SignedHolder(c.ctx, group.Charter.Wallet().Script())
			return err == nil && holder == want
		}
	}
	c.eventually("the address is free", holderIs([32]byte{}))
	must(t, c.Signer(0).Restart())
	c.eventually("it has claimed the address", holderIs(group.Charter.Fingerprint()))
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
