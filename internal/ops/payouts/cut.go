package payouts

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"

	"quorate/client"
)

// CSV has no end mark, and many programs end a whole file without a line end. Such a file is refused
// if a cut could make its last row pay twice or too much. A cut that could only underpay shows by the
// file's size, or by how that row differs from those above it.

const (
	// diskBlock divides the size of a file that a full disk, or the death of its writer, has cut off.
	diskBlock = 512
	// Amounts differ in length by nature, so the last is odd only if it is shorter than this many others, and all.
	amountsToJudgeBy = 10
)

// wholeDecimals is how an amount ends if it is written as money.
var wholeDecimals = regexp.MustCompile(`[.,]00$`)

var startOfTxID = regexp.MustCompile(`(?i)\b[0-9a-f]{8,}$`)

// ending watches the rows of a file, to judge the last by the others.
type ending struct {
	rows        int
	last, least extent // least is over the rows before the last
	row         Row
}

// extent is what a cut takes from a row.
type extent struct {
	cells, digits int
	decimals      int // 1 if the amount has them
}

func (e *ending) see(h header, row Row, cells []string) {
	if e.rows++; e.rows == 2 {
		e.least = e.last
	} else {
		e.least = extent{min(e.least.cells, e.last.cells), min(e.least.digits, e.last.digits), min(e.least.decimals, e.last.decimals)}
	}
	e.row, e.last = row, extent{cells: len(cells)}
	for rest := row.Amount; rest > 0; rest /= 10 {
		e.last.digits++
	}
	if wholeDecimals.MatchString(shown(cells[h.amount])) {
		e.last.decimals = 1
	}
}

// report objects to a last row that has no line end, and may have lost something where it stops.
func (e *ending) report(h header, body []byte, problems *Problems) {
	stopsInRow := len(bytes.Trim(body[bytes.LastIndexByte(body, '\n')+1:], " \t"+string(h.separator))) > 0
	if !stopsInRow || problems.count > 0 {
		return
	}
	var sign string
	column, unsure, others := e.last.cells-1, e.last.cells-1, e.rows-1
	if bytes.HasSuffix(body, []byte(`"`)) {
		column, unsure = -1, unsure+1 // that cell is whole
	}
	guard := h.guardFrom(unsure)
	switch {
	case e.last.cells < min(e.least.cells, len(h.names)):
		sign = "fewer cells than any other"
	case column >= 0 && column < len(h.texts) && h.texts[column] && startOfTxID.Match(body[max(len(body)-64, 0):]):
		sign = "what may be the start of a txid"
	case guard != "":
		sign = fmt.Sprintf("nothing to show that its %q is whole", guard)
	case column == h.amount && others > 1 && e.last.decimals < e.least.decimals:
		sign = "an amount that lacks the others' decimals"
	case column == h.amount && others >= amountsToJudgeBy && e.last.digits < e.least.digits:
		sign = "a shorter amount than any other"
	default:
		return
	}
	problems.add(e.row.Line, "%v", errCutOff("with "+sign))
}

// guardFrom returns the name of a column, at first or after it, whose cell may keep a row from being paid.
func (h header) guardFrom(first int) string {
	for i := first; i < len(h.names); i++ {
		if i == h.id || h.statuses[i] != nil || h.units[i] {
			return h.names[i]
		}
	}
	return ""
}

func errCutOff(sign string) error {
	return fmt.Errorf("the file may be cut off, since it stops in this row %s; if the row is whole, add a line end", sign)
}

// findCutID objects to a new row if a copy of the file that stopped within its id, and was saved again, has
// been paid. Such a copy had all the rows before it, so only the first new one is in doubt.
func (p *Plan) findCutID(ctx context.Context, problems *Problems) error {
	first := slices.IndexFunc(p.Results, func(r client.Result) bool { return r.Status == client.Unknown })
	if first < 0 || !p.Rows[first].idAtEnd {
		return nil
	}
	row := p.Rows[first]
	var starts []string
	for n := 1; n < len(row.ID); n++ {
		if !slices.ContainsFunc(p.Rows, func(other Row) bool { return other.ID == row.ID[:n] }) {
			starts = append(starts, row.ID[:n])
		}
	}
	found, err := lookUp(ctx, p.client, starts, func(int64) {})
	for i, r := range found {
		if r.Status != client.Unknown && r.Status != client.Refused && p.same(row, r) {
			problems.add(row.Line, "the id %q may have been sent as %q, from a file that was cut off there: that is the same payment, and is already %v; "+
				"write that id, or if this is another payment, make another column the last", row.ID, starts[i], r.Status)
		}
	}
	return err
}
