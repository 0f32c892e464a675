// Package sheet writes CSV in which users' text stays text, and knows what a spreadsheet makes of other cells.
package sheet

import (
	"bufio"
	"io"
	"regexp"
	"strings"

	"quorate/internal/base/infile"
	"quorate/internal/base/table"
)

// WideSemicolon stands in exports for a semicolon that is not safe. No id can hold one.
const WideSemicolon = "\uff1b"

var semicolons = regexp.MustCompile(`;[a-zA-Z0-9]?`)

// Text returns an id as a CSV cell that a spreadsheet shows and saves unchanged, and never
// runs. An id that needs it gets an apostrophe in front.
//
// A spreadsheet that splits at semicolons alone ignores the quotes of a comma's cell, so there a
// semicolon starts a cell. One is kept only before a letter or a digit, which start no formula.
func Text(id string) string {
	cell := semicolons.ReplaceAllStringFunc(id, func(found string) string {
		if found == ";" {
			return WideSemicolon
		}
		return found
	})
	if !shortNumber.MatchString(id) && (fragileID.MatchString(id) || DamagedID.MatchString(id) || MayBeValue(strings.ToLower(id))) {
		return "'" + cell
	}
	return cell
}

// Sheet writes CSV for spreadsheets. Unlike encoding/csv, it quotes a cell that holds any separator
// at which one might split.
type Sheet struct{ out *bufio.Writer }

// New starts a file with its header.
func New(w io.Writer, header []string) Sheet {
	s := Sheet{bufio.NewWriter(w)}
	s.Row(header...)
	return s
}

// Row writes one row. Text that comes from users goes through [Text] first.
func (s Sheet) Row(cells ...string) {
	line := s.out.AvailableBuffer()
	for i, cell := range cells {
		if i > 0 {
			line = append(line, ',')
		}
		if strings.ContainsAny(cell, infile.Separators+"\" \r\n") {
			cell = table.Quote(cell)
		}
		line = append(line, cell...)
	}
	_, _ = s.out.Write(append(line, '\n')) // Flush reports it
}

// Flush ends the file, and returns the first error in writing it.
func (s Sheet) Flush() error { return s.out.Flush() }
