package client

import (
	"fmt"
	"slices"

	"quorate/internal/server/api/wire"
)

// While a group works, no two honest pages of treasuries need be equal. So a page is split in two. Its *shape* changes only
// by a vote, and enough signers must give the same. All that moves with deposits and requests is merged figure by figure.

// A gauged field of a treasury is one that moves, as a number.
type gauged struct {
	get func(*wire.Treasury) int64
	set func(*wire.Treasury, int64)
}

func amountIn(field func(*wire.Treasury) *int64) gauged {
	return gauged{func(t *wire.Treasury) int64 { return *field(t) }, func(t *wire.Treasury, n int64) { *field(t) = n }}
}

func flagIn(field func(*wire.Treasury) *bool) gauged {
	get := func(t *wire.Treasury) int64 {
		if *field(t) {
			return 1
		}
		return 0
	}
	return gauged{get, func(t *wire.Treasury, n int64) { *field(t) = n == 1 }}
}

var gaugedFields = [...]gauged{
	amountIn(func(t *wire.Treasury) *int64 { return &t.Balance }),
	amountIn(func(t *wire.Treasury) *int64 { return &t.Frozen }),
	amountIn(func(t *wire.Treasury) *int64 { return &t.GivenUp }),
	flagIn(func(t *wire.Treasury) *bool { return &t.Due }),
	flagIn(func(t *wire.Treasury) *bool { return &t.HasScreened }),
}

func shapeOf(page Treasuries) string {
	page.Treasuries = slices.Clone(page.Treasuries)
	for i := range page.Treasuries {
		page.Treasuries[i].MovesWait = ""
		for _, field := range gaugedFields {
			field.set(&page.Treasuries[i], 0)
		}
	}
	return fmt.Sprintf("%#v", page)
}

// readings is what signers have said of one treasury during a call.
type readings struct {
	figures [len(gaugedFields)]spans[int64]
	waits   tally[string] // a text has no middle: one between two true ones could be a lie
	vouched *string       // the latest that enough signers have given
}

// merge adds one signer's word, and replaces what moves in it. It reports whether enough signers bear all of that out.
func (s *readings) merge(signer int, t *wire.Treasury, weakQuorum int) bool {
	if s.waits.add(signer, t.MovesWait) >= weakQuorum {
		s.vouched = new(t.MovesWait)
	}
	settled := s.vouched != nil
	if settled {
		t.MovesWait = *s.vouched
	}
	for i, field := range gaugedFields {
		s.figures[i].add(signer, field.get(t))
		middle, ok := s.figures[i].middle(weakQuorum)
		field.set(t, middle)
		settled = settled && ok
	}
	return settled
}
