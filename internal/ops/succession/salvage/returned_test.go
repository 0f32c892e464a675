package salvage_test

import (
	"bytes"
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

// credits returns the rows of the list of deposits, for a ledger that has the group's spends and these deposits.
func (g *group) credits(t *testing.T, s salvage.Screening, deposits ...ledger.Deposit) []string {
	old := *g.Group.Charter
	old.Opening.Position = 0
	chain := feed{entry: ledger.Entry{Position: 1, Deposits: deposits}}
	require.NoError(t, s.ReadLedger(t.Context(), g, chain, &old))
	var list strings.Builder
	must(salvage.WriteDeposits(t.Context(), &list, chain, must(charter.New(old)).Founding(), &s))
	return strings.Fields(list.String())[1:]
}

func TestADepositThatWentBackIsNeverListedToCredit(t *testing.T) {
	for _, plan := range []int{7, treasury.Version} {
		g := newGroup(func(d *memstore.Disk) *treasurytest.World {
			return treasurytest.Speaking(plan).New(d.State, treasurytest.Coins(1, 1e6), func(c *charter.Charter) { c.PlanVersion = plan })
		})
		old, plain := g.Group.Charter, g.Group.Charter.Policy
		early := must(salvage.ReadScreening(g.Remains(), old)) // a folder from before the group ever screened

		screens := plain
		screens.ScreenDeposits = true
		screens.Approvers = []charter.Approver{{Name: "ann", Key: g.Group.Keys[0].Identity.Public().(ed25519.PublicKey)}}
		g.enact(charter.Change{Action: charter.SetPolicy, Policy: &screens, Informed: true})
		returned := g.DepositTo(0, 7e6)
		g.Settle(1000)
		g.enact(charter.Change{Action: charter.SendBack, Returns: charter.Return{Coin: returned.Outpoint, To: address(thief)}})
		g.Settle(1000)
		g.enact(charter.Change{Action: charter.SetPolicy, Policy: &plain, Informed: true, EndsScreening: true})

		credited := g.DepositTo(0, 3e6)
		g.Settle(1000)
		unseen := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{7}}, Amount: 2e6}
		deposits := ledger.Deposit{Coins: []bitcoin.Coin{returned, credited, unseen}}
		for name, s := range map[string]salvage.Screening{
			"the last folder": must(salvage.ReadScreening(g.Remains(), old)), "an early folder": early, "no folder": salvage.UnknownScreening(old, old),
		} {
			rows := g.credits(t, s, deposits)
			require.Len(t, rows, 2, "%s, under plan %d", name, plan)
			require.NotContains(t, strings.Join(rows, " "), returned.TxID.String(), "%s, under plan %d", name, plan)
		}
		g.spends = nil
		require.Len(t, g.credits(t, must(salvage.ReadScreening(g.Remains(), old)), deposits), 2, "the folder's record alone is enough")
	}
}

func TestOnlyItsRecordShowsThatACoinWhichWasSweptAloneDidNotGoBack(t *testing.T) {
	g := newGroup(latest)
	old := g.Group.Charter
	g.enact(charter.Change{Action: charter.Retire, Successor: address(thief)})
	g.Settle(1000)
	swept := ledger.Deposit{Coins: []bitcoin.Coin{g.DepositTo(0, 3e6)}}
	g.Settle(1000)
	require.Len(t, g.credits(t, must(salvage.ReadScreening(g.Remains(), old)), swept), 1)
	require.Empty(t, g.credits(t, salvage.UnknownScreening(old, old), swept))
}

func TestWhatAPredecessorPaidToACustomerIsListedAsFromOutside(t *testing.T) {
	g := newGroup(latest)
	var deposits []ledger.Deposit
	for _, index := range []uint32{0, 7} {
		deposits = append(deposits, ledger.Deposit{Index: index, From: ledger.Predecessor, Hops: 1, Coins: []bitcoin.Coin{{Amount: 1e6}}})
	}
	rows := g.credits(t, salvage.UnknownScreening(g.Group.Charter, g.Group.Charter), deposits...)
	require.Regexp(t, "^0,0,.*,predecessor$", rows[0])
	require.Regexp(t, "^0,7,.*,outside$", rows[1])
}

func TestASalvagesMoveBearsNoMarkOnEitherLedger(t *testing.T) {
	for _, chain := range []charter.Chain{{}, must(charter.ParseChain("1:"+strings.Repeat("ab", 32), 6))} {
		g := chartertest.New(2, 3, func(c *charter.Charter) { c.PlanVersion, c.Chain = treasury.Version, chain })
		successor := chartertest.New(3, 3, func(c *charter.Charter) {
			c.PlanVersion, c.Chain, c.Predecessor = treasury.Version, chain, charter.Predecessor{Address: g.Charter.Address(), Salvage: charter.InDoubt}
		}).Charter
		_, p, _ := moving()
		p.coins = p.coins[:129] // for a transaction of many coins, and one of a single coin
		move := must(salvage.NewMove(g.Committee, successor, 2))
		require.NoError(t, move.Choose(t.Context(), p.unspent))
		for member := range 2 {
			require.NoError(t, move.Sign(t.Context(), p.unspent, member, g.Keys[member].Wallet))
		}
		require.NoError(t, move.Submit(t.Context(), p))
		require.Len(t, p.txs, 2)
		for _, raw := range p.txs {
			require.Equal(t, tag.Unmarked, tag.KindOf(must(bitcoin.ParseTx(raw))))
		}
	}
}

