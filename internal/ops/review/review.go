// Package review helps an operator to see what an approval would do, before signing it.
//
// An operator signs nothing on the signers' word alone. A pending change is rebuilt and hashed
// again, and [Rules.Find] returns only the one whose digest the operator was given by the others.
package review

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// DecodePolicy turns a signer's account of a policy back into one, and checks it.
func DecodePolicy(network bitcoin.Network, told client.Policy) (*charter.Policy, error) {
	p := &charter.Policy{
		MaxAmount: bitcoin.Amount(told.MaxAmount), MinAmount: bitcoin.Amount(told.MinAmount), VolumeLimit: bitcoin.Amount(told.VolumeLimit),
		VolumeWindow: time.Duration(told.VolumeWindowMS) * time.Millisecond, Allow: told.Allow, Deny: told.Deny,
		MinFeeRate: bitcoin.Amount(told.MinFeeRate), MaxFeeRate: bitcoin.Amount(told.MaxFeeRate),
		ShareBacklog: told.ShareBacklog,
		ShareUpTo:    told.ShareUpTo, ShareWait: time.Duration(told.ShareWaitMS) * time.Millisecond, Addresses: told.Addresses,
		ScreenDeposits: told.ScreenDeposits,
	}
	if told.MaxFeePercent != 0 {
		p.MaxFee = charter.MaxFeeOf(told.MaxFeePercent)
	}
	p.Level = charter.Level{MaxCoins: told.MaxCoins, MergeFeeRate: bitcoin.Amount(told.MergeFeeRate)}
	if told.ChildFeeBudget != nil {
		p.SetChildBudget(bitcoin.Amount(*told.ChildFeeBudget))
	}
	for _, r := range told.Requesters {
		key, err := hex.DecodeString(r.Key)
		if err != nil {
			return nil, fmt.Errorf("the signer sent a bad key for %q: %w", r.Name, err)
		}
		p.Requesters = append(p.Requesters, charter.Requester{Name: r.Name, Key: key, Limits: decodeLimits(r)})
	}
	for _, r := range told.Readers {
		key, _ := hex.DecodeString(r.Key) // the policy's check refuses a short one
		p.Readers = append(p.Readers, charter.Reader{Name: r.Name, Key: key})
	}
	p.Controls = decodeControls(told)
	if err := p.Check(network); err != nil {
		return nil, fmt.Errorf("the signer sent a bad policy: %w", err)
	}
	return p, nil
}

// DecodeMoveBudget turns a signer's account of a budget back into one.
func DecodeMoveBudget(told wire.MoveBudget) charter.MoveBudget {
	if told == (wire.MoveBudget{}) {
		return charter.MoveBudget{}
	}
	return charter.MoveBudget{FeeRate: bitcoin.Amount(told.FeeRate), Share: charter.BasisPointsOf(told.Percent), Daily: bitcoin.Amount(told.Daily)}
}

// Pending is a change that waits for more approvals.
type Pending struct {
	charter.Change
	ApprovedBy []string
	// Signers tell only the numbers and the digest of a creation. Its voters bring the policies.
	Creating *wire.Created
	digest   string
}

// Name returns the change's [Digest].
func (p Pending) Name() string {
	if p.Creating != nil {
		return p.digest
	}
	return Digest(p.Change)
}

// Rules is the rules in force, and the changes that wait.
type Rules struct {
	Version   uint64
	Paused    bool
	Closed    bool
	Retired   bool // it is closed, and its group is not
	Successor string
	Circular  bool
	Policy    *charter.Policy // nil in the group's own rules
	Pending   []Pending

	GroupPaused        bool
	Treasuries         uint32 // with Created, only in the group's own rules
	Created            []wire.Created
	Amendable, Closing bool
	Replaces           *charter.Replacement // while it is Closing
	Moves              charter.MoveBudget

	// Committee is the latest that the reader knows. [Decode] leaves it to the caller.
	Committee *charter.Committee
}

// Decode checks a signer's account of the rules. It trusts none of the digests that the signer gives.
func Decode(network bitcoin.Network, told client.Rules) (s Rules, err error) {
	s = Rules{
		Version: told.Version, Paused: told.Paused, Closed: told.Closed, Successor: told.Successor, Circular: told.Circular,
		Retired:     told.Closed && told.OneOfSeveral && !told.GroupClosed,
		GroupPaused: told.GroupPaused, Treasuries: told.Treasuries, Created: told.Created,
		Amendable: told.Amendable, Closing: told.Closing, Moves: DecodeMoveBudget(told.Moves),
	}
	if s.Replaces, err = decodeReplacement(told.Replaces); err != nil {
		return Rules{}, err
	}
	if told.Treasuries == 0 {
		if s.Policy, err = DecodePolicy(network, told.Policy); err != nil {
			return Rules{}, err
		}
	}
	for _, waiting := range slices.Concat(told.Pending, told.PendingDecisions, told.PendingAmendments, told.PendingReturns) {
		p, err := DecodeChange(network, told.Version, waiting)
		if err != nil {
			return Rules{}, err
		}
		s.Pending = append(s.Pending, p)
	}
	return s, nil
}

