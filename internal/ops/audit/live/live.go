// Package live is "quorate audit": it holds running treasuries' lists of requests against the
// ledger, and exports them.
//
// Package audit does the comparing. What is added here is a consistent cut through two records that
// both keep growing. The ledger is read first, so the request behind each of its transactions is
// sure to be in the list. A request that was confirmed after that reading is treated as still open.
//
// It also finds the place of every coin that the ledger has at the group's addresses: see places.go.
package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/outfile"
	"quorate/internal/base/sheet"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit"
	"quorate/internal/ops/listing"
	"quorate/internal/ops/payouts"

	"golang.org/x/sync/errgroup"
)

// Sources are the two records of some of a group's treasuries.
type Sources struct {
	Charter *charter.Charter
	// Committee returns the group's present one, as of the last answer to any of these calls. If it is nil, the group has only the charter's wallet.
	Committee func() *charter.Committee
	// List must cover every requester, or the others' payments will look like strays.
	// It is called from several goroutines at once.
	List func(ctx context.Context, treasury uint32, q client.Query) (client.Page, error)
	// SeesAll says that List is sure to.
	SeesAll bool
	// Deposits returns a page of a treasury's. It is needed only on Bitcoin.
	Deposits func(ctx context.Context, treasury uint32, after uint64) (client.Deposits, error)
	// Screened returns a page of those that a treasury has ever frozen. If it is nil, none has.
	Screened func(ctx context.Context, treasury uint32, after uint64) (client.Screened, error)
	Ledger   ledger.Node
	// Others has the ledger node of each other treasury that the auditor knows, by its script.
	Others map[string]ledger.Node
	// Listed has the charters of those.
	Listed []*charter.Charter
	// Treasuries returns those to audit, each with the addresses that the operators have sent its funds to.
	// It must be a fresh read.
	Treasuries func(context.Context) (map[uint32][]string, error)

	// Books returns a treasury's. If it is nil, no coin's place is checked, and the rest of these fields are not needed.
	Books func(treasury uint32) Books
	// Scope is the one treasury that is audited, or [client.All].
	Scope uint32
	// Reach returns once Ledger has all that the group's answers so far can rest on.
	Reach func(context.Context) error
	// Patience is how long a group that is behind the ledger may go without catching up.
	Patience time.Duration
}

// ErrPartial means that the list leaves out requests, as it does other requesters' for a requester's key.
var ErrPartial = errors.New("this treasury has had several requesters, so the audit needs an operator's key, or a reader's")

// Report is the outcome of a reconciliation, as of one ledger position.
type Report struct {
	audit.Report
	Treasuries int            `json:"treasuries"`
	Position   uint64         `json:"ledger_position"`
	Unspent    bitcoin.Amount `json:"unspent"`
	Confirmed  uint64         `json:"confirmed"`
	Open       uint64         `json:"open"` // acknowledged, and not known to be paid by then
	Refused    uint64         `json:"refused"`
	Inherited  uint64         `json:"inherited,omitzero"` // a predecessor's requests, which are in no other figure

	// Unspent = Credited + Frozen + Closed, and Closed = WrittenOff + Uncredited.
	Coins      uint64         `json:"coins"`
	Credited   bitcoin.Amount `json:"credited"` // spendable, or in flight
	Frozen     bitcoin.Amount `json:"frozen,omitzero"`
	Closed     bitcoin.Amount `json:"closed,omitzero"`
	WrittenOff bitcoin.Amount `json:"written_off,omitzero"`
	Uncredited bitcoin.Amount `json:"uncredited,omitzero"`  // or set aside
	Lost       []LostCoin     `json:"lost_coins,omitempty"` // all of them, since no other list has them
	// Unplaced says why the coins' places were not checked, if so.
	Unplaced string `json:"unplaced,omitempty"`

	Forged []client.Deposit `json:"forged_deposits,omitempty"` // all of them, since each is a credit to take back
	// Unchecked has the error of each ledger node that could not say which deposit addresses are its groups'.
	Unchecked []string `json:"unchecked_ledgers,omitempty"`
}

var exportColumns = []string{"number", "requester", "id", "address", "amount", "status", "txid", "error", "vout", "fee", "received_at", "confirmed_at", "treasury"}

// ExportFile is the kind of file that Run exports.
var ExportFile = outfile.CSV("an audit's export", exportColumns[:8], exportColumns[8:]...)

