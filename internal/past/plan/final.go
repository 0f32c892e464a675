package plan

import (
	"quorate/internal/base/bitcoin"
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

	Overtaken  bitcoin.Amount
	Outlimited bool

	// Flights has each page of templates of which some are unconfirmed, by its key.
	Flights map[paged.Key][]FinalTemplate

	// These are as the head page has them.
	Stored struct{ Rules, Backlog, Pool, Flights, Doubts, Timer []byte }
}

// FinalTemplate is a template in [Final].
type FinalTemplate struct {
	*bitcoin.Template
	Kind     byte
	Requests []uint64 // by vout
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
	t.save()
	m := &t.market
	f := &Final{
		Store: t.store, Epoch: t.epoch, Requests: t.records.count, Events: t.events.count, Totals: t.totals,
		Heard: t.gate.heard, Votes: t.chain.votes, Clocks: m.clocks, Rates: m.rates, Now: m.now, Advice: m.advice, Rate: m.rate,
		Position: t.feed.position, LedgerHash: t.feed.hash, Confirmations: t.feed.confirmations,
		Overtaken: t.backlog.overtaken, Outlimited: t.backlog.outlimited, Flights: t.finalFlights(),
	}
	for _, m := range t.chain.marks {
		f.Marks = append(f.Marks, m.Mark)
	}
	f.Stored.Rules, f.Stored.Backlog, f.Stored.Pool = t.rules.Save(nil), t.backlog.save(nil), t.pool.Save(nil)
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
