package api

import (
	"encoding/hex"
	"time"

	"quorate/internal/api/wire"
	"quorate/internal/charter"
	"quorate/internal/codec"
	"quorate/internal/openfiles"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

func rules(c *call, _ reader) error {
	r, err := view(c, func(t *treasury.Treasury) (treasury.Rules, error) { return t.Rules(), nil })
	if err != nil {
		return err
	}
	out := wire.Rules{Version: r.Version, Paused: r.Paused, Policy: *policyOf(r.Policy)}
	for _, p := range r.Pending {
		digest := p.Change.Digest()
		change := wire.PendingChange{Action: p.Change.Action.String(), Digest: hex.EncodeToString(digest[:]), Policy: policyOf(p.Change.Policy)}
		for _, m := range p.Members {
			change.ApprovedBy = append(change.ApprovedBy, c.charter.Members[m].Name)
		}
		out.Pending = append(out.Pending, change)
	}
	return c.answer(out)
}

func policyOf(p *charter.Policy) *wire.Policy {
	if p == nil {
		return nil
	}
	out := &wire.Policy{
		MaxAmount: int64(p.MaxAmount), MinAmount: int64(p.MinAmount),
		VolumeLimit: int64(p.VolumeLimit), VolumeWindowMS: p.VolumeWindow.Milliseconds(),
		Allow: p.Allow, Deny: p.Deny, MinFeeRate: int64(p.MinFeeRate), MaxFeeRate: int64(p.MaxFeeRate),
	}
	for _, r := range p.Requesters {
		out.Requesters = append(out.Requesters, wire.Requester{Name: r.Name, Key: hex.EncodeToString(r.Key)})
	}
	return out
}

// approve needs no credential, because an approval is signed by its operator. Anyone may deliver
// it, so the operator's key can stay on a machine with no network.
func approve(c *call) error {
	text, err := c.receive(&c.gate.approvals, approvalRoom)
	if err != nil {
		return err
	}
	var body wire.Approval
	if err := decode(text, &body); err != nil {
		return err
	}
	r := codec.NewReader(body.Approval)
	approval := charter.ReadApproval(r)
	err = r.Close()
	if err == nil {
		err = c.charter.VerifyApproval(approval)
	}
	if err != nil {
		return request.Errorf(request.CodeInvalidApproval, "approval", "%.200v", err)
	}
	// The treasury would ignore it too, but in silence and after every signer had checked it.
	if approval.Expires.Before(time.Now()) {
		return request.Errorf(request.CodeInvalidApproval, "approval", "the approval has expired, by this signer's clock")
	}
	openfiles.Trust(c.r.Context())
	ctx, cancel := c.ordering()
	defer cancel()
	if err := c.group.Approve(ctx, approval); err != nil {
		return err
	}
	return c.answer(struct{}{})
}
