package payouts

import (
	"fmt"
	"strings"

	"quorate/internal/base/table"
)

const maxShown = 20 // problems in an error's text

// Problems is the error of a file that must be mended before any of it is paid.
type Problems struct {
	shown  []string
	count  int
	advice string // for all of them, if the rows' own texts don't say what to do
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
	return strings.TrimSuffix("nothing was sent, because of these rows:"+p.list()+"\n"+p.advice, "\n")
}

func (p *Problems) list() string {
	text := strings.Join(p.shown, "")
	if p.count > maxShown {
		text += fmt.Sprintf("\n  and %d more", p.count-maxShown)
	}
	return text
}

// explain adds the cause to an error that quotes unreadable text.
func explain(err error) error {
	if strings.ContainsRune(err.Error(), table.Unreadable) {
		return fmt.Errorf("%w; the file is not UTF-8, so save it as \"CSV UTF-8\"", err)
	}
	return err
}

// question is an error, in whole sentences, that asks the payer for a statement.
type question string

func (q question) Error() string { return string(q) }
