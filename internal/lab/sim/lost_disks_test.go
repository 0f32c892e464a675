package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

// lostDisks is a schedule in which signers 2, 3 and 4 lose their disks in turn, within one round.
// The blocks that they signed last have reached only signers 0 and 1, which 5 and 6 can't hear.
type lostDisks struct {
	*calm
	round   uint64    // of the contested slot, which is signer 0's
	rest    order.Set // 5, 6 and those with a new disk
	leaving int       // the next to lose its disk
	// early has all three certify the slot at once. Otherwise each does so just before its turn, and a
	// recovering signer is denied nothing that its witnesses hold.
	early bool
}

// near reports whether a signer hears 0 and 1.
func (s *lostDisks) near(signer int) bool {
	return signer < 2 || signer == s.leaving && !s.rest.Has(signer)
}

func (s *lostDisks) arrives(from, to int, m replica.Message) bool {
	b, isBlock := m.(*order.Block)
	switch {
	case !isBlock:
		_, isStatus := m.(group.PeerStatus)
		return from >= 2 || s.near(to) || !isStatus && !s.rest.Has(to)
	case b.Round == s.round && b.Author == 0: // too late for 5 and 6 to support it
		return to < 5 || s.rounds[s.round+1][to] != nil
	case b.Round <= s.round:
		return true
	case s.rest.Has(b.Author) && b.Content.(*replica.Content).Incarnation == s.nodes[b.Author].process.life:
		return s.rest.Has(to)
	case b.Round == s.round+1:
		return b.Author >= 2 || s.near(to) || s.early && !s.rest.Has(to)
	}
	return s.near(to)
}

func (s *lostDisks) run() {
	s.setScript(func(from *node, to int, m replica.Message) replica.Message {
		if !s.arrives(from.member, to, m) {
			return nil
		}
		return m
	})
	for signer := range 2 {
		v := s.newRequest()
		v.amount = 50_000
		s.submit([]*version{v}, slices.Values([]int{signer}))
	}
	s.play(300 * time.Millisecond)
	for _, s.leaving = range []int{2, 3, 4} {
		s.play(time.Second)
		s.t.Logf("before signer %d loses its disk:\n%s", s.leaving, s.describe())
		n := s.nodes[s.leaving]
		s.rest = s.rest.With(s.leaving)
		n.wipe()
		n.start()
		if !s.playUntil(10*time.Second, func() bool { return !n.unsound }) {
			break // the next loss waits until this one is ready
		}
	}
	s.play(3 * time.Second)
	s.setScript(nil)
}

func TestDisksLostInTurnLeaveOneHistory(t *testing.T) {
	for name, early := range map[string]bool{"certified at once": true, "certified in turn": false} {
		t.Run(name, func(t *testing.T) {
			c := newCalm(t, 1, 100)
			c.pay()
			c.play(time.Second)
			s := &lostDisks{calm: c, round: c.report(0).Round + 1, rest: order.Set(0).With(5).With(6), leaving: -1, early: early}
			s.run()
			if !c.payEverything() {
				t.Errorf("%v\n%s", c.Err, c.describe())
			}
		})
	}
}
