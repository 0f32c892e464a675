package upgrade

import (
	"slices"
	"strings"
	"testing"

	"quorate/client"
	"quorate/test/rig"
)

// These clients give up on an event of 4 KiB, and a reason can never be changed.
func TestEarlierClientsGetPastTheLongestRejection(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, present)
	policy := strings.Replace(g.Do(present, "rules", "show", "--toml"), "max_amount = 0", "max_amount = 0\nreview_above = 100000\napprovals = 3", 1)
	g.Vote(present, rig.Five, "rules", "propose", g.Write(policy))
	g.Do(present, g.Withdrawal("rejected", 500_000)...)
	g.Vote(present, rig.Five[:3], "reject", "rejected", "--reason", strings.Repeat(`"`, client.MaxReason))
	g.Withdraw(present, "later", 50_000, client.Confirmed)
	for _, r := range append(slices.Clone(rig.Releases[slices.Index(rig.Releases, rig.V060):]), present) {
		out := g.Do(r, "events", "--after", "0", "--follow=false", "--timeout", "30s")
		if !strings.Contains(out, "rejected: refused") || !strings.Contains(out, "later: confirmed") {
			t.Errorf("the events of %s are:\n%s", r.Name, out)
		}
	}
}
