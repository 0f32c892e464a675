package sim

import (
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
)

// In the seeds from firstRestored up to firstClosing, operators restore a group from backups, and then think better of it.
const firstRestored = 900_000_000_000

// restoreAndUndo has a group pay, puts it back to backups from before that, and later puts the newer disks back at
// all but a few signers. The restored group must acknowledge nothing, and the newer disks must lose nothing.
func (w *world) restoreAndUndo() {
	w.payNew(1 + w.rng.IntN(3))
	backups := w.copyDisks()
	forgotten := w.payNew(pick(w, 1, 1, 5))
	newer, newest := w.copyDisks(), w.nodes[0].process.replica.Treasury().Summary().Epoch

	w.logf("the whole group is restored")
	w.count("fault: whole group restored, and the newer disks put back")
	w.check.restored = true
	for i, n := range w.nodes {
		n.replaceDisk(backups[i])
		n.restartSoon()
	}
	findsOut := !w.oneIn(3)
	resumeLedger := w.stopLedger()
	w.offerLookalike(forgotten[0], w.between(time.Millisecond, 4*time.Second))
	if findsOut || w.oneIn(2) { // reads run rounds, so the second history outgrows the first
		w.outgrow(newest + pick[uint64](w, 0, 10, 100))
	}
	if findsOut {
		resumeLedger()
		w.checkHaltLasts(forgotten[0])
	}
	w.putBack(newer)
	if !findsOut {
		w.after(w.between(time.Millisecond, 4*time.Second), resumeLedger)
	}
	w.play(haltLimit)
	w.checkNewerDisks(newer, forgotten)
}

// payNew makes requests, and waits until they are confirmed and the group is at rest.
func (w *world) payNew(n int) (made []*version) {
	for range n {
		v := w.newRequest()
		v.amount, made = 1000, append(made, v)
	}
	if !w.payEverything() {
		w.fail("promise 5: a group without faults leaves requests open\n%s", w.describe())
	}
	w.play(2*time.Second + w.rounds(20))
	return made
}

func (w *world) copyDisks() (disks []*memstore.Disk) {
	for _, n := range w.nodes {
		disks = append(disks, n.disk.Clone())
	}
	return disks
}

// lookalike has a new id, and the address and amount of a forgotten payment. The plan would give it the very same transaction.
func (w *world) lookalike(forgotten *version) *request.Batch {
	return w.signBatch(w.group.Requester, []*version{{&withdrawal{id: "lookalike"}, forgotten.script, forgotten.amount}})
}

// offerLookalike keeps sending one, which no signer may take.
func (w *world) offerLookalike(forgotten *version, d time.Duration) {
	if !forgotten.paid {
		w.play(d)
		return
	}
	batch := w.lookalike(forgotten)
	for end := w.now + d; w.now < end && w.Err == nil; w.play(200 * time.Millisecond) {
		n := pick(w, w.nodes...)
		n.call(func(p *process, now time.Time) {
			p.replica.Submit(now, batch, func(answers []request.Answer, err error) {
				if n.answers(err) && answers[0].Status != request.Unknown {
					w.fail("promise 1: restored %v takes a new request, though the ledger has a payment that it has forgotten", n)
				}
			})
		})
	}
}

func (w *world) outgrow(epoch uint64) {
	w.playUntil(time.Minute, func() bool {
		p := w.nodes[0].process
		if p == nil {
			return false
		}
		p.call(func(p *process, now time.Time) {
			p.replica.Read(now, func(*plan.View) error { return nil }, func(error) {})
		})
		return p.replica.Treasury().Summary().Epoch > epoch
	})
}

// checkHaltLasts checks that the group halts, and stays so through a restart that no ledger watches.
func (w *world) checkHaltLasts(forgotten *version) {
	w.offerLookalike(forgotten, haltLimit+w.rounds(100))
	if !forgotten.paid {
		return
	}
	resumeLedger := w.stopLedger()
	for _, n := range w.nodesWhere(func(*node) bool { return w.oneIn(2) }) {
		pick(w, (*node).kill, (*node).losePower)(n)
		n.start()
	}
	w.offerLookalike(forgotten, 2*time.Second)
	for _, n := range w.nodes {
		if r := n.process.replica.Report(n.clock()); r.Phase != "halted" {
			w.fail("promise 1: restored %v is %s, and not halted\n%s", n, r.Phase, w.describe())
		}
	}
	resumeLedger()
}

// putBack stops all signers but a few, which keep their restored disks, and starts the others in turn on newer ones.
func (w *world) putBack(newer []*memstore.Disk) {
	w.logf("the newer disks are put back")
	for _, n := range w.nodes {
		n.diverged = true // a restored disk may give way
	}
	for i, n := range w.nodes[:w.size-w.rng.IntN(min(w.liars, w.size-w.quorum)+1)] {
		n.replaceDisk(newer[i])
		w.after(w.between(time.Millisecond, 3*time.Second), n.start)
	}
}

func (w *world) checkNewerDisks(newer []*memstore.Disk, forgotten []*version) {
	for i, n := range w.nodes {
		if n.disk != newer[i] {
			continue
		}
		for _, v := range forgotten {
			t := n.process.replica.Treasury()
			if record, err := t.Lookup(v.requester, v.id); err != nil || record.Status != v.status {
				w.fail("promise 3: on its newer disk, %v has %s as %v, after it was %v", n, v.id, record.Status, v.status)
			}
		}
		if r := n.process.replica.Report(n.clock()); !r.Ready {
			w.fail("progress: on its newer disk, %v is %s\n%s", n, r.Phase, w.describe())
		}
	}
}
