package charter_test

import (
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

const cold = "'bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080'"

func party(table, name, key string) string {
	return fmt.Sprintf("\n[[%s]]\nname = '%s'\nkey = '%x'\n", table, name, []byte(chartertest.Key(key)[32:]))
}

func loadText(t *testing.T, text string, inForce *charter.Policy) (*charter.Policy, error) {
	path := filepath.Join(t.TempDir(), "policy.toml")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return charter.LoadPolicy(path, bitcoin.Regtest, inForce)
}

func TestControlsSurviveBothFormsAndNeverGoMissing(t *testing.T) {
	review := "version = 1\nreview_above = 9\napprovals = 1\nexpiry = '2h'\nif_short = 'retry'\nvolume_window = '1h'\nexempt = [" + cold + "]"
	shop := party("requester", "shop", "s")
	p, err := loadText(t, review+party("approver", "ann", "a")+shop+"max_amount = 7\nvolume_limit = 8\nallow = ["+cold+"]", nil)
	must(t, err)
	r := codec.NewReader(p.Append(nil))
	if got := charter.ReadPolicy(r); r.Close() != nil || !reflect.DeepEqual(got, p) || got.Requesters[0].Limits.VolumeLimit != 8 || !got.RetryIfShort {
		t.Errorf("%+v was read as %+v: %v", p, got, r.Err())
	}
	text, err := p.TOML()
	must(t, err)
	if got, err := loadText(t, string(text), p); err != nil || !reflect.DeepEqual(got.Append(nil), p.Append(nil)) {
		t.Errorf("%s was loaded as %+v: %v", text, got, err)
	}
	for text, want := range map[string]string{
		"version = 1":                    "review_above: missing",
		review + shop:                    "max_amount: missing",
		review + shop + "max_amount = 0": "volume_limit: missing",
		review + shop + "max_amount = 0\nvolume_limit = 0\nallow = []": "<nil>",
	} {
		if _, err := loadText(t, text, p); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: %v, want %q", text, err, want)
		}
	}
}

func TestUnsoundControlsAreRefused(t *testing.T) {
	ann := party("approver", "ann", "a")
	for text, want := range map[string]string{
		"review_above = 9": "waits for",
		"delay = '1h'":     "need one",
		"review_above = 9\ndelay = '1h'\nexpiry = '2h'":                                      "only one",
		"review_above = 9\ndelay = '721h'":                                                   "at most 720h",
		"review_above = 9\napprovals = 2" + ann:                                              "number of approvers",
		"review_above = 9\napprovals = 2" + ann + party("approver", "bob", "a"):              "twice",
		"if_short = 'wait'":                                                                  "retry",
		"exempt = ['cold']":                                                                  "exempt",
		party("requester", "shop", "s") + "volume_limit = 8":                                 "volume_window",
		party("requester", "shop", "s") + party("requester", "shop", "t") + "max_amount = 7": "same ones",
	} {
		if _, err := loadText(t, "version = 1\n"+text, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q", text, err, want)
		}
	}
}
