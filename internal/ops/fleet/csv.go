package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/base/table"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// maxListMiB has room for a million rows with the longest names.
const maxListMiB = 128

// ReadHosts reads a CSV list with the columns name, role, operator, site,
// cores, address and port. Only name, and a signer's operator, are required.
func ReadHosts(path string) ([]Host, error) {
	var hosts []Host
	spellings := map[string]string{}
	err := readRows(path, []string{"name", "role", "operator", "site", "cores", "address", "port"}, func(r *row) {
		h := Host{
			Name:     r.name("name"),
			Role:     Role(cmp.Or(strings.ToLower(r.cells["role"]), string(Signer))),
			Operator: r.cells["operator"],
			Site:     r.cells["site"],
			Cores:    r.number("cores", 1, 1, 4096),
			Address:  r.cells["address"],
			Port:     r.number("port", 0, 1, 65535-PortsPerHost),
		}
		if _, err := netip.ParseAddr(h.Address); err != nil && strings.ContainsAny(h.Address, ":/ ") {
			r.fail("address", fmt.Errorf("%q is not a host name or an IP address", h.Address))
		}
		switch h.Role {
		case Signer:
			folded := strings.ToLower(r.name("operator"))
			if spellings[folded] = cmp.Or(spellings[folded], h.Operator); spellings[folded] != h.Operator {
				r.fail("operator", fmt.Errorf("%q is %q in an earlier row; spell it one way, or it could get two seats in a group", h.Operator, spellings[folded]))
			}
		case Ledger, Load:
		default:
			r.fail("role", fmt.Errorf("want signer, ledger or load, not %q", h.Role))
		}
		hosts = append(hosts, h)
	})
	return hosts, err
}

// ReadTreasuries reads a CSV list with the columns name, load, ledger, charter, pack_from, abandoned, coins,
// threshold and size. Only name is required. The last three describe a test
// treasury, so they can't be combined with an existing charter.
func ReadTreasuries(path string) ([]Treasury, error) {
	var treasuries []Treasury
	err := readRows(path, []string{"name", "load", "ledger", "charter", "pack from", "funded", "coins", "threshold", "size"}, func(r *row) {
		t := Treasury{
			Name:      r.name("name"),
			Load:      r.number("load", 0, 0, 10_000_000),
			Coins:     r.number("coins", 0, 0, 100_000_000),
			Threshold: r.number("threshold", 5, 1, 20),
			Size:      r.number("size", 7, 1, 20),
			PackFrom:  r.number("pack from", 0, 1, charter.MaxTreasuries-1),
			Charter:   r.cells["charter"],
			Ledger:    r.cells["ledger"],
		}
		if t.Threshold > t.Size {
			r.fail("threshold", fmt.Errorf("%d is more than the size, %d", t.Threshold, t.Size))
		}
		if t.Charter != "" {
			if r.cells["coins"]+r.cells["threshold"]+r.cells["size"] != "" {
				r.fail("charter", errors.New("leave coins, threshold and size empty: the charter settles them"))
			} else if err := t.adopt(filepath.Dir(path)); err != nil {
				r.fail("charter", err)
			}
		}
		switch mark := strings.ToLower(r.cells["funded"]); {
		case mark == "":
		case mark != "yes" && mark != "no":
			r.fail("funded", fmt.Errorf("want yes or no, not %q", r.cells["funded"]))
		case mark == "no":
			t.funding = unfunded
		case t.predecessor.Address == "":
			r.fail("funded", errors.New("only a row with a successor's charter can be"))
		default:
			t.funding = funded
		}
		treasuries = append(treasuries, t)
	})
	return treasuries, err
}

// adopt takes the group's shape from its existing charter.
func (t *Treasury) adopt(folder string) error {
	if !filepath.IsAbs(t.Charter) {
		t.Charter = filepath.Join(folder, t.Charter)
	}
	c, err := charter.Load(t.Charter)
	if err != nil {
		return err
	}
	t.Threshold, t.Size, t.opened = c.Threshold, c.Size(), c.Opening.Position > 0
	t.address, t.predecessor = c.Address(), c.Predecessor
	committee, err := committeeIn(c, t.Charter)
	if err != nil {
		return err
	}
	for _, m := range committee.Members() {
		t.Operators = append(t.Operators, m.Name)
	}
	return nil
}

