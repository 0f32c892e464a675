package api

import (
	"encoding/hex"
	"math"
	"slices"

	"quorate/internal/server/api/wire"
)

// eras answers anyone, in any phase. A caller that has missed a change of members may have no key that counts here,
// and may know none of this signer's.
func eras(c *call) error {
	after, err := c.number("after", 0, 0, math.MaxUint64)
	if err != nil {
		return err
	}
	c.eraEnded = c.group.EraEnded()
	committee := c.group.Committee()
	out := wire.Eras{Era: committee.Era(), NoLedger: c.group.WaitsWithoutLedger()}
	if out.Era > after {
		out.Chain = committee.Chain()
	}
	for _, identity := range c.group.Newcomers() {
		out.Newcomers = append(out.Newcomers, hex.EncodeToString(identity))
	}
	for _, key := range c.group.WalletKeys() {
		out.WalletKeys = append(out.WalletKeys, key.String())
	}
	slices.Sort(out.WalletKeys)
	return c.answerAlone(out)
}
