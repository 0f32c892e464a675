package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// tailReader is the pass through the list that follows the load. Pass 1+i is signer i's at the end.
const tailReader = 0

// watch starts the readers, which run until ctx ends.
func (s *session) watch(ctx context.Context) {
	for stream := range streamFilters {
		cursor := s.startCursor
		s.every(ctx, 10*time.Millisecond, func() { s.follow(ctx, stream, &cursor) })
	}
	place := place{position: s.rec.opening.Head}
	s.every(ctx, 10*time.Millisecond, func() { s.followConfirmations(ctx, &place) })
	s.every(ctx, 200*time.Millisecond, func() {
		s.start(kindFuture, func(signer int) {
			s.askFuture(ctx, signer, []string{"events", "confirmations"}[rand.IntN(2)], farFuture)
		})
	})
	s.every(ctx, 20*time.Millisecond, func() { s.readOld(ctx) })
	if s.absence > 0 {
		s.every(ctx, 10*time.Millisecond, func() { s.resendKnown(ctx) })
	}
	s.every(ctx, 50*time.Millisecond, func() {
		s.start(kindBalance, func(signer int) { s.exchange(ctx, entry{Kind: kindBalance, Signer: signer}, "balance", nil, nil) })
	})
	next := s.startOfList
	s.every(ctx, 100*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if page, ok := s.exchange(ctx, entry{Kind: kindList, Signer: s.anySigner(), Reader: tailReader}, listPath(next), nil, nil); ok {
			next = page.Next
		}
	})
	s.watchNodes(ctx)
}

func (s *session) every(ctx context.Context, d time.Duration, f func()) {
	s.tasks.Go(func() {
		for sleep(ctx, d) {
			f()
		}
	})
}

// watchNodes reads the signers' health and the ledger's position.
func (s *session) watchNodes(ctx context.Context) {
	s.every(ctx, 20*time.Millisecond, func() { s.start(kindHealth, func(signer int) { s.askHealth(ctx, signer) }) })
	if s.bitcoin { // the miner records each position
		return
	}
	s.every(ctx, 10*time.Millisecond, func() {
		call := s.rec.now()
		if t, err := s.ledger.totals(ctx); err == nil {
			s.rec.add(entry{Kind: kindHead, Call: call, Return: s.rec.now(), Totals: &t})
		}
	})
}

// hear notes the statuses in e, and at once asks a random signer about the newest of those that
// are news. That is when a signer that lags would answer with an earlier status.
func (s *session) hear(ctx context.Context, e entry) {
	var fresh []item
	for _, r := range e.Results {
		if n, ok := s.tag.number(r.ID); ok && s.book.heard(n, parseStatus(r.Status)) {
			fresh = append(fresh, item{N: n})
			s.book.latest.Store(max(s.book.latest.Load(), r.Number))
		}
	}
	if len(fresh) > 0 && e.Kind != kindStatus {
		s.read(ctx, fresh[max(0, len(fresh)-20):])
	}
}

func (s *session) read(ctx context.Context, items []item) {
	s.start(kindStatus, func(signer int) {
		s.exchange(ctx, entry{Kind: kindStatus, Signer: signer, Items: items, Wait: rand.IntN(16) == 0}, fmt.Sprint("status?receipts=", rand.IntN(8) == 0), s.tag.ids(items), nil)
	})
}

// readOld asks about requests of every age, most of them young.
func (s *session) readOld(ctx context.Context) {
	size := s.book.size()
	var items []item
	for span := size; span > 0; span /= 2 {
		items = append(items, item{N: size - 1 - rand.IntN(span)})
	}
	if len(items) > 0 {
		s.read(ctx, items)
	}
}

func listPath(after uint64) string { return fmt.Sprintf("withdrawals?limit=1000&after=%d", after) }

// listAll reads all of this run's requests from one signer.
func (s *session) listAll(ctx context.Context, signer int) {
	for page := (answer{Next: s.startOfList, More: true}); page.More; {
		path := listPath(page.Next)
		if !eventually(ctx, func() (ok bool) {
			page, ok = s.exchange(ctx, entry{Kind: kindList, Signer: signer, Reader: 1 + signer}, path, nil, nil)
			return ok
		}) {
			return // the judge sees what is missing
		}
	}
}
