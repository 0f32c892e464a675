package api

import (
	"math"
	"strconv"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// events streams lines of [wire.NumberedEvent]: runs of events, each with the cursor after it.
func events(s *stream) error {
	scope, err := s.scope(s.who)
	if err != nil {
		return err
	}
	filter, err := s.filter()
	if err != nil {
		return err
	}
	numbered, err := s.flag("numbered", false)
	if err != nil {
		return err
	}
	after, err := s.start((*treasury.Treasury).Cursor)
	if err == nil {
		err = s.checkStart(after, (*treasury.Treasury).Cursor)
	}
	if err != nil {
		return err
	}
	return s.group.Follow(s.ctx, after, filter, scope, func(events []treasury.Event, cursor uint64) error {
		out := s.lines
		for i := range events {
			out = appendEvent(out, s.charter.Network, &events[i])
			if numbered {
				out = strconv.AppendUint(append(out, `,"sequence":`...), events[i].Cursor, 10)
			}
			out = append(out, "}\n"...)
		}
		out = strconv.AppendUint(append(out, `{"cursor":`...), cursor, 10)
		s.lines = append(out, "}\n"...)
		return s.flush()
	})
}

func (c *call) filter() (f treasury.Filter, err error) {
	f.Deposits, err = c.flag("deposits", true)
	if err != nil {
		return f, err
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

// appendEvent appends an event's object, and leaves it open.
func appendEvent(dst []byte, n bitcoin.Network, e *treasury.Event) []byte {
	d := e.Deposit
	if d == nil {
		return appendResult(append(dst, `{"request":`...), n, &request.Answer{Record: e.Record})
	}
	dst = appendPlain(dst, `{"deposit":{"txid":`, d.TxID.String())
	dst = strconv.AppendUint(append(dst, `,"index":`...), uint64(d.Index), 10)
	dst = strconv.AppendInt(append(dst, `,"amount":`...), int64(d.Amount), 10)
	return append(dst, '}')
}
