package sim

import (
	"bytes"
	"context"
	"slices"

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

func (c settledChain) Transactions(_ context.Context, _ []byte, _, _ uint64, each func(ledger.Transaction) error) error {
	listed := map[bitcoin.TxID]bool{}
	for _, t := range c.accepted {
		if id := t.ID(); !listed[id] {
			listed[id] = true
			if err := each(ledger.Transaction{Raw: t.AppendUnsigned(nil)}); err != nil {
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
	if w.Err != nil || len(whole) == 0 {
		return
	}
	disk := pick(w, whole...).process.replica.Treasury().Remains()
	paid, err := salvage.ReadPayments(context.Background(), settledChain{w.ledger}, w.group.Charter, nil, func(int64) {})
	must(err)
	var file bytes.Buffer
	if _, err := salvage.Write(&file, disk, paid, w.requestersRecords(disk)); err != nil {
		w.fail("salvage: true records are refused: %v", err)
		return
	}
	in, err := handover.NewReader(bytes.NewReader(file.Bytes()))
	must(err)
	successor, unassigned := w.foundSuccessor(file.Bytes()), ops.Contents(in.Unassigned)
	for _, r := range w.clients.requests {
		w.checkSalvaged(r, successor, unassigned)
	}
}

func (w *world) requestersRecords(disk treasury.Remains) (records salvage.Records) {
	careless := w.oneIn(2)
	for _, i := range w.rng.Perm(len(w.clients.requests)) {
		r := w.clients.requests[i]
		if disk.AddRequester(r.requester); careless && w.oneIn(3) {
			continue
		}
		for _, v := range r.versions {
			sent := client.Withdrawal{ID: r.id, Address: bitcoin.FormatAddress(bitcoin.Regtest, v.script), Amount: int64(v.amount)}
			records.Sent = append(records.Sent, salvage.Sent{Requester: r.requester, Withdrawal: sent})
		}
	}
	records.From = disk.Requesters()
	return records
}

func (w *world) checkSalvaged(r *withdrawal, successor *treasury.Treasury, unassigned map[handover.Content]bool) {
	got, err := successor.Lookup(r.requester, r.id)
	must(err)
	switch {
	case got.Status == request.Confirmed:
		w.count("salvage: request confirmed")
		paysIt := func(t *bitcoin.Template) bool { return t.ID() == got.TxID && t.Outputs[got.Vout].Pays(r.chosen.script) }
		if !r.paid || !slices.ContainsFunc(w.ledger.accepted, paysIt) {
			w.fail("promise 4: the successor confirms %s by %v, which did not pay it", r.id, got.TxID)
		}
	case !r.paid || bytes.Equal(r.chosen.script, w.group.Charter.Wallet().Script()): // such a payment looks like change
	case unassigned[handover.Content{Script: string(r.chosen.script), Amount: r.chosen.amount}]:
		w.count("salvage: payment left unassigned")
	default:
		w.fail("promise 1: %s was paid, and the successor has it as %v", r.id, got.Status)
	}
}
