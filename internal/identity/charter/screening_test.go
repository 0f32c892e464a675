package charter_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestReleaseSixSeesAChangeAboutScreeningAsASoundCancel(t *testing.T) {
	g := chartertest.New(5, 7)
	plain, screens := g.Charter.Policy, g.Charter.Policy
	screens.ScreenDeposits = true
	require.ErrorContains(t, screens.Check(bitcoin.Regtest), "[[approver]]")
	screens.Approvers = []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	for _, change := range []charter.Change{
		{Action: charter.SetPolicy, Version: 3, Treasury: 2, Policy: &screens, Informed: true},
		{Action: charter.SetPolicy, Policy: &plain, EndsScreening: true},
		{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&plain, &screens})},
		{Action: charter.SendBack, Version: 9, Returns: charter.Return{Coin: bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: 300}, To: g.Charter.Address()}},
	} {
		require.NoError(t, g.Charter.CheckChange(change))
		r := codec.NewReader(change.Append(nil))
		back := charter.ReadChange(r)
		require.NoError(t, r.Close())
		require.Equal(t, []any{change.Action, change.Digest()}, []any{back.Action, back.Digest()})

		envelope := change.Envelope()
		require.True(t, envelope.Action == charter.Cancel && !envelope.Sealed() && slices.IsSorted(envelope.Cancels.IDs))
		envelope.Cancels.IDs = append(envelope.Cancels.IDs, "fff") // with other content it stays a cancel, which every program takes
		require.Equal(t, charter.Cancel, charter.ReadChange(codec.NewReader(envelope.Append(nil))).Action)
		require.NoError(t, g.Charter.CheckChange(envelope))
	}

	for _, bare := range [][]byte{
		screens.Append([]byte{byte(charter.SetPolicy), 0}),
		slices.Concat([]byte{byte(charter.SendBack), 0}, bytes.Repeat([]byte{0}, 34)),
	} {
		r := codec.NewReader(bare)
		charter.ReadChange(r)
		require.ErrorContains(t, r.Close(), "bare")
	}
	_, err := g.Committee.Approve(g.Keys[0].Identity, charter.Change{Action: charter.SendBack, Returns: charter.Return{To: "nowhere"}}, time.Now())
	require.Error(t, err)
}
