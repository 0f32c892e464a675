package salvage

import (
	"fmt"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// Records is what the requesters say that they sent.
type Records struct {
	Sent []Sent
	// From names those who have given all that they sent, even if that is nothing.
	From []string
}

// Sent is a withdrawal from a requester's own records.
type Sent struct {
	Requester string
	client.Withdrawal
	Unpaid bool // the requester says that the group did not pay this id, whatever its other records list
	Receipt
}

// Receipt is the payment that a requester was told of. The zero value says nothing, and Vout may be nil.
type Receipt struct {
	TxID bitcoin.TxID
	Vout *uint32
}

func (r Receipt) fits(id bitcoin.TxID, vout uint32) bool {
	return r.TxID == bitcoin.TxID{} || r.TxID == id && (r.Vout == nil || *r.Vout == vout)
}

type name struct{ requester, id string }

func (rs Records) unpaid() map[name]bool {
	unpaid := map[name]bool{}
	for _, w := range rs.Sent {
		if w.Unpaid {
			unpaid[name{w.Requester, w.ID}] = true
		}
	}
	return unpaid
}

type receipts map[name]Receipt

func (told receipts) of(r *request.Record) Receipt { return told[name{r.Requester, r.ID}] }

// check fails if r is confirmed by another payment than its requester was told of.
func (told receipts) check(r *request.Record) error {
	if r.Status == request.Confirmed && !told.of(r).fits(r.TxID, r.Vout) {
		return fmt.Errorf("%s's %q is confirmed by %v:%d, but the records give another payment", r.Requester, r.ID, r.TxID, r.Vout)
	}
	return nil
}

// receipts returns those that name a transaction on the ledger. Any other was planned, and never paid.
func (rs Records) receipts(paid *Payments) (receipts, error) {
	told := receipts{}
	for _, w := range rs.Sent {
		id := name{w.Requester, w.ID}
		switch first, twice := told[id]; {
		case !paid.holds(w.TxID):
		case twice && (first.TxID != w.TxID || w.Vout != nil && !first.fits(w.TxID, *w.Vout)):
			return nil, fmt.Errorf("the records give two payments for %s's %q", w.Requester, w.ID)
		case first.Vout == nil:
			told[id] = w.Receipt
		}
	}
	return told, nil
}

// Unheard is the requesters whose records are needed, and missing.
type Unheard []string

func (u Unheard) Error() string {
	return fmt.Sprintf("the data folder is behind, so it may have forgotten requests of %s too", strings.Join(u, ", "))
}

// allHeard fails unless every requester has given its records. One's unpaid id could otherwise take
// another's payment, and that one's id would be paid again.
func (rs Records) allHeard(disk treasury.Remains) error {
	if missing := slices.DeleteFunc(disk.Requesters(), func(name string) bool { return slices.Contains(rs.From, name) }); len(missing) > 0 {
		return Unheard(missing)
	}
	return nil
}

// record returns the withdrawal as an unpaid request with no number.
func (w Sent) record(disk treasury.Remains) (r request.Record, err error) {
	script, err := bitcoin.ParseAddress(disk.Charter().Network, w.Address)
	if err != nil {
		return r, fmt.Errorf("%s's request %q: %w", w.Requester, w.ID, err)
	}
	if !disk.Knows(w.Requester) {
		return r, fmt.Errorf("the data folder knows no requester %q; if one of exactly that name was listed later, give it with --new-requester", w.Requester)
	}
	return request.Record{Requester: w.Requester, ID: w.ID, Script: script, Amount: bitcoin.Amount(w.Amount), Status: request.Received}, nil
}

// forgotten returns the sent ids that the signer lacks.
func (rs Records) forgotten(disk treasury.Remains) (map[name]bool, error) {
	lacking := map[name]bool{}
	for _, w := range rs.Sent {
		r, err := w.record(disk)
		if err == nil {
			r.Number, err = disk.Number(&r)
		}
		if err != nil {
			return nil, err
		} else if r.Number == 0 {
			lacking[name{r.Requester, r.ID}] = true
		}
	}
	return lacking, nil
}
