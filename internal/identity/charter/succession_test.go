package charter_test

import (
	"bytes"
	"path/filepath"
	"reflect"
	"testing"

	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// Release 0.2.0 must find a block valid exactly when this one does, and hash the same change.
func TestCloseAndSweepHaveTheFormOfOlderChanges(t *testing.T) {
	const never = 1<<62 | 7
	to := chartertest.New(4, 7).Charter.Address()
	sweep := &charter.Policy{Allow: []string{to}, MinFeeRate: 1, MaxFeeRate: 1}
	almost := charter.Change{Action: charter.SetPolicy, Version: never, Policy: &charter.Policy{Allow: []string{to}, MinFeeRate: 1, MaxFeeRate: 2}}
	pause := charter.Change{Action: charter.Pause, Version: never}
	for _, c := range []struct{ meant, older charter.Change }{
		{charter.Change{Action: charter.Close, Version: 7}, charter.Change{Action: charter.Resume, Version: never}},
		{charter.Change{Action: charter.Sweep, Version: 7, Successor: to}, charter.Change{Action: charter.SetPolicy, Version: never, Policy: sweep}},
		{almost, almost},
		{pause, pause},
	} {
		data := c.older.Append(nil)
		r := codec.NewReader(data)
		if got := charter.ReadChange(r); r.Close() != nil || !reflect.DeepEqual(got, c.meant) || !bytes.Equal(c.meant.Append(nil), data) {
			t.Errorf("%+v is read as %+v", c.meant, got)
		}
	}
}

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
