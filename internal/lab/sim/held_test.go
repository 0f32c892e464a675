package sim

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// The random seeds seldom owe nothing but held requests, so this tries the check's exemption for them.
func TestPromise5ExcusesAHeldRequestOnlyAfterAPause(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{true, false} {
		c := crowd{newCalm(t, 1, 500, sharing(500, time.Hour))}
		c.play(2 * time.Second)
		c.send(loud, 3, time.Hour, 5000)
		for range 3 {
			c.play(time.Second)
			c.followRunbook()
		}
		c.play(time.Second)
		if !paused {
			for _, r := range c.clients.requests {
				r.pauses = nil
			}
		}
		c.watchProgress()
		c.play(resumeLimit + time.Second)
		excused := c.Reached["progress: only held requests were owed"] > 0
		if failed := c.Err != nil && strings.Contains(c.Err.Error(), "promise 5"); excused != paused || failed == paused || paused && c.Err != nil {
			t.Errorf("with a pause on record: %v, it is excused: %v (%v)", paused, excused, c.Err)
		}
	}
}

func TestPromise5ExcusesAHoldWithoutAPauseOnlyIfThePolicyForbidsTheRequest(t *testing.T) {
	t.Parallel()
	for _, forbidden := range []bool{true, false} {
		c := crowd{newCalm(t, 1, 500, sharing(500, time.Hour))}
		c.play(2 * time.Second)
		c.send(loud, 3, time.Hour, 5000)
		c.play(time.Second)
		policy := c.group.Charter.Policy
		policy.MaxAmount = 4000
		c.putToOperators(charter.Change{Action: charter.SetPolicy, Policy: &policy})
		c.play(time.Second)
		if !forbidden { // the check takes them for smaller than the group does
			for _, r := range c.clients.requests {
				r.chosen = &version{withdrawal: r, amount: policy.MaxAmount}
			}
		}
		c.watchProgress()
		c.play(resumeLimit + time.Second)
		excused := c.Reached["progress: only held requests were owed"] > 0
		if failed := c.Err != nil && strings.Contains(c.Err.Error(), "promise 5"); excused != forbidden || failed == forbidden || forbidden && c.Err != nil {
			t.Errorf("forbidden: %v, and it is excused: %v (%v)", forbidden, excused, c.Err)
		}
	}
}

func TestTheCheckLetsACloseCancelOnlyWhatANewPolicyForbids(t *testing.T) {
	t.Parallel()
	for _, forbidden := range []bool{true, false} {
		c := crowd{newCalm(t, 1, 500, sharing(500, time.Hour))}
		c.play(2 * time.Second)
		c.send(loud, 3, time.Hour, 5000)
		c.play(time.Second)
		c.Seed += firstClosing
		policy := c.group.Charter.Policy
		policy.MaxAmount = 4000
		if !forbidden { // the check takes them for smaller than the group does
			for _, r := range c.clients.requests {
				r.versions = []*version{{withdrawal: r, amount: policy.MaxAmount}}
			}
		}
		for _, change := range []charter.Change{{Action: charter.SetPolicy, Policy: &policy}, {Action: charter.Close}} {
			change.Version = c.rules().Version
			c.putToOperators(change)
			c.play(time.Second)
		}
		c.read(c.nodes[0], c.clients.requests...)
		c.play(time.Second)
		accepted := c.Err == nil && c.clients.requests[0].refusal == request.CodeCancelled
		if failed := c.Err != nil && strings.Contains(c.Err.Error(), "is cancelled"); accepted != forbidden || failed == forbidden {
			t.Errorf("forbidden: %v, and the cancel is accepted: %v (%v)", forbidden, accepted, c.Err)
		}
	}
}
