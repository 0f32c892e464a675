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
	// layout is set for a date. Two dates of one layout are the same only if their parts stand in
	// the same order, so that 1-12 is not taken for 12-1.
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
	// A spreadsheet makes a figure of far more than anyone would write one as, such as 7+ and 0007am.
	oddFigure = regexp.MustCompile(`^[-+=@]|^[^a-z]*(?:[:+$%(,]|\d\.?e|[ap]m)(?:[^a-z]|e|[ap]m)*$`)
	// Money and percentages are saved with two decimals.
	roundedForShow = regexp.MustCompile(`\$.*\.\d{3}|\.\d{3}.*[$%]`)
	savedTime      = regexp.MustCompile(`^-?\d\d+:\d\d(?::\d\d(?:\.\d+)?|\.\d+)(?: [ap]m)?$`)
)

const timeOfDay = `(?:\d{1,2}(?::\d{1,2}){1,2}(?:\.\d+)?z? ?(?:[ap]m)?|\d{1,2} ?[ap]m)?`

// meaningOf returns an id's meaning, and whether a spreadsheet may change the id or have made it.
func meaningOf(id string) (m meaning, fragile bool) {
	text := strings.TrimSpace(strings.TrimLeft(id, "' "))
	if quoted, ok := unquoteFormula(text); ok {
		text = quoted
	}
	lower := strings.ToLower(text)
	if number := numberID.FindStringSubmatch(lower); number != nil {
		m.addNumber(number[1], number[2], strings.Contains(number[3], "%"))
	}
	if lower == "true" || lower == "false" || savedTime.MatchString(lower) {
		m.is = append(m.is, lower)
	}
	if lower != "" && dateID.MatchString(lower) {
		m.addDate(lower)
	}
	if len(m.is) == 0 && oddFigure.MatchString(lower) || len(m.is) > 0 && roundedForShow.MatchString(lower) {
		m.becomes = append(m.becomes, anyValue)
	}
	if len(m.is) > 0 {
		m.is = append(m.is, anyValue)
		return m, true
	}
	m.is = []string{"text " + text}
	return m, len(m.becomes) > 0 || text != id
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
	hour := true
	m.layout = dateToken.ReplaceAllStringFunc(text, func(token string) string {
		n, err := strconv.Atoi(token)
		if err != nil {
			parts = append(parts, 1+strings.Index("jan feb mar apr may jun jul aug sep oct nov dec", token)/4)
			return "M"
		}
		if hour && (strings.Contains(text, token+":") || !strings.Contains(text, ":") && strings.HasSuffix(text, "m")) {
			n, hour = n%12, false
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
