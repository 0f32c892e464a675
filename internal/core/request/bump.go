package request

import (
	"math"
	"strconv"
)

// MaxBump is the highest fee rate that an item can name. No policy allows so much.
const MaxBump = math.MaxInt32

// ErrNoBumps answers a bump under an earlier plan than 7.
var ErrNoBumps = Errorf(CodeNotBumped, "bump", "the group takes bumps only from plan 7 on; upgrade its signers")

// ErrMined answers a bump that is not needed.
var ErrMined = Errorf(CodeTooLate, "id", "its transaction is in a block already, so it needs no child")

// CheckBump checks a fee rate, in satoshis for each vbyte.
func CheckBump(rate int64) *Error {
	if rate < 1 || rate > MaxBump {
		return Errorf(CodeMalformed, "bump", "the fee rate must be a whole number of satoshis a vbyte, from 1 to %d", MaxBump)
	}
	return nil
}

// AddBump appends the bump of an id that CheckID accepts, to a rate that [CheckBump] does.
func (b *Body) AddBump(id string, rate int64) {
	b.text = append(strconv.AppendInt(append(b.open(id), `,"bump":`...), rate, 10), '}')
}

// HasOnlyID reports whether an item is about its sender's own request, whatever that pays.
func (w *Withdrawal) HasOnlyID() bool { return w.Cancel || w.Bump > 0 }

// Decides reports whether an item is about a request or a deposit, and asks for no payment.
func (w *Withdrawal) Decides() bool { return w.HasOnlyID() || w.Reviews != "" || w.Release }

// WithoutBumps is like [Batch.WithoutRejections].
func (b *Batch) WithoutBumps() *Batch {
	return b.invalidating(func(w Withdrawal) bool { return w.Bump > 0 }, ErrNoBumps)
}
