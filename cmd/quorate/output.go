package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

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
	out := json.NewEncoder(os.Stdout)
	out.SetEscapeHTML(false)
	return out.Encode(v)
}

// writeWhole replaces the file at path with all that write writes, or leaves it alone. It calls
// write only once it knows that the folder can be written to.
func writeWhole(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return usageError("%s is not an ordinary file, and would be replaced", path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o644), renameio.WithExistingPermissions())
	if err != nil {
		return fmt.Errorf("can't write %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
