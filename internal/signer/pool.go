package signer

import (
	"runtime"
	"sync"
)

// pool runs long jobs, oldest first, on threads of low priority.
//
// On one core, signing would otherwise share the CPU evenly with the loop and the links. The signer
// would be late with its blocks exactly when the load is highest, and hold up the whole group.
type pool struct {
	mu   sync.Mutex
	more sync.Cond
	jobs []func() // bounded by each group's own limit on jobs under way
}

func newPool(workers int) *pool {
	p := &pool{}
	p.more.L = &p.mu
	for range workers {
		go p.work()
	}
	return p
}

func (p *pool) add(job func()) {
	p.mu.Lock()
	p.jobs = append(p.jobs, job)
	p.mu.Unlock()
	p.more.Signal()
}

func (p *pool) work() {
	if workerNice > 0 {
		runtime.LockOSThread()
		lowerThreadPriority()
	}
	for {
		p.mu.Lock()
		for len(p.jobs) == 0 {
			p.more.Wait()
		}
		job := p.jobs[0]
		p.jobs[0], p.jobs = nil, p.jobs[1:]
		p.mu.Unlock()
		job()
	}
}
