package catchup

import "time"

// Throttle limits the rate of some work, whose cost is stated as the time that it takes to earn.
// The zero value has earned all that it may.
type Throttle struct{ paidAt time.Time }

// Open reports whether less than credit is owed, so that more work may begin.
func (t *Throttle) Open(now time.Time, credit time.Duration) bool {
	return t.paidAt.Before(now.Add(credit))
}

// Spend notes work that was done.
func (t *Throttle) Spend(now time.Time, cost time.Duration) {
	if t.paidAt.Before(now) {
		t.paidAt = now
	}
	t.paidAt = t.paidAt.Add(cost)
}
