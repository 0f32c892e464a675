package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/ops/succession"
)

// ErrUnsettled is the error of a handover that is right so far, and may not stay so.
var ErrUnsettled = errors.New("the handover agrees with this data folder and the ledger, but the old address has coins with which its unpaid ids can still be paid")

// Check fails unless a handover begins with every request that the signer recorded, has every id of the
// records, and its confirmed requests are exactly the ledger's payments. It uses up paid.
func Check(file io.Reader, disk treasury.Remains, paid *Payments, records Records) (s succession.Summary, err error) {
	records, told, err := records.prepare(disk, paid)
	if err != nil {
		return s, err
	}
	missing, err := records.forgotten(disk)
	if err != nil {
		return s, err
	}
	c, open := checker{disk, paid, records.unpaid(), told, nil, map[content]bool{}, map[uint64]request.Record{}}, false
	in, err := handover.NewReader(file)
	if err != nil {
		return s, err
	}
	own, err := disk.Header(disk.Requests())
	switch {
	case err != nil:
		return s, err
	case in.Fingerprint != own.Fingerprint || in.Address != own.Address:
		return s, errors.New("the handover is another group's")
	case in.Requests < own.Requests:
		return s, fmt.Errorf("the handover has %d requests, and this data folder has %d: salvage this one", in.Requests, own.Requests)
	}
	if err := disk.CheckNames(in.Header); err != nil {
		return s, err
	}
	s.Predecessor, err = in.Each(func(r *request.Record) error {
		s.Count(r.Status)
		delete(missing, name{r.Requester, r.ID})
		open = open || r.Status == request.Received && !inherited(disk, r.Number)
		return c.check(r)
	})
	if err != nil {
		return s, err
	}
	for id := range missing {
		return s, fmt.Errorf("the handover lacks %d ids of the records, such as %s's %q", len(missing), id.requester, id.id)
	}
	if err := cmp.Or(c.checkDisowned(), paid.allExplained(), records.checkTags(disk, paid, c.added, nil)); err != nil || !open || paid.Unspent == 0 {
		return s, err
	}
	return s, ErrUnsettled
}

// checker holds a handover's requests against one signer, the ledger and the requesters' records.
type checker struct {
	disk   treasury.Remains
	paid   *Payments
	unpaid map[name]bool
	told   receipts

	disowned   []disownedPayment
	passedOver map[content]bool // forgotten and not confirmed, though no requester calls it unpaid

	added map[uint64]request.Record // confirmed by another transaction than the signer has for it, if any
}

// disownedPayment is one that the handover gives to an id, though the requester calls that unpaid.
type disownedPayment struct {
	name
	content
	txid     bitcoin.TxID
	template bool // the signer has one for the id
}

// checkDisowned wants evidence that the requester's books merely trail: the signer's template, or the transaction's tag.
// If they also pass over an equal request that was not paid, they may have the two mixed up.
func (c *checker) checkDisowned() error {
	const advice = "if the check passes at a later folder, the requester's books trail, so move that id from --unpaid to --requests"
	shown := map[bitcoin.TxID]bool{}
	for _, d := range c.disowned {
		if c.passedOver[d.content] {
			return fmt.Errorf("the records call %s's %q unpaid, but the handover confirms it, and not a forgotten request for the same payment; %s", d.requester, d.id, advice)
		} else if d.template || shown[d.txid] {
			continue
		}
		sharing, err := c.paid.claimants(c.disk, c.added, d.txid)
		if err != nil {
			return err
		}
		if tag := c.paid.tags[d.txid]; tag == 0 || tag != c.disk.Tag(sharing...) {
			return fmt.Errorf("the handover confirms %s's %q, which the records call unpaid, and for which this data folder has no payment; %s", d.requester, d.id, advice)
		}
		shown[d.txid] = true
	}
	return nil
}

func (c *checker) check(r *request.Record) (err error) {
	id := name{r.Requester, r.ID}
	var own request.Record
	if r.Number <= c.disk.Requests() {
		if own, err = c.agreeing(r); err != nil {
			return err
		}
	} else if r.Status == request.Received && !c.unpaid[id] {
		c.passedOver[succession.ContentOf(r)] = true
	}
	switch {
	case r.Status != request.Confirmed || inherited(c.disk, r.Number):
	case !c.paid.claim(r):
		return fmt.Errorf("it is confirmed by %v, but the ledger has no such payment for it", r.TxID)
	case c.unpaid[id]:
		c.disowned = append(c.disowned, disownedPayment{id, succession.ContentOf(r), r.TxID, own.Status == request.Confirmed})
	}
	if r.Status == request.Confirmed && r.TxID != own.TxID {
		added := *r
		added.Script = bytes.Clone(r.Script)
		c.added[r.Number] = added
	}
	return c.told.check(r)
}

// agreeing returns the request that the signer has under r's number, and fails if that is not r. It may have been
// paid since. Its payment may be another's if its requester calls it unpaid, or if the signer only planned it
// and the records say so.
func (c *checker) agreeing(r *request.Record) (request.Record, error) {
	own, err := outcome(c.disk, c.paid, r.Number)
	if err != nil {
		return own, err
	}
	planned, err := onlyPlanned(c.disk, &own)
	same := own.Requester == r.Requester && own.ID == r.ID && bytes.Equal(own.Script, r.Script) && own.Amount == r.Amount && own.Refusal == r.Refusal
	disowned := r.Status == request.Received && c.unpaid[name{r.Requester, r.ID}] && !inherited(c.disk, r.Number)
	if own.Status == request.Confirmed && !disowned {
		same = same && r.Status == own.Status && (r.TxID == own.TxID && r.Vout == own.Vout || planned && c.overrules(&own))
	} else if inherited(c.disk, r.Number) {
		same = same && r.Status == own.Status
	}
	if err == nil && !same {
		err = fmt.Errorf("it has %s's %q as %v, which differs from this data folder's %q, %v; "+
			"if this folder has recorded more requests or payments than the one that was salvaged, salvage this one", r.Requester, r.ID, r.Status, own.ID, own.Status)
	}
	return own, err
}

// overrules reports whether the records give a request another payment than its template, or its template to another.
func (c *checker) overrules(own *request.Record) bool {
	id := name{own.Requester, own.ID}
	for other, receipt := range c.told.byID {
		if (other == id) != receipt.fits(own.TxID, own.Vout) {
			return true
		}
	}
	return false
}
