package treasury

import "quorate/internal/core/request"

// Signers store the same state, so their disks fill together. The group stops recording new ids while it still has
// the space to pay those that it has admitted. The plan decides that, so one signer with a large disk can't fill the others.

var errNoRoom = request.Errorf(request.CodeUnavailable, "",
	"too few signers have room for new requests, on their disks or the ledger's; nothing was recorded, so send the same id again later")

// Full reports whether a member has no room for new requests, by its latest ordered block.
func (t *Treasury) Full(member int) bool { return t.group().market.full[member] }

// LacksRoom reports whether new ids are left open for want of room.
func (t *Treasury) LacksRoom() bool { return t.group().lacksRoom() }

// lacksRoom doesn't count a silent member's room: if a full one is needed for the quorum, filling it would stop the group.
func (g *agreement) lacksRoom() bool {
	roomy, anyFull := 0, false
	for member, full := range g.market.full {
		if anyFull = anyFull || full; !full && !g.market.silent(member, g.epoch) {
			roomy++
		}
	}
	return anyFull && roomy < g.charter.Quorum()
}
