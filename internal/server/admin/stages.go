package admin

import (
	"sync"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// stages are what a request goes through, each with the status that it ends in.
var stages = [...]struct {
	Name string // as in signer.Health.Waits
	Ends request.Status
}{{"order", request.Received}, {"vote", request.Committed}, {"sign", request.Submitted}, {"confirm", request.Confirmed}}

// passed returns how many requests have ever left each stage. Unlike the totals, these only rise.
func passed(t treasury.Totals) [len(stages)]uint64 {
	return [...]uint64{
		t.Received + t.Committed + t.Submitted + t.Confirmed,
		t.Committed + t.Submitted + t.Confirmed,
		t.Submitted + t.Confirmed,
		t.Confirmed,
	}
}

// HasTreasury is false while the signer has no state. Its figures are then unknown, not zero.
func (s status) HasTreasury() bool { return s.Ready || s.Summary != treasury.Summary{} }

// A rate is taken between two views of the page that are this far apart.
const minWindow, maxWindow = time.Second, 15 * time.Second

// reading is a group's progress at one time.
type reading struct {
	at     time.Time
	passed [len(stages)]uint64
	rates  []float64 // a second, since the reading before; nil if that is not known
}

// meter remembers each group's last reading.
type meter struct {
	mu   sync.Mutex
	last map[string]reading
}

// read returns the readings of the groups that are ready. What the others do is catching up.
func (m *meter) read(all []status, now time.Time) map[string]reading {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := map[string]reading{}
	for _, s := range all {
		if s.Ready {
			next[s.Name] = m.last[s.Name].advance(now, passed(s.Overview.Totals))
		}
	}
	m.last = next
	return next
}

func (r reading) advance(now time.Time, passed [len(stages)]uint64) reading {
	window := now.Sub(r.at)
	if window < minWindow {
		return r
	}
	next := reading{at: now, passed: passed}
	if window <= maxWindow {
		for i, n := range passed {
			next.rates = append(next.rates, float64(n-min(n, r.passed[i]))/window.Seconds())
		}
	}
	return next
}
