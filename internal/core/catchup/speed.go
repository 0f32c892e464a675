package catchup

import "time"

const (
	// askTime is how long a reply should take. Round trips are then a small part of it, and little is
	// lost with it.
	askTime = 500 * time.Millisecond
	// minAsk is the least that a peer is asked for, and what an untried one is taken to deliver in askTime.
	minAsk = 64 << 10
)

// Speed is how fast a peer's replies come, with their round trip and with whatever else shares the link.
// The zero value is a modest guess.
type Speed struct{ perMiB time.Duration }

var firstSpeed Speed

// timeFor returns how long a reply of the given size should take.
func (s *Speed) timeFor(bytes int) time.Duration {
	if s.perMiB == 0 {
		return askTime * time.Duration(bytes) / minAsk
	}
	return s.perMiB / (1 << 10) * time.Duration(bytes) / (1 << 10)
}

// askSize returns how many bytes to ask for.
func (s *Speed) askSize(chunkSize int) int {
	return min(max(int(askTime<<20/max(s.timeFor(1<<20), 1)), minAsk), chunkSize)
}

// measure notes a reply. One that was small or prompt shows only that the peer is at least that fast.
func (s *Speed) measure(bytes int, took time.Duration) {
	if bytes == 0 {
		return
	}
	if took < s.timeFor(bytes) || took > askTime && bytes >= minAsk/2 {
		s.perMiB = min(max(took, time.Microsecond), time.Hour) << 20 / time.Duration(bytes)
	}
}

// fastest returns the best peer's speed, which no liar can lower.
func (s *sources) fastest() *Speed {
	best := s.peers[0].speed
	for i := range s.peers {
		if p := &s.peers[i]; p.speed.timeFor(1<<20) < best.timeFor(1<<20) {
			best = p.speed
		}
	}
	return best
}
