package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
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
// The error is an [OtherRules] or [ErrUnsettled] only if it has no other objection.
func Check(file io.Reader, disk treasury.Remains, paid *Payments, records Records) (s succession.Summary, err error) {
	in, err := handover.NewReader(file)
	if err != nil {
		return s, err
	}
	c, err := newChecker(in, disk, paid, records)
	if err != nil {
		return s, err
	}
	count := s.Counter(disk.Charter(), in.Header)
	s.Predecessor, err = in.Each(func(r *request.Record) error {
		count(r)
		if mayBePaid(r) && !c.inherited(r) {
			paid.ask(r)
		}
		c.noteOpen(r)
		return c.check(r)
	})
	if err == nil {
		err = cmp.Or(c.checkResumed(in.Header), c.checkIDs(), c.checkTags(), c.checkUnassigned(in.Unassigned), c.checkRefusals())
	}
	if err == nil && c.differs != nil {
		return s, OtherRules{c.differs}
	} else if c.differs != nil {
		return s, errors.Join(c.differs, err)
	}
	for n, book := range paid.books {
		if least := paid.unpaid[uint32(n)]; least > 0 && least <= book.Unspent {
			return s, cmp.Or(err, ErrUnsettled)
		}
	}
	return s, err
}

// Found returns what a [Check] that agreed has found, from its arguments and its summary. known is the addresses that were searched.
func Found(disk treasury.Remains, paid *Payments, s succession.Summary, known ledger.Extent) succession.Statement {
	found := succession.Statement{Digest: s.Digest, Original: disk.Original, Epoch: disk.Epoch(), OnLedger: paid.head > 0, After: disk.Charter().Opening.Position, Late: paid.lacked}
	found.InputFee = succession.LeastInputFee(disk.Charter().Wallet())
	for _, tx := range paid.order {
		if tx.excused {
			break
		}
		found.Last = tx.id
	}
	known.Cover(max(s.Treasuries, 1)-1, 0)
	for n, addresses := range known {
		found.Treasuries = append(found.Treasuries, succession.Checked{Addresses: addresses, Unpaid: paid.unpaid[uint32(n)]})
	}
	return found
}

// NoteFunding completes what [Found] returned, and returns the holdings that it went by.
func (p *Payments) NoteFunding(ctx context.Context, old succession.OldLedger, found *succession.Statement) (h succession.Holdings, err error) {
	if len(p.unpaid) > 0 {
		h, err = succession.ReadHoldings(ctx, old, []byte(p.homes[0][0]), p.books, p.members)
		found.NoteFunding(h, p.undone)
	}
	return h, err
}

// checker holds a handover's requests against one signer, the ledger and the requesters' records.
type checker struct {
	disk treasury.Remains
	paid *Payments
	sent heard

	differs error // see [OtherRules]

	missing  map[name]bool             // the forgotten ids that the handover has not shown so far
	earlier  []handover.Payment        // what the signer inherited as unassigned
	free     map[handover.Payment]bool // those of them that the handover has not assigned so far
	added    map[uint64]name           // the confirmed requests for which the signer has no payment, by number
	refusals []request.Record          // the unconfirmed requests that the signer or the handover has as refused

	open    []request.Record            // those that a final handover has as unpaid
	passed  []request.Record            // likewise, but inherited
	planned map[bitcoin.Outpoint]uint64 // the numbers of those whose templates are on the ledger

	unproven uint64 // the signer's [handover.Header.Unproven]
	adopted  uint64 // the number of the last request so far that the signer has as adopted
	lastOpen uint64 // the number of the last inherited request that the handover gives no outcome
	ahead    bool   // the handover has a request, or an inherited one's outcome, that the signer lacks
}

func newChecker(in *handover.Reader, disk treasury.Remains, paid *Payments, records Records) (*checker, error) {
	h := in.Header
	own, err := disk.Header(disk.Requests())
	switch {
	case err != nil:
		return nil, err
	case h.Fingerprint != own.Fingerprint || h.Address != own.Address:
		return nil, errors.New("the handover is another group's")
	case h.Earlier != succession.LineageFor(paid.members, h.Earlier) || h.Unproven < disk.Charter().Unproven():
		return nil, errors.New("the handover lacks what the charter says of earlier groups, or has other wallets than this chain of eras; " +
			"give every operator the latest charter.eras, and salvage again if that was missing")
	case h.Requests < own.Requests:
		return nil, fmt.Errorf("the handover has %d requests, and this data folder has %d: salvage this one", h.Requests, own.Requests)
	}
	addTreasuries(disk, paid, h)
	sent, err := records.against(disk)
	if err = cmp.Or(err, paid.cover(disk)); err != nil {
		return nil, err
	}
	c := &checker{
		disk: disk, paid: paid, sent: sent, missing: map[name]bool{}, earlier: slices.Concat(own.Unassigned, paid.late),
		free: map[handover.Payment]bool{}, added: map[uint64]name{}, planned: map[bitcoin.Outpoint]uint64{}, unproven: own.Unproven,
	}
	for _, p := range c.earlier {
		c.free[p] = true
	}
	for _, forms := range sent.forgotten {
		c.missing[nameOf(&forms[0])] = true
	}
	c.differs, err = checkRules(in, disk)
	return c, err
}

