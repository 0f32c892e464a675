// Package background shares out the CPU that payments leave, among all other work of the process.
//
// Such work runs in short steps, and calls [Pacer.Rest] between them. It gets whatever keeps the process
// under [target]. However busy that is, each [Kind] also gets a floor of its own, so that disks don't fill
// and peers do return. The budget is for the whole process, whatever the number of groups.
//
// Work that payments add to must also keep up with them, and evenly: while a group has no signer to spare, it goes
// at the pace of the one that has most on hand. So such work has a low floor, which rises as it gets late: see [Pacer.Keep].
//
// See journal/background.md and journal/even-upkeep.md.
package background

import (
	"cmp"
	"math"
	"runtime"
	"sync"
	"time"

	"quorate/internal/base/cpu"
)

// Kind is a kind of background work.
type Kind int

// The kinds.
const (
	Serving    Kind = iota // a peer that catches up. It goes first, since its return relieves the others.
	Upkeep                 // rewriting the filters of ids, and the archive's work
	Compacting             // the store's index
	Reclaiming             // volumes
	Saving                 // a backup's state, which also keeps up by itself
	Scrub
	Writing // a checkpoint
	kinds
)

// All shares are of the cores that the process may use.
const (
	// target leaves room for the kernel's own threads, and keeps the queues of payments short.
	target = 0.7
	// maxSpare bounds the spare share, since even a step on an idle core delays whatever arrives during it.
	maxSpare = 1.0 / 3
)

// floors are the shares that each kind always gets. At peak, compacting needs about 1.5%, and reclaiming 2.5%.
var floors = [kinds]float64{
	Serving: 1.0 / 6, Upkeep: 1.0 / 25, Compacting: 1.0 / 60, Reclaiming: 1.0 / 70, Saving: 1.0 / 50, Scrub: 1.0 / 500, Writing: 1.0 / 8,
}

// doubling is the lateness that doubles a floor.
const doubling = 1.0 / 4

// yields divide some floors while new payments wait for the cores: see [Press]. Late work thus gets later, by a bounded
// amount, and makes that up when they no longer wait. Compacting doesn't yield, since reads pay for its delay.
var yields = map[Kind]float64{Serving: 10.0 / 3, Reclaiming: 16}

const (
	// window is how often the load is measured.
	window = 200 * time.Millisecond
	// maxStep is the most that one step is charged. A longer one has mostly waited, for the disk or a core.
	maxStep = 10 * time.Millisecond
	// minRest is the shortest rest worth a timer. Shorter ones add up.
	minRest = 500 * time.Microsecond
)

// budget is an account of time. Each share has a clock, which says until when it is spent.
type budget struct {
	cores float64

	mu        sync.Mutex
	spare     float64
	spent     time.Time // of the spare share
	floors    [kinds]time.Time
	servedAt  time.Time
	pressedAt time.Time

	measuredAt time.Time
	cpu        time.Duration // the process's, then
	charged    time.Duration // since
}

var process = budget{cores: float64(runtime.NumCPU())}

// measure finds the share that payments have lately left.
func (b *budget) measure(now time.Time, cpuTime func() time.Duration) {
	elapsed := now.Sub(b.measuredAt)
	if elapsed < window {
		return
	}
	used := cpuTime()
	payments := float64(used-b.cpu-b.charged) / float64(elapsed) / b.cores
	if b.spare = min(max(target-payments, 0), maxSpare); elapsed > 10*window { // too long ago to tell
		b.spare = 0
	}
	b.measuredAt, b.cpu, b.charged = now, used, 0
}

// charge books a step that has just ended, and returns when the next may begin.
func (b *budget) charge(now time.Time, kind Kind, took time.Duration, late float64, cpuTime func() time.Duration) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	took = min(took, maxStep)
	b.charged += took
	b.measure(now, cpuTime)
	if kind == Serving {
		b.servedAt = now
	}
	until := func(clock time.Time, share float64) time.Time {
		if began := now.Add(-took); clock.Before(began) {
			clock = began
		}
		return clock.Add(time.Duration(float64(took) / (share * b.cores)))
	}
	share := floors[kind] * math.Exp2(max(late, 0)/doubling)
	if now.Sub(b.pressedAt) < window {
		share /= cmp.Or(yields[kind], 1)
	}
	floor := until(b.floors[kind], share)
	if b.spare > floors[Scrub] && (kind == Serving || now.Sub(b.servedAt) > 5*window) {
		if spare := until(b.spent, b.spare); spare.Before(floor) {
			b.spent = spare
			return spare
		}
	}
	b.floors[kind] = floor
	return floor
}

// Press says that new payments are waiting for the cores. Call it at least every 200 ms while that lasts.
func Press(now time.Time) {
	process.mu.Lock()
	defer process.mu.Unlock()
	process.pressedAt = now
}

// Pacer paces one piece of work, for one goroutine.
type Pacer struct {
	kind  Kind
	stop  <-chan struct{}
	began time.Time     // the step
	most  time.Duration // that a step is charged
}

// Begin starts the first step. Once stop is closed the work no longer rests, so that it ends soon.
func Begin(kind Kind, stop <-chan struct{}) *Pacer { return &Pacer{kind, stop, time.Now(), maxStep} }

// Charging is for steps that mostly wait. Each is charged at most so much, unless that is zero.
func (p *Pacer) Charging(most time.Duration) *Pacer {
	p.most = cmp.Or(most, p.most)
	return p
}

// Rest ends a step, which should take about a millisecond, and waits until the next may begin.
func (p *Pacer) Rest() { p.Keep(0) }

// Keep is Rest for work that has an allowance, such as some growth of the store. late is the part of the allowance that
// is used up, less the part of the work that is done. The work's share settles at what it needs to get no later.
func (p *Pacer) Keep(late float64) {
	now := time.Now()
	if rest := process.charge(now, p.kind, min(now.Sub(p.began), p.most), late, cpu.Process).Sub(now); rest >= minRest {
		select {
		case <-time.After(rest):
		case <-p.stop:
		}
	} else if late > 0 {
		runtime.Gosched()
	}
	p.began = time.Now()
}

// RestUnless is like Rest, but goes straight on if the work is behind: it could no longer catch up
// with what payments add to it. It then competes with them, which slows them to what it can follow.
func (p *Pacer) RestUnless(behind bool) {
	if !behind {
		p.Rest()
		return
	}
	runtime.Gosched()
	p.began = time.Now()
}
