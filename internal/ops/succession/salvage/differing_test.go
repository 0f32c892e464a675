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
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

// These tests are about the move of one deposit to treasury 1, of which the operators' folders know more or less.

var oneDeposit = salvage.Coin{Coin: bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{9}}, Amount: 1e6}, Treasury: 1}

// noLongerScreening returns a successor whose treasury 1 began with screen_deposits, and has dropped it.
func noLongerScreening() *group {
	g := newGroup(latest)
	screens := g.Group.Charter.Policy
	screens.ScreenDeposits = true
	screens.Approvers = []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	g.Create(1, &screens)
	var file bytes.Buffer
	written := must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
	next := newGroup(func(d *memstore.Disk) *treasurytest.World {
		return treasurytest.Speaking(treasury.Version).Successor(d.State, treasurytest.Coins(1, 1e6), &file, func(c *charter.Charter) {
			c.Threshold, c.Predecessor, c.PlanVersion, c.Policy = 4, written.Predecessor, treasury.Version, screens
		})
	})
	plain := screens
	plain.ScreenDeposits, plain.ReviewAbove, plain.Approvals = false, 1e6, 1 // so that it keeps its approver
	next.vote(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &plain, Informed: true, EndsScreening: true})
	return next
}

// mover is an operator of a group that has ended.
type mover struct {
	old, successor *charter.Charter
	screening      salvage.Screening
}

// mover returns one whose folder is the group's present state, and whose successor screens.
func (g *group) mover(t *testing.T, kind charter.Salvage, original bool, d ledger.Deposit) *mover {
	m := &mover{old: g.Group.Charter, successor: chartertest.New(3, 3, func(c *charter.Charter) {
		c.PlanVersion, c.Predecessor = treasury.Version, charter.Predecessor{Address: g.Group.Charter.Address(), Salvage: kind, Treasuries: 2}
	}).Charter}
	m.successor.Policy.ScreenDeposits = true
	if m.screening = must(salvage.ReadScreening(g.Remains(), m.successor)); original {
		m.screening.TrustFolder()
	}
	return m.reading(t, d)
}

func (m *mover) reading(t *testing.T, d ledger.Deposit) *mover {
	unopened := *m.old
	unopened.Opening.Position = 0
	require.NoError(t, m.screening.ReadLedger(t.Context(), &group{empty: true}, feed{entry: ledger.Entry{Position: 1, Deposits: []ledger.Deposit{d}}}, &unopened))
	return m
}

func (m *mover) begin(t *testing.T) []byte {
	move := must(salvage.NewMove(m.old.Founding(), m.successor, 2))
	require.NoError(t, move.Choose(t.Context(), (&purse{coins: []salvage.Coin{oneDeposit}}).unspent))
	require.NoError(t, move.KeepApart(&m.screening))
	return move.Bytes()
}

// review returns the rows of its list of frozen coins.
func (m *mover) review(t *testing.T, file []byte) ([]string, error) {
	move := must(salvage.NewMove(m.old.Founding(), m.successor, 2))
	require.NoError(t, move.Read(file))
	var list strings.Builder
	must(move.WriteFrozen(&list, &m.screening))
	return strings.Fields(list.String())[1:], move.CheckApart(&m.screening, m.successor)
}

func paidBy(from ledger.Origin, hops ledger.Hops) ledger.Deposit {
	return ledger.Deposit{Treasury: 1, From: from, Hops: hops, Coins: []bitcoin.Coin{oneDeposit.Coin}}
}

func TestALateMoveThatNoFolderRecordsIsUnclearedWhereItWouldHaveBeenFrozen(t *testing.T) {
	g := noLongerScreening()
	require.Equal(t, 1, g.mover(t, charter.FromFolders, true, paidBy(ledger.Predecessor, 0)).screening.Uncleared())
	require.Zero(t, g.mover(t, charter.FromFolders, true, paidBy(ledger.Predecessor, 1)).screening.Uncleared(), "a sweep")
	require.Zero(t, g.mover(t, charter.FromFolders, true, paidBy(ledger.Outside, 0)).screening.Uncleared())
}

// wantOneMove has the operator who knows less begin it. The other's list must say that the coin is to be released.
func wantOneMove(t *testing.T, less, more *mover) {
	_, err := less.review(t, more.begin(t))
	require.ErrorContains(t, err, "begin a new file here")
	rows, err := more.review(t, less.begin(t))
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.Regexp(t, `^cleared,\w+:0,1,`, rows[0])
}

// release has the approver release [oneDeposit].
func (g *group) release(n uint32) {
	g.Send(request.Withdrawal{Treasury: n, ID: oneDeposit.Text(), Release: true})
	epoch := g.Next()
	epoch[0].Payload.Batches[0].Key = [32]byte(chartertest.Key("ann")[32:])
	g.Run(epoch)
}

func TestOriginalsThatDifferOnAReleaseAgreeOnAMove(t *testing.T) {
	g, late := noLongerScreening(), paidBy(ledger.Predecessor, 0)
	g.Deliver(late)
	require.True(t, g.Settle(1000))
	older := g.mover(t, charter.FromFolders, true, late)
	g.release(1)
	require.True(t, g.Settle(1000))
	require.Zero(t, must(g.Account(1)).Summary().Frozen)
	wantOneMove(t, older, g.mover(t, charter.FromFolders, true, late))
}

