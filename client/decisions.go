package client

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// A Verdict is what a [Decision] does to its request.
type Verdict uint8

// The verdicts do as [Client.Cancel], [Client.ApproveWithdrawal] and [Client.RejectWithdrawal] do.
const (
	Cancelling Verdict = iota + 1
	Approving
	Rejecting
)

// Decision is one item of [Client.DecideTogether].
type Decision struct {
	Verdict    Verdict
	Withdrawal        // a cancel needs only the id
	Requester  string // whose request is approved or rejected
	Reason     string // for a rejection
}

// Decided is the outcome of a [Decision], as the call for a single one returns it.
type Decided struct {
	Result
	Err error
}

// decisionRoom leaves space in a body for the longest item, and for what signing adds.
const decisionRoom = request.MaxBody - 4<<10

// decision is a [Decision] in progress.
type decision struct {
	Decision
	outcome *Decided
}

func (d decision) reviews() bool { return d.Verdict != Cancelling }

// DecideTogether cancels, approves or rejects several requests, and returns an outcome for each. The group takes them in the
// order given, and up to 1,000 cancels at one moment. Use it for a list: the end of one request can let those behind it be
// paid, before a later call could cancel them. More cancels than that go in an order in which, as a rule, none frees another.
func (c *Client) DecideTogether(ctx context.Context, list []Decision) []Decided {
	outcomes, open := make([]Decided, len(list)), make([]decision, len(list))
	for i := range list {
		open[i] = decision{list[i], &outcomes[i]}
		c.checkDecision(&open[i])
	}
	open = slices.DeleteFunc(open, decision.failed)
	c.checkReviews(ctx, open)
	open = slices.DeleteFunc(open, decision.failed)
	c.decideRun(ctx, open)
	return outcomes
}

func (c *Client) decideOne(ctx context.Context, d Decision) (Result, error) {
	outcome := c.DecideTogether(ctx, []Decision{d})[0]
	return outcome.Result, outcome.Err
}

func (d decision) failed() bool { return d.outcome.Err != nil }

// withhold ends a decision for which nothing was signed.
func (c *Client) withhold(d decision, err error) {
	*d.outcome = Decided{c.unsent(d.Withdrawal, err), err}
}

// checkDecision spells a decision's address as the signers do, or withholds it.
func (c *Client) checkDecision(d *decision) {
	var err error
	switch d.Verdict {
	case Cancelling:
		d.Withdrawal, d.Requester = Withdrawal{ID: d.ID}, ""
		if bad := request.CheckID(d.ID); bad != nil {
			err = bad
		}
	case Approving, Rejecting:
		d.Withdrawal, err = c.canonical(d.Withdrawal)
		if bad := charter.CheckName(d.Requester); bad != nil {
			err = request.Errorf(CodeMalformed, "requester", "%v", bad)
		}
		if bad := request.CheckReason(d.Reason); bad != nil && d.Verdict == Rejecting {
			err = bad
		}
	default:
		err = request.Errorf(CodeMalformed, "verdict", "give Cancelling, Approving or Rejecting")
	}
	if err != nil {
		c.withhold(*d, err)
	}
}

// checkReviews withholds the approvals and rejections that must not be signed, since a signed one can't be taken back.
func (c *Client) checkReviews(ctx context.Context, open []decision) {
	byRequester := map[string][]decision{}
	for _, d := range open {
		if d.reviews() {
			byRequester[d.Requester] = append(byRequester[d.Requester], d)
		}
	}
	if len(byRequester) == 0 {
		return
	}
	own, unnamed := c.Name(ctx)
	if no := finalError(unnamed); no != nil && no.Code == CodeNotFound { // it may yet be created
		unnamed = request.ErrUnknownTreasury
	}
	for requester, reviews := range byRequester {
		err := unnamed
		if err == nil && own.Name == requester {
			err = request.Errorf(CodeForbidden, "key", "a requester can't approve or reject its own request")
		}
		var found []word
		if err == nil {
			found, err = c.lookUpDecided(ctx, reviews)
		}
		for i, d := range reviews {
			if err != nil {
				c.withhold(d, err)
			} else if found[i].status == Unknown && found[i].objection == nil {
				c.withhold(d, request.Errorf(CodeNotFound, "id", "%s has no request with this id, so nothing was signed", requester))
			}
		}
	}
}

