// Package salvage makes the handover of a group that can't close, because it has halted or lost too many disks.
//
// Such a group can certify nothing, and may have forgotten payments. So the ledger is the judge, and nothing is
// guessed. A request is handed over as confirmed only if a signer's template or a tag proves which payment is its
// own. Every other payment is handed over as unassigned, and the successor pays nothing that fits one.
//
// Start with [Write]. payments.go is the ledger's side, records.go the requesters', and prove.go joins them.
// check.go has [Check]. Each treasury has its own ids and coins, so a payment proves or blocks only those of its own.
package salvage

import (
	"fmt"
	"io"
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
)

// Write writes a handover with every request that the signer recorded, then all that were sent and that it has
// forgotten. It uses up paid. The error is an [Unheard] if some requester's records are missing.
func Write(to io.Writer, disk treasury.Remains, paid *Payments, records Records) (s succession.Summary, err error) {
	if err := paid.cover(disk); err != nil {
		return s, err
	}
	disk.AddTreasuries(uint32(len(paid.books)))
	sent, err := records.against(disk)
	if err == nil {
		err = records.allHeard(disk)
	}
	if err != nil {
		return s, err
	}
	header, err := disk.Header(disk.Requests() + uint64(len(sent.forgotten)))
	if err != nil {
		return s, err
	}
	header.Earlier = succession.Lineage(paid.members)
	open, err := claimTemplates(disk, paid)
	if err != nil {
		return s, err
	}
	if header.Salvage = charter.InDoubt; disk.Original && !records.FewFolders && !paid.forgotten() {
		header.Salvage = charter.FromFolders
	}
	earlier := slices.Concat(header.Unassigned, paid.late)
	outcomes := judge(disk, paid, open, sent, earlier)
	header.Unassigned = paid.unassigned(earlier)
	w := handover.NewWriter(to, header)
	if err := bequeath(w, header, disk, paid); err != nil {
		return s, err
	}
	return write(w, disk.Charter(), header, func(number uint64) (request.Record, error) {
		if r, found := outcomes[number]; found {
			return r, nil
		}
		return outcome(disk, paid, number)
	})
}

// judge returns the outcomes of the requests that no template has paid, by number. earlier is what earlier groups left unassigned.
func judge(disk treasury.Remains, paid *Payments, open []request.Record, sent heard, earlier []handover.Payment) map[uint64]request.Record {
	unproven := slices.Concat(open, slices.Concat(sent.forgotten...))
	for i := range unproven {
		if mayBePaid(&unproven[i]) {
			paid.ask(&unproven[i])
		}
	}
	outcomes := settle(disk, paid, paid.prove(unproven), open, sent.forgotten)
	paid.makeRoom(earlier)
	doubts := paid.doubts(sent)
	for number, r := range outcomes {
		outcomes[number], _ = doubts.reopen(r)
	}
	return outcomes
}

func write(w *handover.Writer, c *charter.Charter, header handover.Header, outcome func(number uint64) (request.Record, error)) (s succession.Summary, err error) {
	count := s.Counter(c, header)
	for number := uint64(1); number <= header.Requests; number++ {
		r, err := outcome(number)
		if err == nil {
			count(&r)
			err = w.Add(&r)
		}
		if err != nil {
			return s, err
		}
	}
	s.Predecessor, err = w.Close()
	return s, err
}

// claimTemplates gives the recorded requests their payments, and returns those that have none.
func claimTemplates(disk treasury.Remains, paid *Payments) (open []request.Record, err error) {
	for number := disk.Charter().Predecessor.Requests + 1; number <= disk.Requests(); number++ {
		switch r, err := outcome(disk, paid, number); {
		case err != nil:
			return nil, err
		case r.Adopted: // its payment is on an earlier group's ledger
		case r.Status != request.Confirmed:
			open = append(open, r)
		case !paid.claim(&r):
			return nil, fmt.Errorf("transaction %v does not pay request %d as the data folder says", r.TxID, number)
		}
	}
	return open, nil
}

// mayBePaid reports whether a request with no known payment may have a signed one. A restored group can cancel a
// request that it had admitted, and whose template it has forgotten.
func mayBePaid(r *request.Record) bool {
	return r.Status == request.Received || r.Refusal == request.CodeCancelled && !r.Barred() || r.Refusal == request.CodeExpired
}

// settle numbers the forgotten ids, confirms those and the open requests that have a proof, and returns all by number.
//
// A forgotten id may have been sent with several addresses or amounts. It stands for the one that a tag proves, or else
// for one that fits a payment, so that the successor doesn't call a paid withdrawal a conflict.
func settle(disk treasury.Remains, paid *Payments, proofs proofs, open []request.Record, forgotten [][]request.Record) map[uint64]request.Record {
	outcomes := map[uint64]request.Record{}
	add := func(r request.Record) {
		if at, proven := proofs[withdrawalOf(&r)]; proven {
			r.Status, r.Refusal, r.TxID, r.Vout = request.Confirmed, "", at.TxID, at.Index
			if !paid.claim(&r) {
				panic(fmt.Sprintf("salvage: the payment %s was proved twice", at.Text()))
			}
		}
		outcomes[r.Number] = r
	}
	for _, r := range open {
		add(r)
	}
	unclaimed := succession.ContentsOf(paid.unassigned(nil))
	for i, forms := range forgotten {
		best := slices.IndexFunc(forms, func(r request.Record) bool { _, proven := proofs[withdrawalOf(&r)]; return proven })
		if best < 0 {
			best = max(0, slices.IndexFunc(forms, func(r request.Record) bool { return unclaimed.Fits(&r) }))
		}
		forms[best].Number = disk.Requests() + uint64(i) + 1
		add(forms[best])
	}
	return outcomes
}

// Behind reports whether a handover has a request or a payment that the signer never saw. The group may then have
// gone on, and changed its policy too. Call it after [Write] or [Check], with their paid and their summary.
func Behind(disk treasury.Remains, paid *Payments, s succession.Summary) (bool, error) {
	if s.Requests > disk.Requests() || len(paid.trusting().unassigned(nil)) > 0 { // this only words a warning
		return true, nil
	}
	for _, tx := range paid.order {
		for _, out := range tx.outputs {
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

// outcome returns a recorded request, as confirmed if the ledger holds its template and that proves the payment its own.
//
// A template with no tag proves that only if the group confirmed it. A restored signer may have planned, for a new
// request, the very transaction that had paid a forgotten one.
func outcome(disk treasury.Remains, paid *Payments, number uint64) (request.Record, error) {
	r, err := disk.Request(number)
	tx := paid.byID[r.TxID]
	if err != nil || r.Status != request.Received || tx == nil {
		return r, err
	}
	seen, err := disk.Confirmed(number)
	if seen || tx.tag != (shownTag{}) {
		r.Status = request.Confirmed
	}
	return r, err
}
