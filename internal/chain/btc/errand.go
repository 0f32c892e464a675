package btc

import "time"

// patience is how long a poll waits for an errand that it has begun. A node that answers promptly thus shows all in one view.
const patience = pollEvery

// errand runs calls beside the polls, one job at a time, so that a slow or failing one can't hold up the following of the chain.
// Only the poller uses it. A job must share nothing that the poller changes.
type errand[T any] struct {
	done chan T // nil unless a job has begun whose result is yet to be taken
}

func (e *errand[T]) idle() bool { return e.done == nil }

// begin starts a job, and has the node polled when that ends.
func (e *errand[T]) begin(n *Node, job func() T) {
	done := make(chan T, 1)
	e.done = done
	n.polling.Go(func() {
		done <- job()
		n.pollSoon()
	})
}

// take returns the job's result, if that is there within a time.
func (e *errand[T]) take(within time.Duration) (result T, ok bool) {
	if e.idle() || len(e.done) == 0 && within == 0 {
		return result, false
	}
	var timeout <-chan time.Time
	if len(e.done) == 0 {
		timeout = time.After(within)
	}
	select {
	case result = <-e.done:
		e.done = nil
		return result, true
	case <-timeout:
		return result, false
	}
}
