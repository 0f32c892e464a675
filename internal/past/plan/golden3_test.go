package plan_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/past/oldchange"
)

// saga3 goes through a group's life and into its successor's, and counts what only rules 3 and later do.
type saga3 struct {
	*saga
	t      *testing.T
	counts struct{ Held, Released, Claimed, Closed, Sweeps, Inherited uint64 }
	report strings.Builder
}

// run takes a number of steps, with the runbook for a stolen key all along.
func (s *saga3) run(steps int) {
	for range steps {
		held := s.Summary().HeldRequests
		s.rob()
		s.step()
		s.counts.Released += held - min(held, s.Summary().HeldRequests)
		for _, a := range s.answers {
			switch {
			case code(a) == request.CodeClosed:
				s.counts.Closed++
			case a.Retry && a.Number <= s.Group.Charter.Predecessor.Requests:
				s.counts.Inherited++
			case a.Retry && a.Requester == "retired":
				s.counts.Claimed++
			}
		}
		if s.Epoch%100 == 0 {
			restart(s.World)
		}
	}
}

// end reports the hash of the history and the store after a stage, so that a diff shows where they part.
func (s *saga3) end(stage string) {
	restart(s.World)
	fmt.Fprintf(&s.report, "%-9s %s %+v\n", stage, s.sum(dump(s.t, s.KV)), s.counts)
}

func (s *saga3) resume() {
	if s.Rules().Paused {
		enact(s.World, oldchange.Change{Action: oldchange.Resume})
	}
}

// steal has some requests wait for a shared transaction, and the operators remove their key meanwhile.
func (s *saga3) steal() {
	s.resume()
	s.Deposit(1e8)
	was := *s.Rules().Policy
	listKeys(s.World, spare, stolen)
	setPolicy(s.World, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.VolumeLimit, p.VolumeWindow = 500, time.Second, 0, 0
	})
	for i := range 5 {
		s.Withdraw(fmt.Sprint("loot", s.Epoch, i), 5000)
	}
	s.Step()
	followRunbook(s.World)
	s.counts.Held += s.Summary().HeldRequests
	setPolicy(s.World, func(p *charter.Policy) { was.Requesters = p.Requesters; *p = was })
}

func (s *saga3) live(seed, version int) {
	listKey(s.World, "retired", requester)
	for range 100 {
		s.request()
		s.Step()
	}
	listKey(s.World, requester, requester)
	s.Speaks = 1 + seed%2 // half stay under rules 2 for a while
	for range 20 {
		s.request()
		s.Step()
	}
	upgradeTo(s.World, version)
	setPolicy(s.World, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait = seed/2*20, time.Duration(seed/2)*40*time.Millisecond
	})
	for range 3 {
		s.run(300)
		s.steal() // the last of these stay held, and are handed over
	}
	s.end("open")

	enact(s.World, oldchange.Change{Action: oldchange.Close})
	s.run(100)
	s.resume()
	s.Settle(5000)
	s.end("closed")

	next := succeed(s.t, s.World, 4, func(c *charter.Charter) { c.Policy.Requesters = keysOf(stolen, spare, "second", "third") })
	before := s.Summary().Totals.Templates
	enact(s.World, oldchange.Change{Action: oldchange.Sweep, Successor: next.Group.Charter.Address()})
	s.run(200)
	s.counts.Sweeps = s.Summary().Totals.Templates - before
	s.end("swept")

	s.World, s.undecided = next, nil
	s.note(next.Group.Charter.Predecessor.Digest)
	s.run(300)
	s.end("successor")
}

// If this fails, signers would derive or store different things from one order. See [plan.Version].
func TestRules3DeriveAndStoreWhatTheThirdReleaseDid(t *testing.T) {
	if got, want := liveSagas(t, 3), string(must(os.ReadFile("testdata/rules3.golden"))); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestRules4DeriveAndStoreWhatTheFourthReleaseDid(t *testing.T) {
	if got, want := liveSagas(t, 4), string(must(os.ReadFile("testdata/rules4.golden"))); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func liveSagas(t *testing.T, version int) (report string) {
	for seed := range 4 {
		s := saga3{saga: newSaga(uint64(seed)), t: t}
		s.live(seed, version)
		report += fmt.Sprintf("saga %d\n%s", seed, &s.report)
		if c := s.counts; min(c.Held, c.Released, c.Claimed, c.Closed, c.Sweeps, c.Inherited) == 0 {
			t.Errorf("saga %d leaves a rule out: %+v", seed, c)
		}
	}
	return report
}
