package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// The freezing of a deposit is in no stream of events, so that no back end can take it for a credit. The gateway reads each
// treasury's list of screened deposits instead, and posts those that are still frozen, in order and at least once.
//
// These webhooks run beside the others. A credit waits only for an open post about its own deposit: see [herald].

const typeScreenedFrozen = "screened.frozen"

// frozenState is the stored part of a [FrozenHerald].
type frozenState struct {
	Events string            `json:"events"` // whose they are, as in [Cursor]
	After  map[uint32]uint64 `json:"after"`  // by treasury: the number of the last deposit that needs no more webhook
}

// FrozenHerald posts webhooks about frozen deposits.
type FrozenHerald struct {
	*herald
	path string
	frozenState
	unstored bool
	level    outlook // before the last whole pass
}

// An outlook changes whenever the key comes to see another frozen deposit.
type outlook struct {
	cursor   uint64 // the group's, which a freezing moves
	listings uint64 // the digest of the treasuries that list the key
}

// NewFrozenHerald posts to a webhook's endpoint, and goes on from what the folder has.
func NewFrozenHerald(s *State, of *Webhook) (*FrozenHerald, error) {
	h := &FrozenHerald{herald: newHerald(of, ofFrozen), path: s.Path(FrozenFile), frozenState: frozenState{of.eventsName(), map[uint32]uint64{}}}
	return h, loadPolled(h.path, "frozen deposit", &h.frozenState, func() bool { return h.Events == of.eventsName() && h.After != nil })
}

func (h *FrozenHerald) run(ctx context.Context) error {
	h.repeat(ctx, h.pass)
	return nil
}

// pass posts all that is new. A treasury whose webhook the back end rejects holds up no other.
func (h *FrozenHerald) pass(ctx context.Context) error {
	now, err := timed(ctx, h.outlook)
	if err != nil || now == h.level {
		return err
	}
	treasuries, err := h.withNews(ctx)
	if err != nil {
		return err
	}
	var failed error
	for _, treasury := range treasuries {
		err := h.announce(ctx, treasury)
		failed = cmp.Or(failed, err)
		if holdsUpAll(err) {
			failed = err // it says how long to wait
			break
		}
	}
	failed = cmp.Or(failed, h.store())
	if failed == nil {
		h.level = now
	}
	return failed
}

func (h *FrozenHerald) outlook(ctx context.Context) (outlook, error) {
	b, err := h.of.Client.Balance(ctx)
	if err != nil || h.of.Client.Number() != client.All {
		return outlook{cursor: b.Cursor}, err
	}
	all, err := h.of.Client.Listings(ctx)
	return outlook{b.Cursor, all.Digest}, err
}

// withNews returns the treasuries that have frozen a deposit after the last that was dealt with.
func (h *FrozenHerald) withNews(ctx context.Context) (treasuries []uint32, _ error) {
	all, err := h.screening(ctx)
	if err != nil {
		return nil, err
	}
	counts, err := screenedCounts(ctx, h.of.Client, all)
	for _, treasury := range all {
		if counts[treasury] > h.After[treasury] {
			treasuries = append(treasuries, treasury)
		}
	}
	return treasuries, err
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
			if err := h.tell(ctx, d); err != nil && !errors.Is(err, errCredited) {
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

func (h *FrozenHerald) tell(ctx context.Context, d client.ScreenedDeposit) error {
	mayStay := d.Status == wire.Returning && d.ReturnTxID == "" // it is frozen again if its fee outgrows it, and no pass comes back
	if d.Status != wire.Frozen && !mayStay {
		return nil
	}
	id := "frz_" + d.Coin // a coin is frozen in one treasury, once
	return h.post(ctx, d.Coin, id, struct {
		ID   string                 `json:"id"`
		Type string                 `json:"type"`
		Data client.ScreenedDeposit `json:"data"`
	}{id, typeScreenedFrozen, d})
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
