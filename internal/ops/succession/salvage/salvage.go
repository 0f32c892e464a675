// Package salvage makes the handover of a group that can't close, because it has halted or lost too many disks.
//
// Such a group can certify nothing, and may have forgotten payments. So the ledger is the judge. A request
// is handed over as confirmed only if the ledger holds its payment, and no file is written, or passes
// [Check], while a payment on the ledger has no id. That is what keeps the successor from making one again.
//
// Start with [Write]. payments.go is the ledger's side, records.go the requesters', and match.go joins them.
package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/ops/succession"
)

// Write writes a handover with every request that the signer recorded, and then all that were sent and that
// it has forgotten. It uses up paid. The error is an [Unexplained] if a payment has no id, a [Contested] if
// it could have several, and an [Unheard] if the signer is behind and some requester's records are missing.
func Write(to io.Writer, disk treasury.Remains, paid *Payments, records Records) (s succession.Summary, err error) {
	header, err := disk.Header()
	if err := errors.Join(err, paid.cover(disk)); err != nil {
		return s, err
	}
	for number := uint64(1); number <= disk.Requests(); number++ {
		r, err := outcome(disk, paid, number)
		if err != nil {
			return s, err
		}
		if r.Status == request.Confirmed && !inherited(disk, number) && !paid.claim(&r) {
			return s, fmt.Errorf("transaction %v does not pay request %d as the data folder says", r.TxID, number)
		}
	}
	behind := paid.allExplained() != nil
	matched, err := match(disk, paid, records)
	if err != nil {
		return s, err
	}
	if err := paid.allExplained(); err != nil {
		return s, err
	}
	for number := range matched {
		header.Requests = max(header.Requests, number)
	}
	if behind || header.Requests > disk.Requests() {
		if err := records.allHeard(disk); err != nil {
			return s, err
		}
	}
	w := handover.NewWriter(to, header)
	for number := uint64(1); number <= header.Requests; number++ {
		r, found := matched[number]
		if !found {
			r, err = outcome(disk, paid, number)
		}
		if err == nil {
			s.Count(r.Status)
			err = w.Add(&r)
		}
		if err != nil {
			return s, err
		}
	}
	s.Predecessor, err = w.Close()
	return s, err
}

func inherited(disk treasury.Remains, number uint64) bool {
	return number <= disk.Charter().Predecessor.Requests
}

// outcome returns a recorded request, as confirmed if the ledger holds its template.
func outcome(disk treasury.Remains, paid *Payments, number uint64) (request.Record, error) {
	r, err := disk.Request(number)
	if r.Status == request.Received && paid.holds(r.TxID) {
		r.Status = request.Confirmed
	}
	return r, err
}

// ErrUnsettled is the error of a handover that is right so far, and may not stay so.
var ErrUnsettled = errors.New("the handover agrees with this data folder and the ledger, but the old address has coins with which its unpaid ids can still be paid")

// Check fails unless a handover begins with every request that the signer recorded, has every id of the
// records, and its confirmed requests are exactly the ledger's payments. It uses up paid.
func Check(file io.Reader, disk treasury.Remains, paid *Payments, records Records) (s succession.Summary, err error) {
	missing, err := records.forgotten(disk)
	if err := errors.Join(err, paid.cover(disk)); err != nil {
		return s, err
	}
	unpaid, open := records.unpaid(), false
	in, err := handover.NewReader(file)
	if err != nil {
		return s, err
	}
	own, err := disk.Header()
	switch {
	case err != nil:
		return s, err
	case in.Fingerprint != own.Fingerprint || in.Address != own.Address:
		return s, errors.New("the handover is another group's")
	case in.Requests < own.Requests:
		return s, fmt.Errorf("the handover has %d requests, and this data folder has %d: salvage this one", in.Requests, own.Requests)
	case !slices.Equal(in.Names, own.Names):
		return s, errors.New("the handover has other requesters or keys than this data folder; if they changed after one of the two, that one is too old")
	}
	s.Predecessor, err = in.Each(func(r *request.Record) error {
		s.Count(r.Status)
		delete(missing, name{r.Requester, r.ID})
		open = open || r.Status == request.Received && !inherited(disk, r.Number)
		if r.Number <= own.Requests {
			if err := agrees(disk, paid, r, unpaid); err != nil {
				return err
			}
		}
		if r.Status == request.Confirmed && !inherited(disk, r.Number) && !paid.claim(r) {
			return fmt.Errorf("it is confirmed by %v, but the ledger has no such payment for it", r.TxID)
		}
		return nil
	})
	if err != nil {
		return s, err
	}
	for id := range missing {
		return s, fmt.Errorf("the handover lacks %d ids of the records, such as %s's %q", len(missing), id.requester, id.id)
	}
	if err := paid.allExplained(); err != nil || !open || paid.Unspent == 0 {
		return s, err
	}
	return s, ErrUnsettled
}

// agrees fails if r is not the request that the signer has under its number. It may have been paid since,
// and its payment may be another's if its requester calls it unpaid.
func agrees(disk treasury.Remains, paid *Payments, r *request.Record, unpaid map[name]bool) error {
	own, err := outcome(disk, paid, r.Number)
	same := own.Requester == r.Requester && own.ID == r.ID && bytes.Equal(own.Script, r.Script) && own.Amount == r.Amount && own.Refusal == r.Refusal
	disowned := r.Status == request.Received && unpaid[name{r.Requester, r.ID}] && !inherited(disk, r.Number)
	if own.Status == request.Confirmed && !disowned {
		same = same && r.Status == own.Status && r.TxID == own.TxID && r.Vout == own.Vout
	} else if inherited(disk, r.Number) {
		same = same && r.Status == own.Status
	}
	if err == nil && !same {
		return fmt.Errorf("it has %s's %q as %v, which differs from this data folder's %q, %v", r.Requester, r.ID, r.Status, own.ID, own.Status)
	}
	return err
}
