package charter

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// Limits of a policy. Together they keep an approval under [MaxApprovalSize].
const (
	MaxRequesters   = 256
	MaxListed       = 1000 // addresses in Allow and Deny together
	MaxVolumeWindow = 366 * 24 * time.Hour
	FeeRateCeiling  = 100_000 // satoshis a vbyte
	// MaxShare requests fit in a standard transaction, whatever their addresses, beside the most inputs
	// that a template has, in the largest group.
	MaxShare     = 500
	MaxShareWait = time.Hour
	// MaxShareBacklog is under half of what signers let one requester have on its way to the ledger.
	MaxShareBacklog = 10_000

	maxAddressLength = 90 // BIP 173
)

// Fee bounds, in satoshis a vbyte, of a charter or policy file that gives none.
const (
	DefaultMinFeeRate = 1
	DefaultMaxFeeRate = 500
)

// Requester is a party that may ask for withdrawals. Request ids belong to the name, so a key can
// be replaced, or two keys can be listed under one name, without any id being paid again.
// A key keeps its first name for ever.
type Requester struct {
	Name   string
	Key    ed25519.PublicKey
	Limits Limits // the same for all keys of a name
}

// Policy is the rules that every signer applies to a request.
type Policy struct {
	Requesters []Requester
	Readers    []Reader
	// MaxAmount is the largest withdrawal. Zero means no limit.
	MaxAmount bitcoin.Amount
	// MinAmount is the smallest withdrawal. Dust is invalid whatever it says.
	MinAmount bitcoin.Amount
	// VolumeLimit is the most that leaves the treasury within any VolumeWindow, fees included. Zero
	// means no limit.
	VolumeLimit  bitcoin.Amount
	VolumeWindow time.Duration
	// Allow, unless empty, lists the only addresses that may be paid. Those in Deny never are.
	Allow, Deny []string
	// MinFeeRate and MaxFeeRate bound the fee rate, in satoshis a vbyte.
	MinFeeRate, MaxFeeRate bitcoin.Amount
	// MaxFee is the part of its amount that a request's fees may come to. Zero means [DefaultMaxFee], so
	// read it with [Policy.FeeBound].
	MaxFee BasisPoints
	// ExtraChildBudget is what [Policy.ChildBudget] has beyond the default. It may be negative.
	ExtraChildBudget bitcoin.Amount
	// ShareUpTo is the most requests that one transaction pays. With zero, each has its own.
	// Sharing saves most of the fees and the signing. It is off by default because payees then see each other's
	// payments, and wait together. Turn it on when fees or signing limit the group. See journal/shared-transactions.md.
	ShareUpTo int
	// ShareWait is how long requests wait for that many to gather.
	ShareWait time.Duration
	// ShareBacklog, unless zero, has requests share only while more than so many are admitted and not yet submitted.
	ShareBacklog int
	// Addresses is how many deposit addresses are watched: those with the indexes 1 to Addresses. It only grows.
	Addresses uint32
	// ScreenDeposits freezes each deposit from outside, until one of the Approvers releases it.
	ScreenDeposits bool
	Level
	Controls
}

func (p *Policy) setDefaults() {
	p.MinFeeRate = cmp.Or(p.MinFeeRate, DefaultMinFeeRate)
	p.MaxFeeRate = cmp.Or(p.MaxFeeRate, max(DefaultMaxFeeRate, p.MinFeeRate))
}

// Requester returns the name of the requester that holds key.
func (p *Policy) Requester(key ed25519.PublicKey) (name string, ok bool) {
	for _, r := range p.Requesters {
		if string(r.Key) == string(key) {
			return r.Name, true
		}
	}
	return "", false
}

