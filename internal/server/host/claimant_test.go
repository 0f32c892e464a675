package host

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"quorate/internal/core/access"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/signer"
)

// upgradingNode is of release 0.5.0 for its first few claims.
type upgradingNode struct {
	ledger.Node
	holder   [32]byte
	oldCalls int
}

func (n *upgradingNode) SwapHolder(context.Context, []byte, [32]byte, [32]byte) ([32]byte, error) {
	return n.holder, nil
}

func (n *upgradingNode) ClaimHolder(_ context.Context, _ ledger.Member, _, to [32]byte, _ uint64) ([32]byte, error) {
	if n.oldCalls--; n.oldCalls >= 0 {
		return [32]byte{}, ledger.ErrNotFound
	}
	n.holder = to
	return to, nil
}

type foundedSigner struct{ running }

func (foundedSigner) Keys() *access.Keys { return new(access.Keys) }

func TestASignerUnderAnothersNoteClaimsOnceTheNodeIsUpgraded(t *testing.T) {
	g := chartertest.New(2, 3)
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		node := &upgradingNode{holder: [32]byte{1}, oldCalls: 3}
		config := signer.Config{Charter: g.Charter, Keys: g.Keys[0], Log: slog.New(slog.NewTextHandler(&log, nil))}
		newClaimant(node, &config).renew(t.Context(), foundedSigner{})
		if node.holder != g.Charter.Fingerprint() {
			t.Error("the upgraded node got no claim")
		}
		if strings.Count(log.String(), "WARN") != 1 {
			t.Errorf("want one warning:\n%s", &log)
		}
	})
}
