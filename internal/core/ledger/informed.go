package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"quorate/internal/base/bitcoin"
)

// Informed is a [Ledger] that each signer derives for itself, and so must hear what the group has made of it.
// Neither method blocks, or keeps its argument.
type Informed interface {
	// Compare takes entries that the group has applied. If the ledger's own differ, it derives them again, and
	// if that doesn't help, says so in [Update.Dispute].
	Compare(applied []Summary)
	// Recognise takes spends of [Update.Mempool] that are the group's templates. The ledger may send those again
	// if its node loses them. Any other spend may be a thief's.
	Recognise(templates []bitcoin.TxID)
}

// Summary tells two readings of an entry apart. On Bitcoin an entry's hash is mostly its block's, whatever events were found in that.
type Summary struct {
	Point
	Spends, Deposits int
	sum              uint64 // of the deposits' hashes, so that their order doesn't matter
}

// AddDeposit adds a coin, which has its address.
func (s *Summary) AddDeposit(treasury uint32, c bitcoin.Coin) {
	text := c.TxID[:]
	for _, n := range [...]uint64{uint64(c.Index), uint64(c.Amount), uint64(treasury), uint64(c.Address)} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	hash := sha256.Sum256(text)
	s.Deposits, s.sum = s.Deposits+1, s.sum+binary.BigEndian.Uint64(hash[:])
}

func (s Summary) with(deposits []Deposit) Summary {
	for _, d := range deposits {
		for _, c := range d.Coins {
			c.Address = d.Index
			s.AddDeposit(d.Treasury, c)
		}
	}
	return s
}

// Summary returns the entry's.
func (e *Entry) Summary() Summary {
	return Summary{Point: e.Point(), Spends: len(e.Spends)}.with(e.Deposits)
}

// Explains reports whether sound signers can have applied the entry so. Those of release 0.5.0 add its lookalikes.
func (e *Entry) Explains(applied Summary) bool {
	own := e.Summary()
	return applied == own || applied == own.with(e.Lookalikes)
}
