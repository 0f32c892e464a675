// Package usage measures what processes cost, from the kernel's counters and
// not from their own. It needs Linux; elsewhere every figure is zero.
package usage

import (
	"cmp"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// The roles of processes.
const (
	Signer = "signer"
	Ledger = "ledger"
	Load   = "load"
)

// sampleEvery bounds what goes uncounted when a connection closes, or a
// process ends without a call of Sample. Listing the sockets can take 10 ms,
// which must stay under 1% of the time or it would show in a p99.
const sampleEvery = 2 * time.Second

// Process is what one process used, summed over its restarts.
type Process struct {
	Name        string  `json:"name"`
	Role        string  `json:"role"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	Cores       float64 `json:"cores"` // in use, on average
	PeakMemory  uint64  `json:"peak_memory_bytes"`
	DiskWritten uint64  `json:"disk_written_bytes"`
	DiskSize    uint64  `json:"disk_bytes"`     // of its data folder at the end, if that is known
	Sent        uint64  `json:"sent_bytes"`     // over TCP, to anyone
	Received    uint64  `json:"received_bytes"` // likewise
}

// Target is a process to measure. Its name stays the same across restarts.
type Target struct {
	Name, Role string
	PID        int // 0 while it is not running
	DataDir    string
}

// Meter measures processes from Start to Stop.
type Meter struct {
	targets func() []Target
	started time.Time
	stop    chan struct{}

	mu     sync.Mutex
	totals map[string]*Process
	last   map[counter]uint64
}

// counter names one of the kernel's counters, of a process or of a socket.
type counter struct {
	kind string
	id   uint64
}

// traffic is the bytes that one socket has carried.
type traffic struct{ sent, received uint64 }

// Start begins to measure whatever targets returns, which it asks at each sample.
func Start(targets func() []Target) *Meter {
	m := &Meter{targets: targets, started: time.Now(), stop: make(chan struct{}), totals: map[string]*Process{}}
	m.Sample()
	clear(m.totals) // what came before is not this run's
	go func() {
		ticker := time.NewTicker(sampleEvery)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				m.Sample()
			case <-m.stop:
				return
			}
		}
	}()
	return m
}

// Sample reads the counters now. A process takes them along when it ends, so
// call it before killing one.
func (m *Meter) Sample() {
	m.mu.Lock()
	defer m.mu.Unlock()
	sockets, now := readSockets(), map[counter]uint64{}
	growth := func(kind string, id, value uint64) uint64 {
		c := counter{kind, id}
		now[c] = max(value, m.last[c])
		return now[c] - m.last[c]
	}
	for _, t := range m.targets() {
		total := m.totals[t.Name]
		if total == nil {
			total = &Process{Name: t.Name, Role: t.Role}
			m.totals[t.Name] = total
		}
		proc, err := procfs.NewProc(t.PID)
		if err != nil {
			continue
		}
		// A process that ends meanwhile reads as zero, which adds nothing.
		stat, _ := proc.Stat()
		status, _ := proc.NewStatus()
		io, _ := proc.IO()
		files, _ := proc.FileDescriptorTargets()
		total.CPUSeconds += float64(growth("cpu", uint64(t.PID), uint64(stat.CPUTime()*1000))) / 1000
		total.DiskWritten += growth("disk", uint64(t.PID), io.WriteBytes)
		total.PeakMemory = max(total.PeakMemory, status.VmHWM)
		for _, file := range files {
			if inode, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(file, "socket:["), "]"), 10, 64); err == nil {
				total.Sent += growth("sent", inode, sockets[inode].sent)
				total.Received += growth("received", inode, sockets[inode].received)
			}
		}
	}
	m.last = now
}

// Stop ends the measurement and returns it.
func (m *Meter) Stop() []Process {
	close(m.stop)
	return m.Read(time.Since(m.started))
}

// Read returns the measurement so far, with the cores in use averaged over elapsed.
func (m *Meter) Read(elapsed time.Duration) (processes []Process) {
	m.Sample()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range m.targets() {
		if total := m.totals[t.Name]; total != nil && t.DataDir != "" {
			total.DiskSize = folderSize(t.DataDir)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.totals)) {
		p := *m.totals[name]
		p.Cores = math.Round(p.CPUSeconds/elapsed.Seconds()*1000) / 1000
		p.CPUSeconds = math.Round(p.CPUSeconds*100) / 100
		processes = append(processes, p)
	}
	return processes
}

func folderSize(dir string) (size uint64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil { // files come and go under a running process
				size += uint64(info.Size())
			}
		}
		return nil
	})
	return size
}

// Self returns the calling process, as the load.
func Self() Target {
	return Target{Name: hostname() + "/" + Load, Role: Load, PID: os.Getpid()}
}

// Servers returns a function that lists this host's signers and ledger nodes:
// the other processes that run the same program as the caller, with one of
// those roles as their command. A host's share of a fleet does not say what it
// is, and gets fleetRole.
func Servers(fleetRole string) func() []Target {
	program, _ := os.Executable()
	names := map[string]string{} // by command line, which a restart keeps
	return func() (targets []Target) {
		procs, _ := procfs.AllProcs()
		for _, p := range procs {
			if file, _ := p.Executable(); file != program {
				continue
			}
			args, _ := p.CmdLine()
			var role string
			switch {
			case len(args) > 1 && (args[1] == Signer || args[1] == Ledger):
				role = args[1]
			case len(args) > 2 && args[1] == "fleet" && args[2] == "start":
				role = fleetRole
			default:
				continue
			}
			line := strings.Join(args, " ")
			if names[line] == "" {
				names[line] = hostname() + "/" + role + strconv.Itoa(len(names))
			}
			targets = append(targets, Target{Name: names[line], Role: role, PID: p.PID})
		}
		return targets
	}
}

func hostname() string {
	name, _ := os.Hostname()
	return cmp.Or(name, "localhost")
}
