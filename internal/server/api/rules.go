package api

import (
	"context"
	"encoding/hex"

	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// solePayerPlan is the first under which the rules have [wire.Rules.SolePayer]. Until then they must equal those of release 0.6.0.
const solePayerPlan = 7

// amendingPlan is the first that can end an era.
const amendingPlan = 7

func rules(c *call, who reader) error {
	if c.treasury == request.All {
		return groupRules(c, who)
	}
	var group treasury.Overview
	var circular, sole bool
	r, err := viewRules(c, func(t *plan.View) (treasury.Rules, error) {
		group = t.Overview()
		return inAccount(c.treasury, func(a treasury.Account) (_ treasury.Rules, err error) {
			circular, err = a.Circular()
			sole = a.SolePayer() && t.Version() >= solePayerPlan
			return a.Rules(), err
		})(t)
	})
	if err != nil {
		return err
	}
	out := wire.Rules{Version: r.Version, Paused: r.Paused, GroupPaused: group.GroupPaused, Closed: r.Closed, Successor: r.Successor, Policy: *policyOf(r.Policy)}
	out.Circular, out.FormerSuccessors, out.OneOfSeveral = circular, r.Former, group.Treasuries > 1
	out.GroupClosed, out.SolePayer = group.GroupClosed, sole
	c.addPending(&out, r, who)
	return c.answer(out)
}

func viewRules(c *call, read func(*plan.View) (treasury.Rules, error)) (treasury.Rules, error) {
	return viewBy(c, func(ctx context.Context, view func(*plan.View) error) error {
		return c.group.ViewRules(ctx, c.treasury, view)
	}, read)
}

var errGroupRules = request.Errorf(request.CodeForbidden, "key", "the group's own rules cover every treasury, so they take an operator's key")

func groupRules(c *call, who reader) error {
	if who.operator == "" {
		return errGroupRules
	}
	var out wire.Rules
	r, err := viewRules(c, func(t *plan.View) (treasury.Rules, error) {
		out.Treasuries, out.Closing, out.Amended = t.Treasuries(), t.Closing().Voted, t.Closing().Amended
		out.Amendable, out.Replaces = t.Version() >= amendingPlan, replacementOf(t.Closing().Replaces)
		out.Moves = moveBudgetOf(t.Overview().Moves.Budget)
		for _, created := range t.Created() {
			out.Created = append(out.Created, *createdOf(created))
		}
		return t.GroupRules(), nil
	})
	if err != nil {
		return err
	}
	out.Version, out.Paused, out.GroupPaused = r.Version, r.Paused, r.Paused
	out.Closed, out.GroupClosed, out.Successor = r.Closed, r.Closed, r.Successor
	c.addPending(&out, r, who)
	return c.answer(out)
}

func createdOf(c charter.Created) *wire.Created {
	return &wire.Created{First: c.First, Count: c.Count, Digest: hex.EncodeToString(c.Digest[:])}
}

// addPending adds the changes that wait for approvals, as far as the reader may see them.
func (c *call) addPending(out *wire.Rules, r treasury.Rules, who reader) {
	for _, p := range r.Pending {
		if namesOthersIDs(p.Change, who) {
			continue
		}
		change := changeOf(p.Change, c.group.Committee(), p.Members)
		switch p.Change.Action {
		case charter.Cancel, charter.Assign:
			out.PendingDecisions = append(out.PendingDecisions, change)
		case charter.SendBack:
			out.PendingReturns = append(out.PendingReturns, change)
		case charter.Amend, charter.Repeal, charter.Move:
			out.PendingAmendments = append(out.PendingAmendments, change)
		default:
			out.Pending = append(out.Pending, change)
		}
	}
}

func namesOthersIDs(ch charter.Change, who reader) bool {
	s := ch.Cancels
	return s != nil && len(s.IDs) > 0 && !who.seesAll() && who.requester != request.Qualify(ch.Treasury, s.Requester)
}

func replacementOf(p *charter.Replacement) []byte {
	if p == nil {
		return nil
	}
	return p.Append(nil)
}

// changeOf takes the committee that had the seats when the members approved.
func changeOf(ch charter.Change, committee *charter.Committee, members []int) wire.PendingChange {
	digest := ch.Digest()
	change := wire.PendingChange{
		Action: ch.Action.String(), Digest: hex.EncodeToString(digest[:]), Policy: policyOf(ch.Policy), Successor: ch.Successor,
		Releases: sumOf(ch.Releases), Cancels: (*wire.Selection)(ch.Cancels), Treasury: ch.Treasury, Heir: []byte(ch.Heir),
		Replaces: replacementOf(ch.Replaces),
	}
	if ch.Creates != nil {
		change.Creates = createdOf(ch.Creates.Created())
	}
	if ch.Action == charter.SendBack {
		change.Returns = wire.Return{Coin: ch.Returns.Coin.Text(), To: ch.Returns.To}
	}
	if ch.Action.OfOldWallets() {
		change.Binary = ch.Append(nil)
	}
	if ch.Assigns != nil {
		change.Assigns = ch.Append(nil)
	}
	for _, m := range members {
		change.ApprovedBy = append(change.ApprovedBy, committee.Card(m).Name)
	}
	return change
}

func sumOf(s charter.Sum) wire.Sum { return wire.Sum{Requests: s.Requests, Amount: int64(s.Amount)} }

func policyOf(p *charter.Policy) *wire.Policy {
	if p == nil {
		return nil
	}
	out := &wire.Policy{
		MaxAmount: int64(p.MaxAmount), MinAmount: int64(p.MinAmount),
		VolumeLimit: int64(p.VolumeLimit), VolumeWindowMS: p.VolumeWindow.Milliseconds(),
		Allow: p.Allow, Deny: p.Deny, MinFeeRate: int64(p.MinFeeRate), MaxFeeRate: int64(p.MaxFeeRate),
		ChildFeeBudget: p.StatedChildBudget(),
		MaxFeePercent:  p.FeeBound().Percent(), ShareUpTo: p.ShareUpTo, ShareWaitMS: p.ShareWait.Milliseconds(), ShareBacklog: p.ShareBacklog,
		Addresses: p.Addresses, MaxCoins: p.MaxCoins, MergeFeeRate: int64(p.MergeFeeRate), ScreenDeposits: p.ScreenDeposits,
	}
	for _, r := range p.Requesters {
		out.Requesters = append(out.Requesters, wire.Requester{
			Name: r.Name, Key: hex.EncodeToString(r.Key),
			MaxAmount: int64(r.Limits.MaxAmount), VolumeLimit: int64(r.Limits.VolumeLimit), Allow: r.Limits.Allow,
		})
	}
	for _, r := range p.Readers {
		out.Readers = append(out.Readers, wire.Requester{Name: r.Name, Key: hex.EncodeToString(r.Key)})
	}
	addControls(out, &p.Controls)
	return out
}

func addControls(out *wire.Policy, c *charter.Controls) {
	out.ReviewAbove, out.Approvals, out.Exempt = int64(c.ReviewAbove), c.Approvals, c.Exempt
	out.DelayMS, out.ExpiryMS = c.Delay.Milliseconds(), c.Expiry.Milliseconds()
	if c.RetryIfShort {
		out.IfShort = wire.Retry
	}
	for _, a := range c.Approvers {
		out.Approvers = append(out.Approvers, wire.Requester{Name: a.Name, Key: hex.EncodeToString(a.Key)})
	}
	if c.ReviewAbove == 0 {
		out.Approvers, out.Releasers = nil, out.Approvers
	}
}
