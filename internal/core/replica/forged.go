package replica

import (
	"fmt"
	"time"

	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

// Deposits gives done a page of a treasury's deposits, from the state as it is here and now. It needs no quorum and no
// ledger, so it is not for clients.
func (r *Replica) Deposits(now time.Time, n uint32, after uint64, done func(page []treasury.Deposit, more bool, err error)) {
	if r.running == nil {
		done(nil, false, errRecovering)
		return
	}
	var page []treasury.Deposit
	var more bool
	list := func(v *plan.View) error {
		if n >= v.Treasuries() {
			return nil
		}
		a, err := v.Account(n)
		if err == nil {
			page, more, err = a.Deposits(after, depositsInTurn)
		}
		return err
	}
	r.running.plan.Read(now, list, func(now time.Time, err error) {
		if err == nil {
			done(page, more, nil)
			return
		}
		r.Reread(now, err, func(now time.Time) { r.Deposits(now, n, after, done) }, func(err error) { done(nil, false, err) })
	})
}

const depositsInTurn = 4096

// HaltOnForged halts the signer on a deposit that its group has counted, and that nobody can spend. The halt is not
// stored, since every start finds that deposit again.
func (r *Replica) HaltOnForged(d treasury.Deposit) {
	if r.running != nil {
		r.running.follower.Halt(fmt.Sprintf("under release 0.5.0 the group counted a forged deposit, %d satoshis in %s for treasury %d: nobody can spend it, "+
			"so the balance is wrong and a payment that picked it would never confirm; salvage the group, which lists all such deposits", d.Amount, d.Text(), d.Treasury))
	}
}
