package client

import (
	"cmp"
	"context"
	"math"
	"net/url"
	"strconv"

	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// List returns a page of requests, oldest first. Enough signers vouch for each request in it, for
// each that it leaves out, and for where the list ends.
func (c *Client) List(ctx context.Context, q Query) (Page, error) {
	q.Limit = cmp.Or(q.Limit, wire.DefaultPage)
	weakQuorum, m := c.charter.WeakQuorum(), message{path: "withdrawals", query: q.values()}
	var page Page
	said, found := pages{}, false
	err := consult(ctx, c, question[Page]{
		weight: 1,
		try: func() try[Page] {
			return func(ctx context.Context, e *endpoint) (Page, error) {
				p, err := fetch[Page](ctx, e, m)
				if err == nil && !q.fits(p) {
					err = errMisfit
				}
				return p, err
			}
		},
		heard: func(signer int, p Page) {
			said[signer] = p
			page, found = said.merge(q, weakQuorum, c.charter.Quorum())
		},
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
	return page, nil
}

func (q Query) values() url.Values {
	v := url.Values{"after": {strconv.FormatUint(q.After, 10)}, "limit": {strconv.Itoa(q.Limit)}}
	if q.Requester != "" {
		v.Set("requester", q.Requester)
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

// pages keeps each signer's latest answer to one query. A page speaks of every number up to its Next:
// that request is listed, or is not. Honest pages differ while requests arrive and move on, so they
// are compared number by number.
type pages map[int]Page

// merge returns what the pages agree on, and whether that is enough to return.
func (ps pages) merge(q Query, weakQuorum, quorum int) (Page, bool) {
	if len(ps) < weakQuorum {
		return Page{}, false
	}
	page := ps.agreedStart(q, weakQuorum)
	var within, ended int // pages that reach no further, and those of them that end the list
	for _, p := range ps {
		if p.Next <= page.Next {
			within++
		}
		if p.Next <= page.Next && !p.More {
			ended++
		}
	}
	if ended >= weakQuorum {
		return page, true
	}
	page.More = true
	// Liars mustn't make a page short. But where requests keep passing through the status asked for,
	// honest pages may never agree on a whole one, and no more than a quorum need answer.
	long := len(page.Results) == q.Limit || within >= weakQuorum || len(ps) >= min(2*weakQuorum-1, quorum) && page.Next > q.After
	return page, long && len(ps)-ended >= weakQuorum
}

// agreedStart returns the page up to the first number on which too few agree.
func (ps pages) agreedStart(q Query, weakQuorum int) Page {
	var nexts []uint64
	unread := make(map[int][]Result)
	for signer, p := range ps {
		nexts, unread[signer] = append(nexts, p.Next), p.Results
	}
	page := Page{Results: []Result{}, Next: charter.NthHighest(nexts, weakQuorum)}
	for {
		number, found := lowestNumber(unread)
		if !found || number > page.Next {
			return page
		}
		b, omitted := ps.poll(number, unread)
		if omitted >= weakQuorum {
			continue
		}
		w, ok := b.believed(weakQuorum)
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

func lowestNumber(unread map[int][]Result) (number uint64, found bool) {
	number = math.MaxUint64
	for _, results := range unread {
		if len(results) > 0 {
			number, found = min(number, results[0].Number), true
		}
	}
	return number, found
}

// poll takes what each page says of a number from unread, and counts the pages that pass over it.
func (ps pages) poll(number uint64, unread map[int][]Result) (b ballot, omitted int) {
	b = make(ballot, 0, len(ps))
	for signer, p := range ps {
		switch results := unread[signer]; {
		case len(results) > 0 && results[0].Number == number:
			b, unread[signer] = append(b, vote{signer, wordOf(&results[0])}), results[1:]
		case number <= p.Next:
			omitted++
		case !p.More:
			b = append(b, vote{signer: signer}) // it had yet to hear of the request
		}
	}
	return b, omitted
}
