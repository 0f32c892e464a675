package local

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// prepareThread gives the calling thread the process's cores and slow disk, for a child to inherit.
// Any listener must be closed once that has ended.
func (p *Process) prepareThread() (listener *os.File, _ error) {
	runtime.LockOSThread() // never unlocked, so the changed thread ends with the goroutine
	if len(p.cores) > 0 {
		if err := unix.SchedSetaffinity(0, coreSet(p.cores)); err != nil {
			return nil, err
		}
	}
	if p.disk == (SlowDisk{}) {
		return nil, nil
	}
	host, err := filepath.EvalSymlinks(filepath.Dir(p.dataDir)) // as the kernel spells it
	if err != nil {
		return nil, err
	}
	return p.disk.slowSyncs(filepath.Join(host, "backup"))
}

// spawn starts cmd. The calling goroutine must live as long as the child:
// Linux sends the death signal when the starting thread ends.
func spawn(cmd *exec.Cmd) error {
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
