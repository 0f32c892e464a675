package charter

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/requestid"
)

// Action is what a change does.
type Action uint8

// The actions. Their values are stored and signed.
const (
	SetPolicy Action = iota + 1
	Pause
	Resume
	Close  // admit no more requests, for good
	Sweep  // send a closed group's funds to its successor
	Cancel // end held requests as refused

	// setPolicyReleasing begins the binary form of a SetPolicy whose Releases is not zero.
	setPolicyReleasing

	Assign // say what the payments were for that a salvage handed over with no id
	Create // add treasuries to the group
	Retire // close a treasury, and send its funds to an address

	// ofTreasury begins the binary form of a change whose Treasury is not zero.
	ofTreasury

	// No binary form begins with these: see amend.go.
	Amend  // end the group's era, and perhaps replace a member
	Repeal // call off an Amend, while the era is still closing

	SendBack // return a frozen deposit; it is always sealed: see screening.go

	// This travels in an amendment's envelope.
	Move // set the budget for bringing old wallets' coins into the present one
)

func (a Action) String() string {
	switch a {
	case SetPolicy:
		return "set-policy"
	case Pause:
		return "pause"
	case Resume:
		return "resume"
	case Close:
		return "close"
	case Sweep:
		return "sweep"
	case Cancel:
		return "cancel"
	case Assign:
		return "assign"
	case Create:
		return "create"
	case Retire:
		return "retire"
	case Amend:
		return "amend"
	case Repeal:
		return "repeal"
	case SendBack:
		return "return"
	case Move:
		return "move"
	}
	return fmt.Sprintf("action %d", uint8(a))
}

// Needs returns how many members must approve an action. Stopping payouts takes only enough to
// include one honest operator. Anything that lets money move, or can't be undone, takes a quorum.
func (c *Charter) Needs(a Action) int {
	if a == Pause {
		return c.WeakQuorum()
	}
	return c.Quorum()
}

// Change is one step in the history of a treasury's rules. The fields that its action doesn't use are zero.
type Change struct {
	Action Action
	// Treasury is the number of the treasury that it changes, or [Group].
	Treasury uint32
	// Version is the version of that one's rules that the change applies to. Every change that takes
	// effect raises it, which is why an old approval can't be replayed.
	Version uint64
	// Policy is the whole new policy of SetPolicy.
	Policy *Policy
	// Releases is the held requests that SetPolicy lets be paid. If there are more, it takes no effect.
	Releases Sum
	// Informed says that SetPolicy's voters were shown the settings that it removes. Plan 6 demands that of a
	// policy which [Policy.LooksOlderThan] the one in force. No program before that plan sets it.
	Informed bool
	// Successor is the address that Sweep or Retire sends the funds to.
	Successor string
	// Heir gives the successor's further addresses, in a Sweep of the whole group.
	Heir Heir
	// Cancels is the requests that Cancel ends.
	Cancels *Selection
	// Assigns is the payments that Assign settles.
	Assigns *Assignments
	// Creates is the treasuries that Create adds.
	Creates *Creation
	// Replaces is the keys that Amend changes, or nil if all stay.
	Replaces *Replacement
	// Returns is the coin that SendBack spends, and where it goes.
	Returns Return
	// Moves is the budget that Move sets.
	Moves MoveBudget
	// EndsScreening is like Informed, for a SetPolicy that removes [Policy.ScreenDeposits].
	EndsScreening bool
}

// informedBit stores Informed in the count of Releases. A kind of its own would make a block valid at some signers
// and not at others, during an upgrade.
const informedBit = 1 << 62

// StoredReleases returns Releases as the binary form has it, and so as plan 5 reads it.
func (c Change) StoredReleases() Sum {
	if c.Informed {
		c.Releases.Requests |= informedBit
	}
	return c.Releases
}

func (c Change) sweepsGroup() bool { return c.Action == Sweep && c.Treasury == Group }

// Sum counts requests and their amounts.
type Sum struct {
	Requests uint64
	Amount   bitcoin.Amount
}

// Covers reports whether s has at least the requests and the amount of other.
func (s Sum) Covers(other Sum) bool { return s.Requests >= other.Requests && s.Amount >= other.Amount }

// Digest identifies the change. Approvals count together when their digests are equal.
func (c Change) Digest() [32]byte {
	return sha256.Sum256(c.Append(codec.AppendBytes(nil, "quorate change 1")))
}

// Append appends the change's binary form: its treasury, kind and version, and the fields of that kind.
func (c Change) Append(dst []byte) []byte { return c.Envelope().appendBare(dst) }

func (c Change) appendBare(dst []byte) []byte {
	if c.Treasury != 0 {
		dst = binary.AppendUvarint(append(dst, byte(ofTreasury)), uint64(c.Treasury))
	}
	kind, releases := c.Action, c.StoredReleases()
	if kind == SetPolicy && releases != (Sum{}) {
		kind = setPolicyReleasing
	}
	dst = binary.AppendUvarint(append(dst, byte(kind)), c.Version)
	switch kind {
	case SetPolicy:
		return c.Policy.Append(dst)
	case setPolicyReleasing:
		return binary.AppendUvarint(binary.AppendUvarint(c.Policy.Append(dst), releases.Requests), uint64(releases.Amount))
	case Create:
		return c.Creates.append(dst)
	case Sweep, Retire:
		if dst = codec.AppendBytes(dst, c.Successor); c.sweepsGroup() {
			return codec.AppendBytes(dst, c.Heir)
		}
	case Cancel:
		return c.Cancels.append(dst)
	case Assign:
		return c.Assigns.append(dst)
	case SendBack:
		return c.Returns.append(dst)
	}
	return dst
}

