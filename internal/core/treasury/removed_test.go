package treasury_test

import (
	"testing"

	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// An inherited policy is in neither the charter nor the history of rules.
func TestARestartRemembersTheRemovalOfAnInheritedKey(t *testing.T) {
	w := succeedGroup(t, worldOf(3, func(*charter.Policy) {}), 4)
	listed := *must(w.Account(2)).Policy()
	scope := access.Scope{Treasury: request.All, Key: new(access.Key(listed.Requesters[0].Key)), Whole: &access.Whole{}}
	unlisted := listed
	unlisted.Requesters = nil
	for _, policy := range []*charter.Policy{&unlisted, &unlisted, &listed} {
		carry(w, charter.Change{Action: charter.SetPolicy, Treasury: 2, Policy: policy})
		restart(w)
		if err := scope.CheckWhole(must(access.Load(w.Treasury))); (err == nil) != (policy == &listed) {
			t.Errorf("with %d keys: %v", len(policy.Requesters), err)
		}
	}
}
