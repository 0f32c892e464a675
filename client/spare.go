package client

import (
	"sync"

	"quorate/internal/server/api/wire"
)

// maxSpare is beyond any honest answer's length. A liar's longer list is not kept.
const maxSpare = 4096

// spareResults keeps the lists that answers are decoded into, which would otherwise be a fifth of all that a
// busy client allocates. Words copy what they need, so nothing points into a list once it is examined.
var spareResults = sync.Pool{New: func() any { return new([]Result) }}

// borrowResults gives a an empty list with room, until the function that it returns is called.
func borrowResults(a *wire.Results) (giveBack func()) {
	spare := spareResults.Get().(*[]Result)
	a.Results = *spare
	return func() {
		if cap(a.Results) > maxSpare {
			return
		}
		clear(a.Results)
		*spare, a.Results = a.Results[:0], nil
		spareResults.Put(spare)
	}
}