func (c *checker) inherited(r *request.Record) bool {
	return r.Number <= c.disk.Charter().Predecessor.Requests || r.Number == c.adopted
}

// check fails unless r is as the signer has it, or is new to it, or has been paid since.
func (c *checker) check(r *request.Record) (err error) {
	delete(c.missing, nameOf(r))
	var own request.Record
	if r.Number <= c.disk.Requests() {
		if own, err = outcome(c.disk, c.paid, r.Number); err != nil {
			return err
		}
		if own.Adopted {
			c.adopted = own.Number
		}
		if c.paid.Final && own.Status == request.Confirmed && !c.inherited(r) && mayBePaid(r) {
			if own.Status = request.Received; r.Status == request.Received {
				c.planned[paymentOf(&own).Outpoint] = r.Number
			}
		}
		if !leadsTo(&own, r) || c.inherited(r) && own.Refusal != r.Refusal && !cancelledSince(&own, r) {
			return fmt.Errorf("it has %s's %q as %v, which differs from this data folder's %q, %v; "+
				"if this folder has recorded more requests or payments than the one that was salvaged, salvage this one", r.Requester, r.ID, r.Status, own.ID, own.Status)
		}
	}
	if own.Status == request.Refused && r.Rejections != nil && !slices.Equal(own.Rejections, r.Rejections) {
		return fmt.Errorf("it has other rejections of %s's %q than this data folder", r.Requester, r.ID)
	}
	c.ahead = c.ahead || r.Number > c.disk.Requests() || c.inherited(r) && r.Status != own.Status
	if c.inherited(r) && r.Status == request.Received {
		c.lastOpen = r.Number
	}
	if r.Status != request.Confirmed && !c.inherited(r) && (own.Status == request.Refused || r.Status == request.Refused) {
		c.refusals = append(c.refusals, keep(r))
	}
	switch known := own.Status == request.Confirmed; {
	case r.Status != request.Confirmed, c.inherited(r) && known:
	case c.inherited(r) && c.free[paymentOf(r)]:
		delete(c.free, paymentOf(r))
	case c.inherited(r) || !c.paid.claim(r):
		return fmt.Errorf("it is confirmed by %v, but the ledger has no such payment for it", r.TxID)
	case own.Status == request.Refused && !mayBePaid(&own) && c.paid.byID[r.TxID].tag == shownTag{}:
		return fmt.Errorf("this data folder has refused it, and %v has no tag to prove otherwise", r.TxID)
	case !known:
		c.added[r.Number] = nameOf(r)
	}
	return nil
}

// checkResumed follows the last request. It fails if the handover calls an inherited id unpaid on the strength of a
// resume that an original folder never saw, unless a payment, a treasury or a later original shows this folder to be behind.
// Other rules pass only once such originals have shown that.
func (c *checker) checkResumed(h handover.Header) error {
	behind := len(c.added) > 0 || c.ahead && h.Salvage == charter.FromFolders || h.Treasuries > c.disk.KnownTreasuries() || c.differs != nil
	if c.disk.Original && h.Unproven < min(c.unproven, c.lastOpen) && !behind {
		return errors.New("the handover takes the group for resumed, and neither this data folder nor a payment shows that; salvage this folder")
	}
	return nil
}

// cancelledSince reports whether the group can have cancelled an inherited request after the signer's state.
func cancelledSince(own, r *request.Record) bool {
	return own.Status == request.Received && r.Refusal == request.CodeCancelled
}

func paymentOf(r *request.Record) handover.Payment {
	return handover.Payment{Outpoint: bitcoin.Outpoint{TxID: r.TxID, Index: r.Vout}, Content: handover.ContentOf(r), Treasury: r.Treasury()}
}

