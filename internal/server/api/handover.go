package api

import (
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
