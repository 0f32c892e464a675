package replica

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// keyHalt holds the id of the unknown spend on which the signer has halted.
var keyHalt = []byte("\x00replica/halt")

// quarantine keeps a history that the ledger contradicts from spreading, for as long as the disk lasts.
//
// A group that was restored from backups signs and certifies a second history before it finds out. Newer disks that
// are put back can't tell that from their own future. So the signer goes on only with those runs of its peers that
// it knew when it halted, which need its rounds to find out too. To all others it says nothing but that it has halted.
//
// A halt on a ledger with another history is not stored. The signers' own history is sound then, and every start
// finds the difference again until the ledger is put right.
type quarantine struct {
	spend        *bitcoin.TxID // nil unless the signer is in quarantine
	company      order.Set
	incarnations []uint64 // by peer, at the halt
}

// readQuarantine returns what the disk says, unless the operator lifts that halt.
func (e *env) readQuarantine() quarantine {
	stored := e.get(keyHalt)
	if len(stored) != len(bitcoin.TxID{}) {
		return quarantine{}
	}
	spend := bitcoin.TxID(stored)
	if spend.String() != e.cfg.LiftHalt {
		return quarantine{spend: &spend}
	}
	var batch store.Batch
	batch.Delete(keyHalt)
	if e.ok(e.disk.State.Write(&batch)) && e.ok(e.disk.State.Sync()) {
		e.cfg.Log.Warn("the operator has lifted the halt; checking the ledger again", "transaction", spend)
	}
	return quarantine{}
}

func (q *quarantine) shuns(peer int) bool { return q.spend != nil && !q.company.Has(peer) }

// hear parts with a peer that has restarted.
func (q *quarantine) hear(peer int, s PeerStatus) {
	if q.company.Has(peer) && q.incarnations[peer] != s.Incarnation {
		q.company = q.company.Without(peer)
	}
}

// stops reports whether a message must not leave.
func (q *quarantine) stops(m Outgoing) bool { return q.shuns(m.Peer) && m.Data[0] != tagPeerStatus }

// storeHalt begins the quarantine, once a quorum has derived the state that lacks the spend. Until then the
// signer may merely have diverged, and needs its peers to tell it so.
func (r *running) storeHalt(time.Time) {
	unknown := r.follower.unexplained
	if unknown == nil || r.quarantine.spend != nil || r.agreed() < unknown.epoch {
		return
	}
	if r.set(keyHalt, unknown.id[:]) && r.ok(r.disk.State.Sync()) {
		r.quarantine = quarantine{spend: &unknown.id, company: r.peers}
		r.cfg.Log.Warn("stored the halt, which a restart won't end", "transaction", unknown.id)
		for _, s := range r.recovery.peerStatuses {
			r.quarantine.incarnations = append(r.quarantine.incarnations, s.Incarnation)
		}
	}
}
