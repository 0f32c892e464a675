package succession

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
)

// Current is those of some [Statements] that have seen every payment of the predecessor.
type Current struct {
	of     *Statements
	checks []Statement

	old    OldLedger
	script []byte
	books  []ledger.Totals
}

// CheckSettled fails while the predecessor can still pay an id that the handover calls unpaid. Requesters refund
// those, or send them again under new ids. One among enough checkers has agreed to any signed payment.
func (c Current) CheckSettled(ctx context.Context) error {
	if c.checkSpent(Holdings{books: c.books}) == nil {
		return nil
	}
	h, err := ReadHoldings(ctx, c.old, c.script, c.books, c.of.old)
	return cmp.Or(err, c.checkSpent(h))
}

// CheckUnmovable takes the place of [Current.CheckSettled] if the predecessor's coins can never move. A signed payment then
// stays valid for good, so the successor must call no inherited id unpaid: it must answer ambiguous to all that have no outcome.
func (c Current) CheckUnmovable(ctx context.Context) error {
	if heir := c.of.successor; heir.Unproven() >= heir.Predecessor.Requests {
		return nil
	}
	err := c.CheckSettled(ctx)
	if left, ok := errors.AsType[Unspent](err); ok {
		return fmt.Errorf("in treasury %d, the predecessor's address still has %d satoshis that can't move, so a payment that it had signed can be mined "+
			"at any time, and this successor would call that id unpaid. Keep it paused, stop it, and salvage it in turn from its data folders. "+
			"The next successor answers ambiguous to those ids, and can be resumed with the same flag", left.Treasury, left.Amount)
	}
	return err
}

func (c Current) checkSpent(h Holdings) (objection error) {
	settled := slices.DeleteFunc(slices.Clone(c.checks), func(s Statement) bool {
		err := s.CheckSpent(h)
		objection = cmp.Or(objection, err)
		return err != nil
	})
	if c.of.enough(settled) == nil {
		return nil
	}
	return objection
}

// Late returns the payments that any check has found the handover to lack, by treasury, in an order that is the same
// for every operator. One has a request only if all the checks have proved the same.
func (c Current) Late() map[uint32]charter.Assignments {
	proofs, requests := map[Late]int{}, map[handover.Payment]uint64{}
	for i, s := range c.checks {
		for _, late := range s.Late {
			if proofs[late] == i {
				proofs[late]++
			}
			requests[late.Payment] = late.Request
		}
	}
	lists := map[uint32]charter.Assignments{}
	for p, number := range requests {
		if proofs[Late{p, number}] < len(c.checks) {
			number = 0
		}
		lists[p.Treasury] = append(lists[p.Treasury], charter.Assignment{Payment: p.Outpoint, Request: number, Script: p.Script, Amount: p.Amount})
	}
	for _, list := range lists {
		slices.SortFunc(list, func(a, b charter.Assignment) int {
			return cmp.Or(bytes.Compare(a.Payment.TxID[:], b.Payment.TxID[:]), cmp.Compare(a.Payment.Index, b.Payment.Index))
		})
	}
	return lists
}
