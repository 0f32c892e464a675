package api

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// preview says which requests a change would release or cancel.
func preview(c *call, who reader) error {
	if who.operator == "" {
		return request.Errorf(request.CodeForbidden, "key", "a preview covers every requester, so it takes an operator's key")
	}
	var body wire.Change
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	r := codec.NewReader(body.Change)
	change := charter.ReadChange(r)
	err := r.Close()
	if err == nil {
		err = c.charter.CheckChange(change)
	}
	if err != nil {
		return request.Errorf(request.CodeMalformed, "change", "%.200v", err)
	}
	if change.Treasury != c.treasury && change.Treasury != charter.Group { // one of the group's own shows no request
		if err := c.widen(); err != nil {
			return err
		}
	}
	if err := c.checkExists(change.Treasury); err != nil {
		return err
	}
	p, err := view(c, func(t *plan.View) (treasury.Preview, error) { return t.Preview(change) })
	if err != nil {
		return err
	}
	return c.answer(wire.Preview{
		Touches: sumOf(p.Sum), Largest: c.outline(p.Largest), Missed: c.outline(p.Missed), Cancelled: p.Cancelled,
		Behind: sumOf(p.Behind), LargestBehind: c.outline(p.LargestBehind),
	})
}

// outline leaves out of records what changes while they wait, so that signers agree on the rest.
func (c *call) outline(records []request.Record) []wire.Result {
	results := make([]wire.Result, len(records))
	for i, r := range records {
		results[i] = wire.Result{ID: r.ID, Status: r.Status, Number: r.Number, Amount: int64(r.Amount)}
		results[i].Treasury, results[i].Requester = request.SplitRequester(r.Requester)
		if r.Status != request.Unknown && !r.Barred() {
			results[i].Address = bitcoin.FormatAddress(c.charter.Network, r.Script)
		}
	}
	return results
}

// estimate says what withdrawals would cost.
func estimate(c *call, who reader) error {
	var body wire.Outlays
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	items, err := readOutlays(c.charter.Network, body)
	if err != nil {
		return err
	}
	if err := c.expect(len(items)); err != nil {
		return err
	}
	_, name := request.SplitRequester(who.requester)
	list, err := viewAccount(c, func(a treasury.Account) ([]wire.Estimate, error) { return estimates(a, name, items, body) })
	if err != nil {
		return err
	}
	return c.answer(wire.Estimates{Estimates: list})
}

func estimates(a treasury.Account, requester string, items []request.Withdrawal, body wire.Outlays) ([]wire.Estimate, error) {
	after := treasury.Earlier{Requests: int(body.After.Requests), Amount: bitcoin.Amount(body.After.Amount), Uncounted: bitcoin.Amount(body.Uncounted)}
	list := make([]wire.Estimate, len(items))
	judged, err := a.Estimate(requester, items, after, time.Now())
	for i, e := range judged {
		list[i] = wire.Estimate{
			Fee: int64(e.Fee), Limit: int64(e.Limit), Allowed: e.Allowed, Short: e.Short,
			Uncounted: e.Uncounted, Waits: e.Waits, Tight: e.Tight, Refusal: e.Refusal,
		}
	}
	return list, err
}

// maxAfter keeps the reserves of the requests that an estimate comes after from overflowing, at any fee rate.
const maxAfter = 1 << 30

func readOutlays(network bitcoin.Network, body wire.Outlays) ([]request.Withdrawal, error) {
	switch after := body.After; {
	case len(body.Withdrawals) > wire.MaxIDs:
		return nil, request.Errorf(request.CodeTooLarge, "withdrawals", "an estimate is of at most %d", wire.MaxIDs)
	case body.Uncounted < 0 || body.Uncounted > max(after.Amount, 0):
		return nil, request.Errorf(request.CodeMalformed, "uncounted", "from 0 to the amount of after")
	case after.Requests > maxAfter || after.Amount < 0 || after.Amount > int64(bitcoin.MaxAmount):
		return nil, request.Errorf(request.CodeMalformed, "after", "at most %d requests, for 0 to %d satoshis", maxAfter, int64(bitcoin.MaxAmount))
	}
	items := make([]request.Withdrawal, len(body.Withdrawals))
	for i, w := range body.Withdrawals {
		items[i] = request.NewWithdrawal(network, "estimate", w.Address, bitcoin.Amount(w.Amount))
		if bad := items[i].Invalid; bad != nil {
			return nil, request.Errorf(bad.Code, bad.Field, "entry %d: %s", i+1, bad.Message)
		}
	}
	return items, nil
}

func (c *call) decodeBody(into any) error {
	text, err := c.body()
	if err != nil {
		return err
	}
	return decode(text, into)
}
