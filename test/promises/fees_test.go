package main

import "testing"

func TestPlantedFeesAreCaught(t *testing.T) {
	items := []item{{0, refilled}}
	tell := func() story {
		s := trueStory()
		paid, _ := payment(items[0], 0)
		paid.Tx.Fee = refillAmount / leastShare
		s["zz 0"] = &entry{Kind: kindTooDear, Items: items, Error: &apiError{Code: "fee_limit"}, Results: []result{said(unknown)}}
		s["zz 1"] = &entry{Kind: kindSpiked, Items: items, Results: []result{said(confirmed)}, Txs: []transaction{*paid.Tx}}
		return s
	}
	testPlants(t, tell, map[string]plant{
		"in the load":      {overFees, func(s story) { s["tx"].Tx.Fee = 2071 }},
		"admitted":         {overFees, func(s story) { s["zz 0"].Error = nil }},
		"called final":     {overFees, func(s story) { s["zz 0"].Error.Final = true }},
		"recorded":         {overFees, func(s story) { s["zz 0"].Results[0] = said(refused) }},
		"never paid":       {overFees, func(s story) { s["zz 1"].Txs = nil }},
		"one satoshi more": {overFees, func(s story) { s["zz 1"].Txs[0].Fee++ }},
	})
}
