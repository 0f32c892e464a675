package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// Every coin at an address of the group is in exactly one place. These checks go from the ledger's side: a deposit that is in
// no entry is not yet deep, and each other is credited, screened or uncredited. [world.auditWallets] then finds each credited one
// spendable, in flight or written off.

// recordingPlan is the first that has a record of each uncredited payment, and pays no closed wallet.
const recordingPlan = 8

// knownAtVote is how things stood when the operators began to vote for a closing.
type knownAtVote struct {
	coins      map[bitcoin.Outpoint]bool // that the ledger had, and that were not uncredited
	watched    map[string]bitcoin.Place  // by script
	writtenOff bitcoin.Amount
	plan       int
}

// unfed returns the deposits that are not yet deep.
func (c *chain) unfed() (all []fedDeposit) {
	for _, coin := range c.deposits {
		all = append(all, fedDeposit{Coin: coin})
	}
	for _, d := range c.due {
		all = append(all, fedDeposit{Coin: d.Coins[0], at: d.Place()})
	}
	return all
}

// incoming carries a signer's question for what is on its way to some wallets, and its answer.
func (c *chain) incoming(p *process, q replica.IncomingQuestion) {
	c.w.after(c.delay(), func() {
		answer, err := ledger.Incoming{Position: uint64(len(c.feedOf(p)))}, error(nil)
		for _, d := range slices.Concat(c.fedDeposits(), c.unfed()) {
			if d.at.Wallet() < q.Below && (d.position == 0 || d.position > answer.Position) {
				answer.Amount += d.Amount
			}
		}
		if c.outages > 0 || c.flaky && c.w.oneIn(3) {
			err = errLedger
		}
		p.after(c.delay(), func(now time.Time) { p.replica.LedgerIncoming(now, q, answer, err) })
	})
}

func (w *world) noteKnown(version uint64) {
	if _, noted := w.closures.known[version]; noted {
		return
	}
	known := knownAtVote{coins: map[bitcoin.Outpoint]bool{}, watched: maps.Clone(w.ledger.watched)}
	known.watched[string(w.ledger.script())] = bitcoin.Place{}
	for _, d := range slices.Concat(w.ledger.fedDeposits(), w.ledger.unfed()) {
		known.coins[d.Outpoint] = d.at.Wallet() >= w.group.Committee.Open()
	}
	for _, p := range w.honestPlans() {
		t := p.replica.Treasury()
		known.writtenOff, known.plan = max(known.writtenOff, t.Overview().Closed.WrittenOff.Amount), max(known.plan, t.Version())
	}
	w.closures.known[version] = known
}

// noteStillOpen follows an honest signer's epoch.
func (w *world) noteStillOpen(n *node) {
	if w.closures.stillOpen == nil || n.process.replica == nil || n.faulty() {
		return
	}
	before := []treasury.ClosureWait{treasury.AwaitsSurvey, treasury.AwaitsSweep, treasury.AwaitsPayment, treasury.AwaitsIncoming}
	if t := n.process.replica.Treasury(); t != nil && slices.Contains(before, t.Overview().Closed.Awaits) {
		vote := t.Closing().Amended - 1
		w.closures.stillOpen[vote] = max(w.closures.stillOpen[vote], t.Position())
	} else if w.closesWallets() && awaitsFrozen(t) && t.Closing().Amended > w.closures.attended {
		w.attendToFrozen(t.Closing())
	}
}

// checkGivenUp takes the last state of an era that closes wallets. It has given up no more than its vote names of what was known by then.
func (w *world) checkGivenUp(below int, plan *treasury.Treasury) {
	vote := plan.Closing().Amended - 1
	known, total := w.closures.known[vote], plan.Overview().Closed.WrittenOff.Amount
	before := max(known.writtenOff, w.closures.lastTotal) // the vote may have begun during the previous closing
	w.closures.lastTotal = total
	if w.closures.unrecorded = w.closures.unrecorded || known.plan < recordingPlan; known.plan < recordingPlan || w.check.restored {
		return
	}
	for script, at := range known.watched {
		if at.Wallet() < below && at.Wallet() >= w.group.Committee.Previous().Open() {
			w.closures.barred[script] = at
		}
	}
	sum := total - before
	for _, d := range slices.Concat(w.uncredited(), w.ledger.unfed()) {
		if known.coins[d.Outpoint] && d.at.Wallet() < below && d.at.Wallet() >= w.group.Committee.Previous().Open() {
			sum += d.Amount
		}
	}
	if allowed := w.closures.allowed[vote]; sum > allowed {
		w.fail("closures: the wallets below %d close on %d that the ledger had before the vote, which names %d", below, sum, allowed)
	}
}

// checkPaysOpen takes a template that the ledger accepts.
func (c *chain) checkPaysOpen(t *bitcoin.Template) {
	for _, out := range t.Outputs {
		if at, barred := c.w.closures.barred[string(out.Script)]; barred {
			c.w.fail("closures: %v pays %+v, in the closed wallet %d", t.ID(), at, at.Wallet())
		}
	}
}

