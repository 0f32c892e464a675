package signer

import (
	"log/slog"
	"sync"
	"time"

	"quorate/internal/core/replica"
)

// longestTurn is how long the loop may go without looking at its inbox, and still count as responsive.
const longestTurn = time.Second

// unresponsiveReason explains a long turn that began in a phase. On its way to being ready, a signer opens its whole
// state in one turn, and that is no fault.
func unresponsiveReason(phase string) string {
	const fact = "its main loop has not come round for over a second"
	switch phase {
	case "", "recovering", "catching-up", "snapshot":
		return fact + ", which is usual for a while as it takes up a large state"
	}
	return fact + ": its disk hangs, or it is starved of CPU"
}

// watchdog logs a turn of the loop that lasts too long, which the loop itself can't. It sets a timer
// once a second at most, and none while the loop is idle.
type watchdog struct {
	log *slog.Logger

	mu      sync.Mutex
	began   time.Time // the present turn; zero between turns
	phase   string    // when it began
	armed   bool
	alarmed bool
}

func (w *watchdog) beginTurn(now time.Time, phase string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began, w.phase = now, phase; !w.armed {
		w.armed = true
		time.AfterFunc(longestTurn, w.check)
	}
}

func (w *watchdog) endTurn() (took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.began.IsZero() {
		took = time.Since(w.began)
	}
	if w.alarmed {
		w.log.Info("no longer stalled", "cause", replica.Unresponsive, "after", took.Round(time.Millisecond))
	}
	w.began, w.alarmed = time.Time{}, false
	return took
}

func (w *watchdog) check() {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch left := longestTurn - time.Since(w.began); {
	case w.began.IsZero():
		w.armed = false
	case left > 0:
		time.AfterFunc(left, w.check)
	default:
		w.armed, w.alarmed = false, true
		w.log.Warn("stalled", "cause", replica.Unresponsive, "reason", unresponsiveReason(w.phase))
	}
}
