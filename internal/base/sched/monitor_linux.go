package sched

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create

#include <pthread.h>
#include <sys/prctl.h>

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

enum { monitorSlack = 1000000 };
static int madeByMonitor;

// Go's monitor thread sleeps for 20 µs at a time whenever the process has work, and on one core each
// waking interrupts that work. Timer slack lets the kernel stretch those sleeps by a millisecond.
// In return a goroutine that blocks in a system call keeps its P for up to two.
//
// Every other thread must keep its timers punctual, and a thread can get slack only from itself or from
// the one that makes it. So the linker sends the runtime's calls here: its first thread is the monitor,
// and all others get the usual slack, even those that the monitor makes.
int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attr, void *(*run)(void *), void *arg) {
	static int made, usual; // written only while the process has one thread
	int own = prctl(PR_GET_TIMERSLACK), given = usual;
	if (!made) {
		made = 1, usual = own, given = monitorSlack;
	} else if (own == monitorSlack) {
		__atomic_add_fetch(&madeByMonitor, 1, __ATOMIC_RELAXED);
	}
	prctl(PR_SET_TIMERSLACK, given);
	int err = __real_pthread_create(thread, attr, run, arg);
	prctl(PR_SET_TIMERSLACK, own);
	return err;
}

static int countMadeByMonitor(void) { return __atomic_load_n(&madeByMonitor, __ATOMIC_RELAXED); }
*/
import "C"

// monitorSlack is in nanoseconds.
const monitorSlack = C.monitorSlack

// threadsByMonitor returns how many threads were made by one that has the monitor's slack. Reading another
// thread's slack takes a privilege, so this is how a test knows that the monitor has it.
func threadsByMonitor() int { return int(C.countMadeByMonitor()) }
