package signer

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
)

// This file decides what a fault costs the data folder.
//
// All signers run the same code on the same state, so they all meet a mistake of the program at once. If each then
// gave up its logs, the group would lose what it had acknowledged. So a disk is set aside only on evidence against
// that very disk: the store's own checks fail on it, or running peers have derived something else.

// ErrProgram means that a signer has stopped on a fault for which nothing shows its disk to be to blame.
var ErrProgram = errors.New("the program may be at fault, so the data folder is left as it is")

// unusable marks an error that comes with such evidence.
type unusable struct{ error }

func (u unusable) Unwrap() error { return u.error }

// ifDamage marks damage as the disk's. An unreadable sector is salvaged, so if reads fail all the same, or only now
// and then, the data may well be sound.
func ifDamage(err error) error {
	if errors.Is(err, store.ErrCorrupt) && !errors.Is(err, syscall.EIO) {
		return unusable{err}
	}
	return err
}

func (s *Signer) noteDamage() { s.damagedAt.Store(time.Now().Unix()) }

// open begins a life, after the one that cause has ended, if any. It sets an unusable disk aside, and the signer then
// rebuilds from its peers like one with an empty disk.
func (s *Signer) open(cause error) (life, error) {
	l, err := s.openSalvaged(cause)
	if p, ok := errors.AsType[*invariant.Panic](err); ok {
		s.cfg.Log.Error("stopping this group on a panic", "panic", p.Value, "stack", p.Stack)
		return nil, fmt.Errorf("%w; %w", err, ErrProgram)
	}
	switch {
	case errors.Is(err, group.ErrUnreproduced):
		return nil, fmt.Errorf("%w; %w", err, ErrProgram)
	case errors.Is(err, group.ErrDiverged):
		// A program that derives something else would do so on each new disk, and fill the file system with old ones.
		if again, listErr := store.WasSetAside(s.cfg.Dir); again || listErr != nil {
			return nil, errors.Join(fmt.Errorf("%w, and an earlier disk is still set aside; %w", err, ErrProgram), listErr)
		}
	case !errors.As(err, new(unusable)):
		return l, err
	default:
		s.noteDamage()
	}
	s.cfg.Log.Error("setting the data aside, and rebuilding from peers", "dir", s.cfg.Dir, "cause", err)
	if moveErr := store.SetAside(s.cfg.Dir); moveErr != nil {
		return nil, fmt.Errorf("%w; setting it aside: %w", err, moveErr)
	}
	return s.newLife()
}

// openSalvaged opens the data folder. If it seems damaged, or cause says that it did, all files are checked, and the
// damaged ones are rebuilt.
func (s *Signer) openSalvaged(cause error) (life, error) {
	if cause == nil {
		l, err := s.newLife()
		if cause = err; err == nil {
			return l, nil
		}
	}
	if !errors.Is(cause, store.ErrCorrupt) {
		return nil, cause
	}
	d, err := s.survey()
	if err != nil {
		return nil, ifDamage(err)
	}
	if d.tenure == nil { // it has lost its seat meanwhile
		return newOutsider(s), nil
	}
	switch parts, err := store.Salvage(s.cfg.Dir, d.options, group.NeededHistory); {
	case err != nil: // only this error is wrapped: a full disk, say, is no reason to set the data aside
		return nil, fmt.Errorf("%s; salvaging it: %w", cause.Error(), ifDamage(err))
	case len(parts) > 0:
		s.noteDamage()
		s.cfg.Log.Warn("salvaged damaged files; fetching what was lost from peers", "parts", parts, "cause", cause)
		l, err := s.newLife()
		return l, ifDamage(err)
	case s.reopened:
		return nil, fmt.Errorf("%w; yet every file passes its check, and reopening didn't help: %w", cause, ErrProgram)
	}
	// The fault may have been in memory, or in a file that has been pruned since.
	s.reopened = true
	s.cfg.Log.Error("opening the data folder again: it seemed damaged, yet every file passes its check", "cause", cause)
	return s.openSalvaged(nil)
}
