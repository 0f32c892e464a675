// Package payouts pays the rows of a CSV file, as a program or a spreadsheet saved it.
//
// [Read] checks the whole file, [Prepare] compares it with what the treasury already knows, and
// only then does [Plan.Pay] send anything. No state is kept between runs: the group remembers ids,
// so a second run pays nothing twice as long as the ids are the same. Keeping them the same through
// a spreadsheet is the job of cell.go.
package payouts

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"quorate/client"
	"quorate/internal/bitcoin"
	"quorate/internal/request"
)

const (
	// MaxRows is the most payouts in one file.
	MaxRows = 1_000_000

	maxFileSize   = 256 << 20
	maxTitleLines = 50 // lines that may stand above the header
	maxShown      = 20 // problems in an error's text
	separators    = ",;\t|"
)

// Row is one payout, and the line of the file on which it begins.
type Row struct {
	Line int
	client.Withdrawal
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
// row is bad. The file is UTF-8, or UTF-16 with a byte-order mark. Other columns are ignored.
func Read(r io.Reader, network bitcoin.Network) ([]Row, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, textunicode.BOMOverride(transform.Nop)), maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("the file is larger than %d MiB; split it", maxFileSize>>20)
	}
	data = bytes.ReplaceAll(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	h, body, err := findHeader(data, network)
	if err != nil {
		return nil, err
	}
	return h.readRows(body, network)
}

// header says how the rows below it are laid out.
type header struct {
	line, width         int
	separator           rune
	id, address, amount int // columns
}

func findHeader(data []byte, network bitcoin.Network) (h header, body []byte, err error) {
	for line := 1; line <= maxTitleLines && len(data) > 0; line++ {
		var text []byte
		text, data, _ = bytes.Cut(data, []byte("\n"))
		for _, separator := range separators {
			cells, _ := newReader(text, separator).Read() // a title need not be CSV
			if h, ok, err := parseHeader(cells); ok {
				h.line, h.separator = line, separator
				return h, data, err
			}
			// A payout above the header must not be passed over as a title.
			if slices.ContainsFunc(cells, func(cell string) bool {
				_, err := bitcoin.ParseAddress(network, strings.TrimSpace(cell))
				return err == nil
			}) {
				return h, nil, fmt.Errorf("row %d: an address comes before any header with the columns id, address and amount (in satoshis)", line)
			}
		}
	}
	return h, nil, errors.New("found no header with the columns id, address and amount (in satoshis)")
}

func parseHeader(cells []string) (h header, ok bool, err error) {
	columns := map[string]int{}
	for i, cell := range cells {
		name := strings.Join(strings.FieldsFunc(strings.ToLower(cell), partsWords), " ")
		switch name {
		case "amount sat", "amount sats", "amount satoshis", "satoshis":
			name = "amount"
		case "id", "address", "amount":
		default:
			continue
		}
		if _, twice := columns[name]; twice {
			err = fmt.Errorf("the header has two columns for the %s", name)
		}
		columns[name] = i
	}
	return header{width: len(cells), id: columns["id"], address: columns["address"], amount: columns["amount"]}, len(columns) == 3, err
}

// partsWords keeps digits and currency signs in a column's name, so that "amount ($)" and
// "amount ('000)" are not taken for satoshis.
func partsWords(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Digit, unicode.Sc) }

func newReader(data []byte, separator rune) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(data))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = separator != '\t' // it would swallow the tab of an empty cell
	return r
}

func (h header) readRows(body []byte, network bitcoin.Network) ([]Row, error) {
	var rows []Row
	var problems Problems
	var long longIDs
	lineOf := map[string]int{}
	for r := newReader(body, h.separator); ; {
		cells, err := r.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			problems.add(h.line+bad.StartLine, "%v", bad.Err)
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
			lineOf[w.ID], rows = line, append(rows, Row{line, w})
			long.see(Row{line, w}, cells[h.id])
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
	if len(cells) <= max(h.id, h.address, h.amount) || len(cells) > h.width && !blank(cells[h.width:]) {
		return w, fmt.Errorf("has %d cells, and the header has %d", len(cells), h.width)
	}
	// Unquoted, 600,000 is two cells, and the second may land in a column that is ignored.
	if next := cells[h.amount+1:]; h.separator == ',' && len(next) > 0 && h.amount+1 != h.id {
		if joined := cells[h.amount] + "," + next[0]; splitAmount.MatchString(joined) {
			return w, fmt.Errorf("amount: %s could be one amount or two cells; move the next column away from it", joined)
		}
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

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
