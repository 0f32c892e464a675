package charter

import (
	"fmt"
	"strconv"

	"quorate/internal/base/bitcoin"
)

// Ability is a signer's word on what it can sign. The zero value says that it can sign for every wallet that it holds.
type Ability struct {
	FirstWallet int  // it lacks its key of the wallet before this one
	NoLedger    bool // it signs nothing for now, since it doesn't follow the ledger
}

// An ability travels as its member's approval of an envelope: see amend.go. Nothing opens that, so it stays a [Cancel].
const abilityFor = "ability"

// Byte returns the ability's binary form.
func (a Ability) Byte() byte {
	if a.NoLedger {
		return byte(a.FirstWallet)<<1 | 1
	}
	return byte(a.FirstWallet) << 1
}

// AbilityOf undoes [Ability.Byte].
func AbilityOf(b byte) Ability {
	return Ability{FirstWallet: min(int(b>>1), bitcoin.MaxWallets), NoLedger: b&1 == 1}
}

// Envelope returns the change that stands for an ability.
func (a Ability) Envelope() Change {
	return Change{Action: Cancel, Version: amendBit, Cancels: &Selection{Requester: abilityFor, IDs: []string{fmt.Sprintf("%02x", a.Byte())}}}
}

// Ability undoes [Ability.Envelope].
func (c Change) Ability() (a Ability, ok bool) {
	if c.Action != Cancel || c.Version != amendBit || c.Cancels == nil || c.Cancels.Requester != abilityFor || len(c.Cancels.IDs) != 1 {
		return a, false
	}
	b, err := strconv.ParseUint(c.Cancels.IDs[0], 16, 8)
	return AbilityOf(byte(b)), err == nil
}
