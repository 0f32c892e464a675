package apitest

import (
	"context"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// Renamed is like [New] for a group of release 0.1.0 that now plans by a later version. That release had its
// requester renamed and named back, and between the two admitted 1,000 satoshis to Address(1) under each id.
// Confirmations are held.
func Renamed(version int, ids ...string) *Group {
	g := found(1, 100, nil)
	g.Hold(true)
	first := g.Charter().Policy
	interim := first
	interim.Requesters = []charter.Requester{{Name: "interim", Key: first.Requesters[0].Key}}
	g.Change(charter.Change{Action: charter.SetPolicy, Policy: &interim})
	b := &request.Batch{Key: [32]byte(first.Requesters[0].Key)}
	for _, id := range ids {
		b.Items = append(b.Items, request.NewWithdrawal(g.Charter().Network, id, Address(1), 1000))
	}
	_, err := g.Submit(context.Background(), b)
	must(err)
	g.Change(charter.Change{Action: charter.SetPolicy, Policy: &first})
	g.speaks = version
	g.Deposit(1, MaxAmount) // it takes epochs for the rules to change
	return g
}
