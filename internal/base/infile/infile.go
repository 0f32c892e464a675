// Package infile reads the files that people name, so that a wrong one is refused quickly and in
// little memory.
package infile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFile is the size of the largest file that [Read] takes.
const MaxFile = 16 << 20

// Read returns the contents of a file of keys, settings or hosts.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	data, err := io.ReadAll(io.LimitReader(file, MaxFile+1))
	if len(data) > MaxFile {
		return nil, fmt.Errorf("%s is larger than %d MiB", path, MaxFile>>20)
	}
	return data, err
}

// Decode reads UTF-8, or UTF-8 and UTF-16 with a byte-order mark. Any other bytes become U+FFFD.
func Decode(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
}

// Text is [Decode] for a whole file.
func Text(data []byte) (string, error) {
	text, err := io.ReadAll(Decode(bytes.NewReader(data)))
	return string(text), err
}

// UnifyLineEnds turns CRLF and CR into LF, in place.
func UnifyLineEnds(data []byte) []byte {
	out := data[:0]
	for {
		line, rest, found := bytes.Cut(data, []byte("\r"))
		if out = append(out, line...); !found {
			return out
		}
		out, data = append(out, '\n'), bytes.TrimPrefix(rest, []byte("\n"))
	}
}

// Separators are those with which spreadsheets save CSV.
const Separators = ",;\t|"

// MaxRow bounds a row of a CSV file, with its line end and any empty lines before it. Package csv
// takes about 100 bytes of memory for each separator in a row.
const MaxRow = 128 << 10

// ErrLongRow is the cause in the [csv.ParseError] for a row that is too long. Nothing after it can be read.
var ErrLongRow = fmt.Errorf("the row is longer than %d KiB, or a quote in it is never closed", MaxRow>>10)

// CSV is a [csv.Reader] whose rows are bounded.
type CSV struct {
	*csv.Reader
	source *rowSource
}

// NewCSV returns a reader of the rows in r.
func NewCSV(r io.Reader) CSV {
	source := &rowSource{r: r}
	return CSV{csv.NewReader(source), source}
}

// Read is [csv.Reader.Read].
func (c CSV) Read() ([]string, error) {
	if c.source.overrun {
		return nil, ErrLongRow
	}
	c.source.limit = c.InputOffset() + MaxRow
	cells, err := c.Reader.Read()
	if !c.source.overrun {
		return cells, err
	}
	line := c.source.lines + 1 // if it met only empty lines
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		line = bad.StartLine
	} else if len(cells) > 0 {
		line, _ = c.FieldPos(0)
	}
	return nil, &csv.ParseError{StartLine: line, Line: line, Column: 1, Err: ErrLongRow}
}

// rowSource ends at a limit, which package csv tries to pass only if its row goes on.
type rowSource struct {
	r             io.Reader
	offset, limit int64
	lines         int
	overrun       bool
}

func (s *rowSource) Read(p []byte) (int, error) {
	if s.offset >= s.limit {
		s.overrun = true
		return 0, io.EOF
	}
	n, err := s.r.Read(p[:min(int64(len(p)), s.limit-s.offset)])
	s.offset, s.lines = s.offset+int64(n), s.lines+bytes.Count(p[:n], []byte("\n"))
	return n, err
}
