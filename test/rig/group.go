package rig

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/lab/local"
)

const ledgerHost = "ledger0"

// Group is one treasury with its ledger node, in a folder as "quorate dev" lays it out.
type Group struct {
	T   *testing.T
	Ctx context.Context // only turns a hang into a failure
	Dir string
	All []int // the members
	// Unvouched keeps the operators from saying at each start that the group was never restored.
	Unvouched bool

	running  map[string]*local.Process // by host
	hosts    map[int]string            // of the members that have changed
	admitted int                       // newcomers
	unpacked bool                      // its record is as old as its archive

	mu     sync.Mutex
	record Record
}

func newGroup(t *testing.T) *Group {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	g := &Group{T: t, Ctx: ctx, Dir: t.TempDir(), running: map[string]*local.Process{}, hosts: map[int]string{}, record: newRecord()}
	t.Cleanup(func() {
		cancel()
		for _, p := range g.running {
			_ = p.Kill()
		}
		g.showLogs()
	})
	return g
}

// Found has a release make a funded 5-of-7 group, and runs it.
func Found(t *testing.T, r *Release) *Group { return FoundOfSize(t, r, 5, 7) }

// FoundOfSize is [Found] for any group.
func FoundOfSize(t *testing.T, r *Release, threshold, size int) *Group {
	program := r.Program(t) // before the group's time begins
	g := newGroup(t)
	// The release's claim on a port binds only other launchers, so any other program can take one first.
	err := g.runDev(program, threshold, size)
	for tries := 1; err != nil && tries < 5 && strings.Contains(err.Error(), "bind: address already in use"); tries++ {
		g.Dir = t.TempDir()
		err = g.runDev(program, threshold, size)
	}
	g.Must(err)
	g.adopt()
	g.StartLedger(r, Delay)
	g.Start(r, g.All...)
	g.AwaitReady(g.All...)
	return g
}

func (g *Group) runDev(program string, threshold, size int) error {
	var hosts, signers string
	for member := range size {
		hosts += fmt.Sprintf("{name = '%s', role = 'signer', operator = '%[1]s', cores = 1, address = '127.0.0.1', port = %d},", g.host(member), 7000+10*member)
		signers += fmt.Sprintf("'%s',", g.host(member))
	}
	const plan = `version = 1
		test = true
		hosts = [%s {name = 'ledger0', role = 'ledger', cores = 1, address = '127.0.0.1', port = 7400}]
		treasuries = [{name = 't0', threshold = %d, size = %d, signers = [%s], ledger = 'ledger0'}]`
	g.Must(os.WriteFile(filepath.Join(g.Dir, "fleet.toml"), fmt.Appendf(nil, plan, hosts, threshold, size, signers), 0o600))
	dev := exec.CommandContext(g.Ctx, program, "dev", "--dir", g.Dir)
	out, err := dev.StdoutPipe()
	g.Must(err)
	var problems strings.Builder
	dev.Stderr = &problems
	g.Must(dev.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "The status page") {
			g.Must(dev.Process.Signal(os.Interrupt))
		}
	}
	if err := dev.Wait(); err != nil {
		return fmt.Errorf("%s dev: %w\n%s", program, err, &problems)
	}
	return nil
}

var endpoint = regexp.MustCompile(`127\.0\.0\.1:\d+`)

// adopt moves the group in g.Dir to ports that are the test's own. All else stays as its release wrote it.
func (g *Group) adopt() {
	files, err := filepath.Glob(filepath.Join(g.Dir, "hosts/*/signer.toml"))
	g.Must(err)
	for member := range files {
		g.All = append(g.All, member)
	}
	moved := map[string]string{}
	for _, file := range append(files, g.Directory()) {
		text := endpoint.ReplaceAllStringFunc(g.Read(file), func(old string) string {
			if moved[old] == "" {
				port, claim, err := local.ClaimPort()
				g.Must(err)
				g.T.Cleanup(func() { _ = claim.Close() })
				moved[old] = fmt.Sprint("127.0.0.1:", port)
			}
			return moved[old]
		})
		g.Must(os.WriteFile(file, []byte(text), 0o600))
	}
}

