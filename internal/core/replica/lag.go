package replica

import (
	"fmt"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

// lag tells whether a signer whose order moves is also level with its group. Peer statuses can't: a signer
// that makes progress asks for none, and after a cut the answer would queue behind all that it missed.
//
// Two things can. Peers' blocks attest the epochs that they have run. And a signer's own blocks are
// ordered where the group is, so one that works through old epochs finds none of its own in them.
type lag struct {
	attested [charter.MaxSize]uint64 // by peer: the epoch in its latest block
	ordered  uint64                  // the round of the signer's latest block that is ordered
	needs    uint64                  // the round after its last freeze or spell without a quorum, in which the group may have gone on
	trailing bool
	ahead    uint64 // an epoch that an honest peer has run
}

// AwayAfter is how long a signer may be frozen, or without links and epochs, before it has to show that it is level.
const AwayAfter = time.Second

// Thawed says that the caller has stood still for [AwayAfter] or longer. It comes before any later event.
// The replica can't tell by itself: while idle, it expects neither messages nor alarms.
func (r *Replica) Thawed() {
	if r.running != nil && r.running.standing.Stage() == group.Sound {
		r.monitor.lag.doubt(r.running.order.Latest(r.self))
	}
}

// doubt has the signer count as trailing until a block after its latest is ordered.
func (l *lag) doubt(latest uint64) { l.needs, l.trailing = latest+1, true }

func (l *lag) hearBlock(b *order.Block) {
	if b.Format > 1 {
		l.attested[b.Author] = receipt.ReadHeads(codec.NewReader(b.Attested))[receipt.Outcomes].Height
	}
}

// judge takes the signer's epoch, and by how many epochs it may trail.
func (l *lag) judge(epoch, gap uint64, c *charter.Charter) {
	l.ahead = charter.NthHighest(l.attested[:c.Size()], c.WeakQuorum())
	l.trailing = l.ahead > epoch+gap || epoch > l.ordered+gap || l.ordered < l.needs
}

func (l *lag) detail(epoch uint64) string {
	if l.ahead > epoch {
		return fmt.Sprintf("at epoch %d of %d", epoch, l.ahead)
	}
	return fmt.Sprintf("at epoch %d, and the group has yet to order a recent block of this signer", epoch)
}
