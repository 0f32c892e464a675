package treasury

import (
	"crypto/sha256"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A refusal is for ever, but what the treasury knows of the ledger and of the time may be older than
// the request. So a request that lacks funds or volume gets a second look. The first only notes the
// epoch in which its batch was seen. When the same author orders the batch again, it is refused if
// the treasury has since caught up with that epoch.
//
// A batch may also come again in a new call, after a top-up. So a look counts as a second one
// only if its block says so, and no earlier than the first look that the block names.
//
// Each author has its own notes, which expire by its own clock, so none can spoil another's.

const (
	maxSightings = 16 * MaxBatches // for each author and treasury
	// A sighting gives way to a new one only after this many epochs. Were it sooner, a flood could
	// push out every batch before its second look.
	sightingEpochs = 32
	sightingLife   = time.Minute
)

var (
	errAwaitsLedger = request.Errorf(request.CodeUndecided, "amount",
		"the funds seem too small or too dear to spend, and the group has yet to check them with the ledger; send the same id again")
	errAwaitsClocks = request.Errorf(request.CodeUndecided, "amount",
		"the volume limit seems used up, and the group has yet to check the time; send the same id again")
)

// View is a signer's word that the ledger's feed ended at Head, when asked after the signer had
// executed Epoch. The zero value says nothing.
type View struct{ Epoch, Head uint64 }

type doubts struct {
	store   *paged.Store
	quorum  int
	wanted  uint64 // the last epoch that left a request undecided for funds
	authors []author
}

func newDoubts(s *paged.Store, c *charter.Charter) doubts {
	d := doubts{store: s, quorum: c.Quorum(), authors: make([]author, c.Size())}
	for i := range d.authors {
		d.authors[i].seen = paged.NewBox[sightings](s)
	}
	return d
}

type author struct {
	viewed uint64 // the last epoch of its views whose head is applied
	// Its views that are ahead of the feed. Keeping only the last could starve under a busy ledger.
	first, last View

	seen *paged.Box[sightings]
}

// sightings is the batches that an author has left undecided.
type sightings struct {
	list    []sighting // oldest first
	epochs  map[batchID]uint64
	counts  map[treasuryID]int
	changed bool // the list differs from its page
}

// A batchID begins with the treasury that first doubted the batch. The rest is a hash.
type (
	batchID    [16]byte
	treasuryID [3]byte
)

func (id batchID) treasury() treasuryID { return treasuryID(id[:]) }

type sighting struct {
	batch batchID
	epoch uint64
	clock int64
}

// SecondLook says that the call which brought a batch had it ordered before.
type SecondLook struct {
	Batch int    // its place in [Payload.Batches]
	First uint64 // the epoch of the first look
}

// MarkSecondLook says that the call which brought one of the batches had it ordered before, first in that epoch.
func (p *Payload) MarkSecondLook(batch int, first uint64) {
	p.SecondLooks = append(slices.Clip(p.SecondLooks), SecondLook{batch, first})
}

// firstLook returns the epoch that [Payload.MarkSecondLook] gave a batch, or else the present one.
func (p *Payload) firstLook(batch int, present uint64) uint64 {
	for _, l := range p.SecondLooks {
		if l.Batch == batch {
			return l.First
		}
	}
	return present
}

// WantsView returns the last epoch that needs a [View], or 0.
func (t *Treasury) WantsView() uint64 { return t.group().doubts.wanted }

// AwaitsViews reports whether that epoch still lacks the views of a quorum.
func (t *Treasury) AwaitsViews() bool { return t.group().doubts.viewed() < t.group().doubts.wanted }

// Learnt says up to which epochs the treasury knows what a refusal needs: where the ledger ended, and the time.
type Learnt struct{ ledger, clocks uint64 }

// Learnt returns how far that is now.
func (t *Treasury) Learnt() Learnt { return Learnt{t.group().doubts.viewed(), t.Committed().Epoch} }

// Decidable reports whether a batch that got these answers in that epoch is worth ordering again:
// the treasury has learnt what its undecided requests were waiting for.
func (l Learnt) Decidable(epoch uint64, answers []request.Answer) bool {
	ledger, clocks := l.ledger >= epoch, l.clocks >= epoch
	return !slices.ContainsFunc(answers, func(a request.Answer) bool {
		return a.Err == errAwaitsLedger && !ledger || a.Err == errAwaitsClocks && !clocks || a.Err == errAwaitsEarlier && (!ledger || !clocks)
	})
}

// HeldUp reports whether any of a batch's answers waits only for an earlier one.
func HeldUp(answers []request.Answer) bool {
	return slices.ContainsFunc(answers, func(a request.Answer) bool { return a.Err == errAwaitsEarlier })
}

// viewed returns the last epoch after which a quorum found the ledger no further than it is applied.
func (d *doubts) viewed() uint64 {
	epochs := make([]uint64, 0, charter.MaxSize)
	for i := range d.authors {
		epochs = append(epochs, d.authors[i].viewed)
	}
	return charter.NthHighest(epochs, d.quorum)
}

// observe takes in an epoch's views and clocks, once the feed has reached position.
func (d *doubts) observe(in []Input, epoch, position uint64) {
	for _, block := range in {
		a, view := &d.authors[block.Author], block.Payload.View
		if view.Epoch > a.viewed && view.Epoch < epoch {
			a.last = view
		}
		for seen := a.seen.Peek(); len(seen.list) > 0 && seen.list[0].expired(block.Payload.Clock); {
			a.seen.Get().forgetOldest()
		}
	}
	for i := range d.authors {
		a := &d.authors[i]
		for _, view := range [...]View{a.first, a.last} {
			if view.Head <= position {
				a.viewed = max(a.viewed, view.Epoch)
			}
		}
		if a.first.Epoch <= a.viewed {
			a.first = a.last
		}
	}
}

func (s sighting) expired(clock int64) bool {
	return uint64(max(clock, s.clock)-min(clock, s.clock)) >= uint64(sightingLife.Milliseconds())
}

// doubt returns why a request can't be refused for this reason yet, or nil if it can.
func (a *account) doubt(l *look, refusal request.Code, more load) (why *request.Error) {
	if refusal != request.CodeInsufficientFunds && refusal != request.CodeVolumeLimit {
		return nil
	}
	switch a.take(l); {
	case !l.ledger && a.restsOnCoins(refusal, more.amount-more.exempt):
		why, a.doubts.wanted = errAwaitsLedger, a.agreed.epoch
	case refusal == request.CodeVolumeLimit && !l.clocks:
		why = errAwaitsClocks
	case refusal == request.CodeVolumeLimit && a.lacksForNew(more, a.mostRoom()) != refusal:
		lasting := a.lacksForNew(more, a.rules.MostRoom(a.agreed.votersBeforeTie())) != refusal
		why = a.errTie(lasting, a.rules.Behind(a.agreed.clocksOf(a.agreed.voted)))
	default:
		return nil
	}
	return a.leaveUndecided(l, why)
}

// doubtQuota is [account.doubt] for a request that exceeds its requester's own volume limit.
func (a *account) doubtQuota(l *look, requester int, w *request.Withdrawal) *request.Error {
	voters := a.agreed.clocksOf(a.agreed.voted)
	if a.take(l); l.clocks && a.lacksQuota(requester, w, voters) {
		return nil
	}
	lasting := l.clocks && !a.lacksQuota(requester, w, a.agreed.votersBeforeTie())
	return a.leaveUndecided(l, a.errTie(lasting, a.rules.BehindOnQuota(requester, voters)))
}

// take works out what the treasury knows as of after a batch was first seen.
func (a *account) take(l *look) {
	if !l.taken {
		first := a.doubts.authors[l.Author].seen.Get().see(sighting{identify(l.batch, a.number), a.agreed.epoch, l.Payload.Clock})
		called := l.Payload.firstLook(l.place, a.agreed.epoch)
		first, l.second = max(first, called), called < a.agreed.epoch
		l.taken, l.ledger, l.clocks = true, a.doubts.viewed() >= first, a.agreed.committed().Epoch >= first
	}
}

func (a *account) leaveUndecided(l *look, why *request.Error) *request.Error {
	if !l.noted { // the epoch then needs votes, and those bring clocks that were read after it
		l.noted = true
		a.agreed.note(noteDoubt)
	}
	return why
}

// restsOnCoins reports whether a deposit could overturn a refusal. The fees count towards the volume, and a
// larger coin saves some.
func (a *account) restsOnCoins(refusal request.Code, amount bitcoin.Amount) bool {
	return refusal == request.CodeInsufficientFunds || amount <= a.mostRoom()
}

func identify(b *request.Batch, treasury uint32) batchID {
	text := slices.Clone(b.Key[:])
	for _, w := range b.Items {
		text = appendNumbers(codec.AppendBytes(codec.AppendBytes(text, w.ID), w.Script), uint64(w.Amount), uint64(w.Treasury))
	}
	sum := sha256.Sum256(text)
	sum[0], sum[1], sum[2] = byte(treasury), byte(treasury>>8), byte(treasury>>16)
	return batchID(sum[:])
}

// see returns the epoch in which a batch was first seen, and remembers a new one if there is room.
func (seen *sightings) see(s sighting) uint64 {
	first, known := seen.epochs[s.batch]
	if known {
		return first
	}
	if !seen.hasRoom(s) && s.epoch-seen.list[0].epoch >= sightingEpochs {
		seen.forgetOldest()
	}
	if seen.hasRoom(s) {
		seen.remember(s)
		seen.changed = true
	}
	return s.epoch
}

// hasRoom lets a treasury have as many places as are left free, so one that floods leaves room for the others.
func (seen *sightings) hasRoom(s sighting) bool {
	return seen.counts[s.batch.treasury()]+len(seen.list) < 2*maxSightings
}

func (seen *sightings) remember(s sighting) {
	if seen.epochs == nil {
		seen.epochs, seen.counts = map[batchID]uint64{}, map[treasuryID]int{}
	}
	seen.counts[s.batch.treasury()]++
	seen.list, seen.epochs[s.batch] = append(seen.list, s), s.epoch
}

func (seen *sightings) forgetOldest() {
	oldest := seen.list[0].batch
	delete(seen.epochs, oldest)
	if seen.counts[oldest.treasury()]--; seen.counts[oldest.treasury()] == 0 {
		delete(seen.counts, oldest.treasury())
	}
	seen.list, seen.changed = seen.list[1:], true
	if len(seen.list) == 0 {
		seen.list, seen.epochs, seen.counts = nil, nil, nil
	}
}

func sightingsKey(author int) paged.Key {
	return paged.Key{Space: spaceHead, Part: 1, Page: uint64(author)}
}

func (d *doubts) save(dst []byte) []byte {
	for i := range d.authors {
		a := &d.authors[i]
		seen := a.seen.Get()
		dst = codec.AppendInt(a.last.append(a.first.append(appendNumbers(dst, a.viewed))), len(seen.list))
		if seen.changed && len(seen.list) == 0 {
			d.store.Delete(sightingsKey(i))
		} else if seen.changed {
			d.store.Write(sightingsKey(i), seen.appendSightings)
		}
		seen.changed = false
	}
	return appendNumbers(dst, d.wanted)
}

func (seen *sightings) appendSightings(dst []byte) []byte {
	for _, s := range seen.list {
		dst = appendNumbers(append(dst, s.batch[:]...), s.epoch, uint64(s.clock))
	}
	return dst
}

func (d *doubts) load(head *codec.Reader) {
	for i := range d.authors {
		a := &d.authors[i]
		a.viewed, a.first, a.last = head.Uvarint(), readView(head), readView(head)
		seen, count := a.seen.Get(), head.Int(2*maxSightings)
		if count == 0 {
			continue
		}
		d.store.Read(sightingsKey(i), func(r *codec.Reader) {
			for range count {
				var batch batchID
				r.Fill(batch[:])
				seen.remember(sighting{batch, r.Uvarint(), int64(r.Uvarint())})
			}
		})
	}
	d.wanted = head.Uvarint()
}

func (v View) append(dst []byte) []byte { return appendNumbers(dst, v.Epoch, v.Head) }

func readView(r *codec.Reader) View { return View{r.Uvarint(), r.Uvarint()} }
