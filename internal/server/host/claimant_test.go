package host

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/signer"
)

// upgradingNode is of release 0.5.0 for as many calls as it has old holders to name.
type upgradingNode struct {
	ledger.Node
	old    [][32]byte
	holder [32]byte
	turn   uint64
	head   uint64
	feeds  uint64
	looks  int
}

func (n *upgradingNode) Feeds() uint64 { return n.feeds }

func (n *upgradingNode) Totals(context.Context, []byte) (ledger.Totals, error) {
	return ledger.Totals{Head: n.head}, nil
}

func (n *upgradingNode) SwapHolder(context.Context, []byte, [32]byte, [32]byte) ([32]byte, error) {
	n.holder, n.old = n.old[0], n.old[1:]
	return n.holder, nil
}

func (n *upgradingNode) NoteHolder(context.Context, []byte, [32]byte) ([32]byte, uint64, error) {
	if n.looks++; len(n.old) > 0 {
		return [32]byte{}, 0, ledger.ErrNotFound
	}
	return n.holder, n.turn, nil
}

func (n *upgradingNode) ClaimHolder(_ context.Context, _ ledger.Member, to [32]byte) ([32]byte, error) {
	n.holder, n.turn = to, n.turn+1
	return to, nil
}

// newGroup is a signer whose group has applied nothing.
type newGroup struct{ state *treasury.Treasury }

func (g newGroup) View(_ context.Context, read func(*plan.View) error) error {
	return plan.Look(g.state, read)
}

// claimForAMinute returns the log.
func claimForAMinute(t *testing.T, g *chartertest.Group, node ledger.Node) string {
	var log strings.Builder
	world := treasurytest.New(memstore.New().State, slices.Values([]bitcoin.Amount{}))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		config := signer.Config{Charter: g.Charter, Keys: g.Keys[0], Log: slog.New(slog.NewTextHandler(&log, nil))}
		renewClaim(ctx, node, &config, newGroup{world.Treasury})
	})
	return log.String()
}

func TestASignerUnderAnothersNoteClaimsOnceTheNodeIsUpgraded(t *testing.T) {
	g := chartertest.New(2, 3)
	own, other := g.Charter.Fingerprint(), [32]byte{1}
	for _, old := range [][][32]byte{{other, other, other}, {own, other}} {
		node := &upgradingNode{old: old}
		if log := claimForAMinute(t, g, node); strings.Count(log, "WARN") != 1 {
			t.Errorf("want one warning:\n%s", log)
		}
		if node.holder != own {
			t.Error("the upgraded node got no claim")
		}
	}
}

func TestASignerClaimsNothingUntilItsGroupHasAppliedTheFeed(t *testing.T) {
	node := &upgradingNode{holder: [32]byte{1}, head: 1000}
	if claimForAMinute(t, chartertest.New(2, 3), node); node.holder != [32]byte{1} {
		t.Error("it claimed the address")
	}
}

// payingNode has a holder that pays right after a claim which doesn't carry.
type payingNode struct{ contestedNode }

func (n *payingNode) ClaimHolder(context.Context, ledger.Member, [32]byte) ([32]byte, error) {
	n.claims, n.head = n.claims+1, 1000
	return n.holder, nil
}

func TestASignerLetsItsClaimLapseOnceTheHolderPays(t *testing.T) {
	node := new(payingNode)
	node.holder = [32]byte{1}
	if claimForAMinute(t, chartertest.New(2, 3), node); node.claims != 1 {
		t.Errorf("it made %d claims", node.claims)
	}
}

// contestedNode gives the address to another charter right after each claim.
type contestedNode struct {
	upgradingNode
	claims int
}

func (n *contestedNode) ClaimHolder(_ context.Context, _ ledger.Member, to [32]byte) ([32]byte, error) {
	n.claims, n.turn = n.claims+1, n.turn+2
	return to, nil
}

func TestASignerWhoseClaimHasCarriedMakesNoOther(t *testing.T) {
	node := &contestedNode{upgradingNode: upgradingNode{holder: [32]byte{1}}}
	if claimForAMinute(t, chartertest.New(2, 3), node); node.claims != 1 {
		t.Errorf("it took the address %d times", node.claims)
	}
}

// restoredNode goes back to an earlier holder after its first answer.
type restoredNode struct {
	upgradingNode
	restored bool
}

func (n *restoredNode) NoteHolder(_ context.Context, _ []byte, own [32]byte) ([32]byte, uint64, error) {
	if !n.restored {
		n.restored, n.holder, n.feeds = true, [32]byte{1}, n.feeds+1
		return own, 1, nil
	}
	return n.holder, n.turn, nil
}

func TestASignerClaimsAgainAtARestoredLedger(t *testing.T) {
	g, node := chartertest.New(2, 3), new(restoredNode)
	if claimForAMinute(t, g, node); node.holder != g.Charter.Fingerprint() {
		t.Error("it makes no claim")
	}
}

func TestASignerThatHeldItsAddressYieldsToALaterQuorum(t *testing.T) {
	node := &restoredNode{upgradingNode: upgradingNode{turn: 2}}
	if claimForAMinute(t, chartertest.New(2, 3), node); node.holder != [32]byte{1} {
		t.Error("it took the address back")
	}
}

func TestAHolderAsksNothingWhileItsFeedLasts(t *testing.T) {
	g := chartertest.New(2, 3)
	node := &upgradingNode{holder: g.Charter.Fingerprint(), feeds: 1}
	if claimForAMinute(t, g, node); node.looks != 2 { // at its start, and after the feed's
		t.Errorf("it asked %d times", node.looks)
	}
}
