package sim

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
)

// auditStatements checks that each treasury's statement leads to the ledger's balance, by the ledger's transactions.
func (w *world) auditStatements(n *node, t *treasury.Treasury) {
	type sums struct{ all, fee bitcoin.Amount }
	booked := map[bitcoin.TxID]sums{}
	for number := range t.Treasuries() {
		a, err := t.Account(number)
		must(err)
		s, balance, frozen := treasury.Statement{More: true}, bitcoin.Amount(0), bitcoin.Amount(0)
		for first := true; s.More; first = false {
			s, err = a.Statement(treasury.Period{After: s.Next, Until: t.Cursor()}, 50)
			if must(err); first && s.Began != 0 { // an earlier plan's movements are not listed
				balance = s.Opening
			} else if first {
				balance = a.Summary().Totals.Opening
			}
			for _, row := range s.Rows {
				w.noteRow(&row)
				balance, frozen = balance+row.Change, frozen+row.FrozenChange
				if row.Frozen != frozen {
					w.fail("statement: at %v, treasury %d has %d frozen after a row, and its rows give %d", n, number, row.Frozen, frozen)
				}
				if row.Deposit == nil && row.Kind != "frozen" && row.Kind != "write_off" {
					booked[row.TxID] = sums{booked[row.TxID].all - row.Change - row.FrozenChange, booked[row.TxID].fee + row.Fee}
				}
			}
		}
		w.auditScreening(n, a, number, s.FrozenClosing)
		if want := w.ledger.balanceOf(number); balance != want || s.Closing != want {
			w.fail("statement: at %v, treasury %d closes with %d, its rows give %d, and the ledger has %d", n, number, s.Closing, balance, want)
		}
	}
	for _, template := range w.ledger.accepted {
		all, fee := w.leaves(template)
		if booked[template.ID()] == (sums{all, fee}) {
			delete(booked, template.ID())
		}
	}
	if len(booked) > 0 {
		w.fail("statement: at %v, %d transactions differ from the ledger's: %v", n, len(booked), booked)
	}
}
