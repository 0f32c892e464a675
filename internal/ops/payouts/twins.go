package payouts

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/ops/listing"
)

// A twin is a new row that asks for the same payment as another id, where a spreadsheet may have
// made one id of the other. Paying it would most likely pay twice.

// payment is what a request asks for.
type payment struct {
	script string
	amount int64
}

// twins indexes the new rows whose ids are fragile.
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

// findTwins objects to each new row that has a twin in the file, or among the requester's earlier
// requests. The spellings of a value are too many to look up, so it reads all of those.
func (p *Plan) findTwins(ctx context.Context, problems *Problems, progress func(read int64)) error {
	t := twins{p.client.Charter().Network, map[payment]int32{}, map[twinKey][]suspect{}, map[twinKey][]suspect{}}
	for i := range p.Rows {
		if p.Results[i].Status != client.Unknown {
			continue
		}
		if other := t.add(&p.Rows[i]); other != nil {
			problems.add(p.Rows[i].Line, "the id %q may be %q of row %d, changed by a spreadsheet: both ask for the same payment%s", p.Rows[i].ID, other.ID, other.Line, twinAdvice)
		}
	}
	if len(t.payments) == 0 {
		return nil
	}
	var read int64
	for page, err := range listing.Pages(ctx, p.client.List) {
		if err != nil {
			return err
		}
		for _, earlier := range page.Results {
			if row := t.find(earlier); row != nil {
				problems.add(row.Line, "the id %q may be %q, changed by a spreadsheet: that is the same payment, and is already %v%s", row.ID, earlier.ID, earlier.Status, twinAdvice)
			}
		}
		read += int64(len(page.Results))
		progress(read)
	}
	return nil
}

const twinAdvice = "; restore the id, or if this is another payment, put a word in its id"

// add indexes a row if it is fragile, and returns an earlier one whose id has the same value.
func (t *twins) add(row *Row) (twin *Row) {
	m, fragile := meaningOf(row.ID)
	if !fragile && !row.altered {
		return nil
	}
	asked := paymentOf(t.network, row.Address, row.Amount)
	number, known := t.payments[asked]
	if !known {
		number = int32(len(t.payments))
		t.payments[asked] = number
	}
	twin = m.sameValue(t.is, number, row.ID)
	for _, value := range m.is {
		t.is[twinKey{number, value}] = append(t.is[twinKey{number, value}], suspect{row, m.layout})
	}
	for _, value := range m.becomes {
		t.becomes[twinKey{number, value}] = append(t.becomes[twinKey{number, value}], suspect{row, m.layout})
	}
	return twin
}

// find returns a row that is the twin of an earlier request, or nil.
func (t *twins) find(earlier client.Result) *Row {
	number, known := t.payments[paymentOf(t.network, earlier.Address, earlier.Amount)]
	if !known || earlier.Status == client.Refused {
		return nil
	}
	m, _ := meaningOf(earlier.ID)
	return cmp.Or(m.sameValue(t.is, number, earlier.ID), m.match(m.is, t.becomes, number, earlier.ID), m.match(m.becomes, t.is, number, earlier.ID))
}

// sameValue returns a row whose id is the very value that m is, and not only of its class.
func (m meaning) sameValue(is map[twinKey][]suspect, payment int32, id string) *Row {
	exact := slices.DeleteFunc(slices.Clone(m.is), func(value string) bool { return value == anyValue || value == dateSerial })
	return m.match(exact, is, payment, id)
}

// match returns a row that the index has under one of the values, other than id's own.
func (m meaning) match(values []string, index map[twinKey][]suspect, payment int32, id string) *Row {
	for _, value := range values {
		for _, s := range index[twinKey{payment, value}] {
			if s.ID != id && (s.layout != m.layout || !strings.HasPrefix(value, unordered)) {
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
