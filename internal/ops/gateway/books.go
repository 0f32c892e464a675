package gateway

import (
	"bytes"
	"math"
	"net/http"
	"strconv"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

func statement(c *call) error {
	period := client.Period{
		From: c.time("from"), To: c.time("to"), After: c.after(), Until: c.number("until", 0, 0, math.MaxInt64),
		Limit: int(c.number("limit", wire.MaxPage, 1, wire.MaxPage)),
	}
	asCSV := c.either("format", "json", "csv")
	if c.bad != nil {
		return c.bad
	}
	page, err := c.client.Statement(c.ctx, period)
	if err != nil || !asCSV {
		return c.answer(page, err)
	}
	var body bytes.Buffer
	if err := wire.NewStatementCSV(&body).Add(page); err != nil {
		return err
	}
	if page.More {
		c.params.Set("after", strconv.FormatUint(page.Next, 10))
		c.params.Set("until", strconv.FormatUint(page.Until, 10))
		c.w.Header().Set("Link", "<statement?"+c.params.Encode()+`>; rel="next"`)
	}
	write(c.w, http.StatusOK, "text/csv; charset=utf-8", body.Bytes())
	return nil
}

func rulesHistory(c *call) error {
	after, limit := c.after(), c.limit()
	if c.bad != nil {
		return c.bad
	}
	return c.answer(c.client.RulesHistory(c.ctx, after, limit))
}
