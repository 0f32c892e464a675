package treasury

import (
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/treasury/rules"
)

// A held line is reviewed in passes, and a long one takes many epochs. Under [wholePasses]:
//
//  1. A pass is never begun again. Whatever asks for a review meanwhile gets one more pass after it.
//  2. Each line has its own budget, so no line's passes hold up another's.
//  3. A claim under a requester's own limit is the amount of a request in the line forQuota. It stands until that leaves.
//  4. A claim that has gone leaves its limit in doubt until a whole pass has looked for the next: see claims.go.
//
// So a requester with nothing held waits for a pass only after the last claim to the treasury's own limit has gone.

// passes is the state of a line's review. It is zero under earlier plans, and counts for nothing while the line is empty.
type passes struct {
	adopted bool // the line forQuota or forOlder began under [wholePasses], or has been taken over
	again   bool // another pass follows the one under way

	doubted     requesterSet // until the pass under way ends
	doubtedNext requesterSet // until the next ends

	// Of the line forOlder: whose requests have entered it since the last pass began, and whose that pass has yet to see.
	entered, unseen requesterSet
}

// A requesterSet is never changed, only replaced.
type requesterSet struct {
	numbers []int `state:"shared"` // ascending
}

// anyone stands for all requesters.
const anyone = rules.MaxRequester + 1

func (s requesterSet) has(requester int) bool {
	_, found := slices.BinarySearch(s.numbers, requester)
	return found
}

func (s *requesterSet) add(requester int) {
	if i, found := slices.BinarySearch(s.numbers, requester); !found {
		s.numbers = slices.Insert(slices.Clone(s.numbers), i, requester)
	}
}

// doubts reports whether the line may have a request with a claim that is not known, for a requester or for [anyone].
func (l *line) doubts(requester int) bool {
	return l.Len() > 0 && (l.passes.doubted.has(requester) || l.passes.doubtedNext.has(requester))
}

// mayHave reports whether the line forOlder may have a request of a requester's, or of [anyone]'s.
func (l *line) mayHave(requester int) bool {
	among := func(s requesterSet) bool { return s.has(requester) || s.has(anyone) }
	return requester == anyone || !l.passes.adopted || among(l.passes.entered) || among(l.passes.unseen)
}

// noteEntry follows a request into the line forQuota or forOlder.
func (l *line) noteEntry(requester int) {
	l.passes.adopted = l.passes.adopted || l.Len() == 1
	if l.why == forOlder {
		l.passes.entered.add(requester)
	}
}

// askPass has each of the line's requests looked at after this call.
func (l *line) askPass() {
	if l.Len() == 0 {
		return
	}
	if l.passes.again = true; l.unseen == 0 {
		l.turnPass()
	}
}

// doubt is [line.askPass] for the sake of a requester's claim, or [anyone]'s.
func (l *line) doubt(requester int) {
	if l.Len() > 0 && (l.why != forOlder || l.mayHave(requester)) {
		l.passes.doubtedNext.add(requester)
		l.askPass()
	}
}

// turnPass follows the end of a pass, and begins the next if one was asked for.
func (l *line) turnPass() {
	invariant.Assert(l.unseen == 0, "a pass ends before the next begins")
	was := l.passes
	if !was.again {
		l.passes = passes{adopted: was.adopted, entered: was.entered}
		return
	}
	l.passes = passes{adopted: was.adopted, doubted: was.doubtedNext, unseen: was.entered}
	l.unseen, l.least, l.most = l.Len(), 0, 0
}

// makePasses is [account.review] under [wholePasses].
func (a *account) makePasses(budget uint64) {
	a.adoptPasses()
	var looked [reasons]uint64
	for moved := true; moved; {
		moved = false
		a.reviewOutdated()
		for _, why := range held {
			for l := a.backlog.line(why); l.unseen > 0 && looked[why] < budget; looked[why]++ {
				a.reconsider(new(a.records.get(l.Pop())))
				if l.unseen, moved = l.unseen-1, true; l.unseen == 0 {
					l.turnPass()
				}
			}
		}
	}
}

// adoptPasses takes over the held lines of an earlier plan, in which any review may be about any claim.
// An epoch reviews the lines before it admits a request.
func (a *account) adoptPasses() {
	if l := a.backlog.line(forOlder); l.Len() > 0 && !l.passes.adopted {
		l.passes.adopted = true
		l.passes.entered.add(anyone)
		l.passes.unseen.add(anyone)
		if l.unseen > 0 {
			l.passes.doubted.add(anyone)
		}
	}
	if l := a.backlog.line(forQuota); l.Len() > 0 && !l.passes.adopted {
		l.passes.adopted = true
		if a.reviewsQuotas() {
			a.doubtQuotaClaims()
		}
	}
}

// tagPasses stands in a line's place, before the [passes] of the line before it.
const tagPasses = 126

func (p *passes) sets() [4]*requesterSet {
	return [...]*requesterSet{&p.doubted, &p.doubtedNext, &p.entered, &p.unseen}
}

// append adds nothing for the zero value.
func (p *passes) append(dst []byte) []byte {
	if !p.adopted && !p.again {
		return dst
	}
	dst = codec.AppendBool(codec.AppendBool(append(dst, tagPasses), p.adopted), p.again)
	for _, s := range p.sets() {
		dst = codec.AppendInt(dst, len(s.numbers))
		for _, requester := range s.numbers {
			dst = codec.AppendInt(dst, requester)
		}
	}
	return dst
}

func (p *passes) read(r *codec.Reader) {
	p.adopted, p.again = r.Bool(), r.Bool()
	for _, s := range p.sets() {
		s.numbers = readList(r, r.Len(), 1, func(r *codec.Reader) int { return r.Int(anyone) })
	}
}
