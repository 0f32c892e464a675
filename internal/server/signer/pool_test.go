package signer

import "testing"

// script is a pool whose jobs spell out their steps.
type script struct {
	*pool
	ran string
}

func (s *script) queue(group *loop, urgent bool, jobs ...string) {
	for _, steps := range jobs {
		s.add(job{group, urgent, func() bool {
			s.ran, steps = s.ran+steps[:1], steps[1:]
			return steps == ""
		}}, false)
	}
}

func (s *script) run(steps int) string {
	for range steps {
		s.step(func() {})
	}
	return s.ran
}

func TestGroupsTakeTurnsAtThePool(t *testing.T) {
	s, flooded, quiet := script{pool: newPool()}, new(loop), new(loop)
	s.queue(flooded, false, "a", "b", "c", "d")
	s.run(1)
	s.queue(quiet, false, "X", "Y")
	if ran := s.run(5); ran != "abXcYd" {
		t.Errorf("the jobs ran as %s", ran)
	}
}

func TestUrgentJobsGoBetweenTheStepsOfAnother(t *testing.T) {
	s, group := script{pool: newPool()}, new(loop)
	s.queue(group, false, "abc", "de")
	s.run(1)
	s.queue(group, true, "WX", "YZ")
	if ran := s.run(8); ran != "aWXYZbcde" {
		t.Errorf("the jobs ran as %s", ran)
	}
}
