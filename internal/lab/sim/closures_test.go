package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

func (c *calm) overview() treasury.Overview { return c.honestPlans()[0].replica.Treasury().Overview() }

func (c *calm) objection(change charter.Change) error {
	return c.honestPlans()[0].replica.Treasury().Objection(change)
}

// newRekeyed returns a group with its opening coins in wallet 0, and a few large ones in wallet 1.
func newRekeyed(t *testing.T, seed uint64) *calm {
	c := newCalm(t, seed, 100)
	c.rekey(0, 1, 2, 3, 4)
	c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(5, 2e8, 3e8))
	c.play(2 * time.Second)
	return c
}

func (c *calm) awaitClosed(below int) {
	c.t.Helper()
	require.True(c.t, c.playUntil(20*time.Second, func() bool { return c.group.Committee.Open() == below }), "%v\n%s", c.Err, c.describe())
	c.awaitWallet(c.group.Committee.Wallet().Number())
}

func TestNoMoreIsWrittenOffThanTheVoteNames(t *testing.T) {
	t.Parallel()
	c := newRekeyed(t, 1)
	left := c.overview().Wallets[0]
	require.ErrorContains(t, c.objection(c.closure(1, left.Amount-1)), "name a larger sum")
	require.ErrorContains(t, c.objection(c.closure(2, bitcoin.MaxAmount)), "the present one")

	// A deposit that the sum doesn't cover is on its way when the vote passes.
	c.ledger.keptBack, c.ledger.interval = 0, 5*time.Second
	c.sendAmounts(50_000)
	c.play(time.Second)
	left = c.overview().Wallets[0]
	c.ledger.depositAt(bitcoin.Place{}, c.mint(1, 2000, 3000))
	c.approveThrough(c.nodes[0], c.closure(1, left.Amount+1000))
	c.play(time.Second)
	require.Equal(t, treasury.Closed{Awaits: treasury.AwaitsIncoming, Spare: 1000, Surveyed: true}, c.overview().Closed)
	c.play(10 * time.Second)
	require.Equal(t, treasury.AwaitsSum, c.overview().Closed.Awaits)
	require.Zero(t, c.overview().Closed.WrittenOff)

	c.approveThrough(c.nodes[0], c.repeal())
	c.play(time.Second)
	c.approveThrough(c.nodes[0], c.closure(1, left.Amount+3000))
	c.awaitClosed(1)
	require.Equal(t, left.Coins+1, c.overview().Closed.WrittenOff.Coins)
	c.ledger.depositAt(bitcoin.Place{}, c.mint(2, 2000, 3000))
	c.makeRequests(3)
	c.wantWalletsToAddUp()
	c.play(10 * time.Second)
	require.EqualValues(t, 2, c.overview().Closed.Uncredited.Coins)
	require.NotEmpty(t, c.closures.taken)
	c.auditStatements(c.nodes[0], c.nodes[0].process.replica.Treasury())
	require.NoError(t, c.Err)
}

func TestAClosingGivesUpNoDepositThatTheLedgerHadBeforeItsVote(t *testing.T) {
	t.Parallel()
	c := newRekeyed(t, 1)
	c.ledger.interval = 5 * time.Second
	c.ledger.depositAt(bitcoin.Place{}, c.mint(1, 7e6, 8e6))
	c.approveThrough(c.nodes[0], c.closure(1, c.overview().Wallets[0].Amount))
	c.play(15 * time.Second)
	require.NoError(t, c.Err)
	require.Zero(t, c.group.Committee.Open())
}

func TestNoFrozenDepositIsSentBackWhileItsWalletIsStalled(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100, (&world{Result: Result{Seed: 975_000}}).drawScreening)
	c.Seed = 975_000
	c.drawScreening(new(charter.Charter))
	c.ledger.depositAt(bitcoin.Place{}, c.mint(1, 1e6, 2e6))
	c.replace(6, keyLost)
	c.rekey()
	c.cut(func(from, _ int) bool { return from == 4 || from == 5 })
	for range 20 { // epochs, which show that the old wallet is stalled
		c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(1, 1000, 2000))
		c.play(300 * time.Millisecond)
	}
	back := charter.Change{Action: charter.SendBack, Version: c.rules().Version}
	back.Returns = charter.Return{Coin: c.outsiders()[0].Outpoint, To: bitcoin.FormatAddress(bitcoin.Regtest, returnScript)}
	require.ErrorContains(t, c.objection(back), "release the coin instead")
}

func TestNoCoinIsWrittenOffThatAnAdmittedRequestNeeds(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 300)
	c.replace(6, keyLost)
	c.rekey()
	heal := c.cut(func(from, _ int) bool { return from == 4 || from == 5 })
	for range 20 { // epochs, which show that the old wallet is stalled
		c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(1, 1000, 2000))
		c.play(300 * time.Millisecond)
	}
	c.sendAmounts(c.overview().Wallets[0].Amount / 10)
	c.play(2 * time.Second)
	require.EqualValues(t, 1, c.overview().Waiting, c.describe())

	c.approveThrough(c.nodes[0], c.closure(1, bitcoin.MaxAmount))
	c.play(5 * time.Second)
	closed := c.overview().Closed
	require.True(t, closed.WrittenOff.Coins > 0 && closed.Awaits == treasury.AwaitsWriteOff, "%+v", closed)
	heal()
	c.awaitClosed(1)
	c.wantWalletsToAddUp()
	require.EqualValues(t, 1, c.overview().Totals.Confirmed)
}

