package signer

import "quorate/internal/core/ledger"

// paceLedger tells a [ledger.Paced] how far the plan has got. It comes before the turn's calls of the ledger,
// so that an answer which may lead to a refusal covers every range that was ordered before the request.
func (l *loop) paceLedger() {
	if paced, ok := l.cfg.Ledger.(ledger.Paced); ok {
		if plan := l.replica.Treasury(); plan != nil {
			paced.Ordered(plan.Position(), func(int) []ledger.Range { return nil }) // the plan has only the charter's address
		}
	}
}
