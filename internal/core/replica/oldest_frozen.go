package replica

import (
	"slices"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

// oldestFrozen finds the deposit that has been frozen longest, in any treasury. A deposit that is released or has gone back
// stays so, and each treasury's list is therefore read only once from its start. The survey brings it the treasuries that have changed.
type oldestFrozen struct {
	fronts     map[uint32]front
	unfinished []uint32 // the treasuries whose lists it has yet to read far enough
	stepAt     time.Time

	since   time.Time
	changed bool // after since was worked out
}

// A front is how far one treasury's screened deposits are settled.
type front struct {
	settled uint64
	since   time.Time // when the next was frozen, if that is known
	more    bool      // the next may be settled too
}

// advanced does a bounded part of the reading.
func (f front) advanced(v *plan.View, n uint32) front {
	a, err := v.Account(n)
	if err != nil { // whoever needs the treasury meets the error too, and deals with it
		return f
	}
	s := a.Summary()
	if s.FrozenCoins == 0 {
		return front{settled: s.Screened}
	}
	for _, until := range []uint64{f.settled + 1, s.Screened} { // most often it is the same deposit as before
		page, err := a.Screened(f.settled, until)
		if err != nil {
			return front{settled: f.settled, since: f.since}
		}
		for _, d := range page {
			if d.Fate != treasury.Released && d.Fate != treasury.Returned {
				return front{settled: f.settled, since: d.ConfirmedAt.UTC()}
			}
			f.settled++
		}
	}
	return front{settled: f.settled, more: f.settled < s.Screened}
}

// read has some treasuries' fronts advanced.
func (o *oldestFrozen) read(now time.Time, runner *plan.Runner, numbers []uint32) {
	fronts := make([]front, len(numbers))
	for i, n := range numbers {
		fronts[i] = o.fronts[n]
	}
	job := func(v *plan.View) error {
		for i, n := range numbers {
			fronts[i] = fronts[i].advanced(v, n)
		}
		return nil
	}
	runner.Read(now, job, func(_ time.Time, closed error) {
		for i := 0; i < len(numbers) && closed == nil; i++ {
			o.note(numbers[i], fronts[i])
		}
	})
}

func (o *oldestFrozen) note(n uint32, f front) {
	if f.more && !slices.Contains(o.unfinished, n) {
		o.unfinished = append(o.unfinished, n)
	}
	if f == o.fronts[n] {
		return
	}
	if o.fronts == nil {
		o.fronts = map[uint32]front{}
	}
	o.changed = o.changed || f.since != o.fronts[n].since
	o.fronts[n] = f
}

// step reads on in one long list, and returns when to call it again, if ever.
func (o *oldestFrozen) step(now time.Time, runner *plan.Runner) time.Time {
	if len(o.unfinished) == 0 {
		return time.Time{}
	}
	if !now.Before(o.stepAt) {
		next := o.unfinished[0]
		o.unfinished, o.stepAt = o.unfinished[1:], now.Add(surveyGap)
		o.read(now, runner, []uint32{next})
	}
	return o.stepAt
}

func (o *oldestFrozen) earliest() time.Time {
	if o.changed {
		o.since, o.changed = time.Time{}, false
		for _, f := range o.fronts {
			o.since = order.Earliest(o.since, f.since)
		}
	}
	return o.since
}

// FrozenSince returns when the oldest deposit that is still frozen was, as far as the survey has found, or the zero time.
func (r *Replica) FrozenSince() time.Time {
	if r.running == nil {
		return time.Time{}
	}
	return r.running.monitor.survey.frozen.earliest()
}
