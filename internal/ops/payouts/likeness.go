package payouts

import (
	"math/big"
	"regexp"
	"slices"
	"strings"

	"quorate/internal/base/sheet"
)

// Two ids of one payment may be one id, before and after a person or a spreadsheet changed it. That
// is so if they differ only in case, punctuation and leading zeros, if one holds the other or is it
// rounded, or if both are figures that are written in different ways. An id in which a number or a
// word was replaced, as next month's is, is another id.

// payment is what a request asks for.
type payment struct {
	address string
	amount  int64
}

// paymentOf folds case, since a bech32 address has two spellings. Two others that differ only in
// case would need the same checksum.
func paymentOf(address string, amount int64) payment {
	return payment{strings.ToLower(address), amount}
}

// form is what is compared of an id.
type form struct {
	// core is its letters and numbers, without case or leading zeros. A space parts two numbers.
	core string
	// style is how it is written, if a spreadsheet may take it for a number, a date or a formula.
	style string
	// cuttable says that any start of it may have been sent, from a file that was cut off.
	cuttable bool
}

var (
	letterRun = regexp.MustCompile(`[a-z]+`)
	digit     = regexp.MustCompile(`\d`)
	fraction  = regexp.MustCompile(`^\d+ +\d+/\d+$`)
	decimals  = regexp.MustCompile(`^[^.,]*[.,](\d+)\D*$`)
	// A time that runs over, such as 24:00 or 10:75, is saved as one that doesn't.
	runsOver = regexp.MustCompile(`(?:(?:^|[t ])(?:2[4-9]|[3-9]\d):\d\d|:[6-9]\d)(?:\D|$)`)
	months   = strings.Split(strings.Trim(sheet.Month, "()"), "|")
)

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func formOf(id string) (f form) {
	text := strings.ToLower(strings.TrimSpace(id))
	core := make([]byte, 0, len(text))
	for i, inNumber := 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case !isDigit(c):
			if inNumber = false; 'a' <= c && c <= 'z' {
				core = append(core, c)
			}
		case inNumber:
			core = append(core, c)
		case c != '0' || i+1 == len(text) || !isDigit(text[i+1]):
			if len(core) > 0 && isDigit(core[len(core)-1]) {
				core = append(core, ' ')
			}
			core, inNumber = append(core, c), true
		}
	}
	return form{core: string(core), style: styleOf(text)}
}

func styleOf(text string) string {
	switch {
	case isDigits(text):
		return "9"
	case !sheet.MayBeValue(text):
		return ""
	case sheet.TruthValues[text] != "":
		return text
	case fraction.MatchString(text): // 1 13/10 is saved as 2 1/3
		return digit.ReplaceAllString(text, "9")
	}
	style := digitRun.ReplaceAllString(letterRun.ReplaceAllString(text, "a"), "9")
	if found := decimals.FindStringSubmatch(text); found != nil {
		style += strings.Repeat("0", len(found[1]))
	}
	if runsOver.MatchString(text) {
		style += " over"
	}
	return style
}

// rounded returns what a spreadsheet may leave of a long number.
func (f form) rounded() []string {
	if len(f.core) <= spreadsheetDigits || !isDigits(f.core) {
		return nil
	}
	kept, zeros := f.core[:spreadsheetDigits], strings.Repeat("0", len(f.core)-spreadsheetDigits)
	raised, _ := new(big.Int).SetString(kept, 10)
	return []string{kept + zeros, raised.Add(raised, big.NewInt(1)).String() + zeros}
}

// seriesOf returns the words of an id that are not months. An id with no letter or digit is a series of its own.
func seriesOf(id string) string {
	words := strings.FieldsFunc(strings.ToLower(id), func(r rune) bool { return r < 'a' || r > 'z' })
	if len(words) == 0 && !digit.MatchString(id) {
		return id
	}
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return slices.Contains(months, word) }), " ")
}

// index holds numbered ids, and finds those that are like another in a time that doesn't grow with
// their number: a million rows may ask for one payment.
type index struct {
	payments map[payment]*variety
	cores    map[spelling][]int
	rounded  map[spelling][]int
	styles   map[spelling][]int
}

// variety lists the kinds of id that one payment has.
type variety struct {
	lengths []int    // of cores
	styles  []string // the first two, of which one differs from any other
}

type spelling struct {
	of   *variety
	text string
}

func newIndex() *index {
	return &index{map[payment]*variety{}, map[spelling][]int{}, map[spelling][]int{}, map[spelling][]int{}}
}

func (x *index) add(p payment, f form, number int) {
	v := x.payments[p]
	if v == nil {
		v = new(variety)
		x.payments[p] = v
	}
	put := func(into map[spelling][]int, text string) {
		into[spelling{v, text}] = append(into[spelling{v, text}], number)
	}
	if put(x.cores, f.core); !slices.Contains(v.lengths, len(f.core)) {
		v.lengths = append(v.lengths, len(f.core))
	}
	for _, core := range f.rounded() {
		put(x.rounded, core)
	}
	if f.style != "" {
		if put(x.styles, f.style); len(v.styles) < 2 && !slices.Contains(v.styles, f.style) {
			v.styles = append(v.styles, f.style)
		}
	}
}

// respelt calls found with each set of ids that may be f in another spelling. A set may be empty.
func (x *index) respelt(p payment, f form, found func(numbers []int)) {
	v := x.payments[p]
	if v == nil {
		return
	}
	found(x.cores[spelling{v, f.core}])
	found(x.rounded[spelling{v, f.core}])
	for _, core := range f.rounded() {
		found(x.cores[spelling{v, core}])
	}
	for _, style := range v.styles {
		if f.style != "" && style != f.style {
			found(x.styles[spelling{v, style}])
		}
	}
}

// within is like respelt, for the ids that f holds. It splits no number: pay-10 doesn't hold pay-1.
func (x *index) within(p payment, f form, found func(numbers []int)) {
	v := x.payments[p]
	if v == nil {
		return
	}
	splits := func(i int) bool { return i > 0 && i < len(f.core) && isDigit(f.core[i-1]) && isDigit(f.core[i]) }
	for _, n := range v.lengths {
		for i := 0; n > 0 && i+n <= len(f.core); i++ {
			if !splits(i) && !splits(i+n) || i == 0 && f.cuttable {
				found(x.cores[spelling{v, f.core[i : i+n]}])
			}
		}
	}
}
