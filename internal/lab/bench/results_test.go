package bench

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/ops/audit"
)

// books stands in for a ledger that has confirmed some transactions.
type books struct {
	totals ledger.Totals
	stream []byte
}

func (b *books) Totals(context.Context, []byte) (ledger.Totals, error) { return b.totals, nil }

func (b *books) Transactions(_ context.Context, _ []byte, _, _ uint64, each func(ledger.Transaction) error) (err error) {
	for r := codec.NewReader(b.stream); r.Len() > 0 && err == nil; {
		err = each(protocol.ReadTransaction(r))
	}
	return err
}

// paidRun returns a run whose every request was paid as it should be, and the ledger's record of that.
func paidRun(t testing.TB, rows int) (*run, *books) {
	w, err := workload.Generate(workload.Spec{Rates: []float64{float64(rows) / 10}, Duration: 10 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	g := &group{Treasury: &directory.Treasury{Charter: &charter.Charter{Network: bitcoin.Regtest}}, script: bitcoin.P2WSH(nil)}
	r := &run{Options: Options{Workload: w, Out: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, groups: []*group{g}}
	if r.record, err = newRecord(r.Out); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.record.close)
	type payment struct {
		amount int64
		txid   bitcoin.TxID
	}
	b, paid := new(books), map[string]payment{}
	for row, err := range w.Withdrawals {
		if err != nil {
			t.Fatal(err)
		}
		first, repeat := paid[row.ID]
		if !repeat {
			script, _ := bitcoin.ParseAddress(bitcoin.Regtest, row.Address)
			tx := bitcoin.Template{
				Inputs:  []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{Index: uint32(len(paid))}}},
				Outputs: []bitcoin.Output{{Script: script, Amount: bitcoin.Amount(row.Amount)}, {Script: g.script, Amount: 1000}},
			}
			b.stream = protocol.AppendTransaction(b.stream, ledger.Transaction{Raw: tx.AppendUnsigned(nil)})
			b.totals.Unspent -= bitcoin.Amount(row.Amount)
			first = payment{row.Amount, tx.ID()}
			paid[row.ID] = first
		}
		a := answer{at: row.At, done: row.At + time.Millisecond, outcome: audit.Conflict}
		if row.Amount == first.amount {
			a.outcome, a.paid.TxID = audit.Confirmed, first.txid
		}
		r.record.set(r.record.add(&a), &a, true)
	}
	if err := r.record.seal(); err != nil {
		t.Fatal(err)
	}
	return r, b
}

func (r *run) judgeAgainst(t testing.TB, b *books) {
	err := r.judge(t.Context(), func(ctx context.Context, a *audit.Audit) error {
		script := r.groups[0].script
		now, err := audit.Books(ctx, b, script)
		if err != nil {
			return err
		}
		return a.ReadGroup(ctx, b, script, nil, now, func(uint32) (audit.Account, bool) { return audit.Account{Homes: ledger.Homes{string(script)}}, true })
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestJudgingCoversEveryRowAndCountsNoRepeat(t *testing.T) {
	r, b := paidRun(t, 20_000)
	r.judgeAgainst(t, b)
	found, outcomes := r.report.Audit, r.report.Outcomes
	if !found.Passed() || found.Payments != found.Requests || r.report.Whole.Confirmed != found.Requests ||
		outcomes["confirmed"] <= found.Requests || outcomes["conflict"] == 0 || outcomes["confirmed"]+outcomes["conflict"] != r.record.rows {
		t.Errorf("%d rows, %d counted, %v: %+v", r.record.rows, r.report.Whole.Confirmed, outcomes, found)
	}
}

// BenchmarkJudge is all that follows the load, but for the ledger's own work and answers.csv.
func BenchmarkJudge(b *testing.B) {
	r, books := paidRun(b, 5_000_000)
	for b.Loop() {
		r.judgeAgainst(b, books)
	}
	if !r.report.Audit.Passed() {
		b.Fatal(r.report.Audit)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(r.record.rows), "ns/row")
}