// A treasury that such a salvage didn't know begins with a policy that screens nothing.
func TestAfterASalvageInDoubtAnUnclearedCoinGoesToTheTreasuryThatIsKnownToScreen(t *testing.T) {
	for _, c := range []struct {
		kind           charter.Salvage
		hasFolder      bool
		treasuryOfHeir int
	}{{charter.InDoubt, true, 0}, {charter.InDoubt, false, 0}, {charter.FromFolders, true, 1}, {charter.FromFolders, false, 0}} {
		g, kind := chartertest.New(2, 3), c.kind
		successor := chartertest.New(3, 3, func(c *charter.Charter) {
			c.PlanVersion, c.Predecessor = treasury.Version, charter.Predecessor{Address: g.Charter.Address(), Salvage: kind, Treasuries: 2}
		}).Charter
		successor.Policy.ScreenDeposits = true
		coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}}, Amount: 1e6}
		p, s := &purse{coins: []salvage.Coin{{Coin: coin, Treasury: 1}}}, salvage.UnknownScreening(g.Charter, successor)
		if c.hasFolder {
			s = salvage.Screening{} // one that has no record of the coin
		}
		s.ScreenAll()
		chain := feed{entry: ledger.Entry{Position: 1, Deposits: []ledger.Deposit{{Treasury: 1, Coins: []bitcoin.Coin{coin}}}}}
		require.NoError(t, s.ReadLedger(t.Context(), &group{empty: true}, chain, g.Charter))
		move := must(salvage.NewMove(g.Committee, successor, 2))
		require.NoError(t, move.Choose(t.Context(), p.unspent))
		require.NoError(t, move.KeepApart(&s))
		for member := range 2 {
			require.NoError(t, move.Sign(t.Context(), p.unspent, member, g.Keys[member].Wallet))
		}
		require.NoError(t, move.Submit(t.Context(), p))
		require.EqualValues(t, succession.Homes(successor, 2)[c.treasuryOfHeir], must(bitcoin.ParseTx(p.txs[0])).Outputs[0].Script, "%+v", c)
	}
}

func TestATrustedFolderListsTheDepositsOfATreasuryThatNeverScreened(t *testing.T) {
	g := newGroup(latest)
	g.Create(1, &g.Group.Charter.Policy)
	successor := *g.Group.Charter
	successor.Policy.ScreenDeposits = true
	s := must(salvage.ReadScreening(g.Remains(), &successor))
	s.TrustFolder()
	var whileDead []ledger.Deposit
	for n := range uint32(2) {
		whileDead = append(whileDead, ledger.Deposit{Treasury: n, Coins: []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{Index: n}, Amount: 1e6}}})
	}
	rows := g.credits(t, s, whileDead...)
	require.Len(t, rows, 1, "the successor freezes what treasury 0 gets")
	require.Regexp(t, "^1,", rows[0])
}

func TestALateMoveIsFrozenWhereASuccessorBeganWithScreening(t *testing.T) {
	g := newGroup(latest)
	plain, screens := g.Group.Charter.Policy, g.Group.Charter.Policy
	screens.ScreenDeposits = true
	screens.Approvers = []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	g.Create(1, &screens)
	g.Create(1, &plain)
	for plan, want := range map[int][]bitcoin.Amount{7: {0, 0, 0}, treasury.Version: {1e6, 1e6, 0}} {
		var file bytes.Buffer
		written := must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
		next := newGroup(func(d *memstore.Disk) *treasurytest.World {
			return treasurytest.Speaking(plan).Successor(d.State, treasurytest.Coins(1, 1e6), &file, func(c *charter.Charter) {
				c.Threshold, c.Predecessor, c.PlanVersion, c.Policy = 4, written.Predecessor, plan, screens
			})
		})
		var frozen []bitcoin.Amount
		for n := range uint32(3) {
			next.vote(charter.Change{Action: charter.SetPolicy, Treasury: n, Policy: &plain, Informed: true, EndsScreening: n < 2})
			require.False(t, must(next.Account(n)).Rules().Policy.ScreenDeposits)
			for i, d := range []ledger.Deposit{{From: ledger.Predecessor}, {From: ledger.Predecessor, Hops: 1}, {}} {
				d.Treasury, d.Coins = n, []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{9, byte(n)}, Index: uint32(i)}, Amount: 1_000_000 << i}}
				next.Deliver(d)
			}
			require.True(t, next.Settle(1000))
			frozen = append(frozen, must(next.Account(n)).Summary().Frozen)
		}
		require.Equal(t, want, frozen, "under plan %d", plan)
	}
}
