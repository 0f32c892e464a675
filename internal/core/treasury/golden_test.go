package treasury_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// life goes through a group's life and into its successor's, and counts its rarer events.
type life struct {
	*saga
	t      *testing.T
	counts struct{ Held, Released, Closed, Sweeps, Inherited uint64 }
	report strings.Builder
}

// run takes a number of steps, with the runbook for a stolen key all along.
func (s *life) run(steps int) {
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
			}
		}
		if s.Epoch%100 == 0 {
			restart(s.World)
		}
	}
}

// end reports the hash of the history and the store after a stage, so that a diff shows where they part.
func (s *life) end(stage string) {
	restart(s.World)
	fmt.Fprintf(&s.report, "%-9s %s %+v\n", stage, s.sum(dump(s.t, s.KV)), s.counts)
}

func (s *life) resume() {
	if s.Rules().Paused {
		enact(s.World, charter.Change{Action: charter.Resume})
	}
}

// steal has some requests wait for a shared transaction, and the operators remove their key meanwhile.
func (s *life) steal() {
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

func (s *life) live(seed int) {
	setPolicy(s.World, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait = seed/2*20, time.Duration(seed/2)*40*time.Millisecond
	})
	for range 3 {
		s.run(300)
		s.steal() // the last of these stay held, and are handed over
	}
	s.end("open")

	enact(s.World, charter.Change{Action: charter.Close})
	s.run(100)
	s.resume()
	s.Settle(5000)
	s.end("closed")

	next := succeed(s.t, s.World, 4, func(c *charter.Charter) { c.Policy.Requesters = keysOf(stolen, spare, "second", "third") })
	before := s.Summary().Totals.Templates
	enact(s.World, charter.Change{Action: charter.Sweep, Successor: next.Group.Charter.Address()})
	s.run(200)
	s.counts.Sweeps = s.Summary().Totals.Templates - before
	s.end("swept")

	s.World, s.undecided = next, nil
	s.note(next.Group.Charter.Predecessor.Digest)
	s.run(300)
	s.end("successor")
}

// If this fails, signers would derive or store different things from one order. See [treasury.Version].
func TestGoldenHistory(t *testing.T) {
	const file = "testdata/plan5.golden"
	got := liveSagas(t)
	if want := string(must(os.ReadFile(file))); got != want {
		t.Errorf("got\n%swant\n%sPlan 5 is released, so a change belongs under a later plan.", got, want)
	}
}

func liveSagas(t *testing.T) (report string) {
	for seed := range 4 {
		s := life{saga: newSaga(5, uint64(seed)), t: t}
		s.live(seed)
		report += fmt.Sprintf("saga %d\n%s", seed, &s.report)
		if c := s.counts; min(c.Held, c.Released, c.Closed, c.Sweeps, c.Inherited) == 0 {
			t.Errorf("saga %d leaves a rule out: %+v", seed, c)
		}
	}
	return report
}
