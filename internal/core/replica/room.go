package replica

import (
	"fmt"

	"quorate/internal/core/order"
)

// SetFull says whether the signer's disk lacks room for new requests. Its next block tells the group.
func (r *Replica) SetFull(full bool) { r.full = full }

// SetRoom is [group.Member.SetRoom].
func (r *Replica) SetRoom(spare uint64) { r.member.SetRoom(spare) }

// isFull counts the ledger node's disk too, since it has to store each payment that is admitted.
func (e *env) isFull(feed feedStatus) bool { return e.full || feed.Status().LedgerFull }

// LedgerLow reports whether the ledger node's disk is running out of room.
func (r *Replica) LedgerLow() bool { return r.running != nil && r.running.follower.Status().LedgerLow }

func (d *diagnosis) noRoom() Stall {
	if d.follower.Status().LedgerFull {
		return Stall{NoRoom, "the ledger node's disk is full, so the group takes no new requests"}
	}
	var full order.Set
	for member := range d.cfg.Charter.Size() {
		if d.plan.Status().Members[member].Full {
			full = full.With(member)
		}
	}
	return Stall{NoRoom, fmt.Sprintf("new requests need %d running signers with room on their disks; full: %s", d.cfg.Charter.Quorum(), d.names(full))}
}
