package treasury

import (
	"quorate/internal/bitcoin"
	"quorate/internal/codec"
	"quorate/internal/treasury/paged"
)

// A page of flights is stored in two parts. Its templates stop changing once it is full. Its marks,
// which say who has seen what and which outputs are spent, change often and are small.
// What a request's record holds is not stored again.

func templatesKey(first uint64) paged.Key {
	return paged.Key{Space: spaceFlights, Page: first / flightsInPage}
}

func marksKey(first uint64) paged.Key {
	return paged.Key{Space: spaceFlights, Part: 1, Page: first / flightsInPage}
}

func (t *Treasury) saveFlights(dst []byte) []byte {
	fs := &t.flights
	for _, p := range fs.changed {
		p.changed = false
		if p.done() {
			if p.first < fs.nextSave {
				t.store.Delete(templatesKey(p.first))
				t.store.Delete(marksKey(p.first))
			}
			continue
		}
		held := p.flights[:min(fs.next-p.first, flightsInPage)]
		if p.first+uint64(len(held)) > fs.nextSave {
			t.store.Write(templatesKey(p.first), func(dst []byte) []byte { return appendTemplates(dst, held) })
		}
		marks := appendNumbers(make([]byte, 0, 256), p.submitted, p.confirmed)
		marks = appendNumbers(marks, p.seen[:t.charter.Size()]...)
		for i := range held {
			marks = appendNumbers(marks, held[i].spent)
		}
		t.store.Set(marksKey(p.first), marks)
	}
	clear(fs.changed)
	fs.changed, fs.nextSave = fs.changed[:0], fs.next
	var pages []Span
	for _, first := range fs.order {
		pages = AddToSpans(pages, first/flightsInPage)
	}
	return appendSpans(appendNumbers(dst, fs.next), pages)
}

func appendTemplates(dst []byte, held []flight) []byte {
	for i := range held {
		f := &held[i]
		own := f.Outputs[min(f.request, 1):]
		dst = codec.AppendInt(bitcoin.AppendCoins(appendNumbers(dst, f.request), f.Inputs), len(own))
		for _, o := range own {
			dst = appendNumbers(dst, uint64(o.Amount))
		}
	}
	return dst
}

// loadFlights needs the records and the pool to be loaded.
func (t *Treasury) loadFlights(head *codec.Reader) {
	fs := &t.flights
	fs.next = head.Uvarint()
	fs.nextSave = fs.next
	for _, pages := range readSpans(head, head.Len()) {
		for page := pages.From; page < pages.To; page++ {
			first := page * flightsInPage
			if first >= fs.next {
				paged.Corrupt("a page of flights starts at template %d of %d", first, fs.next)
			}
			t.loadFlightPage(Span{first, min(first+flightsInPage, fs.next)})
		}
	}
	for n := range t.InFlight() {
		f, submitted := fs.get(n), fs.isSubmitted(n)
		fs.byID[f.txid] = n
		fs.count++
		if f.isConsolidation() && !submitted {
			t.backlog.merging++
		}
		for i := range fs.unspentOutputs(f) {
			if t.pool.Plan(f.Outputs[i].Amount); submitted {
				t.pool.Submit(outputRef(n, i), f.Outputs[i].Amount)
			}
		}
	}
}

func (t *Treasury) loadFlightPage(s Span) {
	t.store.Read(templatesKey(s.From), func(r *codec.Reader) {
		for n := s.From; n < s.To && r.Err() == nil; n++ {
			t.readTemplate(r, n)
		}
	})
	p := t.flights.page(s.From)
	t.store.Read(marksKey(s.From), func(r *codec.Reader) {
		p.submitted, p.confirmed = r.Uvarint(), r.Uvarint()
		for author := range t.charter.Size() {
			p.seen[author] = r.Uvarint()
		}
		for i := range s.To - s.From {
			p.flights[i].spent = r.Uvarint()
		}
	})
}

func (t *Treasury) readTemplate(r *codec.Reader, n uint64) {
	var paid record
	if number := r.Int(int(t.records.count)); number != 0 {
		paid = t.records.get(uint64(number))
	}
	f := t.flights.build(n, paid, bitcoin.ReadCoins(r, maxInputs), readList(r, maxOutputs, 1, bitcoin.ReadAmount))
	if paid.number != 0 && (paid.refusal != "" || paid.txid() != f.txid) {
		r.Fail("template %d is not the one that request %d records", n, paid.number)
	}
}
