package request

import (
	"math"
	"time"

	"quorate/internal/base/bitcoin"
)

// Time is a time in the group's books, in Unix seconds. Zero means that it is not known.
type Time uint32

// TimeOf returns the Time that a moment falls in, or the nearest.
func TimeOf(t time.Time) Time { return Time(min(max(t.Unix(), 0), math.MaxUint32)) }

// UTC returns the zero [time.Time] for a time that is not known.
func (t Time) UTC() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.Unix(int64(t), 0).UTC()
}

// Figures is what the books say of a request. Each is zero until it is known, and then never changes. No receipt
// covers them.
type Figures struct {
	Fee         bitcoin.Amount // from Committed on: its share of its transaction's fee
	ReceivedAt  Time           // when a quorum had voted for its record
	ConfirmedAt Time           // when the order applied the ledger's entry that paid it
}
