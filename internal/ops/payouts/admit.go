package payouts

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

// checkAdmission returns an error unless the treasury, as it stands, will admit every new row.
func (p *Plan) checkAdmission(ctx context.Context, count func(rows int)) error {
	network := p.client.Charter().Network
	told, err := p.client.Rules(ctx)
	if err != nil {
		return err
	}
	rules, err := review.Decode(network, told)
	if err != nil {
		return err
	}
	var problems Problems
	name, _ := rules.Policy.Requester(p.client.PublicKey())
	screen, least := treasury.NewScreen(p.client.Charter(), rules.Policy, name), bitcoin.MaxAmount
	for i, row := range p.Rows {
		if p.Results[i].Status != client.Unknown {
			continue
		}
		w := request.NewWithdrawal(network, row.ID, row.Address, bitcoin.Amount(row.Amount))
		if code := screen.Add(&w); code != "" {
			problems.add(row.Line, "%v", request.Refusal(code))
		}
		least = min(least, w.Amount)
	}
	if err := problems.err(); err != nil {
		return err
	}
	if screen.Quota > 0 && screen.Volume > screen.Quota {
		return fmt.Errorf("nothing was sent: the new rows come to %d satoshis, but the volume limit of %s is %d; pay fewer rows at a time", screen.Volume, name, screen.Quota)
	}
	if told.Closed {
		return fmt.Errorf("nothing was sent: the treasury is closed for good.\n%s", told.WhereIDsGo())
	}
	if told.Paused || told.GroupPaused {
		return errors.New("nothing was sent: the operators have paused payouts")
	}
	if !told.SolePayer {
		if err := p.demandPayers(); err != nil {
			return err
		}
	}
	return p.checkEstimates(ctx, least, screen, rules.Policy, count)
}

// checkEstimates adds up the new rows' expected fees, and fails if any would pass its bound, or lack funds or volume.
func (p *Plan) checkEstimates(ctx context.Context, least bitcoin.Amount, screen *treasury.Screen, policy *charter.Policy, count func(rows int)) error {
	rows := p.due(client.Pending)
	estimates := make([]client.Estimate, 0, len(rows))
	err := p.client.EstimateInParts(ctx, p.withdrawals(rows), func(part []client.Estimate) {
		estimates = append(estimates, part...)
		count(len(part))
	})
	if err != nil {
		return err
	}
	// The funds come first: as they run out, the last rows are left with small change, and seem too dear.
	if err := p.checkRoom(ctx, least, screen, policy); err != nil {
		return err
	}
	var problems Problems
	for i, e := range estimates {
		if p.Fees += e.Fee; !e.Allowed && e.Refusal != client.CodeVolumeLimit {
			problems.add(p.Rows[rows[i]].Line, "its fees would be up to %d satoshis, and the policy allows %d; "+
				"wait for lower fees or a larger deposit, or have max_fee_percent raised (%s)", e.Fee, e.Limit, client.CodeFeeLimit)
		}
	}
	if err := problems.err(); err != nil {
		return err
	}
	if i := slices.IndexFunc(estimates, func(e client.Estimate) bool { return e.Short }); i >= 0 {
		return fmt.Errorf("nothing was sent: the funds may not last until row %d; refill the treasury, or pay fewer rows at a time", p.Rows[rows[i]].Line)
	}
	// A balance doesn't show how much of the requester's own volume is used.
	if i := slices.IndexFunc(estimates, func(e client.Estimate) bool { return !e.Allowed }); i >= 0 {
		return fmt.Errorf("nothing was sent: a volume limit leaves no room for row %d; wait for its window to roll, or pay fewer rows at a time", p.Rows[rows[i]].Line)
	}
	return p.checkTight(rows, estimates, screen)
}

// checkTight fails if a row may be turned down once others are paid. One that passes a review never is: it is held
// until it can be paid.
func (p *Plan) checkTight(rows []int, estimates []client.Estimate, screen *treasury.Screen) error {
	for i, e := range estimates {
		if !e.Tight || !e.Waits && fitOneBatch(rows) {
			continue
		}
		row := p.Rows[rows[i]]
		if w := request.NewWithdrawal(p.client.Charter().Network, row.ID, row.Address, bitcoin.Amount(row.Amount)); !screen.NeedsReview(&w) {
			return fmt.Errorf("nothing was sent: whether row %d can be paid depends on the fees and the change of the %d rows that go first, from the largest down; "+
				"pay those first, or refill the treasury", row.Line, i)
		}
	}
	return nil
}

func (p *Plan) checkRoom(ctx context.Context, least bitcoin.Amount, screen *treasury.Screen, policy *charter.Policy) error {
	b, err := p.client.Balance(ctx)
	if err != nil {
		return err
	}
	funds, volume := treasury.Overhead(p.client.Charter().Wallet().Of(p.client.Number(), policy.Addresses > 0), treasury.Summary{
		Available: bitcoin.Amount(b.Available), Pending: bitcoin.Amount(b.Pending), FeeRate: bitcoin.Amount(b.FeeRate),
		Coins: b.Coins, Waiting: b.Waiting, InFlight: b.InFlight,
	}, p.New, least)
	const short = "nothing was sent: the new rows come to %d satoshis and may need %d more for fees, but %s %d; %s, or pay fewer rows at a time"
	switch {
	case p.NewAmount+int64(funds) > b.Spendable:
		return fmt.Errorf(short, p.NewAmount, funds, "the treasury can spend", b.Spendable, "refill it")
	case policy.VolumeLimit > 0 && int64(screen.Volume+volume) > b.Admissible:
		return fmt.Errorf(short, screen.Volume, volume, "the volume limit leaves", b.Admissible, "wait for its window to roll")
	case screen.Reviews > max(0, treasury.MaxInReview-int(b.InReviewRequests)):
		return fmt.Errorf("nothing was sent: %d new rows need a review, but only %d requests can be pending, and %d are; "+
			"have those reviewed, or pay fewer rows at a time", screen.Reviews, treasury.MaxInReview, b.InReviewRequests)
	}
	return nil
}
