package main

import (
	"encoding/json"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// stdout is where every command prints. If any write fails, so does the command.
var stdout = new(checkedOutput)

type checkedOutput struct{ failure atomic.Pointer[error] }

func (o *checkedOutput) Write(p []byte) (int, error) {
	if err := o.err(); err != nil {
		return 0, err // so that the output has no hole
	}
	n, err := os.Stdout.Write(p)
	if err != nil {
		o.failure.Store(&err)
	}
	return n, err
}

func (o *checkedOutput) err() error {
	if failure := o.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// newProgress shows long work on standard error: as a bar at a terminal, and otherwise as a line
// every few seconds. The total is -1 if it is unknown. Call finish before printing anything else.
func newProgress(what string, total int64) (set func(done int64), finish func()) {
	if term.IsTerminal(int(os.Stderr.Fd())) {
		bar := progressbar.NewOptions64(total, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetDescription(what),
			progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish(),
			progressbar.OptionSetRenderBlankState(true))
		return func(done int64) { _ = bar.Set64(done) }, func() { _ = bar.Finish() }
	}
	const every = 2 * time.Second
	last := time.Now()
	return func(done int64) {
		if time.Since(last) < every {
			return
		}
		if last = time.Now(); total < 0 {
			fmt.Fprintf(os.Stderr, "%s: %d\n", what, done)
		} else {
			fmt.Fprintf(os.Stderr, "%s: %d of %d\n", what, done, total)
		}
	}, func() {}
}

// printJSON writes v to standard output, on one line.
func printJSON(v any) error {
	out := json.NewEncoder(stdout)
	out.SetEscapeHTML(false)
	return out.Encode(v)
}
