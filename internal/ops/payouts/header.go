package payouts

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/infile"
)

const maxTitleLines = 50 // lines that may stand above the header

// header says how the rows below it are laid out.
type header struct {
	line                int
	separator           rune
	names               []string // of all columns, in lower-case words
	units               []bool   // whether each is named for units
	id, address, amount int      // columns
}

func findHeader(data []byte, network bitcoin.Network) (h header, body []byte, err error) {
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
				return h, nil, fmt.Errorf("row %d: %w", line, err)
			} else if ok {
				h.line, h.separator = line, separator
				return h, data, h.checkTitles(titles)
			}
		}
		// A payout above the header must not be passed over as a title.
		if slices.ContainsFunc(splitLoosely(string(text)), func(cell string) bool {
			_, err := bitcoin.ParseAddress(network, cell)
			return err == nil
		}) {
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
		name := strings.Join(words(cell), " ")
		h.names, h.units = append(h.names, name), append(h.units, isUnitColumn.MatchString(name))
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
	h.id, h.address, h.amount = columns["id"], columns["address"], columns["amount"]
	switch _, hasAmount := columns["amount"]; {
	case len(columns) == 3:
		return h, true, err
	case len(columns) == 2 && !hasAmount && otherAmount != "":
		return h, false, fmt.Errorf("the column %q may not be in satoshis; %s", otherAmount, convertAdvice)
	}
	return h, false, nil
}

// words keeps digits and currency signs, so that "amount ($)" and "amount ('000)" are not taken for satoshis.
func words(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Digit, unicode.Sc) })
}

// splitLoosely returns what would be the cells of some lines under any separator, whatever their quotes.
func splitLoosely(text string) []string {
	cells := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(separators+"\n", r) })
	for i, cell := range cells {
		cells[i] = strings.Trim(cell, `" `)
	}
	return cells
}

// ignores reports whether a column is none of the three.
func (h header) ignores(column int) bool {
	return column != h.id && column != h.address && column != h.amount
}
