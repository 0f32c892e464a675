package bench

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/outfile"
	"quorate/internal/core/ledger"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/ops/audit"
)

// The files of a results folder, besides the report.
const (
	AnswersFile      = "answers.csv"
	TreasuriesFile   = "treasuries.csv"
	TransactionsFile = "transactions.hex"
)

var (
	answerColumns    = append(workload.WithdrawalColumns(), "saved_ms", "done_ms", "outcome", "txid", "vout")
	treasuryColumns  = []string{"treasury", "address"}
	transactionsFile = outfile.StartingWith("a list of transactions", `02000000[0-9a-f]{100}`)
	logFile          = outfile.StartingWith("a process's log", `time=\S+ level=|quorate: |panic: `)
)

// clearResults makes the results folder, and removes an earlier run's results
// so that nobody can take them for this one's.
func clearResults(dir string) error {
	for name, kind := range map[string]outfile.Kind{
		AnswersFile: workload.CSVFile(answerColumns[:len(answerColumns)-1], "vout"), TreasuriesFile: workload.CSVFile(treasuryColumns),
		TransactionsFile: transactionsFile, report.FileName: report.File,
	} {
		if err := kind.Remove(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return os.MkdirAll(dir, 0o755)
}

// results audits the run, computes its figures and writes its files.
func (r *run) results(ctx context.Context) error {
	if err := r.judge(ctx, r.readLedger); err != nil {
		return err
	}
	// The client sends such a request again, which would hide the loss from the audit.
	for _, g := range r.groups {
		if n := g.client.Stats().Resent; n > 0 {
			r.fail(audit.LostRequest, "%d requests to %s were acknowledged by one signer, and later unknown to another", n, g.Name)
		}
	}
	return nil
}

// judge holds the answers against the ledger's record, and computes the figures.
func (r *run) judge(ctx context.Context, readLedger func(context.Context, *audit.Audit) error) error {
	var repeats bitset.BitSet
	a := audit.New(r.Out)
	a.Repeat = func(row uint64) { repeats.Set(uint(row)) }
	defer a.Close()
	reading, ctx := errgroup.WithContext(ctx)
	reading.Go(func() error { return r.readAnswers(ctx, a) })
	reading.Go(func() error { return readLedger(ctx, a) })
	if err := reading.Wait(); err != nil {
		return err
	}
	found, err := a.Finish()
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Audit.Add(found)
	r.report.Audit.Add(r.watch.Report())
	r.report.Hosts, r.report.LedgerDelay = 1, report.ToMillis(r.LedgerDelay)
	return r.tally(&repeats)
}

// readAnswers reads the workload again beside the record. That gives the
// audit its claims, and answers.csv its rows.
func (r *run) readAnswers(ctx context.Context, a *audit.Audit) error {
	r.rows = make([]uint64, r.Workload.Treasuries)
	read := func(out *csv.Writer) error {
		next, number := r.record.reader(), uint64(0)
		var fields []string
		for row, err := range readAhead(ctx, r.Workload.Withdrawals) {
			x, readErr := next()
			if err := cmp.Or(err, readErr); err != nil {
				return err
			}
			r.rows[row.Treasury]++
			if !x.invalid {
				g, _ := r.locate(row.Treasury)
				script, _ := bitcoin.ParseAddress(g.Charter.Network, row.Address) // nil matches no payment
				a.Claim(audit.Claim{
					Treasury: row.Treasury, ID: row.ID, Script: script, Amount: bitcoin.Amount(row.Amount),
					Outcome: x.outcome, Acknowledged: x.saved != 0, Paid: x.paid, Row: number,
				})
			}
			if number++; out != nil {
				fields = x.appendFields(row.AppendFields(fields[:0]))
				if err := out.Write(fields); err != nil {
					return err
				}
			}
		}
		if number != r.record.rows {
			return errWorkloadChanged
		}
		return nil
	}
	if !r.KeepAnswers {
		return read(nil)
	}
	return workload.WriteCSV(filepath.Join(r.Out, AnswersFile), answerColumns, read)
}

// appendFields appends the columns that answers.csv adds to a row. Times are
// rounded up, so that no wait looks shorter than it was.
func (a *answer) appendFields(dst []string) []string {
	millis := func(d time.Duration) string {
		if d == 0 {
			return ""
		}
		return strconv.FormatInt((d + time.Millisecond - 1).Milliseconds(), 10)
	}
	txid, vout := "", ""
	if a.paid != (bitcoin.Outpoint{}) {
		txid, vout = a.paid.TxID.String(), strconv.FormatUint(uint64(a.paid.Index), 10)
	}
	return append(dst, millis(a.saved), millis(a.done), a.outcome.String(), txid, vout)
}

// readLedger gives the audit the ledger's record, and writes transactions.hex.
func (r *run) readLedger(ctx context.Context, a *audit.Audit) error {
	if !r.KeepTransactions {
		return r.auditLedger(ctx, a, nil)
	}
	return transactionsFile.Write(filepath.Join(r.Out, TransactionsFile), func(out io.Writer) error {
		var writing sync.Mutex
		var line []byte
		return r.auditLedger(ctx, a, func(t ledger.Transaction) error {
			writing.Lock()
			defer writing.Unlock()
			line = append(hex.AppendEncode(line[:0], t.Raw), '\n')
			_, err := out.Write(line)
			return err
		})
	})
}

func (r *run) auditLedger(ctx context.Context, a *audit.Audit, keep func(ledger.Transaction) error) error {
	if err := r.eachGroup(ctx, r.drain); err != nil {
		return err
	}
	err := r.eachGroup(ctx, func(ctx context.Context, i int, g *group) error {
		present := g.client.Committee().Wallet()
		now, err := audit.Books(ctx, g.ledger, g.script)
		if err == nil {
			err = a.ReadGroup(ctx, g.ledger, g.script, g.since, now, func(number uint32) (audit.Account, bool) {
				treasury, homes := int(number)*len(r.groups)+i, ledger.HomesOf(present, number, 1)[0]
				return audit.Account{Treasury: treasury, Homes: homes, ShareUpTo: g.Charter.Policy.ShareUpTo, Keep: keep}, treasury < r.Workload.Treasuries
			})
		}
		if err != nil {
			return fmt.Errorf("read the ledger's record: %w", err)
		}
		var got int64
		for number, totals := range now {
			if int(number)*len(r.groups)+i < r.Workload.Treasuries {
				got += int64(totals.Minted - g.since[number].Minted)
			}
		}
		if got != g.minted.Load() {
			r.fail(audit.MoneyMismatch, "%s received %d satoshis from the faucet, but %d were deposited", g.Name, got, g.minted.Load())
		}
		return nil
	})
	if open := r.minting.Load(); open > 0 {
		r.report.Problems = append(r.report.Problems, fmt.Sprintf("the ledger's faucet never finished %d deposits", open))
	}
	return err
}

// drain waits a little for work that no client waits for, so that the audit
// sees it: internal transactions, and requests whose outcome nobody heard.
// The audit is sound at any point, so only a silent ledger is an error.
func (r *run) drain(ctx context.Context, _ int, g *group) error {
	brief, stop := context.WithTimeout(ctx, 2*r.LedgerDelay+3*time.Second)
	defer stop()
	_ = r.retry(brief, g.caughtUp)
	return r.retry(ctx, func(ctx context.Context) error {
		_, err := g.ledger.Totals(ctx, g.script)
		return err
	})
}

// tally computes the waits. A row that repeats a confirmed request is no
// withdrawal, and its instant answer would flatter them.
func (r *run) tally(repeats *bitset.BitSet) error {
	names := make([]string, len(r.groups))
	for i, g := range r.groups {
		names[i] = g.Name
	}
	t, next := report.NewTally(names, r.marks), r.record.reader()
	t.Rank(r.rows)
	backlog := report.BacklogTally{Returned: workload.OutageEnds}
	add := func(a *answer, wait time.Duration) {
		if b := r.Workload.Backlog; b != nil {
			backlog.Add(int(a.treasury) >= b.FirstQuiet, a.at, wait)
		}
		t.Add(int(a.treasury)%len(r.groups), a.at, wait)
		t.AddToClass(int(a.treasury), a.at, wait)
	}
	r.report.Outcomes = map[string]uint64{}
	for row := range r.record.rows {
		a, err := next()
		if err != nil {
			return err
		}
		r.report.Outcomes[a.outcome.String()]++
		switch {
		case a.outcome == audit.Confirmed && !repeats.Test(uint(row)):
			add(&a, a.done-a.at-r.LedgerDelay)
		case a.outcome == audit.Unknown && (!a.oneTry || a.saved != 0):
			add(&a, report.Never)
		}
	}
	t.Fill(&r.report)
	if r.Workload.Backlog != nil {
		r.report.Backlog = backlog.Backlog()
	}
	for i, g := range r.groups {
		r.report.Treasuries[i].Signers = len(g.Signers)
	}
	return nil
}
