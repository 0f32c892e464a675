package charter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestAnApproversCardMakesNoRequester(t *testing.T) {
	c, key := chartertest.New(5, 7).Charter, []byte(chartertest.Key("ann")[32:])
	policy := c.Policy
	policy.ReviewAbove, policy.Approvals, policy.Approvers = 10_000, 1, []charter.Approver{{Name: "ann", Key: key}}
	cards := []charter.Card{{Requester: &charter.Requester{Name: "anna", Key: key}}}
	for _, m := range c.Members {
		cards = append(cards, charter.Card{Member: &m})
	}
	_, err := charter.Assemble(c.Network, c.Threshold, 8, policy, cards)
	require.ErrorContains(t, err, "the card of anna has the key of the approver ann")

	policy.Requesters = append(policy.Requesters, *cards[0].Requester)
	both, err := charter.Assemble(c.Network, c.Threshold, 8, policy, cards)
	require.NoError(t, err, "a policy may give one key both roles")
	require.Len(t, both.Policy.Requesters, 2)
}
