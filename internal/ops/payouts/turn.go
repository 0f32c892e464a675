package payouts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"
)

// TakeTurn waits until no other run is between reading the records and listing its rows in them. Two that both
// read before either wrote would both pay. Call it before [Records.Recall]. [Records.Keep] ends the turn.
func (r *Records) TakeTurn(ctx context.Context) error {
	path := stem(r.Results) + ".lock"
	for {
		var err error
		if r.turn, err = tryLock(path); err != nil {
			return fmt.Errorf("can't write %s: %w", r.Results, err)
		} else if r.turn != nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("another run of this file holds %s: %w", path, context.Cause(ctx))
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// EndTurn does nothing unless the run has the turn.
func (r *Records) EndTurn() {
	if r.turn != nil {
		_ = os.Remove(r.turn.Name()) // one that stays, as after a kill, holds nobody up
		_ = r.turn.Close()
		r.turn = nil
	}
}

// tryLock returns no file if another process has the lock, or has just removed the file that was opened.
func tryLock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if errors.Is(err, fs.ErrPermission) {
		if theirs, _ := os.Open(path); theirs != nil { // another user's
			file, err = theirs, nil
		}
	}
	if err != nil {
		return nil, err
	}
	switch err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
	case err == nil:
		locked, _ := file.Stat()
		if named, _ := os.Stat(path); os.SameFile(locked, named) {
			return file, nil
		}
	case errors.Is(err, syscall.EWOULDBLOCK):
		err = nil
	}
	return nil, errors.Join(err, file.Close())
}
