package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// checker remembers what honest signers have done. What it knows of a request is in [withdrawal].
type checker struct {
	spender   map[bitcoin.Outpoint]bitcoin.TxID // by the signatures of all honest signers
	epochs    map[uint64][32]byte
	votes     map[uint64]treasury.Vote
	heads     map[uint64]receipt.Head // of the chain of outcomes
	blocks    map[place]made
	top       uint64             // the highest round among those
	atTop     order.Set          // and who has a block there
	flood     map[*byte]*flooded // by the first byte
	shareUpTo int                // the most that any policy has had
	books
	// restored says that the whole group went back to a backup. It has then forgotten its promises,
	// and only the ledger's record is checked.
	restored bool
}

type place struct {
	round  uint64
	author int
}

type made struct {
	hash [32]byte
	at   time.Duration
}

func newChecker() checker {
	return checker{
		spender: map[bitcoin.Outpoint]bitcoin.TxID{}, epochs: map[uint64][32]byte{},
		votes: map[uint64]treasury.Vote{}, blocks: map[place]made{}, flood: map[*byte]*flooded{},
		heads: map[uint64]receipt.Head{}, books: books{reports: map[int]report{}},
	}
}

// signed checks promises 1 and 2 against every signature that any honest signer has made, whether or
// not it ever left that signer.
func (w *world) signed(n *node, t *bitcoin.Template) {
	if w.check.restored {
		return
	}
	id := t.ID()
	w.checkScreened(n, t)
	for _, in := range t.Inputs {
		if other, ok := w.check.spender[in.Outpoint]; ok && other != id {
			w.fail("promise 2: %v signed %v, but %v spends one of its coins", n, id, other)
		}
		w.check.spender[in.Outpoint] = id
	}
	for vout, v := range w.payees(t) {
		if v.signed = true; v.status == request.Refused {
			w.fail("promise 1: %v signed for %s, which was refused", n, v.id)
		}
		w.bind(n, v, bitcoin.Outpoint{TxID: id, Index: uint32(vout)})
		w.checkPassed(n, v)
	}
}

// bind checks that a request only ever has one content, one template and one output of that.
func (w *world) bind(n *node, v *version, output bitcoin.Outpoint) {
	if v.chosen != nil && v.chosen != v {
		w.fail("promise 1: %v gives %s other content than it had", n, v.id)
	}
	v.chosen = v
	if output == (bitcoin.Outpoint{}) {
		return
	}
	if v.output != (bitcoin.Outpoint{}) && v.output != output {
		w.fail("promise 1: %v gives %s the output %s, after %s", n, v.id, output.Text(), v.output.Text())
	}
	v.output = output
}

// accepted checks promise 1 against the ledger.
func (w *world) accepted(t *bitcoin.Template) {
	paid := w.payees(t)
	switch {
	case isReturn(t):
		w.count("screening: coin returned")
	case isSweep(t):
		w.count("succession: coins swept")
	case paid == nil && len(t.Inputs) > len(t.Outputs):
		w.count("plan: coins consolidated")
	case paid == nil:
		w.count("plan: coin split")
	case len(paid) > 1:
		w.count("plan: transaction shared")
	}
	for _, v := range paid {
		if v.paid {
			w.fail("promise 1: the ledger accepted a second payment of %s", v.id)
		}
		w.count("ledger: payment accepted")
		v.paid = true
	}
}

func (w *world) dropped(t *bitcoin.Template) {
	for _, v := range w.payees(t) {
		v.paid = false
	}
}

