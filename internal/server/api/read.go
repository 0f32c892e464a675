package api

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

// view reads the treasury as it is after everything that was answered before the call.
func view[T any](c *call, read func(*plan.View) (T, error)) (T, error) {
	return viewBy(c, c.group.View, read)
}

// viewAccount is view for the call's own treasury.
func viewAccount[T any](c *call, read func(treasury.Account) (T, error)) (T, error) {
	return view(c, inAccount(c.treasury, read))
}

func inAccount[T any](n uint32, read func(treasury.Account) (T, error)) func(*plan.View) (T, error) {
	return func(t *plan.View) (none T, _ error) {
		a, err := t.Account(n)
		if err != nil {
			return none, err
		}
		return read(a)
	}
}

func viewBy[T any](c *call, by func(context.Context, func(*plan.View) error) error, read func(*plan.View) (T, error)) (T, error) {
	ctx, cancel := c.ordering()
	defer cancel()
	var got, none T
	reader := c.share().Requester
	err := by(ctx, func(t *plan.View) (err error) {
		got, err = read(t)
		return replica.ReadBy(reader, err)
	})
	if err != nil {
		return none, err // got is off limits: the read may still be running
	}
	return got, nil
}

func balance(c *call, _ reader) error {
	if c.treasury == request.All {
		return progress(c)
	}
	s, err := c.summary()
	if err != nil {
		return err
	}
	return c.answer(wire.Balance{
		Balance: int64(s.Balance), Available: int64(s.Available), Pending: int64(s.Pending), Owed: int64(s.Owed),
		Spendable: int64(s.Spendable), Admissible: int64(s.Admissible), FeeRate: int64(s.FeeRate), Coins: s.Coins, Waiting: s.Waiting, InFlight: s.InFlight,
		Epoch: s.Epoch, Position: s.Position, Height: s.Height, Cursor: s.Cursor, Held: int64(s.Held), HeldRequests: s.HeldRequests,
		InReview: int64(s.InReview), InReviewRequests: s.InReviewRequests,
		Frozen: int64(s.Frozen), FrozenCoins: s.FrozenCoins, Screened: s.Screened, GivenUp: int64(s.Totals.GivenUp()),
	})
}

// summary returns the figures at the epoch that the call gives, or else the present ones.
func (c *call) summary() (treasury.Summary, error) {
	ctx, cancel := c.ordering()
	defer cancel()
	if err := c.group.KeepFigures(ctx, c.treasury); err != nil { // the caller may ask for a later epoch's next
		return treasury.Summary{}, err
	}
	if !c.query.Has("epoch") {
		return viewAccount(c, func(a treasury.Account) (treasury.Summary, error) { return a.Summary(), nil })
	}
	epoch, err := c.number("epoch", 0, 0, math.MaxInt64)
	if err != nil {
		return treasury.Summary{}, err
	}
	return c.group.SummaryAt(ctx, c.treasury, epoch)
}

// requesterName needs no quorum, because a key never changes its name.
func requesterName(c *call, who reader) error {
	if c.treasury == request.All {
		return names(c)
	}
	_, name := request.SplitRequester(c.ownName(who))
	if who.requester == "" {
		return c.answerAlone(wire.Name{Former: name})
	}
	return c.answerAlone(wire.Name{Name: name})
}

// listWeight is how many results a list counts as. A short page may take as long to find as a full one, and its
// ids may take as much room as the rest.
const listWeight = 2 * wire.MaxPage

