package table

import (
	"regexp"
	"strings"
)

var (
	notDigit    = regexp.MustCompile(`\D`)
	clearNumber = regexp.MustCompile(`^(?:` +
		`([1-9]\d*|[1-9]\d{0,2}(?:[ \x{a0}\x{202f}'’_]\d{3})+)(?:[.,]00?)?|` +
		`([1-9]\d{0,2}(?:,\d{3}){2,}|[1-9]\d{0,2}(?:\.\d{3}){2,})|` +
		`([1-9]\d{0,2}(?:,\d{3})+)\.00?|([1-9]\d{0,2}(?:\.\d{3})+),00?)$`)
)

// Digits returns the digits of a positive whole number that has one reading, or else "". It has one if it is
// plain digits, is grouped by a mark that can't be a decimal mark where it stands, or ends in one or two
// zero decimals. 1,234 and 1.000 have two.
func Digits(cell string) string {
	groups := clearNumber.FindStringSubmatch(cell)
	if groups == nil {
		return ""
	}
	return notDigit.ReplaceAllString(strings.Join(groups[1:], ""), "")
}
