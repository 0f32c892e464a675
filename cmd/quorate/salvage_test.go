package main

import (
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/ops/payouts"
)

func TestAPackedNameInTheRecordsIsNoTreasurysNumber(t *testing.T) {
	for cell, numbered := range map[string]bool{"12": true, "main.12": true, "customer.12": false} {
		if n, err := treasuryOf(payouts.Row{Treasury: cell}, request.All, "shop", map[string]bool{"main": true}); (err == nil) != numbered || numbered && n != 12 {
			t.Errorf("%s gives treasury %d, %v", cell, n, err)
		}
	}
}
