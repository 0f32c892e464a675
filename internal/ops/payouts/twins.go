package payouts

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/ops/listing"
)

// A twin is a new row that asks for the same payment as another id, where a spreadsheet may have
// made one id of the other. Paying it would most likely pay twice.

// payment is what a request asks for.
type payment struct {
	script string
	amount int64
}

// twins indexes the new rows by their payment, and by what their ids are and may become.
type twins struct {
	network  bitcoin.Network
	payments map[payment]int32
	is       map[twinKey][]suspect
	becomes  map[twinKey][]suspect
}

type twinKey struct {
	payment int32
	value   string
}

type suspect struct {
	*Row
	layout string
}

// shortHistory is how many requests take under a second to list.
const shortHistory = 100_000

// wrappings are the commonest ways in which an id differs from the plain word that a file has for it.
var wrappings = [][2]string{{"'", ""}, {" ", ""}, {"", " "}}

// findTwins objects to each new row that has a twin in the file, or among the requester's earlier
// requests. The spellings of a value are too many to look up, so it reads all of those. Only for a
// file of plain words, where that would take long, does it look up their wrappings instead.
func (p *Plan) findTwins(ctx context.Context, problems *Problems, progress func(read int64)) error {
	if p.New == 0 {
		return nil
	}
	t := twins{p.client.Charter().Network, map[payment]int32{}, map[twinKey][]suspect{}, map[twinKey][]suspect{}}
	listAll := false
	for row := range p.newRows {
		m, fragile := meaningOf(row.ID)
		listAll = listAll || fragile || row.Altered
		if other := t.add(row, m); other != nil {
			problems.add(row.Line, "the id %q may be %q of row %d, changed by a spreadsheet: both ask for the same payment%s", row.ID, other.ID, other.Line, twinAdvice)
		}
	}
	compare := func(earlier []client.Result) {
		for _, r := range earlier {
			if row := t.find(r); row != nil {
				problems.add(row.Line, "the id %q may be %q, changed by a spreadsheet: that is the same payment, and is already %v%s", row.ID, r.ID, r.Status, twinAdvice)
			}
		}
	}
	if !listAll {
		beyond, err := p.client.List(ctx, client.Query{After: uint64(shortHistory + len(wrappings)*p.New), Limit: 1})
		if err != nil {
			return err
		} else if beyond.More {
			return p.lookUpWrappings(ctx, compare, progress)
		}
	}
	var read int64
	for page, err := range listing.Pages(ctx, p.client.List) {
		if err != nil {
			return err
		}
		compare(page.Results)
		read += int64(len(page.Results))
		progress(read)
	}
	return nil
}

func (p *Plan) newRows(yield func(*Row) bool) {
	for i := range p.Rows {
		if p.Results[i].Status == client.Unknown && !yield(&p.Rows[i]) {
			return
		}
	}
}

func (p *Plan) lookUpWrappings(ctx context.Context, compare func([]client.Result), progress func(read int64)) error {
	for i, around := range wrappings {
		var ids []string
		for row := range p.newRows {
			if len(row.ID) < request.MaxID {
				ids = append(ids, around[0]+row.ID+around[1])
			}
		}
		found, err := lookUp(ctx, p.client, ids, func(read int64) { progress(int64(i*p.New) + read) })
		if err != nil {
			return err
		}
		compare(found)
	}
	return nil
}

const twinAdvice = "; restore the id, or if this is another payment, put a word in its id"

// add indexes a row, and returns an earlier one that is its twin.
func (t *twins) add(row *Row, m meaning) (twin *Row) {
	asked := paymentOf(t.network, row.Address, row.Amount)
	number, known := t.payments[asked]
	if !known {
		number = int32(len(t.payments))
		t.payments[asked] = number
	}
	twin = t.twinOf(m, number, row.ID)
	index := func(into map[twinKey][]suspect, values []string) {
		for _, value := range values {
			// Of two layouts, one differs from any other, so more rows would find no more twins.
			if held := into[twinKey{number, value}]; len(held) == 0 || len(held) == 1 && held[0].layout != m.layout {
				into[twinKey{number, value}] = append(held, suspect{row, m.layout})
			}
		}
	}
	index(t.is, m.is)
	index(t.becomes, m.becomes)
	return twin
}

// find returns a row that is the twin of an earlier request, or nil.
func (t *twins) find(earlier client.Result) *Row {
	if earlier.Status == client.Unknown || earlier.Status == client.Refused {
		return nil
	}
	number, known := t.payments[paymentOf(t.network, earlier.Address, earlier.Amount)]
	if !known {
		return nil
	}
	m, _ := meaningOf(earlier.ID)
	return t.twinOf(m, number, earlier.ID)
}

// twinOf returns a row whose id is the very value that m is, or what m may become, or may become what m is.
func (t *twins) twinOf(m meaning, payment int32, id string) *Row {
	exact := slices.DeleteFunc(slices.Clone(m.is), func(value string) bool { return value == anyValue || value == dateSerial })
	return cmp.Or(m.match(exact, t.is, payment, id), m.match(m.is, t.becomes, payment, id), m.match(m.becomes, t.is, payment, id))
}

// match returns a row that the index has under one of the values, other than id's own.
func (m meaning) match(values []string, index map[twinKey][]suspect, payment int32, id string) *Row {
	for _, value := range values {
		loose := value == anyValue || strings.HasPrefix(value, unordered)
		for _, s := range index[twinKey{payment, value}] {
			if s.ID != id && (!loose || s.layout != m.layout) {
				return s.Row
			}
		}
	}
	return nil
}

// paymentOf compares scripts, because one address has more than one spelling.
func paymentOf(network bitcoin.Network, address string, amount int64) payment {
	script, _ := bitcoin.ParseAddress(network, address) // if it is bad, no row has its empty script
	return payment{string(script), amount}
}
