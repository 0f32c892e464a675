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

// Closing says how far the era is from its end. The zero value is that of a group which has never voted to end one.
type Closing struct {
	Voted   bool   // in the present era
	Amended uint64 // the version to which the last such vote, of any era, raised the group's rules
	ready   uint32 // the members whose word is ordered
}

// HasReady reports whether the order holds a member's [Payload.Ready].
func (c Closing) HasReady(member int) bool { return c.ready>>member&1 == 1 }

// Closing returns that of the present era. After the epoch with [Outcome.EndsEra], it is the next era's.
func (t *Treasury) Closing() Closing { return t.group().closing }

var closingKey = paged.Key{Space: spaceRoster, Part: partClosing}

func (c *Closing) load(s *paged.Store) {
	s.ReadIfAny(closingKey, func(r *codec.Reader) { *c = Closing{r.Bool(), r.Uvarint(), uint32(r.Int(math.MaxUint32))} })
}

func (t *Treasury) setClosing(c Closing) {
	t.group().closing = c
	t.store.Set(closingKey, appendNumbers(codec.AppendBool(nil, c.Voted), c.Amended, uint64(c.ready)))
}

func (t *Treasury) objectionToAmend(change charter.Change) *request.Error {
	switch g := t.group(); {
	case !g.has(endsEras):
		return request.Errorf(request.CodeInvalidApproval, "change", "the group runs plan %d, and an era can end only under plan %d; upgrade every signer first", g.gate.version, endsEras)
	case change.Action == charter.Repeal || change.Replaces != nil:
		return request.Errorf(request.CodeInvalidApproval, "change", "this program can end an era only with the same members")
	case t.Closed():
		return request.Errorf(request.CodeInvalidApproval, "change", "the group has closed, so it begins no further era")
	case g.closing.Voted:
		return request.Errorf(request.CodeInvalidApproval, "change", "the era is ending already")
	}
	return nil
}

// countReady reports whether the era ends with this epoch. It comes before the epoch's changes of rules, so that only
// words which were ordered after the vote count.
func (t *Treasury) countReady(in []Input) (ends bool) {
	before := t.group().closing
	if !before.Voted {
		return false
	}
	after := before
	for _, block := range in {
		if block.Payload.Ready {
			after.ready |= 1 << block.Author
		}
	}
	ends = bits.OnesCount32(after.ready) >= t.charter.Quorum()
	if ends {
		after = Closing{Amended: before.Amended}
	}
	if after != before {
		t.setClosing(after)
	}
	return ends
}

// readySpan encodes [Payload.Ready], for the reason that is given at uptimeSpans. It comes just before an uptime.
var readySpan = Span{1 << 54, 1<<54 + 1}

func withReady(spans []Span, ready bool) []Span {
	if !ready {
		return spans
	}
	return append(slices.Clip(spans), readySpan)
}

func cutReady(spans []Span) (_ []Span, ready bool) {
	if n := len(spans) - 1; n >= 0 && spans[n] == readySpan {
		return spans[:n], true
	}
	return spans, false
}
