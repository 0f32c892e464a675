package host

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
)

// notingNode answers each note with what a function makes of their count.
type notingNode struct {
	ledger.Node
	ledger.Noting
	answer func(n *notingNode) ([32]byte, error)
	feeds  uint64
	signed int
	firm   [32]byte
}

func (n *notingNode) SignedHolder(context.Context, []byte) ([32]byte, error) { return n.firm, nil }

func (n *notingNode) Feeds() uint64 { return n.feeds }

func (n *notingNode) NoteHolder(_ context.Context, _ []byte, _ [32]byte, key *bitcoin.PrivateKey) ([32]byte, error) {
	if key != nil {
		n.signed++
	}
	return n.answer(n)
}

func TestWhenASignerNotesItsCharter(t *testing.T) {
	g := chartertest.New(2, 3)
	own := g.Charter.Fingerprint()
	for name, c := range map[string]struct {
		answer          func(*notingNode) ([32]byte, error)
		notes, warnings int
	}{
		"at its start, and after its feed's": {func(n *notingNode) ([32]byte, error) { n.feeds = 1; return own, nil }, 2, 0},
		"after each restart of the node":     {func(n *notingNode) ([32]byte, error) { n.feeds = min(n.feeds+1, 2); return own, nil }, 3, 0},
		"with one warning of another holder": {func(n *notingNode) ([32]byte, error) { n.feeds = 1; return [32]byte{1}, nil }, 2, 1},
		"until the node answers": {func(n *notingNode) ([32]byte, error) {
			if n.signed < 5 {
				return [32]byte{}, ledger.ErrNoAnswer
			}
			return own, nil
		}, 5, 0},
	} {
		node, log := &notingNode{answer: c.answer, firm: own}, new(strings.Builder)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute+time.Second)
			defer cancel()
			keepNoted(ctx, node, g.Charter, g.Keys[0].Wallet, slog.New(slog.NewTextHandler(log, nil)))
		})
		if node.signed != c.notes || strings.Count(log.String(), "WARN") != c.warnings {
			t.Errorf("%s: it sent %d notes, and logged:\n%s", name, node.signed, log)
		}
	}
}

// An operator whose init was refused may start the signer all the same.
func TestASignerReplacesNoUnsignedNoteOfAnotherCharter(t *testing.T) {
	g := chartertest.New(2, 3)
	node := &notingNode{answer: func(*notingNode) ([32]byte, error) { return [32]byte{1}, nil }}
	if err := noteHolder(t.Context(), node, g.Charter, &g.Keys[0].Wallet); err == nil || node.signed > 0 {
		t.Errorf("it signed %d notes, and got %v", node.signed, err)
	}
}