// DecodeChange checks a signer's account of a change to a version of the rules.
func DecodeChange(network bitcoin.Network, version uint64, waiting wire.PendingChange) (_ Pending, err error) {
	change := charter.Change{Treasury: waiting.Treasury, Version: version}
	var creating *wire.Created
	switch {
	case waiting.Action == charter.Create.String() && waiting.Creates != nil:
		change.Action, creating = charter.Create, waiting.Creates
	case waiting.Action == charter.Retire.String():
		change.Action, change.Successor = charter.Retire, waiting.Successor
	case waiting.Action == charter.Pause.String():
		change.Action = charter.Pause
	case waiting.Action == charter.Resume.String():
		change.Action = charter.Resume
	case waiting.Action == charter.Amend.String():
		change.Action = charter.Amend
		if change.Replaces, err = decodeReplacement(waiting.Replaces); err != nil {
			return Pending{}, err
		}
	case waiting.Action == charter.Repeal.String():
		change.Action = charter.Repeal
	case waiting.Binary != nil:
		r := codec.NewReader(waiting.Binary)
		told := charter.ReadChange(r)
		if r.Close() != nil || !told.Action.OfOldWallets() {
			return Pending{}, errors.New("the signer sent a bad vote on old wallets")
		}
		change.Action, change.Moves = told.Action, told.Moves
	case waiting.Action == charter.SendBack.String():
		coin, bad := request.ParseCoin("coin", waiting.Returns.Coin)
		if _, err := bitcoin.ParseAddress(network, waiting.Returns.To); bad != nil || err != nil {
			return Pending{}, errors.New("the signer sent a bad return")
		}
		change.Action, change.Returns = charter.SendBack, charter.Return{Coin: coin, To: waiting.Returns.To}
	case waiting.Action == charter.Close.String():
		change.Action = charter.Close
	case waiting.Action == charter.Sweep.String():
		change.Action, change.Successor, change.Heir = charter.Sweep, waiting.Successor, charter.Heir(waiting.Heir)
	case waiting.Action == charter.Cancel.String() && waiting.Cancels != nil:
		change.Action, change.Cancels = charter.Cancel, (*charter.Selection)(waiting.Cancels)
	case waiting.Action == charter.Assign.String():
		r := codec.NewReader(waiting.Assigns)
		change.Action, change.Assigns = charter.Assign, charter.ReadChange(r).Assigns
		if r.Close() != nil || change.Assigns == nil {
			return Pending{}, errors.New("the signer sent bad assignments")
		}
	case waiting.Action == charter.SetPolicy.String() && waiting.Policy != nil:
		change.Action = charter.SetPolicy
		change.Releases = charter.Sum{Requests: waiting.Releases.Requests, Amount: bitcoin.Amount(waiting.Releases.Amount)}
		if change.Policy, err = DecodePolicy(network, *waiting.Policy); err != nil {
			return Pending{}, err
		}
		change = withMarks(change, waiting.Digest)
	default:
		return Pending{}, fmt.Errorf("the signer sent a change that this release doesn't know: %q", waiting.Action)
	}
	return Pending{change, waiting.ApprovedBy, creating, waiting.Digest}, nil
}

// withMarks gives a policy's change the marks that only its digest shows. An operator approves by a digest from elsewhere.
func withMarks(change charter.Change, digest string) charter.Change {
	for marks := 1; marks < 4; marks++ {
		marked := change
		marked.Informed, marked.EndsScreening = marks&1 != 0, marks&2 != 0
		if Digest(marked) == digest {
			return marked
		}
	}
	return change
}

func decodeReplacement(told []byte) (*charter.Replacement, error) {
	if len(told) == 0 {
		return nil, nil
	}
	r := codec.NewReader(told)
	p := charter.ReadReplacement(r)
	unprintable := func(c charter.SeatCard) bool {
		return charter.CheckName(c.Member.Name) != nil || strings.ContainsFunc(c.Member.Peer+c.Member.API, unicode.IsControl)
	}
	if r.Close() != nil || slices.ContainsFunc(p.Cards(), unprintable) {
		return nil, errors.New("the signer sent a bad replacement of a member")
	}
	return p, nil
}

// amends is [Rules.Satisfies] for a replacement. A rival may have taken effect at the same version.
func (s Rules) amends(change charter.Change) bool {
	p := change.Replaces
	if s.Replaces != nil {
		return bytes.Equal(s.Replaces.Append(nil), p.Append(nil))
	}
	return s.Committee.CameBy(p)
}

// OnlyInHistory reports whether a change is a repeal, or an amendment that keeps every key. The rules look alike after
// an era that has ended and after one whose end was called off, so they can't show what became of those.
func OnlyInHistory(change charter.Change) bool {
	return change.Action == charter.Repeal || change.Action == charter.Amend && change.Replaces == nil
}

