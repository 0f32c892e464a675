package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
)

const (
	// firstTagged is the first rules under which a transaction names its requests.
	firstTagged = 4
	// lookalikeGrace is how long the peers get to vet the ledger, before the signer says that it has halted.
	lookalikeGrace = 3 * time.Second
)

// keyUnchecked holds [unchecked.from], while it counts.
var keyUnchecked = []byte("\x00replica/unchecked")

// unchecked is the untagged payments that were planned after a start, while nobody was known to have vetted the ledger.
//
// Under earlier rules, a restored group can plan a forgotten transaction again for another request. But nothing is signed
// without vetting. So the signer believes the ledger on such a template only once peers have vetted it, and waits until then.
//
// Invariant: no template that the signer has signed is unchecked. It drops the note before it signs, and its next
// start notes only epochs that were undecided then. So the signers of the ledger's latest payment doubt nothing, and
// their vetting ends every other's wait. A note that came back would break that: see [env.storeUnchecked].
type unchecked struct {
	noted     bool
	from      uint64        // the first such template
	over      bool          // for the rest of this run
	lookalike *bitcoin.TxID // one that the ledger has shown
	waiting   spell         // since then
}

func (e *env) readUnchecked() unchecked {
	from, size := binary.Uvarint(e.get(keyUnchecked))
	return unchecked{noted: size > 0, from: from}
}

// storeUnchecked sets or drops the note. It is vital, and written twice, since the store doesn't tell of
// one lost batch even if the tables are damaged too. If it tells of more, [reviewSalvage] drops the note.
func (e *env) storeUnchecked(u unchecked) bool {
	var batch store.Batch
	if u.noted {
		batch.Set(keyUnchecked, binary.AppendUvarint(nil, u.from))
	} else {
		batch.Delete(keyUnchecked)
	}
	state := e.disk.State
	return e.err == nil && e.ok(state.Write(&batch)) && e.ok(state.Write(&batch)) && e.ok(state.Sync())
}

// template returns the template in flight that a spend on the ledger is known to be.
func (f *follower) template(id bitcoin.TxID) (n uint64, known bool) {
	n, known = f.treasury.TemplateByID(id)
	if u := &f.unchecked; known && u.noted && n >= u.from && f.treasury.Untagged(n) {
		u.lookalike = new(id)
		return 0, false
	}
	return n, known
}

// checked reports whether the signer has vetted the ledger, or as many peers as it takes to report an entry.
// Fewer won't do, since an earlier release vets a lookalike.
func (r *running) checked() bool {
	return r.recovery.stage >= settling && r.readiness.mayAdmit()
}

// noteUnchecked takes an epoch that was just planned, and the number of its first template.
func (r *running) noteUnchecked(epoch, from uint64) {
	u, rc := &r.follower.unchecked, r.recovery
	undecidedAtStart := rc.stage >= settling && epoch+settlingRounds >= rc.settledBy
	if u.noted || u.over || !undecidedAtStart || r.treasury.Version() >= firstTagged || r.checked() {
		return
	}
	u.noted, u.from = true, from
	r.storeUnchecked(*u)
}

// endUnchecked must run between the vetting and any signing.
func (r *running) endUnchecked() {
	f := r.follower
	if f.unchecked.over || !r.checked() {
		return
	}
	if f.unchecked.noted {
		if !r.storeUnchecked(unchecked{}) {
			return
		}
		f.replanned = true
	}
	f.unchecked = unchecked{over: true}
}

// lasts reports whether the wait has become a halt, as far as anyone can tell. It still ends by itself.
func (u *unchecked) lasts(now time.Time) bool { return u.waiting.exceeds(now, lookalikeGrace) }

func (u *unchecked) reason() string {
	return fmt.Sprintf("the ledger holds transaction %s, which too few signers are known to have been able to sign: either the "+
		"whole group was restored from a backup, or this ends once those that signed it are back and have read the ledger", u.lookalike)
}
