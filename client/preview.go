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

// Estimate returns what each withdrawal would cost if they were sent now, in this order. It sends none,
// and ignores their ids. Each figure lies between those of two honest signers.
func (c *Client) Estimate(ctx context.Context, withdrawals []Withdrawal) ([]Estimate, error) {
	all := make([]Estimate, 0, len(withdrawals))
	var after wire.Sum
	var uncounted int64
	for part := range slices.Chunk(withdrawals, wire.MaxIDs) {
		asked := wire.Outlays{After: after, Uncounted: uncounted}
		for _, w := range part {
			asked.Withdrawals = append(asked.Withdrawals, wire.Outlay{Address: w.Address, Amount: w.Amount})
		}
		got, err := c.estimate(ctx, asked)
		if err != nil {
			return nil, err
		}
		for i, e := range got {
			if e.Allowed {
				after = wire.Sum{Requests: after.Requests + 1, Amount: min(after.Amount+part[i].Amount, int64(bitcoin.MaxAmount))}
			}
			if e.Allowed && e.Uncounted {
				uncounted = min(uncounted+part[i].Amount, after.Amount)
			}
		}
		all = append(all, got...)
	}
	return all, nil
}

// estimate takes the middle of the answers, since the coins of a busy treasury are never the same at two signers.
func (c *Client) estimate(ctx context.Context, asked wire.Outlays) ([]Estimate, error) {
	body, err := json.Marshal(asked)
	if err != nil {
		return nil, err
	}
	weakQuorum, said := c.charter.WeakQuorum(), map[int][]Estimate{}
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
		heard: func(signer int, list []Estimate) { said[signer] = list },
		need:  func() int { return 2*weakQuorum - 1 - len(said) },
	})
	if err != nil {
		return nil, err
	}
	middle := make([]Estimate, len(asked.Withdrawals))
	for i := range middle {
		var fees, limits []int64
		var refusal request.Code
		allowed, short, uncounted, refusals := 0, 0, 0, map[request.Code]int{}
		for _, list := range said {
			if fees, limits = append(fees, list[i].Fee), append(limits, list[i].Limit); list[i].Allowed {
				allowed++
			}
			if list[i].Short {
				short++
			}
			if list[i].Uncounted {
				uncounted++
			}
			if refusals[list[i].Refusal]++; refusals[list[i].Refusal] >= weakQuorum {
				refusal = max(refusal, list[i].Refusal)
			}
		}
		middle[i] = Estimate{
			Fee: charter.NthHighest(fees, weakQuorum), Limit: charter.NthHighest(limits, weakQuorum), Refusal: refusal,
			Allowed: allowed >= weakQuorum && refusal == "", Short: short >= weakQuorum, Uncounted: uncounted >= weakQuorum,
		}
	}
	return middle, nil
}
