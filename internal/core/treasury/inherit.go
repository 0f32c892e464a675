package treasury

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// A successor's first records are its predecessor's, under the same numbers, so one rule finds an id
// whichever group recorded it. They have no template here and make no event but a cancel's, and the totals count only
// those that were unpaid.

// So many requests, or treasuries, are written at once.
const inheritBatch, inheritedAccounts = 1 << 16, 1 << 10

// CheckSuccessor says whether a group with this charter's policy may follow the one behind a handover.
func CheckSuccessor(c *charter.Charter, h handover.Header) error {
	return rules.New(paged.New(memstore.New().State), spaceRules, c).Inherit(h.Names)
}

// CheckBequest is [CheckSuccessor] for one of several treasuries.
func CheckBequest(c *charter.Charter, n uint32, left *handover.Bequest) error {
	_, err := inheritBook(paged.New(memstore.New().State), c, n, left)
	return err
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
	if in.Treasuries != want.Treasuries {
		return fmt.Errorf("the handover file has %d treasuries, but the charter names %d", max(in.Treasuries, 1), max(want.Treasuries, 1))
	}
	if in.NeedsSalvagePlan() && t.charter.PlanVersion < charter.FirstSalvagePlan {
		return fmt.Errorf("the handover file needs a charter with a plan_version of %d or later", charter.FirstSalvagePlan)
	}
	if err := t.inheritRules(in, b); err != nil {
		return err
	}
	t.inheritUnassigned(in.Unassigned)
	got, err := in.Each(func(r *request.Record) error {
		if err := t.inheritRecord(r); err != nil || r.Number%inheritBatch != 0 {
			return err
		}
		return t.flushInherited(b)
	})
	if err == nil && got != want {
		return fmt.Errorf("the handover file has %d requests of %s and the digest %x, but the charter names %d of %s and %x",
			got.Requests, got.Address, got.Digest, want.Requests, want.Address, want.Digest)
	}
	return err
}

// inheritRules leaves the successor paused. The funds come later, and an id that is refused for lack of them is used up.
func (t *Treasury) inheritRules(in *handover.Reader, b *store.Batch) error {
	pause, r := charter.Change{Action: charter.Pause}, &t.group().roster
	if in.Treasuries == 0 {
		t.first().rules.Follow(pause)
		return t.first().rules.Inherit(in.Names)
	}
	r.rules.Get().Follow(pause)
	return in.Bequests(func(n uint32, left *handover.Bequest) error {
		book, err := inheritBook(t.store, t.charter, n, left)
		if err != nil {
			return err
		}
		t.store.Set(awaitedKey(n), appendNumbers(nil, uint64(left.Funds)))
		if n == 0 {
			t.first().rules = *book
			return nil
		}
		if t.enrol(book); n%inheritedAccounts != 0 {
			return nil
		}
		return t.flushInherited(b)
	})
}

// inheritBook returns the first rules of one of several treasuries. The charter has the policy of treasury 0.
func inheritBook(s *paged.Store, c *charter.Charter, n uint32, left *handover.Bequest) (*rules.Book, error) {
	policy := left.Policy
	if n == 0 {
		policy = &c.Policy
	}
	if err := c.CheckChange(charter.Change{Action: charter.SetPolicy, Policy: policy}); err != nil {
		return nil, err
	}
	book := rules.Create(s, spaceRules, c, n, policy)
	if err := book.Inherit(left.Names); err != nil {
		return nil, err
	}
	if left.Paused {
		book.Follow(charter.Change{Action: charter.Pause})
	}
	if left.RetiredTo == "" {
		return book, nil
	}
	retire := charter.Change{Action: charter.Retire, Successor: left.RetiredTo}
	if err := c.CheckChange(retire); err != nil {
		return nil, err
	}
	book.Follow(retire)
	return book, nil
}

// flushInherited keeps the memory that a founding takes from growing with the file.
func (t *Treasury) flushInherited(b *store.Batch) error {
	t.group().records.save()
	t.saveAccounts()
	err := t.store.Flush(b)
	b.Reset()
	t.trimAccounts()
	return err
}

func (t *Treasury) inheritRecord(r *request.Record) error {
	n, name := request.SplitRequester(r.Requester)
	if n >= t.Treasuries() {
		return fmt.Errorf("its treasury %d is unknown", n)
	}
	box := t.boxOf(n)
	if sums := &t.group().roster.sums; n > 0 { // treasury 0 is enrolled last
		t.accounts.markUnsaved(t.group().epoch, []Line{{Treasury: n}})
		sums.add(box.Get(), -1)
		defer sums.add(box.Get(), +1)
	}
	return box.Get().inheritRecord(name, r)
}

func (a *account) inheritRecord(name string, r *request.Record) error {
	requester, known := a.rules.Number(name)
	if !known || r.Status == request.Refused && !slices.Contains(refusals[1:], r.Refusal) {
		return fmt.Errorf("its requester %q or its refusal %q is unknown", r.Requester, r.Refusal)
	}
	a.records.add(hashID(requester, r.ID), requester, [32]byte{}, &request.Withdrawal{ID: r.ID, Script: r.Script, Amount: r.Amount}, r.Refusal)
	if a.roster.count > 1 {
		a.statement.Push(a.records.count)
	}
	switch r.Status {
	case request.Confirmed:
		a.records.setTemplate(a.records.count, 0, int(r.Vout), &r.TxID)
	case request.Received:
		a.totals.Received++
		a.enter(&record{number: a.records.count, amount: r.Amount}, givenUp)
	}
	return a.inheritRejections(a.records.count, r.Rejections)
}

func (a *account) inherited(r record) bool {
	return r.number <= a.charter.Predecessor.Requests || r.adopted()
}

var errUnresumed = request.Errorf(request.CodePaused, "",
	"the earlier group may still pay this id, until the operators have ruled that out and resumed this one; cancel it again then")

// wasResumed reports whether the pause under which a successor begins has ever ended. Those who voted for that
// have found that the predecessor can pay none of its unpaid ids.
func (a *account) wasResumed() bool {
	n, book := uint32(0), &a.rules
	if a.charter.Predecessor.Treasuries > 0 {
		n, book = charter.Group, a.roster.rules.Peek()
	}
	for place := uint64(0); book.Paused() && place < book.Changes(); place++ {
		if historyPages.find(a.records.store, n, place) == nil {
			continue
		}
		if m, _ := a.readHistory(n, place); m.Change.Action == charter.Resume && !m.Voided {
			return true
		}
	}
	return !book.Paused()
}

// cancelsTooEarly reports whether a cancel of r must wait for the first resume.
func (a *account) cancelsTooEarly(r *record) bool {
	return a.inherited(*r) && a.agreed.since(6) && a.status(*r) == request.Received && a.barsIDs() && !a.wasResumed()
}

func awaitedKey(n uint32) paged.Key { return ownKey(spaceRoster, partAwaited, n) }

// awaitsFunds reports whether the treasury has yet to receive its [handover.Bequest.Funds]. One vote resumes all
// treasuries, while their sweeps arrive one by one. So until then a lack of funds uses up no id.
func (a *account) awaitsFunds() (awaits bool) {
	if a.number < a.charter.Predecessor.Treasuries {
		a.records.store.Read(awaitedKey(a.number), func(r *codec.Reader) { awaits = a.totals.Deposited < bitcoin.ReadSum(r) })
	}
	return awaits
}
