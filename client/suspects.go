package client

import (
	"math/bits"
	"sync"
	"time"
)

// reportLife is how long a signer's word on its peers counts, if it gives no later one.
const reportLife = time.Second

// suspects knows which signers seem to have stopped, sooner than their calls could be found late. A signer
// is one while its ping is overdue, or while enough others to include an honest one say that the group is
// going on without it. The group knows that within two rounds, and also of one that still answers pings.
type suspects struct {
	weakQuorum int
	spare      int // how many signers the group can do without

	mu       sync.Mutex
	reports  []report // by signer: its latest
	reported signerSet
	unpinged signerSet
	grown    chan struct{} // closed and replaced when there is a new suspect
}

type report struct {
	silent signerSet
	at     time.Time
}

func newSuspects(group *Charter) *suspects {
	return &suspects{
		weakQuorum: group.WeakQuorum(), spare: group.Size() - group.Quorum(),
		reports: make([]report, group.Size()), grown: make(chan struct{}),
	}
}

// now returns the suspects, and a channel that is closed when there is another.
func (s *suspects) now() (signerSet, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reported | s.unpinged, s.grown
}

func (s *suspects) has(signer int) bool {
	set, _ := s.now()
	return set.has(signer)
}

// setUnpinged says whether a signer's ping is overdue.
func (s *suspects) setUnpinged(signer int, overdue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unpinged := s.unpinged &^ (1 << signer)
	if overdue {
		unpinged = unpinged.with(signer)
	}
	s.set(s.reported, unpinged)
}

// hear takes the peers that a signer's answer names as silent.
func (s *suspects) hear(now time.Time, from int, silent signerSet) {
	if bits.OnesCount32(uint32(silent)) > s.spare {
		silent = 0 // it could make no round without those
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reports[from] = report{silent, now}
	var reported signerSet
	for signer := range s.reports {
		accusers := 0
		for _, r := range s.reports {
			if r.silent.has(signer) && now.Sub(r.at) < reportLife {
				accusers++
			}
		}
		if accusers >= s.weakQuorum {
			reported = reported.with(signer)
		}
	}
	s.set(reported, s.unpinged)
}

func (s *suspects) set(reported, unpinged signerSet) {
	if (reported|unpinged)&^(s.reported|s.unpinged) != 0 {
		close(s.grown)
		s.grown = make(chan struct{})
	}
	s.reported, s.unpinged = reported, unpinged
}
