package replica

import (
	"slices"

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
	pauses, others [][]*call // by member
	idle           []*call
	turn           int // the member that goes first in the next block
}

func newApprovals(members int) approvals {
	return approvals{pauses: make([][]*call, members), others: make([][]*call, members)}
}

func (as *approvals) queueOf(t *treasury.Treasury, a *charter.Approval) (queue *[]*call, limit int) {
	switch {
	case !t.Wants(a):
		return &as.idle, maxIdleApprovals
	case a.Change.Action == charter.Pause:
		return &as.pauses[a.Member], maxMemberApprovals
	}
	return &as.others[a.Member], maxMemberApprovals
}

func (as *approvals) hasRoom(t *treasury.Treasury, a *charter.Approval) bool {
	queue, limit := as.queueOf(t, a)
	*queue = slices.DeleteFunc(*queue, (*call).finished) // a signer that makes no blocks drops them only here
	return len(*queue) < limit
}

func (as *approvals) add(t *treasury.Treasury, c *call) {
	queue, _ := as.queueOf(t, c.approval)
	c.carried, *queue = false, append(*queue, c)
}

func (as *approvals) any() bool {
	waits := func(queue []*call) bool { return len(queue) > 0 }
	return len(as.idle) > 0 || slices.ContainsFunc(as.pauses, waits) || slices.ContainsFunc(as.others, waits)
}

// take puts pauses in the payload, and then other approvals up to the first large one. It returns
// the calls that ride on the block.
func (as *approvals) take(t *treasury.Treasury, payload *treasury.Payload) (controlCalls []*call) {
	controlCalls, as.idle = as.idle, nil
	members := len(as.pauses)
	as.turn = (as.turn + 1) % members
	for i := 0; i < members && len(payload.Approvals) < treasury.MaxApprovals-1; i++ {
		controlCalls = takeFirst(t, &as.pauses[(as.turn+i)%members], payload, controlCalls)
	}
	for i := 0; i < members*treasury.MaxApprovals && len(payload.Approvals) < treasury.MaxApprovals; i++ {
		before := len(payload.Approvals)
		controlCalls = takeFirst(t, &as.others[(as.turn+i)%members], payload, controlCalls)
		if len(payload.Approvals) > before && len(payload.Approvals[before].Append(nil)) > smallApproval {
			break
		}
	}
	return controlCalls
}

// takeFirst moves a queue's first approval that is still wanted into the payload. Its copies, and
// those that are no longer wanted, ride along.
func takeFirst(t *treasury.Treasury, queue *[]*call, payload *treasury.Payload, controlCalls []*call) []*call {
	var taken *charter.Approval
	*queue = slices.DeleteFunc(*queue, func(c *call) bool {
		wanted := !c.finished() && t.Wants(c.approval)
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
