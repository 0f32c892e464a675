package payouts

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// meaning is what a spreadsheet may take an id for. Each of its strings stands for one value, such
// as the number 456, however that is spelled. Two ids may be one cell, before and after a
// spreadsheet saved it, if one is what the other is or may become.
type meaning struct {
	is, becomes []string
	// layout is how a date or an odd figure is written. A spreadsheet that changes one changes its
	// layout too, so 1-12 is not taken for 12-1.
	layout string
}

const (
	anyValue   = "any value" // what a formula or an odd figure becomes
	dateSerial = "a date as a number"
	unordered  = "date with the parts "
)

const datePart = `(?:\d{1,2}|(?:19|20)\d\d|` + month + `)`

var (
	// A number may have a sign, brackets, a currency and a percent sign around it.
	numberID  = regexp.MustCompile(`^[-+($ ]*([\d.,' ]*\d[.,]?)(?:e([-+]?\d{1,4}))?([-)$% ]*)$`)
	grouped   = regexp.MustCompile(`^(\d+(?:[.,' ]\d{3})+)(?:[.,](\d*))?$`)
	decimal   = regexp.MustCompile(`^(\d*)(?:[.,](\d*))?$`)
	dateID    = regexp.MustCompile(`^(?:(?:` + datePart + `(?:[-/., ]+` + datePart + `){1,2}|` + month + `\d{1,4}|\d{1,2}` + month + `\d{0,4})[t ]?)?` + timeOfDay + `$`)
	dateToken = regexp.MustCompile(`\d+|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec`)
	// A time that runs over, such as 24:00 or 10:75, is saved as another, and so are 1 3/2 and 7 21:18.
	runsOver = regexp.MustCompile(`(?:^|[^:\d])(?:2[4-9]|[3-9]\d):|:[6-9]\d|\d +\d+ */ *\d|^\d+ +\d+:`)
	// In these forms the other has the same layout.
	savedForm = regexp.MustCompile(`:\d\d[:.]\d|[t ]\d\d:|/`)
	// Money and percentages are saved with two decimals.
	roundedForShow = regexp.MustCompile(`\$.*[.,]\d{3}|[.,]\d{3}.*[$%]`)
)

const timeOfDay = `(?:\d{1,2}(?::\d{1,2}){1,2}z? ?(?:[ap]m)?|\d{1,2} ?[ap]m)?`

// meaningOf returns an id's meaning, and whether a spreadsheet may change the id or have made it.
func meaningOf(id string) (m meaning, fragile bool) {
	text := strings.TrimSpace(commentMark.ReplaceAllString(strings.TrimLeft(id, "' "), ""))
	if quoted, ok := unquoteFormula(text); ok {
		text = quoted
	}
	lower := strings.ToLower(text)
	if number := numberID.FindStringSubmatch(lower); number != nil {
		m.addNumber(number[1], number[2], strings.Contains(number[3], "%"))
	}
	if truth, ok := truthValues[lower]; ok {
		m.is = append(m.is, truth)
	}
	if lower != "" && dateID.MatchString(lower) && !runsOver.MatchString(lower) {
		m.addDate(lower)
	}
	switch modelled := len(m.is) > 0; {
	case modelled && !roundedForShow.MatchString(lower):
	case modelled || mayBeValue(lower):
		m.addOddFigure(lower)
	default:
		return meaning{is: []string{"text " + text}}, text != id
	}
	m.is = append(m.is, anyValue, "text "+text)
	return m, true
}

// addOddFigure adds an id of which there is no telling what a spreadsheet makes.
func (m *meaning) addOddFigure(text string) {
	m.becomes = append(m.becomes, anyValue)
	unpadded := digitRun.ReplaceAllStringFunc(text, func(run string) string { return "0" + strings.TrimLeft(run, "0") })
	m.is = append(m.is, "figures "+longWord.ReplaceAllString(unpadded, "$1"))
	switch layout := longWord.ReplaceAllString(text, "M"); {
	case runsOver.MatchString(text) && savedForm.MatchString(text):
		m.layout = text
	case strings.ContainsAny(text, ":$%.,"): // it may lose decimals
		m.layout = digitRun.ReplaceAllStringFunc(layout, func(run string) string { return "9999"[:min(len(run), 4)] })
	default: // it may gain or lose zeros, and those are in its value
		m.layout = digitRun.ReplaceAllString(layout, "9")
	}
}

