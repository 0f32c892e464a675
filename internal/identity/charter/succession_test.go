package charter_test

import (
	"path/filepath"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestCharterNamesItsPredecessor(t *testing.T) {
	plain := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion = 3 }).Charter
	draft := *plain
	draft.Predecessor = charter.Predecessor{Address: chartertest.New(4, 7).Charter.Address(), Requests: 9, Digest: [32]byte{1}}
	successor, err := charter.New(draft)
	must(t, err)
	path := filepath.Join(t.TempDir(), "charter.toml")
	must(t, successor.Save(path))
	loaded, err := charter.Load(path)
	must(t, err)
	if loaded.Predecessor != draft.Predecessor || loaded.Fingerprint() != successor.Fingerprint() || loaded.Fingerprint() == plain.Fingerprint() {
		t.Errorf("loaded %+v", loaded.Predecessor)
	}
	early, itself := draft, draft
	early.PlanVersion, itself.Predecessor.Address = 2, plain.Address()
	for _, bad := range []charter.Charter{early, itself} {
		if _, err := charter.New(bad); err == nil {
			t.Errorf("accepted %+v under version %d", bad.Predecessor, bad.PlanVersion)
		}
	}
}

func TestASuccessorIsOnItsPredecessorsNetwork(t *testing.T) {
	old := chartertest.New(2, 3, func(c *charter.Charter) { c.Network = bitcoin.Testnet }).Charter
	for _, network := range []bitcoin.Network{bitcoin.Testnet, bitcoin.Signet} {
		next := chartertest.New(3, 3, func(c *charter.Charter) { c.Network, c.PlanVersion, c.Predecessor.Address = network, 5, old.Address() }).Charter
		if err := next.CheckSucceeds(old); (err == nil) != (network == old.Network) {
			t.Errorf("on %v: %v", network, err)
		}
	}
}
