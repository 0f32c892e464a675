package group

import (
	"sync"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/core/order"
)

// This file keeps large epochs off the member's goroutine, so that it makes, syncs and sends its next block meanwhile.
//
// The order stays before a lent epoch until the result is back. So to all other parts, and to its peers, the member looks
// like one that has yet to receive the blocks which decide that epoch. No rule of safety depends on when it does.
//
// Invariant: while a loan is out, only that touches the machine's state and its pages. The steps that need those wait for
// the turn in which the loan ends, which comes before the next begins.

// While epochs take longEpoch, small ones are lent too. A few bytes of votes or reports can move thousands of templates on.
const longEpoch = 4 * time.Millisecond

// A Loan is the work of one epoch.
type Loan struct {
	epoch    order.Epoch
	presaves bool
	beganAt  time.Time

	mu   sync.Mutex // held while the work runs
	work func()     // nil once the loan is called off
}

// Run does the work. It may run in any goroutine.
func (l *Loan) Run() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.work != nil {
		l.work()
	}
}

// lending is a state's part in loans.
type lending struct {
	left   *order.Epoch // decided, and waiting for [Member.Lend]
	loan   *Loan
	nextAt uint64 // the order's next epoch when the member made its last block

	usual   time.Duration // what an epoch has lately spent on a loan
	backlog time.Duration // see [State.SetBacklog]
}

// timeEpoch takes how long an epoch was lent. Rounds can't be quicker than epochs, though the time from a block to its
// quorum no longer shows that. Timeouts and the places in a block go by the time of a round.
func (s *State) timeEpoch(lent time.Duration) {
	s.usual += (max(lent, 0) - s.usual) / 4
	s.SetBacklog(s.backlog)
}

func (s *State) lent() bool { return s.loan != nil }

// leaveToLoan reports whether the next epoch is decided and worth a loan, and then keeps it for one.
func (s *State) leaveToLoan(now time.Time) bool {
	_, lends := s.machine.(Lender)
	if !lends || s.cfg.Limits.LendFrom == 0 || s.recovery.stage != Sound || s.standing.ended || s.standing.Behind() {
		return false
	}
	e, ok := s.order.Peek(now)
	if !ok || !s.worthALoan(e) {
		return false
	}
	s.storeAccepted()
	e = e.Bound(s.cfg.Limits.EpochBytes)
	if s.stowed.fillIn(e) {
		s.left = &e
	}
	return true
}

// worthALoan weighs an epoch's work against the round that a loan can cost, since a block that is made meanwhile attests
// and forecasts one epoch less. So the limits grow with the rounds, where distance makes those long.
func (s *State) worthALoan(e order.Epoch) bool {
	scale := 1
	if s.order.Far() {
		scale = max(int(s.order.TransitTime()/longEpoch), 1)
	}
	return payloadBytes(e) >= scale*s.cfg.Limits.LendFrom || s.usual >= time.Duration(scale)*longEpoch
}

func payloadBytes(e order.Epoch) (bytes int) {
	for _, b := range e.Blocks {
		bytes += len(b.Payload)
	}
	return bytes
}

// Lend returns the epoch that the last turn has left to a loan, or nil. An owner that sets [Limits.LendFrom] calls it after
// each turn. It has the loan run, and hands it back to [Member.Returned].
func (m *Member) Lend(now time.Time) *Loan {
	s := m.state
	if s == nil || s.left == nil || m.err != nil {
		return nil
	}
	e := *s.left
	invariant.Assert(e.Round == s.order.Next() && !s.lent(), "only the next epoch is lent")
	flushes, presaves := s.storage.nearsCheckpoint(e), !now.Before(s.storage.flushDue())
	borrower := s.machine.(Lender).Lend(e)
	s.left, s.loan = nil, &Loan{epoch: e, presaves: presaves, beganAt: now, work: func() {
		borrower.Apply()
		if flushes {
			borrower.Flush()
		} else if presaves {
			borrower.Presave()
		}
	}}
	return s.loan
}

// Returned ends a loan that has run, and passes its epoch. After an error there, the next call must begin a turn.
func (m *Member) Returned(now time.Time, l *Loan) {
	s := m.state
	if s == nil || s.loan != l || m.err != nil {
		return
	}
	e, ok := s.order.Decide(now)
	invariant.Assert(ok && e.Slots == l.epoch.Slots && len(e.Blocks) == len(l.epoch.Blocks), "an epoch that was decided stays so")
	s.loan = nil
	s.timeEpoch(now.Sub(l.beganAt))
	if l.presaves {
		s.storage.flushed, s.storage.flushedAt = e.Round, now
	}
	s.pass(now, l.epoch)
}

// callOff waits for any loan that is running, and keeps one from beginning. The machine's state is then of no further use.
func (m *Member) callOff() {
	if s := m.state; s != nil && s.lent() {
		s.loan.mu.Lock()
		defer s.loan.mu.Unlock()
		s.loan.work = nil
	}
}

// outrunsMachine reports whether the member must hold its next block back, because rounds are quicker than its epochs. It may
// be one epoch behind. Beyond that it makes a block for every other epoch, so it catches up, and its clients are still heard.
func (s *State) outrunsMachine() bool {
	if !s.lent() && s.left == nil {
		return false
	}
	f := s.order.Frontier()
	return f.Top > f.Next+2 && f.Next < s.nextAt+2
}
