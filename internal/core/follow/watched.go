package follow

import (
	"fmt"
	"slices"

	"quorate/internal/core/ledger"
)

// watched is the addresses that the plan knows. A report of a deposit to any other would put a coin in no pool.
//
// Such a deposit usually means that this signer lags: the ledger takes a range only from signers that have applied it.
// So its entry waits, as for an unknown spend.
type watched struct {
	extents []uint32 // by treasury: the first index that is not watched
	wallets int      // after the charter's
	read    int      // of the plan's ranges
	stray   error    // a deposit that was still unknown after a read barrier, until a stream is vetted
}

func (w *watched) has(d ledger.Deposit) bool {
	at := d.Place()
	if at.Wallet() > w.wallets {
		return false
	}
	return at.Treasury == 0 && at.IsHome() || int(at.Treasury) < len(w.extents) && at.Needs() < w.extents[at.Treasury]
}

// unwatched reports whether the plan lacks a deposit's address. It reads the plan's newer ranges only when it must.
func (f *Follower) unwatched(d ledger.Deposit) bool {
	w := &f.watched
	if w.has(d) {
		return false
	}
	// After an error the entry only waits. The signer meets a disk's error itself, and no stray is rejected while the plan is lent.
	ranges, _ := f.cfg.Ranges(w.read)
	for _, r := range ranges {
		if r.Wallet != "" {
			w.wallets++
		}
		if !r.Widens() {
			continue
		}
		w.extents = append(w.extents, make([]uint32, max(int(r.Treasury)+1-len(w.extents), 0))...)
		w.extents[r.Treasury] = r.Addresses + 1
	}
	w.read += len(ranges)
	return !w.has(d)
}

// rejectStrays ends the stream if an entry up to a position pays an unknown address, and reports whether it did.
// It halts nobody: no payment is in doubt, and operators who have lost a vote to a backup can cast it again.
func (f *Follower) rejectStrays(upTo uint64) bool {
	for _, e := range f.entries {
		i := slices.IndexFunc(e.Deposits, f.unwatched)
		if i < 0 || e.Position > upTo {
			continue
		}
		at, wallet := e.Deposits[i].Place(), ""
		if at.Wallet() > 0 {
			wallet = fmt.Sprintf(" in wallet %d", at.Wallet())
		}
		f.watched.stray = fmt.Errorf("the ledger shows a deposit to address %d of treasury %d%s, which the group's rules lack; "+
			"if the group was restored from a backup, repeat the lost votes", at.Child(), at.Treasury, wallet)
		f.forgetEntries()
		f.cfg.EndStream()
		f.close()
		return true
	}
	return false
}

// forgetEntries has the next stream bring those that are not yet reports again.
func (f *Follower) forgetEntries() {
	for _, e := range f.entries {
		f.events -= e.Events()
	}
	f.entries, f.point = nil, f.appliedPoint()
	if last := len(f.reports) - 1; last >= 0 {
		f.point = ledger.Point{Position: f.reports[last].Position, Hash: f.reports[last].Hash}
	}
}
