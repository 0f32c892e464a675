package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// busyList is a list that grows by one request a tick. Each request moves on every pace ticks until it is confirmed.
type busyList struct{ now, pace uint64 }

func (l busyList) status(number uint64) Status {
	return []Status{Received, Committed, Submitted, Confirmed}[min((l.now-number)/l.pace, 3)]
}

func (l busyList) page(q Query) Page {
	p := Page{Next: q.After}
	for p.Next < l.now && len(p.Results) < q.Limit {
		p.Next++
		if status := l.status(p.Next); q.Status == Unknown || q.Status == status {
			p.Results = append(p.Results, Result{ID: fmt.Sprint(p.Next), Number: p.Next, Status: status})
		}
	}
	p.More = p.Next < l.now
	return p
}

// listBusily reads a busy list to its end, at signers that answer in turn and never at the same tick.
// The first few lie. It fails if the listing takes long, or is not true.
func listBusily(t *testing.T, l busyList, q Query, up, quorum, weakQuorum, liars int, lie func(Query, Page) Page) {
	t.Helper()
	began, listed, answers := l, map[uint64]bool{}, 0
	for page := (Page{More: true}); page.More; q.After = page.Next {
		said := pages{}
		for signer, found := 0, false; !found; signer = (signer + 1) % up {
			if answers++; answers > 20*up {
				t.Fatalf("%+v: no end after %d answers", q, answers)
			}
			l.now++
			p := l.page(q)
			if signer < liars {
				p = lie(q, p)
			}
			said.add(signer, p)
			page, found = said.merge(q, weakQuorum, quorum)
		}
		for _, r := range page.Results {
			old := r.Number <= began.now && r.Status < began.status(r.Number)
			if r.Number > l.now || r.ID != fmt.Sprint(r.Number) || old || r.Status > l.status(r.Number) || listed[r.Number] {
				t.Fatalf("%+v: got %+v at tick %d", q, r, l.now)
			}
			listed[r.Number] = true
		}
	}
	if q.After < began.now {
		t.Fatalf("%+v: the list ended before request %d", q, began.now)
	}
	for n := uint64(1); n <= began.now; n++ {
		if due := q.Status == Unknown || began.status(n) == q.Status && l.status(n) == q.Status; due && !listed[n] {
			t.Fatalf("%+v: request %d is missing", q, n)
		}
	}
}

func TestAGrowingListEndsInEveryGroup(t *testing.T) {
	for _, g := range []struct{ up, quorum, weakQuorum int }{{5, 5, 3}, {7, 6, 5}, {6, 6, 5}, {7, 7, 7}, {4, 4, 3}, {3, 3, 3}, {9, 9, 8}} {
		t.Run(fmt.Sprintf("%+v", g), func(t *testing.T) {
			for _, status := range []Status{Unknown, Received, Committed, Submitted, Confirmed} {
				for _, pace := range []uint64{1, 3, 10, 30, 90} {
					listBusily(t, busyList{350, pace}, Query{Status: status, Limit: 100}, g.up, g.quorum, g.weakQuorum, 0, nil)
				}
			}
		})
	}
}

func TestLiarsNeitherCutNorProlongAGrowingList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	lies := map[string]func(Query, Page) Page{
		"ends at once": func(q Query, _ Page) Page { return Page{Next: q.After} },
		"never ends":   func(_ Query, p Page) Page { p.More = true; return p },
		"omits all":    func(_ Query, p Page) Page { return Page{Next: p.Next} },
		"renames": func(_ Query, p Page) Page {
			for i := range p.Results {
				p.Results[i].ID = "other"
			}
			return p
		},
		"wavers": func(q Query, p Page) Page {
			p.Results, p.More = p.Results[:random.IntN(len(p.Results)+1)], random.IntN(2) == 0
			if p.Next = q.After; len(p.Results) > 0 {
				p.Next = p.Results[len(p.Results)-1].Number
			}
			return p
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			for _, status := range []Status{Unknown, Committed, Confirmed} {
				for _, pace := range []uint64{1, 10, 90} {
					listBusily(t, busyList{350, pace}, Query{Status: status, Limit: 100}, 7, 5, 3, 2, lie)
					listBusily(t, busyList{350, pace}, Query{Status: status, Limit: 100}, 7, 6, 5, 2, lie)
				}
			}
		})
	}
}

func TestASignerVouchesOnceHoweverOftenItAnswers(t *testing.T) {
	q := Query{Limit: 100}
	for _, lie := range []Page{{}, {Next: 5}, {Next: 1, Results: []Result{{ID: "other", Number: 1, Status: Confirmed}}}} {
		said := pages{}
		for range 3 {
			said.add(0, lie)
			said.add(1, lie)
			said.add(2, busyList{5, 1}.page(q))
			if page, found := said.merge(q, 3, 5); found || page.Next > 0 {
				t.Fatalf("two liars who said %+v made it %+v", lie, page)
			}
		}
	}
}
