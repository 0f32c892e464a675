package ledger

import "quorate/internal/base/bitcoin"

// OriginOf returns whose money a deposit is, given whose coins its transaction spent, and that transaction's mark.
//
// A ledger knows only the latter two, and all its nodes must tell them alike in every release. But what a return pays is
// the depositor's, wherever it lands. And a predecessor's funds come only to a home. Whatever else its keys pay is a
// customer's: a withdrawal, a returned coin, or one that was recovered from a closed wallet.
func OriginOf(payer Origin, mark Hops, at bitcoin.Place) Origin {
	if mark == ReturnHops || payer == Predecessor && !at.IsHome() {
		return Outside
	}
	return payer
}

// Origin is [OriginOf] the deposit.
func (d *Deposit) Origin() Origin { return OriginOf(d.From, d.Hops, d.Place()) }

// MayBeMove reports whether a deposit with this payer and mark may be a salvage's move. The plan and the salvage must agree on that.
func MayBeMove(payer Origin, mark Hops) bool { return payer == Predecessor && mark == 0 }
