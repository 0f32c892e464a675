package signer_test

import (
	"slices"
	"testing"

	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

func TestASignerServesCreatedTreasuriesAlsoAfterARestart(t *testing.T) {
	g := signertest.Start(t)
	enact := func(change charter.Change) {
		for member := range g.Charter.Needs(change.Action) {
			check(t, g.Signer(member).Approve(g.Context(), approve(t, g, member, change)))
		}
	}
	policies := slices.Repeat([]*charter.Policy{&g.Charter.Policy}, charter.MaxCreated)
	enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, policies)})
	g.Await("all have the treasuries", everyone, func(h signer.Health) bool { return h.Overview.Treasuries == 1001 })
	enact(charter.Change{Action: charter.Pause, Treasury: 7})
	check(t, g.Signer(0).Stop())
	g.Run(0)
	g.Await("one treasury's pause stalls no group", everyone, func(h signer.Health) bool { return well(h) && h.Overview.Paused == 1 })

	s := g.Signer(0)
	if name := s.Keys().Requester(access.Key(g.Requester[32:]), 1000); name != "1000/"+chartertest.RequesterName {
		t.Errorf("the key's name is %q", name)
	}
	for n, want := range map[uint32]int{7: 1, 8: 0, request.All: 0} {
		if stalls, err := s.TreasuryStalls(g.Context(), n); err != nil || len(stalls) != want {
			t.Errorf("treasury %d: %v, %v", n, stalls, err)
		}
	}
	check(t, s.KeepFigures(g.Context(), 8))
	g.Pay("first")
	epoch := s.Health().Summary.Epoch
	g.Pay("second")
	if figures, err := s.SummaryAt(g.Context(), 8, epoch); err != nil || figures.Epoch != epoch || figures.Balance != 0 {
		t.Errorf("at epoch %d: %+v, %v", epoch, figures, err)
	}
}
