package plan

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// Final is the state that these plans leave to the next, with the head page taken apart.
type Final struct {
	// Store has all the other pages, in format 3. Some have yet to be flushed.
	Store *paged.Store

	Epoch, Requests, Events uint64
	Totals                  Totals

	Heard, Votes []uint64 // by member, like the next two
	Clocks       []int64
	Rates        []bitcoin.Amount
	Now          int64
	Advice, Rate bitcoin.Amount
	Marks        []Mark // from the commit point on

	Position                  uint64
	LedgerHash, Confirmations [32]byte

	Lines      []FinalLine
	Overtaken  bitcoin.Amount
	Outlimited bool

	// Flights has each page of templates of which some are unconfirmed, by its key.
	Flights map[paged.Key][]FinalTemplate

	// These are as the head page has them.
	Stored struct{ Rules, Pool, Flights, Doubts, Timer []byte }
}

// FinalTemplate is a template in [Final].
type FinalTemplate struct {
	*bitcoin.Template
	Kind     byte
	Requests []uint64 // by vout
}

// FinalLine is a queue of requests that have no template.
type FinalLine struct {
	Mark      byte   // what their records say, and the part that has its pages
	Queue     []byte // from [paged.Queue.Save]
	Requests  []uint64
	Amounts   []bitcoin.Amount
	Stuck     uint64
	Revocable bool // they are held, and may yet be released
}

// End adopts plan 4 without an epoch, and forgets the reports that have not taken effect. It writes nothing,
// and the treasury is of no further use. It must run under [paged.Catch].
func (t *Treasury) End() *Final {
	t.gate.agreed = Version
	t.adoptRules()
	for position := range t.feed.tallies {
		t.feed.changed[position] = true
		t.store.Delete(entryKey(position))
	}
	clear(t.feed.tallies)
	waiting := t.finalLines()
	t.save()
	m := &t.market
	f := &Final{
		Store: t.store, Epoch: t.epoch, Requests: t.records.count, Events: t.events.count, Totals: t.totals,
		Heard: t.gate.heard, Votes: t.chain.votes, Clocks: m.clocks, Rates: m.rates, Now: m.now, Advice: m.advice, Rate: m.rate,
		Position: t.feed.position, LedgerHash: t.feed.hash, Confirmations: t.feed.confirmations,
		Lines: waiting, Overtaken: t.backlog.overtaken, Outlimited: t.backlog.outlimited, Flights: t.finalFlights(),
	}
	for _, m := range t.chain.marks {
		f.Marks = append(f.Marks, m.Mark)
	}
	f.Stored.Rules, f.Stored.Pool = t.rules.Save(nil), t.pool.Save(nil)
	f.Stored.Flights, f.Stored.Doubts = t.saveFlights(nil), t.doubts.save(t.store, nil)
	f.Stored.Timer = t.backlog.timer.append(nil, t.charter.Size())
	return f
}

func (t *Treasury) finalFlights() map[paged.Key][]FinalTemplate {
	pages := map[paged.Key][]FinalTemplate{}
	for _, p := range t.flights.pages {
		page := make([]FinalTemplate, min(t.flights.next-p.first, flightsInPage))
		for i := range page {
			f := &p.flights[i]
			page[i] = FinalTemplate{Template: &f.Template, Kind: byte(f.kind)}
			for _, paid := range f.payees {
				page[i].Requests = append(page[i].Requests, paid.request)
			}
		}
		pages[templatesKey(p.first)] = page
	}
	return pages
}

// finalLines divides the held requests into those that are given up, and those that are not.
func (t *Treasury) finalLines() (list []FinalLine) {
	revocable := paged.NewQueue(t.store, heldKey, &numberFormat)
	givenUp := t.held.queue
	t.held = newHeld(t.store)
	t.store.Delete(heldKey)
	for range givenUp.Len() {
		if r := t.records.get(givenUp.Pop()); t.holds(&r) == request.CodeClosed {
			givenUp.Push(r.number)
		} else {
			t.records.setLine(&r, lineRevocable)
			revocable.Push(r.number)
		}
	}
	add := func(l line, q *paged.Queue[uint64], stuck uint64) {
		final := FinalLine{Mark: byte(l), Queue: q.Save(nil), Requests: slices.Collect(q.All()), Stuck: stuck, Revocable: l == lineRevocable}
		for _, number := range final.Requests {
			final.Amounts = append(final.Amounts, t.records.get(number).amount)
		}
		if q.Used() {
			list = append(list, final)
		}
	}
	for l := range lines {
		add(l, &t.backlog.lines[l], t.backlog.stuck[l])
	}
	add(lineHeld, &givenUp, 0)
	add(lineRevocable, &revocable, 0)
	return list
}
