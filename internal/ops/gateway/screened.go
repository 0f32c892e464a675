package gateway

import (
	"quorate/client"
	"quorate/internal/core/request"
)

var errReleaseAsItem = request.Errorf(request.CodeMalformed, "release", "at a gateway, release a deposit with POST release")

func listScreened(c *call) error {
	after, limit := c.after(), c.limit()
	if c.bad != nil {
		return c.bad
	}
	if !c.params.Has("coin") {
		return c.answer(c.client.Screened(c.ctx, after, limit))
	}
	d, err := c.client.ScreenedDeposit(c.ctx, c.params.Get("coin"))
	return c.answer(client.Screened{Screened: []client.ScreenedDeposit{d}, Next: d.Number}, err)
}

func release(c *call) error {
	var body struct {
		Coin string `json:"coin"`
	}
	if err := c.decode(&body); err != nil {
		return err
	}
	return c.answer(c.client.Release(c.ctx, body.Coin))
}