func TestACopyAndOriginalsAgreeOnTheMoveOfALateDepositAfterASuccession(t *testing.T) {
	g, late := newGroup(latest), paidBy(ledger.Outside, 0)
	g.Create(1, &g.Group.Charter.Policy)
	g.vote(charter.Change{Action: charter.Close, Treasury: charter.Group})
	g.Settle(1000)
	copied := g.mover(t, "", false, late)
	wantOneMove(t, copied, g.mover(t, "", true, late))

	_, err := g.mover(t, "", true, paidBy(ledger.Itself, 0)).review(t, copied.begin(t))
	require.ErrorContains(t, err, "knows of no reason", "no folder doubts a treasury's own coin")
}

// A copy may have missed the vote that ended screening, so only a trusted original knows what an heir began with.
func TestCopiesMoveNoFrozenCoinToAnHeirThatDoesNotScreen(t *testing.T) {
	g, late := noLongerScreening(), paidBy(ledger.Predecessor, 0)
	g.Deliver(late)
	require.True(t, g.Settle(1000))
	copied, original := g.mover(t, charter.FromFolders, false, late), g.mover(t, charter.FromFolders, true, late)
	require.Equal(t, original.begin(t), copied.begin(t))
	for _, signer := range []*mover{copied, original} {
		_, err := signer.review(t, copied.begin(t))
		require.NoError(t, err)
	}
}

func TestCopiesFreezeNoDepositOfATreasuryThatNeverScreened(t *testing.T) {
	g, late := newGroup(latest), paidBy(ledger.Outside, 0)
	g.Create(1, &g.Group.Charter.Policy)
	copied := g.mover(t, charter.FromFolders, false, late)
	none := (&mover{copied.old, copied.successor, salvage.UnknownScreening(copied.old, copied.successor)}).reading(t, late)
	require.NotEqual(t, none.begin(t), copied.begin(t), "only the one with no folder sends it to treasury 0")
}

func TestAMoveAlsoGoesByTheLaterGroupsThatScreen(t *testing.T) {
	first := chartertest.New(2, 3).Charter
	second := chartertest.New(3, 3, func(c *charter.Charter) {
		c.PlanVersion, c.Predecessor = treasury.Version, charter.Predecessor{Address: first.Address(), Treasuries: 2}
	}).Charter
	listed := []*charter.Charter{second, first}
	require.Len(t, salvage.Heirs{first}.WithLater(listed), 1)
	second.Policy.ScreenDeposits = true
	require.Equal(t, salvage.Heirs{first, second}, salvage.Heirs{first}.WithLater(listed))
}

// Only a folder shows what a further treasury's heir began with.
func TestAnOperatorWithNoFolderBeginsAMoveToTreasury0ThatAllSign(t *testing.T) {
	g, late := newGroup(latest), paidBy(ledger.Outside, 0)
	g.Create(1, &g.Group.Charter.Policy)
	g.vote(charter.Change{Action: charter.Close, Treasury: charter.Group})
	g.Settle(1000)
	copied := g.mover(t, "", false, late)
	none := (&mover{copied.old, copied.successor, salvage.UnknownScreening(copied.old, copied.successor)}).reading(t, late)
	require.Equal(t, copied.begin(t), none.begin(t))
	for _, signer := range []*mover{none, copied, g.mover(t, "", true, late)} {
		_, err := signer.review(t, none.begin(t))
		require.NoError(t, err)
	}
}

// The move to the first heir called the deposit uncleared, and that group may have sent it back.
func TestAMoveToALaterGroupListsNoDepositThatAnEarlierMoveMayHaveFrozen(t *testing.T) {
	g := newGroup(latest)
	old := g.Group.Charter
	for screening, credits := range map[int]int{0: 0, 1: 0, 2: 0, -1: 1} {
		listed, last := map[string]*charter.Charter{old.Address(): old}, old
		for i := range 3 {
			from := charter.Predecessor{Address: last.Address(), Salvage: charter.FromFolders}
			last = chartertest.New(2, 2+i, func(c *charter.Charter) { c.PlanVersion, c.Predecessor = treasury.Version, from }).Charter
			last.Policy.ScreenDeposits, listed[last.Address()] = i == screening, last
		}
		heirs := must(salvage.FindHeirs(old, last, func(address string) *charter.Charter { return listed[address] }))
		whileDead := ledger.Deposit{Coins: []bitcoin.Coin{oneDeposit.Coin}}
		require.Len(t, g.credits(t, must(salvage.ReadScreening(g.Remains(), heirs...)), whileDead), credits, "heir %d screens", screening)
		require.Len(t, g.credits(t, salvage.UnknownScreening(old, heirs...), whileDead), credits, "heir %d screens", screening)

		_, err := salvage.FindHeirs(old, last, func(string) *charter.Charter { return nil })
		require.ErrorContains(t, err, "list the treasury")
	}
}
