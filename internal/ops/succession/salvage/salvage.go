// Package salvage makes the handover of a group that can't close, because it has halted or lost too many disks.
//
// Such a group can certify nothing, and may have forgotten payments. So the ledger is the judge. A request
// is handed over as confirmed only if the ledger holds its payment, and no file is written, or passes
// [Check], while a payment on the ledger has no id. That is what keeps the successor from making one again.
//
// Start with [Write]. payments.go is the ledger's side, records.go the requesters', and match.go joins them.
// check.go has [Check].
package salvage

import (
	"cmp"
	"fmt"
	"io"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/ops/succession"
)

// Write writes a handover with every request that the signer recorded, and then all that were sent and that
// it has forgotten. It uses up paid. The error is an [Unexplained] if a payment has no id, a [Contested] if
// it could have several, an [Unheard] if some requester's records are missing, an [Interchangeable] if paid
// requests could have each other's txids, and an [Unwitnessed] if only the ledger calls an id unpaid.
func Write(to io.Writer, disk treasury.Remains, paid *Payments, records Records) (s succession.Summary, err error) {
	records, told, err := records.prepare(disk, paid)
	if err != nil {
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
	var doubt Interchangeable
	matched, err := match(disk, paid, records, told, &doubt)
	if err != nil {
		return s, err
	}
	if err := paid.allExplained(); err != nil {
		return s, err
	}
	requests := disk.Requests()
	for number := range matched {
		requests = max(requests, number)
	}
	header, err := disk.Header(requests)
	if err != nil {
		return s, err
	}
	if err := records.allHeard(disk); err != nil {
		return s, err
	}
	if err := records.checkTags(disk, paid, matched, doubt.Requests); err != nil {
		return s, err
	}
	if doubt.Requests != nil {
		return s, &doubt
	}
	if err := records.allWitnessed(disk, paid, matched); err != nil {
		return s, err
	}
	w := handover.NewWriter(to, header)
	for number := uint64(1); number <= header.Requests; number++ {
		r, found := matched[number]
		if !found {
			r, err = outcome(disk, paid, number)
		}
		if err = cmp.Or(err, told.check(&r)); err == nil {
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

// Behind reports whether a handover has a request or a payment that the signer never saw. The group may then have
// gone on, and changed its policy too. Call it after [Write] or [Check], with their paid and their summary.
func Behind(disk treasury.Remains, paid *Payments, s succession.Summary) (bool, error) {
	if s.Requests > disk.Requests() {
		return true, nil
	}
	for _, id := range paid.order {
		for _, out := range paid.outputs[id] {
			if out.claimant == 0 {
				continue
			}
			if seen, err := disk.Confirmed(out.claimant); err != nil || !seen {
				return true, err
			}
		}
	}
	return false, nil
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
