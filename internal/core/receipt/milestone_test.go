package receipt

import "testing"

func TestOnlyTheGroupsOwnCertificateMakesAMilestone(t *testing.T) {
	holds := func(v *Verifier, data []byte) bool {
		m, err := DecodeMilestone(data)
		return err == nil && v.CheckMilestone(m) == nil
	}
	encode := func(chain Chain, facts int, members ...int) []byte {
		s, _ := source(chain, facts, members...)
		return (&Milestone{s.Seal, s.Tree.Root()}).Append(nil)
	}
	sound, trial := encode(Outcomes, 3, 0, 1, 2), verifier()
	if trial.Charter = (Hash{8}); !holds(verifier(), sound) || holds(trial, sound) {
		t.Error("it must hold under its own charter, and under no other")
	}
	for name, data := range map[string][]byte{
		"two liars": encode(Outcomes, 3, 0, 1), "one of them twice": encode(Outcomes, 3, 0, 1, 0),
		"an epoch with no tree": encode(Outcomes, 0, 0, 1, 2), "the other chain": encode(Confirmations, 3, 0, 1, 2, 3, 4),
	} {
		if holds(verifier(), data) {
			t.Errorf("it holds with %s", name)
		}
	}
	for i := range sound {
		if sound[i] ^= 1; holds(verifier(), sound) || holds(verifier(), sound[:i]) {
			t.Errorf("it holds with byte %d changed or cut", i)
		}
		sound[i] ^= 1
	}
}
