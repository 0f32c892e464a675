package sched

/*
#cgo LDFLAGS: -Wl,--wrap=mmap

#include <sys/mman.h>

void *__real_mmap(void *, size_t, int, int, int, off_t);

enum { heapStep = 4 << 20 };

// Many distributions give transparent huge pages only to memory that asks for them, and Go's heap doesn't.
// On a virtual machine both a page fault and a miss of the TLB are dear, and the plan and the ledger's tables
// miss it all the time. So the linker sends the runtime's calls here, and each step by which the heap grows asks.
// A kernel that refuses costs only speed. One that agrees may compact memory during a fault, and slowly refills
// what the runtime has given back.
//
// GODEBUG=disablethp=1 undoes it. journal/full-core.md has the figures.
void *__wrap_mmap(void *at, size_t size, int access, int flags, int fd, off_t offset) {
	void *mapped = __real_mmap(at, size, access, flags, fd, offset);
	if (mapped != MAP_FAILED && size >= heapStep && access != PROT_NONE && (flags & MAP_FIXED) && (flags & MAP_ANONYMOUS)) {
		madvise(mapped, size, MADV_HUGEPAGE);
	}
	return mapped;
}
*/
import "C"
