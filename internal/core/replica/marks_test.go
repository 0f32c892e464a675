package replica

import (
	"testing"

	"quorate/internal/core/order"
)

// A block is accepted only after its sync, and the stream may reach the ledger's end meanwhile.
func TestAnOwnBlockFromBeforeTheCapDoesNotBringItsMarkBack(t *testing.T) {
	m := marks{order: serving(t, seven).running.order, of: make([]uint64, 7), sureIn: make([]uint64, 7)}
	m.raise(0, 30)
	b := &order.Block{Ref: order.Ref{Round: 9}}
	b.Content = &Content{Mark: m.own(), Unsure: true}
	m.capOwn(2)
	if m.noteBlock(b); m.own() != 2 {
		t.Errorf("the mark is %d", m.own())
	}
	m.raise(0, 3)
	b.Round, b.Content = 10, &Content{Mark: m.own()}
	if m.noteBlock(b); m.own() != 3 {
		t.Errorf("after a new entry, the mark is %d", m.own())
	}
}
