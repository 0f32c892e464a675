package audit

import (
	"bytes"
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// An output is one of a transaction's, as the join reads it.
type output struct {
	payment payment
	own     bool // it pays the treasury, and so needs no request
	sweep   bool // it is a transaction's only output, and pays a successor
	owner   name
}

// joinByTxID gives each due of a part its output, and notes the payments that are left.
func (a *auditor) joinByTxID(part int) error {
	clear(a.txs)
	a.outputs = a.outputs[:0]
	err := a.spends.each(part, &a.buffers[0], func(r *codec.Reader) {
		var txid bitcoin.TxID
		r.Fill(txid[:])
		if _, twice := a.txs[txid]; twice {
			a.report.Fail(DoublePayment, "the ledger lists transaction %v twice", txid)
		}
		first, sweep := len(a.outputs), r.Bool()
		for range r.Count(r.Len(), 1) {
			a.outputs = append(a.outputs, output{payment: r.Bytes(r.Len()), own: r.Bool(), sweep: sweep})
		}
		a.txs[txid] = a.outputs[first:]
	})
	if err != nil {
		return err
	}
	err = a.dues.each(part, &a.buffers[1], func(r *codec.Reader) {
		paid, name, asked, must := readOutpoint(r), name(r.Bytes(r.Len())), payment(r.Bytes(r.Len())), r.Bool()
		if outputs, found := a.txs[paid.TxID]; found {
			a.assign(outputs, paid, name, asked)
		} else if must {
			a.report.Fail(LostRequest, "%v names transaction %v, which the ledger has not confirmed", name, paid.TxID)
		}
	})
	for txid, outputs := range a.txs {
		for i, o := range outputs {
			if o.sweep {
				a.countSweep(o)
			} else if o.owner == nil && !o.own {
				a.unclaimed[string(o.payment)] = append(a.unclaimed[string(o.payment)], bitcoin.Outpoint{TxID: txid, Index: uint32(i)})
			}
		}
	}
	return err
}

// countSweep counts what looks like a sweep. A payment with no change does too, if its payee became the successor.
func (a *auditor) countSweep(o output) {
	_, _, amount := o.payment.fields()
	if o.owner == nil {
		a.report.Sweeps++
		a.report.Swept += bitcoin.Amount(amount)
	} else {
		a.report.Payments++
		a.report.Paid += bitcoin.Amount(amount)
	}
}

// assign gives a request the one of its transaction's outputs that it names.
func (a *auditor) assign(outputs []output, paid bitcoin.Outpoint, name name, asked payment) {
	if uint64(paid.Index) >= uint64(len(outputs)) {
		a.report.Fail(WrongPayment, "%v asked for %v, but output %v is no payment", name, asked, paid.Text())
		return
	}
	o := &outputs[paid.Index]
	if o.owner != nil {
		a.report.Fail(DoublePayment, "output %v stands for both %v and %v", paid.Text(), o.owner, name)
		return
	}
	o.owner = name
	if !bytes.Equal(o.payment, asked) {
		a.report.Fail(WrongPayment, "%v asked for %v, but output %v pays %v", name, asked, paid.Text(), o.payment)
	}
}

// joinByContent shares the unclaimed payments among the dues that name no
// transaction. Ids may have the same content, and an id may have been sent
// with several, so this is a bipartite matching.
func (a *Audit) joinByContent(loose []due, unclaimed map[string][]bitcoin.Outpoint) {
	m := matching{unclaimed: unclaimed, holders: map[string][]*due{}, full: map[string]bool{}}
	// A due that is placed stays placed, so those that must be go first.
	for _, must := range []bool{true, false} {
		for i := range loose {
			if d := &loose[i]; d.must == must && !m.place(d) && must {
				a.report.Fail(LostRequest, "%v was acknowledged, but no transaction pays %v", d.name, d.payments[0])
			}
		}
	}
	for _, content := range slices.Sorted(maps.Keys(unclaimed)) {
		for _, paid := range unclaimed[content][len(m.holders[content]):] {
			a.report.Fail(StrayPayment, "output %v pays %v: a second payment, or one that was refused or never asked for", paid.Text(), payment(content))
		}
	}
}

type matching struct {
	unclaimed map[string][]bitcoin.Outpoint
	holders   map[string][]*due // at most one for each output of that content
	full      map[string]bool   // contents that the present search has tried
}

// place finds an output for d, moving other dues if that makes room.
func (m *matching) place(d *due) bool {
	placed := m.search(d)
	// After a failure nothing has moved, so what was full still is.
	if placed && len(m.full) > 0 {
		m.full = map[string]bool{}
	}
	return placed
}

func (m *matching) search(d *due) bool {
	for _, p := range d.payments {
		if content := string(p); len(m.holders[content]) < len(m.unclaimed[content]) {
			m.holders[content] = append(m.holders[content], d)
			return true
		}
	}
	for _, p := range d.payments {
		content := string(p)
		if m.full[content] || len(m.holders[content]) == 0 {
			continue
		}
		m.full[content] = true
		for i, holder := range m.holders[content] {
			if m.search(holder) {
				m.holders[content][i] = d
				return true
			}
		}
	}
	return false
}
