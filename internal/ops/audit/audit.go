// Package audit checks a treasury's promises from the outside: from what its
// clients were told and from what the ledger holds, never from the signers'
// own counters.
//
// Give an [Audit] every [Claim] and the ledger's record of every treasury, in
// any order, and call [Audit.Finish]. It checks that:
//
//   - the answers to one id agree with each other;
//   - every acknowledged request is paid, by the output that it names,
//     and no output stands for two;
//   - refused and conflicting requests are not paid;
//   - a request with an unknown outcome is paid once at most;
//   - every other output pays its own treasury, or is a sweep to its successor;
//   - a frozen deposit is spent only by its own return;
//   - no transaction spends the coins of two treasuries;
//   - each treasury's money adds up.
//
// A [Watch] checks the remaining promise while a run goes on: that status
// never goes back.
//
// Records are sorted into parts on disk and joined one part at a time on each
// core. Memory holds 1/256 of them for each core, and the requests whose
// transaction nobody heard of.
package audit

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
)

// Outcome is how one send of a request ended for its client.
type Outcome uint8

// The outcomes. An item that was invalid is recorded nowhere and uses up no
// id, so it makes no claim.
const (
	Unknown Outcome = iota
	Confirmed
	Refused
	Conflict
)

func (o Outcome) String() string {
	return [...]string{"unknown", "confirmed", "refused", "conflict"}[o]
}

// Claim is one send of a request, and what came of it. An id has one claim
// for each time that it was sent.
type Claim struct {
	Treasury      int
	Requester, ID string
	Script        []byte
	Amount        bitcoin.Amount
	Outcome       Outcome
	Acknowledged  bool             // the request must be paid; Confirmed implies it
	Paid          bitcoin.Outpoint // its txid and vout; zero if the client never heard of one
	Row           uint64           // the caller's number for the claim; see Audit.Repeat
}

// Kind names a way of breaking a promise.
type Kind string

// The kinds of violation.
const (
	DoublePayment  Kind = "double_payment"   // one id has two outputs, or one output two ids
	StrayPayment   Kind = "stray_payment"    // money left that no request accounts for
	LostRequest    Kind = "lost_request"     // an acknowledged request is not paid
	WrongPayment   Kind = "wrong_payment"    // an output is not what its request asked
	Contradiction  Kind = "contradiction"    // the answers to one id cannot all be true
	MoneyMismatch  Kind = "money_mismatch"   // the treasury holds more or less than it should
	MixedCoins     Kind = "mixed_coins"      // one transaction spends two treasuries' coins
	FrozenSpent    Kind = "frozen_spent"     // a deposit that is not released was spent, other than by its return
	LostFunds      Kind = "lost_funds"       // an output to another treasury never reached it
	ForgedDeposit  Kind = "forged_deposit"   // a treasury has counted an output that pays another script
	MisplacedCoins Kind = "misplaced_coins"  // a treasury's figures or records are not its coins on the ledger
	OwnUncredited  Kind = "own_uncredited"   // the group or its predecessor has paid a closed wallet
	StatusWentBack Kind = "status_went_back" // see Watch
	Unanswered     Kind = "unanswered"       // a group with a quorum gave no final answer
)

// These bound the violations that a report describes. One kind must not crowd out the others.
const maxExamples, maxOfAKind = 20, 5

// Report is an audit's result.
type Report struct {
	Requests     uint64         `json:"requests"` // distinct ids
	Payments     uint64         `json:"payments"` // outputs that pay someone else
	Transactions uint64         `json:"transactions"`
	Internal     uint64         `json:"internal"` // those that pay only their treasury
	Inputs       uint64         `json:"inputs"`
	Paid         bitcoin.Amount `json:"paid"`
	Fees         bitcoin.Amount `json:"fees"`
	Sweeps       uint64         `json:"sweeps,omitzero"` // transactions that pay only a closed treasury's successor
	Swept        bitcoin.Amount `json:"swept,omitzero"`
	Returns      uint64         `json:"returns,omitzero"` // transactions that send a frozen deposit back
	Returned     bitcoin.Amount `json:"returned,omitzero"`
	Abandoned    bitcoin.Amount `json:"abandoned,omitzero"` // what others have spent from closed wallets
	StatusReads  uint64         `json:"status_reads"`       // checked by a Watch

	Violations map[Kind]uint64 `json:"violations"`
	Examples   []string        `json:"examples,omitempty"` // the first few, in words
}

// Passed reports whether every promise was kept.
func (r *Report) Passed() bool { return len(r.Violations) == 0 }

