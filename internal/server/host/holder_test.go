package host_test

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// secondCharter returns another one on the keys of the cluster's group.
func (c *cluster) secondCharter() *charter.Charter {
	draft := *c.Directory().Treasuries[0].Charter
	draft.Policy.MinAmount++
	second, err := charter.New(draft)
	must(c.t, err)
	return second
}

func (c *cluster) foundAnew(second *charter.Charter, p *local.Process, data string, otherEnded bool) error {
	loaded, err := config.Load(fleet.ConfigFile(c.dir, p.Name()), data)
	must(c.t, err)
	seat := loaded.Seats[0]
	seat.Charter, seat.OtherGroupEnded = second, otherEnded
	return host.Found(c.ctx, loaded, seat, slog.New(slog.DiscardHandler))
}

// restartUnder stops each signer, has fill make its data folder anew, and starts them all under another charter.
func (c *cluster) restartUnder(second *charter.Charter, fill func(*local.Process) error) {
	for _, p := range c.Signers() {
		must(c.t, errors.Join(p.Kill(), os.RemoveAll(p.DataDir()), fill(p)))
	}
	must(c.t, filepath.WalkDir(c.dir, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == filepath.Base(c.Directory().Treasuries[0].CharterFile) {
			return errors.Join(os.Remove(path), second.Save(path))
		}
		return nil
	}))
	for _, p := range c.Signers() {
		must(c.t, p.Restart())
	}
}

func TestOneCharterHoldsAnAddress(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Addresses: 10})
	first, second := c.Directory().Treasuries[0], c.secondCharter()
	node := remote.New(first.Ledger.Address, first.Ledger.Key)
	defer node.Close()

	// A refusal for funds waits until the deposit addresses are watched.
	tooMuch := client.Withdrawal{ID: "much", Address: apitest.Address(1), Amount: 1e9}
	if result, err := c.connect("t0").Withdraw(c.ctx, tooMuch, client.Confirmed); result.Status != client.Refused {
		t.Fatal(result, err)
	}
	must(t, c.Ledger(0).Kill())
	must(t, c.Ledger(0).Restart())
	if err := c.foundAnew(second, c.Signer(0), t.TempDir(), false); !errors.Is(err, host.ErrAddressTaken) {
		t.Fatalf("before the live group has spent: %v", err)
	}
	must(t, c.foundAnew(second, c.Signer(0), t.TempDir(), true))
	if err := host.CheckAddress(c.ctx, node, first.Charter); err != nil {
		t.Fatalf("a founding, which has no key, took the address: %v", err)
	}

	c.restartUnder(second, func(p *local.Process) error { return c.foundAnew(second, p, "", true) })
	c.pay("t0", "first")
	must(t, host.CheckAddress(c.ctx, node, second))
	if err := host.CheckAddress(c.ctx, noteless{node}, first.Charter); !errors.Is(err, host.ErrAddressTaken) {
		t.Errorf("an address that has spent is free: %v", err)
	}
}

// member returns a signer of the cluster's group, as the ledger knows it.
func (c *cluster) member(p *local.Process) ledger.Member {
	secrets, err := keys.Load(fleet.KeyFile(c.dir, p.Name(), "t0"), keys.Plain())
	must(c.t, err)
	return ledger.Member{Witness: c.Directory().Treasuries[0].Charter.Wallet().WitnessScript(), Key: secrets.Wallet}
}

// claimFor repeats the members' claims until they carry, as signers do.
func (c *cluster) claimFor(node ledger.Claiming, fingerprint [32]byte) {
	c.eventually("the claims carry", func() bool {
		return slices.ContainsFunc(c.Signers(), func(p *local.Process) bool {
			holder, err := node.ClaimHolder(c.ctx, c.member(p), fingerprint)
			must(c.t, err)
			return holder == fingerprint
		})
	})
}

// The note is the founding's, or the members have claimed it before or after the payment.
func TestNoAddressPassesToACharterThatWouldHalt(t *testing.T) {
	for _, claimed := range []string{"never", "before", "after"} {
		t.Run(claimed, func(t *testing.T) { startACharterThatWouldHalt(t, claimed) })
	}
}

func startACharterThatWouldHalt(t *testing.T, claimed string) {
	c := start(t, local.Options{Binary: binary, Addresses: 10})
	first, second, leftovers := c.Directory().Treasuries[0], c.secondCharter(), map[*local.Process]string{}
	node := remote.New(first.Ledger.Address, first.Ledger.Key)
	defer node.Close()
	for _, p := range c.Signers() {
		leftovers[p] = filepath.Join(t.TempDir(), "data")
		must(t, c.foundAnew(second, p, leftovers[p], true))
	}
	claim := func(when string) {
		if claimed == when {
			c.claimFor(node, [32]byte{1})
			c.claimFor(node, first.Charter.Fingerprint())
		}
	}
	claim("before")
	c.pay("t0", "first")
	claim("after")
	c.restartUnder(second, func(p *local.Process) error { return os.Rename(leftovers[p], p.DataDir()) })
	for _, p := range c.Signers() {
		c.eventually("it halts", func() bool { return logged(p, "halted") > 0 })
		l, member := node.Watch(second.Wallet().Script()), c.member(p)
		member.ChainCode = second.ChainCode()
		l.(ledger.Vouching).VouchAs(member)
		l.(ledger.Paced).Ordered(0, func(from int) []ledger.Range { return []ledger.Range{{Addresses: 10}}[from:] })
		if _, err := l.Settle(c.ctx); err == nil {
			t.Error("the node watches that group's addresses")
		}
	}
	must(t, host.CheckAddress(c.ctx, node, first.Charter))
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

// Its second payment is in the mempool when its signers stop, so it has yet to apply that when it is replaced.
func TestAGroupThatPaysAfterItWasReplacedCanGoBack(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Addresses: 10, LedgerDelay: time.Second})
	c.pay("t0", "first")
	group, other := c.Directory().Treasuries[0], [32]byte{1}
	node, wallet := remote.New(group.Ledger.Address, group.Ledger.Key), group.Charter.Wallet()
	defer node.Close()
	_, err := c.connect("t0").Withdraw(c.ctx, client.Withdrawal{ID: "late", Address: apitest.Address(1), Amount: 10_000}, client.Submitted)
	must(t, err)
	for _, p := range c.Signers() {
		must(t, p.Kill())
	}
	c.eventually("it is confirmed", func() bool {
		totals, err := node.Totals(c.ctx, wallet.Script())
		return err == nil && totals.Mempool == 0
	})
	c.claimFor(node, other)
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
