package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/sleep"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/server/config"
	"quorate/internal/server/signer"
)

// parallelGroups bounds how many groups open or close their folders at once.
const parallelGroups = 8

// group is one seat and its signer. It doesn't change once it is in the table.
type group struct {
	seat   config.Seat
	keys   *keys.Signer
	next   *keys.Signer   // nil unless the identity is being rotated
	signer *signer.Signer // nil if the group has failed, or is being founded
	err    error          // why it is nil
	node   ledger.Node

	founding *founding
}

// stop stops the signer, and lets go of its index of Bitcoin if it has one.
func (g group) stop() error {
	if g.seat.Charter.OnBitcoin() {
		defer g.node.Close()
	}
	return g.signer.Stop()
}

func (h *host) unlock(ctx context.Context, c *config.Config, seats []config.Seat) ([]group, error) {
	groups := make([]group, len(seats))
	for i, seat := range seats {
		groups[i].seat = seat
		if err := groups[i].unlock(ctx, c, h.lock); err != nil {
			return nil, err
		}
	}
	return groups, nil
}

var errStopped = errors.New("the process is stopping")

// unlock gives up when ctx ends, since a KMS may be silent.
func (g *group) unlock(ctx context.Context, c *config.Config, lock *keys.Lock) error {
	seat := g.seat
	ring, err := sleep.Await(ctx, func() ([]*keys.Signer, error) { return c.UnlockAll(seat, lock) })
	if ctx.Err() != nil {
		return errStopped
	} else if err != nil {
		return err
	}
	g.keys, g.next = ring[0], nil
	if len(ring) > 1 {
		g.next = ring[1]
	}
	return nil
}

// admit lets the process answer for a group's keys.
func (h *host) admit(g group) {
	h.identities.Add(g.keys.Identity)
	h.identities.Add(cmp.Or(g.next, g.keys).Identity)
	go h.prepareRotation(g)
}

// checkDirectory logs what may be wrong with the directory's list of a running signer's members.
func (h *host) checkDirectory(g group) {
	for _, warning := range g.seat.Under(g.signer.Committee()).Warnings() {
		h.log.Warn(warning)
	}
}

// start enters groups in the table, running or failed. If asked, it first founds those that have no history.
func (h *host) start(groups []group, found bool) {
	all, surveyErr := surveyFolders(h.config.Data)
	var starting errgroup.Group
	starting.SetLimit(parallelGroups)
	for _, g := range groups {
		h.admit(g)
		node, err := h.ledger(g.seat)
		if g.err = err; err != nil {
			h.log.Error("the group could not start", "treasury", g.seat.Name, "error", err)
			h.groups.put(g)
			continue
		}
		g.node = node
		folder, err := all.find(h.config.Data, h.directory, g.seat)
		g.err = cmp.Or(checkNotEnded(h.config.Data, g.seat), surveyErr, err)
		c := signer.Config{
			Committee: g.seat.Committee(),
			Keys:      g.keys,
			NextKeys:  g.next,
			Dir:       folder,
			Accept:    noteCopies(h.config.Data, g.seat, folder),
			Backup:    backupOf(h.config),
			Network:   h.network,
			Endpoints: g.seat.Endpoints,
			Ledger:    chain.Watch(node, g.seat.Charter),
			Cache:     h.cache,
			Filters:   h.filters,
			Log:       h.log.With("treasury", g.seat.Name),

			VectorSigning: h.config.VectorSigning,
			SigningAlarm:  h.alarm,
			Room:          h.room,
			BackupShared:  &h.backupShared,
		}
		starting.Go(func() error {
			if g.err == nil && found && g.isFounder() && checkBlank(folder) == nil {
				g.founding, g.err = h.beginFounding(folder, g, c.Log), errFounding
				h.groups.put(g)
				return nil
			}
			if g.err == nil {
				c.Log.Info("starting", "folder", folder)
				g.signer, g.err = signer.Start(c)
			}
			if g.err != nil {
				c.Log.Error("the group could not start", "error", g.err)
			} else {
				h.checkDirectory(g)
				go h.watch(g, c.Log)
			}
			h.groups.put(g)
			return nil
		})
	}
	_ = starting.Wait() // failures are in the table
}

// watch has the host reap a signer that has stopped, and stops one that its operator ends. It runs the signer's errands until then.
func (h *host) watch(g group, log *slog.Logger) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer h.reapSoon()
	if key, ok := g.keys.FirstKey(g.seat.Charter); ok {
		go keepNoted(ctx, g.node, g.seat.Charter, key, log)
	}
	go h.poller.keepPolling(ctx, g.signer, func(c *charter.Committee) []string {
		return cmp.Or(h.groups.get(c.Charter.Address()).seat.Treasury, g.seat.Treasury).URLs(c) // as of the last reload
	}, log)
	for checkNotEnded(h.config.Data, g.seat) == nil {
		select {
		case <-g.signer.Done():
			return
		case <-time.After(endedInterval):
		}
	}
	_ = g.signer.Stop() // the reap reports it
}

