package payouts

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
)

// Amounts are satoshis. A title or a column that is about units must say so, and no other may name
// another unit. No list has every unit, so a title that merely may name one is enough if amounts
// have decimals, as money does. An amount column that is named for satoshis settles all but a
// column of units.

const (
	satoshis  = `sats?|satoshis?`
	bitcoins  = `btc|xbt|bitcoins?|₿`
	otherUnit = bitcoins + `|[muµμ\x{fffd}]btc|bits|[km]sats?|millisat\pL*|[tkm]?(?:usd|eur|chf|gbp)|usd[tc]|jpy|cny|rmb|cad|aud|inr|eth|` +
		`(?:\pL+ )?(?:dollars?|d.lares|euros?|pounds|francs|kron[eo]r|pesos|rupees|roubles|rubles)|yen|zł|kč|руб|円|元|` +
		`cents|hundreds|thousands|millions|\pL{0,2}\p{Sc}`
	// possibleUnit may also be a name or a word. A byte or two of a code page may be a currency's sign.
	possibleUnit = `all|top|sterling|pound|yuan|franc|franken|kron[ae]n?|peso|rupee|rupiah|naira|rand|won|lira|lei|forint|z[lł]ot\pL+|` +
		`(?:afghani|ariary|baht|balboa|birr|bol[ií]var|boliviano|cedi|col[oó]n|c[oó]rdoba|dalasi|denar|dinar|dirham|dobra|dong|dram|escudo|florin|` +
		`gourde|guaran[ií]|guilder|hryvnia|kina|kip|koruna|kr[oó]na|kwacha|kwanza|kyat|lari|lek|lempira|leone|leu|leva?|lilangeni|loti|manat|` +
		`metical|nakfa|ngultrum|ouguiya|pataca|pula|quetzal|renminbi|ri[ae]l|riyal|rufiyaa|shekel|shilling|sol|som|somoni|taka|tala|tenge|` +
		`t[uö]gr[iö][kg]|vatu)(?:e?s)?|reais|ringgit|(?:kr|rs|fr|ft)\.?|[km]?\x{fffd}{1,2}`
	// unitWord is about units even as a part of a word, and shortUnitWord may be about other things.
	unitWord      = `(?:^|[^n])currenc(?:y|ies)|ccy|denominat(?:ion|ed)|w(?:ä|ae|\x{fffd})hrung|devise|monnaie|moneda|divisa|moeda|valuta|waluta`
	shortUnitWord = `curr?|units?|uom|denom|asset|coin|token|einheit|unit[é\x{fffd}]|unidad`

	convertAdvice = `write whole satoshis, in a column named "amount (sats)"`
)

var (
	satoshiAmount  = regexp.MustCompile(`^(?:amount (?:in )?(?:` + satoshis + `)|satoshis)$`)
	isSatoshis     = regexp.MustCompile(`(?i)^(?:` + satoshis + `|)$`)
	hasSatoshis    = regexp.MustCompile(`\b(?:` + satoshis + `)\b`)
	manySatoshis   = regexp.MustCompile(`(?:^|\D )(?:k|m|hundred|thousand|million) (?:` + satoshis + `)\b|\b(?:` + satoshis + `) [x×] ?1 ?0`)
	isBitcoins     = regexp.MustCompile(`(?i)^(?:` + bitcoins + `)$`)
	isOtherUnit    = regexp.MustCompile(`(?i)^(?:` + otherUnit + `)$`)
	isPossibleUnit = regexp.MustCompile(`(?i)^(?:` + possibleUnit + `)$`)
	hasDecimals    = regexp.MustCompile(`[.,]00?$`)

	isUnitColumn    = regexp.MustCompile(unitWord + `|^(?:amount |payout |payment )?(?:` + shortUnitWord + `)(?: code| name| symbol)?$`)
	maybeUnitColumn = regexp.MustCompile(`(?:^| )(?:` + shortUnitWord + `)(?: |$)`)
	feeColumn       = regexp.MustCompile(`^(?:(?:network|miners?|mining|tx|transaction|withdrawal|service|max|est|estimated) )?(?:fees?(?: rate)? (?:in )?(?:` + satoshis + `)(?: v?b| v?byte)?|(?:` + satoshis + `) fees?)$`)
	textColumn      = regexp.MustCompile(`name|payee|recipient|country|city|note|memo|comment|remark|descr|reference`)

	titleOfUnits = regexp.MustCompile(unitWord + `|^(?:` + shortUnitWord + `)(?: |$)|` +
		`\b(?:amounts?|values|figures|sums|prices|betr.ge?|montants?|import(?:e|es|i|o))(?: \S+){0,2} (?:in|en)\b|\bamounts are\b`)
	// unitsPlace finds a word after "in" or a bracket, and a code page's sign that is no dash between words.
	unitsPlace = regexp.MustCompile(`(?i)(?:\b(?:in|en|em) |[(\[（]) *([\pL\x{fffd}]+|'?000)|(?:^|[,;:\t|] *)(\x{fffd})(?:$|[^\pL\x{fffd}])| (\x{fffd})(?:$|[,;\t|\d])`)
	// nationsUnit finds the unit in a phrase such as "in Kuwaiti dinars".
	nationsUnit = regexp.MustCompile(`(?i)\bin (?:\pL+ ){1,2}(` + possibleUnit + `)(?:$|\PL)`)
	isMonth     = regexp.MustCompile(`(?i)^` + month + `$`)
)

func (h header) saysSatoshis() bool { return h.names[h.amount] != "amount" }

