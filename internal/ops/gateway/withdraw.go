package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// maxBumps bounds a call's bumps in progress. Each is a signed batch to several signers.
const maxBumps = 32

var (
	errBadWait    = request.Errorf(request.CodeMalformed, "wait", "wait for received, committed, submitted or confirmed: a refusal ends any wait")
	errNoTreasury = request.Errorf(request.CodeMalformed, "treasury", "this gateway serves many treasuries: name one in the path or in the withdrawal")
)

// withdraw reads a batch with the signers' own parser, so a bad item gets their error and disturbs no other.
func withdraw(c *call) error {
	until, itemize := cmp.Or(c.status("wait"), client.Pending), c.flag("itemize", false)
	if c.bad != nil || until == client.Refused {
		return cmp.Or[error](c.bad, errBadWait)
	}
	body, err := c.body()
	if err != nil {
		return err
	}
	batch, err := request.ParseFor(c.client.Number(), c.client.Charter().Network, [32]byte{}, [64]byte{}, body)
	if err != nil {
		return err
	}
	for i := range batch.Items {
		batch.Items[i].RetryIfShort = batch.Items[i].RetryIfShort || batch.RetryIfShort
	}
	results := c.submit(batch.Items, until)
	c.awaitDecided(batch.Items, results, until)
	// Off by default, since the call then also waits for a look-up, and webhooks have the figures anyway. Turn it on
	// for a back end without webhooks. journal/gateway.md has the cost.
	if itemize {
		results = c.server.itemize(c.ctx, results)
	} else {
		c.server.addRejections(c.ctx, results)
	}
	return c.answer(wire.Results{Results: results}, nil)
}

func cancel(c *call) error {
	ids, err := c.ids()
	if err != nil {
		return err
	}
	items := make([]request.Withdrawal, len(ids))
	for i, id := range ids {
		items[i] = request.Withdrawal{Treasury: c.client.Number(), ID: id, Cancel: true}
	}
	return c.answer(wire.Results{Results: c.submit(items, client.Pending)}, nil)
}

// submit keeps the order of each treasury's items. Treasuries share no funds, so none waits for another.
func (c *call) submit(items []request.Withdrawal, until client.Status) []client.Result {
	results := make([]client.Result, len(items))
	c.bumps.SetLimit(maxBumps)
	var open sync.WaitGroup
	open.Add(len(results))
	rows := map[uint32][]row{}
	for i, item := range items {
		rows[item.Treasury] = append(rows[item.Treasury], row{&items[i], func(r client.Result, err error) {
			if err != nil && r.Error == nil {
				r.Error = wire.NewError(explain(err))
			}
			r.Retry = false // it is one signer's word, and the client's own second try makes it true
			results[i] = r
			open.Done()
		}})
	}
	for _, own := range rows {
		open.Go(func() { c.submitInOrder(cancelsFirst(own), until) })
	}
	open.Wait()
	return results
}

// row is an item of a call, and what takes its last result.
type row struct {
	*request.Withdrawal
	finish func(client.Result, error)
}

// cancelsFirst gathers a treasury's cancels in one stage, since the first could otherwise let the requests of the others be paid.
// The cancel of an id that an earlier row names keeps its place.
func cancelsFirst(rows []row) []row {
	if !slices.ContainsFunc(rows, func(r row) bool { return r.Cancel }) {
		return rows
	}
	var cancels, others []row
	named := map[string]bool{}
	for _, r := range rows {
		if r.Cancel && !named[r.ID] {
			cancels = append(cancels, r)
			continue
		}
		others, named[r.ID] = append(others, r), true
	}
	return append(cancels, others...)
}

// submitInOrder sends one treasury's rows in stages, each once the group has judged the one before. Withdrawals also
// wait for those that it has postponed, whose funds they could take. A cancel doesn't: a pause is when it is needed.
func (c *call) submitInOrder(rows []row, until client.Status) {
	var unanswered sync.WaitGroup
	for len(rows) > 0 {
		if !rows[0].Decides() {
			unanswered.Wait()
		}
		s, n := stage{unanswered: &unanswered}, stageLength(rows)
		for _, r := range rows[:n] {
			c.start(&s, *r.Withdrawal, until, r.finish)
		}
		c.client.SendTogether(c.ctx, s.withdrawals)
		for i, outcome := range c.client.Treasury(rows[0].Treasury).DecideTogether(c.ctx, s.decisions) {
			s.decided[i](outcome.Result, outcome.Err)
		}
		s.unjudged.Wait()
		rows = rows[n:]
	}
}

