package payouts

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"quorate/internal/base/infile"
)

const maxTitleLines = 50 // lines that may stand above the header

// header says how the rows below it are laid out.
type header struct {
	line                int
	separator           rune
	doubt               string   // why the amounts may be in another unit, if they have decimals
	exactIDs            bool     // no spreadsheet has had them
	names               []string // of all columns, in lower-case words
	units               []bool   // whether each is named for units
	texts               []bool   // or for names and notes
	statuses            []statusTest
	id, address, amount int // columns
}

func findHeader(data []byte) (h header, body []byte, err error) {
	var titles []string
	for line := 1; line <= maxTitleLines && len(data) > 0; line++ {
		var text []byte
		text, data, _ = bytes.Cut(data, []byte("\n"))
		if len(text) >= infile.MaxRow {
			return h, nil, fmt.Errorf("row %d: %w", line, infile.ErrLongRow)
		}
		for _, separator := range separators {
			cells, _ := newReader(text, separator).Read() // a title need not be CSV
			h, ok, err := parseHeader(cells)
			if err != nil {
				return h, nil, fmt.Errorf("row %d: %w", line, explain(err))
			} else if ok {
				if addressLike.Match(text) {
					return h, nil, fmt.Errorf("row %d: the header has an address in it, so a line end may be missing", line)
				}
				h.line, h.separator = line, separator
				err := h.checkTitles(titles)
				return h, data, err
			}
		}
		if addressLike.Match(text) {
			return h, nil, fmt.Errorf("row %d: an address comes before any header with the columns id, address and amount (in satoshis)", line)
		}
		titles = append(titles, string(text))
	}
	return h, nil, errors.New("found no header with the columns id, address and amount (in satoshis)")
}

// parseHeader reports false if the cells are no header, and an error if they are a bad one.
func parseHeader(cells []string) (h header, ok bool, err error) {
	columns, otherAmount := map[string]int{}, ""
	for i, cell := range cells {
		name := strings.Join(words(camelCase.ReplaceAllString(shown(cell), "$1 $2")), " ")
		h.names = append(h.names, name)
		if satoshiAmount.MatchString(name) {
			name = "amount"
		} else if name != "id" && name != "address" && name != "amount" {
			if strings.Contains(name, "amount") {
				otherAmount = cell
			}
			continue
		}
		if _, twice := columns[name]; twice {
			err = fmt.Errorf("the header has two columns for the %s", name)
		}
		columns[name] = i
	}
	if _, hasAmount := columns["amount"]; len(columns) == 2 && !hasAmount && otherAmount != "" {
		return h, false, fmt.Errorf("the column %q may not be in satoshis; %s", otherAmount, convertAdvice)
	} else if len(columns) < 3 {
		return h, false, nil
	}
	h.id, h.address, h.amount = columns["id"], columns["address"], columns["amount"]
	for _, name := range h.names {
		h.units, h.statuses = append(h.units, h.isUnitColumn(name)), append(h.statuses, statusTestFor(name))
		h.texts = append(h.texts, textColumn.MatchString(name))
	}
	err = cmp.Or(err, h.checkRivals())
	return h, true, err
}

// words drops only the marks that are known to mean nothing. So "amount ($)" is not taken for
// satoshis, and nor is "amount (?)", which a code page makes of a sign that it lacks.
func words(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool {
		return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || strings.ContainsRune(`()[]{}<>_-–/.:*#'"`+separators, r)
	})
}

func (h *header) checkTitles(titles []string) error {
	for i, title := range titles {
		err := h.checkTitleUnit(title)
		if h.looksLikeARow(title) || h.looksLikeARow(strings.Join(titles[i:], "\n")) { // a cell may have line breaks
			err = errors.New("it has a figure in the amount's column, like a payout, but stands above the header; move it or remove it")
		}
		if err != nil {
			return fmt.Errorf("row %d: %w", i+1, explain(err))
		}
	}
	return nil
}

var (
	camelCase  = regexp.MustCompile(`([a-z]{2})([A-Z])`)
	total      = regexp.MustCompile(`(?i)total|\bsum`)
	yearOrDate = regexp.MustCompile(`^(?:\d\d?\.\d\d?\.)?(?:19|20)\d\d$`)
)

// looksLikeARow knows a payout by its shape, since its address may be missing or broken.
func (h header) looksLikeARow(title string) bool {
	r := newReader([]byte(title), h.separator)
	r.LazyQuotes = true
	cells, _ := r.Read()
	if len(cells) <= h.last() || !figure.MatchString(cells[h.amount]) || yearOrDate.MatchString(shown(cells[h.amount])) {
		return false
	}
	return shown(cells[h.address]) != "" || shown(cells[h.id]) != "" && !total.MatchString(cells[h.id])
}

// ignores reports whether a column is none of the three.
func (h header) ignores(column int) bool {
	return column != h.id && column != h.address && column != h.amount
}

// cell returns a row's cell under one of the names, or "".
func (h header) cell(cells []string, names ...string) string {
	if i := slices.IndexFunc(h.names, func(name string) bool { return slices.Contains(names, name) }); i >= 0 && i < len(cells) {
		return shown(cells[i])
	}
	return ""
}
