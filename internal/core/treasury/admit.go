package treasury

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
)

// admitGroup is how many ids are looked up together.
const admitGroup = 32

var (
	// ErrKeyNotListed is the answer to each withdrawal of a batch whose key the policy lacks.
	ErrKeyNotListed = request.Errorf(request.CodeKeyNotListed, "key",
		"the policy in force names no requester with this key; the request can still be paid if the key is added")
	errShort = request.Errorf(request.CodeShortOfFunds, "amount",
		"the treasury can't pay this after the requests before it; nothing is recorded, so send the same id again after a refill, or cancel it")
	errAwaitsEarlier = request.Errorf(request.CodeUndecided, "", "an earlier withdrawal of its batch has yet to be decided; send the same id again")
	errPaused        = request.Errorf(request.CodePaused, "", "the operators have paused payouts; send the same id again once they resume")
)

// A look is one ordering of a batch.
type look struct {
	Input
	batch *request.Batch
	place int                       // among its block's
	open  map[openID]*request.Error // the ids that it has left open so far
	// The treasuries in which an item awaits the second look. Those behind it wait too, or they would take its funds and
	// volume, and it would be refused for good.
	awaiting map[uint32]bool
	passages []passage // see overtaken.go
	bumps    []bump

	taken          bool // see [account.doubt]; the next three are set
	second         bool // its call has had it ordered before
	ledger, clocks bool // the treasury knows these as of after the batch was first seen
	noted          bool // it is in the transcript
}

// holdsUp reports whether an item that is left open for this reason has those behind it wait. A check that the second look
// still lacks may stay out for as long as some node of the ledger does, so the others don't wait for that.
func (l *look) holdsUp(why *request.Error) bool {
	unchecked := why == errAwaitsLedger || why == errAwaitsClocks && !l.clocks
	return why == errAwaitsCoins || why == errAwaitsHeld || unchecked && !l.second
}

type openID struct {
	requester int
	id        string
}

// admitAll goes through an epoch's batches, and returns the answers that are wanted, and the bumps that are yet to be judged.
func (t *Treasury) admitAll(in []Input) (wanted [][]request.Answer, bumps []bump) {
	t.group().doubts.observe(in, t.group().epoch, t.group().creditedUpTo())
	for _, block := range in {
		for place, batch := range block.Payload.Batches {
			if !t.group().since(6) {
				batch = batch.UnderPlan5()
			}
			if !t.group().has(approversReject) {
				batch = batch.WithoutRejections()
			}
			if !t.group().has(requestersBump) {
				batch = batch.WithoutBumps()
			}
			if !t.group().has(depositsScreened) {
				batch = batch.WithoutReleases()
			}
			l := &look{Input: block, batch: batch, place: place}
			answers := t.admitBatch(l)
			bumps = append(bumps, l.bumps...)
			if block.Answer {
				wanted = append(wanted, answers)
			}
		}
	}
	t.group().events.logOutcomes(t.group().records.count)
	return wanted, bumps
}

// admitBatch records a batch's new requests, and returns its answers if they are wanted.
func (t *Treasury) admitBatch(l *look) (answers []request.Answer) {
	if l.Answer {
		answers = make([]request.Answer, 0, len(l.batch.Items))
	}
	var senders senders
	foreign := cmp.Or(t.errForeign(l.batch), t.errAddressAlone(l.batch))
	for items := range slices.Chunk(l.batch.Items, admitGroup) {
		t.warmSenders(items)
		t.findSenders(&senders, l.batch, foreign, items, func(n uint32) *account { return t.prepare(t.wake(n), false) })
		hashes := hashIDs(&senders, items)
		t.group().records.ids.Prefetch(hashes[:len(items)])
		for i, from := range senders[:len(items)] {
			reply := request.Answer{Record: request.Record{ID: items[i].ID}, Err: cmp.Or(from.err, items[i].Invalid)}
			switch {
			case reply.Err != nil:
			case items[i].Release:
				reply.Err = from.account.release(l.batch.Key[:], items[i].ID)
			default:
				from.account.answer(&reply, l, hashes[i], from.requester, &items[i])
			}
			if l.Answer {
				answers = append(answers, reply)
			}
			if items[i].Bump > 0 && reply.Err == nil {
				l.queueBump(from, hashes[i], &items[i], answers)
			}
		}
	}
	l.noteOvertaken()
	return answers
}

// A sender is the requester whose withdrawal it is, or why the withdrawal is passed over.
type sender struct {
	account   *account
	requester int
	err       *request.Error
}

type senders [admitGroup]sender

