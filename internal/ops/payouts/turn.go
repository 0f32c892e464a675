package payouts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/internal/base/sleep"
)

const lockPause = 20 * time.Millisecond // between tries

// ErrHeld marks the error of a wait for another run that was given up.
var ErrHeld = errors.New("another run of this file holds")

// A lock is held at each of the records' places, or at none.
type lock []*os.File

func (l *lock) release() {
	for _, file := range *l {
		unlock(file)
	}
	*l = nil
}

// TakeTurn waits until no other run is between reading the records and listing its rows in them. Two that both
// read before either wrote would both pay. Call it before [Records.Recall]. [Records.Keep] ends the turn.
func (r *Records) TakeTurn(ctx context.Context) (err error) {
	if r.turn, err = r.await(ctx, lockStem); err != nil {
		return err
	}
	for r.slot = 0; ; r.slot++ { // the first of the sender's lists that no other run has, or has left
		if slices.ContainsFunc(r.Places(), r.hasList) {
			continue
		}
		if r.list, _, err = r.try(r.listStem); err != nil {
			r.EndTurn()
			return err
		} else if r.list != nil {
			return nil
		}
	}
}

func (r *Records) hasList(results string) bool {
	_, err := os.Lstat(r.listStem(results) + ".csv")
	return err == nil
}

// lockStem is never a bare name of the user's choice, since a lock is removed after use.
func lockStem(results string) string {
	return strings.TrimSuffix(stem(results), ".results") + ".results"
}

// EndTurn gives up whatever the run holds.
func (r *Records) EndTurn() {
	r.list.release()
	r.still.release()
	r.turn.release()
}

// holdStill waits until no other run reads or changes the records. It is a lock apart from the turn, which lasts
// through a file's whole check, so that another run's check doesn't keep this one from ending.
func (r *Records) holdStill(ctx context.Context) (err error) {
	r.still, err = r.await(ctx, func(results string) string { return lockStem(results) + ".still" })
	return err
}

// await waits for a lock, within the records' timeout.
func (r *Records) await(ctx context.Context, stemOf func(results string) string) (lock, error) {
	if r.Timeout > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, r.Timeout)
		defer cancel()
	}
	for {
		l, held, err := r.try(stemOf)
		if held == "" {
			return l, err
		}
		if !sleep.For(ctx, lockPause) {
			return nil, fmt.Errorf("%w %s: %w", ErrHeld, held, context.Cause(ctx))
		}
	}
}

// try takes a lock, or else returns the path of the part that another run holds.
func (r *Records) try(stemOf func(results string) string) (l lock, held string, err error) {
	for _, results := range r.Places() {
		path := stemOf(results) + ".lock"
		if slices.ContainsFunc(l, func(own *os.File) bool { return isAt(own, path) }) {
			continue
		}
		file, err := tryLock(path)
		if file != nil {
			l = append(l, file)
			continue
		}
		l.release() // or two runs could each wait for the other's part
		switch {
		case err == nil:
			return nil, path, nil
		case results == r.beside:
			return nil, "", fmt.Errorf("can't write %s: %w\nA record beside the payout file stops a second payment, so pay it from a folder that you can write", results, err)
		}
		return nil, "", fmt.Errorf("can't write %s: %w", results, err)
	}
	return l, "", nil
}

func unlock(file *os.File) {
	_ = os.Remove(file.Name()) // one that stays, as after a kill, holds nobody up
	_ = file.Close()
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
