package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"quorate/internal/server/api/wire"
)

const probeTimeout = 5 * time.Second

// asking returns a question that sends one message. The caller says what to make of the answers.
func asking[T any](m message) question[T] {
	t := func(ctx context.Context, e *endpoint) (T, error) { return fetch[T](ctx, e, m) }
	return question[T]{weight: 1, instant: m.instant, try: func() try[T] { return t }}
}

// agreed returns an answer that enough signers gave to include an honest one.
func agreed[T any](ctx context.Context, c *Client, m message) (T, error) {
	return agreedPart(ctx, c, m, func(told T) T { return told })
}

// agreedPart is like agreed, for a part of the answer.
func agreedPart[T any](ctx context.Context, c *Client, m message, part func(T) T) (answer T, err error) {
	var said tally[string]
	q := asking[T](m)
	q.heard = func(signer int, told T) {
		told = part(told)
		text, err := json.Marshal(told)
		if err == nil && said.add(signer, string(text)) >= c.charter.WeakQuorum() {
			answer = told
		}
	}
	q.forget = func() { clear(said) }
	q.need = func() int {
		_, n := said.most()
		return c.charter.WeakQuorum() - n
	}
	err = consult(ctx, c, q)
	return answer, err
}

// readVia asks one signer once, unless the members turn out to have changed.
func readVia[T any](ctx context.Context, c *Client, signer int, t try[T]) (answer T, err error) {
	if err := c.checkSigner(signer); err != nil {
		return answer, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answer, err = t(ctx, c.endpoint(signer))
	for errors.Is(err, errEraEnded) {
		answer, err = t(ctx, c.endpoint(signer))
	}
	if err != nil {
		err = fmt.Errorf("signer %s: %w", c.signers()[signer].name, err)
	}
	return answer, err
}

func (c *Client) probe(signer int) error {
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	_, err := fetch[Balance](ctx, c.at(c.reach()).endpoint(signer), message{path: "balance"})
	return err
}

// Rules returns the policy in force, and the changes that wait for approvals.
func (c *Client) Rules(ctx context.Context) (Rules, error) {
	return agreed[Rules](ctx, c, message{path: "rules"})
}

// RulesInForce is [Client.Rules] without the changes that wait. It is quicker while operators vote,
// since each signer may then have counted other approvals.
func (c *Client) RulesInForce(ctx context.Context) (Rules, error) {
	return agreedPart(ctx, c, message{path: "rules"}, func(told Rules) Rules {
		told.Pending, told.PendingDecisions, told.PendingAmendments = nil, nil, nil
		return told
	})
}

// Health returns one signer's view of itself and its peers, which is only its word.
func (c *Client) Health(ctx context.Context, signer int) (Health, error) {
	return readVia(ctx, c, signer, asking[Health](message{path: "health"}).try())
}

// Approve delivers an operator's approval, and returns once the group has ordered it.
// [Client.Rules] shows its effect. An approval is harmless to deliver twice, so it goes to enough
// signers to include an honest one: a liar can't swallow a vote to pause.
func (c *Client) Approve(ctx context.Context, a *Approval) error {
	body, err := json.Marshal(wire.Approval{Approval: a.Append(nil)})
	if err != nil {
		return err
	}
	withdrawn := func() bool { return expired(ctx, time.Now()) }
	_, err = agreed[struct{}](ctx, c.at(0), message{path: "approvals", body: body, header: http.Header{}, withdrawn: withdrawn})
	return err
}