// row is one line of a list. It keeps the first error, so that callers can
// read all the cells before they check.
type row struct {
	cells map[string]string
	err   error
}

func (r *row) fail(column string, err error) {
	r.err = cmp.Or(r.err, fmt.Errorf("%s: %w", column, err))
}

func (r *row) name(column string) string {
	if err := directory.CheckName(r.cells[column]); err != nil {
		r.fail(column, err)
	}
	return r.cells[column]
}

var zeroWithDecimals = regexp.MustCompile(`^0[.,]0+$`)

func (r *row) number(column string, fallback, least, most int) int {
	if r.cells[column] == "" {
		return fallback
	}
	n, err := strconv.Atoi(cmp.Or(table.Digits(r.cells[column]), zeroWithDecimals.ReplaceAllString(r.cells[column], "0")))
	if err != nil || n < least || n > most {
		r.fail(column, fmt.Errorf("want a whole number from %d to %d in digits alone, not %q", least, most, r.cells[column]))
	}
	return n
}

// readRows calls each for every row of a CSV file whose header names some of
// the known columns, in any order and case. Names must be unique.
func readRows(path string, known []string, each func(*row)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	t, err := table.Read(file, maxListMiB, func(names []string) bool { return slices.Contains(names, "name") })
	if errors.Is(err, table.ErrNoHeader) {
		return fmt.Errorf("%s:1: no header with the column name; the columns are %s", path, strings.Join(known, ", "))
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if line, err := checkHeader(t, known); err != nil {
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	names := map[string]bool{}
	for cells, err := range t.Rows() {
		r := newRow(t, cells)
		if names[r.cells["name"]] {
			r.fail("name", fmt.Errorf("%q is listed twice", r.cells["name"]))
		}
		names[r.cells["name"]] = true
		each(r)
		if err := cmp.Or(err, r.err); err != nil {
			return fmt.Errorf("%s:%d: %w", path, cells.Line, err)
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("%s: the list is empty", path)
	}
	return nil
}

// checkHeader refuses a column that would be lost, and a title that may be a row of the list.
func checkHeader(t *table.Table, known []string) (line int, err error) {
	for i, name := range t.Names {
		if name == "abandoned" && slices.Contains(known, "funded") {
			return t.Header.Line, errors.New("replace the column abandoned by one named funded, with yes for each successor that has got its funds, and no for one that was given up")
		}
		if name != "" && (!slices.Contains(known, name) || slices.Contains(t.Names[:i], name)) {
			return t.Header.Line, fmt.Errorf("unknown or repeated column %q; the columns are %s", t.Header.Cell(i), strings.Join(known, ", "))
		}
	}
	for _, title := range t.Titles {
		if !table.Blank(t.Names[min(len(title.Cells), len(t.Names)):]) {
			continue // too short for a row
		}
		i := slices.Index(t.Names, "name")
		if directory.CheckName(title.Cell(i)) == nil && (len(t.Names) == 1 || !table.Blank(slices.Concat(title.Cells[:i], title.Cells[i+1:]))) {
			return title.Line, errors.New("it is like a row of the list, but stands above the header; move it or remove it")
		}
	}
	return 0, nil
}

// newRow wants a cell under each name, and no content elsewhere.
func newRow(t *table.Table, cells table.Row) *row {
	r := &row{cells: map[string]string{}}
	for i := range max(len(t.Names), len(cells.Cells)) {
		switch named := i < len(t.Names) && t.Names[i] != ""; {
		case named && i >= len(cells.Cells):
			r.fail(t.Names[i], fmt.Errorf("line %d has %d cells, and the header has %d", cells.Line, len(cells.Cells), len(t.Names)))
		case named:
			r.cells[t.Names[i]] = cells.Cell(i)
		case cells.Cell(i) != "":
			r.fail(fmt.Sprint("column ", i+1), fmt.Errorf("%q has no name above it in the header", cells.Cell(i)))
		}
	}
	return r
}
