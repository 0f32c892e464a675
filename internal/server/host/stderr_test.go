package host_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/internal/lab/local"
)

// stuckPipe returns a pipe that takes nothing more: it is full, or its reader has gone.
func stuckPipe(t *testing.T, full bool) *os.File {
	r, w, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { _, _ = r.Close(), w.Close() })
	if !full {
		must(t, r.Close())
		return w
	}
	must(t, w.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := w.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the pipe did not fill: %v", err)
	}
	w.Fd() // makes it block, as a shell's pipe does
	return w
}

func (c *cluster) spawn(p *local.Process, stderr *os.File) *exec.Cmd {
	argv := strings.Fields(p.Command())
	cmd := exec.CommandContext(c.ctx, argv[0], argv[1:]...)
	cmd.Stderr = stderr
	must(c.t, cmd.Start())
	return cmd
}

func TestNoReaderOfTheLogHoldsUpPaymentsOrAnExit(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	c.takeOver()
	must(t, errors.Join(c.Signer(1).Kill(), c.Ledger(0).Kill()))
	full := stuckPipe(t, true)
	running := []*exec.Cmd{c.spawn(c.Ledger(0), full), c.spawn(c.Signer(0), full), c.spawn(c.Signer(1), stuckPipe(t, false))}
	c.pay("t0", "unlogged")
	answer, err := http.Get(c.Signer(1).AdminURL() + "/metrics")
	must(t, err)
	metrics, err := io.ReadAll(answer.Body)
	must(t, errors.Join(err, answer.Body.Close()))
	if !regexp.MustCompile(`\nquorate_log_lines_lost_total [1-9]`).Match(metrics) {
		t.Error("the metrics count no lost line")
	}

	if second := c.spawn(c.Signer(0), full); second.Wait() == nil || second.ProcessState.ExitCode() != 1 {
		t.Errorf("a signer whose ports are taken ended with %v", second.ProcessState)
	}
	for _, cmd := range running {
		must(t, cmd.Process.Signal(syscall.SIGTERM))
	}
	for _, cmd := range running {
		must(t, cmd.Wait())
	}
}
