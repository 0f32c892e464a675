package charter_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter/chartertest"
)

func TestANewIdentityTakesOneSeatOfACopy(t *testing.T) {
	founding := chartertest.New(5, 7).Committee
	before := founding.Members()
	next, err := founding.WithIdentity(6, "hal", public("hal"))
	require.NoError(t, err)
	require.Equal(t, before, founding.Charter.Members)
	require.Equal(t, before[:6], next.Members()[:6])
	require.Equal(t, before[6].Wallet, next.Card(6).Wallet)
	_, stays := next.Member(before[6].Identity)
	require.False(t, stays)
	seat, _ := next.Member(public("hal"))
	require.Equal(t, 6, seat)
}

func TestANewIdentityIsCheckedAsAFoundersIs(t *testing.T) {
	founding := chartertest.New(5, 7).Committee
	for reason, c := range map[string]struct {
		member   int
		name     string
		identity ed25519.PublicKey
	}{
		"has no member 7":       {7, "hal", public("hal")},
		"two members are named": {6, "signer0", public("hal")},
		"share a key":           {6, "hal", founding.Card(0).Identity},
		"not a usable":          {6, "hal", nil},
	} {
		_, err := founding.WithIdentity(c.member, c.name, c.identity)
		require.ErrorContains(t, err, reason)
	}
}
