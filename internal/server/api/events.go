package api

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

// events streams lines of [wire.NumberedEvent]: runs of events, each with the cursor after it.
func events(s *stream) error {
	filter, err := s.filter()
	if err != nil {
		return err
	}
	scope, err := s.eventScope(filter)
	if err != nil {
		return err
	}
	numbered, err := s.flag("numbered", false)
	if err != nil {
		return err
	}
	after, err := s.start((*plan.View).Cursor)
	if err == nil {
		err = s.checkStart(after, (*plan.View).Cursor)
	}
	if err != nil {
		return err
	}
	dialect := s.dialect()
	return s.group.Follow(s.ctx, after, filter, scope, func(events []treasury.Event, cursor uint64, behind bool) error {
		out, addresses := s.buffer(len(events)), s.addressesOf(depositsAmong(events))
		for i := range events {
			if e := &events[i]; e.Transaction != nil {
				out = appendValue(append(out, `{"transaction":`...), transactionOf(e.Transaction))
			} else if e.Uncredited != nil {
				out = appendValue(append(out, `{"uncredited":`...), s.uncreditedOf(*e.Uncredited)[0])
			} else if e.Deposit == nil {
				out = appendResult(append(out, `{"request":`...), dialect, &request.Answer{Record: e.Record})
			} else {
				out, addresses = appendDeposit(append(out, `{"deposit":`...), e.Deposit, addresses[0]), addresses[1:]
			}
			if numbered {
				out = strconv.AppendUint(append(out, `,"sequence":`...), events[i].Cursor, 10)
			}
			out = append(out, "}\n"...)
		}
		out = strconv.AppendUint(append(out, `{"cursor":`...), cursor, 10)
		if behind && numbered {
			out = append(out, `,"behind":true`...)
		}
		s.lines = append(out, "}\n"...)
		return s.flush()
	})
}

// noStatuses selects no request's events, since none has that status.
const noStatuses = 1 << request.Unknown

// eventScope returns whose events the stream has. Deposits and transactions are the same for every reader, so a stream
// of those alone need name no requester.
func (s *stream) eventScope(f treasury.Filter) (scope access.Scope, err error) {
	if f.Statuses == noStatuses {
		scope, err = s.scope(s.who)
	} else {
		scope, err = s.ownOrNamed()
	}
	if err != nil {
		return scope, err
	}
	if scope.Whole, err = s.whole(scope); err != nil {
		return scope, err
	}
	scope.Whole.Own = f.Statuses != noStatuses && !scope.Wide
	return scope, nil
}

// whole reads which treasuries the call expects its scope to have.
func (c *call) whole(scope access.Scope) (*access.Whole, error) {
	digest, badDigest := c.number("listings", 0, 0, math.MaxUint64)
	covers, badCovers := c.number("covers", 0, 0, math.MaxUint64)
	without, badWithout := c.query.Treasuries("without")
	if err := cmp.Or(badDigest, badCovers, badWithout); err != nil {
		return nil, err
	}
	if digest != 0 && scope.Key == nil { // this signer has yet to learn that an operator's key is listed
		return nil, access.ErrOtherListings
	}
	w := &access.Whole{Without: without}
	if c.query.Has("listings") {
		w.Digest = &digest
	}
	if c.who.operator == "" { // an operator's list of treasuries has those that lack its key too
		w.Covers = request.Coverage(covers)
	}
	return w, nil
}

func (c *call) filter() (f treasury.Filter, err error) {
	f.Deposits, err = c.flag("deposits", true)
	if err != nil {
		return f, err
	}
	if f.Transactions, err = c.flag("transactions", false); err != nil {
		return f, err
	}
	if f.Uncredited, err = c.flag("uncredited", false); err != nil {
		return f, err
	}
	switch names := c.query.Get("status"); names {
	case "":
		f.Statuses = math.MaxUint8
	case "none":
		f.Statuses = noStatuses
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

func transactionOf(t *treasury.Transaction) wire.Transaction {
	return wire.Transaction{
		SpeedsUp: txIDIfAny(t.SpeedsUp),
		TxID:     t.TxID.String(), Kind: t.Kind, Treasury: t.Treasury, Requests: t.Requests,
		Amount: int64(t.Amount), Fee: int64(t.Fee), ConfirmedAt: t.ConfirmedAt.UTC(),
	}
}

func depositsAmong(events []treasury.Event) (deposits []treasury.Deposit) {
	for i := range events {
		if d := events[i].Deposit; d != nil {
			deposits = append(deposits, *d)
		}
	}
	return deposits
}
