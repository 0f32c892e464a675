package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

func (c *calm) awaitWallet(number int) {
	c.t.Helper()
	begun := func() bool {
		lags := func(n *node) bool {
			return n.process != nil && (c.report(n.index).Era != c.group.Committee.Era() || !c.report(n.index).Ready)
		}
		return c.group.Committee.Wallet().Number() == number && len(c.nodesWhere(lags)) == 0
	}
	require.True(c.t, c.playUntil(20*time.Second, begun), "%v\n%s", c.Err, c.describe())
}

// rekey gives some members new wallet keys, and waits until all that run are ready in the next era.
func (c *calm) rekey(members ...int) {
	c.t.Helper()
	next := c.group.Committee.Wallet().Number() + 1
	c.approveThrough(c.honestPlans()[0].node, c.newWallet(new(charter.Replacement), members...))
	c.awaitWallet(next)
}

func (c *calm) split(side order.Set) (heal func()) {
	return c.cut(func(from, to int) bool { return side.Has(from) != side.Has(to) })
}

func (c *calm) wantWalletsToAddUp() {
	c.t.Helper()
	require.True(c.t, c.payEverything(), "%v\n%s", c.Err, c.describe())
	c.play(3 * time.Second)
	for _, p := range c.honestPlans() {
		c.auditWallets(p)
		c.auditPlaces(p)
	}
	require.NoError(c.t, c.Err)
}

func TestAWalletBeginsOnlyOnceFiveSignersHaveTheirKeys(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	change := c.newWallet(new(charter.Replacement), 0, 1, 2, 3)
	for i, card := range change.Replaces.Staying[:3] {
		c.loadLate(card, time.Duration(1+9*i)*3*time.Second)
	}
	c.approveThrough(c.nodes[0], change)
	c.payFor(2 * time.Second)
	require.Empty(t, c.eras)
	key, _ := c.nodes[0].process.replica.AwaitsWallet()
	require.True(t, key)

	c.awaitWallet(1)
	c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(20, 1e6, 2e6))
	c.payFor(2 * time.Second) // two signers still lack their keys
	c.wantWalletsToAddUp()
}

func TestFiveHoldersOfTheNewWalletPayWhileTheOldOneIsStalled(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 300)
	c.replace(6, keyLost)
	c.rekey()
	c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(5, 2e8, 3e8)) // the old coins fit small payments better
	c.play(2 * time.Second)
	heal := c.cut(func(from, _ int) bool { return from == 4 || from == 5 }) // they still hear all, so they have nothing to catch up on
	for range 20 {                                                          // epochs, which show who is away
		c.ledger.deposit(c.mint(1, 1000, 2000))
		c.play(300 * time.Millisecond)
	}
	require.Equal(t, 1, c.nodes[2].process.replica.Status().Overview.Stalled)

	before := c.nodes[2].process.replica.Status().Overview.Totals.Confirmed
	confirmed := func() uint64 { return c.nodes[2].process.replica.Status().Overview.Totals.Confirmed - before }
	c.sendAmounts(5e9, 50_000, 60_000, 70_000)
	c.play(10 * time.Second)
	require.EqualValues(t, 3, confirmed(), c.describe())

	heal() // and nobody sends anything
	c.play(10 * time.Second)
	require.EqualValues(t, 4, confirmed(), c.describe())
	c.wantWalletsToAddUp()
}

// The group is idle when the two go, so no epoch shows that before the requests come.
func TestNoPaymentWaitsForTheHoldersThatAnIdleGroupHasLost(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"a seat without the key", "a missing file"} {
		t.Run(how, func(t *testing.T) {
			c := newCalm(t, 1, 300)
			if how == "a missing file" {
				c.rekey(6)
				c.rekeying.loaded[c.group.Committee.Wallet().At(0).Key(6)] = time.Hour
			} else {
				c.replace(6, keyLost)
				c.rekey()
			}
			c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(5, 2e8, 3e8))
			c.play(3 * time.Second)
			epoch := c.report(2).Epoch
			c.keepDown(4, 5)
			c.play(5 * time.Second)
			require.Less(t, c.report(2).Epoch, epoch+4, "the group rests")

			c.sendAmounts(50_000, 60_000, 70_000)
			c.play(3 * time.Second)
			require.EqualValues(t, 3, c.nodes[2].process.replica.Status().Overview.Totals.Confirmed, c.describe())
			require.NoError(t, c.Err)
		})
	}
}

func TestAGroupComesBackFromItsBackupsAfterSeveralWallets(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	for round := range 3 {
		c.payNew(1)
		c.rekey(round, 6)
		c.replace(round, willing)
		c.ledger.depositAt(bitcoin.Place{}.In(round), c.mint(2, 1e6, 2e6))
	}
	c.payNew(1)
	c.awaitVaults()
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes {
		require.True(t, n.restoreVault(), "%v: %v", n, c.Err)
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.comeBack()
	c.payNew(1)
	c.wantWalletsToAddUp()
}

func TestAPowerCutOrASplitAtAnyMomentOfANewWalletLosesNothing(t *testing.T) {
	t.Parallel()
	before, runs := 0, 0
	for cut := time.Duration(0); cut < 200*time.Millisecond; cut += 7 * time.Millisecond {
		c := newCalm(t, uint64(cut), 100)
		c.makeRequests(3)
		change := c.newWallet(new(charter.Replacement), 0, 3, 6)
		c.approveThrough(c.nodes[0], change)
		c.play(cut)
		if len(c.eras) == 0 {
			before++
		}
		runs++
		heal := func() {}
		if runs%2 == 0 {
			heal = c.split(0b1010100)
		} else {
			for _, n := range c.nodes {
				n.losePower()
				n.restartSoon()
			}
		}
		c.ledger.deposit(c.mint(2, 1e6, 2e6))
		c.play(3 * time.Second)
		heal()
		c.approveThrough(c.nodes[0], change) // the votes may have been lost
		c.awaitWallet(1)
		c.makeRequests(3)
		c.wantWalletsToAddUp()
	}
	require.True(t, before > 1 && before < runs-1, "%d of the cuts came before the era's certificate", before)
}

func TestAStallEndsWithEvenAShortCut(t *testing.T) {
	t.Parallel()
	for rest := time.Duration(0); rest < time.Second; rest += 400 * time.Millisecond {
		c := newCalm(t, 1, 300)
		c.replace(6, keyLost)
		c.rekey()
		overview := func() treasury.Overview { return c.nodes[0].process.replica.Status().Overview }
		heal := c.split(0b0110000)
		c.ledger.deposit(c.mint(1, 1000, 2000))
		for tries := 0; overview().Stalled == 0 && tries < 1000; tries++ {
			c.sendAmounts(1e12) // refused, but in some epochs
			c.play(10 * time.Millisecond)
		}
		require.Equal(t, 1, overview().Stalled)
		c.sendAmounts(50_000)
		c.play(rest)
		heal()
		c.play(2 * time.Second)
		require.EqualValues(t, 1, overview().Totals.Confirmed, "%v\n%s", rest, c.describe())
		require.NoError(t, c.Err)
	}
}
