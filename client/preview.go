package client

import (
	"context"
	"slices"

	"github.com/go-json-experiment/json"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

type (
	// Preview is what a change of the rules would do to the requests.
	Preview = wire.Preview
	// Estimate is what a withdrawal is expected to cost.
	Estimate = wire.Estimate
)

// Preview returns the held requests that a change would release or cancel. It takes an operator's key.
func (c *Client) Preview(ctx context.Context, change charter.Change) (Preview, error) {
	body, err := json.Marshal(wire.Change{Change: change.Append(nil)})
	if err != nil {
		return Preview{}, err
	}
	return agreed[Preview](ctx, c.at(0), message{path: "preview", body: body})
}

// Estimate returns what each withdrawal would cost if they were sent now, together and in this order. It sends none,
// and ignores their ids. Each figure lies between those of two honest signers.
func (c *Client) Estimate(ctx context.Context, withdrawals []Withdrawal) ([]Estimate, error) {
	all := make([]Estimate, 0, len(withdrawals))
	if err := c.EstimateInParts(ctx, withdrawals, func(part []Estimate) { all = append(all, part...) }); err != nil {
		return nil, err
	}
	return all, nil
}

// EstimateInParts is [Client.Estimate] for a long list. It gives each the answers to one call at a time, in order.
func (c *Client) EstimateInParts(ctx context.Context, withdrawals []Withdrawal, each func([]Estimate)) error {
	var after wire.Sum
	var uncounted int64
	for part := range slices.Chunk(withdrawals, wire.MaxIDs) {
		asked := wire.Outlays{After: after, Uncounted: uncounted}
		for _, w := range part {
			asked.Withdrawals = append(asked.Withdrawals, wire.Outlay{Address: w.Address, Amount: w.Amount})
		}
		got, err := c.estimate(ctx, asked)
		if err != nil {
			return err
		}
		for i, e := range got {
			if e.Allowed && !e.Short {
				after = wire.Sum{Requests: after.Requests + 1, Amount: min(after.Amount+part[i].Amount, int64(bitcoin.MaxAmount))}
			}
			if e.Allowed && !e.Short && e.Uncounted {
				uncounted = min(uncounted+part[i].Amount, after.Amount)
			}
		}
		each(got)
	}
	return nil
}

// estimate takes the middle of the answers, since the coins of a busy treasury are never the same at two signers.
func (c *Client) estimate(ctx context.Context, asked wire.Outlays) ([]Estimate, error) {
	body, err := json.Marshal(asked)
	if err != nil {
		return nil, err
	}
	n, heard, found := c.counts(), map[int]bool{}, false
	said, middle := make([]estimates, len(asked.Withdrawals)), make([]Estimate, len(asked.Withdrawals))
	err = consult(ctx, c, question[[]Estimate]{
		weight: 1,
		try: func() try[[]Estimate] {
			return func(ctx context.Context, e *endpoint) ([]Estimate, error) {
				got, err := fetch[wire.Estimates](ctx, e, message{path: "estimate", body: body})
				if err == nil && len(got.Estimates) != len(asked.Withdrawals) {
					err = errMisfit
				}
				return got.Estimates, err
			}
		},
		heard: func(signer int, list []Estimate) {
			heard[signer], found = true, true
			for i := range list {
				said[i].add(signer, list[i])
				e, ok := said[i].middle(n)
				middle[i], found = e, found && ok
			}
		},
		forget: func() { clear(heard); clear(said) },
		need: func() int {
			if found {
				return 0
			}
			return max(1, n.panel-len(heard))
		},
	})
	if err != nil {
		return nil, err
	}
	return middle, nil
}

// estimates is what the signers have said of one withdrawal.
type estimates struct {
	fee, limit                spans[int64]
	allowed, short, uncounted tally[bool]
	waits, tight              tally[bool]
	refusal                   tally[request.Code]
}

func (s *estimates) add(signer int, e Estimate) {
	s.fee.add(signer, e.Fee)
	s.limit.add(signer, e.Limit)
	s.allowed.add(signer, e.Allowed)
	s.short.add(signer, e.Short)
	s.uncounted.add(signer, e.Uncounted)
	s.waits.add(signer, e.Waits)
	s.tight.add(signer, e.Tight)
	s.refusal.add(signer, e.Refusal)
}

// middle reports false until a weak quorum bears out each part. It names no refusal if a whole panel differs on that.
func (s *estimates) middle(n counts) (Estimate, bool) {
	fee, feeFound := s.fee.middle(n.weakQuorum)
	limit, limitFound := s.limit.middle(n.weakQuorum)
	found := feeFound && limitFound
	vouched := func(t tally[bool]) bool {
		v, signers := t.most()
		found = found && signers >= n.weakQuorum
		return v
	}
	refusal, signers := s.refusal.most()
	if signers < n.weakQuorum {
		refusal, found = "", found && len(s.refusal) >= n.panel
	}
	e := Estimate{Fee: fee, Limit: limit, Refusal: refusal, Allowed: vouched(s.allowed) && refusal == "", Short: vouched(s.short), Uncounted: vouched(s.uncounted)}
	e.Waits, e.Tight = vouched(s.waits), vouched(s.tight)
	return e, found
}
