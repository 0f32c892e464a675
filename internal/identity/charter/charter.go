// Package charter says who a group is and which rules it starts with.
//
// A [Charter] is public and never changes: signers talk only to peers whose [Charter.Fingerprint]
// equals their own. Its [Policy] is only the first one. Operators replace it, and pause or resume
// payouts, by signing an [Approval] that the group orders like a request.
//
// The charter also names the first [Committee]. Only a committee checks members' signatures, and a [Replacement]
// of one member makes the next. A chain of [Transition]s proves to anyone which is the latest.
//
// Start with [New] and [Charter.Quorum].
package charter

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"filippo.io/edwards25519"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

const (
	// MinSize is the smallest group in which two quorums share two signers.
	MinSize = 2
	// MaxSize is the most keys that Bitcoin's CHECKMULTISIG takes.
	MaxSize = 20
	// MaxName is the longest name of a member or a requester, in bytes.
	MaxName = 64
	// DefaultDepth is used when a charter gives no depth.
	DefaultDepth = 256
	// MaxPlanVersion bounds the number of a version of the plan.
	MaxPlanVersion = 1 << 16

	minDepth = 4 // a slot's anchor is at least three rounds above it
	maxDepth = 1 << 16
)

// Member is one operator's public card.
type Member struct {
	Name string
	// Identity signs blocks, TLS handshakes and approvals. An operator may use it in many groups.
	Identity ed25519.PublicKey
	// Wallet is the member's key in the treasury's multisig script.
	Wallet bitcoin.PublicKey
	Hints  // a founder has none
}

// Opening names the coins that the treasury held before the group was founded: those that the
// ledger lists up to Position, which must hash to Digest. The zero value imports none, and every
// coin then arrives as a deposit.
type Opening struct {
	Position uint64
	Digest   [32]byte
}

// Charter is a group's public constitution. It holds no network addresses, so hosts can move.
// Get one from [New] or [Load], and don't change it afterwards.
type Charter struct {
	Network bitcoin.Network
	// Threshold is how many signatures a transaction holds.
	Threshold int
	// Members are the founders, who are known everywhere else by their index here. Ask a [Committee] who holds a seat.
	Members []Member
	Policy  Policy
	Opening Opening
	Chain   Chain
	// Predecessor is the closed group whose ids this one begins with, if there is one.
	Predecessor Predecessor
	// Depth is how many rounds late a block may be and still be ordered.
	Depth uint64
	// PlanVersion is the version of the plan's rules for the group's first epoch. The charters of
	// release 0.1.0 name none, which means 1.
	PlanVersion int

	wallet      *bitcoin.Wallet
	address     string
	audience    string
	fingerprint [32]byte
	tagKey      [32]byte
	proofKey    [32]byte
}

// New checks c and returns a copy that is ready for use. A zero depth, plan version or fee bound
// gets its default.
func New(c Charter) (*Charter, error) {
	c.Members = slices.Clone(c.Members)
	c.Depth, c.PlanVersion = cmp.Or(c.Depth, DefaultDepth), cmp.Or(c.PlanVersion, 1)
	c.Policy.setDefaults()
	if err := c.check(); err != nil {
		return nil, err
	}
	keys := make([]bitcoin.PublicKey, len(c.Members))
	for i, m := range c.Members {
		keys[i] = m.Wallet
	}
	var err error
	if c.wallet, err = bitcoin.NewWallet(c.Network, c.Threshold, keys); err != nil {
		return nil, badKey("member", "%w", err)
	}
	if err := c.checkPredecessor(); err != nil {
		return nil, err
	}
	c.address = c.wallet.Address()
	c.fingerprint = sha256.Sum256(c.canonical())
	c.wallet = c.wallet.WithChainCode(c.ChainCode())
	c.tagKey = sha256.Sum256(append(codec.AppendBytes(nil, "quorate tag key 1"), c.canonical()...))
	c.proofKey = sha256.Sum256(append(codec.AppendBytes(nil, "quorate proof key 1"), c.canonical()...))
	c.audience = c.makeAudience()
	return &c, nil
}

