package payouts

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/base/table"
)

const (
	maxSamples = 4 // of a column's values, in an error's text
	// maxResultsMiB holds the results of any file that may be paid, whose rows stay under 1 KiB.
	maxResultsMiB = 1024
)

var (
	amountName = regexp.MustCompile(`^(?:amount(?: (?:in )?(?:sats?|satoshis?))?|satoshis)$`)
	// A name of this form can be shown in a flag, and pasted into a shell.
	plainName = regexp.MustCompile(`^\pL[\pL\d ]{0,40}$`)
)

// role is what is known of a column.
type role int

const (
	unstated role = iota // it must be empty
	needed
	ignored
	tested
)

type column struct {
	role    role
	wanted  []string // if tested: the values of the rows to pay
	samples []string // its first distinct values
}

// layout says what each column of a file is for.
type layout struct {
	*table.Table
	columns             []column
	id, address, amount int
	payer               int  // or -1
	status              int  // in a file of results; otherwise -1
	record              bool // the file is not to be paid
}

func open(in io.Reader, s Statement) (*layout, error) {
	head, err := io.ReadAll(io.LimitReader(in, headBytes))
	if err != nil {
		return nil, err
	}
	maxMiB := maxFileMiB
	if areResults(bytes.NewReader(head)) {
		maxMiB = maxResultsMiB
	}
	t, err := table.Read(io.MultiReader(bytes.NewReader(head), in), maxMiB, func(names []string) bool {
		return slices.Contains(names, "id") && slices.Contains(names, "address")
	})
	if errors.Is(err, table.ErrNoHeader) {
		return nil, fmt.Errorf("%w with the columns id, address and amount (in satoshis)", err)
	} else if err != nil {
		return nil, err
	}
	l := &layout{Table: t, columns: make([]column, len(t.Names)), status: -1}
	if isResultHeader(t.Names) { // these columns are the program's own
		s.Ignore = append([]string{"row"}, resultColumns[4:]...)
	}
	if hasResultColumns(t.Names) {
		l.status = slices.Index(t.Names, "status")
	}
	// An ignored column need not exist: a mistyped name leaves the real one unstated.
	for _, name := range s.Ignore {
		for _, i := range l.named(name) {
			l.columns[i].role = ignored
		}
	}
	if err := cmp.Or(l.findNeeded(), l.findPayer()); err != nil {
		return nil, fmt.Errorf("row %d: %w", t.Header.Line, explain(err))
	}
	return l, l.test(s.Only)
}

// named returns the columns with a name, or else the one with that number.
func (l *layout) named(name string) (columns []int) {
	want := strings.ReplaceAll(table.Name(name), " ", "")
	for i, has := range l.Names {
		if want != "" && strings.ReplaceAll(has, " ", "") == want || name != "" && l.Header.Cell(i) == name {
			columns = append(columns, i)
		}
	}
	if n, err := strconv.Atoi(name); err == nil && columns == nil && n >= 1 && n <= len(l.Names) {
		return []int{n - 1}
	}
	return columns
}

func (l *layout) findNeeded() error {
	if slices.ContainsFunc(l.Header.Cells, addressLike.MatchString) {
		return errors.New("the header has an address in it, so a line end may be missing")
	}
	for n, into := range []*int{&l.id, &l.address, &l.amount} {
		var found []int
		want := []string{"id", "address", "amount"}[n]
		for i, name := range l.Names {
			if name == want || want == "amount" && amountName.MatchString(name) {
				found = append(found, i)
			}
		}
		if len(found) == 0 {
			return l.errNoAmount()
		}
		switch found = slices.DeleteFunc(found, func(i int) bool { return l.columns[i].role == ignored }); len(found) {
		case 0:
			return fmt.Errorf("--ignore leaves no column for the %s", want)
		case 1:
			*into, l.columns[found[0]].role = found[0], needed
		default:
			return fmt.Errorf("the header has two columns for the %s; add --ignore %d or --ignore %d", want, found[0]+1, found[1]+1)
		}
	}
	return nil
}

func (l *layout) errNoAmount() error {
	const advice = `write whole satoshis, in a column named "amount (sats)"`
	if i := slices.IndexFunc(l.Names, func(name string) bool { return strings.Contains(name, "amount") }); i >= 0 {
		return fmt.Errorf("the column %.60q may not be in satoshis; %s", l.Header.Cells[i], advice)
	}
	return errors.New("the header has no column for the amount; " + advice)
}

func (l *layout) test(conditions []string) error {
	for _, condition := range conditions {
		name, value, ok := strings.Cut(condition, "=")
		columns := l.named(name)
		if !ok || columns == nil {
			return fmt.Errorf("nothing was sent: --only %q is not column=value for any of the columns %.40q", condition, l.Names[:min(len(l.Names), maxShown)])
		}
		for _, i := range columns {
			l.columns[i].role, l.columns[i].wanted = tested, append(l.columns[i].wanted, strings.TrimSpace(value))
		}
	}
	return nil
}

// chooses reports whether a row passes every test.
func (l *layout) chooses(row table.Row) bool {
	for i, c := range l.columns {
		if c.role == tested && !slices.ContainsFunc(c.wanted, func(value string) bool { return strings.EqualFold(value, row.Cell(i)) }) {
			return false
		}
	}
	return true
}

func (l *layout) sample(row table.Row) {
	for i := range min(len(l.columns), len(row.Cells)) {
		c := &l.columns[i]
		if (c.role == unstated || c.role == tested) && len(c.samples) <= maxSamples && !slices.Contains(c.samples, row.Cell(i)) {
			c.samples = append(c.samples, row.Cell(i))
		}
	}
}

// filled returns the columns of a role that have content.
func (l *layout) filled(role role) (columns []int) {
	for i, c := range l.columns {
		if c.role == role && !table.Blank(c.samples) {
			columns = append(columns, i)
		}
	}
	return columns
}

// checkStated refuses a column of which the payer has said nothing, since it may say that a row is not to be paid.
func (l *layout) checkStated() error {
	var names []string
	for _, i := range l.filled(unstated) {
		names = append(names, l.flagName(i))
	}
	list := strings.Join(names, ",")
	if list == "" {
		return nil
	} else if strings.Contains(list, " ") {
		list = `"` + list + `"`
	}
	return question(fmt.Sprintf("Other columns may say that a row is not to be paid, or not in satoshis:%s\n"+
		"To pay some rows, add --only COLUMN=VALUE. If no such column matters, add --ignore %s", l.describe(unstated), list))
}

// describe lists the first values of a role's columns, a line for each.
func (l *layout) describe(role role) string {
	var b strings.Builder
	for _, i := range l.filled(role) {
		samples := l.columns[i].samples
		fmt.Fprintf(&b, "\n  column %d, %.40q, has", i+1, l.Header.Cell(i))
		for _, value := range samples[:min(len(samples), maxSamples)] {
			fmt.Fprintf(&b, " %.40q", value)
		}
		if len(samples) > maxSamples {
			b.WriteString(" and more")
		}
	}
	return b.String()
}

func (l *layout) flagName(column int) string {
	if name := l.Names[column]; plainName.MatchString(name) || name != "" && isDigits(name) {
		return name
	}
	return strconv.Itoa(column + 1)
}

// last is the last of the three columns.
func (l *layout) last() int { return max(l.id, l.address, l.amount) }