// CheckNames says whether the policy lists a key under another name than the first of the earlier
// policies that has the key. The treasury ignores such a policy.
func (p *Policy) CheckNames(earlier ...*Policy) error {
	for i, r := range p.Requesters {
		for _, e := range earlier {
			name, listed := e.Requester(r.Key)
			if listed && name != r.Name {
				return badKey(fmt.Sprintf("requester[%d]", i),
					"this key belongs to %q for ever: as %q, its old requests would be paid again; keep the name, or use a new key", name, r.Name)
			}
			if listed {
				break
			}
		}
	}
	return nil
}

// CheckGrowth says whether the policy watches fewer addresses than the one in force. The treasury ignores
// such a policy: an address that was given out can be paid at any time.
func (p *Policy) CheckGrowth(inForce *Policy) error {
	if p.Addresses < inForce.Addresses {
		return badKey("addresses", "must be at least the %d in force, since the count only grows", inForce.Addresses)
	}
	return nil
}

// Check says what is wrong with the policy, naming the key of the policy file.
func (p *Policy) Check(network bitcoin.Network) error {
	switch {
	case p.MaxAmount < 0 || p.MaxAmount > bitcoin.MaxAmount:
		return badKey("max_amount", "must be from 0 (no limit) to %d satoshis", int64(bitcoin.MaxAmount))
	case p.MinAmount < 0 || p.MinAmount > cmp.Or(p.MaxAmount, bitcoin.MaxAmount):
		return badKey("min_amount", "must be from 0 to the largest withdrawal, which is %d satoshis", cmp.Or(p.MaxAmount, bitcoin.MaxAmount))
	case p.VolumeLimit < 0 || p.VolumeLimit > bitcoin.MaxAmount:
		return badKey("volume_limit", "must be from 0 (no limit) to %d satoshis", int64(bitcoin.MaxAmount))
	case p.VolumeWindow < 0 || p.VolumeWindow > MaxVolumeWindow || p.VolumeWindow%time.Second != 0:
		return badKey("volume_window", "must be whole seconds, and at most %dh", MaxVolumeWindow/time.Hour)
	case p.VolumeLimit > 0 && p.VolumeWindow == 0:
		return badKey("volume_window", `a volume_limit needs one, such as "24h"`)
	case p.MinFeeRate < 1 || p.MinFeeRate > p.MaxFeeRate:
		return badKey("min_fee_rate", "must be from 1 to max_fee_rate, which is %d", p.MaxFeeRate)
	case p.MaxFeeRate > FeeRateCeiling:
		return badKey("max_fee_rate", "must be at most %d satoshis a vbyte", FeeRateCeiling)
	case p.MaxFee < 0 || p.MaxFee > MaxFeeCeiling:
		return badKey("max_fee_percent", "must be from 0.01 to %d, with at most two decimals; without it, it is %d", MaxFeeCeiling/100, DefaultMaxFee/100)
	case p.ChildBudget() < 0 || p.ChildBudget() > bitcoin.MaxAmount:
		return badKey("child_fee_budget", "must be from 0 (no children) to %d satoshis", int64(bitcoin.MaxAmount))
	case p.ShareUpTo < 0 || p.ShareUpTo == 1 || p.ShareUpTo > MaxShare:
		return badKey("share_up_to", "must be 0 (a transaction for each request), or from 2 to %d", MaxShare)
	case p.ShareWait < 0 || p.ShareWait > MaxShareWait || p.ShareWait%time.Millisecond != 0:
		return badKey("share_wait", "must be whole milliseconds, and at most %dh", MaxShareWait/time.Hour)
	case p.ShareWait > 0 && p.ShareUpTo == 0:
		return badKey("share_up_to", "a share_wait needs one, such as 100")
	case p.ShareBacklog < 0 || p.ShareBacklog > MaxShareBacklog:
		return badKey("share_backlog", "must be from 0 (share at all times) to %d", MaxShareBacklog)
	case p.ShareBacklog > 0 && p.ShareUpTo == 0:
		return badKey("share_up_to", "a share_backlog needs one, such as 100")
	case p.ShareBacklog > 0 && p.ShareWait > 0:
		return badKey("share_wait", "must be 0 with a share_backlog, since a backlog fills transactions without waiting")
	case p.Addresses > MaxAddresses:
		return badKey("addresses", "must be from 0 to %d", MaxAddresses)
	case len(p.Allow)+len(p.Deny) > MaxListed:
		return badKey("allow", "allow and deny hold at most %d addresses together", MaxListed)
	}
	return cmp.Or(p.checkLevel(), p.checkRequesters(), p.checkReaders(),
		checkAddresses(network, "allow", p.Allow), checkAddresses(network, "deny", p.Deny), p.checkControls(network), p.checkScreening())
}

