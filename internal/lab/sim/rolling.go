package sim

import (
	"fmt"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// A seed from firstRolling on has the features of the one that is so much smaller. But its group begins under plan 6
// or 7, and the operators upgrade one signer at a time during the first storm.
const firstRolling = 10_000_000_000_000

// highNumbers is where a request's number begins to take five bytes.
const highNumbers = 1 << 28

// numbersHigh reports whether the requests' numbers begin there. Lines are longest where requests share transactions.
func (w *world) numbersHigh() bool {
	return w.rolls && w.Seed%8 == 3 && !w.aged() && !w.upgrades() && !w.closes()
}

// drawFirstPlan returns the plan that the charter names.
func (w *world) drawFirstPlan() int {
	switch {
	case !w.rolls:
		return treasury.Version
	case w.screensDeposits():
		return charter.FirstScreeningPlan
	}
	return pick(w, 6, 7)
}

// firstProgram returns the latest plan that the signers know at first. Under plan 6, high numbers split a group.
func (w *world) firstProgram() int {
	switch {
	case w.upgrades():
		return treasury.Version
	case w.numbersHigh():
		return 7
	}
	return w.group.Charter.PlanVersion
}

// startRolling installs the new program at a random time of the storm. Each signer runs it from its next start on.
// After the storm, finish restarts those that have had none.
func (w *world) startRolling() (finish func()) {
	if w.limits.Speaks == treasury.Version {
		return func() {}
	}
	w.count(fmt.Sprint("upgrade: from plan ", w.limits.Speaks))
	old := map[*process]bool{}
	install := func() {
		if w.limits.Speaks < treasury.Version {
			w.limits.Speaks = treasury.Version
			for _, n := range w.nodes {
				old[n.process] = n.process != nil
			}
		}
	}
	restart := func(n *node) {
		if old[n.process] {
			n.shutDown()
			n.start()
		}
	}
	w.after(w.upTo(w.rounds(stormEpochs)), install)
	w.duringStorm(4, func() {
		if !w.holding() {
			restart(pick(w, w.nodes...))
		}
	})
	return func() {
		install()
		for _, n := range w.nodes {
			restart(n)
		}
	}
}

// checkRolled is for a group that has fallen silent.
func (w *world) checkRolled() {
	if !w.rolls {
		return
	}
	for _, n := range w.nodesWhere(func(n *node) bool { return n.process != nil && !n.faulty() }) {
		if t := n.process.replica.Treasury(); t != nil && t.Version() != treasury.Version {
			w.fail("%v is still under plan %d, though every signer is upgraded", n, t.Version())
		}
	}
}
