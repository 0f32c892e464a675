package review

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
)

func TestEveryWatchedAddressIsFoundAndNoOther(t *testing.T) {
	present, watched := chartertest.New(3, 4).WithNewWallet(0).Committee.Wallet(), ledger.Extent{1500, 0, 700}
	for at, own := range map[bitcoin.Place]bool{
		{}: true, {Index: bitcoin.ChildZero}: true, {Index: 1500}: true, {Treasury: 1}: true, {Treasury: 2, Index: 700}: true,
		{Index: 1501}: false, {Treasury: 1, Index: 1}: false, {Treasury: 3}: false,
	} {
		for wallet := range 2 {
			var want *bitcoin.Place
			if own {
				want = new(at.In(wallet))
			}
			found, err := FindOwn(t.Context(), present, watched, present.Deriver().Script(at.In(wallet)))
			require.NoError(t, err)
			require.Equal(t, want, found)
		}
	}
}
