package main

import "testing"

func TestPlantedHoldsAreCaught(t *testing.T) {
	tell := func() story {
		s := trueStory()
		paid, _ := payment(item{}, 0)
		s["zz 0"] = &entry{Kind: kindHeld, Items: []item{{}}, Results: []result{said(received)}, Balances: []balance{{}}}
		s["zz 1"] = &entry{Kind: kindReleased, Items: []item{{}}, Results: []result{said(confirmed)}, Txs: []transaction{*paid.Tx}}
		return s
	}
	testPlants(t, tell, map[string]plant{
		"planned":          {wrongHold, func(s story) { s["zz 0"].Results[0] = said(committed) }},
		"no reason":        {wrongHold, func(s story) { s["zz 0"].Results[0].Waiting = "" }},
		"keeps its money":  {wrongHold, func(s story) { s["zz 0"].Balances[0].Owed = 1 }},
		"paid while held":  {wrongHold, func(s story) { s["zz 0"].Txs = s["zz 1"].Txs }},
		"never paid":       {wrongHold, func(s story) { s["zz 1"].Txs = nil }},
		"paid twice later": {wrongHold, func(s story) { s["zz 1"].Txs = append(s["zz 1"].Txs, s["zz 1"].Txs...) }},
	})
}