// addNumber adds each reading of a number: 1.001 is a thousand and one in some places.
func (m *meaning) addNumber(mantissa, exponent string, percent bool) {
	power, _ := strconv.Atoi(exponent) // 0 if there is none
	for _, form := range []*regexp.Regexp{decimal, grouped} {
		parts := form.FindStringSubmatch(mantissa)
		if parts == nil {
			continue
		}
		v := newValue(strings.Map(keepDigit, parts[1])+parts[2], power-len(parts[2]))
		m.is = append(m.is, v.String())
		if percent {
			m.becomes = append(m.becomes, value{v.digits, v.power - 2}.String())
		}
		if len(v.digits) > spreadsheetDigits {
			m.becomes = append(m.becomes, v.cut(spreadsheetDigits).String(), v.raise(spreadsheetDigits).String(), v.round(spreadsheetDigits+1).String())
		}
		if v.power < -300 { // too small for a float
			m.becomes = append(m.becomes, value{}.String())
		}
		// A narrow column shows, and saves, a long number as 1.23457E+11.
		if short := "about " + v.round(6).String(); exponent != "" {
			m.is = append(m.is, short)
		} else if len(v.digits)+v.power > 11 {
			m.becomes = append(m.becomes, short)
		}
		// The days from 1900 to a date between 1982 and 2091.
		if len(v.digits)+v.power == 5 && v.digits >= "3" && v.digits < "7" {
			m.is = append(m.is, dateSerial)
		}
	}
}

// addDate adds a date or a time. Saved again, it may have its parts in another order, a year or a
// day that it lacked, a month's name, or a shorter year.
func (m *meaning) addDate(text string) {
	var parts []int
	untilHour := -1 // how many tokens come before the hour
	if before, _, timed := strings.Cut(text, ":"); timed || strings.HasSuffix(text, "m") {
		untilHour = len(dateToken.FindAllString(before, -1)) - 1
	}
	m.layout = dateToken.ReplaceAllStringFunc(text, func(token string) string {
		hour := untilHour == 0
		untilHour--
		n, err := strconv.Atoi(token)
		if err != nil {
			parts = append(parts, 1+strings.Index("jan feb mar apr may jun jul aug sep oct nov dec", token)/4)
			return "M"
		}
		if hour {
			n %= 12
		}
		if n%100 != 0 {
			parts = append(parts, n%100)
		}
		if len(token) == 4 {
			return "Y"
		}
		return "9"
	})
	m.is = append(m.is, fmt.Sprint("date ", parts, m.layout))
	slices.Sort(parts)
	m.is = append(m.is, fmt.Sprint(unordered, parts))
	m.becomes = append(m.becomes, dateSerial)
	for i := 0; len(parts) > 2 && i < len(parts); i++ {
		m.becomes = append(m.becomes, fmt.Sprint(unordered, slices.Concat(parts[:i], parts[i+1:])))
	}
}

// value is digits times a power of ten. The digits neither start nor end with a zero.
type value struct {
	digits string
	power  int
}

func newValue(digits string, power int) value {
	digits = strings.TrimLeft(digits, "0")
	if digits == "" {
		return value{}
	}
	significant := strings.TrimRight(digits, "0")
	return value{significant, power + len(digits) - len(significant)}
}

func (v value) String() string { return v.digits + "e" + strconv.Itoa(v.power) }

// cut keeps the first n digits.
func (v value) cut(n int) value {
	n = min(n, len(v.digits))
	return newValue(v.digits[:n], v.power+len(v.digits)-n)
}

// raise keeps n digits, at most 18, of a longer value, and adds one to the last.
func (v value) raise(n int) value {
	kept, _ := strconv.ParseUint(v.digits[:n], 10, 64)
	return newValue(strconv.FormatUint(kept+1, 10), v.power+len(v.digits)-n)
}

func (v value) round(n int) value {
	if len(v.digits) <= n || v.digits[n] < '5' {
		return v.cut(n)
	}
	return v.raise(n)
}
