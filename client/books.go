package client

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strconv"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

type (
	// Transaction is one of the treasury's own that the ledger has confirmed, with its kind and fee.
	Transaction = wire.Transaction
	// Statement is a page of a treasury's movements, from one balance to another.
	Statement = wire.Statement
	// Row is one of those movements.
	Row = wire.Row
	// RulesHistory is a page of changes of rules.
	RulesHistory = wire.RulesHistory
	// Amendment is one of those changes, with its time and voters.
	Amendment = wire.Amendment
)

// Period selects a page of a statement.
type Period struct {
	From, To     time.Time // To is not included; the zero time is no bound
	After, Until uint64    // the Next and Until of the page before; 0 at first
	Limit        int       // about how many rows; 0 for 1,000, which is the most
}

// Statement returns a page of the treasury's confirmed movements. Each page opens with the closing balance of the last.
func (c *Client) Statement(ctx context.Context, p Period) (Statement, error) {
	if p.Until == 0 { // up to one cursor, honest signers have the same rows
		now, err := c.Balance(ctx)
		if err != nil {
			return Statement{}, err
		}
		p.Until = now.Cursor
	}
	query := pageQuery("after", p.After, cmp.Or(p.Limit, wire.MaxPage))
	query.Set("until", strconv.FormatUint(p.Until, 10))
	setTime(query, "from", p.From)
	setTime(query, "to", p.To)
	return agreed[Statement](ctx, c, message{path: "statement", query: query})
}

// RulesHistory returns a page of the changes of rules after a version, oldest first. The limit is at most 1,000, and
// 0 means 100. Changes from before plan 5 are not known.
func (c *Client) RulesHistory(ctx context.Context, after uint64, limit int) (RulesHistory, error) {
	return agreed[RulesHistory](ctx, c, message{path: "rules/history", query: pageQuery("after", after, limit)})
}

// Itemize gives results their fees, times and rejections, by a look-up of those that lack any. [Client.Withdraw] and [Client.Send]
// take a receipt from one signer, which doesn't cover those, so they leave them out. Other calls include them.
// A result that still lacks one, though the group will have it, is marked Undated.
func (c *Client) Itemize(ctx context.Context, results []Result) error {
	type owner struct {
		treasury  uint32
		requester string
	}
	lacking := map[owner][]*Result{} // the zero owner is the client itself, whose ids share look-ups across treasuries
	for i := range results {
		r, of := &results[i], owner{}
		if r.Undated = r.LacksFigures(); !r.Undated {
			continue
		}
		if c.whose == "" && c.identity.in(r.Treasury) == "" && lacking[owner{r.Treasury, r.Requester}] == nil {
			c.awaitNames(ctx, results[i:i+1])
		}
		if r.Requester != c.identity.in(r.Treasury) {
			of = owner{r.Treasury, r.Requester}
		}
		lacking[of] = append(lacking[of], r)
	}
	var failed error
	for of, results := range lacking {
		reader := *c
		reader.whose = cmp.Or(c.whose, of.requester)
		err := reader.itemize(ctx, results)
		if no := finalError(err); no != nil && no.Code == CodeForbidden { // they are its own, under a name that it once had
			err = c.itemize(ctx, results)
		}
		failed = cmp.Or(failed, err)
	}
	return failed
}

func (c *Client) itemize(ctx context.Context, lacking []*Result) error {
	var undated error
	for part := range slices.Chunk(lacking, maxBatch) {
		ids := make([]ref, len(part))
		for i, r := range part {
			ids[i] = ref{r.Treasury, r.ID}
		}
		words, err := c.lookUpFigures(ctx, ids)
		if err != nil {
			return err
		}
		for i, r := range part {
			if words[i].number == r.Number {
				words[i].fill(r)
			}
			if words[i].status == r.Status {
				r.Waiting = cmp.Or(words[i].waiting, r.Waiting) // no receipt covers that either
			}
			// A request from before the books has no figure at all.
			if r.Status == Confirmed && r.ConfirmedAt.IsZero() && r.Fee != 0 && !r.ReceivedAt.IsZero() {
				r.Undated, undated = true, request.Errorf(CodeUnavailable, "", "the group has yet to agree on when %q was confirmed", r.ID)
			}
		}
	}
	return undated
}

