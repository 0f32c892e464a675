package sim

import (
	"strings"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// rulesInForce returns the rules as this signer knows them, or nil if it has no state.
func (p *process) rulesInForce() *treasury.Rules {
	if p.replica.Treasury() == nil {
		return nil
	}
	rules := p.replica.Treasury().Rules()
	return &rules
}

// checkLeftOpen checks that the rules gave a reason for each item of a batch that got no outcome. first are
// those that were in force when the call began.
func (p *process) checkLeftOpen(b *request.Batch, answers []request.Answer, first *treasury.Rules) {
	last := p.rulesInForce()
	if last.Version > first.Version+1 { // the batch may have met those in between
		return
	}
	for _, a := range answers {
		if a.Err != nil && a.Err.Code == request.CodeUnavailable && p.w.fillsDisks() {
			p.w.count("no room")
			continue
		}
		if a.Err != nil && !a.Err.Final() && !warrants(first, b, a.Err) && !warrants(last, b, a.Err) {
			p.w.fail("%v leaves %s open for no good reason: %v", p.node, a.ID, a.Err)
		}
	}
}

func warrants(rules *treasury.Rules, b *request.Batch, why *request.Error) bool {
	_, listed := rules.Policy.Requester(b.Key[:])
	switch why.Code {
	case request.CodeKeyNotListed:
		return !listed
	case request.CodePaused:
		return listed && rules.Paused
	case request.CodeClosed:
		return listed && rules.Closed
	case request.CodeFeeLimit:
		return listed
	case request.CodeUndecided:
		return listed && (!forVolume(why) || rules.Policy.VolumeLimit > 0)
	}
	return false
}

func forVolume(why *request.Error) bool { return strings.Contains(why.Message, "volume limit") }
