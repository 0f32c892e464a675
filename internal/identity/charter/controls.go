package charter

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// Limits and defaults of a review.
const (
	MaxApprovers  = 32
	MaxReviewWait = 30 * 24 * time.Hour
	DefaultExpiry = 24 * time.Hour
)

// Controls is the part of a policy that singles out some payments. The zero value singles out none.
type Controls struct {
	// ReviewAbove is the largest withdrawal that is not pending first. Zero means no review.
	ReviewAbove bitcoin.Amount
	// A pending request goes on once it has this many Approvals, or has waited for Delay. Zero turns either off.
	Approvals int
	Delay     time.Duration
	// Expiry ends the wait if there is no Delay. Zero means [DefaultExpiry].
	Expiry time.Duration
	// Approvers give the approvals. If there are none, the charter's members do.
	Approvers []Approver
	// Exempt lists the addresses to which any amount may go, with no review and no use of volume.
	Exempt []string
	// RetryIfShort has a lack of funds record nothing.
	RetryIfShort bool
}

// Approver is a party that may approve pending requests.
type Approver struct {
	Name string
	Key  ed25519.PublicKey
}

// Limits bind one requester, on top of the policy's own of the same names. The zero value is none.
type Limits struct {
	MaxAmount   bitcoin.Amount
	VolumeLimit bitcoin.Amount // of the amounts that are admitted, without their fees
	Allow       []string
}

// IsZero reports whether there is no limit.
func (l Limits) IsZero() bool { return l.equal(Limits{}) }

func (l Limits) equal(other Limits) bool {
	return l.MaxAmount == other.MaxAmount && l.VolumeLimit == other.VolumeLimit && slices.Equal(l.Allow, other.Allow)
}

// ReviewWait returns how long a request is pending at the most.
func (c *Controls) ReviewWait() time.Duration { return cmp.Or(c.Delay, c.Expiry, DefaultExpiry) }

// Approver returns the name under which a key may approve requests, under a policy of this group.
func (c *Committee) Approver(p *Policy, key ed25519.PublicKey) (name string, ok bool) {
	if i := slices.IndexFunc(p.Approvers, func(a Approver) bool { return a.Key.Equal(key) }); i >= 0 {
		return p.Approvers[i].Name, true
	}
	if member, ok := c.Member(key); ok && len(p.Approvers) == 0 {
		return c.members[member].Name, true
	}
	return "", false
}

// TakesRejections reports whether anyone can reject a pending request. Under a delay alone, only listed approvers can.
func (c *Controls) TakesRejections() bool {
	return c.Approvals > 0 || c.Delay > 0 && len(c.Approvers) > 0
}

// checkApprovals fails for a policy that asks more approvals of the members than they can give.
func (c *Charter) checkApprovals(p *Policy) error {
	if len(p.Approvers) == 0 && p.Approvals > c.Size() {
		return badKey("approvals", "with no [[approver]] the operators approve, and there are only %d", c.Size())
	}
	return nil
}

func (p *Policy) checkControls(network bitcoin.Network) error {
	listed := len(p.Allow) + len(p.Deny) + len(p.Exempt)
	for i, r := range p.Requesters {
		if err := p.checkLimits(network, i); err != nil {
			return err
		}
		listed += len(r.Limits.Allow)
	}
	if listed > MaxListed {
		return badKey("allow", "allow, deny, exempt and the requesters' own lists hold at most %d addresses together", MaxListed)
	}
	return cmp.Or(p.checkReview(p.ScreenDeposits), p.checkApprovers(), checkAddresses(network, "exempt", p.Exempt))
}

func (p *Policy) checkLimits(network bitcoin.Network, i int) error {
	r, key := p.Requesters[i], fmt.Sprintf("requester[%d]", i)
	differs := func(earlier Requester) bool { return earlier.Name == r.Name && !earlier.Limits.equal(r.Limits) }
	switch l := r.Limits; {
	case min(l.MaxAmount, l.VolumeLimit) < 0 || max(l.MaxAmount, l.VolumeLimit) > bitcoin.MaxAmount:
		return badKey(key, "its max_amount and volume_limit must be from 0 (no limit) to %d satoshis", int64(bitcoin.MaxAmount))
	case l.VolumeLimit > 0 && p.VolumeWindow == 0:
		return badKey("volume_window", `the volume_limit of %q needs one, such as "24h"`, r.Name)
	case slices.ContainsFunc(p.Requesters[:i], differs):
		return badKey(key, "limits belong to a name, so every key of %q must state the same ones", r.Name)
	}
	return checkAddresses(network, key, r.Limits.Allow)
}

