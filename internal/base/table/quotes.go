package table

import (
	"bytes"
	"strings"
	"unicode"
)

// strictQuotes rewrites the two harmless forms that package csv refuses: spaces around a quoted
// cell, and a whole cell such as ="007". Its own options would also let ditto marks in, and hide the
// spaces before an id. Lines stay where they are.
func strictQuotes(data []byte, separator rune) []byte {
	if !bytes.ContainsRune(data, '"') {
		return data
	}
	ends := func(b byte) bool { return b == '\n' || rune(b) == separator }
	pads := func(r rune) bool { return unicode.IsSpace(r) && r != '\n' && r != separator }
	out := make([]byte, 0, len(data))
	for {
		open := bytes.IndexByte(data, '"')
		end := closingQuote(data, open)
		if end < 0 {
			return append(out, data...)
		}
		quoted, rest := data[open:end+1], bytes.TrimLeftFunc(data[end+1:], pads)
		before, formula := bytes.CutSuffix(data[:open], []byte("="))
		before = bytes.TrimRightFunc(before, pads)
		whole := (len(before) == 0 && len(out) == 0 || len(before) > 0 && ends(before[len(before)-1])) && (len(rest) == 0 || ends(rest[0]))
		switch {
		case !whole, formula && bytes.ContainsAny(quoted, "\n"+string(separator)):
			out, rest = append(out, data[:end+1]...), data[end+1:]
		case formula:
			out = append(append(out, before...), Quote("="+string(quoted))...)
		default:
			out = append(append(out, before...), quoted...)
		}
		data = rest
	}
}

// closingQuote returns the index of the quote that closes the one at open, or -1.
func closingQuote(data []byte, open int) int {
	for i := open + 1; open >= 0 && i < len(data); i++ {
		if data[i] != '"' {
			continue
		}
		if i++; i == len(data) || data[i] != '"' {
			return i - 1
		}
	}
	return -1
}

// Quote returns a cell in quotes.
func Quote(cell string) string { return `"` + strings.ReplaceAll(cell, `"`, `""`) + `"` }

// Unformula returns the text of a cell such as ="007".
func Unformula(cell string) (text string, ok bool) {
	text, opened := strings.CutPrefix(cell, `="`)
	text, closed := strings.CutSuffix(text, `"`)
	return strings.ReplaceAll(text, `""`, `"`), opened && closed
}

// Shown returns a cell as a spreadsheet shows it.
func Shown(cell string) string {
	cell = strings.TrimSpace(cell)
	if strings.HasPrefix(cell, "=") {
		if text, ok := Unformula(cell); ok {
			return strings.TrimSpace(text)
		}
	}
	return cell
}
