package chain

import (
	"testing"

	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
)

// The first pass finds a coin in each of its 21 treasuries, or only in the last.
func TestMoreAddressesHideNoTreasuryFromASearch(t *testing.T) {
	for coins, want := range map[uint64]bool{21: true, 1: false} {
		s := Sought{Treasury: request.All, Known: ledger.Extent{10}, Least: 40_000}
		searched := s.beyond(0)
		s.Known.Cover(treasuryGap, 10)
		grows, err := s.mayGrow(searched, s.beyond(treasuryGap), size(searched)+mostGrowth, finds{coins: coins})
		if grows != want || grows != (err == nil) {
			t.Errorf("with %d coins, it grows: %v, %v", coins, grows, err)
		}
	}
}
