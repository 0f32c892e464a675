package sim

import (
	"bytes"
	"encoding/binary"
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
)

// In the seeds from firstSlowDisks up to firstBacked, syncs take time, and the power fails in the middle of them. So it
// is in the upper half of each later range of seeds. Elsewhere a sync that something waits for takes no time.
const firstSlowDisks, seedsInRange = 600_000_000_000, 100_000_000_000

func (w *world) hasSlowDisks() bool {
	return w.Seed >= firstSlowDisks && (w.Seed < firstBacked || w.Seed%seedsInRange >= seedsInRange/2)
}

var syncFaults = []fault{
	{"slow disks", (*world).slowDisks},
	{"power loss during a sync of the logs", func(w *world) func() { return w.cutSyncs(group.OfLogs) }},
	{"power loss during a sync of the facts", func(w *world) func() { return w.cutSyncs(group.OfFacts) }},
}

// syncing is how a node's disk syncs.
type syncing struct {
	extra   time.Duration // for each sync
	writing time.Duration // for a checkpoint in the background; zero draws each
	cutsAt  group.Part    // the power may fail during a sync of this part
}

func (w *world) slowDisks() func() {
	victims := w.victims()
	for _, n := range victims {
		n.syncing.extra = w.upTo(min(w.rounds(10), 100*time.Millisecond))
	}
	return func() {
		for _, n := range victims {
			n.syncing.extra = 0
		}
	}
}

// cutSyncs strikes each victim once at most. Until then the hook marks it as faulty.
func (w *world) cutSyncs(part group.Part) func() {
	victims := w.victims()
	for _, n := range victims {
		if n.syncing.cutsAt = part; n.disk.Hook == nil {
			n.disk.Hook = func(string) error { return nil }
		}
	}
	return func() {
		for _, n := range victims {
			if n.syncing.cutsAt = ""; n.process != nil && n.disk.Hook != nil {
				n.losePower()
				n.start()
			}
		}
	}
}

func (n *node) syncTime(s *group.Sync) time.Duration {
	switch w := n.w; {
	case s.Of == group.OfState:
		return n.syncing.extra + w.upTo(20*time.Millisecond)
	case w.hasSlowDisks():
		return n.syncing.extra + w.upTo(min(w.rounds(1), 20*time.Millisecond))
	}
	return n.syncing.extra
}

// sync runs a turn's syncs, and reports whether any is done already.
func (p *process) sync(syncs []*group.Sync) (done bool) {
	for _, s := range syncs {
		takes := p.syncTime(s)
		if takes == 0 {
			p.replica.Synced(p.clock(), s, s.Run())
			done = true
			continue
		}
		// What is written after the disk has done its part, and before the signer hears so, is not durable.
		before := p.w.upTo(takes)
		p.after(before, func(time.Time) {
			p.mayLosePower(s, "before")
			err := s.Run()
			p.after(takes-before, func(now time.Time) {
				p.mayLosePower(s, "after")
				p.replica.Synced(now, s, err)
			})
		})
	}
	return done
}

func (p *process) mayLosePower(s *group.Sync, when string) {
	if p.syncing.cutsAt == s.Of && p.disk.Hook != nil && p.w.oneIn(3) {
		p.w.count("disk: power lost " + when + " a sync of the " + string(s.Of))
		p.syncing.cutsAt = ""
		if s.Of == group.OfLogs && when == "before" {
			p.tearBlocks()
		}
		panic(powerCut{})
	}
}

// tearBlocks has the power fail in the middle of the real log's sync.
func (p *process) tearBlocks() {
	if err := p.disk.TearBlocks(p.w.rng); err != nil {
		p.w.fail("disk: %v: %v", p.node, err)
	}
}

// checkDurable holds what a turn sends and stores against the disk as a power loss would leave it. A block that left
// too soon needs no such check: after a power loss its author signs a twin.
func (p *process) checkDurable(out replica.Effects) {
	w := p.w
	for _, m := range out.Send {
		if m.Bulk || !w.hasSlowDisks() && p.syncing.extra == 0 {
			continue
		}
		switch m := w.parse(p.node, m.Data).(type) {
		case replica.Notice:
			point := p.disk.Facts.Get("replica/noticed")
			if len(point) < 8 || binary.BigEndian.Uint64(point) != m.Heads[receipt.Confirmations].Height {
				w.fail("disk: %v sends a notice whose point is not durable", p.node)
			}
		case group.PeerStatus:
			if m.Statement != nil {
				p.checkStatement(m.Statement.Heads[receipt.Outcomes].Height)
			}
		}
	}
	if w.hasSlowDisks() && len(out.Sync) > 0 && out.Sync[0].Of == group.OfFacts {
		p.checkProof()
	}
}

// undamaged reports whether the disk has all that the process has made durable.
func (p *process) undamaged() bool {
	return !p.w.rots() && !p.w.losesNewPages() && len(p.w.lost[p.index].all) == 0 && !p.diverged
}

// checkStatement starts a signer on the synced part of the disk, which must get as far as the statement.
func (p *process) checkStatement(epoch uint64) {
	if epoch <= p.stated || !p.undamaged() {
		return
	}
	p.stated = epoch
	disk := p.disk.Clone()
	disk.Crash(loseAll{})
	r, err := replica.Open(p.clock(), p.config(), disk.Disk)
	if err != nil || r.Report(p.clock()).Epoch < epoch {
		p.w.fail("disk: %v attests epoch %d, which is not durable (%v)", p.node, epoch, err)
	}
}

// checkProof looks in the superblock for the proof of the state that was last written.
func (p *process) checkProof() {
	if !p.undamaged() {
		return
	}
	_, stored, _ := checkpoint.ReadStatus(p.disk.Clone().State) // the clone has no hook, and so no error
	if proof, err := catchup.DecodeStateProof(stored); err == nil && !bytes.Contains(p.disk.Facts.Get("replica/proofs"), proof.State.Digest[:]) {
		p.w.fail("disk: %v wrote the checkpoint at epoch %d before its proof was durable", p.node, proof.Epoch)
	}
}
