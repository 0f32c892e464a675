// Package signer runs one replica on a real disk, network, ledger and clock.
//
// One goroutine, the loop in loop.go, owns the replica. Everything else reaches it by posting an
// event: peers' messages, parsed on their links' goroutines; clients' calls (calls.go); the ledger's
// feed and the results of jobs (jobs.go). The loop takes all the events that are waiting, advances
// the replica once, and starts whatever that asks for. So the busier it is, the larger its batches.
// On several cores, a second goroutine applies the large epochs meanwhile (loans.go).
//
// When the members change, the signer closes its folder and opens it again under the new ones: see tenure.go.
package signer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/room"
	"quorate/internal/base/store"
	"quorate/internal/core/access"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/crypto/ecdsa"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/server/peer"
)

// Config is what a signer needs to serve one group.
type Config struct {
	Committee *charter.Committee // the latest that the caller knows; the folder may know a later one
	// Keys may have no seat, or none yet. An operator that rotates its identity has NextKeys too.
	Keys, NextKeys *keys.Signer
	Dir            string                                        // the data folder; a missing one is an empty disk
	Accept         func(d store.Disk, member int) error          // optional: see [store.Options]
	Backup         func(c *charter.Committee, member int) Backup // optional
	Network        *peer.Network
	Endpoints      Endpoints
	Ledger         ledger.Ledger
	Cache          *store.Cache
	Filters        *ids.Budget // the process's; nil gives the signer its own
	Room           *room.Gauge // of the data folder; nil if it always has room
	Log            *slog.Logger

	BackupShared  *atomic.Bool // optional: the backup's folder is on the data's file system
	VectorSigning bool         // see config.File
	SigningAlarm  *ecdsa.Alarm // the process's; nil gives the signer its own
}

// Signer is one member of one group, running. Its methods are safe for concurrent use.
type Signer struct {
	cfg     Config
	members membership
	inbox   inbox
	pools   pools

	present   atomic.Pointer[tenure]   // nil without a seat
	outside   atomic.Pointer[outsider] // nil with one
	unseated  signal                   // raised when it loses its seat
	upgrade   atomic.Pointer[upgrade]  // nil once the signer is past the cut
	keys      atomic.Pointer[access.Keys]
	unready   atomic.Bool
	farBehind atomic.Bool
	silent    atomic.Uint32
	reach     atomic.Int64
	milestone atomic.Pointer[receipt.Milestone]
	outage    atomic.Pointer[Outage]
	health    atomic.Pointer[Health] // the last one made, for when the loop is too busy to be asked

	damagedAt atomic.Int64 // see [Health.DamagedAt]
	reopened  bool         // a sign of damage has gone unexplained in this run: see faults.go

	proven  bool   // see [group.Backup.Proven]; only the next life may count on it
	keptEra uint64 // of the members in the folder's [ErasFile]
	reading bool   // it is for [ReadRemains], and stays in its disk's era

	stop context.CancelFunc
	done chan struct{}
	err  error // set before done closes
}

func newSigner(cfg Config) *Signer {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	cfg.Filters = cmp.Or(cfg.Filters, ids.NewBudget(ids.DefaultBudget))
	cfg.SigningAlarm = cmp.Or(cfg.SigningAlarm, new(ecdsa.Alarm))
	s := &Signer{cfg: cfg, done: make(chan struct{})}
	s.inbox.init(s.Charter().Size())
	s.members.known.Store(cfg.Committee)
	s.members.endpoints, s.members.wallets = cfg.Endpoints, ecdsa.NewRing(cfg.VectorSigning, cfg.SigningAlarm)
	s.AddKeys(cfg.Keys)
	s.AddKeys(cmp.Or(cfg.NextKeys, cfg.Keys))
	return s
}

// Start opens the data folder and joins the group. The signer catches up by itself. Without a seat, it waits for one.
func Start(cfg Config) (_ *Signer, err error) {
	s := newSigner(cfg)
	if s.pools, err = processPools(); err != nil {
		return nil, err
	}
	if err := s.recallEras(); err != nil {
		return nil, err
	}
	l, err := s.begin(nil)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	go s.run(ctx, l)
	return s, nil
}

// begin is [Signer.open], and then has calls and messages go to the new life.
func (s *Signer) begin(cause error) (life, error) {
	l, err := s.open(cause)
	if err != nil {
		return nil, err
	}
	s.keepEras()
	o, outside := l.(*outsider)
	if outside {
		s.outside.Store(o)
		s.unseated.raise()
	} else if s.present.Load() == nil {
		s.health.Store(&Health{Member: l.seat().self, Phase: "recovering"})
	}
	if err := s.connect(l.seat()); err != nil {
		return nil, errors.Join(err, l.close())
	}
	s.outside.Store(o)
	return l, nil
}

// owner is whose a signer's folder is. The member counts from 1, and 0 means any: founding takes no keys.
func owner(c *charter.Charter, member int) store.Owner {
	return store.Owner{Kind: store.Signer, Charter: c.Fingerprint(), Member: uint8(member)}
}

func (s *Signer) run(ctx context.Context, l life) {
	defer close(s.done)
	defer s.upgrade.Store(nil)
	defer func() { _ = s.connect(nil) }() // only a tenure can fail to connect
	for {
		if s.err = live(ctx, l); ctx.Err() != nil {
			return
		}
		if l, s.err = s.begin(s.err); s.err != nil {
			return
		}
	}
}

// live runs a life to its end, and returns the error that ended it, if any.
func live(ctx context.Context, l life) error {
	work := newCrew(ctx)
	work.do(func() { l.run(work.ctx, work) })
	broken := work.dismiss()
	if broken != nil {
		l.abandon(broken)
	}
	return cmp.Or(broken, invariant.Contain(l.close))
}

// Stop saves the signer's state and releases its folder. It returns what [Signer.Err] does.
func (s *Signer) Stop() error {
	s.stop()
	<-s.done
	return s.err
}

// Done is closed once the signer has stopped, by [Signer.Stop] or by a fault.
func (s *Signer) Done() <-chan struct{} { return s.done }

// Err says why the signer stopped. It is nil while it runs, and after a clean stop.
func (s *Signer) Err() error {
	select {
	case <-s.done:
		return s.err
	default:
		return nil
	}
}

// Charter returns the group's charter.
func (s *Signer) Charter() *charter.Charter { return s.cfg.Committee.Charter }

// Reach is [order.Orderer.Reach].
func (s *Signer) Reach() time.Duration { return time.Duration(s.reach.Load()) }

// Silent returns the peers whose blocks the signer has lately had to go on without.
func (s *Signer) Silent() order.Set { return order.Set(s.silent.Load()) }
