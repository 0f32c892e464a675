package signer

import (
	"runtime"
	"sync"
)

// pool runs long jobs, oldest first.
//
// With several cores its threads have a low priority. Signing would otherwise compete with the loop
// and the links, and make the signer late with its blocks exactly when the load is highest. With
// one core the process runs one thread at a time, and there is nothing to give way to.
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
	if runtime.NumCPU() > 1 {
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
