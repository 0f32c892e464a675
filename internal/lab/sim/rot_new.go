package sim

import (
	"bytes"
	"slices"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
)

// losesNewPages reports whether each of the run's storms ends with [world.rotNewPages]. It does in all seeds
// from two million to three.
func (w *world) losesNewPages() bool {
	return !w.rots() && !w.upgrades() && (w.Seed%32 == 19 || w.Seed/1e6 == 2)
}

// rotNewPages cuts the power, and damages every page that has changed since the oldest checkpoint from which
// history leads to the latest. No honest signer then holds those pages, and only that one can derive them.
func (w *world) rotNewPages() {
	honest := w.nodesWhere(func(n *node) bool { return n.liar == nil })
	if slices.ContainsFunc(honest, func(n *node) bool { return n.diverged || n.misreads }) {
		return
	}
	for _, n := range honest {
		n.losePower()
	}
	defer w.scrubAll()
	honest = slices.DeleteFunc(honest, func(n *node) bool { return n.checkpointEpoch() == 0 })
	slices.SortStableFunc(honest, func(a, b *node) int { return int(a.checkpointEpoch()) - int(b.checkpointEpoch()) })
	for i, oldest := range honest {
		latest := honest[len(honest)-1]
		if from, to := oldest.checkpointEpoch()+1, latest.checkpointEpoch(); from <= to && holdsEpochs(latest.disk.History, from, to) {
			w.logf("the pages that have changed since the checkpoint of %v go bad", oldest)
			w.count("fault: all new pages bad")
			for _, n := range honest[i+1:] {
				n.rotAllBut(oldest)
			}
			return
		}
	}
}

// checkpointEpoch returns the epoch of the certified state on a node's disk, or 0 if it has none.
func (n *node) checkpointEpoch() uint64 {
	status, stored, err := checkpoint.ReadStatus(n.disk.Healed().State)
	must(err)
	if proof, err := catchup.DecodeStateProof(stored); err == nil && status == checkpoint.Whole && len(proof.Statements) > 0 {
		return proof.Epoch
	}
	return 0
}

// holdsEpochs reports whether history has a run of epochs without a gap.
func holdsEpochs(history store.Log, from, to uint64) bool {
	must(history.Read(from, func(epoch uint64, data []byte) bool {
		if catchup.IsRecord(data) && epoch == from {
			from++
		}
		return epoch <= from
	}))
	return from > to
}

// rotAllBut damages each page that differs from another node's.
func (n *node) rotAllBut(other *node) {
	must(n.disk.Healed().State.Scan([]byte(checkpoint.FirstKey), nil, func(key, value []byte) bool {
		if !bytes.Equal(other.disk.Synced(key), value) {
			n.disk.Rot(key)
		}
		return true
	}))
	n.w.rotten, n.badPages = true, true
}
