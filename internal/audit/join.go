package audit

import (
	"bytes"
	"maps"
	"slices"

	"quorate/internal/bitcoin"
	"quorate/internal/codec"
)

// joinByTxID gives each due its transaction. It returns the payments that no
// due named, by their content.
func (a *Audit) joinByTxID() (map[string][]bitcoin.TxID, error) {
	type spend struct {
		payment payment
		owner   name
	}
	spends := map[bitcoin.TxID]spend{}
	unclaimed := map[string][]bitcoin.TxID{}
	for part := range parts {
		err := a.spends.each(part, func(r *codec.Reader) {
			var txid bitcoin.TxID
			r.Fill(txid[:])
			if _, twice := spends[txid]; twice {
				a.report.Fail(DoublePayment, "the ledger lists transaction %v twice", txid)
			}
			spends[txid] = spend{payment: r.Bytes(r.Len())}
		})
		if err != nil {
			return nil, err
		}
		err = a.dues.each(part, func(r *codec.Reader) {
			var txid bitcoin.TxID
			r.Fill(txid[:])
			name, asked, must := name(r.Bytes(r.Len())), payment(r.Bytes(r.Len())), r.Bool()
			s, found := spends[txid]
			switch {
			case !found && must:
				a.report.Fail(LostRequest, "%v names transaction %v, which the ledger has not confirmed", name, txid)
			case !found:
			case s.owner != nil:
				a.report.Fail(DoublePayment, "transaction %v stands for both %v and %v", txid, s.owner, name)
			default:
				spends[txid] = spend{s.payment, name}
				if !a.satisfies(s.payment, asked) {
					a.report.Fail(WrongPayment, "%v asked for %v, but transaction %v pays %v", name, asked, txid, s.payment)
				}
			}
		})
		if err != nil {
			return nil, err
		}
		for txid, s := range spends {
			if s.owner == nil && !s.payment.internal() {
				unclaimed[string(s.payment)] = append(unclaimed[string(s.payment)], txid)
			}
		}
		clear(spends)
	}
	return unclaimed, nil
}

// internal reports whether nothing leaves the treasury but a fee.
func (p payment) internal() bool {
	_, script, _ := p.fields()
	return len(script) == 0
}

// satisfies reports whether made is the payment asked for. A request for the
// treasury's own address looks like an internal transaction.
func (a *Audit) satisfies(made, asked payment) bool {
	if bytes.Equal(made, asked) {
		return true
	}
	treasury, script, _ := asked.fields()
	return made.internal() && bytes.Equal(script, a.scripts[treasury])
}

// joinByContent shares the unclaimed payments among the dues that name no
// transaction. Ids may have the same content, and an id may have been sent
// with several, so this is a bipartite matching.
func (a *Audit) joinByContent(unclaimed map[string][]bitcoin.TxID) {
	m := matching{unclaimed: unclaimed, holders: map[string][]*due{}, full: map[string]bool{}}
	// A due that is placed stays placed, so those that must be go first.
	for _, must := range []bool{true, false} {
		for i := range a.loose {
			if d := &a.loose[i]; d.must == must && !m.place(d) && must {
				a.report.Fail(LostRequest, "%v was acknowledged, but no transaction pays %v", d.name, d.payments[0])
			}
		}
	}
	for _, content := range slices.Sorted(maps.Keys(unclaimed)) {
		for _, txid := range unclaimed[content][len(m.holders[content]):] {
			a.report.Fail(StrayPayment, "transaction %v pays %v: a second payment, or one that was refused or never asked for", txid, payment(content))
		}
	}
}

type matching struct {
	unclaimed map[string][]bitcoin.TxID
	holders   map[string][]*due // at most one for each transaction of that content
	full      map[string]bool   // contents that the present search has tried
}

// place finds a transaction for d, moving other dues if that makes room.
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