// Stands is [Rules.Satisfies] for a change that shows [OnlyInHistory]. It takes the group's changes since that one's version.
func Stands(change charter.Change, since []client.Amendment) (stands bool) {
	for _, m := range since {
		switch {
		case m.Voided:
		case m.Change.Action == charter.Repeal.String():
			return change.Action == charter.Repeal
		case m.Change.Digest == Digest(change):
			stands = true
		case m.Change.Action == charter.Amend.String(): // so the era that was closing has ended
			return stands
		}
	}
	return stands
}

// Digest returns the text by which operators name a change to each other.
func Digest(change charter.Change) string { return fmt.Sprintf("%x", change.Digest()) }

// Find returns the pending change with this digest.
func (s Rules) Find(digest string) (Pending, bool) {
	for _, p := range s.Pending {
		if strings.EqualFold(p.Name(), digest) {
			return p, true
		}
	}
	return Pending{}, false
}

// Satisfies reports whether the rules already are as change would leave them.
func (s Rules) Satisfies(change charter.Change) bool {
	switch change.Action {
	case charter.SetPolicy:
		return len(Diff(s.Policy, change.Policy)) == 0
	case charter.Cancel, charter.Assign, charter.SendBack, charter.Repeal: // they leave no trace in the rules
		return false
	case charter.Amend:
		return change.Replaces != nil && s.amends(change)
	case charter.Move:
		return s.Moves == change.Moves
	case charter.Close:
		return s.Closed
	case charter.Create:
		return slices.Contains(s.Created, summarize(change.Creates))
	case charter.Sweep, charter.Retire:
		frees := change.Action == charter.Retire && s.Circular && s.Version == change.Version
		return s.Successor == change.Successor && !frees
	default:
		return s.Paused == (change.Action == charter.Pause)
	}
}

// Describe returns a policy as one line for each fact.
func Describe(p *charter.Policy) []string {
	lines := []string{"no largest withdrawal", "no volume limit", fmt.Sprintf("fee rate from %d to %d satoshis a vbyte", p.MinFeeRate, p.MaxFeeRate)}
	if p.MaxAmount > 0 {
		lines[0] = fmt.Sprintf("largest withdrawal %d satoshis", p.MaxAmount)
	}
	if p.VolumeLimit > 0 {
		lines[1] = fmt.Sprintf("volume limit %d satoshis in %v", p.VolumeLimit, p.VolumeWindow)
	}
	lines = append(lines, fmt.Sprintf("a request's fees up to %v of its amount, or those of a payment with four inputs", p.FeeBound()))
	if p.MinAmount > 0 {
		lines = append(lines, fmt.Sprintf("smallest withdrawal %d satoshis", p.MinAmount))
	}
	if p.Addresses > 0 {
		lines = append(lines, fmt.Sprintf("%d deposit addresses are watched", p.Addresses))
	}
	if p.MaxCoins > 0 {
		lines = append(lines, fmt.Sprintf("over %d coins the smallest are merged, at up to %d satoshis a vbyte", p.MaxCoins, p.MergeFeeRate))
	}
	if p.ExtraChildBudget != 0 {
		lines = append(lines, fmt.Sprintf("speeding up stuck payments costs at most %d satoshis in %d blocks", p.ChildBudget(), charter.ChildWindow))
	}
	if p.ShareBacklog > 0 {
		lines = append(lines, fmt.Sprintf("up to %d requests share a transaction while over %d are not yet submitted", p.ShareUpTo, p.ShareBacklog))
	} else if p.ShareUpTo > 0 {
		lines = append(lines, fmt.Sprintf("up to %d requests share a transaction, and wait up to %v for it to fill", p.ShareUpTo, p.ShareWait))
	}
	for _, r := range p.Requesters {
		lines = append(lines, fmt.Sprintf("requester %s %x", r.Name, []byte(r.Key)))
	}
	for _, r := range p.Readers {
		lines = append(lines, fmt.Sprintf("reader %s %x", r.Name, []byte(r.Key)))
	}
	// Said outright, because removing the last allowed address allows them all.
	if len(p.Allow) == 0 {
		lines = append(lines, "allow every address that is not denied")
	}
	for _, address := range p.Allow {
		lines = append(lines, "allow "+address)
	}
	for _, address := range p.Deny {
		lines = append(lines, "deny "+address)
	}
	return append(lines, describeControls(p)...)
}

// Diff returns the facts that a new policy removes, marked -, and then those that it adds, marked +.
func Diff(from, to *charter.Policy) []string {
	before, after := Describe(from), Describe(to)
	return append(missing("- ", before, after), missing("+ ", after, before)...)
}

func missing(mark string, lines, from []string) (out []string) {
	for _, line := range lines {
		if !slices.Contains(from, line) {
			out = append(out, mark+line)
		}
	}
	return out
}