// Run reconciles the sources and writes every request to export as CSV, unless that is nil. It calls
// progress with the number of transactions and requests read so far. An error means that it could
// not finish; what it found wrong is in the report.
func Run(ctx context.Context, from Sources, export io.Writer, progress func(read int64)) (Report, error) {
	r := &run{Sources: from, audit: audit.New(""), late: map[bitcoin.TxID]bool{}}
	defer r.audit.Close()
	var read int64
	alive := func() { progress(read) }
	var places *placing
	if from.Books != nil {
		r.audit.Coins = audit.NewCoins("")
		defer r.audit.Coins.Close()
		var err error
		if places, err = r.beginPlacing(ctx, r.audit.Coins, alive); err != nil {
			return Report{}, err
		}
	}
	sent, err := r.readLedger(ctx, func() { read++; progress(read) }, alive)
	if err != nil {
		return Report{}, err
	}

	columns := len(exportColumns)
	if len(r.successors) == 1 {
		columns--
	}
	rows := sheet.New(cmp.Or(export, io.Discard), exportColumns[:columns])
	err = r.readLists(ctx, func(treasury uint32, requests []client.Result) {
		for i := 0; export != nil && i < len(requests); i++ { // a row costs several times as much as its audit
			rows.Row(row(treasury, requests[i])[:columns]...)
		}
		read += int64(len(requests))
		progress(read)
	})
	if err := cmp.Or(err, rows.Flush()); err != nil {
		return Report{}, err
	}
	if r.report.Report, err = r.audit.Finish(); err != nil {
		return Report{}, err
	}
	if r.gaps && !r.SeesAll && r.report.Violations[audit.StrayPayment] > 0 {
		return Report{}, ErrPartial
	}
	if err := r.checkLookalikes(ctx, alive); err != nil {
		return Report{}, err
	}
	sent.expectStrays(ctx, string(from.Charter.Wallet().Script()))
	if err := sent.check(ctx, from.Charter.Network, &r.report, alive); err != nil || places == nil {
		return r.report, err
	}
	switch err := places.check(ctx); {
	case isUnknownCall(err):
		r.report.Unplaced = "the signers' release has no statements; upgrade them"
	case err != nil && !r.report.Passed(): // the verdict stands
		r.report.Unplaced = err.Error()
	case err != nil:
		return Report{}, err
	}
	return r.report, nil
}

type run struct {
	Sources
	audit      *audit.Audit
	report     Report
	books      audit.Balances
	successors map[uint32][][]byte // of each treasury that is audited
	gaps       bool                // some list skips a number
	// late holds the transactions that confirmed during the run, up to the position lateUpTo.
	late     map[bitcoin.TxID]bool
	lateUpTo uint64
}

// readLedger reads the treasuries' transactions, and returns what they send to other groups.
func (r *run) readLedger(ctx context.Context, each, alive func()) (*arrivals, error) {
	script := r.Charter.Wallet().Script()
	books, err := audit.Books(ctx, r.Ledger, script)
	if err != nil {
		return nil, fmt.Errorf("reading the ledger: %w", err)
	}
	if err := r.readSuccessors(ctx); err != nil { // only now, since a sweep follows its approval
		return nil, err
	}
	frozen, err := r.readAllFrozen(ctx, alive)
	if err != nil {
		return nil, err
	}
	present := r.Charter.Wallet()
	if r.Committee != nil { // likewise
		present = r.Committee().Wallet()
	}
	r.books = books
	r.report.Treasuries, r.report.Position, r.lateUpTo = len(r.successors), books.Head(), books.Head()
	sent := newArrivals(r.Ledger, r.Others)
	for treasury := range r.successors {
		r.report.Unspent += books[treasury].Unspent
	}
	for _, successor := range r.successors[0] {
		if bitcoin.IsP2WSH(successor) {
			sent.nodes[string(successor)] = nil
		}
	}
	maps.Copy(sent.nodes, r.Others)
	sent.groups = r.groupsSweptTo(books)
	keep := func(ledger.Transaction) error { each(); return nil }
	err = r.audit.ReadGroup(ctx, r.Ledger, script, nil, books, func(treasury uint32) (audit.Account, bool) {
		successors, covered := r.successors[treasury]
		var homes ledger.Homes
		if covered {
			homes = ledger.HomesOf(present, treasury, 1)[0]
		}
		return audit.Account{
			Treasury: int(treasury), Homes: homes, Opening: r.Charter.Opening.Position, Successors: successors, Frozen: frozen[treasury],
			ShareUpTo: charter.MaxShare, // past policies are not kept
			Seen:      func(tx *bitcoin.Tx, change ledger.Homes) { sent.note(ctx, tx, change) }, Keep: keep,
		}, covered
	})
	if err != nil {
		return nil, fmt.Errorf("reading the ledger: %w", err)
	}
	return sent, nil
}

