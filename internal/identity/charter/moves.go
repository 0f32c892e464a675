package charter

import (
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// MaxMoveShare is the most of a coin that a vote may let its move cost.
const MaxMoveShare BasisPoints = 50 * 100

// MoveBudget is the content of a [Move]: what the group may pay to bring old wallets' coins into the present one. Zero stops the moves.
type MoveBudget struct {
	FeeRate bitcoin.Amount // the highest, in satoshis a vbyte
	Share   BasisPoints    // the most of a coin that goes in fees
	Daily   bitcoin.Amount // the most in fees in any 24 hours, for all treasuries together
}

// IsZero reports whether nothing may move.
func (b MoveBudget) IsZero() bool { return b == MoveBudget{} }

// Check says what is wrong with a budget, in any group.
func (b MoveBudget) Check() error {
	switch {
	case b.IsZero():
	case b.FeeRate < 1 || b.FeeRate > FeeRateCeiling:
		return fmt.Errorf("the fee rate of moves must be from 1 to %d satoshis a vbyte", FeeRateCeiling)
	case b.Share < 1 || b.Share > MaxMoveShare:
		return fmt.Errorf("the share of a coin that its move may cost must be from 0.01%% to %v, with at most two decimals", MaxMoveShare)
	case b.Daily < 1 || b.Daily > bitcoin.MaxAmount:
		return errors.New("the daily fees of moves must be from 1 satoshi to all bitcoin")
	}
	return nil
}

// Append appends the budget's binary form.
func (b MoveBudget) Append(dst []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(dst, uint64(b.FeeRate)), uint64(b.Share)), uint64(b.Daily))
}

// ReadMoveBudget reads what Append wrote.
func ReadMoveBudget(r *codec.Reader) MoveBudget {
	return MoveBudget{bitcoin.Amount(r.Uvarint()), BasisPoints(r.Uvarint()), bitcoin.Amount(r.Uvarint())}
}
