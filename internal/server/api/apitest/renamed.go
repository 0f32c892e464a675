package apitest

import (
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// Renamed returns a group in which plan 1 recorded the ids, each for 1000 satoshis to Address(1), under a
// name that the requester's key had for a while. It holds confirmations.
func Renamed(ids ...string) *Group {
	w := treasurytest.Founded(memstore.New().State, treasurytest.Coins(100, 2*MaxAmount), limit)
	enact := func(policy *charter.Policy) {
		change := charter.Change{Action: charter.SetPolicy, Version: w.RulesVersion(), Policy: policy}
		for member := range w.Group.Charter.Quorum() {
			w.Approve(&charter.Approval{Member: member, Change: change, Expires: w.Time().Add(time.Hour)})
		}
		w.Step()
	}
	first := w.Group.Charter.Policy
	interim := first
	interim.Requesters = []charter.Requester{{Name: "interim", Key: first.Requesters[0].Key}}
	enact(&interim)
	for _, id := range ids {
		w.Send(request.NewWithdrawal(w.Group.Charter.Network, id, Address(1), 1000))
	}
	w.Step()
	enact(&first)
	g := serve(w.Group, w.Treasury)
	g.Hold(true)
	return g
}
