package api

import (
	"fmt"
	"math"

	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

var errHandoverKey = request.Errorf(request.CodeForbidden, "key", "the handover covers every requester, so it takes an operator's key")

func handover(c *call, who reader) error {
	if who.operator == "" {
		return errHandoverKey
	}
	out, err := view(c, func(t *plan.View) (wire.Handover, error) {
		h, unsettled := t.Handover()
		if !t.Closed() { // figures that move would keep signers from agreeing
			return wire.Handover{}, nil
		}
		return wire.Handover{Closed: true, Unsettled: unsettled, Requests: h.Requests, Names: h.Names, Treasuries: h.Treasuries}, nil
	})
	if err != nil {
		return err
	}
	return c.answer(out)
}

func handoverTreasuries(c *call, who reader) error {
	from, err := c.handoverCursor(who, "from", uint64(request.All-1))
	if err != nil {
		return err
	}
	page, err := view(c, func(t *plan.View) ([]treasury.Bequest, error) { return t.Bequests(uint32(from)) })
	if err != nil {
		return err
	}
	var out wire.Bequests
	for _, left := range page {
		out.Treasuries = append(out.Treasuries, wire.Bequest(left))
	}
	return c.answer(out)
}

func handoverRequests(c *call, who reader) error {
	after, err := c.handoverCursor(who, "after", math.MaxInt64)
	if err != nil {
		return err
	}
	records, err := viewBy(c, c.group.ViewStatuses, func(t *plan.View) (page []request.Record, _ error) {
		for n := after + 1; n <= min(t.Requests(), after+wire.MaxPage); n++ {
			r, err := t.Request(n)
			if err != nil {
				return nil, err
			}
			page = append(page, r)
		}
		return page, nil
	})
	if err != nil {
		return err
	}
	out := c.openResults(appendAnswers(nil, records))
	return c.succeed(fmt.Appendf(out, `,"next":%d,"more":%t}`+"\n", after+uint64(len(records)), len(records) == wire.MaxPage))
}

// handoverCursor admits a read of one of the handover's lists, and returns where it begins.
func (c *call) handoverCursor(who reader, name string, most uint64) (uint64, error) {
	if who.operator == "" {
		return 0, errHandoverKey
	}
	cursor, err := c.number(name, 0, 0, most)
	if err != nil {
		return 0, err
	}
	return cursor, c.expect(listWeight)
}

func unassigned(c *call, who reader) error {
	if who.operator == "" {
		return request.Errorf(request.CodeForbidden, "key", "these payments may be any requester's, so they take an operator's key")
	}
	page, err := c.number("page", 0, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	out, err := view(c, func(t *plan.View) (out wire.Unassigned, _ error) {
		payments, more, err := t.Unassigned(page)
		for _, p := range payments {
			out.Payments = append(out.Payments, wire.Payment{TxID: p.TxID.String(), Vout: p.Index, Script: []byte(p.Script), Amount: int64(p.Amount), Treasury: p.Treasury})
		}
		out.More = more
		return out, err
	})
	if err != nil {
		return err
	}
	return c.answer(out)
}
