package payouts

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/table"
)

// A file can't vouch for its own unit, or that it is whole. Where it gives cause to doubt either, the
// payer states the total and the number of rows. No error here gives the file's own figures: pasted
// back, they would make a cut file agree with itself.

// figures count payouts.
type figures struct{ rows, total int64 }

// add stops the total just above all bitcoin, so that it can't wrap.
func (f *figures) add(amount int64) {
	const most = int64(bitcoin.MaxAmount) + 1
	f.rows, f.total = f.rows+1, min(f.total+min(max(amount, 0), most), most)
}

// against returns how the figures differ from the stated ones, or "".
func (f figures) against(s Statement) string {
	var differences []string
	if s.Total != nil && f.total != *s.Total {
		differences = append(differences, fmt.Sprintf("the amounts don't come to --total-sats %d", *s.Total))
	}
	if s.Rows != nil && f.rows != *s.Rows {
		differences = append(differences, fmt.Sprintf("the number of payouts is not --rows %d", *s.Rows))
	}
	return strings.Join(differences, ", and ")
}

// checkFigures takes the figures of all payouts, or of those that --only chooses. Either pair
// shows the unit, and that no row to pay is cut or missing.
func (r *reader) checkFigures(s Statement) error {
	if difference := r.chosen.against(s); difference != "" && r.all.against(s) != "" {
		return question("The file is not as stated: " + difference + "." + r.doubts.list() +
			"\nIt may be cut off, be in another unit, or have other rows than your books. Compare the two.")
	}
	if r.doubts.count > 0 && (s.Total == nil || s.Rows == nil) {
		return question("The file leaves a doubt:" + r.doubts.list() +
			"\nTo settle it, add --total-sats N --rows N: the sum and number of its payouts, from your own books.")
	}
	return nil
}

// judgeTitles doubts text around the header, which may name a unit or be a payout.
func (r *reader) judgeTitles() {
	bare := r.Names[r.amount] == "amount"
	const unit = `%.60q may name another unit, and the amount's column is not named "amount (sats)"`
	for _, title := range r.Titles {
		if r.likeAPayout(title) {
			r.doubts.add(title.Line, "it is like a payout, but stands above the header, and would not be paid")
		} else if bare {
			r.doubts.add(title.Line, "a title may name another unit, and the amount's column is not named \"amount (sats)\"")
		}
	}
	// Text after a gap is a title too, and so is the rest of a name such as `amount, USD` that lost its quotes.
	for i := 1; bare && i < len(r.Names); i++ {
		split := i-1 == r.amount && strings.HasPrefix(r.Header.Cells[i], " ") && !strings.HasPrefix(r.Header.Cells[i-1], " ")
		empty := r.columns[i].role == unstated && table.Blank(r.columns[i].samples)
		if empty && r.Names[i] != "" && (split || r.Names[i-1] == "" || likeATitle(r.Names[i])) {
			r.doubts.add(r.Header.Line, unit, r.Header.Cell(i))
		}
	}
}

// likeATitle tells a phrase or a currency from the name of a column that happens to be empty.
func likeATitle(name string) bool {
	words := strings.Fields(name)
	return len(words) > 2 || slices.ContainsFunc(words, func(word string) bool {
		_, err := currency.ParseISO(word)
		return err == nil || strings.HasSuffix(word, "btc") || strings.ContainsFunc(word, func(r rune) bool { return unicode.Is(unicode.Sc, r) })
	})
}

// likeAPayout knows one by its shape too, since its address may be missing or broken.
func (l *layout) likeAPayout(row table.Row) bool {
	return l.hasAddress(row) || figure.MatchString(row.Cell(l.amount))
}

// judgeFooter passes over rows below the last payout that repeat the total or the count, or have no amount. Any other is a bad payout.
func (r *reader) judgeFooter() {
	totals := []int64{r.all.total, r.chosen.total, r.all.rows, r.chosen.rows}
	for _, row := range r.footer {
		switch amount, _, err := readAmount(row.Cell(r.amount)); {
		case r.problems.count > 0: // the total is not known
		case err == nil && (slices.Contains(totals, amount) || amount == r.all.total):
			r.doubts.add(row.Line, "it may be the total, or a payout that lacks its address")
		case r.all.rows > 0 && !figure.MatchString(row.Cell(r.amount)):
			r.doubts.add(row.Line, "it may be a note, or a payout that lacks its address and amount")
		case row.Cell(r.address) == "" && r.chooses(row):
			r.problems.add(row.Line, "address: missing, and the amount is not the total of the rows above")
		default:
			r.take(row)
		}
	}
}

// judgeEnd doubts a file that stops in a row, unless that has all its cells and the last is whole:
// in quotes, or an address or a payer, which is refused if it is cut.
func (r *reader) judgeEnd() {
	line, last := r.Unended(), len(r.Names)-1
	checked := r.address == last || r.payer == last && r.lastRow.Cell(last) != ""
	whole := len(r.lastRow.Cells) > last && (strings.HasSuffix(line, `"`) || checked && r.chooses(r.lastRow))
	switch {
	case line == "" || whole:
	case r.hasAddress(r.lastRow) && r.stopsInATest(r.lastRow): // the figures of all rows are the same either way
		r.problems.add(r.lastRow.Line, "the file may be cut off in a cell that --only tests, or before it; if the row is whole, end the line")
	default:
		r.doubts.add(r.lastRow.Line, "it has no line end, so the file may be cut off")
	}
}

// stopsInATest reports whether a row lacks a tested cell, or ends with only the start of a wanted value.
func (l *layout) stopsInATest(row table.Row) bool {
	end := min(len(row.Cells), len(l.columns))
	cell := strings.ToLower(row.Cell(end - 1))
	return slices.ContainsFunc(l.columns[end:], func(c column) bool { return c.role == tested }) ||
		cell != "" && !l.chooses(row) && slices.ContainsFunc(l.columns[end-1].wanted, func(value string) bool {
			return len(value) > len(cell) && strings.HasPrefix(strings.ToLower(value), cell)
		})
}
