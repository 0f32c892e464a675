// Package payouts pays the rows of a CSV file, as a program or a spreadsheet saved it.
//
// [Read] checks the whole file, [Prepare] compares it with what the treasury already knows, and
// only then does [Plan.Pay] send anything. No state is kept between runs: the group remembers ids,
// so a second run pays nothing twice as long as the ids are the same. Keeping them the same through
// a spreadsheet is the job of sheet.go; cell.go and twins.go notice when that has failed.
package payouts

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/infile"
	"quorate/internal/core/request"
)

const (
	// MaxRows is the most payouts in one file.
	MaxRows = 1_000_000

	maxFileSize = 256 << 20
	maxShown    = 20 // problems in an error's text
	separators  = ",;\t|"
)

// Row is one payout, and the line of the file on which it begins.
type Row struct {
	Line int
	client.Withdrawal
	altered bool // the id is not its cell, letter for letter
}

// Problems is the error of a file that must be mended before any of it is paid.
type Problems struct {
	shown []string
	count int
}

func (p *Problems) add(line int, format string, args ...any) {
	if p.count++; p.count <= maxShown {
		p.shown = append(p.shown, fmt.Sprintf("\n  row %d: ", line)+fmt.Sprintf(format, args...))
	}
}

func (p *Problems) err() error {
	if p.count == 0 {
		return nil
	}
	return p
}

func (p *Problems) Error() string {
	text := "nothing was sent, because of these rows:" + strings.Join(p.shown, "")
	if p.count > maxShown {
		text += fmt.Sprintf("\n  and %d more", p.count-maxShown)
	}
	return text
}

// Read returns the payouts of a file with the columns id, address and amount, or an error if any
// row is bad. The file is UTF-8, or UTF-16 with a byte-order mark. Other columns are ignored,
// unless they give a unit other than satoshis.
func Read(r io.Reader, network bitcoin.Network) ([]Row, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, textunicode.BOMOverride(transform.Nop)), maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("the file is larger than %d MiB; split it", maxFileSize>>20)
	}
	h, body, err := findHeader(unifyLineEnds(data), network)
	if err != nil {
		return nil, err
	}
	return h.readRows(body, network)
}

// unifyLineEnds turns CRLF and CR into LF, in place.
func unifyLineEnds(data []byte) []byte {
	out := data[:0]
	for {
		line, rest, found := bytes.Cut(data, []byte("\r"))
		if out = append(out, line...); !found {
			return out
		}
		out, data = append(out, '\n'), bytes.TrimPrefix(rest, []byte("\n"))
	}
}

func newReader(data []byte, separator rune) infile.CSV {
	r := infile.NewCSV(bytes.NewReader(data))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = separator != '\t' // it would swallow the tab of an empty cell
	return r
}

func (h header) readRows(body []byte, network bitcoin.Network) ([]Row, error) {
	var rows []Row
	var problems Problems
	var long longIDs
	lineOf := map[string]int{}
	for r := newReader(body, h.separator); problems.count < MaxRows; {
		cells, err := r.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok && errors.Is(err, infile.ErrLongRow) {
			problems.add(h.line+bad.StartLine, "%v", bad.Err)
			break
		} else if ok {
			problems.add(h.line+bad.StartLine, "%v; remove stray quotes and ditto marks", bad.Err)
			continue
		} else if err != nil {
			break
		}
		line, _ := r.FieldPos(0)
		line += h.line
		if blank(cells) {
			continue
		}
		if w, err := h.parseRow(cells, network); err != nil {
			problems.add(line, "%v", err)
		} else if first, twice := lineOf[w.ID]; twice {
			problems.add(line, "the id %q is also in row %d", w.ID, first)
		} else if len(rows) == MaxRows {
			return nil, fmt.Errorf("the file has more than %d payouts; split it", MaxRows)
		} else {
			row := Row{line, w, w.ID != cells[h.id]}
			lineOf[w.ID], rows = line, append(rows, row)
			long.see(row, cells[h.id])
		}
	}
	long.report(&problems)
	if err := problems.err(); err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errors.New("the file has no payouts")
	}
	return rows, nil
}

func (h header) parseRow(cells []string, network bitcoin.Network) (w client.Withdrawal, err error) {
	if err := h.checkShape(cells); err != nil {
		return w, err
	}
	if err := h.checkUnit(cells); err != nil {
		return w, err
	}
	if w.ID, err = parseID(cells[h.id]); err != nil {
		return w, fmt.Errorf("id: %w", err)
	}
	if w.Amount, err = ParseAmount(cells[h.amount]); err != nil {
		return w, fmt.Errorf("amount: %w", err)
	}
	w.Address = strings.TrimSpace(cells[h.address])
	if invalid := request.NewWithdrawal(network, w.ID, w.Address, bitcoin.Amount(w.Amount)).Invalid; invalid != nil {
		return w, invalid
	}
	return w, nil
}