// auditBars finds each address of a closed wallet barred, even one that a vote added after the closing, and none of a wallet that stays open.
func (w *world) auditBars(p *process) {
	t := p.replica.Treasury()
	for script, at := range w.ledger.watched {
		barred, known, err := t.Bars([]byte(script))
		must(err)
		closed := at.Wallet() < w.group.Committee.Open()
		if closed && !barred && (known || t.Version() >= recordingPlan) || barred && at.Wallet() >= w.closures.highest {
			w.fail("places: %v has the address %+v as barred: %v, and its wallet is closed: %v", p.node, at, barred, closed)
		}
		if _, atVote := w.closures.barred[script]; closed && barred && !atVote && w.growsLate() {
			w.count("closures: added address barred")
		}
	}
}

// heldByClosure reports whether a request pays a wallet that the operators have voted to close, and every signer holds it for that.
func (w *world) heldByClosure(r *withdrawal, signers []*process) bool {
	if r.chosen == nil || w.closures.highest == 0 {
		return false
	}
	at, own := w.ledger.watched[string(r.chosen.script)]
	return own && at.Wallet() < w.closures.highest && !slices.ContainsFunc(signers, func(p *process) bool {
		t := p.replica.Treasury()
		if t == nil {
			return true
		}
		closing := t.Closing().Replaces != nil && at.Wallet() < t.Closing().Replaces.Closes.Below
		var record request.Record
		p.peek(func() { record, _ = t.Lookup(r.requester, r.id) }) // a bad page excuses nothing
		return !strings.HasPrefix(record.Waiting, treasury.HeldPrefix) || !closing && at.Wallet() >= w.group.Committee.Open()
	})
}

// placesOf returns what a plan has made of each deposit that it lists.
func placesOf(t *treasury.Treasury) (places map[bitcoin.Outpoint][]string, unrecorded bool, err error) {
	places = map[bitcoin.Outpoint][]string{}
	for setAside, name := range map[bool]string{false: "uncredited", true: "set aside"} {
		for page := (treasury.UncreditedPage{More: true}); page.More && err == nil; unrecorded = page.Unrecorded {
			page, err = t.Uncredited(setAside, page.Next, 100)
			for _, u := range page.List {
				places[u.Outpoint] = append(places[u.Outpoint], name)
			}
		}
		if err != nil {
			return nil, false, err
		}
	}
	for number := range t.Treasuries() {
		if err := addPlacesIn(t, number, places); err != nil {
			return nil, false, err
		}
	}
	return places, unrecorded, nil
}

func addPlacesIn(t *treasury.Treasury, number uint32, places map[bitcoin.Outpoint][]string) error {
	a, err := t.Account(number)
	for after, more := uint64(0), true; more && err == nil; {
		var page []treasury.Deposit
		page, more, err = a.Deposits(after, 1000)
		for _, d := range page {
			after, places[d.Outpoint] = after+1, append(places[d.Outpoint], "credited")
		}
	}
	for after := uint64(0); err == nil && after < a.Summary().Screened; {
		var page []treasury.Screened
		page, err = a.Screened(after, a.Summary().Screened)
		for _, s := range page {
			if after++; s.Fate != treasury.Released {
				places[s.Outpoint] = append(places[s.Outpoint], "screened")
			}
		}
	}
	return err
}

// creditedUnlisted returns how many deposits a plan counts, and doesn't list. Those are its first, from under plans 1 to 4.
func creditedUnlisted(t *treasury.Treasury, places map[bitcoin.Outpoint][]string) uint64 {
	count := t.Overview().Totals.Deposits
	for _, in := range places {
		if slices.Contains(in, "credited") {
			count--
		}
	}
	return count
}

// auditPlaces finds each deposit of the feed in exactly one of a signer's lists, and none of the group's own payments among the uncredited.
func (w *world) auditPlaces(p *process) {
	if len(w.closures.allowed) == 0 {
		return
	}
	w.auditBars(p)
	places, unrecorded, err := placesOf(p.replica.Treasury())
	if isAbsent(err) { // old deposits are in the archive
		return
	}
	must(err)
	w.count("closures: places audited")
	late, unlisted := map[bitcoin.Outpoint]bool{}, creditedUnlisted(p.replica.Treasury(), places)
	for _, d := range w.uncredited() {
		late[d.Outpoint] = true
	}
	for _, d := range w.ledger.fedDeposits() {
		in := places[d.Outpoint]
		delete(places, d.Outpoint)
		_, barred := w.closures.barred[string(w.ledger.scriptAt(d.at))]
		switch {
		case d.position <= w.group.Charter.Opening.Position:
		case len(in) == 0 && late[d.Outpoint] && unrecorded && w.closures.unrecorded:
		case len(in) == 0 && !late[d.Outpoint] && w.upgrades() && unlisted > 0:
			unlisted--
		case len(in) != 1 || late[d.Outpoint] != (in[0] == "uncredited"):
			w.fail("places: %v has the deposit %s to %+v as %q; it came after its wallet's closing point: %v", p.node, d.Text(), d.at, in, late[d.Outpoint])
		case late[d.Outpoint] && w.ledger.seen[d.TxID] && barred:
			w.fail("places: %v has not credited %s, which the group itself has paid", p.node, d.Text())
		}
	}
	if len(places) > 0 {
		w.fail("places: %v lists deposits that the ledger lacks: %v", p.node, places)
	}
}
