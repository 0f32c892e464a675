package plan

import (
	"encoding/binary"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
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
			marks = appendNumbers(marks, p.spent(uint64(i)))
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

// A template is stored as its shape and requests, its inputs, and the amounts of its other outputs.
//
// Rules 1 write only a request's number, or 0 for a fan-out of one input or a consolidation of more.
// Later rules write 0 and an empty list of inputs, which no such template has, and then the kind.
// A template with a tag has taggedPayment there, and then the tag.
func appendTemplates(dst []byte, held []flight) []byte {
	for i := range held {
		f := &held[i]
		switch {
		case f.LockTime != 0:
			dst = f.appendRequests(binary.LittleEndian.AppendUint32(append(dst, 0, 0, byte(taggedPayment)), f.LockTime))
		case !f.implicit:
			dst = f.appendRequests(append(dst, 0, 0, byte(f.kind)))
		case f.kind == kindPayment:
			dst = appendNumbers(dst, f.payees[0].request)
		default:
			dst = appendNumbers(dst, 0)
		}
		own := f.Outputs[len(f.payees):]
		dst = codec.AppendInt(bitcoin.AppendCoins(dst, f.Inputs), len(own))
		for _, o := range own {
			dst = appendNumbers(dst, uint64(o.Amount))
		}
	}
	return dst
}

// appendRequests appends the numbers of a template's requests, each as its step from the one before.
func (f *flight) appendRequests(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(f.payees))
	var last uint64
	for _, p := range f.payees {
		dst, last = binary.AppendUvarint(dst, p.request-last), p.request
	}
	return dst
}

// loadFlights needs the rules, the records and the pool to be loaded.
func (t *Treasury) loadFlights(head *codec.Reader) {
	fs := &t.flights
	_, fs.successor = t.rules.Successor()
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
		fs.enter(f)
		if f.kind.merges() && !submitted {
			t.backlog.merging++
		}
		for i, amount := range fs.unspentOutputs(f) {
			t.pool.Plan(outputRef(n, i), amount)
			if submitted {
				t.pool.Submit(outputRef(n, i), amount)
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
			if p.flights[i].spent = r.Uvarint(); p.flights[i].spent != 0 {
				p.spentFrom |= 1 << i
			}
		}
	})
}

func (t *Treasury) readTemplate(r *codec.Reader, n uint64) {
	var requests []record
	var last uint64
	var tag [4]byte
	readRequest := func(step int) {
		last += uint64(step)
		if step == 0 || last > t.records.count {
			r.Fail("template %d pays no request %d", n, last)
			return
		}
		requests = append(requests, t.records.get(last))
	}
	first, inputs := r.Int(math.MaxInt), bitcoin.ReadCoins(r, maxInputs)
	s := shape{kindFanOut, true}
	switch {
	case first != 0:
		s.kind = kindPayment
		readRequest(first)
	case len(inputs) > 1:
		s.kind = kindConsolidation
	case len(inputs) == 0:
		if s = (shape{kind: kind(r.Int(int(taggedPayment)))}); s.kind == taggedPayment {
			s.kind = kindPayment
			r.Fill(tag[:])
		}
		for range r.Count(charter.MaxShare, 1) {
			readRequest(r.Int(math.MaxInt))
		}
		inputs = bitcoin.ReadCoins(r, maxInputs)
	}
	f := t.flights.build(n, s, requests, inputs, readList(r, maxOutputs, 1, bitcoin.ReadSum))
	f.LockTime = binary.LittleEndian.Uint32(tag[:])
	t.flights.page(n).setTxID(int(n%flightsInPage), f.ID())
	for vout, paid := range requests {
		if paid.refusal != "" || paid.txid() != f.txid || paid.vout() != uint32(vout) {
			r.Fail("template %d is not the one that request %d records", n, paid.number)
		}
	}
}
