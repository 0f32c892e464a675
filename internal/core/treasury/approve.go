package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// An epoch's time may be that of before an idle spell, and liars could then complete a change whose other
// approvals have long expired. So a change that has its approvals is only due. It takes effect
// once that epoch is committed, if they still count by the clocks of the votes. A pause doesn't wait.
//
// Each treasury has its own book of approvals and its own version, and so has the whole group. A pause reaches
// further than its own book: see pause.go.

// takeApprovals counts a block's approvals.
func (t *Treasury) takeApprovals(approvals []*charter.Approval, out *Outcome) {
	g := t.group()
	for _, approval := range approvals {
		if !g.has(endsEras) && approval.Change.Treasury == charter.Group || !g.has(depositsScreened) && approval.Change.Sealed() { // plan 6 wakes the treasury that an envelope names
			approval = &charter.Approval{Member: approval.Member, Change: approval.Change.Envelope(), Expires: approval.Expires}
		}
		change := approval.Change
		if !t.has(change.Treasury) || g.isAbility(approval) {
			continue
		}
		book, a := t.bookOf(change.Treasury, t.wake)
		switch {
		case t.objection(change, a) != nil, t.ignoresPause(change, book), t.ignoresAssign(change, book), !book.Approve(approval, g.market.now):
		case change.Action == charter.Pause:
			t.enact(change, out)
		case book.MakeDue(change, g.epoch, g.latest()):
			g.note(noteDue)
		}
	}
}

// has reports whether a number is that of a treasury, or stands for the whole group.
func (t *Treasury) has(n uint32) bool { return n == charter.Group || n < t.Treasuries() }

// bookOf returns the rules of the whole group and no account, or else those of the account that get returns.
func (t *Treasury) bookOf(n uint32, get func(uint32) *account) (*rules.Book, *account) {
	if n == charter.Group {
		return t.group().roster.rules.Get(), nil
	}
	a := get(n)
	return &a.rules, a
}

// objection returns why the group can't take a change, which its own book can't know. Other books may change
// while it is due, so it is asked again then.
func (t *Treasury) objection(change charter.Change, a *account) *request.Error {
	if why := t.objectionToScreening(change, a); why != nil {
		return why
	}
	if change.Action.OfOldWallets() { // nothing has checked what its envelope holds
		if err := t.charter.CheckChange(change); err != nil {
			return request.Errorf(request.CodeInvalidApproval, "change", "%.200v", err)
		}
	}
	if change.Action == charter.Close && t.group().roster.unmended > 0 {
		return request.Errorf(request.CodeInvalidApproval, "change", "the group is still ending its retired treasuries' requests, after its upgrade; vote again shortly")
	}
	if (change.Action == charter.Close || change.Action == charter.Sweep) && (a == nil || t.Treasuries() > 1) {
		return t.objectionToEnd(change)
	}
	switch change.Action {
	case charter.Create:
		return t.objectionToCreate(change.Creates)
	case charter.Amend, charter.Repeal:
		return t.objectionToAmend(change)
	case charter.Move:
		return t.objectionToMove(change.Moves)
	case charter.Assign: // the group's close doesn't void one that is due
		if a.roster.closed() {
			return request.Errorf(request.CodeInvalidApproval, "change", "the group has closed, so its handover is final")
		}
	case charter.SetPolicy:
		if t.group().since(6) && !change.Informed && change.Policy.LooksOlderThan(a.rules.Policy()) {
			return request.Errorf(request.CodeInvalidApproval, "change",
				"this policy removes settings that an earlier release's program doesn't show; propose it again with the signers' release")
		}
		if !a.bearsPricesUnder(change.Policy) {
			return request.Errorf(request.CodeInvalidApproval, "change",
				"deposit addresses make each input dearer, and the funds would no longer cover the waiting requests; vote again once they are paid")
		}
		return t.objectionToWatch(int64(change.Policy.Addresses) - int64(a.rules.Policy().Addresses))
	case charter.Sweep, charter.Retire:
		switch script, err := bitcoin.ParseAddress(t.charter.Network, change.Successor); {
		case err != nil || a.wallet.Owns(script):
			return request.Errorf(request.CodeInvalidApproval, "change", "a treasury can't be swept to its own address")
		case t.group().has(closedAreBarred) && a.bars(script):
			return request.Errorf(request.CodeInvalidApproval, "change", "that address is in a wallet that is closed or about to be, so the funds would be lost")
		case t.group().since(6) && a.rules.Unrelayed(script):
			return request.Errorf(request.CodeInvalidApproval, "change",
				"that kind of address has no meaning on Bitcoin yet: the funds would be stuck, or free for any miner to take")
		}
	}
	return nil
}

