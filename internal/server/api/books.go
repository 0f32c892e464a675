package api

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// itemizeWait is how long the answer to a submission waits for its times.
const itemizeWait = time.Second

// itemize completes the figures of the answers that have come as far as a status, if the group can do so in time. It
// can't fail: an error would hide an acknowledgement, or a final status that needs no quorum. A call for receipts doesn't
// wait, since they don't cover the figures.
func (c *call) itemize(answers []request.Answer, w wish, from request.Status, wait time.Duration) {
	if !w.receipts {
		_ = c.awaitFigures(answers, from, wait)
	}
}

var errUndated = request.Errorf(request.CodeUnavailable, "", "the group has yet to agree on the times of its latest requests")

// awaitFigures waits for the order, which takes a few rounds to give a time to a status that a quorum has attested.
func (c *call) awaitFigures(answers []request.Answer, from request.Status, wait time.Duration) error {
	lacks := func(a request.Answer) bool { return a.Status >= from && !a.Itemized }
	if !slices.ContainsFunc(answers, lacks) {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), wait)
	defer cancel()
	for epoch, moving := uint64(0), true; slices.ContainsFunc(answers, lacks); {
		if !moving {
			return errUndated
		}
		filled := slices.Clone(answers) // the read may outlast the call
		err := c.group.View(ctx, func(t *plan.View) (err error) {
			now := t.Summary().Epoch
			epoch, moving = now, now > epoch
			for i := 0; i < len(filled) && err == nil; i++ {
				err = t.Itemize(&filled[i].Record)
			}
			return err
		})
		if err != nil {
			return err
		}
		copy(answers, filled)
	}
	return nil
}

// appendFigures appends those fields of a [wire.Result] that are known.
func appendFigures(dst []byte, f *request.Figures) []byte {
	if f.Fee != 0 {
		dst = strconv.AppendInt(append(dst, `,"fee":`...), int64(f.Fee), 10)
	}
	return appendTime(appendTime(dst, `,"received_at":"`, f.ReceivedAt), `,"confirmed_at":"`, f.ConfirmedAt)
}

func appendTime(dst []byte, opening string, t request.Time) []byte {
	if t == 0 {
		return dst
	}
	return append(t.UTC().AppendFormat(append(dst, opening...), time.RFC3339), '"')
}

// time reads a query parameter as the first of the books' times that is not before it. It is 0 if absent.
func (c *call) time(name string) (request.Time, error) {
	if !c.query.Has(name) {
		return 0, nil
	}
	t, ok := wire.ParseTime(c.query.Get(name))
	if !ok {
		return 0, request.Errorf(request.CodeMalformed, name, "%s; in a URL, write a plus as %%2B", wire.TimeAdvice)
	}
	return max(request.TimeOf(t.Add(time.Second-1)), 1), nil
}

func (c *call) period() (p treasury.Period, err error) {
	if p.From, err = c.time("from"); err != nil {
		return p, err
	}
	if p.To, err = c.time("to"); err != nil {
		return p, err
	}
	if p.To != 0 && p.To < p.From {
		return p, request.Errorf(request.CodeMalformed, "to", "the period ends before it starts")
	}
	if p.Until, err = c.number("until", math.MaxInt64, 0, math.MaxInt64); err != nil {
		return p, err
	}
	p.After, err = c.number("after", 0, 0, p.Until)
	return p, err
}

func statement(c *call, who reader) error {
	p, err := c.period()
	if err != nil {
		return err
	}
	limit, err := c.number("limit", wire.MaxPage, 1, wire.MaxPage)
	if err != nil {
		return err
	}
	format := c.query.Get("format")
	if format != "" && format != "json" && format != "csv" {
		return request.Errorf(request.CodeMalformed, "format", "it must be json or csv")
	}
	if err := c.expect(listWeight); err != nil {
		return err
	}
	s, err := view(c, func(t *plan.View) (treasury.Statement, error) {
		if !c.query.Has("until") {
			p.Until = t.Cursor()
		}
		if max(p.After, p.Until) > t.Cursor() {
			return treasury.Statement{}, request.Errorf(request.CodeCursorAhead, "until", "the group has not come to that cursor")
		}
		return inAccount(c.treasury, func(a treasury.Account) (treasury.Statement, error) { return a.Statement(p, int(limit)) })(t)
	})
	if err != nil {
		return err
	}
	out := wire.Statement{
		Began: s.Began.UTC(), Opening: int64(s.Opening), Rows: c.rowsOf(s.Rows, who), Closing: int64(s.Closing),
		Next: s.Next, Until: p.Until, More: s.More, Final: s.Final, FrozenOpening: int64(s.FrozenOpening), FrozenClosing: int64(s.FrozenClosing),
	}
	if format == "csv" {
		return c.answerCSV(out)
	}
	return c.answer(out)
}

