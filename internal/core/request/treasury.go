package request

import (
	"math"
	"strconv"
	"strings"
)

// All stands, in a read, for every treasury that the reader's key may read. It is no treasury's number.
const All uint32 = math.MaxUint32

const allName = "all"

// ErrUnknownTreasury is the answer to a withdrawal from a treasury that the group doesn't have.
var ErrUnknownTreasury = Errorf(CodeUnknownTreasury, "treasury",
	"the group has no treasury with this number; the request can still be paid if one is created that lists the key")

// FormatTreasury writes a treasury's number, or [All], as paths and audiences have it.
func FormatTreasury(treasury uint32) string {
	if treasury == All {
		return allName
	}
	return strconv.FormatUint(uint64(treasury), 10)
}

// ParseTreasury undoes [FormatTreasury]. It takes no other spelling of a number.
func ParseTreasury(text string) (treasury uint32, ok bool) {
	if text == allName {
		return All, true
	}
	return parseNumber(text)
}

func parseNumber[T ~string | ~[]byte](digits T) (uint32, bool) {
	var n uint64
	for i := range len(digits) {
		if n = 10*n + uint64(digits[i]-'0'); digits[i]-'0' > 9 || n >= uint64(All) {
			return 0, false
		}
	}
	return uint32(n), len(digits) == 1 || len(digits) > 1 && digits[0] != '0'
}

// Audience returns the text by which a signature names a treasury, or [All], given the text that names its group.
func Audience(group string, treasury uint32) string {
	if treasury == 0 {
		return group
	}
	return group + "/" + FormatTreasury(treasury)
}

// Qualify returns a requester's name across the group, which records and receipts have: "N/name", or the
// bare name in treasury 0. No name in a policy has a slash.
func Qualify(treasury uint32, name string) string {
	if treasury == 0 {
		return name
	}
	return FormatTreasury(treasury) + "/" + name
}

// SplitRequester undoes [Qualify].
func SplitRequester(requester string) (treasury uint32, name string) {
	if number, name, qualified := strings.Cut(requester, "/"); qualified {
		if treasury, ok := parseNumber(number); ok && treasury > 0 {
			return treasury, name
		}
	}
	return 0, requester
}

// Treasury returns the number of the treasury that the request was made to.
func (r *Record) Treasury() uint32 {
	treasury, _ := SplitRequester(r.Requester)
	return treasury
}

// Ref names a request across the group. Requester is qualified.
type Ref struct{ Requester, ID string }

// Refs names one requester's ids.
func Refs(requester string, ids ...string) []Ref {
	refs := make([]Ref, len(ids))
	for i, id := range ids {
		refs[i] = Ref{requester, id}
	}
	return refs
}
