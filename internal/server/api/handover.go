package api

import (
	"math"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

func handover(c *call, who reader) error {
	if who.operator == "" {
		return request.Errorf(request.CodeForbidden, "key", "the handover covers every requester, so it takes an operator's key")
	}
	out, err := view(c, func(t *treasury.Treasury) (wire.Handover, error) {
		h, unsettled := t.Handover()
		if !t.Rules().Closed { // figures that move would keep signers from agreeing
			return wire.Handover{}, nil
		}
		return wire.Handover{Closed: true, Unsettled: unsettled, Requests: h.Requests, Names: h.Names}, nil
	})
	if err != nil {
		return err
	}
	return c.answer(out)
}

func unassigned(c *call, who reader) error {
	if who.operator == "" {
		return request.Errorf(request.CodeForbidden, "key", "these payments may be any requester's, so they take an operator's key")
	}
	if c.treasury != 0 { // only a group with one treasury is salvaged
		return c.answer(wire.Unassigned{})
	}
	page, err := c.number("page", 0, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	out, err := view(c, func(t *treasury.Treasury) (out wire.Unassigned, _ error) {
		payments, more, err := t.Unassigned(page)
		for _, p := range payments {
			out.Payments = append(out.Payments, wire.Payment{TxID: p.TxID.String(), Vout: p.Index, Script: []byte(p.Script), Amount: int64(p.Amount)})
		}
		out.More = more
		return out, err
	})
	if err != nil {
		return err
	}
	return c.answer(out)
}
