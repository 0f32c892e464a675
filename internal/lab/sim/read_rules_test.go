package sim

import (
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// rulesRead is a read of treasury 0's rules.
type rulesRead struct {
	treasury.Rules
	answered bool
	took     time.Duration
}

func (c *calm) readRules(signer int) *rulesRead {
	r, start := &rulesRead{}, c.now
	c.nodes[signer].call(func(p *process, now time.Time) {
		view := func(t *plan.View) error { r.Rules = t.Rules(); return nil }
		p.replica.ReadRules(now, 0, view, func(err error) { r.answered, r.took = err == nil, c.now-start })
	})
	return r
}

// castAt has a member approve an action on the first rules, for so long.
func (c *calm) castAt(signer, member int, action charter.Action, lifetime time.Duration) {
	c.nodes[signer].call(func(p *process, now time.Time) {
		a, err := c.group.Committee.Approve(c.group.Keys[member].Identity, charter.Change{Action: action}, now.Add(lifetime))
		must(err)
		p.replica.Approve(now, a, func(error) {})
	})
}

func TestTheRulesAreReadWithoutARoundUntilAVoteHasExpired(t *testing.T) {
	c := newCalm(t, 1, 10)
	c.castAt(0, 0, charter.Close, 5*time.Second)
	c.play(2 * time.Second)
	before, r := len(c.rounds), c.readRules(1)
	c.play(5 * time.Second)
	if !r.answered || len(r.Pending) != 1 || r.took > 6*c.net.hop || len(c.rounds) > before {
		t.Errorf("with a vote that counts: %+v, in %d rounds", r, len(c.rounds)-before)
	}
	r = c.readRules(1)
	if c.play(time.Second); !r.answered || len(r.Pending) != 0 {
		t.Errorf("with a vote that has expired: %+v", r)
	}
}

// Signers 0 and 1 miss a pause, and 5 and 6 deny it. With one more, they would be a quorum.
func TestASignerThatMissedAPauseShowsNoOlderRules(t *testing.T) {
	c, cut := newCalm(t, 1, 10), true
	deny := indexes(func(i replica.Index) replica.Message { return replica.Index{Poll: i.Poll} })
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		if _, block := m.(*order.Block); block && cut && to < 2 {
			return nil
		}
		return deny(from, to, m)
	})
	for member := range 3 {
		c.castAt(3, member, charter.Pause, time.Hour)
	}
	c.play(100 * time.Millisecond)
	if !c.nodes[3].process.replica.Treasury().Rules().Paused || c.nodes[0].process.replica.Treasury().Rules().Paused {
		t.Fatal("the pause is not in force at signer 3 alone")
	}
	r := c.readRules(0)
	c.play(100 * time.Millisecond)
	cut = false
	if c.play(3 * time.Second); !r.answered || !r.Paused {
		t.Errorf("it shows %+v", r)
	}
}
