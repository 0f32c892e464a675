package signer

import (
	"log/slog"
	"sync"
	"time"

	"quorate/internal/core/replica"
)

// longestTurn is how long the loop may go without looking at its inbox, and still count as responsive.
const longestTurn = time.Second

const unresponsiveReason = "its main loop has not come round for over a second: its disk hangs, or it is starved of CPU"

// watchdog logs a turn of the loop that lasts too long, which the loop itself can't. It sets a timer
// once a second at most, and none while the loop is idle.
type watchdog struct {
	log *slog.Logger

	mu      sync.Mutex
	began   time.Time // the present turn; zero between turns
	armed   bool
	alarmed bool
}

func (w *watchdog) beginTurn(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began = now; !w.armed {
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
		w.log.Warn("stalled", "cause", replica.Unresponsive, "reason", unresponsiveReason)
	}
}