// enactDue follows the epoch's votes.
func (t *Treasury) enactDue(book *rules.Book, out *Outcome) {
	g := t.group()
	if book.DueSince() == 0 || book.DueSince() > g.committed().Epoch {
		return
	}
	change, carried := book.TakeDue(g.latest())
	if !carried {
		return
	}
	stated := change
	if !g.since(6) {
		stated.Releases = change.StoredReleases()
	}
	// Were the approvals of a change that fails left, replays of them would keep other changes from being due.
	if _, a := t.bookOf(change.Treasury, t.wake); t.objection(change, a) != nil || a != nil && a.understates(stated) {
		t.recordChange(book, change, true, out)
		book.VoidApprovals()
		g.note(noteVoided)
		out.amend(change.Treasury)
		return
	}
	t.enact(change, out)
}

func (t *Treasury) enact(change charter.Change, out *Outcome) {
	digest := change.Digest()
	t.group().noteBytes(noteChange, digest[:])
	out.amend(change.Treasury)
	book, a := t.bookOf(change.Treasury, t.wake)
	if m := t.recordChange(book, change, false, out); change.Action == charter.Pause && t.group().since(6) {
		t.spreadPause(m)
	}
	if a != nil {
		if change.Action == charter.SetPolicy {
			t.recordRemoved(book, change)
			t.keepFirstPolicy(a.number, book)
		}
		watched := book.Policy().Addresses
		if a.enact(change); book.Policy().Addresses > watched {
			t.watch(a.number, watched, book.Policy().Addresses)
		}
		return
	}
	switch book.Enact(change); change.Action {
	case charter.Create:
		t.create(change.Creates, out)
	case charter.Amend:
		t.setClosing(Closing{Voted: true, Amended: book.Version(), Replaces: change.Replaces})
		t.group().beginWriteOff(change.Replaces)
	case charter.Repeal:
		t.setClosing(Closing{Amended: t.Closing().Amended})
	case charter.Move:
		t.group().setMoveBudget(change.Moves)
	case charter.Close, charter.Sweep:
		t.beginEnding(change.Heir)
	default: // a pause or a resume concerns every treasury whose requests wait, and each is listed or has a timer
		t.wakeFrom(soon, charter.MaxTreasuries)
		t.wakeFrom(later, charter.MaxTreasuries)
		for n := range t.group().roster.timers.running.Numbers() {
			t.wake(uint32(n))
		}
		for _, a := range t.awake {
			if a.holdUnlisted(); (a.roster.closed() || a.agreed.since(6)) && !a.paused() {
				a.followChange(charter.Resume)
			}
		}
	}
}

func (a *account) enact(change charter.Change) {
	action := change.Action
	if action == charter.Retire && !a.rules.Closed() {
		action = charter.Close
	}
	a.watchingLimit(func() {
		a.rules.Enact(change)
		a.wallet = a.walletUnder(a.rules.Policy())
		a.useRate(a.rate)
	})
	if change.Successor != "" {
		a.forgetArrival()
		a.forgetRounds()
	}
	if action == charter.Cancel {
		a.cancelSelected(change)
		a.keepBequestCurrent()
	}
	if action == charter.SendBack {
		a.sendBack(change.Returns)
		a.keepBequestCurrent()
	}
	if action == charter.Assign {
		a.assign(*change.Assigns)
	}
	a.followChange(action)
}

func (out *Outcome) amend(n uint32) {
	if n != charter.Group {
		out.Amended = append(out.Amended, n)
	}
}

// paused reports whether the treasury or its whole group is.
func (a *account) paused() bool { return a.rules.Paused() || a.roster.rules.Peek().Paused() }

// ChangeIsDue reports whether any change has its approvals, and awaits only the signers' votes.
func (t *Treasury) ChangeIsDue() bool {
	r := &t.group().roster
	return r.sums.due > 0 || r.rules.Peek().DueSince() != 0
}

// Wants reports whether ordering an approval could change anything. It could not if the approval is for an earlier
// version or an unknown treasury, has expired, is pointless, meets an objection or is counted already.
// Nobody may have a [Caution] or an ability ordered: only its own signer decides when it holds.
func (t *Treasury) Wants(approval *charter.Approval) bool {
	if !t.has(approval.Change.Treasury) || approval.Change == Caution || t.group().isAbility(approval) {
		return false
	}
	defer paged.Catch(&t.failed)
	book, a := t.bookOf(approval.Change.Treasury, t.peek)
	if approval.Change.Version > book.Version() {
		return true
	}
	ignored := t.ignoresPause(approval.Change, book) || t.ignoresAssign(approval.Change, book)
	return t.objection(approval.Change, a) == nil && !ignored && book.Wants(approval, t.group().market.now)
}

// Objection returns why the group would ignore every approval of a change that has passed
// [charter.Charter.CheckChange], as a [request.Error], or else nil or the disk's error.
func (t *Treasury) Objection(change charter.Change) (err error) {
	if !t.has(change.Treasury) {
		return request.ErrUnknownTreasury
	}
	defer paged.Catch(&err)
	_, a := t.bookOf(change.Treasury, t.peek)
	if why := t.objection(change, a); why != nil {
		return why
	}
	if change.Action == charter.SetPolicy { // the book itself ignores it
		if err := change.Policy.CheckGrowth(a.rules.Policy()); err != nil {
			return request.Errorf(request.CodeInvalidApproval, "change", "%v", err)
		}
	}
	return nil
}