func (w *world) answered(n *node, items []*version, answers []request.Answer, before []request.Status) {
	if len(answers) != len(items) {
		w.fail("%v gave %d answers to %d items", n, len(answers), len(items))
		return
	}
	for i, a := range answers {
		if a.Err != nil && !a.Err.Final() && a.ID == items[i].id && a.Status == request.Unknown {
			w.count("status: left open, " + string(a.Err.Code))
			items[i].leftOpen = a.Err.Message
			if a.Err.Code == request.CodeClosed {
				items[i].late, items[i].abandoned = true, true
			}
			if a.Err.Code != request.CodeKeyNotListed { // which says nothing of the id
				w.told(n, a.Record, before[i])
			}
			continue
		}
		if a.Err != nil || a.ID != items[i].id || a.Status == request.Unknown || a.Conflict == (a.Barred() || bytes.Equal(a.Script, items[i].script)) {
			w.fail("%v answered %s with %+v", n, items[i].id, a)
		}
		if !a.Retry && !a.Conflict && a.Proof.Source == nil {
			w.fail("%v says that %s is %v without a proof", n, a.ID, a.Status)
		}
		if a.Conflict {
			w.count("status: conflict")
		}
		w.told(n, a.Record, before[i])
	}
}

// told checks promise 4 on something that an honest signer tells a client. before is the furthest
// status that any signer had told when the client asked.
func (w *world) told(n *node, record request.Record, before request.Status) {
	if w.check.restored {
		return
	}
	if record.Status < before {
		w.fail("promise 4: %v says that %s is %v, after it was %v", n, record.ID, record.Status, before)
	}
	if record.Status == request.Unknown {
		return
	}
	if record.Barred() {
		w.toldBarred(n, record)
		return
	}
	v := w.clients.byScript[string(record.Script)]
	if v == nil || v.id != record.ID || v.amount != record.Amount || record.Requester != v.requester {
		w.fail("%v tells of a request that nobody made: %+v", n, record)
		return
	}
	w.bind(n, v, bitcoin.Outpoint{TxID: record.TxID, Index: record.Vout})
	w.checkProof(n, record)
	w.checkControls(n, v, record)
	switch refused, cancelled := record.Status == request.Refused, record.Refusal == request.CodeCancelled; {
	case cancelled && record.Rejections == nil && !v.cancelSent && !w.mayCancelAsHeld(n.process.replica.Treasury(), v.withdrawal):
		w.fail("promise 3: %v says that %s is cancelled, though no vote or no pause could have led to that", n, v.id)
	case v.contradicts(record), refused && v.signed:
		w.fail("promise 4: %v says that %s is %v, but it was %v or signed", n, v.id, record.Status, v.status)
	case record.Status == request.Committed && record.TxID == bitcoin.TxID{},
		record.Status == request.Submitted && !w.ledger.seen[record.TxID],
		record.Status == request.Confirmed && !w.ledger.confirmed[record.TxID]:
		w.fail("promise 4: %v says that %s is %v as %v, which is not so", n, v.id, record.Status, record.TxID)
	case v.pause > w.clients.resumed:
		w.fail("pause: %v says that %s is %v, though it was made during a pause that has not ended", n, v.id, record.Status)
	case record.Status > v.status:
		w.moved(n, v.withdrawal, record)
	}
}

// contradicts reports whether a record and what was told before can't be of one request. Only a cancel
// leads from received to refused.
func (r *withdrawal) contradicts(record request.Record) bool {
	switch {
	case r.status == request.Unknown || r.refusal == record.Refusal:
		return false
	case r.status == request.Pending || record.Status == request.Pending:
		return !slices.Contains([]request.Code{request.CodeCancelled, request.CodeExpired}, r.refusal+record.Refusal)
	case record.Refusal == request.CodeCancelled:
		return r.status != request.Received
	}
	return r.refusal != request.CodeCancelled || record.Status != request.Received
}

