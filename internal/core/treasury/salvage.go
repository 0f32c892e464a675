package treasury

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// Remains is what one stopped signer knows of a group that can't close. No quorum stands behind it,
// so it says only which transaction was planned for a request, and the ledger says whether that paid.
//
// Requesters are named across the group, as by [request.Qualify].
type Remains struct {
	// Original says that the folder has shown itself to hold all that its signer ever acknowledged. Any other may be
	// older than a decision that the signer took part in.
	Original bool
	// Unwitnessed says why the signer's backup doesn't bear out a folder that takes itself for an original.
	Unwitnessed error

	t    *Treasury
	lost bool
	*hearsay
}

// hearsay is what a salvage has heard of the time after the signer's state.
type hearsay struct {
	treasuries uint32
	books      map[uint32]*rules.Book // those with added names; an account may leave the cache
}

// Remains ends a treasury's use: it must not be applied to or flushed again.
func (t *Treasury) Remains() Remains {
	return Remains{t: t, hearsay: &hearsay{t.Treasuries(), map[uint32]*rules.Book{}}}
}

// NoRemains stands for a signer that has lost its state. It knows what the group was founded with, but for its coins.
// The store must be empty, and inherited is as the handover of [Found].
func NoRemains(empty store.KV, c *charter.Charter, inherited io.Reader) (r Remains, err error) {
	defer paged.Catch(&err)
	t := newTreasury(empty, c)
	if err := t.inherit(inherited, new(store.Batch)); err != nil {
		return r, err
	}
	t.enrolFirst()
	r = t.Remains()
	r.lost = true
	return r, nil
}

// Lost reports whether these are [NoRemains].
func (r Remains) Lost() bool { return r.lost }

// Closed reports whether the signer had seen the whole group close.
func (r Remains) Closed() bool { return r.t.Closed() }

// Charter returns the group's.
func (r Remains) Charter() *charter.Charter { return r.t.charter }

// Policy returns the last of treasury 0 that the signer knew of. The group may have changed it since.
func (r Remains) Policy() *charter.Policy {
	return r.t.group().committee.WithoutRetired(r.t.first().rules.Policy())
}

// KnownTreasuries returns how many the signer knew of.
func (r Remains) KnownTreasuries() uint32 { return r.t.Treasuries() }

// Treasuries also counts those of [Remains.AddTreasuries].
func (r Remains) Treasuries() uint32 { return r.treasuries }

// AddTreasuries makes known that the group had at least so many. Each added one has a policy that lists no key.
func (r Remains) AddTreasuries(count uint32) { r.treasuries = max(r.treasuries, count) }

func (r Remains) book(n uint32) *rules.Book {
	if book := r.books[n]; book != nil {
		return book
	} else if n < r.KnownTreasuries() {
		return new(r.t.peek(n).rules)
	}
	first := &r.t.charter.Policy
	return rules.Create(r.t.store, spaceRules, r.t.charter, n, &charter.Policy{MinFeeRate: first.MinFeeRate, MaxFeeRate: first.MaxFeeRate})
}

// Ranges is [Treasury.Ranges], from the first.
func (r Remains) Ranges() ([]ledger.Range, error) { return r.t.Ranges(0) }

// Requests returns how many requests are recorded. They are numbered from 1.
func (r Remains) Requests() uint64 { return r.t.group().records.count }

// Requesters returns each one that a policy has ever listed.
func (r Remains) Requesters() (all []string, err error) {
	defer paged.Catch(&err)
	for n := range r.treasuries {
		for _, name := range r.book(n).Requesters() {
			all = append(all, request.Qualify(n, name))
		}
	}
	return all, nil
}

// NoSuchTreasury is the error of a requester whose treasury is not among [Remains.Treasuries].
type NoSuchTreasury struct{ Number, Count uint32 }

func (e NoSuchTreasury) Error() string {
	return fmt.Sprintf("nothing shows that the group had a treasury %d: the last known is %d", e.Number, e.Count-1)
}

// AddRequester makes known one that the group listed after this state. The error may be a [NoSuchTreasury].
func (r Remains) AddRequester(requester string) (err error) {
	defer paged.Catch(&err)
	n, name := request.SplitRequester(requester)
	if n >= r.treasuries {
		return NoSuchTreasury{n, r.treasuries}
	}
	r.books[n] = r.book(n)
	r.books[n].AddName(name)
	return nil
}

// Header returns that of a handover with so many requests: the recorded ones, and then the forgotten.
func (r Remains) Header(requests uint64) (h handover.Header, err error) {
	defer paged.Catch(&err)
	h = handover.Header{Fingerprint: r.t.charter.Fingerprint(), Address: r.t.charter.Address(), Requests: requests, Earlier: r.t.charter.Predecessor.Lineage()}
	if h.Unproven = r.unproven(); r.treasuries > 1 {
		h.Treasuries = r.treasuries
	} else {
		h.Names = r.book(0).AppendNames(nil)
	}
	for n := range max(r.t.charter.Predecessor.Treasuries, 1) {
		h.Unassigned = append(h.Unassigned, r.t.peek(n).unassigned.all()...)
	}
	return h, nil
}

// unproven returns [handover.Header.Unproven]. Only a successor's resume proves that a salvaged predecessor can pay
// no more, and the next group's looks at this one's coins alone. On the simulated ledger only signers hold a signed
// payment, so there a lost folder is no cause for doubt.
func (r Remains) unproven() uint64 {
	c := r.t.charter
	closed := c.Predecessor.Salvage == "" && c.PlanVersion >= charter.FirstSalvagePlan
	if closed || r.lost && !c.OnBitcoin() || r.t.first().wasResumed() {
		return c.Unproven()
	}
	return c.Predecessor.Requests
}

