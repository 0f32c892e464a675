package signer_test

import (
	"testing"

	"quorate/internal/lab/bench/workload"
	"quorate/internal/server/signer/signertest"
)

func TestASignerIsNotReadyFromTheMomentThatItIsCutOff(t *testing.T) {
	g := signertest.Start(t)
	for _, sides := range [][][]int{{{0, 1, 2, 3, 4, 5}, {6}}, {{0, 1, 2}, {3, 4, 5, 6}}} {
		g.Links.Apply(workload.Fault{Action: workload.Partition, Sides: sides})
		if h := g.Signer(6).Health(); h.Ready || h.Phase == "ready" {
			t.Errorf("on the side %v it is %s", sides[1], h.Phase)
		}
		g.Links.Apply(workload.Fault{Action: workload.Heal})
		g.Await("the cut has healed", everyone, well)
	}
}
