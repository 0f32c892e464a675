package report

import (
	"fmt"
	"slices"
)

// quietLines gives a line for each stretch that has a floor: the wait of the quietest class of treasuries beside that floor.
func (r *Report) quietLines() (lines string) {
	var quiet Class
	for _, c := range r.Classes {
		if c.Name != neighbours {
			quiet = c
		}
	}
	for i, waits := range quiet.Stretches {
		s := r.Stretches[i]
		if s.Floor == 0 || waits.total == 0 {
			continue
		}
		p99 := waits.Percentile(99)
		lines += fmt.Sprintf("quiet: p99 %v ms, p50 %v, floor %v, %.2f times the floor, worst second %v; from %.1f s, after %s\n",
			p99, waits.Percentile(50), s.Floor, p99/s.Floor, r.worstSecond(s), s.From/1000, s.After)
	}
	return lines
}

// worstSecond returns the highest p99, of all treasuries together, in the seconds that a stretch touches.
func (r *Report) worstSecond(s Stretch) Millis {
	seconds := r.Timeline.P99
	return slices.Max(seconds[int(s.From/1000):min(int((s.To+999)/1000), len(seconds))])
}
