package sheet

import (
	"regexp"
	"strings"
)

const (
	year      = `(19|[2-9]\d)\d\d`
	timeOfDay = `([ t]+\d+:[\d:.,]* ?([ap]m|z|[-+]\d\d:?\d\d)?)?`
	dateWord  = `[a-z]{3,10}\.?`
)

var (
	// keptNumber has no more digits than a spreadsheet keeps, and no zero to lose.
	keptNumber = regexp.MustCompile(`^(0|[1-9]\d{0,14})$`)

	// valueShape matches the forms in which spreadsheets read and write values.
	valueShape = regexp.MustCompile(`^(` + strings.Join([]string{
		`=.*|[-+@]([^a-z]*|\$?[a-z]{1,3}\$?\d+|.*\(.*)`,        // a formula; one such as -abc gives only an error, which is a [DamagedID]
		`[($ ]*[-+]?[.,]?\d[\d.,' ]*(e[-+]?\d{1,3})?[-+%$) ]*`, // 007, 1e5 and (5)
		`\d+ +\d+/\d+`,                        // 1 1/2
		`\d+(:[\d:.,]*)? ?[ap]m|\d+:[\d:.,]*`, // 7am and 13:30
		`(\d\d?[-/]\d\d?([-/]\d{1,4})?|\d\d?[-/]` + year + `|` + year + `[-/]\d\d?|\d{4}[-/]\d\d?[-/]\d\d?)` + timeOfDay, // 1-2 and 2027-01-31
		`\d{1,4}[-/. ]*` + dateWord + `([-/., ]*\d{1,4})?` + timeOfDay,                                                   // 2-jan
		`(` + Month + `[-/., ]*|` + dateWord + `[/., ]+-?)(\d\d?|` + year + `)([-/., ]+\d{1,4})*` + timeOfDay,            // march1 and okt 24
	}, "|") + `)$`)
)

// Rewrites reports whether a spreadsheet that opens a cell with this id is likely to save another. It is narrower than
// [MayBeValue], since it must pass every ordinary id, such as 1001, #1001, T1001, out-7 and any UUID.
func Rewrites(id string) bool {
	if id != strings.TrimSpace(id) {
		return true
	}
	id = strings.ToLower(id)
	return TruthValues[id] != "" || MayBeValue(id) && !keptNumber.MatchString(id) && valueShape.MatchString(id)
}
