package signer

import (
	"runtime"
	"time"

	"quorate/internal/core/group"
)

// lendFrom is the size, in bytes of payloads, from which an epoch leaves the loop: about fifty requests. A block that is
// made during a loan attests one epoch less, which a shorter epoch would not make up for. See journal/plan-off-the-loop.md.
var lendFrom = 8 << 10

// lendsFrom returns [group.Limits.LendFrom]. On one core a loan would only add switches.
func lendsFrom() int {
	if runtime.NumCPU() == 1 {
		return 0
	}
	return lendFrom
}

// loans has a goroutine apply the large epochs, while the loop goes on with rounds, signing and clients.
type loans struct {
	due      chan *group.Loan // nil until the first
	returned *group.Loan
}

// lend begins the loan that the last turn has left, if any.
func (l *loop) lend(now time.Time) {
	l.feedHeldUp(now)
	loan := l.replica.Lend(now)
	if loan == nil {
		return
	}
	if l.loans.due == nil {
		l.loans.due = make(chan *group.Loan, 1)
		l.work.Go(l.runLoans)
	}
	select {
	case <-l.loans.due: // it was called off before it began
	default:
	}
	l.loans.due <- loan
}

func (l *loop) runLoans() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case loan := <-l.loans.due:
			loan.Run()
			l.postBack(func(time.Time) { l.loans.returned = loan })
		}
	}
}

// takeBack comes after a turn's events, since none may follow an epoch that has failed.
func (l *loop) takeBack(now time.Time) {
	if loan := l.loans.returned; loan != nil {
		l.loans.returned = nil
		l.replica.Returned(now, loan)
	}
}

// feedHeldUp gives the streams their share of the turn before the plan leaves again, if the last loan has kept one waiting.
// At full load the plan is at home for no other part of any turn, so a stream that lags would never catch up.
func (l *loop) feedHeldUp(now time.Time) {
	if !l.replica.TakeHeldUp() {
		return
	}
	l.publishPolicy()
	for end := now.Add(l.share); now.Before(end); now = time.Now() {
		if again := l.publish(now); again.IsZero() || again.After(now) {
			return
		}
	}
}