// checkKeyTable checks one of a policy's tables of named keys. No key may be in it twice.
func checkKeyTable[T any](table string, most int, rows []T, read func(T) (name string, key ed25519.PublicKey)) error {
	if len(rows) > most {
		return badKey(table, "at most %d", most)
	}
	listed := map[string]bool{}
	for i, row := range rows {
		name, key := read(row)
		err := cmp.Or(CheckName(name), checkKey(key))
		if err == nil && listed[string(key)] {
			err = fmt.Errorf("the key of %q is listed twice", name)
		}
		if err != nil {
			return badKey(fmt.Sprintf("%s[%d]", table, i), "%w", err)
		}
		listed[string(key)] = true
	}
	return nil
}

func (p *Policy) checkRequesters() error {
	return checkKeyTable("requester", MaxRequesters, p.Requesters, func(r Requester) (string, ed25519.PublicKey) { return r.Name, r.Key })
}

func checkAddresses(network bitcoin.Network, field string, addresses []string) error {
	for _, address := range addresses {
		if _, err := bitcoin.ParseAddress(network, address); err != nil {
			return badKey(field, "%q: %w", address, err)
		}
	}
	return nil
}

// Fields that came after the first release go in front of the rest, and only if they are set, so
// a policy without them keeps its bytes and its digest. Each is a tag and a value behind its length.
// No count of requesters can be a tag, and tags ascend.
const (
	tagMinAmount = MaxRequesters + 1 + iota
	tagShare
	tagMaxFee
	tagAddresses
	tagChildBudget
	tagControls
	tagLevel
	tagReaders
	tagScreening
	lastTag = tagScreening
)

// Append appends the policy's binary form, which fingerprints and approvals cover.
func (p *Policy) Append(dst []byte) []byte {
	if p.MinAmount != 0 {
		dst = codec.AppendBytes(codec.AppendInt(dst, tagMinAmount), binary.AppendUvarint(nil, uint64(p.MinAmount)))
	}
	if p.ShareUpTo != 0 {
		value := binary.AppendUvarint(codec.AppendInt(nil, p.ShareUpTo), uint64(p.ShareWait))
		if p.ShareBacklog != 0 {
			value = codec.AppendInt(value, p.ShareBacklog)
		}
		dst = codec.AppendBytes(codec.AppendInt(dst, tagShare), value)
	}
	if p.FeeBound() != DefaultMaxFee {
		dst = codec.AppendBytes(codec.AppendInt(dst, tagMaxFee), binary.AppendUvarint(nil, uint64(p.MaxFee)))
	}
	if p.Addresses != 0 {
		dst = codec.AppendBytes(codec.AppendInt(dst, tagAddresses), binary.AppendUvarint(nil, uint64(p.Addresses)))
	}
	if p.ExtraChildBudget != 0 {
		dst = codec.AppendBytes(codec.AppendInt(dst, tagChildBudget), binary.AppendUvarint(nil, uint64(p.ChildBudget())))
	}
	if p.HasControls() {
		dst = codec.AppendBytes(codec.AppendInt(dst, tagControls), p.appendControls(nil))
	}
	if p.Level != (Level{}) {
		dst = codec.AppendBytes(codec.AppendInt(dst, tagLevel), appendLevel(nil, p.Level))
	}
	if len(p.Readers) > 0 {
		dst = codec.AppendBytes(codec.AppendInt(dst, tagReaders), p.appendReaders(nil))
	}
	if p.ScreenDeposits {
		dst = codec.AppendBytes(codec.AppendInt(dst, tagScreening), "")
	}
	dst = codec.AppendInt(dst, len(p.Requesters))
	for _, r := range p.Requesters {
		dst = append(codec.AppendBytes(dst, r.Name), r.Key...)
	}
	for _, amount := range []bitcoin.Amount{p.MaxAmount, p.VolumeLimit, p.MinFeeRate, p.MaxFeeRate} {
		dst = binary.AppendUvarint(dst, uint64(amount))
	}
	dst = binary.AppendUvarint(dst, uint64(p.VolumeWindow))
	return appendAddresses(appendAddresses(dst, p.Allow), p.Deny)
}

