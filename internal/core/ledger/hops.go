package ledger

// Hops counts the sweeps in a row that have passed some money on. A sweep shows its own count in the sequence of its
// first input, so that the next group can read it.
type Hops uint8

// MaxHops is the count at which money is swept no further.
const MaxHops Hops = 8

// ReturnHops is the count that marks the return of a frozen deposit. It is a count because the entries of every release
// carry those alike. From plan 6 on each sweep bears 1, so it can be mistaken only for the last lap of a circle under plan 5.
const ReturnHops = MaxHops

// BIP 68 reads none of these bits, so the sequence locks nothing. No payment's tag is this low.
const (
	hopsMark  = 0x51 << 24
	hopsShift = 16
)

// Sequence returns what a sweep with this count has in its first input.
func (h Hops) Sequence() uint32 { return hopsMark | uint32(h)<<hopsShift }

// HopsOf reads the sequence of any transaction's first input. It returns zero unless that is a sweep's or a return's.
func HopsOf(sequence uint32) Hops {
	if h := Hops(sequence >> hopsShift); h <= MaxHops && h.Sequence() == sequence {
		return h
	}
	return 0
}