// endpointAfter returns the first endpoint that follows some words in a file.
func (g *Group) endpointAfter(file, words string) string {
	_, rest, _ := strings.Cut(g.Read(file), words)
	return endpoint.FindString(rest)
}

func (g *Group) path(host, name string) string { return filepath.Join(g.Dir, "hosts", host, name) }

// Directory returns the directory file.
func (g *Group) Directory() string { return filepath.Join(g.Dir, "directory.toml") }

// Key returns an operator's key file.
func (g *Group) Key(member int) string { return g.path(g.host(member), "t0.key") }

// Data returns a signer's data folder.
func (g *Group) Data(member int) string { return g.path(g.host(member), "data") }

// LedgerData returns the ledger node's data folder.
func (g *Group) LedgerData() string { return g.path(ledgerHost, "data") }

// Ledger returns the ledger node's endpoint.
func (g *Group) Ledger() string { return g.endpointAfter(g.Directory(), "ledger = ") }

// Log returns what a signer has logged, in all its runs.
func (g *Group) Log(member int) string { return g.Read(g.path(g.host(member), "log")) }

func (g *Group) start(host string, r *Release, args ...string) {
	if g.running[host] != nil {
		g.T.Fatalf("%s runs already", host)
	}
	p := local.NewProcess(host, g.path(host, "log"), append([]string{r.Program(g.T)}, args...)...)
	g.Must(p.Restart())
	g.running[host] = p
}

// Start starts signers, and doesn't wait for them.
func (g *Group) Start(r *Release, members ...int) {
	for _, member := range members {
		if r == Present && !g.Unvouched {
			g.sayNeverRestored(member)
		}
		g.start(g.host(member), r, "signer", "--config", g.path(g.host(member), "signer.toml"))
	}
}

// sayNeverRestored follows the manual for a group whose first payments had no tags.
func (g *Group) sayNeverRestored(member int) {
	const firstTaggedPlan = 4
	folder := filepath.Join(g.Data(member), "t0")
	if _, err := os.Stat(folder); err == nil && g.Charter().PlanVersion < firstTaggedPlan {
		g.Must(os.WriteFile(filepath.Join(folder, "LIFT_HALT"), []byte("never-restored\n"), 0o600))
	}
}

// SlowLinks delays all that some signers send to their peers. It holds for the signers that start from now on.
func (g *Group) SlowLinks(delay time.Duration, members ...int) {
	network := faults.NewNetwork()
	g.T.Cleanup(network.Close)
	for _, from := range g.All {
		file := g.path(g.host(from), "signer.toml")
		text := g.Read(file) + "\n[peer.via]\n"
		for _, to := range slices.Delete(slices.Clone(g.All), from, from+1) {
			peer := g.endpointAfter(g.path(g.host(to), "signer.toml"), "[peer]")
			proxy, err := network.Route(from, to, peer)
			g.Must(err)
			text += fmt.Sprintf("'%s' = '%s'\n", peer, proxy)
		}
		g.Must(os.WriteFile(file, []byte(text), 0o600))
	}
	network.Apply(workload.Fault{Action: workload.Delay, Signers: members, Delay: delay})
}

// Delay is the ledger's usual time to confirm. Under load, it keeps dozens of payments in flight.
const Delay = 300 * time.Millisecond

// StartLedger returns once the ledger node listens.
func (g *Group) StartLedger(r *Release, delay time.Duration) {
	at := g.Ledger()
	g.start(ledgerHost, r, "ledger", "--data", g.LedgerData(), "--listen", at, "--directory", g.Directory(), "--address", at, "--delay", delay.String())
	g.Await("ledger", func() bool {
		conn, err := net.Dial("tcp", at)
		return err == nil && conn.Close() == nil
	})
}

