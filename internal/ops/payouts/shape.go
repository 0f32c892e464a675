package payouts

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	splitAmount = regexp.MustCompile(`^\d{1,3},\d{3}(\.\d+)?$`)
	// addressLike takes in mistyped addresses too.
	addressLike = regexp.MustCompile(`^[a-zA-Z0-9]{26,90}$`)

	errSwallowed = errors.New(`a quote (") opens a cell that runs on over the rows below, which would not be paid; remove stray quotes and ditto marks`)
)

// checkShape refuses a row that is sound CSV, but probably not the cells that its author saw.
func (h header) checkShape(cells []string) error {
	width := len(h.names)
	switch {
	case slices.ContainsFunc(cells, h.holdsARow):
		return errSwallowed
	case len(cells) <= max(h.id, h.address, h.amount), len(cells) > width && !blank(cells[width:]):
		return fmt.Errorf("has %d cells, and the header has %d", len(cells), width)
	case h.mayBeShifted(cells):
		return fmt.Errorf("has %d cells, and the header has %d, so a stray quote or separator may have moved its columns", len(cells), width)
	}
	// Unquoted, 600,000 is two cells, and the second may land in a column that is ignored.
	if next := cells[h.amount+1:]; h.separator == ',' && len(next) > 0 && h.amount+1 != h.id {
		if joined := cells[h.amount] + "," + next[0]; splitAmount.MatchString(joined) {
			return fmt.Errorf("amount: %s could be one amount or two cells; move the next column away from it", joined)
		}
	}
	return nil
}

// holdsARow reports whether a cell has a line break and an address between separators. Whichever
// columns two stray quotes stand in, the rows that they join put an address between them.
func (h header) holdsARow(cell string) bool {
	return strings.Contains(cell, "\n") && strings.ContainsRune(cell, h.separator) && slices.ContainsFunc(splitLoosely(cell), addressLike.MatchString)
}

// mayBeShifted reports whether a row of the wrong width could have its id or amount in the wrong
// place: two quotes joined cells before them, or a separator split one.
func (h header) mayBeShifted(cells []string) bool {
	before, width := cells[:max(h.id, h.amount)], len(h.names)
	if len(cells) < width {
		return slices.ContainsFunc(before, func(cell string) bool { return strings.ContainsRune(cell, h.separator) })
	}
	// An address that is in its place shows that all before it are.
	return len(cells) > width && len(before) > h.address+1 && h.ignores(width-1) && !blank(cells[width-1:])
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
