package node

import (
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

// The node watches a new range only once this many members have vouched for it.
func TestAQuorumOfALowThresholdGetsAddressesWatched(t *testing.T) {
	knownbug.Expect(t, "it takes 6 members, and the quorum is 5")
	keys, note := newTreasury(t, 1).keys, new(protocol.Widening).Note()
	var public []bitcoin.PublicKey
	for _, key := range keys {
		public = append(public, key.Public())
	}
	wallet, err := bitcoin.NewWallet(bitcoin.Regtest, 2, public)
	must(t, err)
	voucher := protocol.Vouch(wallet.WitnessScript(), keys[0], note)
	enough, err := voucher.Check(wallet.Script(), note)
	must(t, err)
	if quorum := chartertest.New(2, 7).Charter.Quorum(); enough > quorum {
		t.Errorf("it takes %d members, and the quorum is %d", enough, quorum)
	}
}

// No coin has reached the first charter's deposit addresses.
func TestAGroupWithDepositAddressesCanBeFoundedAnew(t *testing.T) {
	knownbug.Expect(t, "the second charter is refused: .*"+errOtherChainCode.Error())
	r, g := run(t, Config{}), newGroup(t, 1)
	first, second := [32]byte{1}, [32]byte{2}
	_, err := r.client.SwapHolder(t.Context(), g.Script(), [32]byte{}, first)
	must(t, err)
	r.widen(t, g, ledger.Range{Addresses: 10})
	if _, err := r.client.SwapHolder(t.Context(), g.Script(), first, second); err != nil {
		t.Errorf("the second charter is refused: %v", err)
	}
}

func TestACallerWithNoKeyCannotReplaceAHolder(t *testing.T) {
	knownbug.Expect(t, "a call that no member signed has replaced the holder")
	r, tr := run(t, Config{}), newTreasury(t, 1)
	own := [32]byte{1}
	_, err := r.client.SwapHolder(t.Context(), tr.Script(), [32]byte{}, own)
	must(t, err)
	if holder, err := r.client.SwapHolder(t.Context(), tr.Script(), own, [32]byte{2}); err == nil && holder != own {
		t.Error("a call that no member signed has replaced the holder")
	}
}