func (c *Controls) checkReview(screens bool) error {
	unfit := func(d time.Duration) bool { return d < 0 || d > MaxReviewWait || d%time.Second != 0 }
	switch {
	case c.ReviewAbove < 0 || c.ReviewAbove > bitcoin.MaxAmount:
		return badKey("review_above", "must be from 0 (no review) to %d satoshis", int64(bitcoin.MaxAmount))
	case c.Approvals < 0 || c.Approvals > cmp.Or(len(c.Approvers), MaxSize):
		return badKey("approvals", "must be from 0 to the number of approvers")
	case unfit(c.Delay):
		return badKey("delay", "must be whole seconds, and at most %dh", MaxReviewWait/time.Hour)
	case unfit(c.Expiry):
		return badKey("expiry", "must be whole seconds, and at most %dh", MaxReviewWait/time.Hour)
	case c.Delay > 0 && c.Expiry > 0:
		return badKey("expiry", "with a delay, a pending request is paid when that is over, and never expires; give only one of them")
	case c.ReviewAbove > 0 && c.Approvals == 0 && c.Delay == 0:
		return badKey("review_above", `say what a larger request waits for, such as approvals = 2 or delay = "1h"`)
	case c.ReviewAbove == 0 && (c.Approvals > 0 || len(c.Approvers) > 0 && !screens || c.Delay+c.Expiry > 0):
		return badKey("review_above", "approvals, delay, expiry and [[approver]] need one; write 1 to review every request")
	}
	return nil
}

func (c *Controls) checkApprovers() error {
	if err := checkKeyTable("approver", MaxApprovers, c.Approvers, func(a Approver) (string, ed25519.PublicKey) { return a.Name, a.Key }); err != nil {
		return err
	}
	for i, a := range c.Approvers {
		if slices.ContainsFunc(c.Approvers[:i], func(earlier Approver) bool { return earlier.Name == a.Name }) {
			return badKey(fmt.Sprintf("approver[%d]", i), "the name %q is listed twice, which would give it two approvals", a.Name)
		}
	}
	return nil
}

// HasControls reports whether any of [Controls] is set, or a requester has [Limits].
func (p *Policy) HasControls() bool {
	return slices.ContainsFunc(p.appendControls(make([]byte, 0, 16)), func(b byte) bool { return b != 0 })
}

// appendControls appends only zeros if there are none.
func (p *Policy) appendControls(dst []byte) []byte {
	for _, n := range [...]uint64{uint64(p.ReviewAbove), uint64(p.Approvals), uint64(p.Delay), uint64(p.Expiry), uint64(len(p.Approvers))} {
		dst = codec.AppendUvarint(dst, n)
	}
	for _, a := range p.Approvers {
		dst = append(codec.AppendBytes(dst, a.Name), a.Key...)
	}
	dst = codec.AppendBool(appendAddresses(dst, p.Exempt), p.RetryIfShort)
	for _, r := range p.Requesters {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(r.Limits.MaxAmount)), uint64(r.Limits.VolumeLimit))
		dst = appendAddresses(dst, r.Limits.Allow)
	}
	return dst
}

// readControls follows the reading of the requesters. It reports whether the value is one that Append writes.
func (p *Policy) readControls(value []byte) bool {
	r := codec.NewReader(value)
	p.ReviewAbove, p.Approvals, p.Delay, p.Expiry = bitcoin.ReadAmount(r), r.Int(MaxApprovers), time.Duration(r.Uvarint()), time.Duration(r.Uvarint())
	for range r.Count(MaxApprovers, ed25519.PublicKeySize) {
		p.Approvers = append(p.Approvers, Approver{string(r.Bytes(MaxName)), slices.Clone(r.Take(ed25519.PublicKeySize))})
	}
	p.Exempt, p.RetryIfShort = readAddresses(r, MaxListed), r.Bool()
	room := MaxListed
	for i := range p.Requesters {
		p.Requesters[i].Limits = Limits{bitcoin.ReadAmount(r), bitcoin.ReadAmount(r), readAddresses(r, room)}
		room -= len(p.Requesters[i].Limits.Allow)
	}
	return r.Close() == nil && p.HasControls()
}

func appendAddresses(dst []byte, list []string) []byte {
	dst = codec.AppendInt(dst, len(list))
	for _, address := range list {
		dst = codec.AppendBytes(dst, address)
	}
	return dst
}
