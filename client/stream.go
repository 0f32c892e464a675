package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/sleep"

	"github.com/go-json-experiment/json"
)

const (
	maxRun  = 4096 // events held back while their cursor is still to come
	maxLine = 64 << 10
)

var errQuiet = errors.New("its event stream went quiet")

// Events calls each with every event after a cursor, in order, until ctx ends or each returns an
// error. [Balance.Cursor] is the present one, and 0 is the start. It changes signers as needed.
//
// Events with Cursor set say where to resume. After a resumption or a change of signer, an event
// may come again. Events are one signer's word: before acting on a refusal, ask [Client.Status].
func (c *Client) Events(ctx context.Context, after uint64, f Filter, each func(Event) error) error {
	s := stream{c: c, filter: f, each: func(run []Event) error {
		for _, e := range run {
			if err := each(e); err != nil {
				return err
			}
		}
		return nil
	}}
	s.cursor.Store(after)
	return s.follow(ctx)
}

// stream follows events from one signer at a time. Cursors are the same at every signer.
type stream struct {
	c      *Client
	filter Filter
	cursor atomic.Uint64
	each   func(run []Event) error
	// guard, if set, runs beside each connection, and returns to end it.
	guard func(ctx context.Context, signer int) error
}

// stopped wraps an error that ends the stream for good, and not just at one signer.
type stopped struct{ error }

func (s *stream) follow(ctx context.Context) error {
	c := s.c
	var tried signerSet // and given up on, since the stream last ran well
	var noes tally[Code]
	for {
		switch {
		case ctx.Err() != nil:
			return interrupted(ctx.Err(), c.router.lastProblem())
		case c.ctx.Err() != nil:
			return errClosed
		}
		signer, ok := c.router.pick(reading, tried)
		if !ok {
			tried = 0
			sleep.For(ctx, pollEvery)
			continue
		}
		began := time.Now()
		err := s.connect(ctx, signer)
		if stop, ok := errors.AsType[stopped](err); ok {
			return stop.error
		}
		if time.Since(began) > time.Second {
			tried, noes = 0, nil
		}
		tried = tried.with(signer)
		if e := finalError(err); e != nil && noes.add(signer, e.Code) >= c.charter.Vouchers() {
			return e
		}
	}
}

// connect reads from one signer, and returns why it stopped.
func (s *stream) connect(ctx context.Context, signer int) error {
	c := s.c
	c.streams.Add(1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(errClosed) })()
	p := startPulse(c.router, signer, func() { cancel(errQuiet) })
	defer p.stop()
	if s.guard != nil {
		go func() { cancel(s.guard(ctx, signer)) }()
	}
	body, err := c.signers[signer].open(ctx, message{path: "events", query: s.query()})
	if err == nil {
		err = s.read(body, c.signers[signer], p)
		_ = body.Close()
	}
	if _, stop := errors.AsType[stopped](err); stop {
		return err
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	c.router.failed(signer, err)
	return err
}

func (s *stream) read(body io.Reader, from *endpoint, p *pulse) error {
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, maxLine), maxLine)
	var run []Event
	for lines.Scan() {
		var e Event
		if err := json.Unmarshal(lines.Bytes(), &e); err != nil {
			return from.broken(err)
		}
		if e.Error != nil {
			return e.Error.Err()
		}
		if run = append(run, e); e.Cursor == nil && len(run) < maxRun {
			continue
		}
		p.stop() // a slow consumer is not the signer's fault
		if err := s.each(run); err != nil {
			return stopped{err}
		}
		p.beat(len(run) > 1)
		if e.Cursor != nil {
			s.cursor.Store(*e.Cursor)
		}
		run = run[:0]
	}
	return from.broken(cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
}

func (s *stream) query() url.Values {
	q := url.Values{
		"after":    {strconv.FormatUint(s.cursor.Load(), 10)},
		"deposits": {strconv.FormatBool(s.filter.Deposits)},
	}
	if s.filter.Requester != "" {
		q.Set("requester", s.filter.Requester)
	}
	var names []string
	for _, status := range s.filter.Statuses {
		names = append(names, status.String())
	}
	if s.filter.Statuses != nil {
		q.Set("status", cmp.Or(strings.Join(names, ","), "none"))
	}
	return q
}
