package main

import (
	"testing"
	"time"
)

func TestPlantedBeliefInLiarsIsCaught(t *testing.T) {
	command := func(name string, call time.Duration, st status) *entry {
		return &entry{Kind: kindCommand, Path: name, Call: call, Return: 320 * ms, Items: []item{{}}, Results: []result{said(st)}}
	}
	rival := said(received)
	rival.Amount++
	tell := func() story {
		s := trueStory()
		s["a header"].Header.Liars = liars
		s["withdraw"], s["status"] = command("withdraw", 100*ms, received), command("status", 310*ms, confirmed)
		s["old proof"] = callOf(kindHearsay, 400*ms, 410*ms, item{}, said(received))
		s["no proof"] = callOf(kindHearsay, 100*ms, 410*ms, item{0, otherAmount}, rival)
		s["no proof"].Receipts = proofOf(rival, 2, 5, 6)
		s["twins"], s["lies"] = &entry{Kind: kindTwins, Member: 6}, &entry{Kind: kindLies, Count: 1}
		return s
	}
	testPlants(t, tell, map[string]plant{
		"a liar proves a rival":    {twoContents, func(s story) { s["no proof"].Receipts = proofOf(rival, 2, 4, 5, 6) }},
		"an old status is printed": {wentBack, func(s story) { s["status"].Results[0] = said(received) }},
		"a false no is believed":   {wrongCommand, func(s story) { s["withdraw"].Results, s["withdraw"].Exit = nil, 1 }},
		"the exit code is wrong":   {wrongCommand, func(s story) { s["withdraw"].Exit = 3 }},
		"a wait ends early":        {wrongCommand, func(s story) { s["withdraw"].Wait = true }},
		"a command hangs":          {tooSlow, func(s story) { s["status"].Return += time.Second }},
		"an honest one is flagged": {falseAlarm, func(s story) { s["twins"].Member = 4 }},
		"no twin was made":         {incomplete, func(s story) { delete(s, "twins") }},
	})
}
