package payouts

import (
	"regexp"
	"slices"
	"strings"
)

// CSV has no comments, but people mark rows as they would lines of a script. The mark then becomes
// part of the first cell, and the row would be paid all the same, perhaps under a new id.

var commentMark = regexp.MustCompile(`^\s*(?:(?:#|//+|--+)\s*)+`)

// comments watches for such rows. As much of a mark as every row has is a part of their cells, as in #1001.
type comments struct {
	marked []markedRow
	plain  bool
}

type markedRow struct{ line, length int }

func (c *comments) see(line int, cells []string) {
	if mark := commentMark.FindString(cells[0]); mark != "" {
		c.marked = append(c.marked, markedRow{line, len(strings.Join(strings.Fields(mark), ""))})
	} else {
		c.plain = true
	}
}

func (c *comments) report(problems *Problems) {
	common := 0
	if !c.plain && len(c.marked) > 0 {
		common = slices.MinFunc(c.marked, func(a, b markedRow) int { return a.length - b.length }).length
	}
	for _, row := range c.marked {
		if row.length > common {
			problems.add(row.line, "it begins like a comment, but a payout file has none; delete the row, or put ' before the mark to pay it")
		}
	}
}
