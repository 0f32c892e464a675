package payouts

import (
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/text/currency"
)

// Amounts are satoshis. A file that says anything else about its unit is refused: in a column's
// name, in a column of units, or in a title. An amount column that is named for satoshis settles
// what a mention of dollars elsewhere would leave open.

const (
	satoshis  = `sats?|satoshis?`
	bitcoins  = `btc|xbt|bitcoins?|₿`
	otherUnit = bitcoins + `|[muµμ]btc|bits|msats?|millisat\pL*|usd[tc]?|eur|gbp|chf|jpy|cny|cad|aud|inr|eth|` +
		`(?:us )?dollars?|euros?|pounds|yen|cents|thousands|millions|\pL{0,2}\p{Sc}`
	unitColumn = `currency|ccy|curr|cur|units?|uom|denomination|denom|asset|coin|token|währung|einheit|devise|unité|moneda|divisa|unidad|moeda|valuta`

	convertAdvice = `write whole satoshis, in a column named "amount (sats)"`
)

var (
	satoshiAmount = regexp.MustCompile(`^(?:amount (?:in )?(?:` + satoshis + `)|satoshis)$`)
	isSatoshis    = regexp.MustCompile(`(?i)^(?:` + satoshis + `|)$`)
	isBitcoins    = regexp.MustCompile(`(?i)^(?:` + bitcoins + `)$`)
	isOtherUnit   = regexp.MustCompile(`(?i)^(?:` + otherUnit + `)$`)
	isUnitColumn  = regexp.MustCompile(`^(?:amount |payout |payment )?(?:` + unitColumn + `)(?: code| name| symbol)?$`)
	unitInTitle   = regexp.MustCompile(`(?i)(?:\bin |[(\[]|\b(?:` + unitColumn + `)[:=\s,;|"]+)\s*(` + otherUnit + `)(?:$|[^\pL\d])`)
)

func (h header) saysSatoshis() bool { return h.names[h.amount] != "amount" }

func (h header) checkTitles(titles []string) error {
	for i, title := range titles {
		if unit := unitInTitle.FindStringSubmatch(title); unit != nil && !h.saysSatoshis() {
			return fmt.Errorf("row %d: the title says that the amounts are in %s; %s", i+1, unit[1], convertAdvice)
		}
	}
	return nil
}

// checkUnit looks at the cells of a row that are otherwise ignored.
func (h header) checkUnit(cells []string) error {
	for i, cell := range cells[:min(len(cells), len(h.names))] {
		if h.ignores(i) && h.namesAnotherUnit(i, strings.TrimSpace(cell)) {
			return fmt.Errorf("column %d (%q) gives the unit as %q, and only satoshis can be paid; %s, with no other unit beside it", i+1, h.names[i], cell, convertAdvice)
		}
	}
	return nil
}

func (h header) namesAnotherUnit(column int, cell string) bool {
	const longestUnit = 16
	switch {
	case h.units[column]:
		return !isSatoshis.MatchString(cell) && (!h.saysSatoshis() || !isBitcoins.MatchString(cell))
	case h.saysSatoshis() || len(cell) > longestUnit:
		return false
	}
	// In lower case, too many of the world's currency codes are words.
	_, notACode := currency.ParseISO(cell)
	return notACode == nil && cell == strings.ToUpper(cell) || isOtherUnit.MatchString(cell)
}
