package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/ops/succession"
)

// ErrUnsettled is the error of a handover that is right so far, and may not stay so.
var ErrUnsettled = errors.New("the handover agrees with this data folder and the ledger, but the old address has coins with which its unpaid ids can still be paid")

// Omitted is the payments that a handover neither gives to a request nor lists as unassigned.
type Omitted []handover.Payment

func (o Omitted) Error() string {
	return fmt.Sprintf("the handover leaves out %d payments, so a successor could make them again", len(o))
}

// Check fails unless a handover begins with every request that the signer recorded, has every id of the
// records, and its confirmed requests and unassigned payments are exactly the ledger's payments. It uses up paid.
func Check(file io.Reader, disk treasury.Remains, paid *Payments, records Records) (s succession.Summary, err error) {
	in, err := handover.NewReader(file)
	if err != nil {
		return s, err
	}
	c, err := newChecker(in.Header, disk, paid, records)
	if err != nil {
		return s, err
	}
	count, payable := s.Counter(in.Header), false
	s.Predecessor, err = in.Each(func(r *request.Record) error {
		count(r)
		if mayBePaid(r) && !c.inherited(r) {
			paid.asked[handover.ContentOf(r)], payable = true, payable || r.Amount <= paid.Unspent
		}
		return c.check(r)
	})
	if err == nil {
		err = cmp.Or(c.checkIDs(), c.checkTags(), c.checkUnassigned(in.Unassigned), c.checkCancels())
	}
	if err == nil && payable {
		err = ErrUnsettled
	}
	return s, err
}

// checker holds a handover's requests against one signer, the ledger and the requesters' records.
type checker struct {
	disk treasury.Remains
	paid *Payments

	missing map[name]bool             // the forgotten ids that the handover has not shown so far
	earlier []handover.Payment        // what the signer inherited as unassigned
	free    map[handover.Payment]bool // those of them that the handover has not assigned so far
	added   map[uint64]name           // the confirmed requests for which the signer has no payment, by number
	cancels []request.Record          // the unconfirmed requests that the signer or the handover has as cancelled
}

func newChecker(h handover.Header, disk treasury.Remains, paid *Payments, records Records) (*checker, error) {
	own, err := disk.Header(disk.Requests())
	switch {
	case err != nil:
		return nil, err
	case h.Fingerprint != own.Fingerprint || h.Address != own.Address:
		return nil, errors.New("the handover is another group's")
	case h.Requests < own.Requests:
		return nil, fmt.Errorf("the handover has %d requests, and this data folder has %d: salvage this one", h.Requests, own.Requests)
	}
	c := &checker{disk, paid, map[name]bool{}, slices.Concat(own.Unassigned, paid.late), map[handover.Payment]bool{}, map[uint64]name{}, nil}
	for _, p := range c.earlier {
		c.free[p] = true
	}
	forgotten, err := records.forgotten(disk)
	for _, forms := range forgotten {
		c.missing[nameOf(&forms[0])] = true
	}
	return c, cmp.Or(err, paid.cover(disk), disk.CheckNames(h))
}

func (c *checker) inherited(r *request.Record) bool {
	return r.Number <= c.disk.Charter().Predecessor.Requests
}

// check fails unless r is as the signer has it, or is new to it, or has been paid since.
func (c *checker) check(r *request.Record) (err error) {
	delete(c.missing, nameOf(r))
	var own request.Record
	if r.Number <= c.disk.Requests() {
		if own, err = outcome(c.disk, c.paid, r.Number); err != nil {
			return err
		}
		if !leadsTo(&own, r) || c.inherited(r) && own.Refusal != r.Refusal {
			return fmt.Errorf("it has %s's %q as %v, which differs from this data folder's %q, %v; "+
				"if this folder has recorded more requests or payments than the one that was salvaged, salvage this one", r.Requester, r.ID, r.Status, own.ID, own.Status)
		}
	}
	if r.Status != request.Confirmed && !c.inherited(r) && (withdrawn(&own) || withdrawn(r)) {
		kept := *r
		kept.Script = slices.Clone(r.Script)
		c.cancels = append(c.cancels, kept)
	}
	switch known := own.Status == request.Confirmed; {
	case r.Status != request.Confirmed, c.inherited(r) && known:
	case c.inherited(r) && c.free[paymentOf(r)]:
		delete(c.free, paymentOf(r))
	case c.inherited(r) || !c.paid.claim(r):
		return fmt.Errorf("it is confirmed by %v, but the ledger has no such payment for it", r.TxID)
	case !known:
		c.added[r.Number] = nameOf(r)
	}
	return nil
}