// findSenders gets an account once for each run of withdrawals from it. foreign, if set, is why the whole batch is passed over.
func (t *Treasury) findSenders(found *senders, b *request.Batch, foreign *request.Error, items []request.Withdrawal, get func(uint32) *account) {
	foreign = cmp.Or(foreign, t.group().errRetired(b.Key[:]))
	for i := range items {
		switch n := items[i].Treasury; {
		case i > 0 && sameRole(&items[i], &items[i-1]):
			found[i] = found[i-1]
		case foreign != nil || n >= t.Treasuries():
			found[i] = sender{err: cmp.Or(foreign, request.ErrUnknownTreasury)}
		case items[i].Release:
			found[i] = get(n).releaser(b.Key[:])
		case items[i].Reviews != "":
			found[i] = get(n).approved(b.Key[:], &items[i])
		default:
			found[i] = get(n).sender(b.Key[:])
		}
	}
}

// sameRole reports whether a key that may send one of two items may send the other, and for the same requester.
func sameRole(x, y *request.Withdrawal) bool {
	return x.Treasury == y.Treasury && x.Reviews == y.Reviews && x.Release == y.Release && (x.Reason == "") == (y.Reason == "")
}

// errForeign returns an error for a batch that is not for this charter. Signers turn it away when it arrives,
// but a faulty one may put it in a block.
func (t *Treasury) errForeign(b *request.Batch) *request.Error {
	if b.NamesAnother(t.charter.Fingerprint()) {
		return request.ErrOtherCharter
	}
	if t.charter.NeedsTag() && !b.Names(t.charter.Fingerprint()) {
		return request.ErrNoTag
	}
	return nil
}

// errAddressAlone returns an error for a batch from a valid block that would be as valid under another charter on the
// same keys. A stored block doesn't say which audience a signature matched, so this may check it again.
func (t *Treasury) errAddressAlone(b *request.Batch) *request.Error {
	c := t.charter
	if !t.group().has(batchesNameCharter) || !slices.Contains(c.Audiences(), c.Address()) {
		return nil
	}
	if !b.Names(c.Fingerprint()) && b.Verify(c.Address()) == nil {
		return request.ErrAddressAlone
	}
	return nil
}

func (a *account) sender(key []byte) sender {
	name, known := a.rules.Policy().Requester(key)
	if !known {
		return sender{err: ErrKeyNotListed}
	}
	requester, _ := a.rules.Number(name)
	return sender{account: a, requester: requester}
}

// findOwn returns the record that an id has under its requester's name, or a former one.
func (a *account) findOwn(hash uint64, requester int, w *request.Withdrawal) (record, bool) {
	if r, found := a.records.find(hash, requester, w.ID); found {
		return r, true
	}
	return a.findRenamed(new(a.rules.Past(requester)), w)
}

// answer fills in what becomes of a valid item.
func (a *account) answer(reply *request.Answer, l *look, hash uint64, requester int, w *request.Withdrawal) {
	r, found := a.findOwn(hash, requester, w)
	switch {
	case found && r.old():
		reply.Number, reply.Err = r.number, ErrOld
	case found && a.inDoubt(r):
		reply.Err = a.doubtAbout(r)
	case found && (w.HasOnlyID() || r.asks(w)):
		reply.Retry, reply.Err = true, a.actOn(&r, l.batch.Key, w)
	case found:
		// A conflict is final for its sender, so a quorum must have seen it the same way.
		a.agreed.note(noteConflict, r.number, uint64(w.Amount))
		a.agreed.transcript = codec.AppendBytes(a.agreed.transcript, w.Script)
		a.totals.Conflicts++
		reply.Conflict = true
	case w.Reviews != "":
		reply.Err = errUnrequested
	case w.Bump > 0:
		reply.Err = errBumpsUnknown
	case a.rules.Closed() && !w.Cancel, !a.barsIDs():
		reply.Err = a.errClosed()
	case a.paused() && !w.Cancel:
		reply.Err = errPaused
	case a.agreed.lacksRoom():
		reply.Err = errNoRoom
	default:
		reply.Err = a.decide(l, hash, requester, w)
		if reply.Err == nil && l.Answer {
			r = a.records.get(a.records.count)
		}
	}
	if l.Answer && reply.Err == nil {
		reply.Record = a.describe(r, w.ID)
	}
}

// actOn applies a cancel, a rejection or an approval to its request, and brings r up to date. It only checks a bump. A retry changes nothing.
func (a *account) actOn(r *record, key [32]byte, w *request.Withdrawal) (why *request.Error) {
	switch {
	case w.Cancel && a.cancelsTooEarly(r):
		return errUnresumed
	case w.Cancel:
		a.cancel(r)
	case w.Bump > 0:
		return a.errNoBump(r, bitcoin.Amount(w.Bump))
	case w.Reason != "":
		why = a.reject(r, key, w.Reason)
	case w.Reviews != "":
		a.renewClaims()
		why = a.approve(r, key)
	default:
		return nil
	}
	*r = a.records.get(r.number)
	return why
}

