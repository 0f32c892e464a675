package follow

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// suspectAfter is how long a spend may stay unknown before the signer asks whether it lags.
const suspectAfter = time.Second

// stuckAfter is how many streams in a row must stand still, for the signer to count as without the ledger.
const stuckAfter = 3

// vetter checks the ledger against the group's records, in both directions.
//
// A transaction that matches no template usually means that this signer lags. But whatever is on the
// ledger was signed, so it was ordered before. If it is still unknown after a read barrier, the group
// has lost its memory or its keys, and paying anything more could pay twice.
//
// And if the ledger's hash at an applied position is not the one that was applied, the ledger has lost
// its memory, and what was called confirmed may be undone.
type vetter struct {
	unknownSpends map[bitcoin.TxID]uint64 // seen in the mempool, and the barriers begun before
	replanned     bool                    // templates were planned since these were last looked up
	barriers      uint64                  // begun so far
	barrier       *barrier                // the one under way
	passed        *barrier                // the last one, until the feed has got as far as the order had then
	suspicious    time.Time               // since when some spend has been unknown without a break
	cleared       bool                    // some stream was vetted
	unreached     time.Time               // since when a stream has been wanted, and none has been of use
	behind        error                   // why not, if the node lags or is unfit
	unanswered    error                   // or else, if a call to it failed

	awaited  ledger.Point // an applied point that the feed has yet to pass
	compared uint64       // the last position that it did
	trailing time.Time    // since when the feed has stood still short of the applied position
	trailsAt uint64       // and where
	starved  int          // the streams that recheck has ended since one delivered an entry
	reason   string       // why the state is halted

	unexplained *Unexplained // if that is why
}

// Unexplained is a spend that the state after an epoch doesn't know, though it was on the ledger before.
type Unexplained struct {
	TxID  bitcoin.TxID
	Epoch uint64
}

type barrier struct {
	position uint64 // how far the feed was read when it began
	vets     bool   // it began after the present stream had listed the whole mempool
	applied  uint64 // the order's position when it passed
}

func (f *Follower) halt(reason string) {
	if f.state != halted {
		f.state, f.reason = halted, reason
		f.cfg.EndStream()
		f.close()
	}
}

// Halt halts the signer for a reason that the ledger doesn't show.
func (f *Follower) Halt(reason string) { f.halt(reason) }

// HaltOn halts the signer on a spend that the group has no record of.
func (f *Follower) HaltOn(id bitcoin.TxID) {
	if f.state != halted {
		f.unexplained = &Unexplained{id, f.cfg.Status().Vote.Epoch}
	}
	f.halt(fmt.Sprintf("the ledger holds transaction %s, which spends this treasury's coins, but the group has no "+
		"record of it: either the whole group was restored from a backup, or its keys were used elsewhere", id))
}

func (f *Follower) haltForked(err error) {
	f.halt(fmt.Sprintf("%v: it was reorganised or restored from a backup, or is not the group's, so confirmed payments may be undone", err))
}

// compare checks an entry that the signer read against what the order applied. Hashes are cumulative,
// so a check now and then covers all entries, also while the feed trails the order.
func (f *Follower) compare(read ledger.Entry, applied ledger.Point) {
	f.compared = read.Position
	for _, known := range [...]ledger.Point{f.awaited, applied} {
		if known.Position != read.Position {
			continue
		}
		if err := known.CheckAgainst(read, f.terms); err != nil {
			f.haltForked(err)
		}
	}
}

// recheck ends a stream that stands still short of what the order has applied from the peers' reports.
// Its ledger may have lost those entries, and the next stream starts after them, which shows that. If the ledger has
// them, the feed may be stuck. So every other stream starts one entry earlier, until one delivers.
func (f *Follower) recheck(now time.Time) {
	switch {
	case f.state < vetting || f.state == halted || f.point.Position >= f.cfg.Status().Position && f.starved == 0:
		f.trailing = time.Time{}
	case f.trailing.IsZero() || f.trailsAt != f.point.Position:
		f.trailing, f.trailsAt = now, f.point.Position
		f.cfg.Turn.Wake(now.Add(suspectAfter))
	case f.cfg.Turn.Reached(now, f.trailing.Add(suspectAfter)):
		f.cfg.EndStream()
		f.starved++
		f.close()
	}
}

// stuck reports whether the ledger answers, but withholds entries that it admits to having.
func (f *Follower) stuck() bool { return f.starved >= stuckAfter }

// Vet allows signing once no spend is unknown. It reports true if some stay so, and the caller must
// then run a read barrier, which ends in [Follower.BarrierEnded].
func (f *Follower) Vet(now time.Time) bool {
	f.judgeMempool()
	if len(f.entries)+len(f.unknownSpends) == 0 {
		f.suspicious = time.Time{}
		f.clear()
		return false
	}
	if f.suspicious.IsZero() {
		f.suspicious = now
	}
	patient := f.state == vetted
	if f.barrier != nil || f.passed != nil || f.state == halted || patient && !f.cfg.Turn.Reached(now, f.suspicious.Add(suspectAfter)) {
		return false
	}
	f.barriers++
	f.barrier = &barrier{position: f.point.Position, vets: f.state >= vetting}
	return true
}

func (f *Follower) clear() {
	if f.state == vetting {
		f.state, f.cleared, f.watched.stray = vetted, true, nil
	}
}

// BarrierPassed runs when the barrier has passed. It halts the signer if a spend from before is still unknown.
func (f *Follower) BarrierPassed(now time.Time) {
	f.suspicious = time.Time{}
	f.match(now)
	var unknown []bitcoin.TxID
	for _, e := range f.entries {
		if e.Position <= f.barrier.position {
			unknown = append(unknown, e.Spends...)
		}
	}
	if f.accountFor(unknown) && !f.rejectStrays(f.barrier.position) {
		f.passed, f.barrier.applied = f.barrier, f.cfg.Status().Position
		f.judgeMempool()
	}
}

// BarrierEnded is called last, whether or not the barrier has passed.
func (f *Follower) BarrierEnded() { f.barrier = nil }

// judgeMempool is BarrierPassed for the mempool. A spend in that may have been confirmed, and forgotten, in an entry that
// had yet to come in here when the barrier passed. Later entries don't matter, so the feed may always trail the order.
func (f *Follower) judgeMempool() {
	b := f.passed
	if b == nil || f.point.Position < b.applied {
		return
	}
	f.passed = nil
	var unknown []bitcoin.TxID
	for id, barriers := range f.unknownSpends {
		if barriers < f.barriers {
			unknown = append(unknown, id)
		}
	}
	if f.accountFor(unknown) && b.vets {
		f.clear()
	}
}

// accountFor reports whether the spends are all templates in flight, and otherwise halts the signer.
func (f *Follower) accountFor(spends []bitcoin.TxID) bool {
	spends = slices.DeleteFunc(spends, f.isTemplate)
	if len(spends) > 0 {
		f.HaltOn(slices.MinFunc(spends, func(a, b bitcoin.TxID) int { return bytes.Compare(a[:], b[:]) }))
	}
	return len(spends) == 0
}