// Fail records a violation.
func (r *Report) Fail(kind Kind, format string, args ...any) {
	r.count(kind, 1)
	if r.Violations[kind] <= maxOfAKind {
		r.describe(string(kind) + ": " + fmt.Sprintf(format, args...))
	}
}

// describe adds an example, which starts with its kind, if there is room for it.
func (r *Report) describe(example string) {
	kind, _, _ := strings.Cut(example, ": ")
	alike := 0
	for _, other := range r.Examples {
		if strings.HasPrefix(other, kind+": ") {
			alike++
		}
	}
	if len(r.Examples) < maxExamples && alike < maxOfAKind {
		r.Examples = append(r.Examples, example)
	}
}

// Add folds in the report of other treasuries, or of a Watch.
func (r *Report) Add(o Report) {
	r.Requests += o.Requests
	r.Payments += o.Payments
	r.Transactions += o.Transactions
	r.Internal += o.Internal
	r.Inputs += o.Inputs
	r.Paid += o.Paid
	r.Fees += o.Fees
	r.Sweeps += o.Sweeps
	r.Swept += o.Swept
	r.Returns += o.Returns
	r.Returned += o.Returned
	r.Abandoned += o.Abandoned
	r.StatusReads += o.StatusReads
	for kind, n := range o.Violations {
		r.count(kind, n)
	}
	for _, example := range o.Examples {
		r.describe(example)
	}
}

func (r *Report) count(kind Kind, n uint64) {
	if r.Violations == nil {
		r.Violations = map[Kind]uint64{}
	}
	r.Violations[kind] += n
}

// Audit gathers the two records. Calls of ReadGroup may run beside each other,
// and beside one goroutine that calls Claim.
type Audit struct {
	// Repeat, if set, is called by Finish with the Row of each confirmed
	// claim that only repeats an earlier confirmed claim.
	Repeat func(row uint64)
	// Coins, if set, is given the transactions that ReadGroup reads. There must then be only one group.
	Coins *Coins

	claims *spill // parted by id
	dues   *spill // parted by txid
	spends *spill // parted by txid

	mu     sync.Mutex
	report Report
}

// auditor is one goroutine's share of an audit, and what it has found.
type auditor struct {
	*Audit
	report    Report
	repeats   []uint64
	loose     []due                         // without a txid
	unclaimed map[string][]bitcoin.Outpoint // the payments that no due names, by their content

	// These are reused from part to part.
	record   []byte
	buffers  [2][]byte
	requests []claimed
	places   map[string]int
	outputs  []output
	txs      map[bitcoin.TxID][]output
}

// New returns an audit that keeps its temporary files in dir, or in the
// system's temporary folder if dir is empty. They take about 170 bytes for
// each request. The caller must Close it.
func New(dir string) *Audit {
	return &Audit{claims: newSpill(dir), dues: newSpill(dir), spends: newSpill(dir)}
}

// Close frees the temporary files.
func (a *Audit) Close() {
	a.claims.close()
	a.dues.close()
	a.spends.close()
}

// Finish joins the two records. An error means that the audit could not be
// done; what it found wrong is in the report.
func (a *Audit) Finish() (Report, error) {
	team := make([]auditor, min(runtime.GOMAXPROCS(0), maxAuditors))
	for i := range team {
		team[i] = auditor{
			Audit: a, unclaimed: map[string][]bitcoin.Outpoint{}, places: map[string]int{}, txs: map[bitcoin.TxID][]output{},
		}
	}
	for _, step := range []func(*auditor, int) error{(*auditor).reduceClaims, (*auditor).joinByTxID} {
		if err := eachPart(team, step); err != nil {
			return Report{}, err
		}
	}
	var loose []due
	unclaimed := map[string][]bitcoin.Outpoint{}
	for i := range team {
		member := &team[i]
		a.report.Add(member.report)
		loose = append(loose, member.loose...)
		for content, outputs := range member.unclaimed {
			unclaimed[content] = append(unclaimed[content], outputs...)
		}
		for j := 0; a.Repeat != nil && j < len(member.repeats); j++ {
			a.Repeat(member.repeats[j])
		}
	}
	a.joinByContent(loose, unclaimed)
	return a.report, nil
}

// maxAuditors bounds the parts that are in memory at once.
const maxAuditors = 8

// eachPart shares the parts among the team, in order, so that their files go one after another.
func eachPart(team []auditor, step func(*auditor, int) error) error {
	var next atomic.Int64
	var working errgroup.Group
	for i := range team {
		working.Go(func() (err error) {
			for part := next.Add(1) - 1; part < parts && err == nil; part = next.Add(1) - 1 {
				err = step(&team[i], int(part))
			}
			return err
		})
	}
	return working.Wait()
}
