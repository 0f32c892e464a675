package salvage

import (
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// checkTags fails if a request has a payment for no better reason than its address and amount, and the transaction's
// tag shows that it was made for other ids. The records have then left one out, and the successor would pay it again.
//
// outcomes has, by number, those that may differ from the signer's. A txid in the records stands, since a wallet's
// lock time looks like a tag.
func (rs Records) checkTags(disk treasury.Remains, paid *Payments, told receipts, outcomes map[uint64]request.Record) error {
	guessed, toItself := map[bitcoin.TxID]bool{}, map[content]bool{}
	for _, r := range outcomes {
		if r.Status == request.Confirmed && paid.tags[r.TxID] != 0 && told.of(&r).TxID == (bitcoin.TxID{}) {
			guessed[r.TxID] = true
		}
	}
	for _, w := range rs.Sent {
		if r, err := w.record(disk); err == nil && string(r.Script) == paid.own {
			toItself[contentOf(&r)] = true
		}
	}
	var others Unexplained
	for _, id := range paid.order {
		if !guessed[id] {
			continue
		}
		var sharing []request.Record
		var payments []Payment
		whole := true // the id of every output is known
		for i, out := range paid.outputs[id] {
			if out.claimant == 0 {
				whole = whole && out.script == paid.own && !toItself[out.content]
				continue
			}
			r, found := outcomes[out.claimant]
			if !found {
				var err error
				if r, err = disk.Request(out.claimant); err != nil {
					return err
				}
			}
			sharing = append(sharing, r)
			payments = append(payments, Payment{bitcoin.Outpoint{TxID: id, Index: uint32(i)}, bitcoin.Output{Script: r.Script, Amount: r.Amount}})
		}
		if whole && disk.Tag(sharing...) != paid.tags[id] {
			others = append(others, payments...)
		}
	}
	if others != nil {
		return fmt.Errorf("the records seem to leave out ids, since transactions were made for others than those that fit them: %w", others)
	}
	return nil
}