// decide records a new id, or returns why it is left open.
func (a *account) decide(l *look, hash uint64, requester int, w *request.Withdrawal) *request.Error {
	if w.Cancel {
		return a.bar(requester, w.ID)
	}
	if why := l.open[openID{requester, w.ID}]; why != nil { // of one id twice in a batch, the first stands
		return why
	}
	var refusal request.Code
	why := cmp.Or(a.errMayBePaid(requester, w), a.errRepeat(requester, w))
	if why == nil {
		refusal, why = a.judge(l, requester, w)
	}
	if why == nil && refusal == request.CodeVolumeLimit && a.agreed.has(volumeNeverFinal) {
		why = a.errVolumeMayCome(requester, w)
	}
	if why == errShortOfVolume && !a.agreed.has(turnedAwayKept) {
		a.noteShort(hash, w.Amount)
	}
	if a.agreed.since(6) {
		if why == nil {
			why = a.errOvertaken(refusal, hash, requester, w)
		}
		a.keepOrder(l, hash, w, refusal, why)
	}
	if why != nil && a.agreed.has(turnedAwayKept) {
		a.noteTurnedAway(why, hash, requester, w)
	}
	switch {
	case why == nil:
		a.record(hash, requester, l.batch.Key, w, refusal)
	case l.open == nil:
		l.open = map[openID]*request.Error{{requester, w.ID}: why}
	default:
		l.open[openID{requester, w.ID}] = why
	}
	return why
}

// keepOrder notes what a verdict means for the rest of its batch.
func (a *account) keepOrder(l *look, hash uint64, w *request.Withdrawal, refusal request.Code, why *request.Error) {
	switch {
	case l.holdsUp(why):
		if l.awaiting == nil {
			l.awaiting = map[uint32]bool{}
		}
		l.awaiting[a.number] = true
	case a.mayBeOvertaken(refusal, why):
		l.passages = append(l.passages, a.openPassage(hash, refusal))
	case len(l.passages) > 0 && why == nil && refusal == "":
		l.passages = append(l.passages, passage{account: a, taken: w.Amount + a.wallet.Margin(a.rate)})
	}
}

// judge returns why a new request is refused, or why it is left open, or else takes it under the guard.
func (a *account) judge(l *look, requester int, w *request.Withdrawal) (request.Code, *request.Error) {
	if refusal := a.refusalOf(requester, w); refusal != "" {
		return refusal, nil
	}
	if a.backlog.isFull() {
		return "", errLinesFull
	}
	if a.rules.Reviews(w) {
		return "", a.errNoReview(w.Amount)
	}
	if l.awaiting[a.number] {
		a.doubts.wanted = a.agreed.epoch // the second look must be able to judge this one too
		return "", a.leaveUndecided(l, errAwaitsEarlier)
	}
	a.renewClaims()
	c := a.newCandidate(requester, w)
	switch lack, g := a.lackOf(&c); lack {
	case forFees: // like a lack of funds, a deposit may have cured it
		return "", cmp.Or(a.doubt(l, request.CodeInsufficientFunds, c.more), a.errTooDear(c.bill))
	case forQuota:
		return request.CodeVolumeLimit, a.doubtQuota(l, requester, w)
	case forVolume:
		return request.CodeVolumeLimit, a.doubt(l, request.CodeVolumeLimit, c.more)
	case forFunds:
		why := a.doubt(l, request.CodeInsufficientFunds, c.more)
		if why == nil && (w.RetryIfShort || l.batch.RetryIfShort || a.retriesIfShort()) {
			why = errShort
		}
		return request.CodeInsufficientFunds, why
	case forCoins:
		a.endGather() // or it would be left open for as long as the others gather
		return "", errAwaitsCoins
	default:
		if a.claimInDoubt(requester, w) {
			return "", errAwaitsHeld
		}
		a.backlog.guard = g
		return "", nil
	}
}

// retriesIfShort reports whether a lack of funds leaves an id free, whatever its sender asks. The simulated ledger says
// where its feed ends. A Bitcoin node that is cut off can't know that it lacks the block with a deposit.
func (a *account) retriesIfShort() bool {
	return a.rules.Policy().RetryIfShort || a.charter.OnBitcoin() && a.agreed.has(fundsNeverFinal) || a.awaitsFunds()
}

// record uses up an id.
func (a *account) record(hash uint64, requester int, key [32]byte, w *request.Withdrawal, refusal request.Code) {
	content := a.records.add(hash, requester, key, w, refusal)
	a.agreed.noteBytes(noteRequest, content)
	if a.roster.count > 1 {
		a.statement.Push(a.records.count)
	}
	if refusal != "" {
		a.totals.Refused++
		return
	}
	a.totals.Received++
	r := record{number: a.records.count, requester: requester, script: w.Script, amount: w.Amount}
	if a.rules.Reviews(w) {
		a.beginReview(&r)
		return
	}
	a.records.setAllowance(r.number, a.newBill(w).allowance)
	a.countVolume(&r)
	a.enter(&r, forTurn)
}

// asks reports whether a withdrawal is a retry of r. A barred id, which has no amount, answers any.
func (r record) asks(w *request.Withdrawal) bool {
	return r.amount == 0 || r.amount == w.Amount && bytes.Equal(r.script, w.Script)
}
