package salvage

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/tag"
)

// shownTag is a transaction's tag. At most one field is set.
type shownTag struct{ sequence, lockTime uint32 }

func tagShownBy(tx *bitcoin.Tx) shownTag {
	if tag.KindOf(tx) != tag.Payment {
		return shownTag{}
	} else if tag.IsSequence(tx.Sequence(0)) {
		return shownTag{sequence: tx.Sequence(0)}
	}
	return shownTag{lockTime: tx.LockTime}
}

// tagsOf returns those that a transaction for these ids can have. None pays several requesters.
func (p *Payments) tagsOf(ids ...name) []shownTag {
	subject := tag.Of(nil, ids[0].requester)
	for _, id := range ids {
		if id.requester != ids[0].requester {
			return nil
		}
		subject = subject.Add([]byte(id.id))
	}
	return []shownTag{{sequence: subject.Sequence(p.tagKey)}, {lockTime: subject.LockTime()}}
}

// withdrawal is an id, with one address and amount that it was sent for.
type withdrawal struct {
	name
	handover.Content
}

func withdrawalOf(r *request.Record) withdrawal { return withdrawal{nameOf(r), handover.ContentOf(r)} }

// payment is an output, with its transaction's tag.
type payment struct {
	shownTag
	handover.Content
	treasury uint32
}

// proofs says which payment was made for a withdrawal.
type proofs map[withdrawal]bitcoin.Outpoint

// A match is an unclaimed transaction, and withdrawals for its first outputs that give its tag.
type match struct {
	tx   *transaction
	paid []withdrawal
}

// prove finds the payments of requests that have none yet. A tag is short, so among many equal payments some match by
// chance. A match therefore counts only if it is the only one of its transaction, and of each of its withdrawals.
func (p *Payments) prove(open []request.Record) proofs {
	matches := p.matches(open)
	ofTx, ofWithdrawal := map[*transaction]int{}, map[withdrawal]int{}
	for _, m := range matches {
		ofTx[m.tx]++
		for _, w := range m.paid {
			ofWithdrawal[w]++
		}
	}
	proven := proofs{}
	for _, m := range matches {
		if ofTx[m.tx] > 1 || slices.ContainsFunc(m.paid, func(w withdrawal) bool { return ofWithdrawal[w] > 1 }) {
			continue
		}
		for vout, w := range m.paid {
			proven[w] = bitcoin.Outpoint{TxID: m.tx.id, Index: uint32(vout)}
		}
	}
	return proven
}

// matches does no search. It looks up the tag of a lone payment, and tries that of a shared transaction only if
// its outputs leave no choice.
func (p *Payments) matches(open []request.Record) (found []match) {
	alone, fitting := map[payment][]withdrawal{}, map[payment][]withdrawal{}
	unrefused := map[payment]bool{}
	for i := range open {
		if open[i].Status == request.Received {
			unrefused[payment{Content: handover.ContentOf(&open[i]), treasury: open[i].Treasury()}] = true
		}
	}
	for i := range open {
		w := withdrawalOf(&open[i])
		own := payment{Content: w.Content, treasury: open[i].Treasury()}
		if open[i].Status == request.Received || !unrefused[own] { // a refused request is often sent again under a new id
			fitting[own] = append(fitting[own], w)
		}
		for _, own.shownTag = range p.tagsOf(w.name) {
			alone[own] = append(alone[own], w)
		}
	}
	for _, tx := range p.order {
		switch payees := p.payees(tx); {
		case tx.tag == shownTag{} || payees[0].claimant != 0:
		case len(payees) == 1:
			for _, w := range alone[payment{tx.tag, payees[0].Content, tx.treasury}] {
				found = append(found, match{tx, []withdrawal{w}})
			}
		default:
			if paid, ids := onlyChoice(tx.treasury, payees, fitting); paid != nil && slices.Contains(p.tagsOf(ids...), tx.tag) {
				found = append(found, match{tx, paid})
			}
		}
	}
	return found
}

// onlyChoice returns nothing unless exactly one withdrawal fits each output.
func onlyChoice(treasury uint32, payees []output, fitting map[payment][]withdrawal) (paid []withdrawal, ids []name) {
	for _, out := range payees {
		fit := fitting[payment{Content: out.Content, treasury: treasury}]
		if len(fit) != 1 {
			return nil, nil
		}
		paid, ids = append(paid, fit[0]), append(ids, fit[0].name)
	}
	return paid, ids
}
