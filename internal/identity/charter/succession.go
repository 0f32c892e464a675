package charter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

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
	// Treasuries is how many it hands over, or 0 if it had only one. The successor has them under the same numbers.
	Treasuries uint32
	Salvage    Salvage
	// Earlier is the addresses of its later wallets, and of the groups before it, latest first and separated by spaces.
	// Their sweeps may come to this one, and bring no new money.
	Earlier string
	// Unproven is the number of the last request that one of those may still pay, unless it has an outcome.
	Unproven uint64
}

// Unproven is [Predecessor.Unproven] for all earlier groups, the predecessor too. On Bitcoin, a payment from an undone
// deposit stays valid though the old addresses are empty, and only a data folder shows that deposit.
func (c *Charter) Unproven() uint64 {
	if c.Predecessor.Salvage == InDoubt && c.OnBitcoin() {
		return c.Predecessor.Requests
	}
	return c.Predecessor.Unproven
}

// Lineage returns the [Predecessor.Earlier] of the next group.
func (p Predecessor) Lineage() string { return strings.TrimSpace(p.Address + " " + p.Earlier) }

// Ancestors returns the scripts of the predecessor and of the groups before that.
func (c *Charter) Ancestors() (scripts [][]byte) {
	for address := range strings.FieldsSeq(c.Predecessor.Lineage()) {
		if script, err := bitcoin.ParseAddress(c.Network, address); err == nil {
			scripts = append(scripts, script)
		}
	}
	return scripts
}

// Salvage says how the handover of a group that didn't close was made. It is empty if the group closed.
type Salvage string

// The kinds of salvage.
const (
	// FromFolders holds once so many data folders have been checked that an honest one has each of the group's decisions.
	FromFolders Salvage = "from-folders"
	// InDoubt may lack a decision, so the successor takes less for granted.
	InDoubt Salvage = "in-doubt"
)

// FirstSalvagePlan is the first version of the plan that knows a [Salvage], and unassigned payments beyond treasury 0.
const FirstSalvagePlan = 6

// IsSuccessor reports whether the group begins with a predecessor's ids.
func (c *Charter) IsSuccessor() bool { return c.Predecessor != Predecessor{} }

// CheckSucceeds fails unless c names a group as its predecessor, and would see the funds that this sends it.
func (c *Charter) CheckSucceeds(old *Charter) error {
	switch {
	case c.Predecessor.Address != old.Address():
		return errors.New("the charter does not name this group as its predecessor, so it would pay this group's ids again; make it with 'quorate charter create --handover'")
	case c.Network != old.Network: // testnet and signet write addresses alike
		return fmt.Errorf("this group is on %v and the successor on %v, so it would never see the funds", old.Network, c.Network)
	case c.OnBitcoin() != old.OnBitcoin():
		return errors.New("one group follows Bitcoin and the other the simulated ledger, so the successor would never see the funds; make its charter with --start-block if this group's has one, and otherwise without")
	}
	return nil
}

func (p Predecessor) append(dst []byte) []byte {
	if p.Unproven != 0 {
		dst = binary.AppendUvarint(codec.AppendBytes(dst, "unproven"), p.Unproven)
	}
	if p.Earlier != "" {
		dst = codec.AppendBytes(codec.AppendBytes(dst, "earlier"), p.Earlier)
	}
	if p.Salvage != "" {
		dst = codec.AppendBytes(codec.AppendBytes(dst, "salvage"), p.Salvage)
	}
	if p.Treasuries != 0 {
		dst = binary.AppendUvarint(codec.AppendBytes(dst, "inherited treasuries"), uint64(p.Treasuries))
	}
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
	if len(c.Ancestors()) != 1+len(strings.Fields(c.Predecessor.Earlier)) {
		return badKey("predecessor.earlier", "must be addresses on %v, separated by spaces", c.Network)
	} else if c.Predecessor.Earlier != "" && c.PlanVersion < FirstSalvagePlan {
		return badKey("predecessor.earlier", "needs a plan_version of %d or later", FirstSalvagePlan)
	}
	if p := c.Predecessor; p.Unproven > p.Requests || p.Unproven > 0 && p.Earlier == "" {
		return badKey("predecessor.unproven", "must be the number of a request of an earlier group")
	}
	switch s := c.Predecessor.Salvage; {
	case s == "":
	case s != FromFolders && s != InDoubt:
		return badKey("predecessor.salvage", "must be %q or %q", FromFolders, InDoubt)
	case c.PlanVersion < FirstSalvagePlan:
		return badKey("predecessor.salvage", "needs a plan_version of %d or later", FirstSalvagePlan)
	}
	switch n := c.Predecessor.Treasuries; {
	case n == 0:
	case n == 1 || n > MaxTreasuries:
		return badKey("predecessor.treasuries", "must be from 2 to %d, not %d", MaxTreasuries, n)
	case c.PlanVersion < firstBoundedPlan:
		return badKey("predecessor.treasuries", "needs a plan_version of %d or later", firstBoundedPlan)
	case c.Size() > MaxSizeWithAddresses:
		return badKey("predecessor.treasuries", "only a group of up to %d members can have several", MaxSizeWithAddresses)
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

// An Heir is what it takes to derive all of a successor's addresses: its chain code, and then the witness script
// of its charter's address.
type Heir string

const (
	chainCodeSize = 32
	maxHeir       = 1 << 10
)

// AsHeir returns what the sweep of a whole group says of this successor.
func (c *Charter) AsHeir() Heir {
	code := c.ChainCode()
	return Heir(append(code[:], c.wallet.WitnessScript()...))
}

// Home returns the address of one of the successor's treasuries.
func (h Heir) Home(network bitcoin.Network, treasury uint32) (string, error) {
	if len(h) <= chainCodeSize {
		return "", errors.New("the successor's keys are missing")
	}
	d, err := bitcoin.NewDeriver([]byte(h[chainCodeSize:]), [chainCodeSize]byte([]byte(h)))
	if err != nil {
		return "", err
	}
	return bitcoin.FormatAddress(network, d.Script(bitcoin.Place{Treasury: treasury})), nil
}

func (c *Charter) checkHeir(h Heir, address string) error {
	first, err := h.Home(c.Network, 0)
	if err != nil {
		return err
	}
	if first != address {
		return errors.New("the successor's keys are not those of its address")
	}
	return c.checkOther(address)
}
