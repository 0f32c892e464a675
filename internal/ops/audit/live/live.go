// Package live is "quorate audit": it holds a running treasury's list of requests against the
// ledger, and exports it.
//
// Package audit does the comparing. What is added here is a consistent cut through two records that
// both keep growing. The ledger is read first, so the request behind each of its transactions is
// sure to be in the list. A request that was confirmed after that reading is treated as still open.
package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strconv"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/outfile"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit"
	"quorate/internal/ops/listing"
	"quorate/internal/ops/payouts"
)

// Sources are the two records of one treasury.
type Sources struct {
	Charter *charter.Charter
	// List must cover every requester, or the others' payments will look like strays.
	// It is called from several goroutines at once.
	List   func(context.Context, client.Query) (client.Page, error)
	Ledger ledger.Node
	// Others has the ledger node of each other treasury that the auditor knows, by its script.
	Others map[string]ledger.Node
	// Successor returns the address that the operators have sent a closed treasury's funds to, or "".
	// It must be a fresh read.
	Successor func(context.Context) (string, error)
}

// ErrPartial means that the list leaves out requests, as it does other requesters' for a requester's key.
var ErrPartial = errors.New("this treasury has had several requesters, so the audit needs an operator's key")

// Report is the outcome of a reconciliation, as of one ledger position.
type Report struct {
	audit.Report
	Position  uint64         `json:"ledger_position"`
	Unspent   bitcoin.Amount `json:"unspent"`
	Confirmed uint64         `json:"confirmed"`
	Open      uint64         `json:"open"` // acknowledged, and not known to be paid by then
	Refused   uint64         `json:"refused"`
	Inherited uint64         `json:"inherited,omitzero"` // a predecessor's requests, which are in no other figure
}

var exportColumns = []string{"number", "requester", "id", "address", "amount", "status", "txid", "error", "vout"}

// ExportFile is the kind of file that Run exports.
var ExportFile = outfile.CSV("an audit's export", exportColumns[:8], exportColumns[8:]...)

// Run reconciles the sources and writes every request to export as CSV, unless that is nil. It calls
// progress with the number of transactions and requests read so far. An error means that it could
// not finish; what it found wrong is in the report.
func Run(ctx context.Context, from Sources, export io.Writer, progress func(read int64)) (Report, error) {
	r := &run{Sources: from, audit: audit.New(""), late: map[bitcoin.TxID]bool{}}
	defer r.audit.Close()
	var read int64
	sent, err := r.readLedger(ctx, func() { read++; progress(read) })
	if err != nil {
		return Report{}, err
	}

	var listed uint64
	rows := payouts.NewSheet(cmp.Or(export, io.Discard), exportColumns)
	for page, err := range listing.Pages(ctx, from.List) {
		if err != nil {
			return Report{}, fmt.Errorf("listing requests: %w", err)
		}
		if listed += uint64(len(page.Results)); listed < page.Next { // requests are numbered without gaps
			return Report{}, ErrPartial
		}
		if err := r.readLate(ctx); err != nil {
			return Report{}, fmt.Errorf("reading the ledger: %w", err)
		}
		for _, request := range page.Results {
			if err := r.claim(request); err != nil {
				return Report{}, fmt.Errorf("the signer's record of %q: %w", request.ID, err)
			}
			if export != nil { // a row costs several times as much as its audit
				rows.Row(row(request)...)
			}
		}
		read += int64(len(page.Results))
		progress(read)
	}
	if err := rows.Flush(); err != nil {
		return Report{}, err
	}
	if r.report.Report, err = r.audit.Finish(); err != nil {
		return Report{}, err
	}
	err = sent.check(ctx, from.Charter.Network, &r.report.Report, func() { progress(read) })
	return r.report, err
}

type run struct {
	Sources
	audit  *audit.Audit
	report Report
	// late holds the transactions that confirmed during the run, up to the position lateUpTo.
	late     map[bitcoin.TxID]bool
	lateUpTo uint64
}

// readLedger reads the treasury's transactions, and returns what they send to other treasuries.
func (r *run) readLedger(ctx context.Context, each func()) (*arrivals, error) {
	sent := &arrivals{from: r.Ledger, nodes: map[string]ledger.Node{}, sent: map[string]map[bitcoin.Coin]bool{}}
	account := audit.Account{
		Script:    r.Charter.Wallet().Script(),
		Opening:   r.Charter.Opening.Position,
		ShareUpTo: charter.MaxShare, // past policies are not kept
		Seen:      sent.note,
		Keep:      func(ledger.Transaction) error { each(); return nil },
	}
	totals, err := r.Ledger.Totals(ctx, account.Script)
	if err != nil {
		return nil, fmt.Errorf("reading the ledger: %w", err)
	}
	r.report.Position, r.report.Unspent, r.lateUpTo = totals.Head, totals.Unspent, totals.Head
	successor, err := r.Successor(ctx) // only now, since a sweep follows its approval
	if err != nil {
		return nil, err
	}
	if successor != "" {
		if account.Successor, err = bitcoin.ParseAddress(r.Charter.Network, successor); err != nil {
			return nil, fmt.Errorf("the successor's address: %w", err)
		}
		sent.nodes[string(account.Successor)] = nil
	}
	maps.Copy(sent.nodes, r.Others)
	if err := r.audit.ReadLedgerUpTo(ctx, r.Ledger, account, totals); err != nil {
		return nil, fmt.Errorf("reading the ledger: %w", err)
	}
	return sent, nil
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

func (r *run) claim(request client.Result) (err error) {
	if r.Charter.IsSuccessor() && request.Number <= r.Charter.Predecessor.Requests { // so a payment of it here is a stray
		r.report.Inherited++
		return nil
	}
	claim := audit.Claim{Requester: request.Requester, ID: request.ID, Amount: bitcoin.Amount(request.Amount)}
	if claim.Script, err = bitcoin.ParseAddress(r.Charter.Network, request.Address); err != nil {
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

func row(request client.Result) []string {
	code := ""
	if request.Error != nil {
		code = string(request.Error.Code)
	}
	return []string{
		strconv.FormatUint(request.Number, 10), payouts.TextCell(request.Requester), payouts.TextCell(request.ID),
		request.Address, strconv.FormatInt(request.Amount, 10), request.Status.String(), request.TxID, code, payouts.VoutCell(request),
	}
}
