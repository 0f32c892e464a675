package main

import (
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
)

func TestARehearsalAtOtherAddressesKeepsItsOwnMilestone(t *testing.T) {
	c := chartertest.New(2, 3).Charter
	at := func(url string) string { return milestoneFile("key", client.Config{Charter: c, URLs: []string{url}}) }
	if at("https://live") == at("https://rehearsal") {
		t.Error("the two share a file")
	}
}
