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
	statusColumn = regexp.MustCompile(`^(?:current|row|pay|approval|request)? ?status$|(?:payment|payout|withdrawal|transfer|transaction|\btx) ?stat(?:us|e)$`)
	// Other columns with these words may be about anything, such as a state of the union.
	maybeStatusColumn = regexp.MustCompile(`stat(?:us|ut|o\b|e\b)|estado|result|outcome`)
	// Under these, what is completed is not the payment.
	anothersStatus    = regexp.MustCompile(`kyc|kyb|aml|verif|screen|check|review|compliance|onboard|account|customer`)
	receiptColumn     = regexp.MustCompile(`(?:^|is|date|already| )paid|bezahlt|txn? ?(?:id|hash)|transaction hash|^(?:is |already |date )?(?:sent|rejected|cancell?ed)(?: on| at| date)?$`)
	notAReceipt       = regexp.MustCompile(`\b(?:be|not) paid|\bpaid (?:(?:by|to|for|from|via|with|leave|time off|hours|days|holidays?)\b|in$)`)
	transactionColumn = regexp.MustCompile(`tx|transaction|hash|pay|withdraw|transfer|chain|explorer|receipt|^(?:link|url)$`)
	// A hash of one of these is no txid.
	anothersHash = regexp.MustCompile(`^(?:row|line|record|file|invoice|doc(?:ument)?|content|contract|order|user|customer|account|e?mail|name|address|kyc|sha ?256) ?hash$`)

	toBePaid = regexp.MustCompile(`^(?:|unknown|new|open|due|ready|ok|approved|authori[sz]ed|pending|awaiting|queued|scheduled|requested|unpaid|not (?:yet )?(?:paid|sent)|unsent|payable|pay|to ?do)` +
		` ?(?:to ?(?:pay|send|be paid)|(?:for )?pay(?:ment|out))?$`)
	dealtWith = regexp.MustCompile(`\b(?:paid|settled|rejected|refused|declined|denied|cancell?ed|void(?:ed)?|hold|held|blocked|bezahlt|pagad[oa]|pagat[oa]|betaald|(?:not|don.t) pay)\b|\bpayée?`)
	finished  = regexp.MustCompile(`^(?:sent|done|completed?|confirmed|process(?:ed|ing)|submitted|succe\w+|finished|executed|broadcast(?:ed)?|transferred|disbursed|fulfill?ed)\b`)
	fewHours  = regexp.MustCompile(`^\d{1,3}(?:[.,]\d\d?)? ?\pL*$`)
	isNo      = regexp.MustCompile(`^(?:no?|nein|non|0+(?:[.,]0+)?|n/?a|none|null|unpaid|[-–]*)$`)
	isTxID    = regexp.MustCompile(`[0-9a-f]{64}`)
)

// statusTest reports whether a cell, in lower case, says that its row is not to be paid.
type statusTest func(cell string) bool

// statusTestFor returns nil for a column that says nothing of that.
func statusTestFor(name string) statusTest {
	due := func(cell string) bool { return toBePaid.MatchString(strings.Join(words(cell), " ")) }
	switch name = strings.TrimRight(name, "? "); {
	case statusColumn.MatchString(name):
		return func(cell string) bool { return !due(cell) }
	case receiptColumn.MatchString(name) && !notAReceipt.MatchString(name):
		return func(cell string) bool {
			return !isNo.MatchString(cell) && truthValues[cell] != "false" && (name != "paid time" || !fewHours.MatchString(cell))
		}
	case maybeStatusColumn.MatchString(name):
		ofPayment := !anothersStatus.MatchString(name)
		return func(cell string) bool {
			return !due(cell) && (isTxID.MatchString(cell) && ofPayment || dealtWith.MatchString(cell) || ofPayment && finished.MatchString(cell))
		}
	case transactionColumn.MatchString(name) && !anothersHash.MatchString(name):
		return isTxID.MatchString
	}
	return nil
}

// settled returns the cell that says that a row is not to be paid, with its column's name, or "".
func (h header) settled(cells []string) string {
	for i, test := range h.statuses[:min(len(cells), len(h.statuses))] {
		if test == nil && h.texts[i] {
			test = isTxID.MatchString
		}
		if test != nil && test(strings.ToLower(shown(cells[i]))) {
			return fmt.Sprintf("%q under %q", cells[i], h.names[i])
		}
	}
	return ""
}