func (h header) isUnitColumn(name string) bool {
	return isUnitColumn.MatchString(name) || !h.saysSatoshis() && maybeUnitColumn.MatchString(name)
}

// namesAnotherUnit reports whether a word or a cell is surely a unit other than satoshis.
func namesAnotherUnit(text string) bool {
	const longestUnit = 24
	// In lower case, too many of the world's currency codes are words.
	return len(text) <= longestUnit && (isCurrencyCode(text) && text == strings.ToUpper(text) && !isPossibleUnit.MatchString(text) || isOtherUnit.MatchString(text))
}

func isCurrencyCode(text string) bool {
	_, err := currency.ParseISO(text)
	return err == nil
}

// checkRivals refuses a bare amount beside a column that has the satoshis, and doubts one beside another unit.
func (h *header) checkRivals() error {
	for i, name := range h.names {
		switch {
		case h.saysSatoshis() || h.units[i]:
		case !hasSatoshis.MatchString(name):
			if slices.ContainsFunc(strings.Fields(strings.ToUpper(name)), namesAnotherUnit) {
				h.doubt = fmt.Sprintf("the header %q names another unit", name)
			}
		case feeColumn.MatchString(name) || name == "sat": // or Saturday
			h.doubt = fmt.Sprintf("only the column %q says satoshis", name)
		default:
			return fmt.Errorf("the column %q is in satoshis, so the amount may not be; %s", name, convertAdvice)
		}
	}
	return nil
}

func (h *header) checkTitleUnit(title string) error {
	if h.saysSatoshis() {
		return nil
	}
	unit, possible := unitInTitle(title)
	switch text := strings.Join(words(title), " "); {
	case unit != "":
		return fmt.Errorf("the title says that the amounts are in %s; %s", unit, convertAdvice)
	case manySatoshis.MatchString(text):
		return fmt.Errorf("the title counts in multiples of satoshis; %s", convertAdvice)
	case hasSatoshis.MatchString(text):
	case titleOfUnits.MatchString(text):
		return fmt.Errorf("the title speaks of a unit, and not of satoshis; %s", convertAdvice)
	case possible != "":
		h.doubt = fmt.Sprintf("%s in the title may be a unit", possible)
	}
	return nil
}

// unitInTitle returns a word that is another unit, or else one that may be.
func unitInTitle(title string) (unit, possible string) {
	if found := nationsUnit.FindStringSubmatch(title); found != nil {
		return found[1], ""
	}
	for _, found := range unitsPlace.FindAllStringSubmatch(title, -1) {
		word := strings.Join(found[1:], "")
		if isCurrencyCode(word) || isBitcoins.MatchString(word) || isPossibleUnit.MatchString(word) || strings.HasSuffix(word, "000") {
			return word, ""
		} else if !isMonth.MatchString(word) {
			possible = word
		}
	}
	isSign := func(r rune) bool { return unicode.Is(unicode.Sc, r) }
	for word := range strings.FieldsFuncSeq(title, func(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Sc) && r != unreadable }) {
		// "Bitcoin payouts" names no unit.
		if namesAnotherUnit(word) && !strings.EqualFold(word, "bitcoin") || strings.ContainsFunc(word, isSign) {
			return word, ""
		} else if isPossibleUnit.MatchString(word) || isCurrencyCode(word) {
			possible = word
		}
	}
	return "", possible
}

// checkUnit looks at the cells of a row that are otherwise ignored.
func (h header) checkUnit(cells []string) error {
	amount := shown(cells[h.amount])
	for i, cell := range cells[:min(len(cells), len(h.names))] {
		if h.ignores(i) && h.givesAnotherUnit(i, shown(cell), amount) {
			return fmt.Errorf("column %d (%q) gives the unit as %q, and only satoshis can be paid; %s, with no other unit beside it", i+1, h.names[i], cell, convertAdvice)
		}
	}
	// No day has hundreds of hours.
	if sat := h.cell(cells, "sat"); !h.saysSatoshis() && isAmount(sat) && !slices.Contains(h.names, "fri") {
		return fmt.Errorf("the column \"sat\" has %s, so the amount may not be in satoshis; %s", sat, convertAdvice)
	}
	if h.doubt != "" && hasDecimals.MatchString(amount) {
		return fmt.Errorf("amount: %q has decimals, and %s; %s", amount, h.doubt, convertAdvice)
	}
	// A header such as amount, USD has lost its quotes.
	if next := h.amount + 1; !h.saysSatoshis() && next < len(h.names) && (next == len(cells) || shown(cells[next]) == "") && namesAnotherUnit(strings.ToUpper(h.names[next])) {
		return fmt.Errorf("the empty column %q may be the amount's unit; %s", h.names[next], convertAdvice)
	}
	return nil
}

func (h header) givesAnotherUnit(column int, cell, amount string) bool {
	switch {
	case h.units[column]:
		return !isSatoshis.MatchString(cell) && (!h.saysSatoshis() || !isBitcoins.MatchString(cell))
	case h.saysSatoshis():
		return false
	}
	if namesAnotherUnit(cell) || isCurrencyCode(cell) && (cell == strings.ToUpper(cell) || h.names[column] == "" && hasDecimals.MatchString(amount)) {
		return true
	}
	// Under a name, fr is more likely a language.
	likely := hasDecimals.MatchString(amount) || h.names[column] == "" || !h.texts[column] && strings.ContainsRune(cell, unreadable)
	return likely && isPossibleUnit.MatchString(cell)
}
