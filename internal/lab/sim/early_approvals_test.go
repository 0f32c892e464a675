package sim

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// An operator keeps trying to pause a group that has no quorum, at a signer that has restarted.
func TestApprovalsThatWereTurnedAwayTakeNoRoom(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.keepDown(0, 1, 2, 3)
	c.bringUp(0)
	approval := c.approve(0, charter.Change{Action: charter.Pause})
	for try := 1; try <= 20; try++ {
		var got error
		c.nodes[0].call(func(p *process, now time.Time) { p.replica.Approve(now, approval, func(err error) { got = err }) })
		c.play(time.Second)
		if why, _ := errors.AsType[*request.Error](got); why == nil || why.Code != request.CodeRecovering {
			t.Fatalf("try %d gives %v", try, got)
		}
	}
}
