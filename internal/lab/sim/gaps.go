package sim

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/core/group"
)

// damageLogs stops any number of signers, and takes a few blocks out of the log of each, often the last. None of
// them counts as a fault. It strikes only blocks that other honest signers hold.
func (w *world) damageLogs() {
	if w.holding() {
		return
	}
	victims := slices.DeleteFunc(w.victims(), func(n *node) bool { return n.liar != nil })
	running := slices.DeleteFunc(slices.Clone(victims), func(n *node) bool { return n.process == nil })
	for _, n := range victims {
		pick(w, (*node).kill, (*node).losePower)(n)
	}
	held := make([]map[blockName]bool, len(w.nodes))
	for _, n := range w.nodes {
		held[n.index] = n.syncedBlocks()
	}
	for _, n := range victims {
		n.loseBlocks(held)
	}
	w.vigil = nil
	for _, n := range running {
		n.start()
	}
	w.faultsChanged()
}

// losses are the blocks that damage has taken from a node's log.
type losses struct {
	all     [][]byte
	pending []blockName // those since it was last ready
}

// include reports whether one of the blocks holds a request.
func (l *losses) include(id string) bool {
	quoted := fmt.Appendf(nil, "%q", id)
	return slices.ContainsFunc(l.all, func(block []byte) bool { return bytes.Contains(block, quoted) })
}

// blockName is a block's signature.
type blockName [ed25519.SignatureSize]byte

func nameOf(block []byte) blockName { return blockName(block[len(block)-ed25519.SignatureSize:]) }

func (n *node) syncedBlocks() map[blockName]bool {
	disk, names := n.disk.Clone(), map[blockName]bool{}
	disk.Crash(loseAll{})
	must(disk.Blocks.Read(0, func(_ uint64, block []byte) bool {
		names[nameOf(block)] = true
		return true
	}))
	return names
}

// loseBlocks damages the log of a signer that is down. held has the synced blocks of each node.
func (n *node) loseBlocks(held []map[blockName]bool) {
	w, blocks, lost := n.w, n.disk.BoundedBlocks(), &n.w.lost[n.index]
	others := w.nodesWhere(func(o *node) bool { return o != n && o.liar == nil })
	elsewhere := func(name blockName) bool {
		return len(w.nodesWhere(func(o *node) bool { return o != n && !o.faulty() && held[o.index][name] })) >= min(2, len(others))
	}
	to := len(blocks) - w.rng.IntN(min(len(blocks), pick(w, 0, 3*w.size, 30*w.size, len(blocks)))+1)
	from := to
	for least := max(to-1-w.rng.IntN(pick(w, w.size, 10*w.size)), 0); from > least && elsewhere(nameOf(blocks[from-1])); {
		from--
		delete(held[n.index], nameOf(blocks[from]))
		lost.all, lost.pending = append(lost.all, blocks[from]), append(lost.pending, nameOf(blocks[from]))
	}
	if from == to {
		return
	}
	w.logf("%v loses blocks %d to %d of the %d in its log", n, from, to, len(blocks))
	w.count("fault: gap in the log of blocks")
	if to == len(blocks) {
		w.count("fault: gap at the end of the log of blocks")
	}
	must(n.disk.LoseBlocks(from, to))
}

// gapsAllowProgress reports whether at most one of some signers is unsound, or may still need a lost block that
// none of them holds.
func gapsAllowProgress(signers []*process) bool { return faultsWithGaps(signers) <= 1 }

// faultsWithGaps counts those signers, if any has a gap to make up for.
func faultsWithGaps(signers []*process) (faults int) {
	if !slices.ContainsFunc(signers, func(p *process) bool { return len(p.w.lost[p.index].pending) > 0 }) {
		return 0
	}
	held := map[blockName]bool{}
	for _, p := range signers {
		maps.Copy(held, p.syncedBlocks())
	}
	for _, p := range signers {
		if p.unsound || slices.ContainsFunc(p.w.lost[p.index].pending, func(name blockName) bool { return !held[name] }) {
			faults++
		}
	}
	return faults
}

// keepsALastCopy reports whether the other honest signers that run would be too few without n's blocks. A signer
// with a backup is expected to find its lost blocks there.
func (n *node) keepsALastCopy() bool {
	if n.w.backed() {
		return false
	}
	var others []*process
	for _, o := range n.w.nodesWhere(func(o *node) bool { return o != n && o.liar == nil && o.process != nil }) {
		others = append(others, o.process)
	}
	return faultsWithGaps(others) > max(len(others)-n.w.quorum, 0)+1
}

// checkTestimony checks that a witness which has lost blocks claims no less than its own blocks rest on.
func (p *process) checkTestimony(s group.PeerStatus) {
	w := p.w
	if len(w.lost[p.index].all) == 0 || s.Integrity == group.NotIntact || w.check.restored {
		return
	}
	for round := s.Frontier.Level() + 1; round <= w.check.top; round++ {
		if b, ok := w.check.blocks[place{p.era.offset + round, p.member}]; ok && b.at > p.replacedAt {
			w.fail("order: %v has signed round %d, and testifies to level %d", p.node, round, s.Frontier.Level())
		}
	}
	if p.replica.Unavailable(p.clock()) == nil {
		w.lost[p.index].pending = nil
	}
}
