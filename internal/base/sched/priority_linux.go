package sched

import "syscall"

const workerNice = 10

// LowerThreadPriority makes the calling thread give way to the process's others. If the system
// refuses, the signer is merely slower under load.
func LowerThreadPriority() {
	thread := syscall.Gettid()
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, thread); err == nil {
		nice := 20 - priority // as the kernel reports it
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread, nice+workerNice)
	}
}
