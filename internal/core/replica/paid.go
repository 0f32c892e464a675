package replica

import (
	"cmp"
	"iter"
	"slices"
)

// paidInPage is how many consecutive requests share an entry of a [paidIndex].
const paidInPage = 128

// paidIndex finds a request among the links of [confirmations]. A look-up holds a thousand ids, and the
// chain thousands of links. Requests are paid in about the order of their numbers, so it holds runs of
// them: a map of single requests would miss the cache twice for each.
type paidIndex struct {
	byPage map[uint64][]paidRun // oldest first
	links  []paidRun            // each one whole, oldest first
}

type paidAt struct {
	height uint64 // zero for a request that no link has
	index  int
}

// paidRun is consecutive payments of a link, and where the first lies.
type paidRun struct {
	paidAt
	payments []payment
}

// pages cuts a link into its run in each page.
func (l paidRun) pages() iter.Seq2[uint64, paidRun] {
	return func(yield func(uint64, paidRun) bool) {
		for from, to := 0, 0; from < len(l.payments); from = to {
			page := l.payments[from].request / paidInPage
			for to < len(l.payments) && l.payments[to].request/paidInPage == page {
				to++
			}
			if !yield(page, paidRun{paidAt{l.height, from}, l.payments[from:to]}) {
				return
			}
		}
	}
}

// add takes a link's payments, in the order of their requests.
func (x *paidIndex) add(height uint64, payments []payment) {
	if x.byPage == nil {
		x.byPage = make(map[uint64][]paidRun)
	}
	link := paidRun{paidAt{height: height}, payments}
	x.links = append(x.links, link)
	for page, run := range link.pages() {
		x.byPage[page] = append(x.byPage[page], run)
	}
}

func (x *paidIndex) find(request uint64) paidAt {
	compare := func(p payment, request uint64) int { return cmp.Compare(p.request, request) }
	for _, run := range slices.Backward(x.byPage[request/paidInPage]) {
		if i, found := slices.BinarySearchFunc(run.payments, request, compare); found {
			return paidAt{run.height, run.index + i}
		}
	}
	return paidAt{}
}

// forget drops the links up to a height.
func (x *paidIndex) forget(height uint64) {
	for len(x.links) > 0 && x.links[0].height <= height {
		for page := range x.links[0].pages() {
			if runs := x.byPage[page]; len(runs) > 1 {
				x.byPage[page] = slices.Delete(runs, 0, 1)
			} else {
				delete(x.byPage, page)
			}
		}
		x.links[0], x.links = paidRun{}, x.links[1:]
	}
}
