package keys

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"quorate/internal/base/outfile"
)

// A Rewrapped is a key file under a new lock, which has yet to replace the old one.
type Rewrapped struct {
	path   string
	sealed []byte // nil if the file has that lock already
}

// Rewrap locks the keys of a file anew, in memory. It takes a file that only the new lock opens for one that an
// interrupted run has done.
func Rewrap(path string, from, to *Lock) (Rewrapped, error) {
	// The file behind a link is the one that must lose its old lock.
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return Rewrapped{}, err
	}
	data, err := from.open(path)
	if errors.Is(err, errWrongPassphrase) && to.Named() {
		if _, newErr := to.open(path); newErr == nil {
			return Rewrapped{path: target}, nil
		}
	}
	if err != nil {
		return Rewrapped{}, err
	}
	to.mu.Lock()
	defer to.mu.Unlock()
	sealed, err := to.encrypt(path, data)
	if err != nil {
		return Rewrapped{}, fmt.Errorf("%s: %w", path, err)
	}
	return Rewrapped{target, sealed}, nil
}

// Done reports whether the file had the new lock already.
func (r Rewrapped) Done() bool { return r.sealed == nil }

// Save replaces the file, which keeps its owner and its mode. A crash leaves the old one or the new, and perhaps a
// draft beside it. So Save first deletes any such draft, whose secret may be given up by now.
func (r Rewrapped) Save() error {
	if err := outfile.RemoveDrafts(r.path); err != nil || r.Done() {
		return err
	}
	return outfile.Kind{Name: "a key file", Is: func(io.Reader) bool { return true }}.WriteBytes(r.path, r.sealed)
}
