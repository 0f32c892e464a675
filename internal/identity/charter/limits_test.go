package charter_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

func TestNoLimitGoesMissingByOversight(t *testing.T) {
	const stated = "max_amount = 0\nvolume_limit = 0\n"
	for _, c := range []struct {
		network bitcoin.Network
		inForce *charter.Policy
		text    string
		want    string
	}{
		{bitcoin.Regtest, nil, "", ""},
		{bitcoin.Mainnet, nil, "", "max_amount: a mainnet policy must state it"},
		{bitcoin.Mainnet, nil, "max_amount = 5000", "volume_limit: a mainnet policy must state it"},
		{bitcoin.Mainnet, nil, stated, ""},
		{bitcoin.Mainnet, &charter.Policy{MaxFeeRate: 500}, "# max_amount = 0", "max_amount: a mainnet"},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 500}, "", ""},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 500, MaxAmount: 9, VolumeLimit: 9}, stated, ""},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 500, MaxAmount: 9}, "", "max_amount: missing"},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 500, VolumeLimit: 9}, "volume_window = '1h'", "volume_limit: missing"},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 500, MinAmount: 9}, stated, "min_amount: missing"},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 50}, stated, "max_fee_rate: missing"},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 500, Allow: []string{"a"}}, stated, "allow: missing"},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 500, Deny: []string{"a"}}, "allow = []", "deny: missing"},
		{bitcoin.Regtest, &charter.Policy{MaxFeeRate: 500, Allow: []string{"a"}}, "allow = []", ""},
	} {
		path := filepath.Join(t.TempDir(), "policy.toml")
		must(t, os.WriteFile(path, []byte("version = 1\n"+c.text), 0o600))
		_, err := charter.LoadPolicy(path, c.network, c.inForce)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q on %s after %+v: %v, want %q", c.text, c.network, c.inForce, err, c.want)
		}
	}
}
