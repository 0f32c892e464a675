package payouts

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A stray separator or quote leaves sound CSV, with cells that its author never meant. Two things
// show that a row's cells are in their places: that it is as wide as the header, and its address,
// which has a checksum.

var (
	splitAmount = regexp.MustCompile(`^\d{1,3},\d{3}(\D|$)`)
	// addressLike finds an address in text, even a mistyped one.
	addressLike = regexp.MustCompile(`(?i:\b(?:bc|tb|bcrt)1[a-z\d]{8})|\b[123mn][a-km-zA-HJ-NP-Z1-9]{25,34}\b`)
	dateColumn  = regexp.MustCompile(`\b(?:date|datum|day|time|timestamp)\b`)
	// figure is a cell that may be meant as an amount, whether or not it could be paid.
	figure = regexp.MustCompile(`^[^\pL\d]*\d[\d.,'’_\pZ]*\pL*[^\pL\d]*$`)

	errSwallowed = errors.New(`a quote (") opens a cell that runs on over the rows below, which would not be paid; remove stray quotes and ditto marks`)
)

// checkShape refuses a row whose id or amount may not be the cell that its author saw.
func (h header) checkShape(cells []string) error {
	width := len(h.names)
	for i, cell := range cells {
		if h.holdsARow(i, cell) {
			return errSwallowed
		}
	}
	switch {
	case len(cells) <= h.last(), len(cells) > width && !blank(cells[width:]):
		return fmt.Errorf("has %d cells, and the header has %d", len(cells), width)
	case len(cells) != width && !h.anchored():
		return fmt.Errorf("has %d cells, and the header has %d, so a stray quote or separator may have moved its columns", len(cells), width)
	case slices.ContainsFunc(cells[:h.last()], h.beginsWithSeparator):
		return errors.New("a cell begins with a quote and a separator, which may have moved the columns after it; remove stray quotes and ditto marks")
	case h.separator != ',':
		return nil
	}
	// The rest is for a row that has gained a comma and leaves out its empty last cell, and so is as wide as the header.
	if joined, ok := h.amountWithNext(cells); ok && (splitAmount.MatchString(joined) || h.amount+1 < width && h.names[h.amount+1] == "") {
		return fmt.Errorf("amount: %s could be one amount or two cells; move the next column away from it", joined)
	}
	if i := h.splitText(cells); i > 0 {
		return fmt.Errorf("%q could be one cell or two, which would move the columns after it; if it is one, put it in quotes", cells[i-1]+","+cells[i])
	}
	return nil
}

// beginsWithSeparator knows a cell that a ditto mark has opened. A separator that is gained elsewhere would hide it.
func (h header) beginsWithSeparator(cell string) bool {
	return strings.HasPrefix(cell, string(h.separator))
}

// last is the last of the three columns.
func (h header) last() int { return max(h.id, h.address, h.amount) }

// anchored reports whether an address in its place shows that the id is in its own, and where the amount begins.
func (h header) anchored() bool { return h.id < h.address && h.amount <= h.address+1 }

// amountWithNext returns the amount's cell and the next as one, if that begins with a digit too.
func (h header) amountWithNext(cells []string) (joined string, ok bool) {
	if h.amount+1 == len(cells) || h.amount+1 == h.address {
		return "", false
	}
	next := strings.TrimSpace(cells[h.amount+1])
	return strings.TrimSpace(cells[h.amount]) + string(h.separator) + next, next != "" && isDigits(next[:1])
}

// splitText returns the column of a cell that reads like the rest of the one before, as in Smith, John,
// if the row would also be a payout with the two joined. It returns 0 if there is none.
func (h header) splitText(cells []string) int {
	if h.last() == len(cells)-1 || h.amount > h.address+1 && !isAmount(shown(cells[h.amount+1])) {
		return 0
	}
	padded := strings.HasPrefix(cells[h.address], " ") || strings.HasPrefix(cells[h.amount], " ")
	for i := h.address + 2; i <= h.last(); i++ {
		spaced := !padded && strings.HasPrefix(cells[i], " ") && !strings.HasSuffix(cells[i], " ")
		noDate := dateColumn.MatchString(h.names[i]) && shown(cells[i]) != "" && !strings.ContainsAny(cells[i], "0123456789")
		if h.ignores(i-1) && (spaced || noDate) {
			return i
		}
	}
	return 0
}

// holdsARow reports whether a cell has a line break, and what two rows that stray quotes have joined
// must leave in it: an address between separators, or else lines that fit the columns.
func (h header) holdsARow(column int, cell string) bool {
	separator := string(h.separator)
	if !strings.Contains(cell, "\n") || !strings.Contains(cell, separator) {
		return false
	}
	lines := strings.Split(strings.Repeat(separator, column)+cell, "\n")
	return addressLike.MatchString(cell) || strings.Count(lines[len(lines)-1], separator) == column && slices.ContainsFunc(lines, func(line string) bool {
		cells := strings.Split(line, separator)
		return len(cells) > h.amount && isAmount(cells[h.amount])
	})
}

func isAmount(cell string) bool {
	_, err := ParseAmount(cell)
	return err == nil && len(strings.TrimSpace(cell)) >= 3 // less is dust
}

// widths watches a file whose rows are not all as wide as the header. There no row's width says
// anything, so a figure after an amount may be the rest of it, as in 1500,95.
type widths struct {
	uneven, doubtful int // the first row of each kind
	joined           string
}

func (w *widths) see(h header, line int, cells []string) {
	if w.uneven == 0 && len(cells) != len(h.names) {
		w.uneven = line
	}
	if w.doubtful == 0 && h.separator == ',' {
		if joined, ok := h.amountWithNext(cells); ok {
			w.doubtful, w.joined = line, joined
		}
	}
}

func (w *widths) report(problems *Problems) {
	if w.uneven > 0 && w.doubtful > 0 {
		problems.add(w.doubtful, "amount: %s could be one amount or two cells, since row %d has another number of cells than the header", w.joined, w.uneven)
	}
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