// Assemble makes a charter from cards, and adds the requesters among them to policy. The order of
// the cards doesn't matter, so whoever has them can check the result by repeating it.
func Assemble(network bitcoin.Network, threshold, planVersion int, policy Policy, cards []Card) (*Charter, error) {
	c := Charter{Network: network, Threshold: threshold, PlanVersion: planVersion, Policy: policy}
	c.Policy.Requesters = slices.Clone(policy.Requesters)
	for _, card := range cards {
		if card.Consent != nil {
			return nil, NotAFounder(card.Member.Name)
		}
		if card.Member != nil {
			c.Members = append(c.Members, Member{Name: card.Member.Name, Identity: card.Member.Identity, Wallet: card.Member.Wallet})
			continue
		}
		name, listed := policy.Requester(card.Requester.Key)
		approver := slices.IndexFunc(policy.Approvers, func(a Approver) bool { return a.Key.Equal(card.Requester.Key) })
		if !listed && approver >= 0 {
			return nil, fmt.Errorf("the card of %s has the key of the approver %s, who could then withdraw: leave that card out, or list the key under [[requester]] too",
				card.Requester.Name, policy.Approvers[approver].Name)
		}
		if !listed || name != card.Requester.Name {
			c.Policy.Requesters = append(c.Policy.Requesters, *card.Requester)
		}
	}
	if len(c.Policy.Requesters) == 0 {
		return nil, errors.New("nobody could ask for a withdrawal: add a requester's card")
	}
	slices.SortFunc(c.Members, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(c.Policy.Requesters, func(a, b Requester) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), slices.Compare(a.Key, b.Key))
	})
	return New(c)
}

func (c *Charter) check() error {
	if network, err := bitcoin.ParseNetwork(string(c.Network)); err != nil || network != c.Network {
		return badKey("network", "%q is not mainnet, testnet, signet or regtest", c.Network)
	}
	switch n := c.Size(); {
	case n < MinSize || n > MaxSize:
		return badKey("member", "a group has %d to %d members, not %d", MinSize, MaxSize, n)
	case c.Threshold < 1 || c.Threshold > n:
		return badKey("threshold", "must be from 1 to the %d members, not %d", n, c.Threshold)
	case c.Depth < minDepth || c.Depth > maxDepth:
		return badKey("depth", "must be from %d to %d, not %d", minDepth, maxDepth, c.Depth)
	case c.PlanVersion < 1 || c.PlanVersion > MaxPlanVersion:
		return badKey("plan_version", "must be from 1 to %d, not %d", MaxPlanVersion, c.PlanVersion)
	case c.PlanVersion < firstBoundedPlan && c.Policy.FeeBound() != DefaultMaxFee:
		return badKey("policy.max_fee_percent", "needs a plan_version of %d or later", firstBoundedPlan)
	case c.PlanVersion < firstBoundedPlan && c.Policy.Level != Level{}:
		return badKey("policy.max_coins", "needs a plan_version of %d or later", firstBoundedPlan)
	case c.PlanVersion < firstBoundedPlan && c.Policy.Addresses != 0:
		return badKey("policy.addresses", "needs a plan_version of %d or later", firstBoundedPlan)
	case c.PlanVersion < firstBoundedPlan && c.Policy.ShareBacklog != 0:
		return badKey("policy.share_backlog", "needs a plan_version of %d or later", firstBoundedPlan)
	case c.PlanVersion < FirstScreeningPlan && c.Policy.ScreenDeposits:
		return badKey("policy.screen_deposits", "needs a plan_version of %d or later", FirstScreeningPlan)
	case c.Opening.Position != 0 && c.Opening.Digest == [32]byte{}:
		return badKey("opening", "a position needs a digest")
	}
	if err := checkMembers(c.Members); err != nil {
		return err
	}
	if bad, ok := errors.AsType[*keyError](c.checkPolicy(&c.Policy)); ok {
		return &keyError{"policy." + bad.key, bad.err}
	}
	return c.checkChain()
}

