package apitest

import (
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// WithClosedWallet returns a group without coins that has begun wallet 1, and closed wallet 0.
func WithClosedWallet() *Group {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(0, 0), limit, func(c *charter.Charter) { c.PlanVersion = treasury.Version })
	founders := w.Group
	endEra(w, w.Group.NewWallet(0))
	w.Group = w.Group.WithNewWallet(0)
	w.Reopen()
	closes := endEra(w, &charter.Replacement{Closes: charter.Closure{Below: 1}}).Closes
	w.Group = w.Group.After(charter.Transition{Era: w.Group.Committee.Era() + 1, Seat: charter.NoSeat, Closes: closes})
	w.Reopen()
	g := serve(founders, w.Treasury)
	g.Reseat(w.Group)
	return g
}

// endEra carries a replacement out, and saves the era's last state.
func endEra(w *treasurytest.World, p *charter.Replacement) *charter.Replacement {
	w.Carry(charter.Change{Action: charter.Amend, Treasury: charter.Group, Replaces: p})
	for {
		in := w.Next()
		for i := range in {
			in[i].Payload = new(*in[i].Payload)
			in[i].Payload.Ready = w.Closing().Amended
		}
		if out := w.Run(in); out.EndsEra {
			must(w.Flush(nil))
			return out.Replaces
		}
	}
}
