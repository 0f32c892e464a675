package salvage

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/ops/succession"
)

// ErrOtherIDs means that the tags of some transactions don't show the ids that the records would give them.
var ErrOtherIDs = errors.New("the records seem to leave out ids, or to mix up equal ones, since transactions were made for others than those that fit them")

// checkTags fails if a request has a payment whose tag shows that it was made for other ids. If the records have left
// one out, the successor would pay it again. A txid in the records is no excuse, since it may have been a guess.
//
// outcomes has, by number, those that may differ from the signer's. The doubted requests have their payments in
// any order, so a transaction with the tag of one of them passes.
func (rs Records) checkTags(disk treasury.Remains, paid *Payments, outcomes map[uint64]request.Record, doubted []request.Record) error {
	given, toItself, inDoubt := map[bitcoin.TxID]bool{}, map[content]bool{}, map[tagged]bool{}
	for _, r := range doubted {
		inDoubt[tagged{disk.Tag(r), succession.ContentOf(&r)}] = true
	}
	for _, r := range outcomes {
		if r.Status == request.Confirmed && paid.tags[r.TxID] != 0 && !slices.Contains(rs.ByHand, r.TxID) {
			given[r.TxID] = true
		}
	}
	for _, w := range rs.Sent {
		if r := w.record(); string(r.Script) == paid.own {
			toItself[succession.ContentOf(&r)] = true
		}
	}
	var others Unexplained
	for _, id := range paid.order {
		if !given[id] || inDoubt[tagged{paid.tags[id], paid.outputs[id][0].content}] {
			continue
		}
		sharing, err := paid.claimants(disk, outcomes, id)
		if err != nil {
			return err
		}
		var payments []Payment
		whole := true // the id of every output is known
		for i, out := range paid.outputs[id] {
			if out.claimant == 0 {
				whole = whole && out.Script == paid.own && !toItself[out.content]
				continue
			}
			payments = append(payments, Payment{bitcoin.Outpoint{TxID: id, Index: uint32(i)}, bitcoin.Output{Script: []byte(out.Script), Amount: out.Amount}})
		}
		if whole && disk.Tag(sharing...) != paid.tags[id] {
			others = append(others, payments...)
		}
	}
	if others != nil {
		return fmt.Errorf("%w: %w", ErrOtherIDs, others)
	}
	return nil
}

// claimants returns the requests that have a transaction's outputs, in their order. Those that outcomes lacks are the signer's.
func (p *Payments) claimants(disk treasury.Remains, outcomes map[uint64]request.Record, id bitcoin.TxID) (sharing []request.Record, err error) {
	for _, out := range p.outputs[id] {
		if out.claimant == 0 {
			continue
		}
		r, found := outcomes[out.claimant]
		if !found {
			if r, err = disk.Request(out.claimant); err != nil {
				return nil, err
			}
		}
		sharing = append(sharing, r)
	}
	return sharing, nil
}
