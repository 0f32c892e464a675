package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

// originOf returns the origin that the books give a deposit. The run has only the ledger's word on whose coins it came from.
func (a *account) originOf(run DepositRun, c bitcoin.Coin) ledger.Origin {
	if !a.agreed.has(originsByPlace) {
		return run.From
	}
	return ledger.OriginOf(run.From, run.Hops, bitcoin.Place{Treasury: a.number, Index: c.Address})
}

// screens reports whether deposits with a run's origin are frozen. Only the treasury's own coins are known by their
// outpoints. A predecessor's are known by a witness, which a miner can copy, and its returns may bear a sweep's mark.
func (a *account) screens(run DepositRun) bool {
	if !a.agreed.has(depositsScreened) {
		return false
	} else if !a.rules.Policy().ScreenDeposits {
		return ledger.MayBeMove(run.From, run.Hops) && a.agreed.has(movesScreened) && a.beganScreening()
	}
	trustedSweep := run.From == ledger.Predecessor && run.Hops > 0 && !a.agreed.has(sweepsScreened)
	return run.From != ledger.Itself && !trustedSweep
}

// beganScreening reports whether a successor's treasury, whose policy has since been replaced, began with screen_deposits.
// A salvage's operators can see only that, and count on it for every move, however late.
func (a *account) beganScreening() (screened bool) {
	if a.number == 0 {
		return a.charter.Policy.ScreenDeposits
	}
	a.records.store.ReadIfAny(firstPolicyKey(a.number), func(r *codec.Reader) { screened = charter.ReadPolicy(r).ScreenDeposits })
	return screened
}

// returnMark returns the sequence of a return's input.
func (a *account) returnMark() uint32 {
	if a.agreed.has(returnsMarked) {
		return ledger.ReturnHops.Sequence()
	}
	return a.nextHop().Sequence()
}
