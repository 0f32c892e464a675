package main

import (
	"fmt"
	"slices"
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

func TestHealthBlamesTheGroupOnlyOnTheWordOfThree(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	for complaining, want := range []string{
		"<nil>",
		"1 of 7 signers report trouble, and payments need 5 sound ones",
		"2 of 7 signers report trouble, and payments need 5 sound ones",
		"payments are stalled: rejected",
	} {
		reports := slices.Repeat([]healthReport{{Health: client.Health{Ready: true}}}, 7)
		for i := range complaining {
			reports[i].Stalls = slices.Repeat([]wire.Stall{{Cause: "rejected"}}, 3)
		}
		if got := fmt.Sprint(healthVerdict(c.Founding(), reports)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestHealthNamesASignerThatCallsItselfReadyOnTheWordOfThree(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	for observers, want := range []string{"<nil>", "<nil>", "<nil>", "up, but not doing their part: signer6"} {
		reports := slices.Repeat([]healthReport{{Health: client.Health{Ready: true}}}, 7)
		for i := range observers {
			reports[i].Peers = slices.Repeat([]wire.PeerHealth{{Connected: true}}, 7)
			reports[i].Peers[6] = wire.PeerHealth{Name: "signer6", Connected: true, Neglects: []string{"blocks", "reports"}}
			if notes := reports[i].notes(c.Founding()); !slices.Equal(notes, []string{"no blocks or reports from signer6"}) {
				t.Errorf("an observer's line has %q", notes)
			}
		}
		if got := fmt.Sprint(healthVerdict(c.Founding(), reports)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
