package sim

import (
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
)

// foundingRules has a third of the groups begin under rules 1, as those of release 0.1.0 do, and
// two in eleven under those of each later release.
func (w *world) foundingRules() int {
	switch part := w.Seed % 11; {
	case w.Seed%3 == 1:
		return 1
	case part == 1 || part == 3 || part == 9:
		return 2
	case part == 4 || part == 7 || part == 8:
		return treasury.Version - 1
	}
	return treasury.Version
}

// addUpgradingNodes starts a group whose first round was made by the release that founded it. One operator is
// still upgrading, and the group waits for that one's word, so the rules change in the middle of
// the storm: when it is back, or has been silent for long enough.
func (w *world) addUpgradingNodes(genesis *memstore.Disk) {
	w.addFoundersRound(genesis)
	for member := range w.size {
		w.addNode(member, genesis.Clone())
	}
	if w.size > w.quorum {
		last := pick(w, w.nodes...)
		last.kill()
		last.keptDown = true
		w.after(w.between(w.rounds(10), w.rounds(100)), func() {
			last.keptDown = false
			last.start()
		})
	}
	w.watchUpgrade()
}

// foundersLife is not 0, which a signer has for each peer that it has yet to hear from. Real runs are numbered at random.
const foundersLife = 1 << 31

// addFoundersRound stores a first round as the release that founded the group made it.
func (w *world) addFoundersRound(genesis *memstore.Disk) {
	for member := range w.size {
		content := &replica.Content{Incarnation: foundersLife, Payload: &treasury.Payload{Speaks: w.group.Charter.PlanVersion, Clock: firstDay.UnixMilli()}}
		b := &order.Block{Ref: order.Ref{Round: 1, Author: member}, Attested: receipt.Heads{}.Append(nil), Payload: content.Append(nil)}
		w.parser.Group.Seal(b, w.group.Keys[member].Identity)
		must(genesis.Blocks.Append(b.Round, b.Bytes))
	}
	must(genesis.Blocks.Sync())
}

// watchUpgrade counts the runs that have payments in flight in the last round before the rules change.
func (w *world) watchUpgrade() {
	var busy bool
	var look func()
	look = func() {
		for _, n := range w.nodes {
			if n.process == nil || n.process.replica == nil || n.process.replica.Treasury() == nil {
				continue
			}
			t := n.process.replica.Treasury()
			if t.Version() > w.group.Charter.PlanVersion {
				if busy {
					w.count("plan: previous rules left with payments in flight")
				}
				return
			}
			busy = t.Summary().InFlight > 0
		}
		w.after(w.rounds(1), look)
	}
	w.after(w.rounds(1), look)
}
