package payouts

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"quorate/client"
	"quorate/internal/base/sheet"
	"quorate/internal/base/table"
)

var (
	digitRun = regexp.MustCompile(`\d+`)
	oneGroup = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)

	// reference matches a formula that may turn into any text at all, such as another row's id.
	reference = regexp.MustCompile(`(?i)^=.*[a-z]|^\+\$?[a-z]{1,3}\$?\d+$`)
)

// ParseAmount reads a whole number of satoshis, and refuses any text that has another reading.
func ParseAmount(text string) (int64, error) {
	text = strings.TrimSpace(text)
	if amount, err := strconv.ParseInt(text, 10, 64); err == nil && text[0] != '0' || text == "0" {
		return amount, nil
	}
	digits := table.Digits(text)
	switch {
	case text == "":
		return 0, errors.New("missing")
	case digits == "" && strings.Contains(text, "E+"):
		return 0, fmt.Errorf("%q may have lost digits; format the column as a number without decimals", text)
	case digits == "" && strings.ContainsAny(text, ".,"):
		return 0, fmt.Errorf("%q is ambiguous; write whole satoshis in digits alone, such as 150000", text)
	case digits == "":
		return 0, fmt.Errorf("%q is not a whole number of satoshis, such as 150000", text)
	}
	amount, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is too large", text)
	}
	return amount, nil
}

// readAmount is [ParseAmount], but takes 1,234 and 1.234 for thousands, and is not sure of those.
func readAmount(text string) (amount int64, sure bool, err error) {
	if sure = !oneGroup.MatchString(text); !sure {
		text = strings.Map(keepDigit, text)
	}
	amount, err = ParseAmount(text)
	return amount, sure, err
}

func keepDigit(r rune) rune {
	if r < '0' || r > '9' {
		return -1
	}
	return r
}

// parseID undoes sheet.Text. A changed id would be paid as a new one, so it refuses an unmarked cell
// that looks like a spreadsheet's work.
func parseID(cell string) (string, error) {
	cell = strings.ReplaceAll(cell, sheet.WideSemicolon, ";")
	if isMarked(cell) {
		_, id, _ := strings.Cut(cell, "'")
		return id, nil
	}
	cell = strings.TrimSpace(cell)
	if id, ok := table.Unformula(cell); ok {
		return id, nil
	}
	if sheet.DamagedID.MatchString(cell) {
		return "", damaged(cell)
	}
	if reference.MatchString(cell) {
		return "", fmt.Errorf("%q is a formula, which a spreadsheet would replace with another id; write '%s if it is right", cell, cell)
	}
	return cell, nil
}

// isMarked reports whether an id's cell has the apostrophe with which it stays text.
func isMarked(cell string) bool { return strings.HasPrefix(strings.TrimLeft(cell, " "), "'") }

const fragileAdvice = "A changed id is a new request, so once a spreadsheet has saved this file, such a row would be paid again. " +
	"Put a prefix, such as pay-, before these ids where you make the file. Leave every id that was sent before as it is"

// checkNewIDs refuses the new ids that a spreadsheet would rewrite. One that may have been sent already must not change, so it passes.
func (p *Plan) checkNewIDs(f *File) error {
	listed := map[string]bool{}
	for _, c := range f.companions {
		if c.intended {
			for _, row := range c.rows {
				listed[row.ID] = true
			}
		}
	}
	problems := Problems{advice: fragileAdvice}
	for i, row := range p.Rows {
		unsent := p.Results[i].Status == client.Unknown && p.Results[i].Error == nil && !listed[row.ID]
		if unsent && !row.marked && sheet.Rewrites(row.ID) {
			problems.add(row.Line, "id: a spreadsheet would rewrite %q", row.ID)
		}
	}
	return problems.err()
}

// spreadsheetDigits is how many digits of a number a spreadsheet keeps. The rest become zeros.
const spreadsheetDigits = 15

// longIDs watches for ids that were rounded as numbers. One id that ends in zeros may be chance,
// but not most of them.
type longIDs struct {
	count   int
	rounded []table.Row // each with its id alone
}

func (l *longIDs) see(line int, cell string) {
	if cell = strings.TrimSpace(cell); len(cell) > spreadsheetDigits && isDigits(cell) {
		if l.count++; strings.Trim(cell[spreadsheetDigits:], "0") == "" {
			l.rounded = append(l.rounded, table.Row{Line: line, Cells: []string{cell}})
		}
	}
}

func (l *longIDs) report(problems *Problems) {
	if 2*len(l.rounded) > l.count {
		for _, row := range l.rounded {
			problems.add(row.Line, "id: %v", damaged(row.Cell(0)))
		}
	}
}

func isDigits(text string) bool { return strings.Trim(text, "0123456789") == "" }

func damaged(id string) error {
	return fmt.Errorf("%q looks like an id that a spreadsheet has changed, and might be paid twice; restore it, or write '%s if it is right", id, id)
}
