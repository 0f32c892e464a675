package treasury_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
)

// Such a signer makes blocks, which tell nothing of the ledger, and signs nothing.
func TestPaymentsKeepOffAWalletWhoseHoldersLackTheirNodes(t *testing.T) {
	knownbug.Expect(t, "it spends from wallet 0, which only four can sign for")
	w, _ := withALostKey(t)
	withoutTwoNodes := func(epochs int) {
		for range epochs {
			must(step(w, func(member int, p *treasury.Payload) bool {
				if member == 4 || member == 5 {
					*p = treasury.Payload{Speaks: p.Speaks, Clock: p.Clock, Vote: p.Vote}
				}
				return true
			}))
		}
	}
	withoutTwoNodes(1000)
	w.Planned = func(_ uint64, tx *bitcoin.Template) {
		oldest, _ := tx.Wallets()
		require.Equal(t, 1, oldest, "it spends from wallet %d, which only four can sign for", oldest)
	}
	w.Withdraw("a", 50_000)
	withoutTwoNodes(100)
	require.EqualValues(t, 1, confirmed(w))
}
