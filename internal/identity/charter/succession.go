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
