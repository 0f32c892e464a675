package cosign

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

// stuckAfter is how long a batch may be open before it counts as held up.
const stuckAfter = 2 * time.Second

// Obstacle is what keeps the oldest committed template from the ledger. If it has its signatures and no
// rejection, the ledger has not answered, or has yet to show it.
//
// All of it is first-hand, because every signer collects a batch that has timed out twice.
type Obstacle struct {
	TxID      bitcoin.TxID
	Unsigned  order.Set      // if it has too few signatures: whose are missing, or were forged
	Rejection *ledger.Result // of this very transaction, whose signatures this signer has checked
}

// Obstacle returns nil unless the oldest committed template is held up. It may then be by the time returned.
func (c *Cosigner) Obstacle(now time.Time) (*Obstacle, time.Time) {
	e := c.oldest()
	if e == nil || e.batch.level < stuckLevel {
		return nil, time.Time{}
	}
	if at := e.batch.opened.Add(stuckAfter); now.Before(at) {
		return nil, at
	}
	o := &Obstacle{TxID: c.txid(e)}
	if e.have.Len() < c.Threshold {
		o.Unsigned = e.batch.holders &^ e.have
	} else if e.number == c.rejected && e.result.Verdict != ledger.Accepted {
		o.Rejection = c.rejection
	}
	return o, time.Time{}
}

// oldest returns the first unsettled template. The ledger has shown its parents, so nothing excuses a rejection.
func (c *Cosigner) oldest() *entry {
	for c.first < c.planned && c.entries.get(c.first) == nil {
		c.first++
	}
	return c.entries.get(c.first)
}
