package request

import (
	"strconv"
	"strings"

	"quorate/internal/base/bitcoin"
)

// A release is an item whose id is a frozen deposit's coin. It makes no record, so its answer always has an error.
var (
	// ErrReleasing is the answer to one that has counted, now or before.
	ErrReleasing = Errorf(CodeReleasing, "", "the release has counted; the list of screened deposits shows when the coin is credited")
	// ErrReturned answers one that comes after the operators' vote to send the coin back.
	ErrReturned = Errorf(CodeTooLate, "coin", "the operators have voted to send this coin back, so it can't be released")
	// ErrNoReleases answers one under an earlier plan than 7.
	ErrNoReleases = Errorf(CodeUndecided, "release", "the group screens deposits only from plan 7 on")
)

// ParseCoin reads what [bitcoin.Outpoint.Text] writes, and no other spelling.
func ParseCoin(field, text string) (bitcoin.Outpoint, *Error) {
	txid, index, _ := strings.Cut(text, ":")
	id, _ := bitcoin.ParseTxID(txid) // what fails here fails the comparison below
	n, _ := strconv.ParseUint(index, 10, 32)
	if coin := (bitcoin.Outpoint{TxID: id, Index: uint32(n)}); coin.Text() == text {
		return coin, nil
	}
	return bitcoin.Outpoint{}, Errorf(CodeMalformed, field, "name a coin as TXID:INDEX, with 64 hex digits in lower case")
}

// AddRelease appends the release of a frozen deposit.
func (b *Body) AddRelease(coin bitcoin.Outpoint) {
	b.text = append(b.open(coin.Text()), `,"release":true}`...)
}

// WithoutReleases is like [Batch.WithoutRejections].
func (b *Batch) WithoutReleases() *Batch {
	return b.invalidating(func(w Withdrawal) bool { return w.Release }, ErrNoReleases)
}

// release returns an item that has that field.
func (f *fields) release() Withdrawal {
	for i, seen := range f.seen {
		if name := fieldNames[i]; seen && name != "id" && name != "treasury" && name != "release" {
			f.object(Errorf(CodeMalformed, "release", "a release has no other fields than id and treasury"))
		}
	}
	_, bad := ParseCoin("id", f.id)
	f.object(bad)
	if f.bad != nil {
		return invalid(f.id, f.bad)
	}
	return Withdrawal{ID: f.id, Release: true}
}
