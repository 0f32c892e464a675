package treasury

import (
	"bytes"
	"errors"
	"fmt"

	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// Remains is what one stopped signer knows of a group that can't close. No quorum stands behind it,
// so it says only which transaction was planned for a request, and the ledger says whether that paid.
type Remains struct{ t *Treasury }

// Remains ends a treasury's use: it must not be applied to or flushed again.
func (t *Treasury) Remains() Remains { return Remains{t} }

// NoRemains stands for a signer that has lost its state. The store must be empty.
func NoRemains(empty store.KV, c *charter.Charter) Remains {
	t := newTreasury(empty, c)
	t.first().rules.TraceAncestors()
	return t.Remains()
}

// Charter returns the group's.
func (r Remains) Charter() *charter.Charter { return r.t.charter }

// Policy returns the last one that the signer knew of. The group may have changed it since.
func (r Remains) Policy() *charter.Policy { return r.t.first().rules.Policy() }

// Treasuries returns how many the signer knew of. Everything else here is about treasury 0.
func (r Remains) Treasuries() uint32 { return r.t.Treasuries() }

// Requests returns how many requests are recorded. They are numbered from 1.
func (r Remains) Requests() uint64 { return r.t.group().records.count }

// Knows reports whether a policy has ever listed the requester.
func (r Remains) Knows(requester string) bool {
	_, known := r.t.first().rules.Number(requester)
	return known
}

// Requesters returns the names that it knows.
func (r Remains) Requesters() []string { return r.t.first().rules.Requesters() }

// AddRequester makes known one that the group listed after this state.
func (r Remains) AddRequester(name string) { r.t.first().rules.AddName(name) }

// Header returns that of a handover with so many requests: the recorded ones, and then the forgotten.
func (r Remains) Header(requests uint64) (h handover.Header, err error) {
	defer paged.Catch(&err)
	if r.t.Treasuries() > 1 {
		return h, errors.New("the ids of a group with several treasuries can't be salvaged")
	}
	h, _ = r.t.Handover()
	h.Requests, h.Names, h.Unassigned = requests, r.t.first().rules.AppendNames(nil), r.t.first().unassigned.all()
	return h, nil
}

func (r Remains) beganUnderRules1() bool {
	return r.t.charter.PlanVersion < 2 && !r.t.charter.IsSuccessor()
}

// CheckNames fails unless a handover has the signer's requesters and keys. With those goes the number of the last
// request of rules 1. A signer that has recorded none under later rules knows only that it is no less than its own
// last: it never saw those rules end, or may have ended them itself after a restore.
func (r Remains) CheckNames(h handover.Header) error {
	own, err := r.Header(h.Requests)
	if err != nil {
		return err
	}
	names, last := rules.CutLastOld(h.Names)
	ownNames, least := rules.CutLastOld(own.Names)
	most := least
	if r.beganUnderRules1() && r.Requests() == least {
		most = h.Requests
	}
	switch {
	case last < least:
		return fmt.Errorf("the handover has %d requests from version 1 of the plan, and this data folder has %d: salvage this one", last, least)
	case last > most || !bytes.Equal(names, ownNames):
		return errors.New("the handover has other requesters or keys than this data folder; if they changed after one of the two, that one is too old")
	}
	return nil
}

// Request returns a recorded request, with the txid of any template that it has. Its status is Refused
// or Received, unless a predecessor confirmed it.
func (r Remains) Request(number uint64) (found request.Record, err error) {
	defer paged.Catch(&err)
	stored := r.t.group().records.get(number)
	a := r.t.ownerOf(stored.requester)
	if a.status(stored) == request.Refused {
		return a.describe(stored, string(stored.id)), nil
	}
	found = a.describeAt(stored, string(stored.id), request.Received)
	if stored.reason() == planned {
		if found.TxID, found.Vout = stored.txid(), stored.vout(); a.inherited(stored) {
			found.Status = request.Confirmed
		}
	}
	return found, nil
}

// EachDeposit passes each the deposits that the signer had seen, oldest first.
func (r Remains) EachDeposit(each func(Deposit)) error {
	for after := uint64(0); ; {
		page, more, err := r.t.First().Deposits(after, eventsInPage)
		for _, d := range page {
			each(d)
		}
		if after += uint64(len(page)); err != nil || !more {
			return err
		}
	}
}

// Position returns how far the signer had read the ledger.
func (r Remains) Position() uint64 { return r.t.Position() }

// Confirmed reports whether the signer had seen a recorded request's payment on the ledger.
func (r Remains) Confirmed(number uint64) (_ bool, err error) {
	defer paged.Catch(&err)
	return r.t.first().status(r.t.group().records.get(number)) == request.Confirmed, nil
}

// Number returns that of the request which a retry of sent would find, or 0. Its requester must be known.
func (r Remains) Number(sent *request.Record) (number uint64, err error) {
	defer paged.Catch(&err)
	requester, _ := r.t.first().rules.Number(sent.Requester)
	if own, found := r.t.group().records.find(hashID(requester, sent.ID), requester, sent.ID); found {
		return own.number, nil
	}
	own, _, possible := r.t.first().searchPast(new(r.t.first().rules.Past(requester)), sent.ID)
	for _, old := range possible {
		if old.asks(&request.Withdrawal{Script: sent.Script, Amount: sent.Amount}) {
			return old.number, nil
		}
	}
	return own.number, nil
}