func paymentOf(r *request.Record) handover.Payment {
	return handover.Payment{Outpoint: bitcoin.Outpoint{TxID: r.TxID, Index: r.Vout}, Content: handover.ContentOf(r)}
}

// leadsTo reports whether later is the same request as earlier, with the same outcome if that had one. It leaves
// cancels to [checker.checkCancels].
func leadsTo(earlier, later *request.Record) bool {
	if withdrawalOf(earlier) != withdrawalOf(later) {
		return false
	}
	if earlier.Status == request.Confirmed {
		return later.Status == request.Confirmed && paymentOf(earlier) == paymentOf(later)
	}
	return earlier.Refusal == later.Refusal || mayBePaid(earlier) && (mayBePaid(later) || later.Status == request.Confirmed)
}

// checkCancels follows the last request. A cancel must stand, unless a payment with no id may be its request's.
func (c *checker) checkCancels() error {
	inDoubt := c.paid.doubts()
	for _, r := range c.cancels {
		switch stands := r.Status == request.Refused; {
		case stands && inDoubt(&r):
			return fmt.Errorf("the handover has %s's %q as cancelled, but a payment with no id may be its own; salvage again", r.Requester, r.ID)
		case !stands && !inDoubt(&r):
			return fmt.Errorf("the handover lacks this data folder's cancel of %s's %q: salvage this one", r.Requester, r.ID)
		}
	}
	return nil
}

func (c *checker) checkIDs() error {
	for id := range c.missing {
		return fmt.Errorf("the handover lacks %d ids of the records, such as %s's %q", len(c.missing), id.requester, id.id)
	}
	return nil
}

// checkTags fails if the handover gives a transaction to other ids than its tag shows. For one with no tag, only a
// folder that has it can vouch.
func (c *checker) checkTags() error {
	isAdded := func(out output) bool { _, added := c.added[out.claimant]; return added }
	for _, tx := range c.paid.order {
		if tx.tag == (shownTag{}) || !slices.ContainsFunc(tx.outputs, isAdded) {
			continue
		}
		var ids []name
		for _, out := range c.paid.payees(tx) {
			ids = append(ids, c.added[out.claimant])
		}
		if slices.ContainsFunc(tx.outputs[len(ids):], isAdded) || !slices.Contains(c.paid.tagsOf(ids...), tx.tag) {
			return fmt.Errorf("the handover gives transaction %v to other ids than its tag shows; salvage again", tx.id)
		}
	}
	return nil
}

// checkUnassigned follows the last request. The list may have foreign payments, and needn't.
func (c *checker) checkUnassigned(list []handover.Payment) error {
	listed := map[handover.Payment]bool{}
	for _, p := range list {
		if listed[p] || !c.free[p] && !c.paid.isFree(p) {
			return fmt.Errorf("the handover lists %s as unassigned, but the ledger has no such payment left", p.Text())
		}
		listed[p] = true
	}
	earlier := slices.DeleteFunc(c.earlier, func(p handover.Payment) bool { return !c.free[p] })
	if omitted := slices.DeleteFunc(c.paid.unassigned(earlier), func(p handover.Payment) bool { return listed[p] }); len(omitted) > 0 {
		return Omitted(omitted)
	}
	return nil
}
