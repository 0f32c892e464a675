package api

import (
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

// listScreened answers with a page, or with the deposit that has one coin.
func listScreened(c *call, _ reader) error {
	after, limit, err := c.page("after", math.MaxInt64)
	if err != nil {
		return err
	}
	until, err := c.number("until", math.MaxInt64, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	coin, bad := request.ParseCoin("coin", c.query.Get("coin"))
	if bad != nil && c.query.Has("coin") {
		return bad
	}
	if err := c.expect(listWeight); err != nil {
		return err
	}
	type found struct {
		list []treasury.Screened
		last uint64
	}
	got, err := viewAccount(c, func(a treasury.Account) (f found, err error) {
		if bad == nil {
			f.list, err = a.FindScreened(coin)
			return f, err
		}
		f.last = min(until, a.Summary().Screened)
		f.list, err = a.Screened(after, min(f.last, after+uint64(limit)))
		return f, err
	})
	if err != nil {
		return err
	}
	next := after + uint64(len(got.list))
	return c.answer(wire.Screened{Screened: c.screenedOf(got.list), Next: next, More: next < got.last})
}

func (c *call) screenedOf(list []treasury.Screened) []wire.ScreenedDeposit {
	deposits, out := make([]treasury.Deposit, len(list)), make([]wire.ScreenedDeposit, len(list))
	for i := range list {
		deposits[i] = list[i].Deposit
	}
	for i, address := range c.addressesOf(deposits) {
		s := &list[i]
		out[i] = wire.ScreenedDeposit{
			Number: s.Number, Coin: s.Text(), Status: s.Fate.String(), ScreenedAmount: int64(s.Amount), Treasury: s.Treasury,
			Address: address, AddressIndex: addressIndex(&s.Deposit), Wallet: s.Wallet(), Origin: s.From.String(),
			FrozenAt: s.ConfirmedAt.UTC(), ReleasedBy: s.ReleasedBy, ReturnTxID: txIDIfAny(s.ReturnTxID),
		}
		if len(s.ReturnTo) > 0 {
			out[i].ReturnTo = bitcoin.FormatAddress(c.charter.Network, s.ReturnTo)
		}
	}
	return out
}
