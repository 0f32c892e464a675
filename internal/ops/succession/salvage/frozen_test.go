package salvage_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

// A signer with no folder learns of screening only from the charters. Otherwise it would list frozen deposits as ones to credit.
func TestASuccessorsCharterMustShowThatAFurtherTreasuryScreens(t *testing.T) {
	g := newGroup(latest)
	old, policy := g.Group.Charter, g.Group.Charter.Policy
	policy.ScreenDeposits = true
	policy.Approvers = []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	g.Create(1, &policy)

	for _, screens := range []bool{false, true} {
		successor := *old
		successor.Predecessor.Salvage, successor.Policy.ScreenDeposits = charter.FromFolders, screens
		known := must(salvage.ReadScreening(g.Remains(), &successor))
		err := new(salvage.Move).CheckApart(&known, &successor)
		if screens {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "lacks screen_deposits")
		}
		unknown := salvage.UnknownScreening(old, &successor)
		require.Equal(t, screens, unknown.Any())
	}
}
