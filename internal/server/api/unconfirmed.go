package api

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/core/ledger"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

// After a block, the node's last poll and the plan differ for a moment.
const levelTries, levelPause = 5, 100 * time.Millisecond

var errNotLevel = request.Errorf(request.CodeUnavailable, "", "this signer's Bitcoin node is not level with the group now")

// unconfirmed answers with the word of this signer's own node.
func unconfirmed(c *call, who reader) error {
	if who.operator != "" && c.treasury == request.All {
		if err := c.widen(); err != nil {
			return err
		}
	}
	node, err := c.unburied()
	if err != nil {
		return err
	}
	out, shows := wire.Unconfirmed{Depth: int64(c.charter.Chain.Confirmations), OmitsUpTo: int64(node.Omitted)}, c.shows(who)
	version := c.group.Keys().Plan()
	for i := range node.Arrivals {
		switch a := &node.Arrivals[i]; {
		case !shows(a.Place.Treasury):
		case len(out.Deposits) < wire.MaxUnconfirmed:
			out.Deposits = append(out.Deposits, unconfirmedDeposit(c.charter.Network, a, version))
		case !a.Dropped:
			out.OmitsUpTo = max(out.OmitsUpTo, int64(a.Amount))
		}
	}
	for _, s := range node.Spends {
		if shows(s.Treasury) && len(out.Payments) < wire.MaxUnconfirmed {
			out.Payments = append(out.Payments, wire.MinedPayment{TxID: s.TxID.String(), Treasury: s.Treasury, Confirmations: s.Confirmations})
		}
	}
	if err := c.expect(len(out.Deposits) + len(out.Payments)); err != nil {
		return err
	}
	return c.answer(out)
}

// unburied returns what the node has past the very position that the plan is at. So a deposit leaves this list just as
// it is credited: it is never in both lists, and one that is in neither has been dropped.
func (c *call) unburied() (*ledger.Unburied, error) {
	for try := 1; ; try++ {
		position, err := view(c, func(t *plan.View) (uint64, error) { return t.Position(), nil })
		if err != nil {
			return nil, err
		}
		switch node, err := c.group.Unburied(); {
		case err == nil && node == nil:
			return new(ledger.Unburied), nil
		case err == nil && node.Position == position:
			return node, nil
		case try == levelTries || !sleep.For(c.r.Context(), levelPause):
			return nil, errNotLevel // the node's own error may name its URL; health has it
		}
	}
}

// shows returns a function that reports whether the call covers a treasury.
func (c *call) shows(who reader) func(treasury uint32) bool {
	keys, key := c.group.Keys(), c.credential.Key
	return func(treasury uint32) bool {
		if c.treasury != request.All {
			return treasury == c.treasury
		}
		return treasury != ledger.NoTreasury && (who.operator != "" || keys.Requester(key, treasury) != "" || keys.Reads(key, treasury))
	}
}

func unconfirmedDeposit(network bitcoin.Network, a *ledger.Arrival, version int) wire.UnconfirmedDeposit {
	origin := a.From
	if version >= treasury.OriginVersion {
		origin = ledger.OriginOf(a.From, a.Hops, a.Place)
	}
	return wire.UnconfirmedDeposit{
		TxID: a.TxID.String(), Index: a.Index, ExpectedAmount: int64(a.Amount), Treasury: a.Place.Treasury,
		Address: bitcoin.FormatAddress(network, a.Script), AddressIndex: a.Place.Child(), Wallet: a.Place.Wallet(), Origin: origin.String(),
		Confirmations: a.Confirmations, Dropped: a.Dropped,
	}
}
