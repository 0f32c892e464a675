package sim

import (
	"slices"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// copiesFolders reports whether operators restore copies of files rather than images of disks. They do in half of the
// seeds after those that look for the planted bugs.
func (w *world) copiesFolders() bool { return w.Seed >= 3000 && w.Seed/5%2 == 1 }

// movesHouse reports whether they also move most of the group at once.
func (w *world) movesHouse() bool {
	return w.copiesFolders() && w.Seed%5 == 0 && !w.closes() && !w.upgrades()
}

// vouch is the operator's word for the point that its signer shows. A signer takes it only while it waits for that.
func (n *node) vouch() {
	n.call(func(p *process, now time.Time) {
		if !p.replica.Restored() {
			return
		}
		if point, err := p.replica.Point(); err == nil && p.replica.Vouch(now, point.Name) == nil {
			n.vouchedIn, n.vouchedOnCopy = p, n.disk.Facts.Get(store.Copied) != nil
		}
	})
}

// checkPoint checks that a restored signer shows its operator all that was acknowledged, if it shows a point at all.
func (n *node) checkPoint() {
	point, err := n.process.replica.Point()
	if err != nil {
		return
	}
	n.w.count("backup: point shown")
	for _, r := range n.w.clients.requests {
		if r.status == request.Unknown {
			continue
		}
		// A record that has left the disk is an old one.
		if record, err := n.process.replica.Treasury().Lookup(r.requester, r.id); err == nil && record.Status == request.Unknown {
			n.w.fail("restore: %v shows the point %s, which lacks %s, though that was %v", n, point.Name, r.id, r.status)
		}
	}
}

// resumeAfterWords checks that a group which has gone on from copies is paused, and resumes it.
func (w *world) resumeAfterWords() {
	for _, n := range w.nodes {
		if !n.process.replica.Ready(n.clock()) || !n.process.paused() {
			w.fail("progress: after a quorum's word, %v is not ready and paused\n%s", n, w.describe())
		}
	}
	change := charter.Change{Action: charter.Resume, Version: w.rules().Version}
	if t := w.nodes[0].process.replica.Treasury(); t.GroupRules().Paused {
		change.Treasury, change.Version = charter.Group, t.GroupRules().Version
	}
	w.putToOperators(change)
}

func (p *process) paused() bool {
	return p.rulesOf(0).Paused || p.replica.Treasury().GroupRules().Paused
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
	era := w.group.Committee.Era()
	w.vouchInTurn()
	if w.group.Committee.Era() > era && !slices.ContainsFunc(w.nodes, (*node).goesOn) { // a word lasts for one run, which ends with its era
		w.count("restore: word given again in the next era")
		w.vouchInTurn()
	}
	unready := func(n *node) bool { return n.process == nil || !n.process.replica.Ready(n.clock()) }
	w.playUntil(settleLimit, func() bool { return !slices.ContainsFunc(w.nodes, unready) })
	w.resumeAfterWords()
}

func (n *node) goesOn() bool { return n.process.replica.Report(n.clock()).Phase != "restored" }

// vouchInTurn has a quorum of operators give their word, and checks that no signer goes on before the last.
func (w *world) vouchInTurn() {
	for _, signer := range w.rng.Perm(w.size)[:w.quorum] {
		if early := slices.IndexFunc(w.nodes, (*node).goesOn); early >= 0 {
			w.fail("promise 3: without a quorum's word, %v goes on among copies\n%s", w.nodes[early], w.describe())
		}
		w.nodes[signer].vouch()
		w.play(time.Second + w.rounds(10))
	}
}
