package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
)

// Signers take no more of a requester's withdrawals while too many wait. That is just when it may want to cancel some.
func TestACancelGetsPastAFullBacklog(t *testing.T) {
	t.Parallel()
	c := crowd{newCalm(t, 1, 10, sharing(500, time.Hour))}
	c.limits.Parked = 20
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
	s := c.send(loud, 10, 100*time.Millisecond, 5000)
	c.play(2 * time.Second)
	first := s.sent[0]
	if first.status != request.Received || s.count(request.Received) == len(s.sent) {
		t.Fatalf("the backlog is not full\n%s", c.describe())
	}
	c.cancelOwn(first)
	if c.play(time.Second); c.Err != nil || first.refusal != request.CodeCancelled {
		t.Fatalf("it is %v: %v", first.status, c.Err)
	}
}
