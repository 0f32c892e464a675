package payouts

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
)

// Amounts are satoshis. A title or a column that is about units must say so, and no other may name
// another unit. An amount column that is named for satoshis settles what a mention of dollars
// elsewhere would leave open.

const (
	satoshis = `sats?|satoshis?`
	bitcoins = `btc|xbt|bitcoins?|₿`
	// A byte or two of an unknown code page, with no letter beside them, may be a currency's sign.
	otherUnit = bitcoins + `|[muµμ\x{fffd}]btc|bits|msats?|millisat\pL*|usd[tc]?|eur|gbp|chf|jpy|cny|rmb|cad|aud|inr|eth|` +
		`(?:\pL+ )?(?:dollars?|euros?|pounds|francs|kron[eo]r|pesos|rupees|roubles|rubles)|sterling|yen|yuan|zloty|kr\.?|` +
		`cents|thousands|millions|\pL{0,2}\p{Sc}|\x{fffd}{1,2}`
	// unitWord is about units even as a part of a word, and shortUnitWord may be about other things.
	unitWord      = `currenc(?:y|ies)|ccy|denominat(?:ion|ed)|w(?:ä|ae|\x{fffd})hrung|devise|monnaie|moneda|divisa|moeda|valuta|waluta`
	shortUnitWord = `curr?|units?|uom|denom|asset|coin|token|einheit|unit[é\x{fffd}]|unidad`

	convertAdvice = `write whole satoshis, in a column named "amount (sats)"`
)

var (
	satoshiAmount = regexp.MustCompile(`^(?:amount (?:in )?(?:` + satoshis + `)|satoshis)$`)
	isSatoshis    = regexp.MustCompile(`(?i)^(?:` + satoshis + `|)$`)
	isBitcoins    = regexp.MustCompile(`(?i)^(?:` + bitcoins + `)$`)
	isOtherUnit   = regexp.MustCompile(`(?i)^(?:` + otherUnit + `)$`)

	isUnitColumn = regexp.MustCompile(unitWord + `|^(?:amount |payout |payment )?(?:` + shortUnitWord + `)(?: code| name| symbol)?$`)
	aboutUnits   = regexp.MustCompile(unitWord + `|(?:^| )(?:` + shortUnitWord + `)(?: |$)`)
	amountsIn    = regexp.MustCompile(`\b(?:amounts?|values|figures|sums|prices|paid|payable|betr.ge?|montants?|import(?:e|es|i|o))(?: \S+){0,2} (?:in|en)\b|\bamounts are\b`)
	hasSatoshis  = regexp.MustCompile(`\b(?:` + satoshis + `)\b`)
	unitsPlace   = regexp.MustCompile(`(?i)(?:\bin |[(\[:=]) *(\pL+)`)
)

func (h header) saysSatoshis() bool { return h.names[h.amount] != "amount" }

func (h header) isUnitColumn(name string) bool {
	return isUnitColumn.MatchString(name) || !h.saysSatoshis() && aboutUnits.MatchString(name)
}

// namesAnotherUnit reports whether a word or a cell is a unit other than satoshis.
func namesAnotherUnit(text string) bool {
	const longestUnit = 24
	// In lower case, too many of the world's currency codes are words.
	return len(text) <= longestUnit && (isCurrencyCode(text) && text == strings.ToUpper(text) || isOtherUnit.MatchString(text))
}

func isCurrencyCode(text string) bool {
	_, err := currency.ParseISO(text)
	return err == nil
}

func (h header) checkTitleUnit(title string) error {
	if h.saysSatoshis() {
		return nil
	}
	if unit := unitInTitle(title); unit != "" {
		return fmt.Errorf("the title says that the amounts are in %s; %s", unit, convertAdvice)
	}
	if text := strings.Join(words(title), " "); (aboutUnits.MatchString(text) || amountsIn.MatchString(text)) && !hasSatoshis.MatchString(text) {
		return fmt.Errorf("the title speaks of a unit, and not of satoshis; %s", convertAdvice)
	}
	return nil
}

func unitInTitle(title string) string {
	for _, found := range unitsPlace.FindAllStringSubmatch(title, -1) {
		if isCurrencyCode(found[1]) || isBitcoins.MatchString(found[1]) {
			return found[1]
		}
	}
	for _, word := range strings.FieldsFunc(title, func(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Sc) && r != unreadable }) {
		// "Bitcoin payouts" names no unit.
		if namesAnotherUnit(word) && !strings.EqualFold(word, "bitcoin") || strings.ContainsFunc(word, func(r rune) bool { return unicode.Is(unicode.Sc, r) }) {
			return word
		}
	}
	return ""
}

// checkUnit looks at the cells of a row that are otherwise ignored.
func (h header) checkUnit(cells []string) error {
	for i, cell := range cells[:min(len(cells), len(h.names))] {
		if h.ignores(i) && h.givesAnotherUnit(i, shown(cell)) {
			return fmt.Errorf("column %d (%q) gives the unit as %q, and only satoshis can be paid; %s, with no other unit beside it", i+1, h.names[i], cell, convertAdvice)
		}
	}
	return nil
}

func (h header) givesAnotherUnit(column int, cell string) bool {
	if h.units[column] {
		return !isSatoshis.MatchString(cell) && (!h.saysSatoshis() || !isBitcoins.MatchString(cell))
	}
	return !h.saysSatoshis() && namesAnotherUnit(cell)
}