// leadsTo reports whether later is the same request as earlier, with the same outcome if that had one. It leaves it to
// [checker.checkRefusals] whether a refusal may be taken back.
func leadsTo(earlier, later *request.Record) bool {
	switch {
	case earlier.Status == request.Refused && later.Status == request.Received:
		return nameOf(earlier) == nameOf(later)
	case withdrawalOf(earlier) != withdrawalOf(later):
		return false
	case earlier.Status == request.Confirmed:
		return later.Status == request.Confirmed && paymentOf(earlier) == paymentOf(later)
	}
	return later.Status == request.Confirmed || earlier.Refusal == later.Refusal || mayBePaid(earlier) && mayBePaid(later)
}

// checkRefusals follows the last request. A refusal must stand, unless a payment with no id may be its request's.
func (c *checker) checkRefusals() error {
	doubts := c.paid.doubts(c.sent)
	for _, r := range c.refusals {
		if _, reopened := doubts.reopen(r); reopened {
			return fmt.Errorf("the handover has %s's %q as refused, but a payment with no id may be its own; salvage again", r.Requester, r.ID)
		} else if r.Status != request.Refused && !doubts.fit(&r, handover.ContentOf(&r)) {
			return fmt.Errorf("the handover lacks this data folder's refusal of %s's %q: salvage this one", r.Requester, r.ID)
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

// checkUnassigned follows the last request. The list may have payments that it could have left out.
func (c *checker) checkUnassigned(list []handover.Payment) error {
	listed := map[handover.Payment]bool{}
	for _, p := range list {
		if listed[p] || !c.free[p] && !c.paid.isFree(p) {
			return fmt.Errorf("the handover lists %s as unassigned, but the ledger has no such payment left", p.Text())
		}
		listed[p] = true
	}
	earlier := slices.DeleteFunc(c.earlier, func(p handover.Payment) bool { return !c.free[p] })
	c.paid.makeRoom(earlier)
	if omitted := slices.DeleteFunc(c.paid.unassigned(earlier), func(p handover.Payment) bool { return listed[p] }); c.paid.Final {
		c.noteLacked(omitted)
	} else if omitted = c.paid.excuse(omitted); len(omitted) > 0 {
		return Omitted(omitted)
	}
	return nil
}

// excuse returns the omitted payments that an operator can't call foreign. The check passes over the others, but vouches
// for no transaction from the first of them on. So the resume judges those itself, and passes only the successor's own moves.
func (p *Payments) excuse(omitted []handover.Payment) (rest []handover.Payment) {
	trusting := p.trusting()
	for _, payment := range omitted {
		if tx := p.byID[payment.TxID]; tx != nil && trusting.payers(tx, tx.outputs[payment.Index]) == nil {
			tx.excused = true
		} else {
			rest = append(rest, payment)
		}
	}
	return rest
}

func (c *checker) noteOpen(r *request.Record) {
	switch {
	case !c.paid.Final || !mayBePaid(r):
	case c.inherited(r):
		c.passed = append(c.passed, keep(r))
	default:
		c.open = append(c.open, keep(r))
	}
}

func keep(r *request.Record) request.Record {
	kept := *r
	kept.Script = slices.Clone(r.Script)
	return kept
}

// noteLacked is for a final handover. Funds may lie at addresses that follow from it, so it can't
// be made anew, and the successor must be told of these payments instead.
func (c *checker) noteLacked(omitted []handover.Payment) {
	c.noteProven(c.paid, c.open)
	for at := range c.planned { // one to the treasury's own home has passed for change
		if tx := c.paid.byID[at.TxID]; c.paid.isHome(tx, tx.outputs[at.Index]) {
			omitted = append(omitted, handover.Payment{Outpoint: at, Content: tx.outputs[at.Index].Content, Treasury: tx.treasury})
		}
	}
	if c.paid.before != nil {
		c.noteProven(c.paid.before, c.passed)
	}
	for _, p := range omitted {
		c.paid.lacked = append(c.paid.lacked, succession.Late{Payment: p, Request: c.planned[p.Outpoint]})
		if tx := c.paid.byID[p.TxID]; tx != nil { // or it is an earlier group's
			tx.outputs[p.Index].lacked = true
		}
	}
}

// noteProven adds to planned what a group's tags prove of its unpaid requests.
func (c *checker) noteProven(by *Payments, unpaid []request.Record) {
	proven := by.prove(unpaid)
	for _, r := range unpaid {
		if at, found := proven[withdrawalOf(&r)]; found && r.Status == request.Received {
			c.planned[at] = cmp.Or(c.planned[at], r.Number)
		}
	}
}
