package replica

import (
	"fmt"
	"time"

	"quorate/internal/core/treasury"
)

// Deposits gives done a page of a treasury's deposits, from the state as it is here and now. It needs no quorum and no
// ledger, so it is not for clients.
func (r *Replica) Deposits(now time.Time, n uint32, after uint64, done func(page []treasury.Deposit, more bool, err error)) {
	if r.running == nil {
		done(nil, false, errRecovering)
		return
	}
	if n >= r.Status().Treasuries {
		done(nil, false, nil)
		return
	}
	var page []treasury.Deposit
	var more bool
	a, err := r.Treasury().Account(n)
	if err == nil {
		page, more, err = a.Deposits(after, depositsInTurn)
	}
	if err == nil {
		done(page, more, nil)
		return
	}
	r.running.Reread(now, err, func(now time.Time) { r.Deposits(now, n, after, done) }, func(err error) { done(nil, false, err) })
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
