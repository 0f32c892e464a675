package payouts

import (
	"regexp"
	"slices"
	"strings"
)

// A spreadsheet makes a value of far more than anyone would write one as, such as 7+ and 0007am.
// So this file lists the ids that it leaves alone, and any other may become any value. Its words
// say nothing of what a payer meant: they only get an id marked as text, or compared more widely.

var (
	digitRun = regexp.MustCompile(`\d+`)
	// Groups of digits that are too long or too many for a date.
	serialNumber = regexp.MustCompile(`^(?:\d+(?:[-/]\d+){3,}|(?:\d+[-/])*(?:\d{3,}[-/](?:\d+[-/])?\d{3,}|\d+-\d{6,}|\d{6,}-\d+)|` + month + `-(?:\d{3}|\d{6,}))$`)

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

	truthValues = map[string]string{
		"true": "true", "wahr": "true", "vrai": "true", "verdadero": "true", "vero": "true", "verdadeiro": "true", "waar": "true", "sant": "true", "prawda": "true",
		"false": "false", "falsch": "false", "faux": "false", "falso": "false", "onwaar": "false", "falskt": "false",
	}
)

// mayBeValue reports whether an id, in lower case, is not known to stay text: it begins like a
// formula, or has digits and no word but those of a date or a number.
func mayBeValue(id string) bool {
	switch _, truth := truthValues[id]; {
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
