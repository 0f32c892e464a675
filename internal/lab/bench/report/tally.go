package report

import (
	"slices"
	"sort"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// settleTime is how much of a stretch's start its second histogram leaves out.
const settleTime = time.Second

// Mark is the start of a stretch.
type Mark struct {
	At    time.Duration
	After string        // what happened then
	Floor time.Duration // the least wait from then on, if that is known
}

// Tally computes the figures of a run from its requests.
type Tally struct {
	marks      []Mark
	treasuries []treasuryTally
	ranks      []int
	classes    []Class
	seconds    []secondTally
	confirmed  []uint64 // by stretch
	lastSend   time.Duration
	end        time.Duration
}

type treasuryTally struct {
	name           string
	waits, settled []Histogram // by stretch

	// A bit for each millisecond: in which a confirmation was heard, and in
	// which a request was waiting for one.
	heard, waiting bitset.BitSet
	waitingUpTo    uint
	unpaidFrom     time.Duration // the send of the first request that was never paid
}

type secondTally struct {
	waits     Histogram
	confirmed uint64
}

// NewTally returns an empty tally. The marks must be in order of time. Those
// at one time start one stretch.
func NewTally(treasuries []string, marks []Mark) *Tally {
	t := &Tally{marks: []Mark{{After: "start"}}}
	for _, m := range marks {
		if last := &t.marks[len(t.marks)-1]; last.At == m.At {
			last.After, last.Floor = last.After+", "+m.After, m.Floor
		} else {
			t.marks = append(t.marks, m)
		}
		t.end = m.At
	}
	t.confirmed = make([]uint64, len(t.marks))
	for _, name := range treasuries {
		t.treasuries = append(t.treasuries, treasuryTally{
			name: name, unpaidFrom: Never,
			waits: make([]Histogram, len(t.marks)), settled: make([]Histogram, len(t.marks)),
		})
	}
	return t
}

// Add counts a request that was due to be sent at the given time, and its
// wait, which may be Never. Requests must come in order of that time.
func (t *Tally) Add(treasury int, at, wait time.Duration) {
	g, stretch := &t.treasuries[treasury], t.stretch(at)
	g.waits[stretch].Add(wait)
	if at >= t.marks[stretch].At+settleTime {
		g.settled[stretch].Add(wait)
	}
	t.second(at).waits.Add(wait)
	t.lastSend, t.end = at, max(t.end, at)
	if wait == Never {
		g.unpaidFrom = min(g.unpaidFrom, at)
		return
	}
	done := at + max(wait, 0)
	t.end = max(t.end, done)
	t.confirmed[t.stretch(done)]++
	t.second(done).confirmed++
	g.heard.Set(millisecond(done))
	for ms := max(g.waitingUpTo, millisecond(at)); ms < millisecond(done); ms++ {
		g.waiting.Set(ms)
	}
	g.waitingUpTo = max(g.waitingUpTo, millisecond(done))
}

func millisecond(d time.Duration) uint { return uint(d / time.Millisecond) }

func (t *Tally) stretch(at time.Duration) int {
	return sort.Search(len(t.marks), func(i int) bool { return t.marks[i].At > at }) - 1
}

func (t *Tally) second(at time.Duration) *secondTally {
	for len(t.seconds) <= int(at/time.Second) {
		t.seconds = append(t.seconds, secondTally{})
	}
	return &t.seconds[at/time.Second]
}

// longestPause returns the longest time within [from, to) in which a request
// was waiting and none was confirmed. An idle treasury does not pause.
func (g *treasuryTally) longestPause(from, to time.Duration) Millis {
	var longest, run Millis
	for ms := millisecond(from); ms < millisecond(to); ms++ {
		if g.heard.Test(ms) {
			run = 0
		}
		if g.waiting.Test(ms) || ms >= millisecond(g.unpaidFrom) {
			run++
			longest = max(longest, run)
		}
	}
	return longest
}

// Fill puts the figures into r. The last stretch ends with the last send or
// confirmation, so that a backlog lowers the rate.
func (t *Tally) Fill(r *Report) {
	r.Whole = Stretch{To: ToMillis(t.end), After: "start"}
	for _, g := range t.treasuries {
		r.Treasuries = append(r.Treasuries, Treasury{Name: g.name, LongestPause: g.longestPause(0, t.end)})
	}
	for i, m := range t.marks {
		to := t.end
		if i+1 < len(t.marks) {
			to = t.marks[i+1].At
		}
		s := Stretch{From: ToMillis(m.At), To: ToMillis(to), After: m.After, Floor: ToMillis(m.Floor), Confirmed: t.confirmed[i]}
		s.setRate()
		for j := range t.treasuries {
			g, figures := &t.treasuries[j], &r.Treasuries[j]
			pause := g.longestPause(m.At, to)
			s.add(&Stretch{Wait: g.waits[i], Settled: g.settled[i], LongestPause: pause})
			r.Whole.add(&Stretch{Wait: g.waits[i], Settled: g.settled[i], LongestPause: figures.LongestPause})
			figures.Wait.Merge(&g.waits[i])
			figures.Rate = ratio(float64(figures.Wait.total-figures.Wait.never), t.end.Seconds())
			figures.P99s = append(figures.P99s, g.waits[i].Percentile(99))
			figures.SettledP99s = append(figures.SettledP99s, g.settled[i].Percentile(99))
			figures.Pauses = append(figures.Pauses, pause)
		}
		r.Whole.Confirmed += s.Confirmed
		r.Stretches = append(r.Stretches, s)
	}
	r.Whole.setRate()
	r.Classes = slices.DeleteFunc(slices.Clone(t.classes), func(c Class) bool { return c.Treasuries <= 0 })
	r.Offered = ratio(float64(r.Whole.Wait.total), t.lastSend.Seconds())
	for _, s := range t.seconds {
		line := &r.Timeline
		line.Sent, line.Confirmed = append(line.Sent, s.waits.total), append(line.Confirmed, s.confirmed)
		line.P50, line.P99 = append(line.P50, s.waits.Percentile(50)), append(line.P99, s.waits.Percentile(99))
		line.Max = append(line.Max, s.waits.Percentile(100))
	}
}
