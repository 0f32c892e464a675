// Package payouts pays the rows of a CSV file, as a program or a spreadsheet saved it.
//
// It pays only what it is sure of, and otherwise sends nothing and names the row and the cause.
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
	"math"
	"strings"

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
	separators  = infile.Separators

	// unreadable takes the place of bytes that are not UTF-8. No id, address or amount can hold it.
	unreadable = '\ufffd'
)

// Row is one payout, and the line of the file on which it begins.
type Row struct {
	Line int
	client.Withdrawal
	Altered bool // the id is not its cell, letter for letter
	// TxID and Vout are the cells of those columns, if the file has them.
	TxID, Vout string
	settled    string // the cell that says that the row is not to be paid, if any
	idAtEnd    bool   // a cut within the id would leave a sound row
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

// explain adds the cause to an error that quotes unreadable text.
func explain(err error) error {
	if strings.ContainsRune(err.Error(), unreadable) {
		return fmt.Errorf("%w; the file is not UTF-8, so save it as \"CSV UTF-8\"", err)
	}
	return err
}

// Read returns the payouts of a file with the columns id, address and amount, or an error if any
// row is bad. The file is UTF-8, or UTF-16 with a byte-order mark; other bytes may stand where they
// can't change what is paid. Other columns are ignored, unless they give a unit or a status.
func Read(r io.Reader, network bitcoin.Network) ([]Row, error) { return readFile(r, network, false) }

// ReadExact is [Read] for a program's own records, in which each id is its cell, letter for letter.
func ReadExact(r io.Reader, network bitcoin.Network) ([]Row, error) {
	return readFile(r, network, true)
}

// ErrEmpty is the error of a file that has a header and no rows.
var ErrEmpty = errors.New("the file has no payouts")

func readFile(r io.Reader, network bitcoin.Network, exactIDs bool) ([]Row, error) {
	source := &io.LimitedReader{R: r, N: math.MaxInt64} // it only counts
	data, err := io.ReadAll(io.LimitReader(infile.Decode(source), maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("the file is larger than %d MiB; split it", maxFileSize>>20)
	}
	h, body, err := findHeader(infile.UnifyLineEnds(data))
	if err != nil {
		return nil, err
	}
	h.exactIDs = exactIDs
	if size := math.MaxInt64 - source.N; size%diskBlock == 0 && len(body) > 0 && !bytes.HasSuffix(body, []byte("\n")) {
		return nil, fmt.Errorf("row %d: %w", h.line+1+bytes.Count(body, []byte("\n")), errCutOff(fmt.Sprintf("after exactly %d bytes", size)))
	}
	return h.readRows(body, network)
}

func newReader(data []byte, separator rune) infile.CSV {
	r := infile.NewCSV(bytes.NewReader(strictQuotes(data, separator)))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	return r
}

func (h header) readRows(body []byte, network bitcoin.Network) ([]Row, error) {
	var rows []Row
	var problems Problems
	var long longIDs
	var comments comments
	var widths widths
	var end ending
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
			problems.add(line, "%v", explain(err))
		} else if first, twice := lineOf[w.ID]; twice {
			problems.add(line, "the id %q is also in row %d", w.ID, first)
		} else if len(rows) == MaxRows {
			return nil, fmt.Errorf("the file has more than %d payouts; split it", MaxRows)
		} else {
			row := Row{Line: line, Withdrawal: w, Altered: w.ID != cells[h.id], settled: h.settled(cells), idAtEnd: h.id == len(cells)-1}
			row.TxID, row.Vout = h.cell(cells, "txid", "tx id"), h.cell(cells, "vout")
			lineOf[w.ID], rows = line, append(rows, row)
			long.see(row, cells[h.id])
			comments.see(line, cells)
			widths.see(h, line, cells)
			end.see(h, row, cells)
		}
	}
	if !h.exactIDs {
		long.report(&problems)
		comments.report(&problems)
	}
	widths.report(&problems)
	end.report(h, body, &problems)
	if err := problems.err(); err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, ErrEmpty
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
	for _, column := range []int{h.id, h.address} {
		if strings.ContainsRune(cells[column], unreadable) {
			return w, fmt.Errorf("%s: %q has a character that can't be read", h.names[column], cells[column])
		}
	}
	if h.exactIDs {
		w.ID = cells[h.id]
	} else if w.ID, err = parseID(cells[h.id]); err != nil {
		return w, fmt.Errorf("id: %w", err)
	}
	if w.Amount, err = ParseAmount(shown(cells[h.amount])); err != nil {
		return w, fmt.Errorf("amount: %w", err)
	}
	w.Address = shown(cells[h.address])
	if invalid := request.NewWithdrawal(network, w.ID, w.Address, bitcoin.Amount(w.Amount)).Invalid; invalid != nil {
		return w, invalid
	}
	return w, nil
}
