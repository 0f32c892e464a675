package group

import (
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// attester gives peers the signer's word on the chain of outcomes, and the certificates that it holds.
type attester struct {
	*env
	order    *order.Orderer
	outcomes *Outcomes
	storage  *storage

	horizon   uint64            // see trim
	replayed  catchup.Certified // of the last history that was adopted; its statements may be of later epochs
	statement *receipt.Statement
	unsent    held[receipt.Statement]
	statedAt  time.Time
	seconded  *receipt.Statement // see [State.Second]
	owed      []*PeerStatus      // by peer: the last that went out while a statement was held
}

func newAttester(e *env, o *order.Orderer, outcomes *Outcomes, st *storage) *attester {
	a := &attester{env: e, order: o, outcomes: outcomes, storage: st, horizon: o.Next(), owed: make([]*PeerStatus, e.cfg.Charter.Size())}
	o.Keep(a.horizon)
	a.hearAll(&st.stored.Certificate)
	return a
}

func (a *attester) hearAll(c *receipt.Certificate) {
	for i := range c.Statements {
		a.outcomes.Hear(&c.Statements[i])
	}
}

// hearCertified takes the checked certificate of an epoch that the signer has planned. The chain can't count statements
// of later epochs yet, and where a certificate takes every member it has no others.
func (a *attester) hearCertified(c catchup.Certified) {
	if a.hearAll(&c.Certificate); c.Epoch > a.replayed.Epoch && c.Epoch < a.order.Next() {
		a.replayed = c
	}
}

// proven returns the last epoch of which the signer can give a peer a certificate, and whether it can.
func (a *attester) proven() (uint64, bool) {
	if a.replayed.Epoch > max(a.outcomes.Vouched(), a.storage.stored.Epoch) {
		return a.replayed.Epoch, true
	}
	if vouched := a.outcomes.Vouched(); vouched > 0 && (vouched >= a.storage.stored.Epoch || !a.storage.stored.certified()) {
		return vouched, true
	}
	return a.storage.stored.Epoch, a.storage.stored.certified()
}

// Second has the member's statuses attest a head that it has not derived, until it gets there. The caller must know that
// an honest member has.
func (s *State) Second(head receipt.Head) {
	if a := s.attester; a.seconded == nil {
		a.seconded = a.parser.Verifier.Sign(a.self, a.cfg.Identity, receipt.Heads{receipt.Outcomes: head})
	}
}

// attestation returns the signer's statement of a recent epoch, outside any block. Like a block it
// stands for all that came before being on the disk, so it costs a sync, and is seldom renewed.
func (a *attester) attestation(now time.Time) *receipt.Statement {
	head := a.outcomes.Head()
	if a.seconded != nil && a.seconded.Heads[receipt.Outcomes].Height > head.Height {
		return a.seconded
	}
	recent := a.statement != nil && (a.statement.Heads[receipt.Outcomes] == head || now.Sub(a.statedAt) < probeInterval/2)
	if !recent && a.unsent.signed == nil && a.err == nil {
		a.unsent = hold(a.parser.Verifier.Sign(a.self, a.cfg.Identity, receipt.Heads{receipt.Outcomes: head}), a.storage)
	}
	return a.statement
}

// trim drops old links, and the blocks that no peer needs: it can have history up to the last epoch
// that has a certificate, and must decide the rest for itself. An epoch that stands alone counts without
// a certificate, since a peer can have its evidence: see [fetcher.showEvidence].
func (a *attester) trim(now time.Time) {
	proven, _ := a.proven()
	a.horizon = max(a.horizon, proven+1)
	a.order.Keep(a.horizon)
	a.outcomes.Trim(now, min(proven, a.storage.oldestPending()))
}

// certified returns the signer's latest certificate, for a peer that asks for history.
func (a *attester) certified() (c catchup.Certified) {
	if a.replayed.Epoch > max(a.outcomes.Vouched(), a.storage.stored.Epoch) {
		return a.replayed
	}
	if stored := &a.storage.stored; stored.Epoch > a.outcomes.Vouched() && stored.certified() {
		return catchup.Certified{Epoch: stored.Epoch, Certificate: stored.Certificate}
	}
	c.Epoch = a.outcomes.Vouched()
	c.Certificate, _ = a.outcomes.Certify(c.Epoch)
	return c
}

// storeCertificate adds the latest certificate to the history. The signer's next block syncs it.
func (a *attester) storeCertificate() {
	if c := a.certified(); len(c.Statements) > 0 && a.err == nil {
		a.OK(c.Store(a.disk.History))
		a.storage.adoptions++
	}
}
