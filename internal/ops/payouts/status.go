package payouts

import (
	"fmt"
	"regexp"
	"strings"
)

// A file may say that some of its rows were dealt with. If the treasury knows such a row, as it does
// those of a result file, nothing is paid. If not, it was paid another way, or to another requester,
// or was turned down.

var (
	statusColumn = regexp.MustCompile(`^(?:payment|payout|pay|withdrawal|transfer|transaction|tx|approval|request)? ?status$`)
	// Other columns with these words may be about anything, such as a state of the union.
	maybeStatusColumn = regexp.MustCompile(`stat(?:us|ut|o\b|e\b)|estado|result|outcome`)
	receiptColumn     = regexp.MustCompile(`^(?:(?:is |already |date )?(?:paid|sent|rejected|cancell?ed)(?: on| at| date)?|(?:tx|txn) ?(?:id|hash)|transaction hash)$`)

	toBePaid  = regexp.MustCompile(`^(?:|unknown|new|open|due|ready|approved|authori[sz]ed|pending|queued|scheduled|requested|unpaid|not paid|unsent|not sent|payable|pay|to ?(?:do|pay|be paid))$`)
	dealtWith = regexp.MustCompile(`^(?:paid|sent|done|completed?|confirmed|settled|processed|submitted|rejected|refused|declined|denied|cancell?ed|void(?:ed)?|(?:on )?hold|held|blocked)\b`)
	isNo      = regexp.MustCompile(`^(?:|no|n|false|0|n a|none|null)$`)
)

// statusTest reports whether a cell, in lower-case words, says that its row is not to be paid.
type statusTest func(cell string) bool

// statusTestFor returns nil for a column that says nothing of that.
func statusTestFor(name string) statusTest {
	switch {
	case statusColumn.MatchString(name):
		return func(cell string) bool { return !toBePaid.MatchString(cell) }
	case receiptColumn.MatchString(name):
		return func(cell string) bool { return !isNo.MatchString(cell) }
	case maybeStatusColumn.MatchString(name):
		return dealtWith.MatchString
	}
	return nil
}

// settled returns the cell that says that a row is not to be paid, with its column's name, or "".
func (h header) settled(cells []string) string {
	for i, test := range h.statuses[:min(len(cells), len(h.statuses))] {
		if test != nil && test(strings.Join(words(shown(cells[i])), " ")) {
			return fmt.Sprintf("%q under %q", cells[i], h.names[i])
		}
	}
	return ""
}
