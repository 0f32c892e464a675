package charter_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

var other = chartertest.New(2, 4).Charter

func TestEachMeaningOfAChangeHasItsOwnForm(t *testing.T) {
	c, to := chartertest.New(5, 7).Charter, chartertest.New(4, 7).Charter.Address()
	const high = 1<<62 | 7
	most := &charter.Selection{Requester: "shop"}
	for i := range charter.MaxSelected {
		most.IDs = append(most.IDs, fmt.Sprintf("%0128d", i))
	}
	digests := map[[32]byte]bool{}
	for _, change := range []charter.Change{
		{Action: charter.Close, Version: 7},
		{Action: charter.Close, Treasury: 1, Version: 7},
		{Action: charter.Pause, Treasury: charter.Group},
		{Action: charter.Retire, Version: 7, Successor: to},
		{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(4, []*charter.Policy{&c.Policy, {MinFeeRate: 1, MaxFeeRate: 1, Addresses: 9}, &c.Policy})},
		{Action: charter.Resume, Version: high},
		{Action: charter.Sweep, Version: 7, Successor: to},
		{Action: charter.Close, Treasury: charter.Group, Version: 7},
		{Action: charter.Sweep, Treasury: charter.Group, Version: 7, Successor: other.Address(), Heir: other.AsHeir()},
		{Action: charter.SetPolicy, Version: high, Policy: &charter.Policy{Allow: []string{to}, MinFeeRate: 1, MaxFeeRate: 1}},
		{Action: charter.SetPolicy, Policy: &c.Policy},
		{Action: charter.SetPolicy, Policy: &c.Policy, Releases: charter.Sum{Requests: 2, Amount: 9000}},
		{Action: charter.Cancel, Cancels: &charter.Selection{}},
		{Action: charter.Cancel, Cancels: &charter.Selection{Requester: "shop"}},
		{Action: charter.Cancel, Cancels: most},
	} {
		must(t, c.CheckChange(change))
		data := (&charter.Approval{Change: change}).Append(nil)
		r := codec.NewReader(data)
		if got := charter.ReadApproval(r).Change; r.Close() != nil || !reflect.DeepEqual(got, change) || len(data) > charter.MaxApprovalSize {
			t.Errorf("%+v is read as %+v, from %d bytes", change, got, len(data))
		}
		if digests[change.Digest()] {
			t.Errorf("%+v has another change's digest", change)
		}
		digests[change.Digest()] = true
	}
	for _, bad := range []charter.Change{
		{Action: charter.Cancel},
		{Action: charter.Retire, Treasury: charter.Group, Successor: other.Address()},
		{Action: charter.Sweep, Treasury: charter.Group, Successor: other.Address()},
		{Action: charter.Sweep, Treasury: charter.Group, Successor: other.Address(), Heir: chartertest.New(3, 4).Charter.AsHeir()},
		{Action: charter.Sweep, Successor: other.Address(), Heir: other.AsHeir()},
		{Action: charter.Pause, Treasury: charter.MaxTreasuries},
		{Action: charter.Create, Creates: charter.NewCreation(1, []*charter.Policy{&c.Policy})},
		{Action: charter.Cancel, Cancels: &charter.Selection{IDs: []string{"a"}}},
		{Action: charter.Cancel, Cancels: &charter.Selection{Requester: "shop", IDs: []string{"b", "a"}}},
		{Action: charter.Cancel, Cancels: &charter.Selection{Requester: "shop", IDs: []string{""}}},
		{Action: charter.Resume, Releases: charter.Sum{Requests: 1}},
		{Action: charter.Sweep, Successor: "nowhere"},
	} {
		if c.CheckChange(bad) == nil {
			t.Errorf("%+v passes", bad)
		}
	}
}

func TestTheBoundOnFeesInAPolicyFile(t *testing.T) {
	load := func(line string, inForce *charter.Policy) (*charter.Policy, error) {
		path := filepath.Join(t.TempDir(), "policy.toml")
		must(t, os.WriteFile(path, []byte("version = 1\n"+line+"\n"), 0o600))
		return charter.LoadPolicy(path, bitcoin.Regtest, inForce)
	}
	plain, err := load("", nil)
	must(t, err)
	// Fingerprints and digests cover these bytes, so the default must add none.
	if got, want := plain.Append(nil), []byte{0, 0, 0, 1, 0xf4, 3, 0, 0, 0}; !bytes.Equal(got, want) {
		t.Errorf("a policy without the setting has the bytes %x", got)
	}
	for text, want := range map[string]bitcoin.Amount{"10": 100_000, "0.29": 2_900, "250.0": 2_500_000, "1_000_000": 1e10} {
		p, err := load("max_fee_percent = "+text, nil)
		must(t, err)
		data := p.Append(nil)
		if got := charter.ReadPolicy(codec.NewReader(data)).FeeBound().Of(1e6); got != want || bytes.Equal(data, plain.Append(nil)) != (text == "10") {
			t.Errorf("%s percent of a million is %d, in %x", text, got, data)
		}
	}
	for _, text := range []string{"0", "-1", "0.001", "1.234", "1e7", "nan", "inf", `"10%"`} {
		if _, err := load("max_fee_percent = "+text, nil); err == nil || !strings.Contains(err.Error(), "policy.toml:2") {
			t.Errorf("%s: %v", text, err)
		}
	}
	if _, err := load("", &charter.Policy{MaxFee: 50, MaxFeeRate: charter.DefaultMaxFeeRate}); err == nil {
		t.Error("a file that leaves the setting out lifts a lower bound")
	}
	old := *chartertest.New(5, 7).Charter
	old.PlanVersion, old.Policy.MaxFee = 4, 50
	if _, err := charter.New(old); err == nil {
		t.Error("a charter has the setting under a plan that can't store it")
	}
	if got := charter.MaxFeeCeiling.Of(bitcoin.MaxAmount); got != bitcoin.MaxAmount {
		t.Errorf("the highest bound on all bitcoin is %d", got)
	}
}
