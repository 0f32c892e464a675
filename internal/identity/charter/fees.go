package charter

import (
	"cmp"
	"math"
	"math/bits"
	"strconv"

	"quorate/internal/base/bitcoin"
)

// BasisPoints is a part of an amount, in hundredths of a percent.
type BasisPoints int64

// The bound on a request's fees in a policy that gives none, and the highest that one can give.
const (
	DefaultMaxFee BasisPoints = 10 * 100
	MaxFeeCeiling BasisPoints = 1_000_000 * 100
)

// firstBoundedPlan is the first version of the plan that can store [Policy.MaxFee].
const firstBoundedPlan = 5

// FeeBound returns the part of its amount that a request's fees may come to.
func (p *Policy) FeeBound() BasisPoints { return cmp.Or(p.MaxFee, DefaultMaxFee) }

// MaxFeeOf returns the [Policy.MaxFee] for a percentage. If that is out of range or has more than two
// decimals, it returns one that [Policy.Check] refuses.
func MaxFeeOf(percent float64) BasisPoints {
	if points := BasisPointsOf(percent); points != DefaultMaxFee {
		return points
	}
	return 0
}

// BasisPointsOf returns -1 for a percentage that is not positive, is above [MaxFeeCeiling], or has more than two decimals.
func BasisPointsOf(percent float64) BasisPoints {
	if inRange := percent >= 0.01 && percent <= MaxFeeCeiling.Percent(); !inRange {
		return -1
	}
	if points := BasisPoints(math.Round(percent * 100)); points.Percent() == percent {
		return points
	}
	return -1
}

// Of returns that part of an amount, rounded down, and no more than all bitcoin.
func (b BasisPoints) Of(amount bitcoin.Amount) bitcoin.Amount {
	const whole = 100 * 100
	high, low := bits.Mul64(uint64(b), uint64(amount))
	if high >= whole {
		return bitcoin.MaxAmount
	}
	part, _ := bits.Div64(high, low, whole)
	return bitcoin.Amount(min(part, uint64(bitcoin.MaxAmount)))
}

// Bearing returns the least amount of which a fee is at most that part. The part must be positive.
func (b BasisPoints) Bearing(fee bitcoin.Amount) bitcoin.Amount {
	return (fee*100*100 + bitcoin.Amount(b) - 1) / bitcoin.Amount(b)
}

// Percent is for files and people. The plan computes with [BasisPoints.Of].
func (b BasisPoints) Percent() float64 { return float64(b) / 100 }

func (b BasisPoints) String() string { return strconv.FormatFloat(b.Percent(), 'f', -1, 64) + "%" }

// DefaultChildBudget is what a treasury may spend on children in [ChildWindow] blocks, unless its policy says otherwise.
const DefaultChildBudget bitcoin.Amount = 10_000_000

// ChildWindow is about a day of blocks.
const ChildWindow = 144

// ChildBudget returns the most that the children of stuck payments may cost in any [ChildWindow] blocks.
func (p *Policy) ChildBudget() bitcoin.Amount { return DefaultChildBudget + p.ExtraChildBudget }

// SetChildBudget sets [Policy.ChildBudget]. Zero allows no children.
func (p *Policy) SetChildBudget(budget bitcoin.Amount) {
	p.ExtraChildBudget = max(budget, -1) - DefaultChildBudget
}

// StatedChildBudget returns [Policy.ChildBudget], or nil if that is the default.
func (p *Policy) StatedChildBudget() *int64 {
	if p.ExtraChildBudget == 0 {
		return nil
	}
	return new(int64(p.ChildBudget()))
}