// checkProof checks a sample of the proofs that come with records, as a client would.
func (w *world) checkProof(n *node, record request.Record) {
	if record.Proof.Source == nil || !w.oneIn(16) {
		return
	}
	if source := record.Proof.Source; !source.Bound() {
		if w.count("status: receipt left to the notary"); source.Chain == receipt.Confirmations || !n.process.mayLackPreimages(source.Statements) {
			w.fail("%v has a proof of chain %d for %s that names no charter", n, source.Chain, record.ID)
		}
		return
	}
	w.count("status: receipt checked")
	r := receipt.Cover([]receipt.Proof{record.Proof})[0].Receipt
	err := n.parser().Verifier.Check(r, []receipt.Fact{record.Fact()})
	if err != nil || (r.Chain == receipt.Confirmations) != (record.Status == request.Confirmed) {
		w.fail("%v gives a receipt of chain %d for %s as %v: %v", n, r.Chain, record.ID, record.Status, err)
	}
}

// mayLackPreimages reports whether every statement without its block is a liar's, or may have come in a
// certificate: from the signer's disk at its start, or with history or a state.
func (p *process) mayLackPreimages(statements []receipt.Statement) bool {
	counts := p.replica.Report(p.clock()).Counts
	return p.starts > 1 || counts.Replayed+counts.Snapshots > 0 ||
		!slices.ContainsFunc(statements, func(s receipt.Statement) bool { return s.Preimage == "" && p.w.nodes[s.Member].liar == nil })
}

// confirmedEarly checks a confirmation that the order doesn't hold yet, and at once asks every signer.
func (w *world) confirmedEarly(n *node, record request.Record) {
	v := w.clients.byScript[string(record.Script)]
	news := v != nil && v.status != request.Confirmed
	if w.told(n, record, request.Unknown); !news {
		return
	}
	w.count("status: confirmed ahead of the order")
	if w.stormy && w.clients.probedAt != w.now {
		w.clients.probedAt = w.now
		for _, other := range w.nodes {
			w.read(other, v.withdrawal)
		}
	}
}

// moved follows up the first news of a status.
func (w *world) moved(n *node, r *withdrawal, record request.Record) {
	w.logf("%v says that %s is %v", n, r.id, record.Status)
	if r.status == request.Unknown && w.oneIn(8) {
		w.checkDurable(r)
	}
	if r.status <= request.Pending && record.Status > request.Pending && !r.bound.released {
		r.bound.rate = w.ledger.highestRate()
	}
	r.status, r.number, r.refusal = record.Status, record.Number, record.Refusal
	if r.status == request.Refused {
		w.count("status: refused, " + string(record.Refusal))
	}
	if w.stormy && w.oneIn(6) { // now is when another signer is most likely to be behind
		w.read(pick(w, w.nodes...), r)
	}
}

// loseAll makes a crash lose every unsynced write.
type loseAll struct{}

func (loseAll) IntN(int) int { return 0 }

// checkDurable checks promise 3: were the power to fail now, a quorum's disks would hold r. A liar,
// or a signer whose disk was replaced since or has lost the block, may have been one of that quorum.
func (w *world) checkDurable(r *withdrawal) {
	w.count("disk: acknowledgement checked")
	holders := 0
	for _, n := range w.nodes[:w.size] {
		if holders < w.quorum && (n.liar != nil || n.replacedAt >= r.madeAt || n.holds(r) || w.lost[n.index].include(r.id)) {
			holders++
		}
	}
	if holders < w.quorum {
		w.fail("promise 3: %s is acknowledged, but synced on only %d disks", r.id, holders)
	}
}

func (n *node) holds(r *withdrawal) bool {
	disk := n.disk.Healed()
	disk.Crash(loseAll{})
	// A batch has an id in quotes, and the operators' cancel has it behind its length.
	if disk.LogsContain(fmt.Appendf(nil, "%q", r.id)) || r.barred && disk.LogsContain(codec.AppendBytes(nil, r.id)) {
		return true
	}
	status, _, err := checkpoint.ReadStatus(disk.State)
	must(err)
	if status == checkpoint.Installing {
		must(checkpoint.Resume(disk.State))
	} else if status != checkpoint.Whole {
		return false
	}
	t, err := treasury.Open(disk.State, n.w.group.Committee)
	if errors.Is(err, treasury.ErrUnconverted) {
		return false
	}
	must(err)
	record, err := t.Lookup(r.requester, r.id)
	return err == nil && (record.Status != request.Unknown || r.barred && awaitsCancel(t, r))
}