func listRequests(c *call, who reader) error {
	scope, err := c.scope(who)
	if err != nil {
		return err
	}
	status, err := c.status("status")
	if err != nil {
		return err
	}
	after, limit, err := c.page("after", math.MaxInt64)
	if err != nil {
		return err
	}
	since, err := c.time("since")
	if err != nil {
		return err
	}
	order := c.query.Get("order")
	if order != "" && order != "oldest" && order != "newest" {
		return request.Errorf(request.CodeMalformed, "order", "it must be oldest or newest")
	}
	if err := c.expect(listWeight); err != nil {
		return err
	}
	type page struct {
		records  []request.Record
		next     uint64
		more     bool
		unplaced []request.Record
	}
	read := inAccount(c.treasury, func(a treasury.Account) (p page, err error) {
		earlier, err := a.Before(since)
		switch p.unplaced = a.Unplaced(since); {
		case err != nil:
		case p.unplaced != nil && order == "newest":
			p.next = 1
		case p.unplaced != nil:
			p.next = max(after, earlier)
		case order == "newest":
			p.records, p.next, p.more, err = a.ListNewest(scope.Requester, status, earlier, cmp.Or(after, math.MaxUint64), limit)
		default:
			p.records, p.next, p.more, err = a.List(scope.Requester, status, max(after, earlier), limit)
		}
		return p, err
	})
	p, err := viewBy(c, c.group.ViewStatuses, read)
	if p.unplaced != nil { // those that the second read can't place are newer than the call
		if err = c.awaitFigures(appendAnswers(nil, p.unplaced), request.Pending, orderTimeout); err == nil {
			p, err = viewBy(c, c.group.ViewStatuses, read)
		}
	}
	if err != nil {
		return err
	}
	answers := appendAnswers(nil, p.records)
	if err := c.awaitFigures(answers, request.Pending, orderTimeout); err != nil { // a reader that pages on never sees these again
		return err
	}
	out := c.openResults(answers)
	return c.succeed(fmt.Appendf(out, `,"next":%d,"more":%t}`+"\n", p.next, p.more))
}

func health(c *call, who reader) error {
	h := c.group.Health().Of(c.treasury, func() []replica.Stall {
		own, _ := c.group.TreasuryStalls(c.r.Context(), c.treasury) // if the signer can't say, its phase shows that
		return own
	})
	out := wire.Health{
		Member: h.Member, Phase: h.Phase, Detail: c.discreet(h.Detail), Ready: h.Ready, Signing: h.Signing,
		LedgerConnected: h.LedgerConnected, Paused: h.Paused, Era: h.Era, Round: h.Round, Epoch: h.Epoch, Position: h.Summary.Position,
		TimeMS: max(0, h.Summary.Time.UnixMilli()), PlanVersion: h.Summary.Version,
		DamagedSegments: h.Disk.Damaged, ScrubbedMS: max(0, h.Disk.ScrubbedAt.UnixMilli()),
		VectorSigning: h.VectorSigning, SigningAlarm: h.SigningAlarm, DiskWarning: h.DiskWarning, WalletWarning: c.discreet(h.WalletWarning),
		StalledWallets: h.Overview.Stalled, MissingWallets: h.MissingWallets,
	}
	for _, p := range h.Peers {
		peer := wire.PeerHealth{Name: p.Name, Connected: p.Connected, Keyless: p.Keyless, Lag: p.Lag, Problem: p.Problem, PlanVersion: p.Speaks}
		for _, duty := range p.Neglects {
			peer.Neglects = append(peer.Neglects, string(duty))
		}
		out.Peers = append(out.Peers, peer)
	}
	if who.operator != "" && !h.Overview.Counting { // nobody else may read every treasury's funds
		out.Moves = movesOf(h.Overview.Moves)
		for _, held := range h.Overview.Wallets {
			out.Wallets = append(out.Wallets, holdingOf(held))
		}
		closed := h.Overview.Closed
		out.WrittenOff, out.Uncredited, out.ClosureAwaits = holdingOf(closed.WrittenOff), holdingOf(closed.Uncredited), string(closed.Awaits)
	}
	if c.oversees() {
		out.Delays, out.OtherStalls = delaysOf(h.Delays), otherStallsOf(h.Lacks)
	}
	for _, s := range h.Stalls {
		out.Stalls = append(out.Stalls, wire.Stall{Cause: string(s.Cause), Reason: c.discreet(s.Reason)})
	}
	return c.answerAlone(out)
}

func delaysOf(delays []replica.Stall) (told []wire.Stall) {
	for _, d := range delays {
		told = append(told, wire.Stall{Cause: string(d.Cause), Reason: d.Reason})
	}
	return told
}

func otherStallsOf(lacks []replica.Lack) (told []wire.Stall) {
	for _, l := range lacks {
		where := fmt.Sprint("in treasury ", l.Lowest)
		if l.Count > 1 {
			where = fmt.Sprintf("in %d treasuries, of which the first is %d", l.Count, l.Lowest)
		}
		told = append(told, wire.Stall{Cause: string(l.Cause), Reason: where + ", " + l.Reason})
	}
	return told
}

func holdingOf(h treasury.Holding) wire.Holding {
	return wire.Holding{Coins: h.Coins, Amount: int64(h.Amount)}
}
