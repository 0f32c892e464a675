package sim

import (
	"slices"
	"time"
)

const (
	maxAtOnce    = 4
	longestFault = 12 * time.Second
	// A storm ends at whichever of these comes first. Epochs are what a run's cost depends on.
	stormEpochs = 200
	stormTime   = 20 * time.Second
)

// rounds is about how long n rounds take without faults.
func (w *world) rounds(n int) time.Duration {
	return time.Duration(n) * max(w.net.hop, 2*time.Millisecond)
}

// storm runs clients and faults together, and then repairs everything. Each run draws from only some
// kinds of fault: with all of them at once, the group would mostly stand still.
func (w *world) storm(epochs int) {
	w.stormy, epochs = true, epochs+len(w.check.epochs)
	w.startClients()
	w.plot()
	if w.longAbsence() {
		w.after(w.upTo(w.rounds(30)), w.sendAway)
	}
	menu := []fault{pick(w, faults...)}
	for range w.rng.IntN(8) {
		menu = append(menu, pick(w, faults...))
	}
	if w.hasOwnNodes() {
		menu, w.ledger.terms.MayLag = append(menu, nodeFaults...), true
	}
	if w.hasMiners() {
		menu = append(menu, minerFaults...)
	}
	if w.hasSlowDisks() {
		menu = append(menu, syncFaults...)
	}
	if w.backed() {
		menu = append(menu, pick(w, vaultFaults...))
	}
	if w.fillsDisks() {
		menu = append(menu, fullDisks)
	}
	w.duringStorm(pick(w, 8, 20, 50), func() {
		w.outbreaks = slices.DeleteFunc(w.outbreaks, (*outbreak).over)
		if len(w.outbreaks) < maxAtOnce && !w.holding() {
			w.strike(pick(w, menu...))
		}
	})
	w.duringStorm(40, func() {
		if n := pick(w, w.nodes...); !n.faulty() {
			n.backup = n.disk.Clone()
		}
	})
	w.keepEndingEras()
	if w.shares {
		w.duringStorm(60, w.changeSharing)
	}
	if w.fearsTheft() {
		w.duringStorm(20, w.followRunbook)
	}
	if w.closes() {
		w.startSuccession(epochs)
		w.duringStorm(3, func() { w.askNotary(pick(w, w.nodes...)) })
	}
	if w.rots() {
		w.startRot()
		defer w.scrubAll()
	} else if w.losesNewPages() {
		defer w.rotNewPages()
	}
	w.duringStorm(400, func() { pick(w, w.nodes...).checkMemory() })
	w.playUntil(stormTime, func() bool { return len(w.check.epochs) >= epochs })
	w.playUntil(settleLimit, func() bool { return !w.holding() })
	w.stormy = false
	for _, o := range w.outbreaks {
		w.end(o)
	}
	w.widenFeedsWhile(func() bool { return !w.stormy && w.open() > 0 })
}

// longAbsence reports whether some signers miss nearly all of each storm. Faults of a random length seldom
// leave one so far behind that its peers have dropped the blocks which it lacks.
func (w *world) longAbsence() bool { return w.Seed%5 == 4 }

// sendAway keeps down as many signers as the group can do without, until the storm is over.
func (w *world) sendAway() {
	for _, member := range w.rng.Perm(w.size)[:w.size-w.quorum] {
		if n := w.nodes[member]; w.stormy && !n.faulty() {
			w.count("fault: long absence")
			n.losePower()
			n.keptDown = true
		}
	}
}

// outbreak is a fault that has struck.
type outbreak struct {
	name   string
	repair func()
}

func (o *outbreak) over() bool { return o.repair == nil }

func (w *world) strike(f fault) {
	w.logf("fault: %s", f.name)
	w.count("fault: " + f.name)
	o := &outbreak{f.name, f.strike(w)}
	w.endAfter(w.between(w.rounds(1), min(w.rounds(pick(w, 100, 400, 4000)), longestFault)), o)
	w.outbreaks = append(w.outbreaks, o)
	w.faultsChanged()
}

func (w *world) endAfter(d time.Duration, o *outbreak) {
	w.after(d, func() {
		if w.holding() {
			w.endAfter(w.upTo(w.rounds(40)), o)
		} else if !o.over() {
			w.end(o)
			w.faultsChanged()
		}
	})
}

// faultsChanged doesn't begin a vigil every time, since its reads would never let the group fall idle.
func (w *world) faultsChanged() {
	w.reviewVigil()
	if w.oneIn(2) {
		w.watchProgress()
	}
}

func (w *world) end(o *outbreak) {
	if repair := o.repair; repair != nil {
		w.logf("end of: %s", o.name)
		o.repair = nil
		repair()
	}
}
