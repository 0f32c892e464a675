package local

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// spawn starts cmd on the given cores. The calling goroutine must live as long
// as the child: Linux sends the death signal when the starting thread ends.
func spawn(cmd *exec.Cmd, cores []int) error {
	// Never unlocked, so the thread and its changed affinity end with the goroutine.
	runtime.LockOSThread()
	if len(cores) > 0 {
		if err := unix.SchedSetaffinity(0, coreSet(cores)); err != nil {
			return err
		}
	}
	// Its own process group keeps Ctrl-C from the child, so the parent can stop things in order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd.Start()
}

// allowedCores lists the cores that this process may use.
func allowedCores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// confine moves every thread of this process onto the given cores. New threads
// inherit from their makers, so it repeats until a pass meets no new one.
func confine(cores []int) error {
	moved := map[int]bool{}
	for before := -1; before != len(moved); {
		before = len(moved)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, t := range threads {
			id, err := strconv.Atoi(t.Name())
			if err != nil {
				return err
			}
			if err := unix.SchedSetaffinity(id, coreSet(cores)); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			moved[id] = true
		}
	}
	return nil
}

func coreSet(cores []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return &set
}
