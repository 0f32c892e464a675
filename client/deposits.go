package client

import (
	"cmp"
	"context"
	"slices"

	"quorate/internal/server/api/wire"
)

// Deposits returns a page of the treasury's deposits, oldest first. after is the Next of the page before, or 0.
// The limit is at most 1,000, and 0 means 100. A page may be shorter: only one without More ends the list, and that
// end is no older than the call.
func (c *Client) Deposits(ctx context.Context, after uint64, limit int) (Deposits, error) {
	var page Deposits
	said, found, n := depositPages{}, false, c.counts()
	q := asking[Deposits](message{path: "deposits", query: pageQuery("after", after, limit)})
	q.heard = func(signer int, told Deposits) {
		if len(told.Deposits) <= cmp.Or(limit, wire.DefaultPage) {
			said[signer] = append(said[signer][:min(1, len(said[signer]))], told)
			page, found = said.merge(n)
		}
	}
	q.forget = func() { clear(said) }
	q.need = func() int {
		if found {
			return 0
		}
		return max(1, n.weakQuorum-len(said))
	}
	if err := consult(ctx, c, q); err != nil {
		return Deposits{Next: after}, err
	}
	page.Next = after + uint64(len(page.Deposits))
	return page, nil
}

// depositPages keeps each signer's first and latest answers to one query. Honest pages differ in length, since deposits
// arrive and signers bound their work, but each is the start of every longer one.
type depositPages map[int][]Deposits

// merge returns the longest start that a weak quorum gave, and whether that is enough to return.
func (ps depositPages) merge(n counts) (Deposits, bool) {
	vouched := func(such func(Deposits) bool) bool { return countSigners(ps, such) >= n.weakQuorum }
	start := []Deposit{}
	for _, kept := range ps {
		latest := kept[len(kept)-1].Deposits
		shared := make([]int, 0, len(ps))
		for _, others := range ps {
			shared = append(shared, sharedLength(latest, others[len(others)-1].Deposits))
		}
		if slices.Sort(shared); len(shared) >= n.weakQuorum && shared[len(shared)-n.weakQuorum] > len(start) {
			start = latest[:shared[len(shared)-n.weakQuorum]]
		}
	}
	if vouched(func(p Deposits) bool { return !p.More && len(p.Deposits) <= len(start) }) {
		return Deposits{Deposits: start}, true
	}
	// Liars mustn't make a page short while more signers can be asked.
	long := len(ps) >= n.panel || vouched(func(p Deposits) bool { return len(p.Deposits) <= len(start) })
	goesOn := vouched(func(p Deposits) bool { return p.More || len(p.Deposits) > len(start) })
	return Deposits{Deposits: start, More: true}, len(start) > 0 && long && goesOn
}

func sharedLength(a, b []Deposit) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
