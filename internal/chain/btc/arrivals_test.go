package btc_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
)

func (s *signer) payment(amount int64) *wire.MsgTx {
	stranger := &wire.TxOut{Value: 5000, PkScript: bitcoin.P2WSH([]byte{1})}
	return &wire.MsgTx{TxIn: []*wire.TxIn{{}}, TxOut: []*wire.TxOut{{Value: amount, PkScript: s.cfg.Charter.Wallet().Script()}, stranger}}
}

// onItsWay returns what the node has after some polls that began after the call, as amount:confirmations.
func (s *signer) onItsWay() string {
	var all []string
	for range 4 { // each lists the mempool, or else reads what the last has listed
		s.waiting()
	}
	node, err := s.Unburied()
	must(s.T, err)
	for _, a := range node.Arrivals {
		all = append(all, fmt.Sprint(int64(a.Amount), ":", map[bool]any{false: a.Confirmations, true: "dropped"}[a.Dropped]))
	}
	for _, spend := range node.Spends {
		all = append(all, fmt.Sprint("spend:", spend.Confirmations))
	}
	return strings.Join(all, " ")
}

func TestADepositIsShownUntilItIsBuriedOrLongDropped(t *testing.T) {
	s := newSigner(t)
	f, kept, undone, replaced := s.node, s.payment(1000), s.payment(2000), s.payment(3000)
	f.change(func() { f.mempool = []*wire.MsgTx{kept, undone, replaced, s.spendOf(s.deposit)} })
	require.Equal(t, "3000:0 2000:0 1000:0", s.onItsWay(), "change is no deposit")

	f.change(func() { f.mempool = slices.Delete(f.mempool, 2, 3); f.extend(1) })
	require.Equal(t, "2000:1 1000:1 3000:dropped spend:1", s.onItsWay())

	f.change(func() { f.blocks = f.blocks[:len(f.blocks)-1]; f.extend(1); f.mempool = []*wire.MsgTx{kept} })
	require.Equal(t, "1000:0 3000:dropped 2000:dropped", s.onItsWay())

	f.mine(depth, undone) // so no poll sees either in a shallow block
	require.Equal(t, "3000:dropped", s.onItsWay())
	f.mine(144)
	require.Empty(t, s.onItsWay())
}

func TestADepositThatIsBuriedWhileItIsReadIsNotCalledDropped(t *testing.T) {
	s := newSigner(t)
	require.Empty(t, s.onItsWay())
	late, reads := s.payment(1000), s.node.count("getrawtransaction")
	s.node.change(func() {
		s.node.slow, s.node.mempool, s.node.txindex = true, []*wire.MsgTx{late}, map[string]string{late.TxID(): hexOf(late)}
	})
	for s.node.count("getrawtransaction") == reads {
		time.Sleep(time.Millisecond)
	}
	s.node.mine(depth)
	require.Empty(t, s.onItsWay())
}

func TestARestartForgetsNoDepositAmongTheStrangers(t *testing.T) {
	s := newSigner(t)
	crowd := map[string]string{}
	for i := range uint32(2500) {
		tx := &wire.MsgTx{TxIn: []*wire.TxIn{{}}, LockTime: i}
		crowd[tx.TxID()] = hexOf(tx)
	}
	s.node.change(func() { s.node.crowd, s.node.mempool = crowd, []*wire.MsgTx{s.payment(1000)} })
	require.Eventually(t, func() bool { s.waiting(); node, _ := s.Unburied(); return node != nil && len(node.Arrivals) == 1 }, time.Minute, time.Millisecond)
	s.Close()
	s.open()
	require.Equal(t, "1000:0", s.onItsWay())
}

func hexOf(tx *wire.MsgTx) string { return hex.EncodeToString(index.Serialize(tx)) }
