package wire

import "strconv"

// HeaderSilent, on an answer, names the signers whose blocks the group has lately had to go on
// without, as this one sees it. It is a number with a bit for each, by its place in the charter. It is only
// advice on where to send, and is absent if there are none.
const HeaderSilent = "Quorate-Silent"

// FormatSilent returns the value of [HeaderSilent].
func FormatSilent(signers uint32) string { return strconv.FormatUint(uint64(signers), 10) }

// ParseSilent reads the value of [HeaderSilent]. One that is absent or malformed names nobody.
func ParseSilent(value string) uint32 {
	if value == "" {
		return 0
	}
	signers, err := strconv.ParseUint(value, 10, 32)
	if err != nil {
		return 0
	}
	return uint32(signers)
}
