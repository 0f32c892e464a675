package main

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// A bitcoinLog is what the judge keeps of a run with --bitcoin.
type bitcoinLog struct {
	chain
	lists []*entry
	bumps []*entry

	listed, dropped, sped, children int
}

func (l *bitcoinLog) String() string {
	return fmt.Sprintf("%d blocks, %d reorganisations and %d replacements; %d unconfirmed deposits in %d lists, %d of them dropped; %d bumps, %d of them taken, and %d children",
		len(l.blocks), l.reorganised, l.replaced, l.listed, len(l.lists), l.dropped, len(l.bumps), l.sped, l.children)
}

func (j *judge) addBitcoin(e *entry) {
	l := &j.bitcoin
	switch e.Kind {
	case kindOffered, kindBlocks:
		l.add(e)
	case kindShown: // the chain has stood still since its last step in the record
		if difference := l.differs(*e.Unconfirmed, e.Path); difference != "" || e.Return-e.Call > j.within {
			j.violate(wrongUnconfirmed, "the chain stood still from %v, and signer %d's list was not right until %v or later: %s", e.Call, e.Signer, e.Return, difference)
		}
	case kindUnconfirmed:
		if j.checkEnvelope(e); e.HTTP == http.StatusOK {
			l.lists = append(l.lists, e)
		}
	default:
		j.addBump(e)
	}
}

// differs says how a list differs from the chain as it stands, and from the mempool that all nodes surely have.
func (c *chain) differs(list unconfirmed, dropped string) string {
	for txid, offer := range c.offers {
		_, lost := c.lost[txid]
		confirmations := c.confirmations(txid)
		for _, d := range offer.Deposits {
			i := slices.IndexFunc(list.Deposits, func(in incoming) bool { return in.coin() == d.coin() })
			var ok bool
			switch {
			case confirmations >= depth:
				ok = i < 0
			case confirmations > 0 || !lost:
				ok = i >= 0 && list.Deposits[i].Confirmations == confirmations && !list.Deposits[i].Dropped
			case txid == dropped:
				ok = i >= 0 && list.Deposits[i].Dropped
			default: // a node may have taken it back from an undone block
				ok = i < 0 || list.Deposits[i].Confirmations == 0 && (list.Deposits[i].Dropped || len(c.reached[txid]) > 0)
			}
			if !ok {
				return fmt.Sprintf("%+v has %d confirmations (lost before: %v), and is in place %d of %+v", d, confirmations, lost, i, list.Deposits)
			}
		}
	}
	var want []outgoing
	for i := int(c.settled()); i < len(c.blocks); i++ {
		for _, txid := range c.blocks[i] {
			if c.offers[txid] == nil {
				want = append(want, outgoing{txid, len(c.blocks) - i})
			}
		}
	}
	if len(want) != len(list.Payments) || slices.ContainsFunc(want, func(p outgoing) bool { return !slices.Contains(list.Payments, p) }) {
		return fmt.Sprintf("the payments are %+v, and not %+v", want, list.Payments)
	}
	return ""
}

// checkUnconfirmed checks that nothing counted before it was deep enough, and that each list was true of some earlier moment.
func (j *judge) checkUnconfirmed() {
	l, credited := &j.bitcoin, map[string]time.Duration{}
	for _, e := range j.tenants.books.streamed {
		for _, d := range e.Deposits {
			if credited[d.coin()] = e.Return; !l.couldHave(d.TxID, depth, e.Return) {
				j.violate(creditedEarly, "%+v was credited by %v, and got its confirmations at %v", d, e.Return, l.reached[d.TxID])
			}
		}
	}
	for _, e := range l.lists {
		if e.Unconfirmed.Depth != depth {
			j.violate(wrongUnconfirmed, "a depth of %d at %v", e.Unconfirmed.Depth, sight(e, e.Return))
		}
		listed := map[string]bool{}
		for _, in := range e.Unconfirmed.Deposits {
			if at, counts := credited[in.coin()]; counts && at < e.Call || listed[in.coin()] {
				j.violate(wrongUnconfirmed, "%+v is listed twice, or was credited by %v, in a call begun at %v", in, at, sight(e, e.Call))
			}
			listed[in.coin()] = true
			j.checkIncoming(e, in)
		}
		for _, p := range e.Unconfirmed.Payments {
			if p.Confirmations < 1 || l.offers[p.TxID] != nil || !l.couldHave(p.TxID, p.Confirmations, e.Return) {
				j.violate(wrongUnconfirmed, "the payment %+v at %v got its confirmations at %v", p, sight(e, e.Return), l.reached[p.TxID])
			}
		}
	}
}

func (j *judge) checkIncoming(e *entry, in incoming) {
	l, heard := &j.bitcoin, sight(e, e.Return)
	l.listed++
	d, offer := in.deposit, l.offers[in.TxID]
	d.Amount = in.Expected
	if in.Amount != 0 || offer == nil || offer.Call > e.Return || !slices.Contains(offer.Deposits, d) {
		j.violate(wrongUnconfirmed, "no customer had sent %+v by %v", in, heard)
	} else if !l.couldHave(in.TxID, in.Confirmations, e.Return) {
		j.violate(wrongUnconfirmed, "%+v at %v got its confirmations at %v", in, heard, l.reached[in.TxID])
	}
	if !in.Dropped {
		return
	}
	l.dropped++
	if at, lost := l.lost[in.TxID]; !lost || at > e.Return || in.Confirmations > 0 {
		j.violate(wrongUnconfirmed, "%+v at %v is in a block, or was neither replaced nor undone", in, heard)
	}
}
