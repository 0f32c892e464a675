package sim

import (
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/server/peer"
)

// shrunk is how often most runs halve every limit on bytes. A liar then reaches them all at a 32nd of
// the cost. The order's budgets are constants, so there its padding counts 32 times: see [world.weigh].
const shrunk = 5

// laneQueues is how many bytes a real signer queues for one peer, by lane. Each message costs
// queueOverhead more.
var laneQueues = [...]int{peer.Live: 8 << 20, peer.Bulk: 32 << 20}

const queueOverhead = 64

// scaled returns a limit on bytes as it is in this run.
func (w *world) scaled(limit int) int { return limit >> w.shrink }

// drawLimits keeps the limits that must fit each other in proportion. The rest are drawn small, to
// reach rare paths.
func (w *world) drawLimits() {
	w.shrink = pick(w, 0, shrunk, shrunk, shrunk)
	standard := replica.DefaultLimits()
	w.limits = standard
	w.limits.EpochBytes = w.scaled(standard.EpochBytes)
	w.limits.CheckpointEpochs = pick(w, 1, 8, 32, standard.CheckpointEpochs)
	w.limits.CheckpointBytes = pick(w, 8<<10, w.scaled(standard.CheckpointBytes))
	w.limits.ChunkSize = pick(w, 2<<10, 16<<10, w.scaled(standard.ChunkSize))
	w.limits.HistoryBytes = pick(w, 1, 20<<10, standard.HistoryBytes>>w.shrink)
	w.limits.SyncEvery = w.between(20*time.Millisecond, standard.SyncEvery)
	if w.backed() {
		w.limits.BackupLogBytes = pick(w, 32<<10, w.scaled(standard.BackupLogBytes))
	}
	if w.hasSmallFeed() {
		w.limits.FeedEntries = smallFeed
	}
	if w.Seed >= 5_000_000 && w.Seed < firstRestored && w.Seed%3 == 0 || w.drawsWide() {
		w.limits.BriefFrom = 16
	}
	// A signer takes in a small share of these in each round. They are about what a burst reaches, and any
	// less would be out of proportion to a client's batch.
	w.limits.Queued, w.limits.Unsubmitted, w.limits.Parked = pick(w, 20, 1000), pick[uint64](w, 120, 1000), pick[uint64](w, 240, 1000)
}

func (w *world) newDisk() *memstore.Disk {
	disk := memstore.New()
	disk.MaxRecord = w.scaled(store.MaxRecord)
	return disk
}

// heavyLiars reports whether all the liars' blocks count as being of the largest size.
func (w *world) heavyLiars() bool { return w.Seed%4 == 2 }

// weigh has a liar's block count for the memory that it would take at full scale.
func (w *world) weigh(b *order.Block) {
	switch l := w.nodes[b.Author].liar; {
	case l == nil:
	case isPadded(b):
		b.Decoded += len(b.Payload)<<w.shrink - len(b.Payload)
	case w.heavyLiars() && l.lies != nil:
		b.Decoded += order.MaxPayload
	}
}
