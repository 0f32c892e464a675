package replica

import (
	"slices"

	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

const (
	maxMemberApprovals = 64   // in one of a member's two queues
	maxIdleApprovals   = 256  // that could change nothing
	smallApproval      = 1024 // bytes
)

// approvals queues operators' approvals so that a vote to pause is in the next block or two, whatever
// else is sent. Anyone can deliver an approval, as often as it likes, and a liar can sign any number.
//
// So each member has one queue for pauses and one for the rest. An approval that could change nothing
// is in neither, and takes no room in a block. Its call still waits for a block to be ordered, since
// it may be this signer's state that is behind.
type approvals struct {
	plan           *plan.Runner
	pauses, others [][]*call // by member
	idle           []*call
	turn           int // the member that goes first in the next block
}

func newApprovals(members int, runner *plan.Runner) approvals {
	return approvals{plan: runner, pauses: make([][]*call, members), others: make([][]*call, members)}
}

// wanted is [treasury.Treasury.Wants]. While the plan is lent, the last verdict stands. Each call has had one, when it was let in.
func (as *approvals) wanted(c *call) bool {
	_ = as.plan.ReadNow(func(v *plan.View) error {
		c.wanted = v.Wants(c.approval)
		return nil
	})
	return c.wanted
}

func (as *approvals) queueOf(c *call) (queue *[]*call, limit int) {
	a := c.approval
	switch {
	case !as.wanted(c):
		return &as.idle, maxIdleApprovals
	case a.Change.Action == charter.Pause:
		return &as.pauses[a.Member], maxMemberApprovals
	}
	return &as.others[a.Member], maxMemberApprovals
}

func (as *approvals) hasRoom(c *call) bool {
	queue, limit := as.queueOf(c)
	*queue = slices.DeleteFunc(*queue, (*call).finished) // a signer that makes no blocks drops them only here
	return len(*queue) < limit
}

func (as *approvals) add(c *call) {
	queue, _ := as.queueOf(c)
	c.carried, *queue = false, append(*queue, c)
}

func (as *approvals) any() bool {
	waits := func(queue []*call) bool { return len(queue) > 0 }
	return len(as.idle) > 0 || slices.ContainsFunc(as.pauses, waits) || slices.ContainsFunc(as.others, waits)
}

// take puts pauses in the payload, and then other approvals up to the first large one. It returns
// the calls that ride on the block.
func (as *approvals) take(payload *treasury.Payload) (controlCalls []*call) {
	controlCalls, as.idle = as.idle, nil
	members := len(as.pauses)
	as.turn = (as.turn + 1) % members
	for i := 0; i < members && len(payload.Approvals) < treasury.MaxApprovals-1; i++ {
		controlCalls = as.takeFirst(&as.pauses[(as.turn+i)%members], payload, controlCalls)
	}
	for i := 0; i < members*treasury.MaxApprovals && len(payload.Approvals) < treasury.MaxApprovals; i++ {
		before := len(payload.Approvals)
		controlCalls = as.takeFirst(&as.others[(as.turn+i)%members], payload, controlCalls)
		if len(payload.Approvals) > before && len(payload.Approvals[before].Append(nil)) > smallApproval {
			break
		}
	}
	return controlCalls
}

// takeFirst moves a queue's first approval that is still wanted into the payload. Its copies, and
// those that are no longer wanted, ride along.
func (as *approvals) takeFirst(queue *[]*call, payload *treasury.Payload, controlCalls []*call) []*call {
	var taken *charter.Approval
	*queue = slices.DeleteFunc(*queue, func(c *call) bool {
		wanted := !c.finished() && as.wanted(c)
		if wanted && taken == nil {
			taken, payload.Approvals = c.approval, append(payload.Approvals, c.approval)
		}
		c.carried = wanted && c.approval.Signature == taken.Signature
		if wanted && !c.carried {
			return false
		}
		controlCalls = append(controlCalls, c)
		return true
	})
	return controlCalls
}
