package gateway

import (
	"context"
	"fmt"
	"math"
	"net/http"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// ids reads those of the query, or of a POST's body.
func (c *call) ids() ([]string, error) {
	if c.r.Method != http.MethodPost {
		return c.params.Values["id"], checkCount("id", len(c.params.Values["id"]))
	}
	var body struct {
		IDs []string `json:"ids"`
	}
	if err := c.decode(&body); err != nil {
		return nil, err
	}
	return body.IDs, checkCount("ids", len(body.IDs))
}

func lookUp(c *call) error {
	count := c.flag("confirmations", false)
	if c.bad != nil {
		return c.bad
	}
	ids, err := c.ids()
	if err != nil {
		return err
	}
	results, err := c.client.StatusOf(c.ctx, c.params.Get("requester"), ids...)
	if results == nil {
		return err
	}
	if count {
		if err := c.client.CountConfirmations(c.ctx, results); err != nil {
			return err
		}
	}
	return c.answer(wire.Results{Results: results}, nil) // an ambiguous id has the error in its own result
}

func checkCount(field string, n int) error {
	switch {
	case n == 0:
		return request.Errorf(request.CodeMalformed, field, "give at least one")
	case n > wire.MaxIDs:
		return request.Errorf(request.CodeTooLarge, field, "a call holds at most %d", wire.MaxIDs)
	}
	return nil
}

func estimate(c *call) error {
	var body struct {
		Withdrawals []wire.Outlay `json:"withdrawals"`
	}
	if err := c.decode(&body); err != nil {
		return err
	}
	if err := checkCount("withdrawals", len(body.Withdrawals)); err != nil {
		return err
	}
	var asked []client.Withdrawal
	for _, w := range body.Withdrawals {
		asked = append(asked, client.Withdrawal{Address: w.Address, Amount: w.Amount})
	}
	estimates, err := c.client.Estimate(c.ctx, asked)
	return c.answer(wire.Estimates{Estimates: estimates}, err)
}

func balance(c *call) error { return c.answer(c.client.Balance(c.ctx)) }

func unconfirmed(c *call) error { return c.answer(c.client.Unconfirmed(c.ctx)) }

func rules(c *call) error { return c.answer(c.client.Rules(c.ctx)) }

func (c *call) after() uint64 { return c.number("after", 0, 0, math.MaxInt64) }

func listRequests(c *call) error {
	q := client.Query{Requester: c.params.Get("requester"), Status: c.status("status"), After: c.after(), Limit: c.limit()}
	q.Since, q.Newest = c.time("since"), c.either("order", "oldest", "newest")
	if c.bad != nil {
		return c.bad
	}
	return c.answer(c.client.List(c.ctx, q))
}

func listDeposits(c *call) error {
	after, limit := c.after(), c.limit()
	if c.bad != nil {
		return c.bad
	}
	return c.answer(c.client.Deposits(c.ctx, after, limit))
}

func listTreasuries(c *call) error {
	from, limit := c.number("from", 0, 0, math.MaxUint32), c.limit()
	if c.bad != nil {
		return c.bad
	}
	all, err := c.server.treasury(client.All)
	if err != nil {
		return err
	}
	return c.answer(all.Treasuries(c.ctx, uint32(from), limit))
}

func addresses(c *call) error {
	first, count := uint32(c.number("index", 0, 1, charter.MaxAddresses)), int(c.number("count", 1, 1, wire.MaxPage))
	if c.bad != nil {
		return c.bad
	}
	list, err := c.client.DepositAddresses(c.ctx, first, count)
	return c.answer(map[string]any{"addresses": list}, err)
}

type healthReport struct {
	Ready         bool     `json:"ready"`
	Problems      []string `json:"problems"`
	Stalls        []string `json:"stalls,omitempty"` // they leave it ready, since another gateway would fare no better
	Group         string   `json:"group"`
	Fingerprint   string   `json:"fingerprint"`
	Wallet        int      `json:"wallet,omitzero"`         // the present one, as far as the gateway knows
	Cursor        *uint64  `json:"cursor,omitzero"`         // the group's
	WebhookCursor *uint64  `json:"webhook_cursor,omitzero"` // every event up to here has been delivered
	Unlisted      []uint32 `json:"unlisted,omitempty"`      // but for those of these treasuries, which have dropped the key
}

// health answers 503 unless the group gives checked answers to this key, and no kind of webhook is held up.
func health(c *call) error {
	group := c.client.Charter()
	report := healthReport{Group: group.Address(), Fingerprint: fmt.Sprintf("%x", group.Fingerprint())}
	patience := healthPatience
	if c.params.Has("timeout_ms") {
		patience = c.timeout
	}
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	if b, err := c.client.Balance(ctx); err != nil {
		report.Problems = append(report.Problems, "the group: "+explain(err).Error())
	} else {
		report.Cursor, report.Stalls = &b.Cursor, stalls(ctx, c.client)
	}
	report.Wallet = c.client.Committee().Wallet().Number()
	if w := c.server.Webhook; w != nil {
		taken := w.queues.progress()
		report.WebhookCursor, report.Unlisted = new(taken.start()), taken.unlisted()
		report.Problems = append(report.Problems, w.delivery.heldUp()...)
	}
	status := http.StatusServiceUnavailable
	if report.Ready = len(report.Problems) == 0; report.Ready {
		status = http.StatusOK
	}
	write(c.w, status, contentJSON, line(report))
	return nil
}
