package api

import (
	"encoding/hex"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func rules(c *call, who reader) error {
	r, err := view(c, func(t *treasury.Treasury) (treasury.Rules, error) { return t.Rules(), nil })
	if err != nil {
		return err
	}
	out := wire.Rules{Version: r.Version, Paused: r.Paused, Closed: r.Closed, Successor: r.Successor, Policy: *policyOf(r.Policy)}
	for _, p := range r.Pending {
		if s := p.Change.Cancels; s != nil && len(s.IDs) > 0 && who.operator == "" && who.requester != s.Requester {
			continue // another requester's ids
		}
		digest := p.Change.Digest()
		change := wire.PendingChange{
			Action: p.Change.Action.String(), Digest: hex.EncodeToString(digest[:]), Policy: policyOf(p.Change.Policy), Successor: p.Change.Successor,
			Releases: sumOf(p.Change.Releases), Cancels: (*wire.Selection)(p.Change.Cancels),
		}
		if p.Change.Assigns != nil {
			change.Assigns = p.Change.Append(nil)
		}
		for _, m := range p.Members {
			change.ApprovedBy = append(change.ApprovedBy, c.charter.Members[m].Name)
		}
		if action := p.Change.Action; action == charter.Cancel || action == charter.Assign {
			out.PendingDecisions = append(out.PendingDecisions, change)
		} else {
			out.Pending = append(out.Pending, change)
		}
	}
	return c.answer(out)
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
		MaxFeePercent: p.FeeBound().Percent(), ShareUpTo: p.ShareUpTo, ShareWaitMS: p.ShareWait.Milliseconds(),
	}
	for _, r := range p.Requesters {
		out.Requesters = append(out.Requesters, wire.Requester{Name: r.Name, Key: hex.EncodeToString(r.Key)})
	}
	return out
}
