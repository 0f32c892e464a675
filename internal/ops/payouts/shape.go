package payouts

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quorate/internal/base/table"
)

// A stray separator or quote leaves sound CSV, with cells that its author never meant. Two things
// show that a row's cells are in their places: that it is as wide as the header, and its address,
// which has a checksum.

var (
	splitAmount = regexp.MustCompile(`^\d{1,3},\d{3}(\D|$)`)
	// addressLike finds an address in text, even a mistyped one.
	addressLike = regexp.MustCompile(`(?i:\b(?:bc|tb|bcrt)1[a-z\d]{8})|\b[123mn][a-km-zA-HJ-NP-Z1-9]{25,34}\b`)
	// figure is a cell that may be meant as an amount, whether or not it could be paid.
	figure = regexp.MustCompile(`^[^\pL\d]*\d[\d.,'’_\pZ]*\pL*[^\pL\d]*$`)

	errSwallowed = errors.New(`a quote (") opens a cell that runs on over the rows below, which would not be paid; remove stray quotes and ditto marks`)
)

// checkShape refuses a row whose id or amount may not be the cell that its author saw.
func (l *layout) checkShape(cells []string) error {
	width := len(l.Names)
	for i, cell := range cells {
		if l.holdsARow(i, cell) {
			return errSwallowed
		}
	}
	switch {
	case len(cells) <= l.last(), len(cells) > width && !table.Blank(cells[width:]):
		return fmt.Errorf("has %d cells, and the header has %d", len(cells), width)
	case len(cells) != width && !l.anchored(), len(cells) > width && l.testsAfterAddress():
		return fmt.Errorf("has %d cells, and the header has %d, so a stray quote or separator may have moved its columns", len(cells), width)
	case slices.ContainsFunc(cells[:l.last()], l.beginsWithSeparator):
		return errors.New("a cell begins with a quote and a separator, which may have moved the columns after it; remove stray quotes and ditto marks")
	}
	if i := l.splitText(cells); i > 0 {
		return fmt.Errorf("%q could be one cell or two, which would move the columns after it; if it is one, put it in quotes", cells[i-1]+","+cells[i])
	}
	return nil
}

// beginsWithSeparator knows a cell that a ditto mark has opened. A separator that is gained elsewhere would hide it.
func (l *layout) beginsWithSeparator(cell string) bool {
	return strings.HasPrefix(cell, string(l.Separator))
}

// shifted returns why a row's amount may be another cell, or a part of one, or "". Such a row has
// gained a comma and leaves out its empty last cell, and so is as wide as the header.
func (l *layout) shifted(row table.Row) string {
	if l.Separator != ',' {
		return ""
	}
	joined, ok := l.amountWithNext(row.Cells)
	switch {
	case ok && (splitAmount.MatchString(joined) || l.amount+1 < len(l.Names) && l.Names[l.amount+1] == ""):
		return fmt.Sprintf("amount: %.40q could be one amount or two cells", joined)
	case !ok || l.record || l.last() == len(row.Cells)-1:
	case l.amount > l.address+2 && isAmount(row.Cell(l.amount+1)):
		return "amount: it could be the next cell, if a comma has split an earlier one"
	}
	return ""
}

// hasAddress reports whether a row has an address anywhere, even a mistyped one.
func (l *layout) hasAddress(row table.Row) bool {
	const shortest = 26
	cell := row.Cell(l.address)
	return len(cell) >= shortest && !strings.Contains(cell, " ") || slices.ContainsFunc(row.Cells, addressLike.MatchString)
}

// anchored reports whether an address in its place shows that the id is in its own, and where the amount begins.
func (l *layout) anchored() bool { return l.id < l.address && l.amount <= l.address+1 }

// testsAfterAddress reports whether a stray separator could move a cell that decides whether a row is paid.
func (l *layout) testsAfterAddress() bool {
	return slices.ContainsFunc(l.columns[l.address:], func(c column) bool { return c.role == tested })
}

// amountWithNext returns the amount's cell and the next as one, if that begins with a digit too.
func (l *layout) amountWithNext(cells []string) (joined string, ok bool) {
	if l.amount+1 == len(cells) || l.amount+1 == l.address {
		return "", false
	}
	next := strings.TrimSpace(cells[l.amount+1])
	return strings.TrimSpace(cells[l.amount]) + string(l.Separator) + next, next != "" && isDigits(next[:1])
}

// splitText returns the column of a cell that reads like the rest of the one before, as in Smith, John,
// if the row would also be a payout with the two joined. It returns 0 if there is none.
func (l *layout) splitText(cells []string) int {
	if l.Separator != ',' || l.last() == len(cells)-1 || l.amount > l.address+1 && !isAmount(table.Shown(cells[l.amount+1])) {
		return 0
	}
	padded := strings.HasPrefix(cells[l.address], " ") || strings.HasPrefix(cells[l.amount], " ")
	for i := l.address + 2; i <= l.last(); i++ {
		spaced := !padded && strings.HasPrefix(cells[i], " ") && !strings.HasSuffix(cells[i], " ")
		if spaced && l.columns[i-1].role != needed {
			return i
		}
	}
	return 0
}

// holdsARow reports whether a cell has a line break, and what two rows that stray quotes have joined
// must leave in it: an address between separators, or else lines that fit the columns.
func (l *layout) holdsARow(column int, cell string) bool {
	separator := string(l.Separator)
	if !strings.Contains(cell, "\n") || !strings.Contains(cell, separator) {
		return false
	}
	lines := strings.Split(strings.Repeat(separator, column)+cell, "\n")
	return addressLike.MatchString(cell) || strings.Count(lines[len(lines)-1], separator) == column && slices.ContainsFunc(lines, func(line string) bool {
		cells := strings.Split(line, separator)
		return len(cells) > l.amount && isAmount(cells[l.amount])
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

func (w *widths) see(l *layout, row table.Row) {
	line, cells := row.Line, row.Cells
	if w.uneven == 0 && len(cells) != len(l.Names) {
		w.uneven = line
	}
	if w.doubtful == 0 && l.Separator == ',' {
		if joined, ok := l.amountWithNext(cells); ok {
			w.doubtful, w.joined = line, joined
		}
	}
}

func (w *widths) report(doubts *Problems) {
	if w.uneven > 0 && w.doubtful > 0 {
		doubts.add(w.doubtful, "amount: %.40q could be one amount or two cells, since row %d has another number of cells than the header", w.joined, w.uneven)
	}
}
