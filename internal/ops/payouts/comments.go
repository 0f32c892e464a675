package payouts

import (
	"regexp"
	"strings"
)

// CSV has no comments, but people mark rows as they would lines of a script. The mark then becomes
// part of the first cell, and the row would be paid all the same, perhaps under a new id.

var commentMark = regexp.MustCompile(`^\s*(?:#+|//+|--+)\s*`)

// comments watches for such rows. A mark that every row has is a part of their cells, as in #1001.
type comments struct {
	marked []int // lines
	plain  bool
}

func (c *comments) see(line int, cells []string) {
	if commentMark.MatchString(cells[0]) && strings.Trim(cells[0], "- ") != "" { // dashes alone stand for an empty cell
		c.marked = append(c.marked, line)
	} else {
		c.plain = true
	}
}

func (c *comments) report(problems *Problems) {
	if !c.plain {
		return
	}
	for _, line := range c.marked {
		problems.add(line, "it begins like a comment, but a payout file has none; delete the row, or put ' before the mark to pay it")
	}
}
