package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// Calls that want their fees and times share a few look-ups. One each would cost the signers more than the payments do.
const (
	itemizers      = 4
	itemizeTimeout = 5 * time.Second
	itemizeGrace   = time.Second // for a call in which some row has used up all the time
)

// bill is one call's results, waiting for their figures.
type bill struct {
	results []client.Result
	filled  chan []client.Result
}

// itemize returns the results marked as undated if time runs out. An error would hide them, and they are true without figures.
func (s *server) itemize(ctx context.Context, results []client.Result) []client.Result {
	for i := range results {
		results[i].Undated = results[i].LacksFigures()
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && slices.ContainsFunc(results, func(r client.Result) bool { return r.Undated }) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), itemizeGrace)
		defer cancel()
	}
	b := bill{results, make(chan []client.Result, 1)}
	for queue := s.bills; ; queue = nil {
		select {
		case queue <- b:
		case filled := <-b.filled:
			return filled
		case <-ctx.Done():
			return results
		case <-s.running.Done():
			return results
		}
	}
}

// addRejections itemizes only the results that are cancelled. A receipt doesn't say whether an approver rejected those.
func (s *server) addRejections(ctx context.Context, results []client.Result) {
	var places []int
	var cancelled []client.Result
	for i, r := range results {
		if r.Error != nil && r.Error.Code == client.CodeCancelled && r.LacksFigures() {
			places, cancelled = append(places, i), append(cancelled, r)
		}
	}
	if len(cancelled) == 0 {
		return
	}
	for i, r := range s.itemize(ctx, cancelled) {
		results[places[i]] = r
	}
}

func (s *server) fillBills() {
	for {
		select {
		case first := <-s.bills:
			s.fill(first)
		case <-s.running.Done():
			return
		}
	}
}

// fill looks up a bill together with those that wait behind it.
func (s *server) fill(first bill) {
	bills, all := []bill{first}, slices.Clone(first.results)
	for waiting := true; waiting && len(all) < wire.MaxIDs; {
		select {
		case b := <-s.bills:
			bills, all = append(bills, b), append(all, b.results...)
		default:
			waiting = false
		}
	}
	ctx, cancel := context.WithTimeout(s.running, itemizeTimeout)
	defer cancel()
	_ = s.Client.Itemize(ctx, all) // see itemize
	for _, b := range bills {
		b.filled <- all[:len(b.results)]
		all = all[len(b.results):]
	}
}
