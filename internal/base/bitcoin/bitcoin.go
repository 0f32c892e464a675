// Package bitcoin is the part of Bitcoin that a treasury needs: addresses, an m-of-n P2WSH
// wallet, and the transactions that spend from it.
//
// Start with [Template], an unsigned transaction, and [Wallet], which signs templates and
// assembles them into transactions. [ParseTx] reads those, and any other wallet's.
//
// Every signer runs [ParseAddress], [Template.ID] and [Wallet.SigHashesOfAll] for every request, so the
// encodings are written out here, with few allocations. The tests hold them equal to btcd's.
package bitcoin

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"

	"quorate/internal/base/codec"
)

// Amount is a number of satoshis.
type Amount int64

// MaxAmount is all the bitcoin that can exist. No valid amount or sum of outputs is larger.
const MaxAmount Amount = 21_000_000 * 100_000_000

// ReadAmount reads an amount written by binary.AppendUvarint, and refuses one above [MaxAmount].
func ReadAmount(r *codec.Reader) Amount {
	v := r.Uvarint()
	if v > uint64(MaxAmount) {
		r.Fail("amount %d is above the limit of %d", v, MaxAmount)
		return 0
	}
	return Amount(v)
}

// ReadSum is like [ReadAmount] for a stored sum. That has no bound, since a ledger node of release 0.3.0 or
// earlier could give an address more than all bitcoin.
func ReadSum(r *codec.Reader) Amount { return Amount(r.Uvarint()) }

// TxID identifies a transaction. Its bytes are in wire order; its text is reversed, as explorers show it.
type TxID [32]byte

// ParseTxID reads the text of a transaction id.
func ParseTxID(s string) (TxID, error) {
	var id TxID
	var text [2 * len(id)]byte
	if _, err := hex.Decode(id[:], text[:copy(text[:], s)]); err != nil || len(s) != len(text) {
		return TxID{}, fmt.Errorf("txid %.80q is not 64 hexadecimal digits", s)
	}
	slices.Reverse(id[:])
	return id, nil
}

// AppendText implements encoding.TextAppender. It never fails.
func (id TxID) AppendText(dst []byte) ([]byte, error) {
	slices.Reverse(id[:])
	return hex.AppendEncode(dst, id[:]), nil
}

// MarshalText implements encoding.TextMarshaler.
func (id TxID) MarshalText() ([]byte, error) { return id.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TxID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseTxID(string(text))
	return err
}

func (id TxID) String() string {
	var buf [64]byte
	text, _ := id.AppendText(buf[:0])
	return string(text)
}

// Outpoint names one output of one transaction.
type Outpoint struct {
	TxID  TxID
	Index uint32
}

// Text returns the outpoint as explorers write it.
func (o Outpoint) Text() string { return fmt.Sprintf("%v:%d", o.TxID, o.Index) }

// Coin is an output that can be spent.
type Coin struct {
	Outpoint
	Address uint32 // which of its treasury's addresses it lies at, and in which wallet: a [Place.Index]
	Amount  Amount
}

// Output pays an amount to a script.
type Output struct {
	Script []byte
	Amount Amount
}

// Pays reports whether the output goes to script.
func (o Output) Pays(script []byte) bool { return bytes.Equal(o.Script, script) }

// IsData reports whether the output pays nothing, and only carries data (OP_RETURN).
func (o Output) IsData() bool {
	const opReturn = 0x6a
	return o.Amount == 0 && len(o.Script) > 0 && o.Script[0] == opReturn
}

// IsFutureWitness reports whether script is a witness program that has no meaning yet. It is valid to
// pay, but not every node relays that.
func IsFutureWitness(script []byte) bool {
	version, program, ok := witnessProgram(script)
	return ok && version > 0 && (version > 1 || len(program) != 32)
}

// Dust returns the smallest amount that an output to script may hold. It follows Bitcoin Core's
// relay rule: 3 satoshis for each vbyte of the output and of a typical input that spends it.
func Dust(script []byte) Amount {
	spend := 148
	if _, _, ok := witnessProgram(script); ok {
		spend = 67
	}
	return 3 * Amount(outputSize(script)+spend)
}
