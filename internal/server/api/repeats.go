package api

import (
	"bytes"
	"math"
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

// repeats says which withdrawals another requester has sent, unless they were refused. It shows no more than that,
// and only to a caller who knows all of the id, the address and the amount.
func repeats(c *call, who reader) error {
	page, err := c.number("page", 0, 0, math.MaxInt32)
	if err != nil {
		return err
	}
	ids, items, err := c.drafts()
	if err != nil {
		return err
	}
	if err := c.expect(wire.MaxIDs); err != nil {
		return err
	}
	type roll struct {
		names []string
		stops bool
	}
	all, err := viewAccount(c, func(a treasury.Account) (roll, error) { return roll{a.Requesters(), a.StopsRepeats()}, nil })
	if err != nil {
		return err
	}
	_, own := request.SplitRequester(who.requester)
	others := slices.DeleteFunc(all.names, func(name string) bool { return name == own })
	inPage := wire.MaxIDs / len(ids)
	out := wire.Repeats{Pages: (len(others) + inPage - 1) / inPage, Stops: all.stops}
	var refs []request.Ref
	for i := int(page) * inPage; i < min(int(page+1)*inPage, len(others)); i++ {
		refs = append(refs, request.Refs(request.Qualify(c.treasury, others[i]), ids...)...)
	}
	if len(refs) == 0 {
		return c.answer(out)
	}
	records, err := c.records(refs)
	if err != nil {
		return err
	}
	for i, r := range records {
		if w := items[i%len(ids)]; r.Status != request.Refused && r.Amount == w.Amount && bytes.Equal(r.Script, w.Script) {
			out.Repeats = append(out.Repeats, i%len(ids))
		}
	}
	slices.Sort(out.Repeats)
	out.Repeats = slices.Compact(out.Repeats)
	return c.answer(out)
}

func (c *call) drafts() (ids []string, items []request.Withdrawal, err error) {
	var body wire.Drafts
	if err := c.decodeBody(&body); err != nil {
		return nil, nil, err
	}
	var outlays wire.Outlays
	for _, d := range body.Withdrawals {
		ids, outlays.Withdrawals = append(ids, d.ID), append(outlays.Withdrawals, d.Outlay)
	}
	if err := checkIDs("withdrawals", ids); err != nil {
		return nil, nil, err
	}
	items, err = readOutlays(c.charter.Network, outlays)
	return ids, items, err
}
