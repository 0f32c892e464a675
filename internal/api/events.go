package api

import (
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"quorate/internal/api/wire"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

// events streams lines of [wire.Event] until the client leaves, its credential stops being good,
// or the signer can't go on.
func events(c *call) error {
	credential, who, err := c.authenticate()
	if err != nil {
		return err
	}
	filter, err := c.filter(who)
	if err != nil {
		return err
	}
	if err := c.enter(&c.gate.streams, streamRoom); err != nil {
		return err
	}
	after, err := c.start()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(c.r.Context(), time.Unix(credential.Expires, 0))
	defer cancel()
	s := stream{call: c}
	err = c.group.Follow(ctx, after, filter, func(events []treasury.Event, cursor uint64) error {
		if now, err := c.identify(credential); err != nil {
			return err
		} else if now != who {
			return errUnknownKey
		}
		return s.run(events, cursor)
	})
	if _, lapsed := c.identify(credential); lapsed != nil {
		err = lapsed
	}
	if !s.begun {
		return explain(err)
	}
	_ = c.send(appendLine(nil, wire.Event{Error: wire.NewError(explain(err))})) // the client may be gone
	return nil
}

func (c *call) filter(who reader) (f treasury.Filter, err error) {
	if f.Requester, err = c.scope(who); err != nil {
		return f, err
	}
	switch c.query.Get("deposits") {
	case "", "true":
		f.Deposits = true
	case "false":
	default:
		return f, request.Errorf(request.CodeMalformed, "deposits", "it must be true or false")
	}
	switch names := c.query.Get("status"); names {
	case "":
		f.Statuses = math.MaxUint8
	case "none":
		f.Statuses = 1 << request.Unknown // which no event has
	default:
		for name := range strings.SplitSeq(names, ",") {
			s, err := parseStatus("status", name)
			if err != nil {
				return f, err
			}
			f.Statuses |= 1 << s
		}
	}
	return f, nil
}

// start returns the cursor that the call gives, or else the present one.
func (c *call) start() (uint64, error) {
	if c.query.Has("after") {
		return c.number("after", 0, 0, math.MaxInt64)
	}
	return view(c, func(t *treasury.Treasury) (uint64, error) { return t.Cursor(), nil })
}

type stream struct {
	*call
	begun bool // the status line waits for the first run, so that an expired cursor can be a 410
	lines []byte
}

// run sends some events and the cursor after them, in one flush.
func (s *stream) run(events []treasury.Event, cursor uint64) error {
	if !s.begun {
		s.begun = true
		s.begin(http.StatusOK, "application/x-ndjson")
	}
	out := s.lines[:0]
	for _, e := range events {
		if d := e.Deposit; d != nil {
			out = appendPlain(out, `{"deposit":{"txid":`, d.TxID.String())
			out = strconv.AppendUint(append(out, `,"index":`...), uint64(d.Index), 10)
			out = strconv.AppendInt(append(out, `,"amount":`...), int64(d.Amount), 10)
			out = append(out, '}')
		} else {
			out = appendResult(append(out, `{"request":`...), s.charter.Network, &request.Answer{Record: e.Record})
		}
		out = append(out, "}\n"...)
	}
	out = strconv.AppendUint(append(out, `{"cursor":`...), cursor, 10)
	s.lines = append(out, "}\n"...)
	if err := s.send(s.lines); err != nil {
		return err
	}
	return s.control.Flush()
}
