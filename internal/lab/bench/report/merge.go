package report

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Merge loads the reports of hosts that ran side by side, and joins them. A
// report that holds only the usage of processes counts as a host too.
func Merge(dirs []string) (*Report, error) {
	merged := &Report{Outcomes: map[string]uint64{}}
	for _, dir := range dirs {
		r, err := Load(dir)
		if err != nil {
			return nil, err
		}
		if err := merged.add(r); err != nil {
			return nil, fmt.Errorf("%s: %w", dir, err)
		}
	}
	if len(merged.Stretches) == 0 {
		return nil, errors.New("none of the reports is of a load")
	}
	// Rates are taken again over the time of the slowest host.
	merged.Whole.setRate()
	for i := range merged.Stretches {
		merged.Stretches[i].setRate()
	}
	slices.SortFunc(merged.Treasuries, func(a, b Treasury) int { return strings.Compare(a.Name, b.Name) })
	merged.derive()
	return merged, nil
}

func (r *Report) add(o *Report) error {
	if r.Hosts == 0 {
		r.Start = o.Start
	}
	if !r.Start.Equal(o.Start) {
		return fmt.Errorf("it started at %s and the others at %s: give every host the same --start",
			o.Start.Format(time.RFC3339Nano), r.Start.Format(time.RFC3339Nano))
	}
	r.Hosts += o.Hosts
	r.Processes = append(r.Processes, o.Processes...)
	r.Problems = append(r.Problems, o.Problems...)
	if len(o.Stretches) == 0 {
		return nil
	}
	if len(r.Stretches) == 0 {
		r.LedgerDelay, r.Whole.After = o.LedgerDelay, o.Whole.After
		for _, s := range o.Stretches {
			r.Stretches = append(r.Stretches, Stretch{From: s.From, After: s.After})
		}
	}
	if !slices.EqualFunc(r.Stretches, o.Stretches, func(a, b Stretch) bool { return a.From == b.From }) {
		return errors.New("its stretches differ from the others': give every host the same --mark")
	}
	for _, t := range o.Treasuries {
		if slices.ContainsFunc(r.Treasuries, func(known Treasury) bool { return known.Name == t.Name }) {
			return fmt.Errorf("treasury %s is in another report too", t.Name)
		}
		if n := len(r.Stretches); len(t.P99s) != n || len(t.SettledP99s) != n || len(t.Pauses) != n {
			return fmt.Errorf("treasury %s does not have figures for each stretch", t.Name)
		}
		r.Treasuries = append(r.Treasuries, t)
	}
	for outcome, n := range o.Outcomes {
		r.Outcomes[outcome] += n
	}
	r.Offered += o.Offered
	r.SendLag.Merge(&o.SendLag)
	r.Whole.add(&o.Whole)
	for i := range o.Stretches {
		r.Stretches[i].add(&o.Stretches[i])
	}
	r.Timeline.add(&o.Timeline)
	r.Audit.Add(o.Audit)
	return nil
}

// add folds in other treasuries' part of the same stretch, all but the rate.
func (s *Stretch) add(o *Stretch) {
	s.To = max(s.To, o.To)
	s.Wait.Merge(&o.Wait)
	s.Settled.Merge(&o.Settled)
	s.Confirmed += o.Confirmed
	s.LongestPause = max(s.LongestPause, o.LongestPause)
}

func (s *Stretch) setRate() { s.Rate = ratio(float64(s.Confirmed), float64(s.To-s.From)/1000) }

func (t *Timeline) add(o *Timeline) {
	sum := func(a, b uint64) uint64 { return a + b }
	worst := func(a, b Millis) Millis { return max(a, b) }
	t.Sent, t.Confirmed = zip(t.Sent, o.Sent, sum), zip(t.Confirmed, o.Confirmed, sum)
	t.P50, t.P99, t.Max = zip(t.P50, o.P50, worst), zip(t.P99, o.P99, worst), zip(t.Max, o.Max, worst)
}

// zip folds b into a item by item, and lengthens a as needed.
func zip[T any](a, b []T, fold func(T, T) T) []T {
	a = append(a, make([]T, max(len(b)-len(a), 0))...)
	for i := range b {
		a[i] = fold(a[i], b[i])
	}
	return a
}