// lookUpFigures asks for no receipts, so signers wait for the figures, and enough of them must agree.
func (c *Client) lookUpFigures(ctx context.Context, ids []ref) ([]word, error) {
	treasury, body := statusBody(ids)
	m := message{path: "status", query: url.Values{}, body: body}
	if c.whose != "" {
		m.query.Set("requester", c.whose)
	}
	return c.believe(ctx, len(ids), func(ctx context.Context, e *endpoint) ([]word, error) {
		got, err := fetch[wire.Results](ctx, e.at(treasury), m)
		if err != nil {
			return nil, err
		}
		if !fitsRead(got.Results, ids) {
			return nil, errMisfit
		}
		got.Receipts = nil
		t, err := c.examine(e.era, &got, nil)
		return t.words, err
	}, 0)
}

func setTime(query url.Values, name string, t time.Time) {
	if !t.IsZero() {
		query.Set(name, t.UTC().Format(time.RFC3339Nano))
	}
}

// figures is what no receipt covers of a result, in a form that compares. Each is zero until a signer knows it.
type figures struct {
	fee                 int64
	received, confirmed request.Time
	rejections          Rejections
	adopted             bool
}

func figuresOf(r *Result) figures {
	return figures{r.Fee, request.TimeOf(r.ReceivedAt), request.TimeOf(r.ConfirmedAt), r.Rejections, r.Adopted}.at(r.Status)
}

// at keeps those that a status gives a meaning to.
func (f figures) at(status Status) figures {
	if status != Confirmed {
		f.confirmed = 0
	}
	if status < Committed || status == Refused {
		f.fee, f.adopted = 0, false
	}
	if status != Refused {
		f.rejections = Rejections{}
	}
	return f
}

// fill gives a result the word's figures.
func (w *word) fill(r *Result) {
	f := w.at(r.Status)
	r.Fee, r.ReceivedAt, r.ConfirmedAt = f.fee, f.received.UTC(), f.confirmed.UTC()
	r.Rejections, r.Adopted = f.rejections, f.adopted
	if r.Rejections != (Rejections{}) && r.Error != nil && r.Error.Code == CodeCancelled {
		r.Error = wire.NewError(request.Rejected(r.Rejections.All()))
	}
	r.Undated = w.undated && r.LacksFigures()
}

// vouchedFigures returns each figure that enough signers gave for a believed word. It reports false unless as many
// say of each other figure that there is none: otherwise one liar could blank a fee.
func (b ballot) vouchedFigures(w *word, n counts) (f figures, settled bool) {
	weakQuorum := n.weakQuorum
	if b.count(func(other *word) bool { return other.status >= w.status && other.at(w.status) == w.figures }) >= weakQuorum {
		return w.figures, true
	}
	f = figures{
		vouched(b, weakQuorum, func(w *word) int64 { return w.fee }),
		vouched(b, weakQuorum, func(w *word) request.Time { return w.received }),
		vouched(b, weakQuorum, func(w *word) request.Time { return w.confirmed }),
		vouched(b, weakQuorum, func(w *word) Rejections { return w.rejections }),
		vouched(b, weakQuorum, func(w *word) bool { return w.adopted }),
	}.at(w.status)
	lacksTheSame := func(other *word) bool { return other.supports(w) && !other.at(w.status).exceeds(f) }
	return f, b.count(func(*word) bool { return true }) >= n.panel && b.count(lacksTheSame) >= weakQuorum
}

// exceeds reports whether f has a figure that other lacks.
func (f figures) exceeds(other figures) bool {
	return only(f.fee, other.fee) || only(f.received, other.received) || only(f.confirmed, other.confirmed) ||
		only(f.rejections, other.rejections) || only(f.adopted, other.adopted)
}

// only reports whether the first is known, and the second not.
func only[T comparable](first, second T) bool {
	var none T
	return first != none && second == none
}

func vouched[T comparable](b ballot, weakQuorum int, of func(*word) T) (none T) {
	for i := range b {
		if v := of(&b[i].word); v != none && b.count(func(other *word) bool { return of(other) == v }) >= weakQuorum {
			return v
		}
	}
	return none
}
