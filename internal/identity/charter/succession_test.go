package charter_test

import (
	"path/filepath"
	"testing"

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
