package sim

import (
	"slices"
	"time"

	"quorate/internal/identity/charter"
)

// copiesFolders reports whether operators restore copies of files rather than images of disks. They do in half of the
// seeds after those that look for the planted bugs.
func (w *world) copiesFolders() bool { return w.Seed >= 3000 && w.Seed/5%2 == 1 }

// movesHouse reports whether they also move most of the group at once.
func (w *world) movesHouse() bool {
	return w.copiesFolders() && w.Seed%5 == 0 && !w.closes() && !w.upgrades()
}

// vouch is the operator's word that the copies were only moved. A signer takes it only while it waits for that.
func (n *node) vouch() {
	n.call(func(p *process, now time.Time) {
		if p.replica.Restored() {
			p.replica.Vouch(now)
		}
	})
}

// moveHouse cuts the power under load, and starts so many signers on copies that the originals are too few. No copy may
// make a block without a quorum's word. After that the group must be paused, and every check holds as if nothing had happened.
func (w *world) moveHouse() {
	w.stormy = true
	w.startClients()
	w.play(w.between(w.rounds(1), w.rounds(60)))
	w.stormy = false
	w.logf("most of the group is moved")
	w.count("fault: most of the group moved")
	originals := w.someNodes(w.rng.IntN(max(w.quorum-1, 1)))
	for _, n := range w.nodes {
		n.losePower()
	}
	for _, n := range w.nodes {
		if !originals.Has(n.index) {
			n.disk = n.disk.Copy()
		}
		n.start()
	}
	w.play(time.Second + w.rounds(10))
	for _, signer := range w.rng.Perm(w.size)[:w.quorum] {
		for _, n := range w.nodes {
			if r := n.process.replica.Report(n.clock()); r.Phase != "restored" {
				w.fail("promise 3: without a quorum's word, %v is %s among copies\n%s", n, r.Phase, w.describe())
			}
		}
		w.nodes[signer].vouch()
		w.play(time.Second + w.rounds(10))
	}
	unready := func(n *node) bool { return !n.process.replica.Ready(n.clock()) }
	w.playUntil(settleLimit, func() bool { return !slices.ContainsFunc(w.nodes, unready) })
	for _, n := range w.nodes {
		if unready(n) || !n.process.rulesOf(0).Paused {
			w.fail("progress: after a quorum's word, %v is not ready and paused\n%s", n, w.describe())
		}
	}
	w.changeRules(charter.Resume)
}
