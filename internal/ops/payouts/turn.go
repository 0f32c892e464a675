package payouts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
)

const lockPause = 20 * time.Millisecond // between tries

// TakeTurn waits until no other run is between reading the records and listing its rows in them. Two that both
// read before either wrote would both pay. Call it before [Records.Recall]. [Records.Keep] ends the turn.
func (r *Records) TakeTurn(ctx context.Context) error {
	for {
		held, err := "", r.lockFreeList()
		if err == nil {
			held, err = r.tryLocks(stem)
		}
		if err == nil && held == "" {
			return nil
		}
		r.EndTurn() // or two runs could each wait for the other's lock
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("another run of this file holds %s: %w", held, context.Cause(ctx))
		case <-time.After(lockPause):
		}
	}
}

// holdStill waits until no other run reads the records, or moves its rows from its list to the results. It is a lock
// apart from the turn, which lasts through a file's whole check, so that a run can always end at once.
func (r *Records) holdStill() error {
	for before := len(r.turn); ; time.Sleep(lockPause) {
		held, err := r.tryLocks(func(results string) string { return stem(results) + ".still" })
		if held == "" {
			return err
		}
		r.unlockAfter(before)
	}
}

// lockFreeList picks the first of the sender's lists that no other run has. This one will replace it, and then remove it.
func (r *Records) lockFreeList() error {
	for r.slot = 0; ; r.slot++ {
		held, err := r.tryLocks(r.listStem)
		if r.lists = len(r.turn); held == "" {
			return err
		}
		r.EndTurn()
	}
}

// tryLocks takes a lock at each place, or else returns the lock that another run holds.
func (r *Records) tryLocks(stemOf func(results string) string) (held string, err error) {
	for _, results := range r.Places() {
		path := stemOf(results) + ".lock"
		if slices.ContainsFunc(r.turn, func(own *os.File) bool { return isAt(own, path) }) {
			continue
		}
		switch lock, err := tryLock(path); {
		case err != nil && results == r.beside:
			return "", fmt.Errorf("can't write %s: %w\nA record beside the payout file stops a second payment, so pay it from a folder that you can write", results, err)
		case err != nil:
			return "", fmt.Errorf("can't write %s: %w", results, err)
		case lock == nil:
			return path, nil
		default:
			r.turn = append(r.turn, lock)
		}
	}
	return "", nil
}

// EndTurn does nothing unless the run has the turn.
func (r *Records) EndTurn() { r.unlockAfter(0) }

func (r *Records) unlockAfter(kept int) {
	for _, lock := range r.turn[kept:] {
		unlock(lock)
	}
	r.turn = r.turn[:kept]
}

func unlock(lock *os.File) {
	_ = os.Remove(lock.Name()) // one that stays, as after a kill, holds nobody up
	_ = lock.Close()
}

func isAt(file *os.File, path string) bool {
	opened, _ := file.Stat()
	named, _ := os.Stat(path)
	return os.SameFile(opened, named)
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
		if isAt(file, path) {
			return file, nil
		}
	case errors.Is(err, syscall.EWOULDBLOCK):
		err = nil
	}
	return nil, errors.Join(err, file.Close())
}
