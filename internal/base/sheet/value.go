package sheet

import (
	"regexp"
	"slices"
	"strings"
)

// A spreadsheet makes a value of far more than anyone would write one as, such as 7+ and 0007am.
// So this file lists the ids that it leaves alone, and any other may become any value. Its words
// say nothing of what a payer meant: they only get an id marked as text, or compared more widely.

// Month matches the name of one in English.
const Month = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|january|february|march|april|june|july|august|sept|september|october|november|december)`

// Money as a spreadsheet saves it, with decimals or in groups, and the marks of currencies that an id can hold.
const (
	money        = `(\d[\d.,' ]*[.,]\d\d|\d{1,3}([.,' ]\d{3})+)`
	currencyMark = `([a-z]{0,3}\$|(?-i:R|Rs\.?|Rp|RM|Fr\.|Ft|kr\.?|lei|CHF|EUR|USD|GBP|SEK|NOK|DKK|PLN|ZAR))`
)

var (
	// DamagedID matches what a spreadsheet leaves of an id that it took for something else.
	DamagedID = regexp.MustCompile(`(?i)^(` +
		`-?\d+([.,]\d+)?e[+-]\d+|` + // 1.23457E+11
		`-?\d+[.,]\d+|\d{1,3}([., ']\d{3})+([.,]\d+)?|` + // 1001.0 and 1,001
		`\d{1,2}[/.]\d{1,2}[/.]\d{2,4}( [\d:]+( ?[ap]m)?)?|\d\d/\d\d/(\d|\d{5})|` + // 1/2/2024
		`\d{1,2}[-. ]+` + Month + `([- ]\d{2,4})?|` + Month + `[- ]\d{2}|` + // 2-Jan and Mar-24
		`[-(]?(` + currencyMark + ` ?-?` + money + `|` + money + ` ?` + currencyMark + `)\)?|` + // $2,027.00, which was R2027
		`#+|#[a-z/0]+[!?]|#n/a|#fmt|err:\d+)$`)

	shortNumber = regexp.MustCompile(`^[1-9]\d{0,10}$`)
	// fragileID matches an id that a spreadsheet may run as a formula, or take for a number, a date
	// or a truth value: one with an odd first or last character, or no letters but these.
	fragileID = regexp.MustCompile(`(?i)^[^a-z0-9]| $|^([^a-z]|[etz]|[ap]m|true|false|` + Month + `)*$`)

	// Groups of digits that are too long or too many for a date.
	serialNumber = regexp.MustCompile(`^(?:\d+(?:[-/]\d+){3,}|(?:\d+[-/])*(?:\d{3,}[-/](?:\d+[-/])?\d{3,}|\d+-\d{6,}|\d{6,}-\d+)|` + Month + `-(?:\d{3}|\d{6,}))$`)

	// dateWords are the months and days in English, German, French, Spanish, Italian, Portuguese and Dutch, that an id can hold.
	dateWords = strings.Fields(`
		january february march april may june july august september october november december
		monday tuesday wednesday thursday friday saturday sunday
		januar februar mrz mai juni juli oktober dezember montag dienstag mittwoch donnerstag freitag samstag sonntag
		janvier mars avril juin juillet septembre octobre novembre lundi mardi mercredi jeudi vendredi samedi dimanche
		enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre lunes martes jueves viernes domingo
		gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre sabato domenica
		janeiro fevereiro maio junho julho setembro outubro novembro dezembro
		januari februari maart mrt mei augustus`)

	// TruthValues gives the English for each word that may become one.
	TruthValues = map[string]string{
		"true": "true", "wahr": "true", "vrai": "true", "verdadero": "true", "vero": "true", "verdadeiro": "true", "waar": "true", "sant": "true", "prawda": "true",
		"false": "false", "falsch": "false", "faux": "false", "falso": "false", "onwaar": "false", "falskt": "false",
	}
)

// MayBeValue reports whether an id, in lower case, is not known to stay text: it begins like a
// formula, or has digits and no word but those of a date or a number.
func MayBeValue(id string) bool {
	switch _, truth := TruthValues[id]; {
	case truth || strings.IndexAny(id, "-+=@") == 0:
		return true
	case !strings.ContainsAny(id, "0123456789") || strings.Contains(id, "_"):
		return false
	}
	for word := range strings.FieldsFuncSeq(id, func(r rune) bool { return r < 'a' || r > 'z' }) {
		if !slices.Contains([]string{"e", "t", "z", "am", "pm"}, word) &&
			(len(word) < 3 || !slices.ContainsFunc(dateWords, func(name string) bool { return strings.HasPrefix(name, word) })) {
			return false
		}
	}
	return !serialNumber.MatchString(id)
}