func TestAClosedWalletNeedsNoHolders(t *testing.T) {
	t.Parallel()
	c := newRekeyed(t, 1)
	for _, seat := range []int{5, 6} {
		c.replace(seat, keyLost)
		c.rekey()
	}
	require.ErrorContains(t, c.objection(c.replacement(0, keyLost)), "unless wallet 0 is closed first")
	c.ledger.depositAt(bitcoin.Place{}.In(3), c.mint(5, 2e8, 3e8))
	c.approveThrough(c.nodes[0], c.closure(3, bitcoin.MaxAmount))
	c.awaitClosed(3)

	third := c.replacement(0, keyLost)
	third.Replaces.Exposed = false
	require.NoError(t, c.objection(third))
	c.replace(0, keyLost)
	require.Len(t, c.group.Committee.Holders(0), 4)
	c.payNew(3)
	c.wantWalletsToAddUp()
}

func TestAPowerCutAtAnyMomentOfAClosureLosesNothing(t *testing.T) {
	t.Parallel()
	before, runs := 0, 0
	for cut := time.Duration(0); cut < 240*time.Millisecond; cut += 20 * time.Millisecond {
		c := newRekeyed(t, uint64(cut))
		change := c.closure(1, bitcoin.MaxAmount)
		c.approveThrough(c.nodes[0], change)
		c.play(cut)
		if c.group.Committee.Open() == 0 {
			before++
		}
		runs++
		for _, n := range c.nodes {
			n.losePower()
			n.restartSoon()
		}
		c.ledger.depositAt(bitcoin.Place{}, c.mint(2, 1e6, 2e6))
		c.play(3 * time.Second)
		c.approveThrough(c.nodes[0], change) // the votes may have been lost
		c.awaitClosed(1)
		c.makeRequests(3)
		c.wantWalletsToAddUp()
	}
	require.True(t, before > 1 && before < runs-1, "%d of the cuts came before the era's certificate", before)
}

func TestAGroupComesBackFromItsBackupsAfterAClosure(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.payNew(1)
	c.rekey(0, 6)
	c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(5, 2e8, 3e8))
	c.play(2 * time.Second)
	c.approveThrough(c.nodes[0], c.closure(1, bitcoin.MaxAmount))
	c.awaitClosed(1)
	c.payNew(1)
	c.awaitVaults()
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.play(10 * time.Second)
	require.NotEmpty(t, c.closures.taken)
	for _, n := range c.nodes {
		require.True(t, n.restoreVault(), "%v: %v", n, c.Err)
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.comeBack()
	c.payNew(1)
	c.wantWalletsToAddUp()
}

func TestAFrozenDepositKeepsItsWalletOpen(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100, (&world{Result: Result{Seed: 975_000}}).drawScreening)
	c.Seed = 975_000
	c.drawScreening(new(charter.Charter))
	c.ledger.depositAt(bitcoin.Place{}, c.mint(1, 1e6, 2e6)) // the census finds this one
	c.play(2 * time.Second)
	c.rekey(0)
	c.ledger.depositAt(bitcoin.Place{}, c.mint(1, 1e6, 2e6))
	c.play(2 * time.Second)
	require.ErrorContains(t, c.objection(c.closure(1, 0)), "2 deposits are frozen")

	c.voteToReturn(c.outsiders()[0])
	c.sendReleases(0, screenerKey, c.outsiders()[1])
	c.play(3 * time.Second)
	c.ledger.terms.Delay = 5 * time.Second // the signers let that pass before the closing point
	c.ledger.restart(false)
	c.play(time.Second)
	c.approveThrough(c.nodes[0], c.closure(1, bitcoin.MaxAmount))
	c.play(time.Second)
	c.ledger.depositAt(bitcoin.Place{}, c.mint(1, 1e6, 2e6))
	c.play(12 * time.Second)
	require.Equal(t, treasury.AwaitsScreening, c.overview().Closed.Awaits)

	c.releaseClean()
	c.awaitClosed(1)
	c.wantWalletsToAddUp()
}

func TestASignerThatMissedAClosureHaltsOnNoSpendOfIt(t *testing.T) {
	c := newMined(t, 0, 1e8, 1e8)
	c.rekey(0)
	c.ledger.depositAt(bitcoin.Place{}, c.mint(20, 1e4, 2e4))
	c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(5, 2e8, 3e8))
	c.nextBlock()
	heal := c.split(0b1100000)
	c.approveThrough(c.nodes[0], c.closure(1, bitcoin.MaxAmount))
	c.play(15 * time.Second)
	require.NotZero(t, c.Reached["closures: spend shown to a signer that lags"], c.describe())
	heal()
	c.awaitClosed(1)
	c.play(5 * time.Second)
	for member := range 7 {
		require.True(t, c.report(member).Signing, c.describe())
	}
	require.NoError(t, c.Err)
}