func (h *host) reapSoon() {
	select {
	case h.ended <- struct{}{}:
	default: // a reap is due anyway, and it looks at every group
	}
}

// reap releases the groups that stopped by themselves, and marks them failed.
func (h *host) reap() {
	for _, g := range h.groups.all() {
		if g.signer == nil {
			continue
		}
		select {
		case <-g.signer.Done():
			cause := cmp.Or(g.signer.Err(), checkNotEnded(h.config.Data, g.seat), errors.New("it was ended for a while"))
			_ = g.stop() // after a failure, closing only repeats the cause
			h.log.Error("the group stopped; repair the cause, then send SIGHUP", "treasury", g.seat.Name, "error", cause)
			h.groups.put(group{seat: g.seat, keys: g.keys, err: cause})
		default:
		}
	}
}

func (h *host) stop(groups []group) error {
	errs := make([]error, len(groups))
	var stopping errgroup.Group
	stopping.SetLimit(parallelGroups)
	for i, g := range groups {
		h.groups.remove(g)
		if g.founding != nil {
			g.founding.cancel()
			stopping.Go(func() error { g.founding.stop(); return nil })
		}
		if g.signer == nil {
			continue
		}
		stopping.Go(func() error {
			if err := g.stop(); err != nil {
				errs[i] = fmt.Errorf("stop treasury %s: %w", g.seat.Name, err)
			}
			return nil
		})
	}
	_ = stopping.Wait() // failures are in errs
	return errors.Join(errs...)
}

// reload brings the groups in line with the files. Groups that stay keep
// running, and only learn their peers' endpoints, later members and new keys. Failed ones start again.
func (h *host) reload(ctx context.Context, configFile, data string) error {
	c, err := Load(configFile, data)
	if err != nil {
		return err
	}
	if c.Data != h.config.Data {
		return errors.New("the data folder changes only with a restart")
	}
	if c.Backup.Settings != h.config.Backup.Settings {
		return errors.New("the backup's settings change only with a restart")
	}
	if err := cmp.Or(c.CheckBackup(), checkSameTLS("api", h.config.API, c.API), checkSameTLS("admin", h.config.Admin, c.Admin)); err != nil {
		return err
	}
	files, err := divideFiles(c)
	if err != nil {
		return err
	}
	if lock := c.Lock(); !lock.SameSource(h.lock) {
		h.lock = lock
	}
	var kept, dropped []group
	added := slices.Clone(c.Seats)
	for _, g := range h.groups.all() {
		i := slices.IndexFunc(added, g.continuesAs)
		if i < 0 {
			dropped = append(dropped, g)
			continue
		}
		rekeyed := added[i].KeyFile != g.seat.KeyFile || added[i].NextKeyFile != "" || len(added[i].WalletFiles)+len(config.WalletFiles(g.seat.KeyFile)) > 0
		g.seat = added[i]
		if rekeyed {
			if err := g.unlock(ctx, c, h.lock); err != nil {
				return err
			}
		}
		kept, added = append(kept, g), slices.Delete(added, i, i+1)
	}
	fresh, err := h.unlock(ctx, c, added)
	if err != nil {
		return err
	}
	if err := h.stop(dropped); err != nil {
		h.log.Error("a group did not stop cleanly", "error", err)
	}
	for _, g := range kept {
		h.admit(g)
		if g.signer != nil {
			h.refresh(g)
		}
		h.groups.put(g)
	}
	h.useCertificates(c)
	h.files, h.directory = files, c.Directory
	h.web.api.Resize(files.API)
	h.calls = h.ledgerCalls(c)
	h.start(fresh, false)
	h.log.Info("reloaded", "kept", len(kept), "started", len(fresh), "stopped", len(dropped))
	return nil
}

// refresh tells a running signer what a reload has read.
func (h *host) refresh(g group) {
	g.signer.SetEndpoints(g.seat.Endpoints)
	g.signer.AddKeys(g.keys)
	g.signer.AddKeys(cmp.Or(g.next, g.keys))
	if err := g.signer.Learn(g.seat.Committee().Chain()); err != nil {
		h.log.Error("passing over the chain of eras beside the charter", "treasury", g.seat.Name, "error", err)
	}
	h.checkDirectory(g)
}

// continuesAs reports whether the running signer can serve seat without a restart.
func (g group) continuesAs(seat config.Seat) bool {
	return (g.signer != nil || g.founding != nil) && g.seat.Name == seat.Name &&
		g.seat.Charter.Fingerprint() == seat.Charter.Fingerprint() && g.seat.Bitcoin == seat.Bitcoin &&
		g.seat.Ledger.Address == seat.Ledger.Address && g.seat.Ledger.Key.Equal(seat.Ledger.Key)
}
