package replica

import (
	"iter"
	"math/bits"
	"slices"
)

// paidInPage is how many consecutive requests share an entry of a [paidIndex].
const paidInPage = 64

// paidIndex finds a request among the links of [confirmations]. A look-up holds a thousand ids, and the
// chain thousands of links. Requests are paid in about the order of their numbers, so it holds runs of
// them: a map of single requests would miss the cache twice for each.
type paidIndex struct {
	byPage map[uint64][]paidRun // oldest first
	links  []paidLink           // oldest first
}

type paidAt struct {
	height uint64 // zero for a request that no link has
	index  int
}

// paidRun is a link's payments in one page, and where the first lies.
type paidRun struct {
	paidAt
	requests uint64 // a set
}

type paidLink struct {
	height   uint64
	payments []payment
}

// pages cuts a link into its run in each page.
func (l paidLink) pages() iter.Seq2[uint64, paidRun] {
	return func(yield func(uint64, paidRun) bool) {
		for from, to := 0, 0; from < len(l.payments); from = to {
			page, run := l.payments[from].request/paidInPage, paidRun{paidAt: paidAt{l.height, from}}
			for ; to < len(l.payments) && l.payments[to].request/paidInPage == page; to++ {
				run.requests |= 1 << (l.payments[to].request % paidInPage)
			}
			if !yield(page, run) {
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
	link := paidLink{height, payments}
	x.links = append(x.links, link)
	for page, run := range link.pages() {
		x.byPage[page] = append(x.byPage[page], run)
	}
}

func (x *paidIndex) find(request uint64) paidAt {
	bit := uint64(1) << (request % paidInPage)
	for _, run := range slices.Backward(x.byPage[request/paidInPage]) {
		if run.requests&bit != 0 {
			return paidAt{run.height, run.index + bits.OnesCount64(run.requests&(bit-1))}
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
		x.links[0], x.links = paidLink{}, x.links[1:]
	}
}