// groupsSweptTo returns the group's script for each address that a treasury is swept to, where that is
// the home of one of this group's treasuries, or of its own in a successor.
func (r *run) groupsSweptTo(books audit.Balances) map[string]string {
	groups, unplaced := map[string]string{}, map[string]bool{}
	for _, successors := range r.successors {
		for _, script := range successors {
			unplaced[string(script)] = bitcoin.IsP2WSH(script)
		}
	}
	maps.DeleteFunc(unplaced, func(_ string, mayBeHome bool) bool { return !mayBeHome })
	try := func(c *charter.Charter, treasury uint32) {
		if len(unplaced) == 0 {
			return
		}
		home := c.Wallet().Script()
		if treasury > 0 && c.Deriver() != nil {
			home = c.Deriver().Script(bitcoin.Place{Treasury: treasury})
		}
		if unplaced[string(home)] {
			groups[string(home)] = string(c.Wallet().Script())
			delete(unplaced, string(home))
		}
	}
	for _, c := range append(slices.Clone(r.Listed), r.Charter) {
		if c != r.Charter && c.Predecessor.Address != r.Charter.Address() {
			continue
		}
		for treasury := range r.successors {
			try(c, treasury)
		}
	}
	for treasury := range books {
		try(r.Charter, treasury)
	}
	return groups
}

func (r *run) readSuccessors(ctx context.Context) error {
	addresses, err := r.Treasuries(ctx)
	if err != nil {
		return err
	}
	r.successors = make(map[uint32][][]byte, len(addresses))
	for treasury, list := range addresses {
		r.successors[treasury] = make([][]byte, len(list))
		for i, address := range list {
			if r.successors[treasury][i], err = bitcoin.ParseAddress(r.Charter.Network, address); err != nil {
				return fmt.Errorf("the successor's address: %w", err)
			}
		}
	}
	return nil
}

// listsAtOnce is how many treasuries are listed side by side. Most lists are short, and each read waits for the group.
const listsAtOnce = 32

// readLists claims every request, and passes them on a page at a time.
func (r *run) readLists(ctx context.Context, each func(uint32, []client.Result)) error {
	var mu sync.Mutex
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(listsAtOnce)
	take := func(treasury uint32, page client.Page, listed uint64) error {
		mu.Lock()
		defer mu.Unlock()
		r.gaps = r.gaps || listed < page.Next
		if err := r.readLate(ctx); err != nil {
			return fmt.Errorf("reading the ledger: %w", err)
		}
		for _, request := range page.Results {
			if err := r.claim(treasury, request); err != nil {
				return fmt.Errorf("the signer's record of %q: %w", request.ID, err)
			}
		}
		each(treasury, page.Results)
		return nil
	}
	for _, treasury := range slices.Sorted(maps.Keys(r.successors)) {
		reading.Go(func() error {
			var listed uint64
			for page, err := range listing.Pages(ctx, func(ctx context.Context, q client.Query) (client.Page, error) { return r.List(ctx, treasury, q) }) {
				if err != nil {
					return fmt.Errorf("listing requests: %w", err)
				}
				listed += uint64(len(page.Results))
				if err := take(treasury, page, listed); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return reading.Wait()
}

func (r *run) readLate(ctx context.Context) error {
	script := r.Charter.Wallet().Script()
	now, err := r.Ledger.Totals(ctx, script)
	if err != nil || now.Head == r.lateUpTo {
		return err
	}
	after := r.lateUpTo
	r.lateUpTo = now.Head
	return r.Ledger.Transactions(ctx, script, after, now.Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err == nil {
			r.late[tx.TxID] = true
		}
		return err
	})
}

func (r *run) claim(treasury uint32, request client.Result) (err error) {
	if r.Charter.IsSuccessor() && (request.Number <= r.Charter.Predecessor.Requests || request.Adopted) { // so a payment of it here is a stray
		r.report.Inherited++
		return nil
	}
	barred := request.Status == client.Refused && request.Address == "" // cancelled before any use
	claim := audit.Claim{Treasury: int(treasury), Requester: request.Requester, ID: request.ID, Amount: bitcoin.Amount(request.Amount)}
	if claim.Script, err = bitcoin.ParseAddress(r.Charter.Network, request.Address); err != nil && !barred {
		return err
	}
	if request.TxID != "" {
		claim.Paid.Index = request.Vout
		if claim.Paid.TxID, err = bitcoin.ParseTxID(request.TxID); err != nil {
			return err
		}
	}
	switch {
	case request.Status == client.Refused:
		claim.Outcome = audit.Refused
		r.report.Refused++
	case request.Status == client.Confirmed && !r.late[claim.Paid.TxID]:
		claim.Outcome = audit.Confirmed
		r.report.Confirmed++
	default: // it may have been paid once, and need not have been
		r.report.Open++
	}
	r.audit.Claim(claim)
	return nil
}

func row(treasury uint32, request client.Result) []string {
	code := ""
	if request.Error != nil {
		code = string(request.Error.Code)
	}
	return slices.Concat([]string{
		strconv.FormatUint(request.Number, 10), sheet.Text(request.Requester), sheet.Text(request.ID),
		request.Address, strconv.FormatInt(request.Amount, 10), request.Status.String(), request.TxID, code, payouts.VoutCell(request),
	}, request.FigureCells(), []string{strconv.FormatUint(uint64(treasury), 10)})
}
