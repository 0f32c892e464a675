// Package signer runs one replica on a real disk, network, ledger and clock.
//
// One goroutine, the loop in loop.go, owns the replica. Everything else reaches it by posting an
// event: peers' messages, parsed on their links' goroutines; clients' calls (calls.go); the ledger's
// feed and the results of jobs (jobs.go). The loop takes all the events that are waiting, advances
// the replica once, and starts whatever that asks for. So the busier it is, the larger its batches.
package signer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"quorate/internal/base/invariant"
	"quorate/internal/base/room"
	"quorate/internal/base/store"
	"quorate/internal/core/access"
	"quorate/internal/core/group"
	"quorate/internal/core/ledger"
	"quorate/internal/core/notary"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/crypto/ecdsa"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/server/peer"
)

// Config is what a signer needs to serve one group.
type Config struct {
	*charter.Committee // every era of the folder must have this one
	Keys               *keys.Signer
	Dir                string                 // the data folder; a missing one is an empty disk
	Accept             func(store.Disk) error // optional: see [store.Options]
	Backup             group.Backup
	Network            *peer.Network
	Endpoints          []string // the members' peer addresses, in the charter's order
	Ledger             ledger.Ledger
	Cache              *store.Cache
	Filters            *ids.Budget // the process's; nil gives the signer its own
	Room               *room.Gauge // of the data folder; nil if it always has room
	Log                *slog.Logger

	BackupShared  *atomic.Bool // optional: the backup's folder is on the data's file system
	VectorSigning bool         // see config.File
	SigningAlarm  *ecdsa.Alarm // the process's; nil gives the signer its own
}

// Signer is one member of one group, running. Its methods are safe for concurrent use.
type Signer struct {
	cfg    Config
	self   int
	wallet *ecdsa.Signer
	links  *peer.Group
	notary *notary.Notary
	inbox  inbox
	pools  pools

	parser    atomic.Pointer[replica.Parser] // for the folder's era
	upgrade   atomic.Pointer[upgrade]        // nil once the signer is past the cut
	keys      atomic.Pointer[access.Keys]
	farBehind atomic.Bool
	silent    atomic.Uint32
	milestone atomic.Pointer[receipt.Milestone]
	outage    atomic.Pointer[Outage]
	health    atomic.Pointer[Health] // the last one made, for when the loop is too busy to be asked

	damagedAt atomic.Int64 // see [Health.DamagedAt]
	reopened  bool         // a sign of damage has gone unexplained in this run: see faults.go

	stop context.CancelFunc
	done chan struct{}
	err  error // set before done closes
}

// Start opens the data folder and joins the group. The signer catches up by itself.
func Start(cfg Config) (*Signer, error) {
	self, ok := cfg.Keys.Place(cfg.Committee)
	if !ok {
		return nil, errors.New("the keys are not those of any member of the charter")
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	cfg.Filters = cmp.Or(cfg.Filters, ids.NewBudget(ids.DefaultBudget))
	cfg.SigningAlarm = cmp.Or(cfg.SigningAlarm, new(ecdsa.Alarm))
	shared, err := processPools()
	if err != nil {
		return nil, err
	}
	s := &Signer{cfg: cfg, self: self, pools: shared, done: make(chan struct{})}
	s.parser.Store(replica.NewParser(cfg.Committee))
	s.wallet = ecdsa.NewSigner(cfg.Keys.Wallet, cfg.VectorSigning, cfg.SigningAlarm)
	s.vouch()
	s.inbox.init(cfg.Charter.Size())
	s.notary = notary.New(cfg.NewVerifier(), self, cfg.Keys.Identity, notaryHost{s})
	s.health.Store(&Health{Member: self, Phase: "recovering"})

	l, err := s.open(nil)
	if err != nil {
		return nil, err
	}
	if s.links, err = cfg.Network.Join(cfg.Committee, cfg.Keys.Identity, cfg.Endpoints, handler{s}); err != nil {
		return nil, errors.Join(err, l.close())
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	go s.run(ctx, l)
	return s, nil
}

// owner is whose a signer's folder is. The member counts from 1, and 0 means any: founding takes no keys.
func owner(c *charter.Charter, member int) store.Owner {
	return store.Owner{Kind: store.Signer, Charter: c.Fingerprint(), Member: uint8(member)}
}

func (s *Signer) run(ctx context.Context, l life) {
	defer close(s.done)
	defer s.upgrade.Store(nil)
	defer s.links.Leave()
	defer s.notary.Start()()
	for {
		if s.err = live(ctx, l); ctx.Err() != nil {
			return
		}
		if l, s.err = s.open(s.err); s.err != nil {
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
func (s *Signer) Charter() *charter.Charter { return s.cfg.Charter }

// Committee returns the members of the signer's era.
func (s *Signer) Committee() *charter.Committee { return s.cfg.Committee }

// Silent returns the peers whose blocks the signer has lately had to go on without.
func (s *Signer) Silent() order.Set { return order.Set(s.silent.Load()) }

// SetEndpoints replaces the members' peer addresses.
func (s *Signer) SetEndpoints(endpoints []string) { s.links.SetEndpoints(endpoints) }
