package host

import (
	"context"
	"errors"
	"log/slog"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/core/ledger"
)

var errFounding = errors.New("it is being founded, or waits for its ledger node before that")

// founding is a group's founding, which goes on beside the process's other groups.
type founding struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error // set before done closes; nil if the group may start
}

// beginFounding has the host reap once the founding is over.
func (h *host) beginFounding(folder string, g group, log *slog.Logger) *founding {
	ctx, cancel := context.WithCancel(context.Background())
	f := &founding{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer h.reapSoon()
		defer close(f.done)
		for {
			f.err = found(ctx, h.config, folder, g.seat, func() *bitcoin.PrivateKey { return &g.keys.Wallet }, h.log, &h.importing)
			if !errors.Is(f.err, ledger.ErrNoAnswer) || !sleep.For(ctx, ledgerRetry) {
				break
			}
		}
		if errors.Is(f.err, ErrUnderWay) {
			log.Warn("starting empty", "reason", f.err)
			f.err = nil
		} else if errors.Is(f.err, ErrFounded) { // by quorate init, meanwhile
			f.err = nil
		}
	}()
	return f
}

func (f *founding) stop() {
	f.cancel()
	<-f.done
}

// startFounded starts the groups whose founding is over, or marks them failed.
func (h *host) startFounded() {
	var ready []group
	for _, g := range h.groups.all() {
		if g.founding == nil {
			continue
		}
		select {
		case <-g.founding.done:
		default:
			continue
		}
		g.founding.cancel()
		if next := (group{seat: g.seat, keys: g.keys, next: g.next, err: g.founding.err}); next.err == nil {
			ready = append(ready, next)
		} else {
			h.log.Error("the group could not be founded", "treasury", g.seat.Name, "error", next.err)
			h.groups.put(next)
		}
	}
	h.start(ready, false)
}
