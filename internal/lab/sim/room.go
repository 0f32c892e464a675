package sim

import "time"

// fillsDisks reports whether signers run out of room in this run.
func (w *world) fillsDisks() bool { return w.backed() && w.Seed%3 == 1 }

var fullDisks = fault{"full disks", func(w *world) func() {
	var filled []*node
	for _, i := range w.rng.Perm(len(w.nodes))[:1+w.rng.IntN(len(w.nodes))] {
		filled = append(filled, w.nodes[i])
		w.nodes[i].setFull(true)
	}
	return func() {
		for _, n := range filled {
			n.setFull(false)
		}
	}
}}

func (n *node) setFull(full bool) {
	n.w.logf("the disk of %v is full: %t", n, full)
	if n.full = full; n.process != nil {
		p := n.process
		p.after(0, func(time.Time) { p.replica.SetFull(n.full) })
	}
}
