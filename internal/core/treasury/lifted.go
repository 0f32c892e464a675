package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

func liftedKey(child uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partLifted, Page: child}
}

// noteLifted keeps, for ever, which transaction the newest template speeds up. For a child's child, that is the first parent.
func (a *account) noteLifted(l *link) {
	if a.agreed.has(childrenNamed) {
		a.records.store.Set(liftedKey(a.flights.next-1), append([]byte(nil), l.txid[:]...))
	}
}

// liftedBy returns the transaction that a settled template sped up. It is zero unless that is a child of plan 7 or later.
func (g *group) liftedBy(n uint64, s *settlement) (txid bitcoin.TxID) {
	if s.kind == kindChild {
		g.records.store.ReadIfAny(liftedKey(n), func(r *codec.Reader) { r.Fill(txid[:]) })
	}
	return txid
}