// ReadChange reads what Append wrote. It only bounds sizes: [Charter.CheckChange] judges the content.
func ReadChange(r *codec.Reader) Change {
	c := readBare(r)
	if c.Sealed() {
		r.Fail("a bare %v that has to do with screening", c.Action)
	}
	return c.opened()
}

func readBare(r *codec.Reader) Change {
	c := Change{Action: Action(r.Byte())}
	if c.Action == ofTreasury {
		n := r.Uvarint()
		if n == 0 || n > uint64(Group) {
			r.Fail("a change of treasury %d", n)
		}
		c.Treasury, c.Action = uint32(n), Action(r.Byte())
	}
	c.Version = r.Uvarint()
	switch c.Action {
	case Pause, Resume, Close:
	case SetPolicy:
		c.Policy = ReadPolicy(r)
	case setPolicyReleasing:
		c.Action, c.Policy, c.Releases = SetPolicy, ReadPolicy(r), Sum{r.Uvarint(), bitcoin.ReadSum(r)}
		if c.Releases == (Sum{}) {
			r.Fail("a release of nothing")
		}
		c.Informed, c.Releases.Requests = c.Releases.Requests&informedBit != 0, c.Releases.Requests&^informedBit
	case Create:
		c.Creates = readCreation(r)
	case Sweep, Retire:
		if c.Successor = string(r.Bytes(maxAddressLength)); c.sweepsGroup() {
			c.Heir = Heir(r.Bytes(maxHeir))
		}
	case Cancel:
		c.Cancels = readSelection(r)
	case Assign:
		c.Assigns = readAssignments(r)
	case SendBack:
		c.Returns = readReturn(r)
	default:
		r.Fail("unknown %v", c.Action)
	}
	return c
}

// CheckChange says what is wrong with a change, whatever the rules in force.
func (c *Charter) CheckChange(ch Change) error {
	bare := Change{Action: ch.Action, Treasury: ch.Treasury, Version: ch.Version}
	var err error
	switch {
	case ch.Action == Pause, ch.Action == Resume, ch.Action == Close, ch.Action == Repeal:
	case ch.Action == Amend:
		bare.Replaces = ch.Replaces
	case ch.Action == Move:
		bare.Moves, err = ch.Moves, ch.Moves.Check()
	case ch.Action == SetPolicy && ch.Policy != nil:
		bare.Policy, bare.Releases, bare.Informed, err = ch.Policy, ch.Releases, ch.Informed, c.checkPolicy(ch.Policy)
		bare.EndsScreening = ch.EndsScreening && !ch.Policy.ScreenDeposits
	case ch.Action == SendBack:
		bare.Returns, err = ch.Returns, checkAddresses(c.Network, "to", []string{ch.Returns.To})
	case ch.Action == Create && ch.Creates != nil:
		bare.Creates, err = ch.Creates, c.checkCreation(ch.Creates)
	case ch.sweepsGroup():
		bare.Successor, bare.Heir, err = ch.Successor, ch.Heir, c.checkHeir(ch.Heir, ch.Successor)
	case ch.Action == Sweep, ch.Action == Retire:
		bare.Successor, err = ch.Successor, checkAddresses(c.Network, "successor", []string{ch.Successor})
	case ch.Action == Cancel && ch.Cancels != nil:
		bare.Cancels, err = ch.Cancels, ch.Cancels.check()
	case ch.Action == Assign && ch.Assigns != nil:
		bare.Assigns, err = ch.Assigns, ch.Assigns.check(c.Predecessor)
	default:
		return fmt.Errorf("%v is unknown, or lacks its content", ch.Action)
	}
	if bare != ch {
		return fmt.Errorf("%v has a field of another action", ch.Action)
	}
	return cmp.Or(ch.checkScope(), err, ch.checkSealedSize(), ch.checkEnvelope())
}

// MaxSelected is the most ids in a [Selection]. It keeps an approval under [MaxApprovalSize].
const MaxSelected = 1000

// Selection names requests: everyone's, one requester's, or those of its ids.
type Selection struct {
	Requester string
	IDs       []string // ascending, so that the same ids give the same digest
}

func (s *Selection) check() error {
	if s.Requester == "" && len(s.IDs) == 0 {
		return nil
	}
	if err := CheckName(s.Requester); err != nil {
		return fmt.Errorf("the requester: %w", err)
	}
	if len(s.IDs) > MaxSelected {
		return fmt.Errorf("a change names at most %d ids", MaxSelected)
	}
	for i, id := range s.IDs {
		if bad := requestid.Check(id); bad != nil {
			return fmt.Errorf("%.40q: %w", id, bad)
		}
		if i > 0 && id <= s.IDs[i-1] {
			return errors.New("the ids must ascend")
		}
	}
	return nil
}

func (s *Selection) append(dst []byte) []byte {
	dst = codec.AppendInt(codec.AppendBytes(dst, s.Requester), len(s.IDs))
	for _, id := range s.IDs {
		dst = codec.AppendBytes(dst, id)
	}
	return dst
}

func readSelection(r *codec.Reader) *Selection {
	s := &Selection{Requester: string(r.Bytes(MaxName))}
	for range r.Count(MaxSelected, 1) {
		s.IDs = append(s.IDs, string(r.Bytes(requestid.Max)))
	}
	return s
}

// Has reports whether the selection takes in a request.
func (s *Selection) Has(requester, id string) bool {
	_, named := slices.BinarySearch(s.IDs, id)
	return (s.Requester == "" || s.Requester == requester) && (len(s.IDs) == 0 || named)
}
