package group

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
)

// errand is the loan of an [adder], which does its sums only when it is back.
type errand struct{ ran bool }

func (e *errand) Apply() { e.ran = true }
func (*errand) Flush()   {}
func (*errand) Presave() {}

type lendingAdder struct {
	*adder
	last *errand
}

func (a *lendingAdder) Lend(order.Epoch) Borrower {
	a.last = new(errand)
	return a.last
}

// deferring writes at once, and says so only when the test sends on done.
type deferring struct {
	store.KV
	done chan struct{}
}

func (d deferring) Unwaiting() store.Reader { return d.KV }

func (d deferring) WriteBehind(fill func(*store.Batch, func())) <-chan struct{} {
	var b store.Batch
	fill(&b, func() {})
	_ = d.Write(&b)
	return d.done
}

// lenders returns a sound group with much to add, and the first loan of member 0.
func lenders(t *testing.T) (*adders, *Loan) {
	g := &adders{t: t, now: start, unsent: make([]addend, 7)}
	for i := range 7 {
		disk := memstore.New()
		must(t, found(disk.Disk))
		g.members = append(g.members, openMember(t, g.now, i, disk.Disk))
	}
	g.play(time.Second)
	m := g.members[0]
	m.cfg.Limits.LendFrom, m.state.machine = 1, &lendingAdder{adder: m.app.(*adder)}
	g.unsent = slices.Repeat([]addend{40}, 7)
	for range 100 {
		g.play(time.Millisecond)
		if loan := m.Lend(g.now); loan != nil {
			return g, loan
		}
	}
	t.Fatal("it lent nothing")
	return nil, nil
}

func TestAMemberMakesOneBlockDuringALoanAndThenWaitsForIt(t *testing.T) {
	g, loan := lenders(t)
	m := g.members[0]
	o, epoch := m.state.order, loan.epoch.Round
	g.play(20 * time.Millisecond)
	require.Equal(t, []uint64{epoch, epoch - 1}, []uint64{o.Next(), m.state.outcomes.Head().Height}, "the order stays before the epoch")
	require.Equal(t, epoch+3, o.Last())
	require.Greater(t, o.Frontier().Top, epoch+10, "its peers go on")

	for range 1000 {
		for ; loan != nil; loan = m.Lend(g.now) {
			loan.Run()
			m.Returned(g.now, loan)
			m.Decide(g.now)
		}
		g.play(time.Millisecond)
		loan = m.Lend(g.now)
	}
	g.wantSum(7 * 40)
}

// Whoever sees that a write has ended drops its layers, which the loan may be reading.
func TestAMemberLeavesThePagesToItsLoan(t *testing.T) {
	g, _ := lenders(t)
	pages, done := g.members[0].state.storage.states, make(chan struct{}, 1)
	pages.KV = deferring{pages.KV, done}
	must(t, pages.Commit(0, nil, new(store.Batch)))
	done <- struct{}{}
	g.play(20 * time.Millisecond)
	require.Len(t, done, 1)
}

func TestALoanNeverRunsOnceItsStateIsGone(t *testing.T) {
	for name, end := range map[string]func(*Member){
		"closed":  func(m *Member) { must(t, m.Close()) },
		"dropped": (*Member).dropState,
		"left":    (*Member).Leave,
	} {
		g, loan := lenders(t)
		work := g.members[0].state.machine.(*lendingAdder).last
		end(g.members[0])
		loan.Run()
		require.False(t, work.ran, name)
	}
}
