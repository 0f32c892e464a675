package signer_test

import (
	"crypto/ed25519"
	"testing"

	"quorate/internal/core/access"
	"quorate/internal/core/order"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

// The charter's keys may have been removed long ago.
func TestASignerWithAnEmptyDiskListsNoKeyUntilItIsLevel(t *testing.T) {
	g := signertest.Start(t)
	listed := func(i int) bool {
		return g.Signer(i).Keys().Listed(access.Key(g.Requester.Public().(ed25519.PublicKey)))
	}
	for i := range signertest.Size {
		check(t, g.Signer(i).Stop())
	}
	g.Dirs[0] = t.TempDir()
	g.Run(0)
	g.Run(1)
	if listed(0) || !listed(1) {
		t.Fatalf("the key is listed: %t with an empty disk, %t with its own", listed(0), listed(1))
	}
	for i := 2; i < signertest.Size; i++ {
		g.Run(i)
	}
	g.Await("it has caught up", order.Set(0).With(0), func(h signer.Health) bool { return h.Ready })
	if !listed(0) {
		t.Error("the key is not listed once the signer is ready")
	}
}
