package treasury

import (
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/wallet"
	"quorate/internal/identity/charter"
)

// A page of flights is stored in two parts. Its templates stop changing once it is full. Its marks,
// which say who has seen what and which outputs are spent, change often and are small.
// What a request's record holds is not stored again. A third part has the templates' volumes, if any has one.

func templatesKey(first uint64) paged.Key {
	return paged.Key{Space: spaceFlights, Page: first / flightsInPage}
}

func marksKey(first uint64) paged.Key {
	return paged.Key{Space: spaceFlights, Part: 1, Page: first / flightsInPage}
}

func volumesKey(first uint64) paged.Key {
	return paged.Key{Space: spaceFlights, Part: 2, Page: first / flightsInPage}
}

func (fs *flights) save(dst []byte, members int) []byte {
	for _, p := range fs.changed {
		p.changed = false
		if p.done() {
			if p.first < fs.nextSave {
				fs.deletePage(p)
			}
			continue
		}
		held := p.flights[:min(fs.next-p.first, flightsInPage)]
		if p.first+uint64(len(held)) > fs.nextSave {
			fs.saveTemplates(p, held)
		}
		marks := appendNumbers(make([]byte, 0, 256), p.submitted, p.confirmed)
		marks = appendNumbers(marks, p.seen[:members]...)
		marks = appendNumbers(marks, p.spent[:len(held)]...)
		fs.store.Set(marksKey(p.first), p.appendTimes(marks))
	}
	clear(fs.changed)
	fs.changed, fs.nextSave = fs.changed[:0], fs.next
	if fs.onBitcoin() {
		dst = fs.nodes.append(dst)
	}
	var pages []Span
	for _, first := range fs.order {
		pages = AddToSpans(pages, first/flightsInPage)
	}
	return appendSpans(dst, pages)
}

func (fs *flights) deletePage(p *flightPage) {
	fs.store.Delete(templatesKey(p.first))
	fs.store.Delete(marksKey(p.first))
	if p.limited {
		fs.store.Delete(volumesKey(p.first))
	}
}

func (fs *flights) saveTemplates(p *flightPage, held []flight) {
	fs.store.Write(templatesKey(p.first), func(dst []byte) []byte { return appendTemplates(dst, held) })
	if p.limited {
		fs.store.Write(volumesKey(p.first), func(dst []byte) []byte {
			for _, amount := range p.volumes[:len(held)] {
				dst = appendNumbers(dst, uint64(amount))
			}
			return dst
		})
	}
}

// A template is stored as its treasury, kind, sequence, lock time and requests, its inputs, and the amounts of its other outputs.
// Its number says which wallet takes those: see wallets.go.
// Only one that an earlier plan made has a lock time. A sweep or a return also has its script, since a later vote can name another.
func appendTemplates(dst []byte, held []flight) []byte {
	for i := range held {
		f := &held[i]
		dst = f.appendRequests(appendNumbers(dst, uint64(f.Treasury), uint64(f.kind), uint64(f.Sequence), uint64(f.LockTime)))
		own := f.Outputs[len(f.payees):]
		if f.kind.paysAway() {
			dst = codec.AppendBytes(dst, own[0].Script)
		}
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

// loadFlights needs all else to be loaded.
func (t *Treasury) loadFlights(head *codec.Reader) {
	fs := &t.group().flights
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
		fs.enter(fs.get(n))
		t.boxOf(fs.get(n).Treasury).Get().resume(n, fs.get(n))
	}
}

func (t *Treasury) loadFlightPage(s Span) {
	t.store.Read(templatesKey(s.From), func(r *codec.Reader) {
		for n := s.From; n < s.To && r.Err() == nil; n++ {
			t.readTemplate(r, n)
		}
	})
	p := t.group().flights.page(s.From)
	t.store.Read(marksKey(s.From), func(r *codec.Reader) {
		p.submitted, p.confirmed = r.Uvarint(), r.Uvarint()
		for author := range t.charter.Size() {
			p.seen[author] = r.Uvarint()
		}
		for i := range s.To - s.From {
			p.spent[i] = r.Uvarint()
		}
		p.readTimes(r)
	})
	t.store.ReadIfAny(volumesKey(s.From), func(r *codec.Reader) {
		p.limited = true
		for i := range s.To - s.From {
			p.volumes[i] = bitcoin.ReadSum(r)
		}
	})
}

func (t *Treasury) readTemplate(r *codec.Reader, n uint64) {
	a := t.boxOf(uint32(r.Int(int(t.Treasuries()) - 1))).Peek()
	k, sequence, lockTime := kind(r.Int(int(kinds-1))), uint32(r.Int(math.MaxUint32)), uint32(r.Int(math.MaxUint32))
	var requests []record
	var last uint64
	for range r.Count(charter.MaxShare, 1) {
		step := r.Uvarint()
		if step == 0 || step > t.group().records.count-last {
			r.Fail("template %d pays no request after %d", n, last)
			break
		}
		last += step
		requests = append(requests, t.group().records.get(last))
	}
	script := a.wallet.Home(a.wallets.of(n))
	if k.paysAway() {
		script = slices.Clone(r.Bytes(bitcoin.MaxScript))
	}
	f := t.group().flights.build(n, k, requests, bitcoin.ReadCoins(r, wallet.MaxInputs), script, readList(r, maxOutputs, 1, bitcoin.ReadSum))
	if len(f.Outputs) == 0 {
		r.Fail("template %d has no output", n)
		return
	}
	a.own(n, f)
	f.Sequence, f.LockTime = sequence, lockTime
	if len(requests) > 0 {
		f.payer = a.rules.Qualified(requests[0].requester)
	}
	t.group().flights.page(n).setTxID(int(n%flightsInPage), f.ID())
	for vout, paid := range requests {
		if paid.refusal != "" || paid.txid() != f.txid || paid.vout() != uint32(vout) {
			r.Fail("template %d is not the one that request %d records", n, paid.number)
		}
	}
}
