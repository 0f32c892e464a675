package payouts

import (
	"regexp"
	"slices"
	"strings"
)

// CSV has no comments, but people mark rows as they would lines of a script. The mark then becomes
// part of the first cell, and the row would be paid all the same, perhaps under a new id.

var commentMark = regexp.MustCompile(`^\s*(?:(?:#|//+|--+)\s*)+`)

// comments watches for such rows. A mark that every row has in the same way is a part of their cells, as in #1001.
type comments struct {
	marked []markedRow
	plain  bool
}

type markedRow struct {
	line int
	mark
}

type mark struct {
	text  string
	alone bool // as in a file that writes -- for an empty cell
}

func (c *comments) see(line int, cells []string) {
	if found := commentMark.FindString(cells[0]); found != "" {
		c.marked = append(c.marked, markedRow{line, mark{strings.Join(strings.Fields(found), ""), found == cells[0]}})
	} else {
		c.plain = true
	}
}

// common returns the mark that belongs to the cells, if every row has it, perhaps after another. Otherwise any row may
// be the comment, and all are named.
func (c *comments) common() mark {
	if c.plain || len(c.marked) == 0 {
		return mark{}
	}
	least := slices.MinFunc(c.marked, func(a, b markedRow) int { return len(a.text) - len(b.text) }).mark
	if slices.ContainsFunc(c.marked, func(r markedRow) bool { return r.alone != least.alone || !strings.HasSuffix(r.text, least.text) }) {
		return mark{}
	}
	return least
}

// report refuses a marked id. In another column the mark may be text, and the number of rows tells.
func (c *comments) report(r *reader) {
	common := c.common()
	for _, row := range c.marked {
		if row.mark != common && r.id == 0 {
			r.problems.add(row.line, "it begins like a comment, but a payout file has none; delete the row, or put ' before the mark to pay it")
		} else if row.mark != common {
			r.doubts.add(row.line, "it begins like a comment, but a payout file has none; delete the row if it is not to be paid")
		}
	}
}
