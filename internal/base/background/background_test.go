package background

import (
	"math"
	"testing"
	"time"
)

// shares plays a minute on one core, and returns the share that each worker got.
func shares(payments float64, workers ...Kind) []float64 {
	const step, length = time.Millisecond, time.Minute
	b, start := &budget{cores: 1}, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	got, next := make([]float64, len(workers)), make([]time.Time, len(workers))
	var worked time.Duration
	for elapsed := time.Duration(0); elapsed < length; elapsed += step / 10 {
		now := start.Add(elapsed)
		cpu := func() time.Duration { return worked + time.Duration(payments*float64(elapsed)) }
		for i, kind := range workers {
			if !now.Before(next[i].Add(step)) {
				worked, got[i] = worked+step, got[i]+float64(step)/float64(length)
				next[i] = b.charge(now, kind, step, 0, cpu)
			}
		}
	}
	return got
}

func TestWorkGetsWhatPaymentsLeaveOrElseItsFloor(t *testing.T) {
	for name, c := range map[string]struct {
		payments float64
		workers  []Kind
		want     []float64
	}{
		"idle":                    {0, []Kind{Upkeep}, []float64{maxSpare}},
		"half busy":               {0.5, []Kind{Upkeep}, []float64{target - 0.5}},
		"full":                    {1, []Kind{Serving, Upkeep, Compacting, Reclaiming, Saving, Scrub, Writing}, floors[:]},
		"groups share a floor":    {1, []Kind{Upkeep, Upkeep}, []float64{floors[Upkeep] / 2, floors[Upkeep] / 2}},
		"serving takes the spare": {0, []Kind{Serving, Upkeep}, []float64{maxSpare, floors[Upkeep]}},
	} {
		for i, got := range shares(c.payments, c.workers...) {
			if math.Abs(got-c.want[i]) > c.want[i]/10 {
				t.Errorf("%s: worker %d got %.3f of the core, not %.3f", name, i, got, c.want[i])
			}
		}
	}
}

func TestServingGivesWayWhilePaymentsArePressed(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	restAfterAStep := func(pressedAt time.Time) time.Duration {
		b := &budget{cores: 1, pressedAt: pressedAt}
		return b.charge(now, Serving, time.Millisecond, 0, func() time.Duration { return 0 }).Sub(now).Round(time.Millisecond)
	}
	if during, after := restAfterAStep(now), restAfterAStep(now.Add(-window)); during != 19*time.Millisecond || after != 5*time.Millisecond {
		t.Errorf("it rests for %v, and afterwards for %v", during, after)
	}
}

func TestReclaimingYieldsToPressedPaymentsUntilItIsFarBehind(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for late, want := range map[float64]float64{0: floors[Reclaiming] / 16, 1: floors[Reclaiming], 2: 16 * floors[Reclaiming]} {
		b := &budget{cores: 1, pressedAt: now}
		until := b.charge(now, Reclaiming, time.Millisecond, late, func() time.Duration { return 0 })
		if got := float64(time.Millisecond) / float64(until.Sub(now)+time.Millisecond); math.Abs(got-want) > want/100 {
			t.Errorf("late by %v, it gets %.4f of the core, not %.4f", late, got, want)
		}
	}
}

func TestARestEndsWithTheWork(t *testing.T) {
	stop := make(chan struct{})
	close(stop)
	process.floors[Scrub] = time.Now().Add(24 * time.Hour)
	process.servedAt = time.Now().Add(24 * time.Hour)
	p := Begin(Scrub, stop)
	began := p.began
	if p.Rest(); p.began.Sub(began) > time.Hour {
		t.Error("it rested")
	}
}

// The allowance is used up in lumps, as checkpoints do that.
func TestLateWorkGetsWhatItNeedsAndLittleMore(t *testing.T) {
	const step, allowance, lumps = time.Millisecond, time.Minute, 8
	for _, need := range []float64{0.02, 0.04, 0.1, 0.3} {
		b, start := &budget{cores: 1}, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
		steps, now, most := int(need*float64(allowance/step)), start, 0.0
		for done := range steps {
			began := now
			now = now.Add(step)
			late := float64(now.Sub(start)*lumps/allowance)/lumps - float64(done)/float64(steps)
			now = b.charge(now, Reclaiming, step, late, func() time.Duration { return now.Sub(start) })
			most = max(most, float64(step)/float64(now.Sub(began)))
		}
		if took := now.Sub(start); most > 1.3*need || took > 5*allowance/2 {
			t.Errorf("work that needs %.2f of the core took up to %.3f, and ended after %v", need, most, took)
		}
	}
}
