package live

import (
	"context"
	"fmt"
	"slices"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/server/api/wire"
)

// Lists is what a treasury has made of its deposits. A [client.Client] is one.
type Lists interface {
	Deposits(ctx context.Context, after uint64, limit int) (client.Deposits, error)
	Screened(ctx context.Context, after uint64, limit int) (client.Screened, error)
	SetAside(ctx context.Context, after uint64, limit int) (client.Uncredited, error)
	Uncredited(ctx context.Context, after uint64, limit int) (client.Uncredited, error)
}

// Uncredited is a group's records of the payments that it has not credited, or has set aside.
type Uncredited struct {
	Records map[string]client.UncreditedPayment // by coin
	// Unrecorded says that it has had further ones under an earlier plan, which are only in its sums.
	Unrecorded bool

	sums map[uint32]bitcoin.Amount // of the records, by treasury
}

// ReadUncredited takes what is set aside first, since each of those coins may move on to the other list. It calls alive for each page.
func ReadUncredited(ctx context.Context, of Lists, alive func()) (u *Uncredited, err error) {
	u = &Uncredited{Records: map[string]client.UncreditedPayment{}, sums: map[uint32]bitcoin.Amount{}}
	for _, list := range []func(context.Context, uint64, int) (client.Uncredited, error){of.SetAside, of.Uncredited} {
		for page := (client.Uncredited{More: true}); page.More && err == nil; alive() {
			page, err = list(ctx, page.Next, wire.MaxPage)
			u.Unrecorded = page.Unrecorded
			for _, p := range page.Payments {
				if _, again := u.Records[p.Coin]; !again {
					u.sums[p.Treasury] += bitcoin.Amount(p.UncreditedAmount)
				}
				u.Records[p.Coin] = p
			}
		}
	}
	return u, err
}

// Missing returns the sum of a treasury's uncredited payments that have no record.
func (u *Uncredited) Missing(ctx context.Context, of Lists, treasury uint32) (bitcoin.Amount, error) {
	now, err := of.Uncredited(ctx, 0, 1)
	return bitcoin.Amount(now.Total) - u.sums[treasury], err
}

// FindUnrecorded returns the payments that make up a missing sum, among a treasury's deposits to closed wallets, oldest first.
// They are the latest that none of its lists has. Earlier such coins are opening ones, or older than the list of deposits.
func (u *Uncredited) FindUnrecorded(ctx context.Context, of Lists, missing bitcoin.Amount, coins []bitcoin.Coin, alive func()) (found []bitcoin.Coin, err error) {
	if missing <= 0 || len(coins) == 0 {
		return nil, nil
	}
	unlisted, err := Unlisted(ctx, of, coins, alive)
	for _, c := range slices.Backward(unlisted) {
		if _, recorded := u.Records[c.Text()]; !recorded && missing > 0 {
			found, missing = append(found, c), missing-c.Amount
		}
	}
	return found, err
}

// Unlisted returns those of some coins that a treasury lists neither among its deposits nor as ever frozen, in their order.
func Unlisted(ctx context.Context, of Lists, coins []bitcoin.Coin, alive func()) (_ []bitcoin.Coin, err error) {
	unlisted := map[string]bool{}
	for _, c := range coins {
		unlisted[c.Text()] = true
	}
	for page := (client.Deposits{More: true}); page.More && err == nil; alive() {
		page, err = of.Deposits(ctx, page.Next, wire.MaxPage)
		for _, d := range page.Deposits {
			delete(unlisted, fmt.Sprint(d.TxID, ":", d.Index))
		}
	}
	for page := (client.Screened{More: true}); page.More && err == nil; alive() {
		page, err = of.Screened(ctx, page.Next, wire.MaxPage)
		for _, d := range page.Screened {
			delete(unlisted, d.Coin)
		}
	}
	return slices.DeleteFunc(slices.Clone(coins), func(c bitcoin.Coin) bool { return !unlisted[c.Text()] }), err
}
