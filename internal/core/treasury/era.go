package treasury

import (
	"math"
	"math/bits"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// An era ends on the operators' [charter.Amend], but not at once. A client hears `confirmed` when a quorum has attested
// the ledger's entry, before the order applies it, and the next era begins without the blocks that reported it. So the era
// is first *closing*. A signer then attests no entry that the order has yet to apply, and says [Payload.Ready] once the
// order has applied all that it attested before. The epoch that orders a quorum's word ends the era. That quorum shares an
// honest signer with any that attested an entry, so the last state has every confirmation that a client has heard.
//
// Until then a [charter.Repeal] can call the end off. Signers then attest ahead again, so each word names its vote.

// Closing says how far the era is from its end. The zero value is that of a group which has never voted to end one.
type Closing struct {
	Voted    bool                 // in the present era, and not repealed
	Amended  uint64               // the version to which the last such vote, of any era, raised the group's rules
	Replaces *charter.Replacement `state:"shared"` // while Voted, unless the members stay: see seats.go
	ready    uint32               // the members whose word is ordered
}

// HasReady reports whether the order holds a member's [Payload.Ready].
func (c Closing) HasReady(member int) bool { return c.ready>>member&1 == 1 }

func (c Closing) hasQuorum(of *charter.Charter) bool { return bits.OnesCount32(c.ready) >= of.Quorum() }

// Closing returns that of the present era. After the epoch with [Outcome.EndsEra], it is the next era's.
func (t *Treasury) Closing() Closing { return t.group().closing }

var closingKey = paged.Key{Space: spaceRoster, Part: partClosing}

func (c *Closing) load(s *paged.Store) {
	s.ReadIfAny(closingKey, func(r *codec.Reader) {
		*c = Closing{Voted: r.Bool(), Amended: r.Uvarint(), ready: uint32(r.Int(math.MaxUint32))}
		if r.Len() > 0 {
			c.Replaces = charter.ReadReplacement(r)
		}
	})
}

func (t *Treasury) setClosing(c Closing) {
	t.group().closing = c
	if !c.Voted { // none has taken a place meanwhile, and there may be a new wallet
		t.group().recallMovers()
	}
	page := appendNumbers(codec.AppendBool(nil, c.Voted), c.Amended, uint64(c.ready))
	if c.Replaces != nil {
		page = c.Replaces.Append(page)
	}
	t.store.Set(closingKey, page)
}

// objectionToAmend is [Treasury.objection] for an amendment or its repeal.
func (t *Treasury) objectionToAmend(change charter.Change) *request.Error {
	switch g := t.group(); {
	case !g.has(endsEras):
		return request.Errorf(request.CodeInvalidApproval, "change", "the group runs plan %d, and an era can end only under plan %d; upgrade every signer first", g.gate.version, endsEras)
	case change.Action == charter.Repeal && !g.closing.Voted:
		return request.Errorf(request.CodeInvalidApproval, "change", "no era is closing, so there is nothing to cancel")
	case change.Action == charter.Repeal:
	case t.Closed():
		return request.Errorf(request.CodeInvalidApproval, "change", "the group has closed, so it begins no further era")
	case g.closing.Voted:
		return request.Errorf(request.CodeInvalidApproval, "change", "the era is ending already; wait for that, or cancel it")
	case change.Replaces != nil:
		return t.objectionToReplace(change.Replaces)
	}
	return nil
}

// countReady notes whether the era ends with this epoch. It comes before the epoch's changes of rules, so that no repeal
// takes effect in an epoch that ends the era.
//
// Keys change only once the members that stay could carry on by themselves. Until then payments go on.
func (t *Treasury) countReady(in []Input, out *Outcome) {
	g := t.group()
	before := g.closing
	if !before.Voted {
		return
	}
	after := before
	for _, block := range in {
		if block.Payload.Ready == before.Amended && g.takesReady(before) {
			after.ready |= 1 << block.Author
		}
	}
	if g.reachesClosingPoint(after) {
		g.wallets.survey.passed = true
	}
	if g.mayEnd(after) {
		out.EndsEra, out.Replaces = true, before.Replaces
		after = Closing{Amended: before.Amended}
	}
	if out.EndsEra && before.closingBelow() > 0 {
		out.Replaces = t.closeWallets(*before.Replaces)
	}
	if after != before {
		t.setClosing(after)
	}
}

// mayEnd reports whether an era that is closing waits for nothing more.
func (g *group) mayEnd(c Closing) bool {
	if !c.Voted || !c.hasQuorum(g.charter) {
		return false
	}
	return c.Replaces == nil || g.carriesOn(c.Replaces, c.ready) && !g.paysHomeIn(g.comingWallet(c.Replaces)) && g.closureAwaits() == ""
}

// A [Payload.Ready] is encoded as a span from readySpans on, for the reason that is given at uptimeSpans. It comes just
// before an uptime.
const readySpans = 1 << 54

func withReady(spans []Span, vote uint64) []Span {
	if vote == 0 {
		return spans
	}
	return append(slices.Clip(spans), Span{readySpans, readySpans + vote})
}

func cutReady(spans []Span) (_ []Span, vote uint64) {
	if n := len(spans) - 1; n >= 0 && spans[n].From == readySpans {
		return spans[:n], spans[n].To - readySpans
	}
	return spans, 0
}
