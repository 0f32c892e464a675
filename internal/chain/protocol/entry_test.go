package protocol

import (
	"crypto/sha256"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
)

// Hashes are stored, so a change of formula would look like a fork to every signer.
func TestTheHashOfAnEntryIsFixed(t *testing.T) {
	e := Entry{Position: 2, Spends: []bitcoin.TxID{{3}}, Deposits: []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{4}, Index: 5}, Amount: 6}}}
	e.Link([32]byte{1})
	rest := strings.Repeat("\x00", 31)
	text := "quorate ledger entry 1" + "\x01" + rest + "\x00\x00\x00\x00\x00\x00\x00\x02" + "\x01\x03" + rest + "\x01\x0b\x04" + rest + "\x06"
	if want := sha256.Sum256([]byte(text)); e.Hash != want {
		t.Errorf("got %x, want %x", e.Hash, want)
	}
}