// A stage is a batch of withdrawals, a run of cancels and reviews, or a run of bumps, which travel one by one.
type stage struct {
	withdrawals []client.Sending
	decisions   []client.Decision
	decided     []func(client.Result, error) // for each of those
	unjudged    sync.WaitGroup               // its items that are neither answered nor postponed
	unanswered  *sync.WaitGroup              // its items and those of earlier stages
}

func stageLength(rows []row) (n int) {
	if !rows[0].Decides() {
		rows = rows[:min(len(rows), client.MaxTogether)]
	}
	for n < len(rows) && rows[n].Decides() == rows[0].Decides() && (rows[n].Bump > 0) == (rows[0].Bump > 0) {
		n++
	}
	return n
}

// start adds an item to a stage, and calls finish once.
func (c *call) start(s *stage, item request.Withdrawal, until client.Status, finish func(client.Result, error)) {
	s.unanswered.Add(1)
	s.unjudged.Add(1)
	judged := sync.OnceFunc(s.unjudged.Done)
	answered := sync.OnceFunc(func() {
		s.unanswered.Done()
		judged()
	})
	done := func(r client.Result, err error) {
		answered()
		finish(r, err)
	}
	unsent := client.Result{ID: item.ID, Treasury: item.Treasury}
	treasury, err := c.server.treasury(item.Treasury)
	switch {
	case item.Treasury == client.All:
		done(client.Result{ID: item.ID}, cmp.Or(item.Invalid, errNoTreasury))
	case item.Invalid != nil:
		done(unsent, item.Invalid)
	case item.Release:
		done(unsent, errReleaseAsItem)
	case item.StopIfRepeat:
		done(unsent, request.ErrIfRepeat)
	case err != nil:
		done(unsent, err)
	case item.Cancel:
		s.decide(client.Decision{Verdict: client.Cancelling, Withdrawal: client.Withdrawal{ID: item.ID}}, done)
	case item.Bump > 0:
		c.bumps.Go(func() error {
			done(treasury.Bump(c.ctx, item.ID, int64(item.Bump)))
			return nil
		})
	case item.Reason != "":
		s.decide(client.Decision{Verdict: client.Rejecting, Withdrawal: c.withdrawalOf(item), Requester: item.Reviews, Reason: item.Reason}, done)
	case item.Reviews != "":
		s.decide(client.Decision{Verdict: client.Approving, Withdrawal: c.withdrawalOf(item), Requester: item.Reviews}, done)
	default:
		w := c.withdrawalOf(item)
		progress := follow(c.ctx, treasury, w, until, answered, finish)
		s.withdrawals = append(s.withdrawals, client.Sending{Withdrawal: w, Treasury: item.Treasury, RetryIfShort: item.RetryIfShort, Progress: progress, Postponed: judged})
	}
}

func (s *stage) decide(d client.Decision, done func(client.Result, error)) {
	s.decisions, s.decided = append(s.decisions, d), append(s.decided, done)
}

func (c *call) withdrawalOf(item request.Withdrawal) client.Withdrawal {
	return client.Withdrawal{ID: item.ID, Address: bitcoin.FormatAddress(c.client.Charter().Network, item.Script), Amount: int64(item.Amount)}
}

// follow returns the progress function of a withdrawal. It calls done once that has come as far as until, or has failed.
// If time runs out after the acknowledgement, that is the answer, with no error: the request stands.
func follow(ctx context.Context, treasury *client.Client, w client.Withdrawal, until client.Status, answered func(),
	done func(client.Result, error),
) func(client.Result, error) {
	var acknowledged client.Result
	finish := func(r client.Result, err error) {
		if err != nil && r.Error == nil && acknowledged.Status != client.Unknown && ctx.Err() != nil {
			r, err = acknowledged, nil
		}
		done(r, err)
	}
	over := false // progress calls come one at a time
	return func(r client.Result, err error) {
		answered()
		switch {
		case over:
		case err != nil || r.Status >= until:
			over = true
			finish(r, err)
		case until == client.Confirmed:
			acknowledged = r
		default: // Send reports no status between the acknowledgement and the end
			acknowledged, over = r, true
			go func() { finish(treasury.Withdraw(ctx, w, until)) }()
		}
	}
}
