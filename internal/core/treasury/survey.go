package treasury

import (
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// Before wallets close, a *survey* makes sure that the group itself sends nothing more there. It goes through the stages
// below, a bounded step in each epoch. A group that has closed wallets under an earlier plan only has their addresses listed.
//
// A later vote can add treasuries and deposit addresses. An outdated back end gives those out in a closed wallet, so they are listed too.

// A surveyStage is stored.
type surveyStage int

const (
	surveyDone       surveyStage = iota
	listingAddresses             // it ends by barring their wallets: see barred.go
	checkingSweeps               // it stops at a treasury whose sweep is barred, until a vote names another address
	checkingFlights              // it stops at an earlier template that pays a barred address, until that is confirmed
)

// One epoch derives about so many addresses, wakes so many treasuries, or reads so many templates.
const surveyAddresses, surveyTreasuries, surveyTemplates = 2048, 256, 4096

// survey is zero, and has no page, until a group under [closedAreBarred] has wallets that are closed or closing.
type survey struct {
	below int    // it is of the wallets below this one
	vote  uint64 // the [Closing.Amended] that closes them, or 0 if they were closed when it began

	stage   surveyStage
	stopped bool // the stage waits for something

	treasury, index uint32 // the next that the stage looks at
	flights         Span   // the templates that are left to check

	entries addressLists
	added   Span // the pages of the runs of addresses that votes have added since, and that are yet to be listed

	barred   int    // the wallets below this one are
	barredAt uint64 // the last epoch that moved the bar
	passed   bool   // the closing point: see close_wallet.go
}

func (v *survey) busy() bool { return v.stage != surveyDone && !v.stopped || v.owesAdded() }

func (v *survey) owesAdded() bool { return v.added.From < v.added.To }

// awaits says why a closing has not reached its closing point.
func (v *survey) awaits() ClosureWait {
	switch {
	case v.stage == surveyDone:
		return AwaitsIncoming
	case !v.stopped:
		return AwaitsSurvey
	case v.stage == checkingSweeps:
		return AwaitsSweep
	}
	return AwaitsPayment
}

// surveyed reports whether the survey for the present vote is complete.
func (g *group) surveyed(c Closing) bool {
	return g.wallets.survey.vote == c.Amended && g.wallets.survey.stage == surveyDone
}

// surveyOn takes the next step. It comes after an epoch's votes and deposits, and before its accounts are prepared.
func (t *Treasury) surveyOn() {
	g := t.group()
	if !g.has(closedAreBarred) {
		return
	}
	v, closing := &g.wallets.survey, g.closing.closingBelow()
	if v.below != max(g.wallets.open, closing) || closing > 0 && v.vote != g.closing.Amended {
		t.beginSurvey()
	}
	if v.stage == listingAddresses && t.listSome() {
		t.barBelow(v.below)
		v.stage, v.treasury, v.flights = checkingSweeps, 0, Span{0, g.flights.next}
	}
	if v.stage != listingAddresses && v.owesAdded() {
		g.listAdded()
		t.barBelow(v.barred)
	}
	if v.stage > listingAddresses && closing == 0 {
		v.stage = surveyDone
	}
	if v.stage == checkingSweeps && t.checkSomeSweeps() {
		v.stage = checkingFlights
	}
	if v.stage == checkingFlights && t.checkSomeFlights() {
		v.stage = surveyDone
	}
}

// beginSurvey follows a vote to close, its repeal, or the start of the plan that has surveys.
func (t *Treasury) beginSurvey() {
	g := t.group()
	v, kept := &g.wallets.survey, min(g.wallets.survey.barred, g.wallets.open)
	*v = survey{below: max(g.wallets.open, g.closing.closingBelow()), entries: v.entries, added: v.added}
	if kept < v.below {
		v.stage = listingAddresses
	}
	t.barBelow(kept)
	if c := g.closing; c.closingBelow() > 0 {
		v.vote, c.ready = c.Amended, 0 // a word from before the survey says nothing of what that waits for
		t.setClosing(c)
	}
}

// listSome reports whether the wallets' lists are complete.
func (t *Treasury) listSome() bool {
	g := t.group()
	if g.committee.Deriver() == nil { // each wallet has one address, which is the treasury's own home
		return true
	}
	v := &g.wallets.survey
	var places []bitcoin.Place
	for end := min(v.treasury+surveyTreasuries, g.roster.count); v.treasury < end && len(places) < surveyAddresses; {
		run := addressRun{v.treasury, v.index, t.wake(v.treasury).rules.Policy().Addresses}
		places = run.take(places, v.barred, v.below)
		if v.index = run.next; run.done() {
			v.treasury, v.index = v.treasury+1, 0
		}
	}
	g.listAddresses(places)
	return v.treasury == g.roster.count
}

// An addressRun is some of a treasury's indexes, up to and including the last.
type addressRun struct{ treasury, next, last uint32 }

func (r *addressRun) done() bool { return r.next > r.last }

// take appends the run's next places in the wallets from one number and below another, until an epoch has its share.
func (r *addressRun) take(places []bitcoin.Place, from, below int) []bitcoin.Place {
	for ; !r.done() && len(places) < surveyAddresses; r.next++ {
		for wallet := from; wallet < below; wallet++ {
			places = append(places, bitcoin.Place{Treasury: r.treasury, Index: r.next}.In(wallet))
			if r.treasury == 0 && r.next == 1 {
				places = append(places, bitcoin.Place{Index: bitcoin.ChildZero}.In(wallet))
			}
		}
	}
	return places
}

func addedKey(n uint64) paged.Key { return paged.Key{Space: spaceRoster, Part: partAddedRuns, Page: n} }

func (r *addressRun) save(s *paged.Store, n uint64) {
	s.Set(addedKey(n), appendNumbers(nil, uint64(r.treasury), uint64(r.next), uint64(r.last)))
}

// noteAdded follows a vote that adds addresses.
func (v *survey) noteAdded(s *paged.Store, run addressRun) {
	if v.below > 0 {
		run.save(s, v.added.To)
		v.added.To++
	}
}

// listAdded enters some of those in the lists of the wallets that are barred.
func (g *group) listAdded() {
	v, s := &g.wallets.survey, g.records.store
	var places []bitcoin.Place
	for turn := 0; turn < surveyAddresses && v.owesAdded() && len(places) < surveyAddresses; turn++ {
		var run addressRun
		s.Read(addedKey(v.added.From), func(r *codec.Reader) {
			run = addressRun{uint32(r.Int(charter.MaxTreasuries)), uint32(r.Int(charter.MaxAddresses)), uint32(r.Int(charter.MaxAddresses))}
		})
		if v.barred > 0 { // or the closing was repealed
			places = run.take(places, 0, v.barred)
		}
		if v.barred > 0 && !run.done() {
			run.save(s, v.added.From)
			break
		}
		s.Delete(addedKey(v.added.From))
		v.added.From++
	}
	g.listAddresses(places)
}

// checkSomeSweeps reports whether no treasury sweeps to a barred address. No later vote can name one.
func (t *Treasury) checkSomeSweeps() bool {
	v := &t.group().wallets.survey
	for end := min(v.treasury+surveyTreasuries, t.Treasuries()); v.treasury < end; v.treasury++ {
		a := t.wake(v.treasury)
		_, script := a.rules.Successor()
		if v.stopped = a.bars(script) && !a.wallet.Owns(script); v.stopped { // no sweep goes to its own home anyway
			return false
		}
	}
	return v.treasury == t.Treasuries()
}

// checkSomeFlights reports whether no template in flight pays a barred address, other than its treasury's own home.
// The wallets' holdings count that.
func (t *Treasury) checkSomeFlights() bool {
	g := t.group()
	v, work := &g.wallets.survey, surveyTemplates
	v.stopped = false
	for n, f := range g.flights.unconfirmed(v.flights) {
		v.flights.From = n
		if work--; work < 0 {
			return false
		}
		for _, o := range f.Outputs {
			if v.lists(g.records.store, o.Script) && !t.wake(f.Treasury).wallet.Owns(o.Script) {
				v.stopped = true
				return false
			}
		}
	}
	return true
}

var surveyKey = paged.Key{Space: spaceRoster, Part: partSurvey}

func (v *survey) save(s *paged.Store) {
	if *v == (survey{}) {
		return
	}
	page := appendNumbers(nil, uint64(v.below), v.vote, uint64(v.stage), uint64(v.treasury), uint64(v.index), v.added.From, v.added.To)
	for _, entries := range v.entries {
		page = appendNumbers(page, uint64(entries))
	}
	page = appendNumbers(page, v.flights.From, v.flights.To, uint64(v.barred), v.barredAt)
	s.Set(surveyKey, codec.AppendBool(codec.AppendBool(page, v.stopped), v.passed))
}

func (v *survey) load(s *paged.Store) {
	s.ReadIfAny(surveyKey, func(r *codec.Reader) {
		v.below, v.vote, v.stage = r.Int(bitcoin.MaxWallets-1), r.Uvarint(), surveyStage(r.Int(int(checkingFlights)))
		v.treasury, v.index, v.added = uint32(r.Int(charter.MaxTreasuries)), uint32(r.Int(math.MaxUint32)), Span{r.Uvarint(), r.Uvarint()}
		for wallet := range v.entries {
			v.entries[wallet] = uint32(r.Int(math.MaxUint32))
		}
		v.flights, v.barred, v.barredAt = Span{r.Uvarint(), r.Uvarint()}, r.Int(v.below), r.Uvarint()
		v.stopped, v.passed = r.Bool(), r.Bool()
	})
}
