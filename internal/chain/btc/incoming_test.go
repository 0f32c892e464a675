package btc_test

import (
	"math"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

func (s *signer) incoming() bitcoin.Amount {
	in, err := s.Incoming(s.Context(), 1)
	must(s.T, err)
	return in.Amount
}

func TestIncomingHasAllThatTheNodeHadBeforeTheCall(t *testing.T) {
	s := newSigner(t)
	require.Zero(t, s.incoming())
	s.node.mine(1, s.payment(1000))
	s.node.change(func() { s.node.mempool = []*wire.MsgTx{s.payment(200)} })
	require.EqualValues(t, 1200, s.incoming())
	s.node.change(func() { s.node.mempool = nil })
	require.EqualValues(t, 1000, s.incoming())
}

func TestACoinbaseIsOnItsWayUntilItMatures(t *testing.T) {
	s := newSigner(t)
	f := s.node
	f.change(func() { f.reward = s.payment(5000).TxOut; f.extend(1); f.reward = nil })
	require.Equal(t, "5000:1", s.onItsWay())
	f.mine(97 + depth)
	require.EqualValues(t, 5000, s.incoming())
	f.mine(1)
	require.Zero(t, s.incoming())
}

func TestADepositThatWasSeenBeforeItsAddressWasWatchedIsOnItsWay(t *testing.T) {
	s := newSigner(t)
	early := func(amount int64) *wire.MsgTx {
		tx := s.payment(amount)
		tx.TxOut[0].PkScript = s.cfg.Charter.Deriver().Script(bitcoin.Place{Index: 50})
		return tx
	}
	s.node.mine(1, early(1000))
	s.node.change(func() { s.node.mempool = []*wire.MsgTx{early(200)} })
	require.Zero(t, s.incoming())
	s.Ordered(math.MaxInt32, func(from int) []ledger.Range { return []ledger.Range{{Addresses: 100, From: 12}}[from:] })
	require.EqualValues(t, 1200, s.incoming())
}