// lookUpDecided reads the requests of some decisions, which are all one requester's.
func (c *Client) lookUpDecided(ctx context.Context, list []decision) (found []word, _ error) {
	reader := *c
	reader.whose = list[0].Requester
	for part := range slices.Chunk(list, maxBatch) {
		refs := make([]ref, len(part))
		for i, d := range part {
			refs[i] = ref{c.treasury, d.ID}
		}
		words, err := reader.lookUp(ctx, refs, Unknown)
		if err != nil {
			return nil, err
		}
		found = append(found, words...)
	}
	return found, nil
}

// decideRun sends decisions in as few batches as can be, each once the one before is answered.
func (c *Client) decideRun(ctx context.Context, run []decision) {
	var err error
	if _, n, _ := fillBatch(run); n < len(run) && !slices.ContainsFunc(run, decision.reviews) {
		err = c.sortCancels(ctx, run)
	}
	for len(run) > 0 {
		text, n, whose := fillBatch(run)
		ids := make([]string, n)
		for i := range ids {
			ids[i] = run[i].ID
		}
		words := c.unanswered(ids)
		if err == nil {
			decider := *c
			decider.whoseByID = whose // so that only a receipt under that name is proof
			words, err = decider.decideAll(ctx, ids, text)
		}
		for i, d := range run[:n] {
			*d.outcome = d.judge(words[i], err)
		}
		run = run[n:]
	}
}

// sortCancels orders cancels so that none frees a request whose own cancel is still to come. A held request that others wait
// behind lacks room that they have, so the smallest go first. One that is not held has room set aside, so those go last.
func (c *Client) sortCancels(ctx context.Context, cancels []decision) error {
	if c.treasury == All {
		return errWhichTreasury
	}
	found, err := c.lookUpDecided(ctx, cancels)
	places := map[string]int64{}
	for _, w := range found {
		places[w.id] = w.amount
		if w.status == Received && !strings.HasPrefix(w.waiting, request.HeldPrefix) {
			places[w.id] += int64(bitcoin.MaxAmount)
		}
	}
	slices.SortStableFunc(cancels, func(a, b decision) int { return cmp.Compare(places[a.ID], places[b.ID]) })
	return err
}

// fillBatch writes as many decisions as one batch takes. In it, an id names one requester's request.
func fillBatch(run []decision) (_ *request.Body, n int, whose map[string]string) {
	text, whose := new(request.Body), map[string]string{}
	for _, d := range run {
		if other, repeated := whose[d.ID]; n == request.MaxBatch || text.Len() > decisionRoom || repeated && other != d.Requester {
			break
		}
		switch d.Verdict {
		case Cancelling:
			text.AddCancel(d.ID)
		case Approving:
			text.AddApproval(d.Requester, d.ID, d.Address, bitcoin.Amount(d.Amount))
		case Rejecting:
			text.AddRejection(d.Requester, d.ID, d.Address, bitcoin.Amount(d.Amount), d.Reason)
		}
		whose[d.ID] = d.Requester
		n++
	}
	return text, n, whose
}

// judge turns what the group said, or the error of the whole batch, into a decision's outcome.
func (d decision) judge(said word, err error) Decided {
	if said.objection != nil {
		if d.reviews() {
			said.objection = request.UncountedApproval(said.objection)
		}
		err = said.objection
	}
	r := said.result()
	if d.reviews() {
		r = said.answer(d.Withdrawal)
	}
	tooLate := func(late *Error) Decided {
		r.Error = wire.NewError(late)
		return Decided{r, late}
	}
	switch {
	case err != nil:
		return Decided{r, err}
	case d.Verdict == Cancelling && r.Status == Refused, d.Verdict == Rejecting && r.Status == Refused && r.Error.Code != CodeConflict:
		return Decided{r, nil}
	case d.Verdict == Cancelling:
		return tooLate(request.Refusal(CodeTooLate))
	case r.Error != nil:
		return Decided{r, r.Error.Err()}
	case d.Verdict == Rejecting && r.Status != Pending:
		return tooLate(request.ErrReviewOver)
	}
	return Decided{r, nil}
}
