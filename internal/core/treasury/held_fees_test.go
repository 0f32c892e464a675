package treasury_test

import "testing"

func TestARequestThatAPauseHeldKeepsItsBoundOnFees(t *testing.T) {
	w := gatheringWorld()
	w.FeeRate = 2
	answer(w, "a", 30_000)
	followRunbook(w)
	wantHeld(t, w, "a", "removed its key")
	w.FeeRate = 40
	listKeys(w, stolen)
	wantFees(t, w, 2000, 3000)
}
