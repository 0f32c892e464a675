package salvage

import (
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/ops/succession"
)

// Receipt is the payment that a requester was told of. The zero value says nothing, and Vout may be nil.
type Receipt struct {
	TxID bitcoin.TxID
	Vout *uint32
}

func (r Receipt) fits(id bitcoin.TxID, vout uint32) bool {
	return r.TxID == bitcoin.TxID{} || r.TxID == id && (r.Vout == nil || *r.Vout == vout)
}

// receipts says which payment is an id's, where a transaction's tag or the requester's records do.
type receipts struct {
	byID   map[name]Receipt
	proven map[name]bool // by a tag
}

func (rs receipts) of(r *request.Record) Receipt { return rs.byID[name{r.Requester, r.ID}] }

// prove confirms r, and claims its payment, if a tag shows one.
func (rs receipts) prove(r *request.Record, paid *Payments) bool {
	if !rs.proven[name{r.Requester, r.ID}] {
		return false
	}
	proven := *r
	proven.Status, proven.TxID, proven.Vout = request.Confirmed, rs.of(r).TxID, *rs.of(r).Vout
	if !paid.claim(&proven) {
		return false
	}
	*r = proven
	return true
}

func (rs receipts) provenTxs() map[bitcoin.TxID]bool {
	txs := map[bitcoin.TxID]bool{}
	for id := range rs.proven {
		txs[rs.byID[id].TxID] = true
	}
	return txs
}

// check fails if an outcome contradicts its receipt.
func (rs receipts) check(r *request.Record) error {
	switch receipt := rs.of(r); {
	case r.Status == request.Confirmed && !receipt.fits(r.TxID, r.Vout):
		return fmt.Errorf("%s's %q is confirmed by %v:%d, but the records give another payment", r.Requester, r.ID, r.TxID, r.Vout)
	case r.Status == request.Received && rs.proven[name{r.Requester, r.ID}]:
		return fmt.Errorf("%s's %q is called unpaid, but transaction %v was made for that id", r.Requester, r.ID, receipt.TxID)
	}
	return nil
}

// receipts leaves out a txid that the ledger lacks. That was planned, and never paid.
func (rs Records) receipts(disk treasury.Remains, paid *Payments) (receipts, error) {
	all := receipts{map[name]Receipt{}, map[name]bool{}}
	proofs, err := rs.byTag(disk, paid)
	if err != nil {
		return all, err
	}
	for id, proof := range proofs {
		all.byID[id], all.proven[id] = proof, true
	}
	for _, w := range rs.Sent {
		id := name{w.Requester, w.ID}
		switch first, twice := all.byID[id]; {
		case !paid.holds(w.TxID):
		case twice && (first.TxID != w.TxID || w.Vout != nil && !first.fits(w.TxID, *w.Vout)):
			return all, fmt.Errorf("the records give %s's %q another payment than its tag or another row does, which is in %v", w.Requester, w.ID, first.TxID)
		case first.Vout == nil:
			all.byID[id] = w.Receipt
		}
	}
	return all, nil
}

// byTag returns the payment that was made for each id. A tag is short, so it counts only if no other
// id or transaction has it with the same payment, and the signer has that transaction for no other id.
func (rs Records) byTag(disk treasury.Remains, paid *Payments) (map[name]Receipt, error) {
	ids := map[tagged][]name{}
	for _, w := range rs.Sent {
		r := w.record()
		key, id := tagged{disk.Tag(r), succession.ContentOf(&r)}, name{w.Requester, w.ID}
		if len(paid.tagged[key]) == 1 && !slices.Contains(ids[key], id) {
			ids[key] = append(ids[key], id)
		}
	}
	owners := map[bitcoin.TxID]name{}
	for key, sharing := range ids {
		if len(sharing) == 1 {
			owners[paid.tagged[key][0]] = sharing[0]
		}
	}
	for number := uint64(1); number <= disk.Requests() && len(owners) > 0; number++ {
		r, err := disk.Request(number)
		if err != nil {
			return nil, err
		}
		if owners[r.TxID].id != r.ID {
			delete(owners, r.TxID)
		}
	}
	proofs := map[name]Receipt{}
	for _, txid := range paid.order {
		if id, found := owners[txid]; found {
			proofs[id] = Receipt{txid, new(uint32(0))}
		}
	}
	return proofs, rs.proveShared(disk, paid, proofs)
}
