package signer

import (
	"errors"
	"runtime"
	"slices"
	"sync"

	"quorate/internal/base/sched"
)

// pool runs long jobs. Groups take turns, and each one's jobs run oldest first.
//
// The jobs must not compete with the loops and the links, or the signer would be late with its blocks
// exactly when the load is highest. With several cores the pool's threads have a low priority. With one,
// the process runs one thread at a time, and the worker gives way before each job: Go would
// otherwise run it ahead of the writes that the same turn of the loop began.
type pool struct {
	mu    sync.Mutex
	more  sync.Cond
	turns []*jobQueue // those with jobs, next first
}

// jobQueue holds one group's jobs. Its own limit on jobs under way bounds them.
type jobQueue struct {
	group *loop
	jobs  []func()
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

func (p *pool) add(group *loop, job func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.turns, func(q *jobQueue) bool { return q.group == group })
	if i < 0 {
		i, p.turns = len(p.turns), append(p.turns, &jobQueue{group: group})
	}
	p.turns[i].jobs = append(p.turns[i].jobs, job)
	p.more.Signal()
}

func (p *pool) next() func() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.turns) == 0 {
		p.more.Wait()
	}
	q := p.turns[0]
	job := q.jobs[0]
	q.jobs[0], q.jobs, p.turns = nil, q.jobs[1:], slices.Delete(p.turns, 0, 1)
	if len(q.jobs) > 0 {
		p.turns = append(p.turns, q)
	}
	return job
}

func (p *pool) work(giveWay func()) {
	for {
		job := p.next()
		giveWay()
		job()
	}
}
