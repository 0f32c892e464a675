package sched

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create

#include <pthread.h>
#include <sys/prctl.h>

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

// Go's monitor thread sleeps for 20 µs at a time whenever the process has work, and on one core each
// waking interrupts that work. Timer slack lets the kernel stretch those sleeps by a millisecond.
// In return a goroutine that blocks in a system call keeps its P for up to two.
//
// Every other thread must keep its timers punctual, and a thread can get slack only from itself or from
// the one that makes it. So the linker sends the runtime's calls here: its first thread is the monitor.
int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attr, void *(*run)(void *), void *arg) {
	static int made; // written only while the process has one thread
	if (made) return __real_pthread_create(thread, attr, run, arg);
	made = 1;
	int usual = prctl(PR_GET_TIMERSLACK);
	prctl(PR_SET_TIMERSLACK, 1000000);
	int err = __real_pthread_create(thread, attr, run, arg);
	prctl(PR_SET_TIMERSLACK, usual);
	return err;
}
*/
import "C"
