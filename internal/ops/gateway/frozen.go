package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/server/api/wire"
)

// The freezing of a deposit is in no stream of events, so that no back end can take it for a credit. The gateway reads each
// treasury's list of screened deposits instead, and posts those that are still frozen, in order and at least once.
//
// These webhooks run beside the others, and never hold up a credit.

const typeScreenedFrozen = "screened.frozen"

// frozenState is the stored part of a [FrozenHerald].
type frozenState struct {
	Events string            `json:"events"` // whose they are, as in [Cursor]
	After  map[uint32]uint64 `json:"after"`  // by treasury: the number of the last deposit that needs no more webhook
}

// FrozenHerald posts webhooks about frozen deposits.
type FrozenHerald struct {
	of   *Webhook // only for its client, endpoint and log
	path string
	frozenState
	unstored bool
	level    uint64 // the group's cursor before the last whole pass. A freezing moves that.
}

// NewFrozenHerald posts to a webhook's endpoint, and goes on from what the folder has.
func NewFrozenHerald(s *State, of *Webhook) (*FrozenHerald, error) {
	h := &FrozenHerald{of: of, path: s.Path(FrozenFile), frozenState: frozenState{of.eventsName(), map[uint32]uint64{}}}
	return h, loadPolled(h.path, "frozen deposit", &h.frozenState, func() bool { return h.Events == of.eventsName() && h.After != nil })
}

func (h *FrozenHerald) run(ctx context.Context) error {
	h.of.repeat(ctx, "frozen deposits", h.pass)
	return nil
}

// pass posts all that is new. A treasury whose webhook the back end rejects holds up no other.
func (h *FrozenHerald) pass(ctx context.Context) error {
	now, err := timed(ctx, h.of.Client.Balance)
	if err != nil || now.Cursor == h.level {
		return err
	}
	treasuries, failed := h.screening(ctx)
	for _, treasury := range treasuries {
		err := h.announce(ctx, treasury)
		failed = cmp.Or(failed, err)
		if holdsUpAll(err) {
			sleep.For(ctx, askedWait(err))
			break
		}
	}
	failed = cmp.Or(failed, h.store())
	if failed == nil {
		h.level = now.Cursor
	}
	return failed
}

func timed[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	return call(ctx)
}

// screening returns the gateway's treasuries that may have frozen a deposit.
func (h *FrozenHerald) screening(ctx context.Context) (treasuries []uint32, err error) {
	c := h.of.Client
	if c.Number() != client.All {
		return []uint32{c.Number()}, nil
	}
	for page := (client.Treasuries{More: true}); page.More && err == nil; {
		page, err = timed(ctx, func(ctx context.Context) (client.Treasuries, error) {
			return c.Treasuries(ctx, page.Next, wire.MaxPage)
		})
		for _, t := range page.Treasuries {
			if t.HasScreened {
				treasuries = append(treasuries, t.Treasury)
			}
		}
	}
	return treasuries, err
}

func (h *FrozenHerald) announce(ctx context.Context, treasury uint32) error {
	for {
		page, err := timed(ctx, func(ctx context.Context) (client.Screened, error) {
			return h.of.Client.Treasury(treasury).Screened(ctx, h.After[treasury], wire.MaxPage)
		})
		if err != nil {
			return err
		}
		for _, d := range page.Screened {
			if err := h.post(ctx, d); err != nil {
				return err
			}
			h.After[treasury], h.unstored = d.Number, true
		}
		if !page.More {
			return nil
		}
		if err := h.store(); err != nil {
			return err
		}
	}
}

func (h *FrozenHerald) post(ctx context.Context, d client.ScreenedDeposit) error {
	if d.Status != wire.Frozen {
		return nil
	}
	id := "frz_" + d.Coin // a coin is frozen in one treasury, once
	return h.of.Endpoint.post(ctx, id, bytes.TrimSpace(line(struct {
		ID   string                 `json:"id"`
		Type string                 `json:"type"`
		Data client.ScreenedDeposit `json:"data"`
	}{id, typeScreenedFrozen, d})))
}

func (h *FrozenHerald) store() error {
	if !h.unstored {
		return nil
	}
	if err := replace(h.path, line(h.frozenState)); err != nil {
		return fmt.Errorf("storing which frozen deposits were posted: %w", err)
	}
	h.unstored = false
	return nil
}
