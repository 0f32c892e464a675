package replica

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
	suspicious    time.Time               // since when some spend has been unknown without a break
	cleared       bool                    // some stream was vetted
	unreached     spell                   // a stream is wanted, and none delivers

	awaited  ledger.Point // an applied point that the feed has yet to pass
	compared uint64       // the last position that it did
	trailing time.Time    // since when the feed has stood still short of the applied position
	trailsAt uint64       // and where
	reason   string       // why the state is halted
}

type barrier struct {
	position uint64 // how far the feed was read when it began
	vets     bool   // it began after the present stream had listed the whole mempool
}

func (f *follower) halt(reason string) {
	if f.state != halted {
		f.state, f.reason, f.out.EndStream = halted, reason, true
		f.close()
	}
}

func (f *follower) haltForked(err error) {
	f.halt(fmt.Sprintf("%v: it was restored from a backup, or is not the group's, so confirmed payments may be undone", err))
}

// compare checks an entry that the signer read against what the order applied. Hashes are cumulative,
// so a check now and then covers all entries, also while the feed trails the order.
func (f *follower) compare(read, applied ledger.Point) {
	f.compared = read.Position
	for _, known := range [...]ledger.Point{f.awaited, applied} {
		if known.Position == read.Position && known.CheckAgainst(read) != nil {
			f.haltForked(known.CheckAgainst(read))
		}
	}
}

// recheck ends a stream that stands still short of what the order has applied from the peers' reports.
// Its ledger may have lost those entries, and the next stream starts after them, which shows that.
func (f *follower) recheck(now time.Time) {
	switch {
	case f.state < vetting || f.state == halted || f.point.Position >= f.treasury.Position():
		f.trailing = time.Time{}
	case f.trailing.IsZero() || f.trailsAt != f.point.Position:
		f.trailing, f.trailsAt = now, f.point.Position
		f.wake(now.Add(suspectAfter))
	case f.reached(now, f.trailing.Add(suspectAfter)):
		f.out.EndStream = true
		f.close()
	}
}

// vet allows signing once no spend is unknown. It reports true if some stay so, and the caller must
// then run a read barrier: see judge.
func (f *follower) vet(now time.Time) bool {
	if len(f.entries)+len(f.unknownSpends) == 0 {
		f.suspicious = time.Time{}
		f.clear()
		return false
	}
	if f.suspicious.IsZero() {
		f.suspicious = now
	}
	if f.barrier != nil || f.state == halted || f.state == vetted && !f.reached(now, f.suspicious.Add(suspectAfter)) {
		return false
	}
	f.barriers++
	f.barrier = &barrier{f.point.Position, f.state >= vetting}
	return true
}

func (f *follower) clear() {
	if f.state == vetting {
		f.state, f.cleared = vetted, true
	}
}

// judge runs when the barrier has passed. It halts the signer if a spend from before is still unknown.
func (f *follower) judge(now time.Time) {
	f.suspicious = time.Time{}
	f.match(now)
	var unknown []bitcoin.TxID
	for _, e := range f.entries {
		if e.Position <= f.barrier.position {
			unknown = append(unknown, e.Spends...)
		}
	}
	// An unknown spend may have been confirmed, and forgotten, in an entry that has yet to come in here.
	caughtUp := f.point.Position >= f.treasury.Position()
	for id, barriers := range f.unknownSpends {
		if barriers < f.barriers && caughtUp {
			unknown = append(unknown, id)
		}
	}
	unknown = slices.DeleteFunc(unknown, func(id bitcoin.TxID) bool {
		_, known := f.treasury.TemplateByID(id)
		return known
	})
	if len(unknown) > 0 {
		first := slices.MinFunc(unknown, func(a, b bitcoin.TxID) int { return bytes.Compare(a[:], b[:]) })
		f.halt(fmt.Sprintf("the ledger holds transaction %s, which spends this treasury's coins, but the group has no "+
			"record of it: either the whole group was restored from a backup, or its keys were used elsewhere", first))
	} else if caughtUp && f.barrier.vets {
		f.clear()
	}
}
