package charter

import (
	"bytes"
	"encoding/binary"
	"errors"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// firstSuccessorPlan is the first version of the plan under which a group can close, or succeed one.
const firstSuccessorPlan = 3

// Predecessor names the closed group whose ids and outcomes a group begins with. They come in a
// handover file, which must hash to Digest. The zero value names none.
type Predecessor struct {
	Address  string
	Requests uint64 // how many it recorded; the successor's own are numbered on from there
	Digest   [32]byte
}

// IsSuccessor reports whether the group begins with a predecessor's ids.
func (c *Charter) IsSuccessor() bool { return c.Predecessor != Predecessor{} }

func (p Predecessor) append(dst []byte) []byte {
	dst = codec.AppendBytes(codec.AppendBytes(dst, "predecessor"), p.Address)
	return append(binary.AppendUvarint(dst, p.Requests), p.Digest[:]...)
}

// checkPredecessor needs the wallet.
func (c *Charter) checkPredecessor() error {
	if !c.IsSuccessor() {
		return nil
	}
	if c.PlanVersion < firstSuccessorPlan {
		return badKey("plan_version", "a group with a predecessor begins under version %d or later", firstSuccessorPlan)
	}
	if err := c.checkOther(c.Predecessor.Address); err != nil {
		return badKey("predecessor", "%w", err)
	}
	return nil
}

// checkOther fails unless an address is on the group's network, and is not its own.
func (c *Charter) checkOther(address string) error {
	script, err := bitcoin.ParseAddress(c.Network, address)
	if err == nil && bytes.Equal(script, c.wallet.Script()) {
		return errors.New("a group and its successor can't have the same address")
	}
	return err
}

// Release 0.2.0 refuses a block with an action that it doesn't know. Were a newer program to accept
// that block, one faulty member could split a group that runs both. So Close and Sweep are encoded
// as changes that 0.2.0 decodes, verifies and then ignores: a resume, and a policy that allows only the
// successor's address, each for a version of the rules that no group reaches.
const successionBit = 1 << 62

// encoded returns the change whose binary form stands for c.
func (c Change) encoded() Change {
	switch c.Action {
	case Close:
		return Change{Action: Resume, Version: c.Version | successionBit}
	case Sweep:
		policy := &Policy{Allow: []string{c.Successor}, MinFeeRate: 1, MaxFeeRate: 1}
		return Change{Action: SetPolicy, Version: c.Version | successionBit, Policy: policy}
	}
	return c
}

// decoded undoes encoded.
func (c Change) decoded() Change {
	if c.Version&successionBit == 0 {
		return c
	}
	meant := Change{Action: Close, Version: c.Version &^ successionBit}
	if c.Policy != nil && len(c.Policy.Allow) == 1 {
		meant.Action, meant.Successor = Sweep, c.Policy.Allow[0]
	}
	if !bytes.Equal(meant.Append(nil), c.Append(nil)) {
		return c
	}
	return meant
}
