package index

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
)

// maturesAfter blocks on top of its own, a coinbase's outputs may be spent in the next.
const maturesAfter = 99

// scan takes the next block. Its last entry has the block's own hash, so that an operator can look that up.
func (s *step) scan(block *wire.MsgBlock) {
	invariant.Assert(s.Block == [32]byte{} || block.Header.PrevBlock == s.Block, "blocks are scanned in a chain")
	s.Height, s.Block = s.Height+1, block.BlockHash()
	s.set(blockKey(s.Height), s.Block[:])

	coinbase, mature := block.Transactions[0], new(wire.MsgTx)
	if slices.ContainsFunc(coinbase.TxOut, mayBeOurs) {
		s.set(coinbaseKey(s.Height+maturesAfter), Serialize(coinbase))
	}
	if s.take(coinbaseKey(s.Height), func(r *codec.Reader) { s.note(mature.Deserialize(bytes.NewReader(r.Take(r.Len())))) }) {
		s.receive(mature, nil)
	}
	for _, tx := range block.Transactions[1:] {
		spent := s.spend(tx)
		if spent != nil {
			s.record(tx, spent)
		}
		s.receive(tx, spent)
	}
	printed := s.Block
	slices.Reverse(printed[:])
	s.endEntry(printed)
}

func mayBeOurs(out *wire.TxOut) bool { return out.Value > 0 && bitcoin.IsP2WSH(out.PkScript) }

// spend removes a transaction's inputs, and returns what they held for each treasury. It goes by outpoints,
// since anybody can imitate a witness.
func (s *step) spend(tx *wire.MsgTx) (spent map[uint32]bitcoin.Amount) {
	for _, in := range tx.TxIn {
		var c heldCoin
		var script scriptID
		switch at := OutpointOf(in); {
		case len(in.Witness) == 0: // it can't unlock a P2WSH output
		case s.take(coinKey(at), c.read):
			if spent == nil {
				spent = map[uint32]bitcoin.Amount{}
			}
			spent[c.Treasury] += c.Amount
			s.book(c.Treasury, func(a *account) { a.Unspent, a.Coins = a.Unspent-c.Amount, a.Coins-1 })
		case s.take(strangerKey(at), func(r *codec.Reader) { r.Fill(script[:]) }):
			s.delete(unclaimedKey(script, at))
		}
	}
	return spent
}

// record enters a spend in the feed, and in the history of each treasury that it spends from. All its outputs count
// as paid, until receive finds the change. Only a transaction made elsewhere has others' inputs too. What those
// add to the outputs counts as received.
func (s *step) record(tx *wire.MsgTx, spent map[uint32]bitcoin.Amount) {
	id, position, raw := bitcoin.TxID(tx.TxHash()), s.room(), Serialize(tx)
	s.spends = append(s.spends, id)
	paid := Paid(tx)
	for treasury, held := range spent {
		fee := max(held-paid, 0)
		s.set(spendKey(treasury, position, len(s.spends)), append(numbers(position, uint64(fee)), raw...))
		s.set(txidKey(treasury, id), numbers(position, uint64(len(s.spends))))
		s.book(treasury, func(a *account) {
			a.Spends, a.Fees, a.Paid, a.Received = a.Spends+1, a.Fees+fee, a.Paid+paid, a.Received+max(paid-held, 0)
		})
	}
}

// receive takes a transaction's outputs. One to the home of a treasury that it spends from is change.
func (s *step) receive(tx *wire.MsgTx, spent map[uint32]bitcoin.Amount) {
	if !slices.ContainsFunc(tx.TxOut, mayBeOurs) {
		return
	}
	id, position := bitcoin.TxID(tx.TxHash()), s.Position+1
	for i, out := range tx.TxOut {
		if !mayBeOurs(out) {
			continue
		}
		c := Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: uint32(i)}, Amount: bitcoin.Amount(out.Value)}
		switch script := idOf(out.PkScript); {
		case !s.get(scriptKey(script), c.read):
			s.set(strangerKey(c.Outpoint), script[:])
			s.set(unclaimedKey(script, c.Outpoint), numbers(uint64(c.Amount)))
		case c.Address == 0 && spent[c.Treasury] > 0:
			s.keep(c, position)
			s.book(c.Treasury, func(a *account) { a.Paid -= c.Amount })
		default:
			s.deposit(c)
		}
	}
}

// OutpointOf returns what an input spends.
func OutpointOf(in *wire.TxIn) bitcoin.Outpoint {
	return bitcoin.Outpoint{TxID: bitcoin.TxID(in.PreviousOutPoint.Hash), Index: in.PreviousOutPoint.Index}
}

// Paid returns the sum of a transaction's outputs.
func Paid(tx *wire.MsgTx) (sum bitcoin.Amount) {
	for _, out := range tx.TxOut {
		sum += bitcoin.Amount(out.Value)
	}
	return sum
}

// Serialize returns a transaction's wire format.
func Serialize(tx *wire.MsgTx) []byte {
	raw := bytes.NewBuffer(make([]byte, 0, tx.SerializeSize()))
	_ = tx.Serialize(raw) // a buffer takes every write
	return raw.Bytes()
}
