package treasury

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// A successor's first records are its predecessor's, under the same numbers, so one rule finds an id
// whichever group recorded it. They have no template here and make no event, and the totals count only
// those that are held.

// inheritBatch is how many requests are written at once.
const inheritBatch = 1 << 16

// CheckSuccessor says whether a group with this charter's policy may follow the one behind a handover.
func CheckSuccessor(c *charter.Charter, h handover.Header) error {
	return rules.New(paged.New(memstore.New().State), spaceRules, c).Inherit(h.Names)
}

func (t *Treasury) inherit(file io.Reader, b *store.Batch) error {
	want := t.charter.Predecessor
	switch {
	case file == nil && !t.charter.IsSuccessor():
		return nil
	case file == nil:
		return fmt.Errorf("the charter succeeds the treasury %s, so founding needs that group's handover file", want.Address)
	case !t.charter.IsSuccessor():
		return errors.New("the charter names no predecessor, so it can't take a handover file")
	}
	in, err := handover.NewReader(file)
	if err != nil {
		return err
	}
	if err := t.first().rules.Inherit(in.Names); err != nil {
		return err
	}
	t.first().unassigned.inherit(in.Unassigned)
	got, err := in.Each(func(r *request.Record) error {
		if err := t.first().inheritRecord(r); err != nil || r.Number%inheritBatch != 0 {
			return err
		}
		t.group().records.save()
		defer b.Reset()
		return t.store.Flush(b)
	})
	if err == nil && got != want {
		return fmt.Errorf("the handover file has %d requests of %s and the digest %x, but the charter names %d of %s and %x",
			got.Requests, got.Address, got.Digest, want.Requests, want.Address, want.Digest)
	}
	return err
}

func (a *account) inheritRecord(r *request.Record) error {
	requester, known := a.rules.Number(r.Requester)
	if !known || r.Status == request.Refused && !slices.Contains(refusals[1:], r.Refusal) {
		return fmt.Errorf("its requester %q or its refusal %q is unknown", r.Requester, r.Refusal)
	}
	a.records.add(hashID(requester, r.ID), requester, [32]byte{}, &request.Withdrawal{ID: r.ID, Script: r.Script, Amount: r.Amount}, r.Refusal)
	switch r.Status {
	case request.Confirmed:
		a.records.setTemplate(a.records.count, 0, int(r.Vout), &r.TxID)
	case request.Received:
		a.totals.Received++
		a.enter(&record{number: a.records.count, amount: r.Amount}, givenUp)
	}
	return nil
}

func (a *account) inherited(r record) bool { return r.number <= a.charter.Predecessor.Requests }
