package client

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"quorate/internal/core/request"
)

// counts is how many signers an answer takes.
type counts struct {
	weakQuorum int // include an honest one
	// panel is how many are heard when they differ. Among 2*weakQuorum-1 the honest ones are a weak quorum, but a
	// group goes on with only a quorum, which in 3-of-5 or 6-of-7 is fewer.
	panel int
}

func countsOf(weakQuorum, quorum int) counts { return counts{weakQuorum, min(2*weakQuorum-1, quorum)} }

func (g *group) counts() counts { return countsOf(g.charter.WeakQuorum(), g.charter.Quorum()) }

// ballot keeps each signer's latest word on one request, until there is one to believe.
type ballot []vote

type vote struct {
	signer int
	word
}

func (b *ballot) add(signer int, w *word) {
	*b = append(slices.DeleteFunc(*b, func(v vote) bool { return v.signer == signer }), vote{signer, *w})
}

// count returns how many signers have such a word. In a list's ballot, one may have two.
func (b ballot) count(holds func(*word) bool) int {
	var signers signerSet
	for i := range b {
		if holds(&b[i].word) {
			signers = signers.with(b[i].signer)
		}
	}
	return bits.OnesCount32(uint32(signers))
}

func (b ballot) support(w *word) int {
	return b.count(func(other *word) bool { return other.supports(w) })
}

// need returns how many more signers must speak, at the least, if nothing is believed yet.
func (b ballot) need(weakQuorum int) int {
	most := 0
	for i := range b {
		most = max(most, b.support(&b[i].word))
	}
	return max(1, weakQuorum-most)
}

// believed returns a word that an honest signer could have given.
//
// That takes a receipt, or else a weak quorum that says that the request has come at least so far. Unless the
// status is final, as many must say that it has come no further, or liars could show an old one. Honest
// signers may differ while a request moves, but the middle one of 2*weakQuorum-1 always passes.
func (b ballot) believed(n counts) (best word, ok bool) {
	weakQuorum := n.weakQuorum
	for i := range b {
		w := &b[i].word
		if w.proved {
			return *w, true
		}
		latest := w.status.Final() || b.count(func(other *word) bool { return other.status <= w.status }) >= weakQuorum
		if latest && b.support(w) >= weakQuorum && (!ok || w.status > best.status) {
			best, ok = *w, true
		}
	}
	if ok {
		b.vouchForWording(&best, weakQuorum)
		best.undated = b.count(func(w *word) bool { return w.undated }) > 0
		best.figures, ok = b.vouchedFigures(&best, n)
	}
	return best, ok
}

// vouchForWording leaves in w only such text for people as enough signers gave.
func (b ballot) vouchForWording(w *word, weakQuorum int) {
	var noes objections
	w.waiting = ""
	for i := range b {
		v := &b[i]
		same := func(other *word) bool { return other.status == w.status && other.waiting == v.waiting }
		if v.waiting != "" && b.count(same) >= weakQuorum {
			w.waiting = v.waiting
		}
		if w.objection != nil && v.reason() == w.reason() {
			w.objection = cmp.Or(noes.add(v.signer, v.objection, weakQuorum), w.objection)
		}
	}
}

// dissenters returns the signers that contradict the truth.
func (b ballot) dissenters(truth *word) (set signerSet) {
	for i := range b {
		if b[i].contradicts(truth) {
			set = set.with(b[i].signer)
		}
	}
	return set
}

// tally keeps each signer's latest word on one matter.
type tally[V comparable] map[int]V

// add returns how many signers now say v.
func (t *tally[V]) add(signer int, v V) int {
	if *t == nil {
		*t = make(tally[V])
	}
	(*t)[signer] = v
	return t.count(v)
}

func (t tally[V]) count(v V) (n int) {
	for _, said := range t {
		if said == v {
			n++
		}
	}
	return n
}

// most returns the largest camp's word and its size.
func (t tally[V]) most() (v V, n int) {
	for _, said := range t {
		if t.count(said) > n {
			v, n = said, t.count(said)
		}
	}
	return v, n
}

// objections keeps each signer's latest reason for turning one thing down.
type objections struct {
	codes tally[Code]
	texts tally[Error]
}

// add returns the error once enough signers have given its code, and otherwise nil.
func (o *objections) add(signer int, e *Error, weakQuorum int) *Error {
	o.texts.add(signer, Error{Code: e.Code, Field: e.Field, Message: e.Message})
	if o.codes.add(signer, e.Code) < weakQuorum {
		return nil
	}
	text, n := o.texts.most()
	if n < weakQuorum || text.Code != e.Code {
		return request.Errorf(e.Code, "", "signers agree on the code, and explain it differently")
	}
	return &text
}

// objection returns err if every honest signer would give it too: it is final, the key is not
// listed, or the treasury is unknown. Otherwise it returns nil.
func objection(err error) *Error {
	e, ok := errors.AsType[*Error](err)
	if ok && (e.Final() || e.Code == CodeKeyNotListed || e.Code == CodeUnknownTreasury) {
		return e
	}
	return nil
}

// finalError returns err if it is a definite no, and otherwise nil.
func finalError(err error) *Error {
	e, ok := errors.AsType[*Error](err)
	if ok && e.Final() {
		return e
	}
	return nil
}
