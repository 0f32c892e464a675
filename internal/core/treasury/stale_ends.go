package treasury

// A line's end gets a page of its own if it is too large for the account's. Plans before 7 left that page behind when the
// line emptied. Plan 7 removes it only if the signer remembers it, which a restart forgets, so signers could come to
// store different pages.
//
// Invariant: once plan 8 has woken an account, a line's end has a page exactly if its queue knows of one.
//
// Signers save at times of their own, so one saves an account under the plan that woke it, and another under a later one.
// A save must therefore go by the plan of the account's last wake, and never by the one that is running.

// firstLongNumber is the first request number that takes five bytes. Only ends with such numbers need a page.
const firstLongNumber = 1 << 28

// followPlan is a step of a wake. Its deletions change nothing after the first, so it needn't store that they were made.
func (a *account) followPlan() {
	mayBeStale := a.charter.PlanVersion < int(emptyLinesLeaveNoPage) && a.records.count >= firstLongNumber
	if mayBeStale && a.agreed.has(staleEndsGo) && a.wokenUnder < int(staleEndsGo) {
		a.backlog.dropStaleEnds()
	}
	a.wokenUnder = a.agreed.gate.version
}

// dropsEnds reports whether a save removes the ends of emptied lines. Plan 7 does that for any account.
func (a *account) dropsEnds() bool {
	return a.wokenUnder >= int(emptyLinesLeaveNoPage) || a.agreed.has(emptyLinesLeaveNoPage) && !a.agreed.has(staleEndsGo)
}

// dropEnds removes the pages in which earlier saves have put the ends of lines that are now empty.
func (ls *lines) dropEnds() {
	for _, box := range ls.opened {
		if box != nil && box.Peek().Len() == 0 {
			box.Get().DropEnd()
		}
	}
}

// dropStaleEnds removes each page for a line's end that its queue doesn't know of.
func (ls *lines) dropStaleEnds() {
	for why, box := range ls.opened {
		if box == nil {
			new(ls.newQueue(reason(why))).DropStaleEnd()
		} else {
			box.Peek().DropStaleEnd()
		}
	}
}
