package sched

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"
)

func TestTheHeapAsksForHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	heap := make([]byte, 16<<20)
	defer runtime.KeepAlive(heap)
	at, within := uintptr(unsafe.Pointer(&heap[len(heap)/2])), false
	mappings, err := os.ReadFile("/proc/self/smaps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x ", &from, &to); n == 2 {
			within = from <= at && at < to
		} else if within && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			return
		}
	}
	t.Errorf("the heap's mapping lacks the flag hg; error %v", err)
}