// rowsOf shows a requester only the sums of another's payments.
func (c *call) rowsOf(rows []treasury.Row, who reader) []wire.Row {
	var deposits []treasury.Deposit
	for _, r := range rows {
		if r.Deposit != nil {
			deposits = append(deposits, *r.Deposit)
		}
	}
	out, addresses := make([]wire.Row, len(rows)), c.addressesOf(deposits)
	for i, r := range rows {
		row := wire.Row{
			Sequence: r.Cursor, ConfirmedAt: r.ConfirmedAt.UTC(), Kind: r.Kind, TxID: r.TxID.String(), Vout: r.Vout,
			Amount: int64(r.Amount), Fee: int64(r.Fee), Change: int64(r.Change), Balance: int64(r.Balance), SpeedsUp: txIDIfAny(r.SpeedsUp),
			FrozenChange: int64(r.FrozenChange), Frozen: int64(r.Frozen),
		}
		if d := r.Deposit; d != nil {
			row.Address, addresses = addresses[0], addresses[1:]
			row.AddressIndex, row.Wallet, row.Origin = addressIndex(d), d.Wallet(), d.From.String()
		} else if paid := r.Request; paid != nil && (who.seesAll() || paid.Requester == who.requester) {
			_, row.Requester = request.SplitRequester(paid.Requester)
			row.ID, row.Address, row.ReceivedAt = paid.ID, bitcoin.FormatAddress(c.charter.Network, paid.Script), paid.ReceivedAt.UTC()
		}
		out[i] = row
	}
	return out
}

func txIDIfAny(id bitcoin.TxID) string {
	if id == (bitcoin.TxID{}) {
		return ""
	}
	return id.String()
}

// answerCSV links to the next page in a header.
func (c *call) answerCSV(s wire.Statement) error {
	var body bytes.Buffer
	sheet := wire.NewStatementCSV(&body)
	if err := sheet.Add(s); err != nil {
		return err
	}
	if s.More {
		c.query.Set("after", strconv.FormatUint(s.Next, 10))
		c.query.Set("until", strconv.FormatUint(s.Until, 10))
		c.w.Header().Set("Link", "<statement?"+c.query.Encode()+`>; rel="next"`)
	}
	return c.succeedAs("text/csv; charset=utf-8", body.Bytes())
}

func rulesHistory(c *call, who reader) error {
	if c.treasury == request.All && who.operator == "" {
		return errGroupRules
	}
	after, limit, err := c.page("after", math.MaxInt64)
	if err != nil {
		return err
	}
	if err := c.expect(listWeight); err != nil {
		return err
	}
	var more bool
	var first *charter.Policy
	list, err := view(c, func(t *plan.View) (list []treasury.Amendment, err error) {
		list, more, err = t.History(c.treasury, after, limit)
		if err == nil && len(list) > 0 && list[0].Version == 1 && c.treasury != 0 && c.treasury != request.All {
			first, err = t.FirstPolicy(c.treasury)
		}
		return list, err
	})
	if err != nil {
		return err
	}
	out := wire.RulesHistory{Next: after, More: more}
	for _, m := range list {
		change := changeOf(m.Change, m.Committee, m.Voters)
		told := wire.Amendment{Version: m.Version, Time: m.Time.UTC(), Voters: change.ApprovedBy, Voided: m.Voided, Change: change}
		if namesOthersIDs(m.Change, who) {
			told.Change.Cancels = &wire.Selection{Requester: m.Change.Cancels.Requester}
			told.WithheldIDs = len(m.Change.Cancels.IDs)
		}
		if m.Version == 1 {
			told.FirstPolicy = policyOf(first)
		}
		out.Next, out.Changes = m.Version, append(out.Changes, told)
	}
	return c.answer(out)
}
