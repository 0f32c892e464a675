package bench

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/audit"
	"quorate/internal/bench/faults"
	"quorate/internal/bench/workload"
	"quorate/internal/bitcoin"
)

// playWithdrawals sends each row at its time, whatever became of the rows
// before it. The requests outlive the playing: they end with live.
func (r *run) playWithdrawals(playing, live context.Context, rows iter.Seq2[*workload.Withdrawal, error]) error {
	for row, err := range rows {
		if err != nil {
			return err
		}
		if !faults.SleepUntil(playing, r.start.Add(row.At)) {
			break
		}
		r.report.SendLag.Add(time.Since(r.start) - row.At)
		r.send(live, row)
	}
	return playing.Err()
}

// flight is a row that has been sent.
type flight struct {
	run     *run
	id      string
	watched *watched // nil for most

	mu     sync.Mutex
	answer answer
	slot   slot // zero once the row is finished
	tries  int  // calls of the client that have not ended
}

func (r *run) send(ctx context.Context, row *workload.Withdrawal) {
	g := r.groups[row.Treasury]
	f := &flight{run: r, id: row.ID, tries: 1}
	f.answer = answer{at: row.At, treasury: uint16(row.Treasury), oneTry: row.Via != workload.ViaClient}
	f.slot = r.record.add(&f.answer)
	r.sent.Add(1)
	w := client.Withdrawal{ID: row.ID, Address: row.Address, Amount: row.Amount}
	if r.wanted.Load() && g.client.Check(w) == nil {
		r.wanted.Store(false)
		f.watched = g.watch(row.ID)
	}
	switch row.Via {
	case workload.ViaClient:
		g.client.Send(ctx, w, f.hear)
	case workload.ViaAll:
		f.tries = len(g.Signers)
		for signer := range g.Signers {
			g.client.SendVia(ctx, signer, w, f.hear)
		}
	default:
		g.client.SendVia(ctx, int(row.Via), w, f.hear)
	}
}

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
		r.watch.End(&f.watched.trail, audit.Sighting{}, audit.Sighting{Status: result.Status, TxID: result.TxID, Vout: result.Vout, Source: "the client"})
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	a := &f.answer
	if f.slot.page == nil {
		if outcome != audit.Unknown && (outcome != a.outcome || paid != a.paid) || err == nil && a.outcome != audit.Confirmed {
			r.fail(audit.Contradiction, "request %q was %v (%v) at one signer, and %v (%v) at another", f.id, a.outcome, a.paid.Text(), result.Status, paid.Text())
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
