package wire

import (
	"strconv"
	"time"
)

// HeaderReach, on an answer, is how far the signer is from the others that a payment waits for, as a round trip in
// milliseconds. Added to the client's own round trip, it shows which signers answer soonest. It is only advice on
// where to send, and is absent where signers are near each other.
const HeaderReach = "Quorate-Reach"

// FormatReach returns the value of [HeaderReach].
func FormatReach(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }

// ParseReach reads the value of [HeaderReach]. One that is absent or malformed is zero.
func ParseReach(value string) time.Duration {
	if value == "" {
		return 0
	}
	ms, err := strconv.ParseUint(value, 10, 16)
	if err != nil {
		return 0
	}
	return time.Duration(ms) * time.Millisecond
}
