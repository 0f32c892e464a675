package replica

// paidIndex finds a request among the links of [confirmations]. A look-up holds a thousand ids, and the
// chain thousands of links.
type paidIndex struct {
	byRequest map[uint64]paidAt
	links     []paidLink // by ascending height
}

type paidAt struct {
	height uint64 // zero for a request that no link has
	index  int
}

type paidLink struct {
	height   uint64
	payments []payment
}

func (x *paidIndex) add(height uint64, payments []payment) {
	if x.byRequest == nil {
		x.byRequest = make(map[uint64]paidAt)
	}
	x.links = append(x.links, paidLink{height, payments})
	for i, p := range payments {
		x.byRequest[p.request] = paidAt{height, i}
	}
}

// forget drops the links up to a height.
func (x *paidIndex) forget(height uint64) {
	for len(x.links) > 0 && x.links[0].height <= height {
		for _, p := range x.links[0].payments {
			if x.byRequest[p.request].height <= height {
				delete(x.byRequest, p.request)
			}
		}
		x.links[0], x.links = paidLink{}, x.links[1:]
	}
}
