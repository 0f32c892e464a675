package main

import (
	"fmt"
	"slices"
	"testing"

	"quorate/client"
	"quorate/internal/api/wire"
	"quorate/internal/charter/chartertest"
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
		if got := fmt.Sprint(healthVerdict(c, reports)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
