package review

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func decodeLimits(told wire.Requester) charter.Limits {
	return charter.Limits{MaxAmount: bitcoin.Amount(told.MaxAmount), VolumeLimit: bitcoin.Amount(told.VolumeLimit), Allow: told.Allow}
}

func decodeControls(told wire.Policy) charter.Controls {
	c := charter.Controls{
		ReviewAbove: bitcoin.Amount(told.ReviewAbove), Approvals: told.Approvals, Exempt: told.Exempt, RetryIfShort: told.IfShort == wire.Retry,
		Delay: time.Duration(told.DelayMS) * time.Millisecond, Expiry: time.Duration(told.ExpiryMS) * time.Millisecond,
	}
	for _, a := range told.AllApprovers() {
		key, _ := hex.DecodeString(a.Key) // the policy's check refuses a short one
		c.Approvers = append(c.Approvers, charter.Approver{Name: a.Name, Key: key})
	}
	return c
}

func describeControls(p *charter.Policy) (lines []string) {
	say := func(when bool, format string, args ...any) {
		if line := fmt.Sprintf(format, args...); when && !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	say(p.ReviewAbove > 0, "a withdrawal above %d satoshis is pending", p.ReviewAbove)
	say(p.Approvals > 0 && len(p.Approvers) == 0, "a pending request is paid once %d operators approve it", p.Approvals)
	say(p.Approvals > 0 && len(p.Approvers) > 0, "a pending request is paid once %d approvers approve it", p.Approvals)
	say(p.Delay > 0, "a pending request is paid after %v, with no approval", p.Delay)
	say(p.ReviewAbove > 0 && p.Delay == 0, "a pending request expires after %v", p.ReviewWait())
	say(p.ScreenDeposits, "a deposit from outside is frozen until an approver releases it")
	for _, a := range p.Approvers {
		say(true, "approver %s %x", a.Name, []byte(a.Key))
	}
	for _, r := range p.Requesters {
		say(r.Limits.MaxAmount > 0, "%s: largest withdrawal %d satoshis", r.Name, r.Limits.MaxAmount)
		say(r.Limits.VolumeLimit > 0, "%s: volume limit %d satoshis in %v", r.Name, r.Limits.VolumeLimit, p.VolumeWindow)
		say(len(r.Limits.Allow) > 0, "%s: pays only the addresses that it is allowed", r.Name)
		for _, address := range r.Limits.Allow {
			say(true, "%s: allow %s", r.Name, address)
		}
	}
	for _, address := range p.Exempt {
		say(true, "exempt %s from the largest withdrawal, the volume limits and review", address)
	}
	say(p.RetryIfShort, "a lack of funds uses up no id")
	return lines
}
