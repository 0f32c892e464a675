package amounts

import (
	"testing"

	"quorate/internal/base/bitcoin"
)

// Test fleets hash these amounts into their charters.
func TestOpeningCoinsNeverChange(t *testing.T) {
	var sum bitcoin.Amount
	next := Opening(1, 2)
	for range 100_000 {
		sum += next()
	}
	if sum != 1329107426615 {
		t.Fatalf("the amounts sum to %d", sum)
	}
}
