package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"
)

// streamFilters has the query of each event stream. The last shows confirmations soonest.
var streamFilters = [...]string{"", "", "&status=confirmed&deposits=false"}

const (
	confirmedOnly = len(streamFilters) - 1
	streamSilence = time.Second
	// tailReader is the pass through the list that follows the load. Pass 1+i is signer i's at the end.
	tailReader = 0
)

// watch starts the readers, which run until ctx ends.
func (s *session) watch(ctx context.Context) {
	every := func(d time.Duration, f func()) {
		s.tasks.Go(func() {
			for sleep(ctx, d) {
				f()
			}
		})
	}
	for stream := range streamFilters {
		cursor := s.startCursor
		every(10*time.Millisecond, func() { s.follow(ctx, stream, &cursor) })
	}
	every(20*time.Millisecond, func() { s.readOld(ctx) })
	every(50*time.Millisecond, func() {
		s.start(kindBalance, func(signer int) { s.exchange(ctx, entry{Kind: kindBalance, Signer: signer}, "balance", nil, "") })
	})
	next := s.startOfList
	every(100*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if page, ok := s.exchange(ctx, entry{Kind: kindList, Signer: s.anySigner(), Reader: tailReader}, listPath(next), nil, ""); ok {
			next = page.Next
		}
	})
	every(10*time.Millisecond, func() {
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
		}
	}
	if len(fresh) > 0 && e.Kind != kindStatus {
		s.read(ctx, fresh[max(0, len(fresh)-20):])
	}
}

func (s *session) read(ctx context.Context, items []item) {
	s.start(kindStatus, func(signer int) {
		var ids []string
		for _, it := range items {
			ids = append(ids, s.tag.id(it.N))
		}
		body, _ := json.Marshal(map[string][]string{"ids": ids}) // strings always marshal
		s.exchange(ctx, entry{Kind: kindStatus, Signer: signer, Items: items, Wait: rand.IntN(16) == 0}, "status", body, "")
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
			page, ok = s.exchange(ctx, entry{Kind: kindList, Signer: signer, Reader: 1 + signer}, path, nil, "")
			return ok
		}) {
			return // the judge sees what is missing
		}
	}
}

// follow reads a stream from a random signer until it ends or goes quiet, or for a few seconds,
// so that resuming elsewhere is tried often.
func (s *session) follow(ctx context.Context, stream int, cursor *uint64) {
	visit, cancel := context.WithTimeout(ctx, time.Second+rand.N(4*time.Second))
	defer cancel()
	silence := time.AfterFunc(streamSilence, cancel)
	defer silence.Stop()

	blank := entry{Kind: kindEvents, Signer: s.anySigner(), Reader: stream, Call: s.rec.now()}
	resp, err := s.api.open(visit, blank.Signer, fmt.Sprintf("events?after=%d%s", *cursor, streamFilters[stream]), nil, "")
	if err != nil {
		return
	}
	defer func() { _ = resp.Body.Close() }()
	blank.HTTP = resp.StatusCode
	for lines := bufio.NewReaderSize(resp.Body, 64<<10); err == nil; {
		e := blank
		err = readEvents(lines, &e)
		e.Return = s.rec.now()
		silence.Reset(streamSilence)
		s.hear(ctx, e)
		s.rec.add(e)
		if e.Cursor > 0 && e.HTTP == http.StatusOK {
			*cursor = e.Cursor
			s.book.setCursor(stream, e.Cursor)
		}
	}
}

// readEvents adds lines to e, up to a cursor or the last that has arrived.
func readEvents(lines *bufio.Reader, e *entry) error {
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil && (err != io.EOF || e.HTTP == http.StatusOK || len(line) == 0) {
			return err
		}
		var event struct {
			Request *result
			Deposit *deposit
			Cursor  uint64
			Error   *apiError
		}
		if err := json.Unmarshal(line, &event); err != nil {
			e.Note = err.Error()
			return err
		}
		if event.Request != nil {
			e.Results = append(e.Results, *event.Request)
		}
		if event.Deposit != nil {
			e.Deposits = append(e.Deposits, *event.Deposit)
		}
		if e.Cursor, e.Error = event.Cursor, event.Error; e.Error != nil {
			return io.EOF
		}
		if e.Cursor > 0 || lines.Buffered() == 0 || len(e.Results) == 1000 {
			return nil
		}
	}
}
