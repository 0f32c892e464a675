package protocol

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"quorate/internal/core/ledger"
)

// PointHeader, in the answer to a feed call, holds the node's point at the position asked for, or
// its head if it is shorter. Entries travel without their hashes: a follower links them on from here.
const PointHeader = "Quorate-Point"

// DelayHeader, in the same answer, holds how many milliseconds a transaction waits before it confirms.
const DelayHeader = "Quorate-Delay"

// FormatPoint returns the value of a [PointHeader].
func FormatPoint(p ledger.Point) string { return fmt.Sprintf("%d %x", p.Position, p.Hash) }

// ParsePoint reads what FormatPoint wrote.
func ParsePoint(text string) (ledger.Point, error) {
	number, digits, _ := strings.Cut(text, " ")
	position, positionErr := strconv.ParseUint(number, 10, 64)
	hash, hashErr := hex.DecodeString(digits)
	if positionErr != nil || hashErr != nil || len(hash) != len(ledger.Point{}.Hash) {
		return ledger.Point{}, fmt.Errorf("%s: %.80q is not a position and a hash", PointHeader, text)
	}
	return ledger.Point{Position: position, Hash: [32]byte(hash)}, nil
}
