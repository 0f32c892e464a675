package sim

import (
	"bytes"
	"context"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	ops "quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

// settledChain is the ledger's history once all that it has ever accepted is confirmed.
type settledChain struct{ *chain }

func (c settledChain) Totals(context.Context, []byte) (ledger.Totals, error) {
	return ledger.Totals{Head: uint64(len(c.feed)) + 1}, nil
}

// Books tells which treasuries are watched or have had coins.
func (c settledChain) Books(_ context.Context, _ []byte, each func(uint32, ledger.Totals) error) error {
	for number, deposited := range c.deposited {
		if _, watched := c.watched[string(c.scriptAt(bitcoin.Place{Treasury: uint32(number)}))]; !watched && deposited == 0 {
			continue
		}
		if err := each(uint32(number), ledger.Totals{Received: deposited}); err != nil {
			return err
		}
	}
	return nil
}

func (c settledChain) Transactions(_ context.Context, _ []byte, _, _ uint64, each func(ledger.Transaction) error) error {
	listed := map[bitcoin.TxID]bool{}
	for _, t := range c.accepted {
		if id := t.ID(); !listed[id] {
			listed[id] = true
			if err := each(ledger.Transaction{Treasury: t.Treasury, Raw: t.AppendUnsigned(nil)}); err != nil {
				return err
			}
		}
	}
	return nil
}

// salvageGroup ends a run. The operators salvage one signer, with shuffled records that may lack some ids. That must
// succeed, and the successor must know of every payment, and confirm no other.
func (w *world) salvageGroup() {
	whole := w.nodesWhere(func(n *node) bool { return n.process != nil && n.process.replica.Treasury() != nil })
	if w.Err != nil || len(whole) == 0 || w.numbersHigh() { // a handover needs the records that those seeds skip
		return
	}
	plan := pick(w, whole...).process.replica.Treasury()
	disk := plan.Remains()
	paid, err := salvage.ReadPayments(context.Background(), settledChain{w.ledger}, w.group.Committee, nil, func(int64) {})
	var file bytes.Buffer
	if err == nil {
		_, err = salvage.Write(&file, disk, paid, w.requestersRecords(disk))
	}
	if disk.Treasuries() > 1 {
		w.count("many: salvaged")
	}
	if err != nil {
		w.fail("salvage: true records are refused: %v", err)
		return
	}
	in, err := handover.NewReader(bytes.NewReader(file.Bytes()))
	must(err)
	w.checkSalvaged(w.foundSuccessor(file.Bytes()), ops.ContentsOf(in.Unassigned))
}

func (w *world) requestersRecords(disk treasury.Remains) (records salvage.Records) {
	careless := w.oneIn(2)
	for _, i := range w.rng.Perm(len(w.clients.requests)) {
		r := w.clients.requests[i]
		n, _ := request.SplitRequester(r.requester)
		disk.AddTreasuries(n + 1) // the operators know their count
		if must(disk.AddRequester(r.requester)); careless && w.oneIn(3) {
			continue
		}
		for _, v := range r.versions {
			sent := client.Withdrawal{ID: r.id, Address: bitcoin.FormatAddress(bitcoin.Regtest, v.script), Amount: int64(v.amount)}
			records.Sent = append(records.Sent, salvage.Sent{Requester: r.requester, Withdrawal: sent})
		}
	}
	all, err := disk.Requesters()
	must(err)
	for _, requester := range all {
		_, name := request.SplitRequester(requester)
		records.Everywhere = append(records.Everywhere, name)
	}
	return records
}

// checkSalvaged goes by the ledger alone. Each version of a request has a script of its own.
func (w *world) checkSalvaged(successor *treasury.Treasury, unassigned ops.Contents) {
	paidBy := map[string]bitcoin.Outpoint{}
	for _, t := range w.ledger.accepted {
		id := t.ID()
		for vout, out := range t.Outputs {
			paidBy[string(out.Script)] = bitcoin.Outpoint{TxID: id, Index: uint32(vout)}
		}
	}
	for _, r := range w.clients.requests {
		got, err := successor.Lookup(r.requester, r.id)
		if must(err); got.Status == request.Confirmed {
			w.count("salvage: request confirmed")
			if paidBy[string(got.Script)] != (bitcoin.Outpoint{TxID: got.TxID, Index: got.Vout}) {
				w.fail("promise 4: the successor confirms %s by %v, which did not pay it", r.id, got.TxID)
			}
			delete(paidBy, string(got.Script))
		}
		for _, v := range r.versions {
			if _, paid := paidBy[string(v.script)]; !paid {
				continue
			}
			if w.count("salvage: payment left unassigned"); !unassigned.Fits(&request.Record{Requester: r.requester, Script: v.script, Amount: v.amount}) {
				w.fail("promise 1: %s was paid, and the successor has it as %v", r.id, got.Status)
			}
		}
	}
}
