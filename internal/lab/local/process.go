package local

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// stopGrace is how long a process gets to shut down cleanly.
const stopGrace = 15 * time.Second

// Process is one signer or ledger node. Its methods are goroutine-safe.
type Process struct {
	name    string
	argv    []string
	cores   []int // empty: wherever the parent may run
	disk    SlowDisk
	dataDir string
	logFile string
	admin   string
	token   string   // of the admin port, if it has one
	groups  []string // that a signer should be serving

	mu   sync.Mutex
	last *run
}

// run is one life of a Process.
type run struct {
	cmd    *exec.Cmd
	exited chan struct{}
	killed atomic.Bool // by Kill or Stop, so its end is no surprise
}

// Name is the process's host in the placement, such as "signer3".
func (p *Process) Name() string { return p.name }

// DataDir is the folder that holds everything the process stores. Keys,
// charters and configuration are elsewhere.
func (p *Process) DataDir() string { return p.dataDir }

// LogFile collects the process's output, across restarts.
func (p *Process) LogFile() string { return p.logFile }

// AdminURL is the base URL of a signer's page, health and metrics.
func (p *Process) AdminURL() string { return p.admin }

// PID returns the process id, or 0 when the process is not running.
func (p *Process) PID() int {
	r := p.current()
	if !r.alive() {
		return 0
	}
	return r.cmd.Process.Pid
}

// Exited is closed when the latest start of the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.current().exited }

// Kill sends SIGKILL and waits for the end. It does nothing to a dead process.
func (p *Process) Kill() error {
	r := p.current()
	r.killed.Store(true)
	if err := r.signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-r.exited
	return nil
}

// Stop sends SIGTERM and waits for the end. It does nothing to a dead process, and fails unless the end is clean.
func (p *Process) Stop() error {
	r := p.current()
	if !r.alive() {
		return nil
	}
	r.killed.Store(true)
	if err := p.stop(); err != nil || r.cmd.ProcessState.Success() {
		return err
	}
	return p.ended(r)
}

// Pause freezes the process with SIGSTOP.
func (p *Process) Pause() error { return p.current().signal(syscall.SIGSTOP) }

// Resume wakes the process with SIGCONT.
func (p *Process) Resume() error { return p.current().signal(syscall.SIGCONT) }

// refresh starts the process, or has it read its files again if it is running.
func (p *Process) refresh() error {
	if r := p.current(); r.alive() {
		return r.signal(syscall.SIGHUP)
	}
	return p.Restart()
}

// Restart starts the process again, on the same ports, folder and cores. It
// does nothing to one that is running, and doesn't wait for readiness.
func (p *Process) Restart() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last.alive() {
		return nil
	}
	log, err := os.OpenFile(p.logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	r := &run{cmd: exec.Command(p.argv[0], p.argv[1:]...), exited: make(chan struct{})}
	r.cmd.Stdout, r.cmd.Stderr = log, log
	started := make(chan error)
	go func() {
		defer close(r.exited)
		listener, err := p.prepareThread()
		if listener != nil {
			defer func() { _ = listener.Close() }()
		}
		if err == nil {
			err = spawn(r.cmd)
		}
		started <- err
		if err == nil {
			_ = r.cmd.Wait() // the outcome stays in cmd.ProcessState
		}
	}()
	if err := errors.Join(<-started, log.Close()); err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.last = r
	return nil
}

// Command is the command line that runs the process.
func (p *Process) Command() string { return strings.Join(p.argv, " ") }

// stop asks for a clean shutdown, and kills a process that doesn't manage one.
func (p *Process) stop() error {
	r := p.current()
	if !r.alive() {
		return nil
	}
	if err := errors.Join(r.signal(syscall.SIGTERM), r.signal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-r.exited:
		return nil
	case <-time.After(stopGrace):
		return errors.Join(fmt.Errorf("%s did not stop within %v and was killed; see %s", p.name, stopGrace, p.logFile), p.Kill())
	}
}

// Err is nil unless the process has ended other than by Kill or Stop. It quotes the
// log's last line, which is likely to be the cause.
func (p *Process) Err() error {
	r := p.current()
	if r == nil || r.alive() || r.killed.Load() {
		return nil
	}
	return p.ended(r)
}

func (p *Process) ended(r *run) error {
	return fmt.Errorf("%s ended (%v); the last line of %s is: %s", p.name, r.cmd.ProcessState, p.logFile, lastLine(p.logFile))
}

func lastLine(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = f.Close() }()
	_, _ = f.Seek(-2048, io.SeekEnd) // fails on a shorter file, which is then read whole
	tail, _ := io.ReadAll(f)
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}

func (p *Process) current() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

func (r *run) signal(s syscall.Signal) error {
	if err := r.cmd.Process.Signal(s); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}
