package replica

import (
	"fmt"

	"quorate/internal/core/order"
)

// SetFull says whether the signer's disk lacks room for new requests. Its next block tells the group.
func (r *Replica) SetFull(full bool) { r.full = full }

func (d *diagnosis) noRoom() Stall {
	var full order.Set
	for member := range d.cfg.Charter.Size() {
		if d.treasury.Full(member) {
			full = full.With(member)
		}
	}
	return Stall{NoRoom, fmt.Sprintf("new requests need %d running signers with room on their disks; full: %s", d.cfg.Charter.Quorum(), d.names(full))}
}