func checkMembers(members []Member) error {
	for i, m := range members {
		key := fmt.Sprintf("member[%d]", i)
		if err := cmp.Or(CheckName(m.Name), checkKey(m.Identity)); err != nil {
			return badKey(key, "%w", err)
		}
		// One operator in two seats would count twice toward every quorum.
		for _, earlier := range members[:i] {
			if earlier.Name == m.Name {
				return badKey(key, "two members are named %q", m.Name)
			}
			if earlier.Identity.Equal(m.Identity) || earlier.Wallet == m.Wallet {
				return badKey(key, "%q and %q share a key", earlier.Name, m.Name)
			}
		}
	}
	return nil
}

// canonical is what the fingerprint covers. Comments and layout of the file are not in it.
func (c *Charter) canonical() []byte {
	b := codec.AppendBytes(nil, "quorate charter 1")
	b = codec.AppendBytes(b, c.Network)
	b = codec.AppendInt(b, c.Threshold)
	b = codec.AppendInt(b, c.Size())
	for _, m := range c.Members {
		b = codec.AppendBytes(b, m.Name)
		b = append(b, m.Identity...)
		b = append(b, m.Wallet[:]...)
	}
	b = c.Policy.Append(b)
	b = binary.AppendUvarint(b, c.Opening.Position)
	b = append(b, c.Opening.Digest[:]...)
	b = binary.AppendUvarint(b, c.Depth)
	if c.PlanVersion > 1 {
		b = codec.AppendInt(b, c.PlanVersion)
	}
	if c.IsSuccessor() {
		b = c.Predecessor.append(b)
	}
	if c.OnBitcoin() {
		b = c.Chain.append(b)
	}
	return b
}

// Size returns the number of members.
func (c *Charter) Size() int { return len(c.Members) }

// Quorum returns how many signers must agree: the fewest that can sign a transaction and of which
// any two sets share two signers, so that one old disk among them can't split the group.
func (c *Charter) Quorum() int { return max(c.Threshold, (c.Size()+3)/2) }

// Liars returns how many signers may lie or run on an old disk without harming safety. Two quorums
// must share an honest signer, and the liars must be too few to sign by themselves.
func (c *Charter) Liars() int { return min(2*c.Quorum()-c.Size()-1, c.Threshold-1) }

// WeakQuorum returns the fewest signers that include an honest one.
func (c *Charter) WeakQuorum() int { return c.Liars() + 1 }

// Absentees returns how many signers may be down while payments go on.
func (c *Charter) Absentees() int { return c.Size() - c.Quorum() }

// Fingerprint returns the hash of everything that the charter says.
func (c *Charter) Fingerprint() [32]byte { return c.fingerprint }

// TagKey returns the key that keeps the tags of the group's payments from showing their ids. It takes the whole
// charter. The ledger and the signers show strangers the members' keys and the fingerprint, and must never show
// them the requesters' keys.
func (c *Charter) TagKey() [32]byte { return c.tagKey }

// Proof shows that whoever asks a question has the charter. Like [Charter.TagKey], it takes the whole of it.
func (c *Charter) Proof(question string) string {
	mac := hmac.New(sha256.New, c.proofKey[:])
	mac.Write([]byte(question))
	return fmt.Sprintf("%x", mac.Sum(nil))
}

// Wallet returns the founders' multisig wallet, whose script names the group. Signers use [Committee.Wallet].
func (c *Charter) Wallet() *bitcoin.Wallet { return c.wallet }

// Address returns the treasury's address.
func (c *Charter) Address() string { return c.address }

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckName says whether a member or requester may have this name. Names appear in file names,
// logs, metrics and exports, so they are plain ASCII.
func CheckName(name string) error {
	if len(name) > MaxName || !namePattern.MatchString(name) {
		return fmt.Errorf("name %q must be 1 to %d of A-Z a-z 0-9 . _ - and begin with a letter or digit", name, MaxName)
	}
	return nil
}

// checkKey refuses an Ed25519 key that nobody can sign for, or that anybody can.
func checkKey(key ed25519.PublicKey) error {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil || point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return fmt.Errorf("key %x is not a usable Ed25519 public key", []byte(key))
	}
	return nil
}
