package cosign

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/invariant"
)

const (
	// Jobs for a round's time, and at most stockTime, are handed out, and more if the workers have run dry.
	// The rest wait here, where queues take turns and finished ones are dropped. An input is about 20 µs of work.
	stockTime             = 20 * time.Millisecond
	leastStock, mostStock = 2 * leastJob, 2048 // inputs, for each worker
	// Between these sizes a job ends with its batch, so that the batch's shares travel in one message.
	leastJob, mostJob = batchSize / 2, batchSize * 5 / 4
	// A queue has little to sign while that is at most so many inputs, with those at work.
	urgentInputs = 2 * batchSize
	// The speed of signing is averaged over about timedInputs. An input that seems to take over maxInputTime
	// has met a freeze, or a jump of the clock.
	timedInputs  = 4096
	maxInputTime = time.Millisecond
)

// workload is the signing that is under way, and how fast it goes.
type workload struct {
	jobs      []*Job
	atWork    int           // their inputs
	inputTime time.Duration // from one signature to the next while there is work, whatever else takes the cores
	laps      laps
	timedAt   time.Time     // when the work began, or last showed progress
	signedAt  time.Time     // when a worker last finished a job
	dry       time.Duration // how long the workers have lately had nothing to do, while they waited for the caller's turn
	untimed   int           // inputs signed since timedAt
	timed     int           // how many inputTime is the mean of
}

// Backlog returns about how long the signing that has begun or is queued will take.
func (c *Cosigner) Backlog(now time.Time) time.Duration {
	if c.atWork == 0 {
		return 0
	}
	inputs := c.atWork
	for _, q := range c.queues {
		inputs += len(q.toSign)
	}
	return min(max(c.inputTime*time.Duration(inputs), now.Sub(c.timedAt)), MaxReported)
}

// laps finds the least time for an input in any run of a batch's worth. A freeze can't spoil that.
type laps struct {
	best, took time.Duration
	inputs     int
}

func (l *laps) add(took time.Duration, inputs int) {
	l.took, l.inputs = l.took+took, l.inputs+inputs
	if l.inputs >= batchSize {
		each := max(l.took/time.Duration(l.inputs), 1)
		*l = laps{best: min(cmp.Or(l.best, each), each)}
	}
}

// Speed returns how many inputs the signer signs in a second, lately and at its best. Both are 0 until they are known.
func (w *workload) Speed() (lately, best int) {
	if w.laps.best == 0 {
		return 0, 0
	}
	return int(time.Second / max(w.inputTime, w.laps.best)), int(time.Second / w.laps.best)
}

// clock takes account of the time that the jobs finished since the last call took. A wait for the caller is no
// part of that. If it were, a long turn would shrink the stock, and the workers would run dry even sooner in the next.
func (w *workload) clock(now time.Time) {
	if w.untimed > 0 {
		var dry time.Duration
		if w.atWork == 0 {
			dry = max(now.Sub(w.signedAt), 0)
		}
		w.dry = max(min(dry, MaxReported), w.dry*3/4)
		took := max(now.Sub(w.timedAt)-dry, 0)
		w.laps.add(took, w.untimed)
		took = min(took, maxInputTime*time.Duration(w.untimed))
		w.timed = min(w.timed, timedInputs) + w.untimed
		w.inputTime += (took - w.inputTime*time.Duration(w.untimed)) / time.Duration(w.timed)
	}
	if w.untimed > 0 || w.atWork == 0 {
		w.timedAt, w.untimed = now, 0
	}
}

// stock returns how many inputs each worker should have in hand.
func (c *Cosigner) stock(roundTime time.Duration) int {
	if c.inputTime == 0 {
		return leastStock
	}
	return min(max(int((min(roundTime, stockTime)+c.dry)/c.inputTime)/c.Workers, leastStock), mostStock)
}

// startSigning gives each queue a job in turn. One with little to sign needn't wait for its turn, or behind the
// stock, which is a round's worth of a flood. That isn't so for a backlog's, since dozens of those may have little left at once.
func (c *Cosigner) startSigning(now time.Time, roundTime time.Duration) {
	c.clock(now)
	for _, q := range c.queues {
		for len(c.queues) > 1 && !q.behind && len(q.toSign) > 0 && len(q.toSign)+c.atWorkFor(q) <= urgentInputs {
			c.start(q, mostJob, true)
		}
	}
	for stock := c.stock(roundTime); c.atWork < stock*c.Workers; {
		q := c.nextToSign()
		if q == nil {
			return
		}
		c.start(q, min(stock/2, mostJob), false)
	}
}

func (w *workload) atWorkFor(q *ownerQueue) (inputs int) {
	for _, job := range w.jobs {
		if job.queue == q {
			inputs += job.inputs
		}
	}
	return inputs
}

func (c *Cosigner) start(q *ownerQueue, inputs int, urgent bool) {
	if job := q.takeJob(inputs); job.inputs > 0 {
		invariant.Assert(job.Items[len(job.Items)-1].Number < c.committed, "nothing is signed before a quorum has derived it")
		job.queue, job.Urgent = q, urgent
		c.jobs, c.atWork = append(c.jobs, job), c.atWork+job.inputs
		c.out.Sign = append(c.out.Sign, job)
	}
}

func (q *ownerQueue) takeJob(inputs int) *Job {
	job := &Job{Items: make([]Item, 0, min(len(q.toSign), batchSize))}
	var last *signingBatch
	for ; len(q.toSign) > 0 && job.inputs < inputs; q.toSign = q.toSign[1:] {
		e := q.toSign[0]
		if e.batch != last && job.inputs >= leastJob {
			break
		}
		if !e.done {
			job.add(Item{Number: e.number, Template: e.template})
		}
		last = e.batch
	}
	return job
}

// Signed takes the signer's own signatures for a job, in the order of its items, and when the worker finished them.
// Those of an item are nil if a key was not loaded. The batch's next timeout asks for them again.
func (c *Cosigner) Signed(signedAt time.Time, job *Job, signatures []Signatures) {
	if job == c.resigning {
		c.resigned(signatures)
		return
	}
	at := slices.Index(c.jobs, job)
	if at < 0 {
		return // another Cosigner's
	}
	c.jobs, c.atWork, c.untimed = slices.Delete(c.jobs, at, at+1), c.atWork-job.inputs, c.untimed+job.inputs
	invariant.Assert(c.atWork >= 0 && len(signatures) == len(job.Items), "a job comes back once, with signatures for each item")
	c.signedAt = signedAt
	c.Signatures += uint64(job.inputs)
	for i, item := range job.Items {
		if e := c.entries.get(item.Number); e != nil && e.signing {
			e.signing = false
			if signatures[i] != nil {
				c.merge(e, c.Self, signatures[i])
				c.share(e)
			}
		}
	}
}
