package main

import (
	"net/http"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
)

// A mined is one of the group's transactions on Bitcoin.
type mined struct {
	fee, vsize int64
	parents    []string
	children   []string // by the statement
}

func newMined(tx *wire.MsgTx, fee int64) *mined {
	m := &mined{fee: fee, vsize: int64(3*tx.SerializeSizeStripped()+tx.SerializeSize()+3) / 4}
	for _, in := range tx.TxIn {
		m.parents = append(m.parents, in.PreviousOutPoint.Hash.String())
	}
	return m
}

func (j *judge) addBump(e *entry) {
	j.tally.calls++
	if j.checkEnvelope(e); e.HTTP != http.StatusOK {
		return
	}
	if len(e.Results) != 1 {
		j.violate(wrongAnswer, "%d results for one bump at %v", len(e.Results), sight(e, e.Return))
		return
	}
	j.bitcoin.bumps = append(j.bitcoin.bumps, e)
	if res := e.Results[0]; res.Error == nil {
		j.observeClaim(e, j.bumped(e), res)
	} else if res.Status != unknown.String() || res.Error.Final != (res.code() == "too_late") {
		j.violate(wrongBump, "%+v got %+v, %+v at %v", e.Orders[0], res, res.Error, sight(e, e.Return))
	}
}

func (j *judge) bumped(e *entry) *claim { return j.claim(claimKey{0, e.Key, e.Orders[0].ID}) }

// addChild checks that a row's child spends from the transaction that it names, or from another child of that.
func (r *replay) addChild(row row) {
	r.bitcoin.children++
	child, parent := r.mined[row.TxID], r.mined[row.SpeedsUp]
	if child == nil || parent == nil ||
		!slices.ContainsFunc(child.parents, func(txid string) bool { return txid == row.SpeedsUp || slices.Contains(parent.children, txid) }) {
		r.violate(wrongBump, "%+v is no child of that transaction on the chain", row)
		return
	}
	parent.children = append(parent.children, row.TxID)
}

// checkBumps holds each answer to a bump against what its payment and that one's children paid in the end.
func (r *replay) checkBumps() {
	for _, e := range r.bitcoin.bumps {
		c, rate, code := r.bumped(e), e.Orders[0].Bump, e.Results[0].code()
		payment := r.mined[c.paidTxID]
		if payment == nil {
			continue // it is lost, which is another rule's
		}
		fee, vsize := payment.fee, payment.vsize
		for _, txid := range payment.children {
			fee, vsize = fee+r.mined[txid].fee, vsize+r.mined[txid].vsize
		}
		var ok bool
		switch {
		case e.Kind == kindCalmBump: // a child is planned for the longest signatures, so it pays a little more
			ok = code == "" && len(payment.children) == 1 && fee >= rate*vsize && fee <= rate*vsize*11/10
		case code == "":
			ok = fee >= rate*vsize && rate <= maxFeeRate && rate*payment.vsize-payment.fee <= c.content.amount/10
		case code == "too_late":
			ok = r.bitcoin.couldHave(c.paidTxID, 1, e.Return)
		default:
			ok = code == "not_bumped" || code == "undecided"
		}
		if code == "" {
			r.bitcoin.sped++
		}
		if !ok {
			r.violate(wrongBump, "a bump of %v to %d got %+v at %v; with %d children it paid %d for %d vbytes, and got its confirmations at %v",
				c.key, rate, e.Results[0].Error, sight(e, e.Return), len(payment.children), fee, vsize, r.bitcoin.reached[c.paidTxID])
		}
	}
}
