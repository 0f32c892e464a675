package host_test

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

func TestOneCharterHoldsAnAddress(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	loaded, err := config.Load(fleet.ConfigFile(c.dir, c.Signer(0).Name()), t.TempDir())
	must(t, err)
	seat := loaded.Seats[0]
	live, draft := seat.Charter, *seat.Charter
	draft.Policy.MaxAmount++
	seat.Charter, err = charter.New(draft)
	must(t, err)
	node, script := remote.New(seat.Ledger.Address, seat.Ledger.Key), live.Wallet().Script()
	defer node.Close()
	forget := func(holder *charter.Charter) {
		left, err := node.SwapHolder(c.ctx, script, holder.Fingerprint(), [32]byte{})
		if err != nil || left != [32]byte{} {
			t.Fatalf("the holder is %x: %v", left, err)
		}
	}
	found := func() error { return host.Found(c.ctx, loaded, seat, slog.New(slog.DiscardHandler)) }
	taken := func() bool { return errors.Is(host.CheckAddress(c.ctx, node, seat.Charter), host.ErrAddressTaken) }

	must(t, c.Ledger(0).Kill())
	must(t, c.Ledger(0).Restart())
	if err := found(); !errors.Is(err, host.ErrAddressTaken) {
		t.Fatalf("before the live group has spent: %v", err)
	}

	forget(live) // as for a group that an earlier release founded
	must(t, c.Signer(0).Kill())
	must(t, c.Signer(0).Restart())
	c.eventually("a signer that starts claims its address", taken)

	seat.OtherGroupEnded = true
	must(t, found())

	forget(seat.Charter)
	c.pay("t0", "first")
	if !taken() {
		t.Error("an address that has spent is free")
	}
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