// Bequest returns a treasury's rules, with no funds, and their version.
func (r Remains) Bequest(n uint32) (left *handover.Bequest, version uint64, err error) {
	defer paged.Catch(&err)
	book := r.book(n)
	left = &handover.Bequest{Names: book.AppendNames(nil), Policy: r.t.group().committee.WithoutRetired(book.Policy()), Paused: book.Paused()}
	if left.RetiredTo, _ = book.Successor(); n >= r.KnownTreasuries() {
		return left, 0, nil
	}
	if atClose, closed := r.t.peek(n).bequest(); closed { // the group's sweep retires and resumes it, which is no rule of its own
		own := handover.ReadBequest(codec.NewReader(atClose.Content))
		left.RetiredTo, left.Paused = own.RetiredTo, left.Paused || own.Paused
	}
	return left, book.Version(), nil
}

func (r Remains) beganUnderRules1() bool {
	return r.t.charter.PlanVersion < 2 && !r.t.charter.IsSuccessor()
}

// CheckNames fails unless a handover of so many requests has the signer's requesters and keys for a treasury. With
// those goes the number of the last request of rules 1. A signer that has recorded none under later rules knows only
// that it is no less than its own last: it never saw those rules end, or may have ended them itself after a restore.
func (r Remains) CheckNames(treasury uint32, handed []byte, requests uint64) error {
	own, _, err := r.Bequest(treasury)
	if err != nil {
		return err
	}
	names, last := rules.CutLastOld(handed)
	ownNames, least := rules.CutLastOld(own.Names)
	most := least
	if treasury == 0 && r.beganUnderRules1() && r.Requests() == least {
		most = requests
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

// EachDeposit passes each the deposits that the signer had seen, treasury by treasury.
func (r Remains) EachDeposit(each func(Deposit)) error {
	for n := range r.KnownTreasuries() {
		if err := r.EachDepositOf(n, each); err != nil {
			return err
		}
	}
	return nil
}

// EachDepositOf is that for one treasury. A frozen deposit is not among them.
func (r Remains) EachDepositOf(n uint32, each func(Deposit)) error {
	a, err := r.t.Account(n)
	for after, more := uint64(0), true; more && err == nil; {
		var page []Deposit
		page, more, err = a.Deposits(after, eventsInPage)
		for _, d := range page {
			each(d)
		}
		after += uint64(len(page))
	}
	return err
}

// EachScreenedOf passes each the deposits that the signer had seen frozen in a treasury, under any policy, with their fates.
func (r Remains) EachScreenedOf(n uint32, each func(Screened)) (err error) {
	defer paged.Catch(&err)
	a := r.t.peek(n)
	for number := range a.screening.count {
		each(a.getScreened(number + 1))
	}
	return nil
}

// Screens reports whether the last policy that the signer knew of a treasury has screen_deposits, or the one that a successor
// has from the close. Only the further treasuries of the next group have that, and not after a salvage: see [Remains.Bequest].
// It also reports whether the successor's treasury is known to have begun without the setting.
func (r Remains) Screens(n uint32, successor *charter.Charter) (screens, heirUnscreened bool, err error) {
	defer paged.Catch(&err)
	from, screens := successor.Predecessor, r.book(n).Policy().ScreenDeposits
	if n > 0 && n < r.KnownTreasuries() && from.Salvage == "" && from.Address == r.t.charter.Address() {
		if atClose, closed := r.t.peek(n).bequest(); closed {
			heirScreens := handover.ReadBequest(codec.NewReader(atClose.Content)).Policy.ScreenDeposits
			return screens || heirScreens, !heirScreens, nil
		}
	}
	return screens, false, nil
}

// BeganScreening reports whether a successor's treasury began with screen_deposits, and so freezes moves under any later policy.
func (r Remains) BeganScreening(n uint32) (_ bool, err error) {
	defer paged.Catch(&err)
	return r.t.peek(n).beganScreening(), nil
}

// Epoch returns the last that the signer had applied. Epochs count on through all eras.
func (r Remains) Epoch() uint64 { return r.t.group().epoch }

// Position returns how far the signer had read the ledger.
func (r Remains) Position() uint64 { return r.t.Position() }

// Confirmed reports whether the signer had seen a recorded request's payment on the ledger. It never saw an adopted one's.
func (r Remains) Confirmed(number uint64) (_ bool, err error) {
	defer paged.Catch(&err)
	stored := r.t.group().records.get(number)
	return !stored.adopted() && r.t.ownerOf(stored.requester).status(stored) == request.Confirmed, nil
}

// Number returns that of the request which a retry of sent would find, or 0. Its requester must be known.
func (r Remains) Number(sent *request.Record) (number uint64, err error) {
	defer paged.Catch(&err)
	n, name := request.SplitRequester(sent.Requester)
	book := r.book(n)
	requester, _ := book.Number(name)
	if own, found := r.t.group().records.find(hashID(requester, sent.ID), requester, sent.ID); found {
		return own.number, nil
	} else if n > 0 {
		return 0, nil
	}
	own, _, possible := r.t.first().searchPast(new(book.Past(requester)), sent.ID)
	for _, old := range possible {
		if old.asks(&request.Withdrawal{Script: sent.Script, Amount: sent.Amount}) {
			return old.number, nil
		}
	}
	return own.number, nil
}
