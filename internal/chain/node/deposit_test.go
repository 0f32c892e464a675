package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

func TestAnIDMintsOneContent(t *testing.T) {
	type content struct {
		count  int
		amount bitcoin.Amount
	}
	for _, c := range []struct {
		first, second content
		unbound       bool // as release 0.3.0 minted
	}{
		{first: content{50, 1000}, second: content{120, 1000}},
		{first: content{120, 1000}, second: content{50, 1000}},
		{first: content{1, 1000}, second: content{1, 9000}},
		{first: content{ledger.MaxDeposit, 1000}, second: content{ledger.MaxDeposit + 1, 1000}},
		{content{1050, 1000}, content{1100, 1000}, true},
		{content{1, 1000}, content{1, 9000}, true},
		{content{120, 1000}, content{50, 1000}, true},
		{content{40, 1000}, content{39, 1000}, true},
		{content{ledger.MaxDeposit + 1, 1000}, content{ledger.MaxDeposit, 1000}, true},
		{content{ledger.MaxDeposit + 1, 1000}, content{ledger.MaxDeposit + 2, 1000}, true},
		{content{ledger.MaxDeposit + 2, 1000}, content{ledger.MaxDeposit + 1, 1000}, true},
	} {
		r, tr := run(t, Config{}), newTreasury(t, 1)
		mint := func(c content) error { return r.client.MintMany(t.Context(), tr.Script(), "id", c.amount, c.count) }
		if c.unbound {
			for done := 0; done < c.first.count; done += ledger.MaxDeposit {
				amounts := slices.Repeat([]bitcoin.Amount{c.first.amount}, min(c.first.count-done, ledger.MaxDeposit))
				must(t, r.client.Deposit(t.Context(), tr.Script(), protocol.Faucet, ledger.Minted(tr.Script(), fmt.Sprintf("faucet %d id", done), amounts)))
			}
		} else {
			must(t, mint(c.first))
		}
		if err := mint(c.second); err == nil || !strings.Contains(err.Error(), "other coins") {
			t.Errorf("%+v: %v", c, err)
		}
		must(t, mint(c.first))
		if totals := r.settle(t, tr); totals.Minted != c.first.amount*bitcoin.Amount(c.first.count) {
			t.Errorf("%+v: %+v", c, totals)
		}
	}
}

func TestNoAddressHoldsMoreThanAllBitcoin(t *testing.T) {
	const most = bitcoin.MaxAmount / 21 * 15
	r, rich, other := run(t, Config{}), newTreasury(t, 1), newTreasury(t, 2)
	amounts := []bitcoin.Amount{most}
	for _, tr := range []*treasury{rich, rich, other} { // a repeat takes no room
		must(t, r.client.Mint(t.Context(), tr.Script(), "first", amounts))
	}
	if err := r.client.Mint(t.Context(), rich.Script(), "second", amounts); err == nil || !strings.Contains(err.Error(), "all bitcoin") {
		t.Errorf("minting more: %v", err)
	}
	r.expect(t, other, ledger.Accepted, other.sign(other.pay(rich.Script(), most-testCoin, ledger.Minted(other.Script(), "first", amounts)...)))
	eventually(t, "the payment has confirmed", func() bool { return r.find(other.Script()).state().Spends == 1 })
	if _, err := r.client.Watch(rich.Script()).Settle(t.Context()); err == nil || r.find(rich.Script()).state().Unspent != most {
		t.Errorf("a payment that has no room: %v", err)
	}
	r.expect(t, rich, ledger.Accepted, rich.sign(rich.pay(payee, most-testCoin, ledger.Minted(rich.Script(), "first", amounts)...)))
	if totals := r.settle(t, rich); totals.Received != most-testCoin {
		t.Errorf("once it has room: %+v", totals)
	}
}

func TestASettledHeadCoversAConfirmedTopUp(t *testing.T) {
	one, two := run(t, Config{Delay: 100 * time.Millisecond}), run(t, Config{})
	trs := []*treasury{newTreasury(t, 1), newTreasury(t, 2), newTreasury(t, 3)}
	d := place(t, trs, one.addr, one.addr, two.addr)
	must(t, one.UseDirectory(d, one.addr))
	must(t, two.UseDirectory(d, two.addr))
	coins := one.fund(t, trs[0], 6)
	for i, coin := range coins {
		to, at := trs[1+i%2], []*running{one, two}[i%2]
		one.send(t, trs[0], coin, to.Script())
		if head, err := at.client.Watch(to.Script()).Settle(t.Context()); err != nil || head != uint64(i/2+1) {
			t.Errorf("top-up %d: the head is %d: %v", i, head, err)
		}
	}
}

func TestAHeadIsNotSettledWhileAnotherNodeMayHoldAPayment(t *testing.T) {
	rng, one, two := rand.New(rand.NewPCG(1, 1)), newMachine(t), newMachine(t)
	trs := []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	stale, d := place(t, trs[:1], one.address()), place(t, trs, one.address(), two.address())
	one.boot(t, rng, stale)
	two.boot(t, rng, d)
	one.send(t, trs[0], one.fund(t, trs[0], 1)[0], trs[1].Script())
	l := two.client.Watch(trs[1].Script())
	if head, err := l.Settle(t.Context()); err == nil || !strings.Contains(err.Error(), "holds payments") {
		t.Errorf("while the payer's node has an old directory: %d, %v", head, err)
	}
	one.boot(t, rng, d)
	eventually(t, "it is settled", func() bool {
		head, err := l.Settle(t.Context())
		if err == nil && head != 1 {
			t.Fatalf("the head is %d", head)
		}
		return err == nil
	})
	one.halt()
	must(t, one.listener.Close())
	if head, err := l.Settle(t.Context()); err == nil {
		t.Errorf("while the payer's node is down: %d", head)
	}
}
