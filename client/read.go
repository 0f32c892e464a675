package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"quorate/internal/api/wire"
	"quorate/internal/request"
)

const (
	probeTimeout = 5 * time.Second
	pollHold     = 500 * time.Millisecond // short, because a frozen signer looks the same meanwhile
)

// read returns the first answer that any signer gives.
func read[T any](ctx context.Context, c *Client, avoid signerSet, m message) (answer T, err error) {
	need := 1
	err = consult(ctx, c, question[T]{
		avoid:  avoid,
		weight: 1,
		try: func() try[T] {
			return func(ctx context.Context, e *endpoint) (T, error) { return fetch[T](ctx, e, m) }
		},
		heard: func(_ int, v T) { answer, need = v, 0 },
		need:  func() int { return need },
	})
	return answer, err
}

// readVia asks one signer once.
func readVia[T any](ctx context.Context, c *Client, signer int, t try[T]) (answer T, err error) {
	if err := c.checkSigner(signer); err != nil {
		return answer, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return t(ctx, c.signers[signer])
}

func (c *Client) probe(signer int) error {
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	_, err := fetch[Balance](ctx, c.signers[signer], message{path: "balance"})
	return err
}

// Balance returns the treasury's money.
func (c *Client) Balance(ctx context.Context) (Balance, error) {
	return read[Balance](ctx, c, 0, message{path: "balance"})
}

// Rules returns the policy in force, and the changes that wait for approvals, once enough signers
// agree on them to include an honest one. Operators act on the answer: a liar could otherwise
// slip a key into the policy that they edit, or talk them out of a vote to pause.
func (c *Client) Rules(ctx context.Context) (Rules, error) {
	var rules Rules
	var said tally[string]
	err := consult(ctx, c, question[Rules]{
		weight: 1,
		try: func() try[Rules] {
			return func(ctx context.Context, e *endpoint) (Rules, error) {
				return fetch[Rules](ctx, e, message{path: "rules"})
			}
		},
		heard: func(signer int, told Rules) {
			if text, err := json.Marshal(told); err == nil && said.add(signer, string(text)) >= c.charter.Vouchers() {
				rules = told
			}
		},
		need: func() int { return c.charter.Vouchers() - said.most() },
	})
	return rules, err
}

// List returns a page of requests, oldest first. It is one signer's word: before acting on a
// refusal, ask [Client.Status].
func (c *Client) List(ctx context.Context, q Query) (Page, error) {
	query := url.Values{"after": {strconv.FormatUint(q.After, 10)}}
	if q.Requester != "" {
		query.Set("requester", q.Requester)
	}
	if q.Status != Unknown {
		query.Set("status", q.Status.String())
	}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return read[Page](ctx, c, 0, message{path: "withdrawals", query: query})
}

// Health returns one signer's view of itself and its peers.
func (c *Client) Health(ctx context.Context, signer int) (Health, error) {
	return readVia(ctx, c, signer, func(ctx context.Context, e *endpoint) (Health, error) {
		return fetch[Health](ctx, e, message{path: "health"})
	})
}

// Approve delivers an operator's approval, and returns once the group has ordered it.
// [Client.Rules] shows its effect. An approval is harmless to deliver twice, so it goes to enough
// signers to include an honest one: a liar can't swallow a vote to pause.
func (c *Client) Approve(ctx context.Context, a *Approval) error {
	body, err := json.Marshal(wire.Approval{Approval: a.Append(nil)})
	if err != nil {
		return err
	}
	m := message{path: "approvals", body: body, header: http.Header{}}
	var ordered tally[bool]
	return consult(ctx, c, question[struct{}]{
		weight: 1,
		try: func() try[struct{}] {
			return func(ctx context.Context, e *endpoint) (struct{}, error) { return fetch[struct{}](ctx, e, m) }
		},
		heard: func(signer int, _ struct{}) { ordered.add(signer, true) },
		need:  func() int { return c.charter.Vouchers() - len(ordered) },
	})
}

// Status returns a result for each id, in order. An id that the group doesn't know has the status
// Unknown, which is not final: a copy of it may still be on its way.
func (c *Client) Status(ctx context.Context, ids ...string) ([]Result, error) {
	return inParts(ids, func(part []string) ([]Result, error) { return c.lookUp(ctx, part, Unknown, 0) })
}

// StatusVia is Status with one try at one signer, whose answer it believes.
func (c *Client) StatusVia(ctx context.Context, signer int, ids ...string) ([]Result, error) {
	return inParts(ids, func(part []string) ([]Result, error) { return readVia(ctx, c, signer, tryLookUp(part, Unknown)) })
}

func inParts(ids []string, lookUp func([]string) ([]Result, error)) ([]Result, error) {
	for _, id := range ids {
		if bad := request.CheckID(id); bad != nil {
			return nil, bad
		}
	}
	results := make([]Result, 0, len(ids))
	for part := range slices.Chunk(ids, maxBatch) {
		got, err := lookUp(part)
		if err != nil {
			return nil, err
		}
		results = append(results, got...)
	}
	return results, nil
}

// lookUp reads statuses, and has refusals vouched for. Unless wait is Unknown, signers hold the
// call briefly for that status.
func (c *Client) lookUp(ctx context.Context, ids []string, wait Status, avoid signerSet) ([]Result, error) {
	results := make([]Result, len(ids))
	verdicts := make([]tally[verdict], len(ids))
	need, vouchers := 1, c.charter.Vouchers()
	t := tryLookUp(ids, wait)
	q := question[[]Result]{avoid: avoid, weight: 1 + len(ids)/8, try: func() try[[]Result] { return t }, need: func() int { return need }}
	q.heard = func(signer int, got []Result) {
		need = 0
		for i := range got {
			switch {
			case results[i].ID != "":
			case credible(&verdicts[i], signer, &got[i], vouchers):
				results[i] = got[i]
			default:
				need = max(need, vouchers-verdicts[i].most())
			}
		}
	}
	if wait != Unknown {
		q.hold = pollHold
	}
	return results, consult(ctx, c, q)
}

func tryLookUp(ids []string, wait Status) try[[]Result] {
	body := []byte(`{"ids":[`)
	for _, id := range ids {
		body = append(request.AppendID(body, id), ',')
	}
	m := message{path: "status", body: append(body[:len(body)-1], "]}"...)}
	if wait != Unknown {
		m.query = url.Values{"wait": {wait.String()}, "timeout_ms": {strconv.FormatInt(pollHold.Milliseconds(), 10)}}
	}
	return func(ctx context.Context, e *endpoint) ([]Result, error) {
		got, err := fetch[wire.Results](ctx, e, m)
		fits := func(r Result, id string) bool { return r.ID == id && (r.Status == Refused) == (r.Error != nil) }
		if err == nil && !slices.EqualFunc(got.Results, ids, fits) {
			err = e.broken(errMisfit)
		}
		return got.Results, err
	}
}