// ReadPolicy reads what Append wrote. It only bounds sizes: [Policy.Check] judges the content.
func ReadPolicy(r *codec.Reader) *Policy {
	p := new(Policy)
	var controls []byte
	next := r.Int(lastTag)
	for last := MaxRequesters; next > MaxRequesters; last, next = next, r.Int(lastTag) {
		if next == tagControls && next > last { // it has the requesters' limits, so it is read after them
			controls = append([]byte{}, r.Bytes(MaxApprovalSize)...)
			continue
		}
		value := codec.NewReader(r.Bytes(MaxApprovalSize))
		set := p.readTagged(next, value)
		if next <= last || !set || value.Close() != nil {
			r.Fail("bad field %d of a policy", next)
		}
	}
	for len(p.Requesters) < next && r.Err() == nil {
		name := string(r.Bytes(MaxName))
		key := make(ed25519.PublicKey, ed25519.PublicKeySize)
		r.Fill(key)
		p.Requesters = append(p.Requesters, Requester{Name: name, Key: key})
	}
	for _, amount := range []*bitcoin.Amount{&p.MaxAmount, &p.VolumeLimit, &p.MinFeeRate, &p.MaxFeeRate} {
		*amount = bitcoin.Amount(r.Uvarint())
	}
	p.VolumeWindow = time.Duration(r.Uvarint())
	p.Allow = readAddresses(r, MaxListed)
	p.Deny = readAddresses(r, MaxListed-len(p.Allow))
	if controls != nil && !p.readControls(controls) {
		r.Fail("bad field %d of a policy", tagControls)
	}
	return p
}

// readTagged reads the value behind a tag, and reports whether it is one that Append writes.
func (p *Policy) readTagged(tag int, value *codec.Reader) bool {
	switch tag {
	case tagMinAmount:
		p.MinAmount = bitcoin.ReadAmount(value)
		return p.MinAmount != 0
	case tagScreening:
		p.ScreenDeposits = true
		return true
	case tagReaders:
		return p.readReaders(value)
	case tagAddresses:
		p.Addresses = uint32(value.Int(MaxAddresses))
		return p.Addresses != 0
	case tagLevel:
		p.Level = readLevel(value)
		return p.Level != Level{}
	case tagChildBudget:
		p.SetChildBudget(bitcoin.ReadAmount(value))
		return p.ExtraChildBudget != 0
	case tagMaxFee:
		p.MaxFee = BasisPoints(value.Int(int(MaxFeeCeiling)))
		return p.FeeBound() != DefaultMaxFee
	}
	p.ShareUpTo, p.ShareWait = value.Int(MaxShare), time.Duration(value.Uvarint())
	if value.Len() > 0 {
		if p.ShareBacklog = value.Int(MaxShareBacklog); p.ShareBacklog == 0 {
			return false
		}
	}
	return p.ShareUpTo != 0
}

func readAddresses(r *codec.Reader, limit int) []string {
	var list []string
	for range r.Count(limit, 1) {
		list = append(list, string(r.Bytes(maxAddressLength)))
	}
	return list
}
