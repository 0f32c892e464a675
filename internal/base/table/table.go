// Package table reads a CSV file as a program, a spreadsheet or a person saved it. It finds the
// encoding, the separator and the header, and passes over empty rows. What the cells mean is for the caller.
package table

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"quorate/internal/base/infile"
)

const (
	maxTitleLines = 50

	// Unreadable takes the place of bytes that are not UTF-8.
	Unreadable = '\ufffd'
)

// ErrNoHeader means that none of the file's first lines is a header.
var ErrNoHeader = errors.New("found no header")

var (
	separatorLine = regexp.MustCompile(`(?i)^"?sep=."?[,;\t| ]*$`)
	camelCase     = regexp.MustCompile(`([a-z]{2})([A-Z])`)
)

// Row is the cells of a row as they were written, and the line on which it begins.
type Row struct {
	Line  int
	Cells []string
}

// Cell returns a cell as [Shown], or "" if the row ends before it.
func (r Row) Cell(column int) string {
	if column < 0 || column >= len(r.Cells) {
		return ""
	}
	return Shown(r.Cells[column])
}

// Table is a file whose header has been found.
type Table struct {
	Titles    []Row // the rows above the header that are not empty
	Header    Row
	Names     []string // the [Name] of each column
	Separator rune
	body      []byte
}

// Read takes a file of up to maxMiB. Its header is the first line whose names, under some separator, satisfy isHeader.
func Read(r io.Reader, maxMiB int, isHeader func(names []string) bool) (*Table, error) {
	data, err := io.ReadAll(io.LimitReader(infile.Decode(r), int64(maxMiB)<<20+1))
	switch {
	case err != nil:
		return nil, err
	case len(data) > maxMiB<<20:
		return nil, fmt.Errorf("the file is larger than %d MiB; split it", maxMiB)
	case bytes.IndexByte(data, 0) >= 0:
		return nil, errors.New(`the file is not text: it may be a workbook, or UTF-16 without a byte-order mark; save it as "CSV UTF-8"`)
	}
	data = infile.UnifyLineEnds(data)
	for line, rest := 1, data; line <= maxTitleLines && len(rest) > 0; line++ {
		text, body, _ := bytes.Cut(rest, []byte("\n"))
		if len(text) >= infile.MaxRow {
			return nil, fmt.Errorf("row %d: %w", line, infile.ErrLongRow)
		}
		for _, separator := range infile.Separators {
			cells, _ := newReader(text, separator).Read() // a title need not be CSV
			if names := namesOf(cells); isHeader(names) {
				return &Table{titles(data[:len(data)-len(rest)], separator), Row{line, cells}, names, separator, body}, nil
			}
		}
		rest = body
	}
	return nil, ErrNoHeader
}

func newReader(data []byte, separator rune) infile.CSV {
	r := infile.NewCSV(bytes.NewReader(strictQuotes(data, separator)))
	r.Comma, r.FieldsPerRecord = separator, -1
	return r
}

func titles(text []byte, separator rune) (rows []Row) {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.LazyQuotes = separator, -1, true // so that any text reads
	for {
		cells, err := r.Read()
		if err != nil {
			return rows
		}
		if line, _ := r.FieldPos(0); !Blank(cells) && !separatorLine.MatchString(strings.Join(cells, string(separator))) {
			rows = append(rows, Row{line, cells})
		}
	}
}

// Rows yields the rows below the header that are not empty. One that is not CSV has only its line, and an error.
func (t *Table) Rows() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for r, more := newReader(t.body, t.Separator), true; more; {
			cells, err := r.Read()
			switch bad, broken := errors.AsType[*csv.ParseError](err); {
			case broken && errors.Is(err, infile.ErrLongRow):
				more = yield(Row{Line: t.Header.Line + bad.StartLine}, bad.Err)
			case broken:
				more = yield(Row{Line: t.Header.Line + bad.StartLine}, fmt.Errorf("%w; remove stray quotes and ditto marks", bad.Err))
			case err != nil:
				return
			case !Blank(cells):
				line, _ := r.FieldPos(0)
				more = yield(Row{t.Header.Line + line, cells}, nil)
			}
		}
	}
}

// Unended returns the last line, if it has content and no line end.
func (t *Table) Unended() string {
	line := string(t.body[bytes.LastIndexByte(t.body, '\n')+1:])
	if strings.Trim(line, " \t"+string(t.Separator)) == "" {
		return ""
	}
	return line
}

// Name returns a column's name as words in lower case, so that "Amount (sats)" and amountSats are one.
// It drops only marks that mean nothing: "amount ($)" is not "amount".
func Name(cell string) string {
	text := strings.ToLower(camelCase.ReplaceAllString(Shown(cell), "$1 $2"))
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool {
		return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || strings.ContainsRune(`()[]{}<>_-–/.:*#'"`+infile.Separators, r)
	}), " ")
}

func namesOf(cells []string) []string {
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = Name(cell)
	}
	return names
}

// Blank reports whether cells hold nothing but white space.
func Blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