func (g *Group) kill(host string) {
	if p := g.running[host]; p != nil {
		delete(g.running, host)
		g.Must(p.Err())
		g.Must(p.Kill())
	}
}

// Kill ends those of the signers that run, with SIGKILL.
func (g *Group) Kill(members ...int) {
	for _, member := range members {
		g.kill(g.host(member))
	}
}

// KillLedger ends the ledger node, which loses its mempool.
func (g *Group) KillLedger() { g.kill(ledgerHost) }

// Replace kills signers, and starts them with a release's program.
func (g *Group) Replace(r *Release, members ...int) {
	g.Kill(members...)
	g.Start(r, members...)
}

// ReplaceLedger is [Group.Replace] for the ledger node.
func (g *Group) ReplaceLedger(r *Release) {
	g.KillLedger()
	g.StartLedger(r, Delay)
}

// AwaitRefusal starts a signer that must log some words, whether or not it then exits. It leaves it stopped.
func (g *Group) AwaitRefusal(r *Release, member int, words *regexp.Regexp) {
	before := len(g.Log(member))
	g.Start(r, member)
	p := g.running[g.host(member)]
	delete(g.running, g.host(member))
	defer func() { g.Must(p.Kill()) }()
	g.Await("refusal that matches "+words.String(), func() bool { return words.MatchString(g.Log(member)[before:]) })
}

// Await polls done. It fails as soon as a process has ended by itself.
func (g *Group) Await(what string, done func() bool) {
	g.T.Helper()
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		for _, p := range g.running {
			g.Must(p.Err())
		}
		if g.Ctx.Err() != nil || g.T.Failed() {
			g.T.Fatalf("no %s", what)
		}
	}
}

// Ready asks a signer's admin port.
func (g *Group) Ready(member int) bool {
	probe := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	token, _ := os.ReadFile(g.path(g.host(member), "admin.token")) // earlier releases made none
	at := g.endpointAfter(g.path(g.host(member), "signer.toml"), "[admin]")
	answer, err := probe.Get(fmt.Sprintf("http://%s@%s/readyz", url.UserPassword("", strings.TrimSpace(string(token))), at))
	return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
}

// AwaitReady waits for each of the signers.
func (g *Group) AwaitReady(members ...int) {
	g.T.Helper()
	for _, member := range members {
		g.Await("ready "+g.host(member), func() bool { return g.Ready(member) })
	}
}

// WantNothingSetAside fails if a signer has given its data up as damaged. Its peers would hide that loss.
func (g *Group) WantNothingSetAside(members ...int) {
	for _, member := range members {
		_ = filepath.WalkDir(g.Data(member), func(path string, _ fs.DirEntry, _ error) error { // a running signer deletes files
			if filepath.Base(path) == "damaged" {
				g.T.Errorf("set aside: %s", path)
			}
			return nil
		})
	}
}

// showLogs gives the end of each log, after a failure.
func (g *Group) showLogs() {
	if !g.T.Failed() {
		return
	}
	files, _ := filepath.Glob(g.path("*", "log"))
	for _, file := range files {
		log, _ := os.ReadFile(file)
		g.T.Logf("%s:\n%s", filepath.Base(filepath.Dir(file)), log[max(0, len(log)-2000):])
	}
}

// Read returns a file's text.
func (g *Group) Read(file string) string {
	text, err := os.ReadFile(file)
	g.Must(err)
	return string(text)
}

// Write returns a new file with some text.
func (g *Group) Write(text string) string {
	file := filepath.Join(g.T.TempDir(), "file")
	g.Must(os.WriteFile(file, []byte(text), 0o600))
	return file
}

// Must ends the test at an error.
func (g *Group) Must(err error) {
	g.T.Helper()
	if err != nil {
		g.T.Fatal(err)
	}
}
