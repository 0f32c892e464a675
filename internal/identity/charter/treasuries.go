package charter

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"quorate/internal/base/codec"
)

const (
	// Group stands for the whole group in [Change.Treasury]. It has a version of the rules of its own.
	Group uint32 = math.MaxUint32
	// MaxTreasuries is how many treasuries a group can ever have, counting the charter's and the retired ones.
	MaxTreasuries = 1 << 20
	// MaxCreated is how many treasuries one change creates at most.
	MaxCreated = 1000
	// MaxAddresses is the most deposit addresses of one treasury.
	MaxAddresses = 100_000_000
	// MaxSizeWithAddresses is the largest group that can have any address but the charter's. The key that
	// tells its addresses apart takes a member's place in the script.
	MaxSizeWithAddresses = MaxSize - 1

	// maxCreationSize leaves room for the rest of an approval.
	maxCreationSize = MaxApprovalSize - 256
)

// Creation is the content of a [Create]: the policies of treasuries First, First+1 and so on.
type Creation struct {
	// First must be the group's next number, so voters know which numbers they give out.
	First uint32
	// Policies holds each policy once, in the order of first use.
	Policies []*Policy
	// Uses has, for each new treasury, an index into Policies.
	Uses []int
}

// Created is what a group remembers of a [Creation].
type Created struct {
	First, Count uint32
	Digest       [32]byte
}

// NewCreation returns the creation of a treasury for each policy.
func NewCreation(first uint32, policies []*Policy) *Creation {
	c, places := &Creation{First: first}, map[string]int{}
	for _, p := range policies {
		form := string(p.Append(nil))
		if _, seen := places[form]; !seen {
			places[form], c.Policies = len(c.Policies), append(c.Policies, p)
		}
		c.Uses = append(c.Uses, places[form])
	}
	return c
}

// Len returns how many treasuries it creates.
func (c *Creation) Len() int { return len(c.Uses) }

// Policy returns the policy of treasury First+i.
func (c *Creation) Policy(i int) *Policy { return c.Policies[c.Uses[i]] }

// Digest identifies the list of policies, whatever numbers they get. It shows a command that is run again
// that its treasuries exist.
func (c *Creation) Digest() [32]byte {
	return sha256.Sum256(c.appendPolicies(codec.AppendBytes(nil, "quorate creation 1")))
}

// Created returns what to remember of c.
func (c *Creation) Created() Created { return Created{c.First, uint32(c.Len()), c.Digest()} }

func (c *Creation) append(dst []byte) []byte {
	return c.appendPolicies(binary.AppendUvarint(dst, uint64(c.First)))
}

func (c *Creation) appendPolicies(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(c.Policies))
	for _, p := range c.Policies {
		dst = p.Append(dst)
	}
	dst = codec.AppendInt(dst, len(c.Uses))
	for _, use := range c.Uses {
		dst = codec.AppendInt(dst, use)
	}
	return dst
}

func readCreation(r *codec.Reader) *Creation {
	c := &Creation{First: uint32(r.Int(MaxTreasuries))}
	for range r.Count(MaxCreated, 1) {
		c.Policies = append(c.Policies, ReadPolicy(r))
	}
	for range r.Count(MaxCreated, 1) {
		c.Uses = append(c.Uses, r.Int(MaxCreated))
	}
	return c
}

func (c *Charter) checkCreation(creation *Creation) error {
	switch n := creation.Len(); {
	case c.Size() > MaxSizeWithAddresses:
		return fmt.Errorf("only a group of up to %d members can have several treasuries", MaxSizeWithAddresses)
	case n == 0 || n > MaxCreated:
		return fmt.Errorf("one vote creates 1 to %d treasuries, not %d", MaxCreated, n)
	case creation.First == 0 || int64(creation.First)+int64(n) > MaxTreasuries:
		return fmt.Errorf("new treasuries are numbered from 1 to %d", MaxTreasuries-1)
	}
	used := 0
	for i, use := range creation.Uses {
		if use < 0 || use > used || use >= len(creation.Policies) {
			return errors.New("a creation lists its policies in the order of first use")
		}
		if use < used {
			continue
		}
		if err := c.checkPolicy(creation.Policies[use]); err != nil {
			return fmt.Errorf("the policy of treasury %d: %w", int(creation.First)+i, err)
		}
		used++
	}
	if used != len(creation.Policies) {
		return errors.New("a creation has a policy that no treasury uses")
	}
	if size := len(creation.append(nil)); size > maxCreationSize {
		return fmt.Errorf("these policies take %d bytes, and one vote holds %d: create fewer at a time", size, maxCreationSize)
	}
	return nil
}

// checkPolicy is [Policy.Check], and what depends on the group.
func (c *Charter) checkPolicy(p *Policy) error {
	if p.Addresses > 0 && c.Size() > MaxSizeWithAddresses {
		return badKey("addresses", "only a group of up to %d members can have deposit addresses", MaxSizeWithAddresses)
	}
	if err := cmp.Or(p.Check(c.Network), c.checkApprovals(p)); err != nil {
		return err
	}
	if size, most := len(p.Append(nil)), MaxApprovalSize-256; size > most { // the rest is the change's and the signature's
		return badKey("allow", "the policy takes %d bytes, and a vote holds %d: list fewer addresses or keys", size, most)
	}
	return nil
}

// checkScope says whether the change's action can apply to what it names.
func (c Change) checkScope() error {
	switch whole := c.Treasury == Group; {
	case !whole && c.Treasury >= MaxTreasuries:
		return fmt.Errorf("treasuries are numbered from 0 to %d, not %d", MaxTreasuries-1, c.Treasury)
	case c.Action == Pause, c.Action == Resume, c.Action == Close, c.Action == Sweep, whole == (c.Action == Create || c.Action.Enveloped()):
		return nil
	case whole:
		return fmt.Errorf("%v applies to one treasury, not to the whole group", c.Action)
	}
	return fmt.Errorf("%v applies to the whole group, not to one treasury", c.Action)
}