// awaitsCancel reports whether a state has the operators' votes to cancel r. Their blocks may be of an era that has ended.
func awaitsCancel(t *treasury.Treasury, r *withdrawal) bool {
	a, err := t.Account(r.treasury)
	return err == nil && slices.ContainsFunc(a.Rules().Pending, func(p treasury.PendingChange) bool {
		return p.Change.Cancels != nil && slices.Contains(p.Change.Cancels.IDs, r.id)
	})
}

// checkState checks that a signer gives up its state only for another.
func (p *process) checkState() {
	whole := p.replica.Treasury() != nil
	if p.hasState && !whole && !p.suspendedByDamage() {
		p.w.fail("promise 3: %v has given up its state, and has no other", p.node)
	}
	p.hasState = whole
}

// madeBlock checks that a signer signs one block a round, unless a replaced disk made it forget,
// and that it derives what the others do.
func (w *world) madeBlock(n *node, b *order.Block) {
	at := place{n.era.offset + b.Round, b.Author}
	earlier, again := w.check.blocks[at]
	if earlier.hash == b.Hash || w.check.restored {
		return
	}
	if again && earlier.at > n.replacedAt {
		w.fail("order: %v signed two blocks in round %d", n, b.Round)
	} else if again {
		w.count("order: twin made by a replaced disk")
	}
	w.check.blocks[at] = made{b.Hash, w.now}
	if b.Round > w.check.top && n.isLatest() {
		w.check.top, w.check.atTop = b.Round, 0
	}
	if b.Round == w.check.top && n.isLatest() {
		w.check.atTop = w.check.atTop.With(b.Author)
	}
	if n.diverged {
		return
	}
	w.checkHead(n, b)
	vote := payload(b).Vote
	if other, ok := w.check.votes[vote.Epoch]; ok && other != vote {
		w.fail("plan: %v derives another hash at epoch %d", n, vote.Epoch)
	}
	w.check.votes[vote.Epoch] = vote
}

// checkHead checks that honest signers attest the same head for an epoch. A checkpoint's head covers the stored
// state and the order's progress.
func (w *world) checkHead(n *node, b *order.Block) {
	head := receipt.ReadHeads(codec.NewReader(b.Attested))[receipt.Outcomes]
	if other, ok := w.check.heads[n.era.offset+head.Height]; ok && other != head {
		w.fail("plan: %v attests another order or state at epoch %d", n, head.Height)
	}
	w.check.heads[n.era.offset+head.Height] = head
}

// watchedHistory checks that all honest signers order the same blocks in each epoch.
type watchedHistory struct {
	store.Log
	n *node
}

func (h watchedHistory) Append(epoch uint64, data []byte) error {
	if w := h.n.w; h.n.liar == nil && !w.check.restored && catchup.IsRecord(data) {
		record, err := catchup.DecodeRecord(h.n.parser().Group, data)
		must(err)
		w.ordered(h.n, record)
	}
	return h.Log.Append(epoch, data)
}

func (w *world) ordered(n *node, r *catchup.Record) {
	agreed, ok := w.check.epochs[n.era.offset+r.Round]
	if ok && agreed != r.Order {
		w.fail("order: %v orders other blocks in epoch %d", n, r.Round)
	}
	if ok {
		return
	}
	w.check.epochs[n.era.offset+r.Round] = r.Order
	w.checkRate(n, r.Epoch)
	w.noteStillOpen(n)
	w.count("order: epoch")
	w.Reached["order: slot skipped"] += w.size - r.Slots.Len()
	if slices.ContainsFunc(r.Blocks, (*order.Block).LeftOut) {
		w.count("order: epoch bounded")
	}
}
