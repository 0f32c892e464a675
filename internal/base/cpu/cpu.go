// Package cpu measures how much of the processor is in use.
package cpu

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Process returns the CPU time that this process has used.
func Process() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Meter measures from one call to the next. It is for one goroutine at a time.
type Meter struct {
	proc    procfs.FS
	cores   []uint64 // those that the process may use; none if the system doesn't tell
	process func() time.Duration

	at         time.Time
	used, idle time.Duration // by then
}

// NewMeter returns a meter whose first reading says that the cores are full. Without /proc, all do.
func NewMeter() *Meter { return newMeter(procfs.DefaultMountPoint, Process) }

func newMeter(proc string, process func() time.Duration) *Meter {
	m := &Meter{process: process}
	m.proc, _ = procfs.NewFS(proc) // the next call fails too
	if self, err := m.proc.Self(); err == nil {
		status, _ := self.NewStatus()
		m.cores = status.CpusAllowedList
	}
	return m
}

// Busy returns the share of the time since the last call in which the cores that the process may use were
// not idle, whoever had them: the kernel, other processes and the host all count. If the process alone
// has used more of one core than that, it returns this instead, since spare cores don't help serial work.
func (m *Meter) Busy(now time.Time) float64 {
	before := *m
	idle, cores := m.idleTime()
	m.at, m.used, m.idle = now, m.process(), idle
	elapsed := float64(now.Sub(before.at))
	if cores == 0 || before.idle == 0 || elapsed <= 0 {
		return 1
	}
	return max(1-float64(idle-before.idle)/elapsed/float64(cores), float64(m.used-before.used)/elapsed, 0)
}

// idleTime adds up the cores that the process may use. There are none if the system doesn't tell.
func (m *Meter) idleTime() (idle time.Duration, cores int) {
	stat, err := m.proc.Stat()
	if err != nil {
		return 0, 0
	}
	for _, core := range m.cores {
		if c, ok := stat.CPU[int64(core)]; ok {
			idle, cores = idle+time.Duration((c.Idle+c.Iowait)*float64(time.Second)), cores+1
		}
	}
	return idle, cores
}
