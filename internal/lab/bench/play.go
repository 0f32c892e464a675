package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/ops/audit"
)

// playWithdrawals sends each of a group's rows at its time, whatever became of
// the rows before it. The requests outlive the playing: they end with live.
func (r *run) playWithdrawals(playing, live context.Context, hands <-chan []*flight) error {
	var lag report.Histogram
	for hand := range hands {
		for _, f := range hand {
			if !faults.SleepUntil(playing, r.start.Add(f.row.At)) {
				return playing.Err()
			}
			lag.Add(time.Since(r.start) - f.row.At)
			f.send(live)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.SendLag.Merge(&lag)
	return playing.Err()
}

// flight is a row from its dealing to its last answer.
type flight struct {
	run     *run
	row     workload.Withdrawal
	watched *watched // nil for most

	mu     sync.Mutex
	answer answer
	slot   slot // zero once the row is finished
	tries  int  // calls of the client that have not ended
}

// newFlight gives the workload's next row its slot in the record.
func (r *run) newFlight(row workload.Withdrawal) *flight {
	f := &flight{run: r, row: row, tries: 1}
	f.answer = answer{at: row.At, treasury: uint32(row.Treasury), oneTry: row.Via != workload.ViaClient}
	f.slot = r.record.add(&f.answer)
	return f
}

func (f *flight) send(ctx context.Context) {
	r, row := f.run, &f.row
	g, number := r.locate(row.Treasury)
	c := g.client.Treasury(number)
	r.sent.Add(1)
	w := client.Withdrawal{ID: row.ID, Address: row.Address, Amount: row.Amount}
	if r.wanted.Load() && c.Check(w) == nil && r.wanted.Swap(false) {
		f.watched = g.watch(number, row.ID)
	}
	switch row.Via {
	case workload.ViaClient:
		c.Send(ctx, w, f.hear)
	case workload.ViaAll:
		f.tries = len(g.Signers)
		for signer := range g.Signers {
			c.SendVia(ctx, signer, w, f.hear)
		}
	default:
		c.SendVia(ctx, int(row.Via), w, f.hear)
	}
}

// unknownLogged is how many rows that end unknown are logged with their errors.
const unknownLogged = 5

// hear takes the client's news of one try. The first final answer is the
// row's, and the other tries must agree with it.
func (f *flight) hear(result client.Result, err error) {
	r, now := f.run, time.Since(f.run.start)
	outcome := classify(result, err)
	var paid bitcoin.Outpoint
	if outcome == audit.Confirmed {
		paid.Index = result.Vout
		paid.TxID, _ = bitcoin.ParseTxID(result.TxID) // if it is bad, the audit finds the payment by its content
	}
	if f.watched != nil && err == nil {
		r.watch.End(&f.watched.trail, audit.Sighting{}, sighting(result, "the client"))
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	a := &f.answer
	if f.slot.page == nil {
		if outcome != audit.Unknown && (outcome != a.outcome || paid != a.paid) || err == nil && a.outcome != audit.Confirmed {
			r.fail(audit.Contradiction, "request %q was %v (%v) at one signer, and %v (%v) at another", f.row.ID, a.outcome, a.paid.Text(), result.Status, paid.Text())
		}
		return
	}
	if err == nil && a.saved == 0 {
		a.saved = now
	}
	last := outcome != audit.Unknown
	if last {
		a.done, a.outcome, a.paid = now, outcome, paid
		a.invalid = outcome == audit.Refused && result.Status != client.Refused
	} else if err != nil {
		f.tries--
		last = f.tries == 0
	}
	if last && outcome == audit.Unknown && !a.oneTry && r.unknown.Add(1) <= unknownLogged {
		r.Log.Warn("a row ended without a final answer", "treasury", f.row.Treasury, "id", f.row.ID, "error", err)
	}
	if r.record.set(f.slot, a, last); last {
		f.slot = slot{}
		r.finished.Add(1)
	}
}

func classify(result client.Result, err error) audit.Outcome {
	if err == nil {
		if result.Status == client.Confirmed {
			return audit.Confirmed
		}
		return audit.Unknown
	}
	switch e, ok := errors.AsType[*client.Error](err); {
	case !ok || !e.Final():
		return audit.Unknown
	case e.Code == client.CodeConflict:
		return audit.Conflict
	}
	return audit.Refused
}
