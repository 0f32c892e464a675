package signer

import (
	"context"
	"errors"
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
	// abandon has close store nothing more from memory, which a panic may have left half changed.
	abandon(cause error)
	// close returns the error that ended the life, if any.
	close() error
	// remains returns the state of a life that will not run, or nil if the disk has none.
	remains() (*treasury.Remains, error)
}

// disk is an open data folder.
type disk struct {
	folder  *store.Folder
	options store.Options
	filters *ids.Cache
	lifted  string // see liftHalt
}

// timeSync returns the disk's own time for the logs while a sync ran, which is never 0. On a full core the
// sync takes many times that, since it waits for the processor after each step.
func (d *disk) timeSync(run func() error) (time.Duration, error) {
	before := d.folder.LogSyncTime()
	err := run()
	return max(d.folder.LogSyncTime()-before, 1), err
}

// storeOptions depend on the folder's era, which says whose blocks are genuine. They are tentative before the cut.
func (s *Signer) storeOptions() (store.Options, error) {
	fact, readErr := store.ReadFact(s.cfg.Dir, store.Era)
	era, err := group.DecodeEra(fact)
	if _, forkErr := era.Committee(s.cfg.Committee); err == nil && forkErr != nil {
		return store.Options{}, forkErr
	}
	c := s.cfg.Charter
	parser, old := replica.NewParser(s.cfg.Committee).In(era).Parser, cut.Pending(c, era)
	if old {
		parser = cut.NewParser(c)
	}
	return store.Options{
		Cache: s.cfg.Cache, Log: s.cfg.Log, Checked: checkpoint.Checked,
		Tight:   s.cfg.Backup.Store != nil, // old records then leave every volume part empty; see journal/archive.md
		Genuine: parser.Genuine, Own: parser.BlocksOf(s.self), Owner: owner(c, s.self+1), Accept: s.cfg.Accept, Tentative: old,
	}, errors.Join(readErr, err)
}

// newLife opens the data folder, and begins the life that it calls for.
func (s *Signer) newLife() (life, error) {
	liftFile := filepath.Join(s.cfg.Dir, liftHalt)
	lifted, err := os.ReadFile(liftFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d := &disk{lifted: strings.TrimSpace(string(lifted))}
	if d.options, err = s.storeOptions(); err != nil {
		return nil, err
	}
	if d.folder, err = store.Open(s.cfg.Dir, d.options); err != nil {
		return nil, err
	}
	if d.folder.Facts.Get(store.Suspect) != nil { // it went on past a damaged batch
		s.noteDamage()
	}
	fingerprint := s.cfg.Charter.Fingerprint()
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
		invariant.Assert(l.replica.Committee().Seating() == s.cfg.Seating(), "the links, the notary and the API believe the era's committee")
		s.parser.Store(l.replica.Parser())
		s.upgrade.Store(nil)
	}
	return l, err
}

func (s *Signer) replicaConfig(d *disk) replica.Config {
	return replica.Config{
		Committee: s.cfg.Committee, Identity: s.cfg.Keys.Identity, Incarnation: rand.Uint64(), Backup: s.cfg.Backup, Uptime: uptime.Now,
		Workers: runtime.NumCPU(), Limits: replica.DefaultLimits(), Filters: d.filters, Log: s.cfg.Log, LiftHalt: d.lifted,
	}
}
