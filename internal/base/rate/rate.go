// Package rate limits how often work is done. It reads no clock, so a state machine can use it.
package rate

import "time"

// Limiter limits the rate of some work, whose cost is stated as the time that it takes to earn. The work may
// run into debt, since its cost is often known only afterwards. The zero value has earned all that it may.
type Limiter struct{ paidAt time.Time }

// Open reports whether less than credit is owed, so that more work may begin.
func (l *Limiter) Open(now time.Time, credit time.Duration) bool {
	return l.paidAt.Before(now.Add(credit))
}

// OpensAfter returns the last moment at which credit, or more, is owed.
func (l *Limiter) OpensAfter(credit time.Duration) time.Time { return l.paidAt.Add(-credit) }

// Spend notes work that was done.
func (l *Limiter) Spend(now time.Time, cost time.Duration) {
	if l.paidAt.Before(now) {
		l.paidAt = now
	}
	l.paidAt = l.paidAt.Add(cost)
}
