package signer

import (
	"errors"
	"runtime"
	"slices"
	"sync"

	"quorate/internal/base/sched"
)

// pool runs long jobs, a step at a time. Groups take turns. A group's urgent jobs go first, and then its oldest.
//
// The jobs must not compete with the loops and the links, or the signer would be late with its blocks
// exactly when the load is highest. With several cores the pool's threads have a low priority. With one,
// the process runs one thread at a time, and the worker gives way before each step: Go would
// otherwise run it ahead of the writes that the same turn of the loop began.
type pool struct {
	mu    sync.Mutex
	more  sync.Cond
	turns []*jobQueue // those with jobs, next first
}

// job is work for the pool.
type job struct {
	group  *loop
	urgent bool
	step   func() (done bool)
}

// jobQueue holds one group's jobs. Its own limit on jobs under way bounds them.
type jobQueue struct {
	group *loop
	jobs  []job
}

// pools are shared by all groups in the process.
type pools struct{ signing, serving *pool }

var processPools = sync.OnceValues(func() (pools, error) {
	p := pools{newPool(), newPool()}
	return p, errors.Join(p.signing.start(runtime.NumCPU()), p.serving.start((runtime.NumCPU()+1)/2))
})

func newPool() *pool {
	p := &pool{}
	p.more.L = &p.mu
	return p
}

func (p *pool) start(workers int) error {
	if runtime.NumCPU() == 1 {
		y, err := sched.NewYielder()
		if err == nil {
			go p.work(y.Yield)
		}
		return err
	}
	for range workers {
		go func() {
			runtime.LockOSThread()
			sched.LowerThreadPriority()
			p.work(func() {})
		}()
	}
	return nil
}

// add queues a job behind those of its urgency, or ahead of them if it has begun.
func (p *pool) add(j job, begun bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.turns, func(q *jobQueue) bool { return q.group == j.group })
	if i < 0 {
		i, p.turns = len(p.turns), append(p.turns, &jobQueue{group: j.group})
	}
	q, place := p.turns[i], 0
	for _, other := range q.jobs {
		if other.urgent && !j.urgent || other.urgent == j.urgent && !begun {
			place++
		}
	}
	q.jobs = slices.Insert(q.jobs, place, j)
	p.more.Signal()
}

func (p *pool) next() job {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.turns) == 0 {
		p.more.Wait()
	}
	q := p.turns[0]
	j := q.jobs[0]
	q.jobs[0], q.jobs, p.turns = job{}, q.jobs[1:], slices.Delete(p.turns, 0, 1)
	if len(q.jobs) > 0 {
		p.turns = append(p.turns, q)
	}
	return j
}

func (p *pool) work(giveWay func()) {
	for {
		p.step(giveWay)
	}
}

func (p *pool) step(giveWay func()) {
	j := p.next()
	if giveWay(); !j.step() {
		p.add(j, true)
	}
}
