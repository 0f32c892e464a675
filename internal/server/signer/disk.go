package signer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/base/uptime"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/past/cut"
)

// liftHalt is the file in the data folder with which an operator lifts a stored halt, once. It holds the transaction's id.
const liftHalt = "LIFT_HALT"

// life is what a signer does from opening its folder to closing it: a [loop], or before the cut an [upgrade].
type life interface {
	run(ctx context.Context, work *crew)
	// seat is nil for an [outsider].
	seat() *tenure
	// abandon has close store nothing more from memory, which a panic may have left half changed.
	abandon(cause error)
	// close returns the error that ended the life, if any.
	close() error
	// remains returns the state of a life that will not run, or nil if the disk has none.
	remains() (*treasury.Remains, error)
}

// disk is an open data folder.
type disk struct {
	*tenure
	joins   bool // the folder must first be moved to the tenure's era
	folder  *store.Folder
	options store.Options
	filters *ids.Cache
	lifted  string // see liftHalt
}

func (d *disk) seat() *tenure { return d.tenure }

// timeSync returns the disk's own time for the logs while a sync ran, which is never 0. On a full core the
// sync takes many times that, since it waits for the processor after each step.
func (d *disk) timeSync(run func() error) (time.Duration, error) {
	before := d.folder.LogSyncTime()
	err := run()
	return max(d.folder.LogSyncTime()-before, 1), err
}

// survey finds out in which seat the folder opens, and how. The result has no tenure if the signer has no seat.
func (s *Signer) survey() (*disk, error) {
	fact, readErr := store.ReadFact(s.cfg.Dir, store.Era)
	era, err := group.DecodeEra(fact)
	used, usedErr := store.HasDisk(s.cfg.Dir)
	if err := errors.Join(readErr, err, usedErr); err != nil {
		return nil, err
	}
	stored, err := era.Committee(s.Committee())
	if err == nil {
		err = s.Learn(stored.Chain())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.cfg.Dir, err)
	}
	known, beforeCut := s.Committee(), cut.Pending(s.Charter(), era)
	d := &disk{tenure: s.tenureIn(stored)}
	switch {
	case s.reading && d.tenure == nil:
		return nil, fmt.Errorf("the keys are those of no member in era %d, which %s is in", era.Number, s.cfg.Dir)
	case s.reading:
	case !s.seated(known):
		return new(disk), nil
	case stored.Era() < known.Era() && (d.tenure == nil || !used || beforeCut): // no replica can take the disk there
		d.tenure, d.joins = s.tenureIn(known), true
	}
	d.options = s.storeOptions(d.tenure, replica.NewParser(stored).In(era), beforeCut)
	return d, nil
}

// storeOptions depend on the folder's era, which says whose blocks are genuine. They are tentative before the cut.
func (s *Signer) storeOptions(t *tenure, era *replica.Parser, beforeCut bool) store.Options {
	parser := era.Parser
	if beforeCut {
		parser = cut.NewParser(s.Charter())
	}
	o := store.Options{
		Cache: s.cfg.Cache, Log: s.cfg.Log, Checked: checkpoint.Checked,
		Tight:   t.backup.Store != nil, // old records then leave every volume part empty; see journal/archive.md
		Genuine: parser.Genuine, Own: parser.BlocksOf(t.self), Owner: owner(s.Charter(), t.self+1), Tentative: beforeCut,
	}
	if s.cfg.Accept != nil {
		o.Accept = func(d store.Disk) error { return s.cfg.Accept(d, t.self) }
	}
	return o
}

// join moves a folder to the era in which the tenure's committee took its seats.
func (s *Signer) join(d *disk) error {
	s.cfg.Log.Info("joining", "era", d.committee.Era(), "as", d.committee.Card(d.self).Name)
	join := func(draft store.Disk) error { return group.Join(draft, d.committee) }
	if used, err := store.HasDisk(s.cfg.Dir); err != nil {
		return err
	} else if !used {
		return store.Create(s.cfg.Dir, d.options, d.options.Owner, join)
	}
	return store.Convert(s.cfg.Dir, d.options, store.EmptyLogs, join)
}

// newLife opens the data folder, and begins the life that it calls for.
func (s *Signer) newLife() (life, error) {
	d, err := s.survey()
	switch {
	case err != nil:
		return nil, err
	case d.tenure == nil:
		return newOutsider(s), nil
	case d.joins:
		if err := s.join(d); err != nil {
			return nil, err
		}
		return s.newLife()
	}
	liftFile := filepath.Join(s.cfg.Dir, liftHalt)
	lifted, err := os.ReadFile(liftFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d.lifted = strings.TrimSpace(string(lifted))
	if d.folder, err = store.Open(s.cfg.Dir, d.options); err != nil {
		return nil, err
	}
	if d.folder.Facts.Get(store.Suspect) != nil { // it went on past a damaged batch
		s.noteDamage()
	}
	if state, ok := d.folder.State.(store.Prefetcher); ok {
		go treasury.Prefetch(state) // closing the folder waits for it, or makes it return
	}
	fingerprint := s.Charter().Fingerprint()
	d.filters = s.cfg.Filters.NewCache(d.folder.Dir(), fingerprint[:], d.folder.State, s.cfg.Log)
	var l life
	if err = forgetQuestion(s.cfg.Dir); err == nil {
		err = invariant.Contain(func() (err error) { // it replays the last epochs
			l, err = s.lifeOn(d)
			return err
		})
	}
	if err == nil && lifted != nil {
		err = os.Remove(liftFile)
	}
	if err != nil {
		return nil, errors.Join(err, d.filters.Close(), d.folder.Close())
	}
	return l, nil
}

// lifeOn also has messages and calls go to the new life.
func (s *Signer) lifeOn(d *disk) (life, error) {
	if d.options.Tentative {
		u, err := newUpgrade(s, d)
		s.upgrade.Store(u)
		return u, err
	}
	l, err := newLoop(s, d)
	if err == nil {
		invariant.Assert(l.replica.Committee().Seating() == d.committee.Seating(), "the links, the notary and the API believe the era's committee")
		d.parser.Store(l.replica.Parser())
		s.upgrade.Store(nil)
	}
	return l, err
}

func (s *Signer) replicaConfig(d *disk) replica.Config {
	return replica.Config{
		Committee: d.committee, Identity: d.secrets.Identity, Incarnation: rand.Uint64(), Backup: d.backup, Uptime: uptime.Now,
		Workers: runtime.NumCPU(), Limits: replica.DefaultLimits(), Filters: d.filters, Log: s.cfg.Log, LiftHalt: d.lifted,
		HasKey: s.members.wallets.Has,
	}
}
