package fleet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/base/infile"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// ReadHosts reads a CSV list with the columns name, role, operator, site,
// cores, address and port. Only name, and a signer's operator, are required.
func ReadHosts(path string) ([]Host, error) {
	var hosts []Host
	err := readRows(path, []string{"name", "role", "operator", "site", "cores", "address", "port"}, func(r *row) {
		h := Host{
			Name:     r.name("name"),
			Role:     Role(cmp.Or(r.cells["role"], string(Signer))),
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
			r.name("operator")
		case Ledger, Load:
		default:
			r.fail("role", fmt.Errorf("want signer, ledger or load, not %q", h.Role))
		}
		hosts = append(hosts, h)
	})
	return hosts, err
}

// ReadTreasuries reads a CSV list with the columns name, load, ledger, charter, coins,
// threshold and size. Only name is required. The last three describe a test
// treasury, so they can't be combined with an existing charter.
func ReadTreasuries(path string) ([]Treasury, error) {
	var treasuries []Treasury
	err := readRows(path, []string{"name", "load", "ledger", "charter", "coins", "threshold", "size"}, func(r *row) {
		t := Treasury{
			Name:      r.name("name"),
			Load:      r.number("load", 0, 0, 10_000_000),
			Coins:     r.number("coins", 0, 0, 100_000_000),
			Threshold: r.number("threshold", 5, 1, 20),
			Size:      r.number("size", 7, 1, 20),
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
	for _, m := range c.Members {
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

func (r *row) number(column string, fallback, least, most int) int {
	if r.cells[column] == "" {
		return fallback
	}
	n, err := strconv.Atoi(r.cells[column])
	if err != nil || n < least || n > most {
		r.fail(column, fmt.Errorf("want a whole number from %d to %d, not %q", least, most, r.cells[column]))
	}
	return n
}

// readRows calls each for every row of a CSV file whose header names some of
// the known columns, in any order and case. Names must be unique.
func readRows(path string, known []string, each func(*row)) error {
	text, err := infile.Read(path)
	if err != nil {
		return err
	}
	if text, err = io.ReadAll(infile.Decode(bytes.NewReader(text))); err != nil {
		return err
	}
	text = infile.UnifyLineEnds(text)
	in := infile.NewCSV(bytes.NewReader(text))
	in.FieldsPerRecord = -1 // an empty row may have any width
	// No column's name holds a separator, so the first is the header's.
	if first := bytes.IndexAny(text, infile.Separators); first >= 0 {
		in.Comma = rune(text[first])
	}
	header, err := readHeader(in, known)
	if err != nil {
		return fmt.Errorf("%s:1: %w", path, err)
	}
	names := map[string]bool{}
	for {
		record, err := nextRow(in)
		if err == io.EOF {
			break
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		line, _ := in.FieldPos(0)
		if len(record) != len(header) {
			return fmt.Errorf("%s: line %d has %d cells, and the header has %d", path, line, len(record), len(header))
		}
		r := &row{cells: map[string]string{}}
		for i, cell := range record {
			r.cells[header[i]] = strings.TrimSpace(cell)
		}
		if names[r.cells["name"]] {
			r.fail("name", fmt.Errorf("%q is listed twice", r.cells["name"]))
		}
		names[r.cells["name"]] = true
		if each(r); r.err != nil {
			return fmt.Errorf("%s:%d: %w", path, line, r.err)
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("%s: the list is empty", path)
	}
	return nil
}

// nextRow passes over empty rows.
func nextRow(in infile.CSV) ([]string, error) {
	for {
		record, err := in.Read()
		if err != nil || strings.TrimSpace(strings.Join(record, "")) != "" {
			return record, err
		}
	}
}

func readHeader(in infile.CSV, known []string) ([]string, error) {
	header, err := nextRow(in)
	if err != nil {
		return nil, fmt.Errorf("no header: %w", err)
	}
	for i, cell := range header {
		header[i] = strings.ToLower(strings.TrimSpace(cell))
		if !slices.Contains(known, header[i]) || slices.Contains(header[:i], header[i]) {
			return nil, fmt.Errorf("unknown or repeated column %q; the columns are %s", cell, strings.Join(known, ", "))
		}
	}
	return header, nil
}
