package signer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"quorate/internal/base/sleep"
)

// movedFile carries an operator's word, that the group's copied folders were only moved, to its running signer. The
// signer takes the word by deleting the file. A start deletes it unread, since a backup may have brought it.
const movedFile = "MOVED"

// ErrNotRestored means that no signer took an operator's word.
var ErrNotRestored = errors.New("no signer on this folder says that its group is restored")

// Vouch gives that word to the signer that runs on a data folder, and waits until it is taken or ctx ends.
func Vouch(ctx context.Context, dir string) error {
	path := filepath.Join(dir, movedFile)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	for sleep.For(ctx, 20*time.Millisecond) {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	if left, err := takeMoved(dir); !left {
		return err
	}
	return fmt.Errorf("%s: %w", dir, ErrNotRestored)
}

// takeMoved deletes the file, and reports whether it was there.
func takeMoved(dir string) (bool, error) {
	err := os.Remove(filepath.Join(dir, movedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// operatorVouches takes the word, if it is there. Call it at each turn while the group is restored: the
// copies' statuses bring ten turns a second then.
func (s *Signer) operatorVouches() bool {
	said, _ := takeMoved(s.cfg.Dir) // a word that can't be taken is reported by [Vouch]
	if said {
		s.cfg.Log.Warn("the operator says that the copied data folders were only moved")
	}
	return said
}
