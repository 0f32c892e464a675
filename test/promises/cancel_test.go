package main

import (
	"testing"
	"time"
)

func TestPlantedCancelsAreCaught(t *testing.T) {
	gone := said(received)
	gone.Status, gone.Error = refused.String(), &apiError{Code: "cancelled", Final: true}
	read := func(call time.Duration, r result) *entry { return callOf(kindCancelRead, call, call+5*ms, item{}, r) }
	tell := func() story {
		s := trueStory()
		s["zz vote"] = &entry{Kind: kindCancel, Call: 10 * ms, Items: []item{{}}}
		s["zz refused"], s["zz overlapping"] = read(20*ms, gone), read(24*ms, said(received))
		s["zz refused"].Owed = true
		s["zz events"] = &entry{Kind: kindCancelEvents, Items: []item{{}}, Results: []result{said(received), gone}}
		s["zz end"] = &entry{Kind: kindCancelled, Items: []item{{}}, Results: []result{gone}}
		return s
	}
	paid, _ := payment(item{}, 0)
	testPlants(t, tell, map[string]plant{
		"received again":  {wentBack, func(s story) { s["zz overlapping"].Call = 26 * ms }},
		"before the vote": {wrongCancel, func(s story) { s["zz vote"].Call = 26 * ms }},
		"forgotten":       {wrongCancel, func(s story) { s["zz later"] = read(30*ms, said(unknown)) }},
		"no receipt":      {noReceipt, func(s story) { s["zz refused"].Receipts = nil }},
		"an old receipt":  {badReceipt, func(s story) { s["zz refused"].Receipts = s["zz overlapping"].Receipts }},
		"no event":        {wrongCancel, func(s story) { s["zz events"].Results = s["zz events"].Results[:1] }},
		"rewritten event": {wrongCancel, func(s story) { s["zz events"].Results[0] = gone }},
		"revived":         {wrongHold, func(s story) { s["zz end"].Results[0] = said(received) }},
		"paid":            {wrongHold, func(s story) { s["zz end"].Txs = []transaction{*paid.Tx} }},
	})
}
