package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

func TestASixOfSevenGroupShowsTheSumsThatEnoughSignersGive(t *testing.T) {
	c := chartertest.New(6, 7).Committee
	sum := wire.Holding{Coins: 1, Amount: 7_000_000}
	for agreeing := range 8 {
		reports := make([]healthReport, 7)
		for i := range reports {
			reports[i].Ready, reports[i].Uncredited = true, sum
			if i >= agreeing {
				reports[i].Uncredited.Amount += int64(1 + i)
			}
		}
		if got := middleOf(c, reports, uncreditedIn); agreeing > c.Charter.Liars() {
			require.Equal(t, &sum, got)
		} else {
			require.Nil(t, got)
		}
	}
}

func TestAnUnknownDigestSaysWhereItWasLookedFor(t *testing.T) {
	digest := strings.Repeat("ab", 32)
	require.ErrorContains(t, errNotPending(0, digest), "in treasury 0")
	require.ErrorContains(t, errNotPending(client.All, digest), "--treasury")
	require.ErrorContains(t, errNotPending(0, digest[:40]), "64 hex digits")
}
