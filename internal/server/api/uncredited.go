package api

import (
	"math"
	"slices"

	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

// listUncredited answers with the caller's part of a page of the group's list.
func listUncredited(c *call, who reader) error {
	after, limit, err := c.page("after", math.MaxInt64)
	if err != nil {
		return err
	}
	setAside, err := c.flag("set_aside", false)
	if err != nil {
		return err
	}
	if who.operator != "" && c.treasury == request.All {
		if err := c.widen(); err != nil {
			return err
		}
	}
	if err := c.expect(listWeight); err != nil {
		return err
	}
	type found struct {
		treasury.UncreditedPage
		total int64
	}
	got, err := view(c, func(t *plan.View) (f found, err error) {
		if c.treasury != request.All {
			a, err := t.Account(c.treasury)
			if err != nil {
				return f, err
			}
			f.total = int64(a.Summary().Totals.Uncredited)
		}
		f.UncreditedPage, err = t.Uncredited(setAside, after, limit)
		return f, err
	})
	if err != nil {
		return err
	}
	shows := c.shows(who)
	own := slices.DeleteFunc(got.List, func(u treasury.Uncredited) bool { return !shows(u.Treasury) })
	return c.answer(wire.Uncredited{Payments: c.uncreditedOf(own...), Next: got.Next, More: got.More, Unrecorded: got.Unrecorded, Total: got.total})
}

func (c *call) uncreditedOf(list ...treasury.Uncredited) []wire.UncreditedPayment {
	deposits, out := make([]treasury.Deposit, len(list)), make([]wire.UncreditedPayment, len(list))
	for i := range list {
		deposits[i] = list[i].Deposit
	}
	for i, address := range c.addressesOf(deposits) {
		u := &list[i]
		out[i] = wire.UncreditedPayment{
			Number: u.Number, Coin: u.Text(), UncreditedAmount: int64(u.Amount), Treasury: u.Treasury,
			Address: address, AddressIndex: addressIndex(&u.Deposit), Wallet: u.Wallet(), Origin: u.From.String(), RecordedAt: u.ConfirmedAt.UTC(),
		}
	}
	return out
}
