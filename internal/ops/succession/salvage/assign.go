package salvage

import (
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
)

// Interchangeable is paid requests that share their address and amount, and the payments that are theirs
// in some order.
type Interchangeable struct {
	Requests []request.Record
	Payments []Payment
}

func (i *Interchangeable) Error() string {
	return fmt.Sprintf("%d paid requests share their address and amount with others, and the ledger can't tell which payment is whose", len(i.Requests))
}

// assign gives each request one of the payments, which all have its address and amount. A request that comes
// with a txid has only a template to show for it, which a restored signer may have planned for another.
//
// What it can't know it assigns in turn, and adds to doubt.
func assign(requests []request.Record, payments []bitcoin.Outpoint, told receipts, doubt *Interchangeable) {
	var left []*request.Record
	for i := range requests {
		left = append(left, &requests[i])
	}
	free := map[bitcoin.TxID][]uint32{}
	for _, at := range payments {
		free[at.TxID] = append(free[at.TxID], at.Index)
	}
	// take gives r the one free payment that fits a receipt.
	take := func(r *request.Record, by Receipt) bool {
		vouts := free[by.TxID]
		i := slices.IndexFunc(vouts, func(vout uint32) bool { return by.fits(by.TxID, vout) })
		if i < 0 || by.Vout == nil && len(vouts) > 1 {
			return false
		}
		r.Status, r.TxID, r.Vout = request.Confirmed, by.TxID, vouts[i]
		free[by.TxID] = slices.Delete(vouts, i, i+1)
		return true
	}
	left = slices.DeleteFunc(left, func(r *request.Record) bool { return told.of(r).Vout != nil && take(r, told.of(r)) })
	left = slices.DeleteFunc(left, func(r *request.Record) bool { return take(r, told.of(r)) })
	if !slices.ContainsFunc(left, func(r *request.Record) bool { return r.Status != request.Confirmed }) {
		left = slices.DeleteFunc(left, func(r *request.Record) bool {
			return told.of(r).fits(r.TxID, r.Vout) && take(r, Receipt{r.TxID, new(r.Vout)})
		})
	}
	payments = slices.DeleteFunc(slices.Clone(payments), func(at bitcoin.Outpoint) bool { return !slices.Contains(free[at.TxID], at.Index) })
	if len(left) > 1 || len(left) == 1 && (len(payments) > 1 || !told.of(left[0]).fits(payments[0].TxID, payments[0].Index)) {
		for _, r := range left {
			doubt.Requests = append(doubt.Requests, *r)
		}
		for _, at := range payments {
			doubt.Payments = append(doubt.Payments, Payment{at, bitcoin.Output{Script: left[0].Script, Amount: left[0].Amount}})
		}
	}
	for turn, r := range left {
		r.Status, r.TxID, r.Vout = request.Confirmed, payments[turn].TxID, payments[turn].Index
	}
}
