package bench

import (
	"context"
	"sync"
)

// Rows are dealt so many at a time, and a player holds so many hands.
const (
	dealRows   = 4096
	handsAhead = 16
)

// dealer prepares the rows well before their time, and divides them among the
// players, one for each group. A single player would wait for each client's
// lock in turn, so every group would hold up all the others' sends.
type dealer struct {
	hands []chan []*flight // by group; closed after the last row, or an error
	ahead chan struct{}    // closed once the dealer has had to wait, or has finished
}

func newDealer(groups int) *dealer {
	d := &dealer{hands: make([]chan []*flight, groups), ahead: make(chan struct{})}
	for i := range d.hands {
		d.hands[i] = make(chan []*flight, handsAhead)
	}
	return d
}

// deal gives each of r's rows its slot in the record, and hands it to its player.
func (d *dealer) deal(ctx context.Context, r *run) error {
	ahead := sync.OnceFunc(func() { close(d.ahead) })
	defer func() {
		for _, hands := range d.hands {
			close(hands)
		}
		ahead()
	}()
	next := make([][]*flight, len(d.hands))
	for row, err := range r.Workload.Withdrawals {
		if err != nil {
			return err
		}
		player := row.Treasury % len(next)
		next[player] = append(next[player], r.newFlight(row))
		if r.record.rows%dealRows == 0 {
			if err := d.handOut(ctx, next, ahead); err != nil {
				return err
			}
		}
	}
	return d.handOut(ctx, next, ahead)
}

// handOut empties next. It waits only for a player that has older rows to send.
func (d *dealer) handOut(ctx context.Context, next [][]*flight, waiting func()) error {
	for player, hand := range next {
		if len(hand) == 0 {
			continue
		}
		if len(d.hands[player]) == handsAhead {
			waiting()
		}
		select {
		case d.hands[player] <- hand:
			next[player] = make([]*flight, 0, len(hand))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
