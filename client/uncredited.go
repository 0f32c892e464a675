package client

import (
	"cmp"
	"context"
	"net/url"
	"slices"

	"quorate/internal/server/api/wire"
)

type (
	// UncreditedPayment is one to an address of a closed wallet. It is no [Deposit]: the treasury never gets it.
	UncreditedPayment = wire.UncreditedPayment
	// Uncredited is a page of those.
	Uncredited = wire.Uncredited
)

// Uncredited returns a page of the payments to closed wallets, oldest first. For [All] it covers each treasury that the key may read.
// after is the Next of the page before, or 0. The limit is at most 1,000, and 0 means 100. A page may be shorter, or empty, while it has More.
func (c *Client) Uncredited(ctx context.Context, after uint64, limit int) (Uncredited, error) {
	return c.latePayments(ctx, pageQuery("after", after, limit), limit)
}

// SetAside is [Client.Uncredited] for the payments that have reached a wallet while it closes. Repay none of these: each
// is credited after all if the operators cancel the closing, and is otherwise listed as uncredited, under another number.
func (c *Client) SetAside(ctx context.Context, after uint64, limit int) (Uncredited, error) {
	query := pageQuery("after", after, limit)
	query.Set("set_aside", "true")
	return c.latePayments(ctx, query, limit)
}

func (c *Client) latePayments(ctx context.Context, query url.Values, limit int) (Uncredited, error) {
	var page Uncredited
	said, found, weakQuorum := latePages{}, false, c.charter.WeakQuorum()
	q := asking[Uncredited](message{path: "uncredited", query: query})
	q.heard = func(signer int, told Uncredited) {
		if len(told.Payments) <= cmp.Or(limit, wire.DefaultPage) {
			said[signer] = append(said[signer][:min(1, len(said[signer]))], told)
			page, found = said.merge(weakQuorum)
		}
	}
	q.forget = func() { clear(said) }
	q.need = func() int {
		if found {
			return 0
		}
		return max(1, weakQuorum-len(said))
	}
	if err := consult(ctx, c, q); err != nil {
		return Uncredited{}, err
	}
	return page, nil
}

// latePages keeps each signer's first and latest answers to one query. While payments arrive, honest pages differ in their
// end and their total. Up to one number they have the same rows.
type latePages map[int][]Uncredited

// merge returns a page whose end and total each lie between two honest ones, and whether a weak quorum bears it out.
func (ps latePages) merge(weakQuorum int) (Uncredited, bool) {
	var ends spans[uint64]
	var totals spans[int64]
	for signer, kept := range ps {
		for _, p := range kept {
			ends.add(signer, p.Next)
			totals.add(signer, p.Total)
		}
	}
	end, hasEnd := ends.middle(weakQuorum)
	total, hasTotal := totals.middle(weakQuorum)
	vouched := func(such func(Uncredited) bool) bool { return countSigners(ps, such) >= weakQuorum }
	over := vouched(func(p Uncredited) bool { return !p.More && p.Next <= end })
	goesOn := vouched(func(p Uncredited) bool { return p.More || p.Next > end })
	if !hasEnd || !hasTotal || !over && !goesOn {
		return Uncredited{}, false
	}
	start := func(p Uncredited) []UncreditedPayment {
		return slices.DeleteFunc(slices.Clone(p.Payments), func(u UncreditedPayment) bool { return u.Number > end })
	}
	for _, kept := range ps {
		latest := kept[len(kept)-1]
		page := Uncredited{Payments: start(latest), Next: end, More: !over, Unrecorded: latest.Unrecorded, Total: total}
		alike := func(p Uncredited) bool {
			return p.Next >= end && p.Unrecorded == page.Unrecorded && slices.Equal(start(p), page.Payments)
		}
		if vouched(alike) {
			return page, true
		}
	}
	return Uncredited{}, false
}
