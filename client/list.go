package client

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"net/url"
	"slices"
	"strconv"

	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// List returns a page of requests, oldest first unless the query says. Enough signers vouch for each request in it, for
// each that it leaves out, and for where the list ends. That end is no older than the call.
func (c *Client) List(ctx context.Context, q Query) (Page, error) {
	q.Limit = cmp.Or(q.Limit, wire.DefaultPage)
	weakQuorum, m := c.charter.WeakQuorum(), message{path: "withdrawals", query: q.values()}
	if q.Newest && q.After != 0 {
		q.After = ^q.After
	}
	var page Page
	said, found := pages{}, false
	err := consult(ctx, c, question[Page]{
		weight: 1,
		try: func() try[Page] {
			return func(ctx context.Context, e *endpoint) (Page, error) {
				p, err := fetch[Page](ctx, e, m)
				if p = q.ascending(p); err == nil && (!q.fits(p) || slices.ContainsFunc(p.Results, func(r Result) bool { return r.Treasury != c.treasury })) {
					err = errMisfit
				}
				return p, err
			}
		},
		heard: func(signer int, p Page) {
			said.add(signer, p)
			page, found = said.merge(q, weakQuorum, c.charter.Quorum())
		},
		forget: func() { said = pages{} },
		need: func() int {
			if found {
				return 0
			}
			return max(1, weakQuorum-len(said))
		},
	})
	if err != nil {
		return Page{}, err
	}
	return q.ascending(page), nil
}

// ascending complements the numbers of a page that has the newest first, so that one way of merging serves both
// orders. A second call undoes it.
func (q Query) ascending(p Page) Page {
	if q.Newest {
		p.Next = ^p.Next
		for i := range p.Results {
			p.Results[i].Number = ^p.Results[i].Number
		}
	}
	return p
}

func (q Query) values() url.Values {
	v := url.Values{"after": {strconv.FormatUint(q.After, 10)}, "limit": {strconv.Itoa(q.Limit)}}
	if q.Requester != "" {
		v.Set("requester", q.Requester)
	}
	setTime(v, "since", q.Since)
	if q.Newest {
		v.Set("order", "newest")
	}
	if q.Status != Unknown {
		v.Set("status", q.Status.String())
	}
	return v
}

func (q Query) fits(p Page) bool {
	last := q.After
	for i := range p.Results {
		r := &p.Results[i]
		if r.Number <= last || r.Status == Unknown || q.Status != Unknown && r.Status != q.Status {
			return false
		}
		last = r.Number
	}
	return last <= p.Next && len(p.Results) <= q.Limit
}

// pages keeps each signer's answers to one query. A page speaks of every number up to its Next:
// that request is listed, or is not. Honest pages differ while requests arrive and move on, so they
// are compared number by number.
//
// Any answer that an honest signer gives during the call is fresh enough. The latest ones alone may
// never agree, since each is ahead of the one before. So an early one is kept too, which stays where
// it is while the others pass it. A signer counts once, whichever of its pages bears a thing out.
type pages map[int][]Page

// add keeps a signer's latest page, and its first that ends the list, or else its first.
func (ps pages) add(signer int, p Page) {
	if kept := ps[signer]; len(kept) == 0 || kept[0].More && !p.More {
		ps[signer] = []Page{p}
	} else {
		ps[signer] = []Page{kept[0], p}
	}
}

// countSigners returns how many gave such a page.
func countSigners[P any](said map[int][]P, such func(P) bool) (n int) {
	for _, kept := range said {
		if slices.ContainsFunc(kept, such) {
			n++
		}
	}
	return n
}

// merge returns what the pages agree on, and whether that is enough to return.
func (ps pages) merge(q Query, weakQuorum, quorum int) (Page, bool) {
	if len(ps) < weakQuorum {
		return Page{}, false
	}
	n := countsOf(weakQuorum, quorum)
	page := ps.agreedStart(q, n)
	vouched := func(such func(Page) bool) bool { return countSigners(ps, such) >= weakQuorum }
	if vouched(func(p Page) bool { return !p.More && p.Next <= page.Next }) {
		return page, true
	}
	page.More = true
	// Liars mustn't make a page short.
	long := len(page.Results) == q.Limit || vouched(func(p Page) bool { return p.More && p.Next <= page.Next })
	// But where requests keep passing through the status asked for, honest pages may never agree on a whole
	// one, and no more than a quorum need answer. An end in sight is waited for: the next call's would be later.
	if !long && q.Status != Unknown && vouched(func(p Page) bool { return p.More }) {
		long = len(ps) >= n.panel && page.Next > q.After
	}
	return page, long && vouched(func(p Page) bool { return p.More || p.Next > page.Next })
}

// unreadPage is a signer's page, less the results that have been polled.
type unreadPage struct {
	signer int
	Page
}

// agreedStart returns the page up to the first number on which too few agree.
func (ps pages) agreedStart(q Query, n counts) Page {
	var nexts []uint64
	var unread []unreadPage
	for signer, kept := range ps {
		var next uint64
		for _, p := range kept {
			next, unread = max(next, p.Next), append(unread, unreadPage{signer, p})
		}
		nexts = append(nexts, next)
	}
	page := Page{Results: []Result{}, Next: charter.NthHighest(nexts, n.weakQuorum)}
	for {
		number, found := lowestNumber(unread)
		if !found || number > page.Next {
			return page
		}
		b, omitted := pollNumber(number, unread)
		if omitted >= n.weakQuorum {
			continue
		}
		w, ok := b.believed(n)
		if !ok || w.status == Unknown {
			page.Next = number - 1
			return page
		}
		w.retry = false
		page.Results = append(page.Results, w.result())
		if len(page.Results) == q.Limit {
			page.Next = number
		}
	}
}

func lowestNumber(unread []unreadPage) (number uint64, found bool) {
	number = math.MaxUint64
	for _, p := range unread {
		if len(p.Results) > 0 {
			number, found = min(number, p.Results[0].Number), true
		}
	}
	return number, found
}

// pollNumber takes what each page says of a number from unread, and counts the signers that pass over it.
func pollNumber(number uint64, unread []unreadPage) (b ballot, omitted int) {
	b = make(ballot, 0, len(unread))
	var passed signerSet
	for i := range unread {
		switch p := &unread[i]; {
		case len(p.Results) > 0 && p.Results[0].Number == number:
			b, p.Results = append(b, vote{p.signer, wordOf(&p.Results[0])}), p.Results[1:]
		case number <= p.Next:
			passed = passed.with(p.signer)
		case !p.More:
			b = append(b, vote{signer: p.signer}) // it had yet to hear of the request
		}
	}
	return b, bits.OnesCount32(uint32(passed))
}
