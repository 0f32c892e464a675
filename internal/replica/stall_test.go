package replica

import (
	"testing"
	"time"

	"quorate/internal/charter/chartertest"
	"quorate/internal/ledger"
)

// serving returns a signer that is ready, and follows the ledger.
func serving(t *testing.T, g *chartertest.Group) *Replica {
	r := founded(t, g)
	r.recovery.stage = sound
	r.FollowFrom()
	r.Observe(start, ledger.Update{Current: true})
	r.follow(start)
	r.lookOut(start)
	if stalls := r.Stalls(start); stalls != nil {
		t.Fatal(stalls)
	}
	return r
}

func TestTwoLiarsCannotPlantAStall(t *testing.T) {
	for first := range troubles {
		for second := range troubles {
			r := serving(t, group)
			r.Receive(start, 1, Standing{Ask: true, Trouble: first})
			r.Receive(start, 2, Standing{Ask: true, Trouble: second})
			r.lookOut(start)
			if stalls := r.Stalls(start.Add(time.Minute)); stalls != nil || r.intake.hasRiders() {
				t.Errorf("troubles %d and %d give %v", first, second, stalls)
			}
		}
	}
}

func TestThreeSignersAreBelieved(t *testing.T) {
	for trouble, want := range map[Trouble]Cause{unready: TooFewSigners, stopped: TooFewSigners, ledgerless: NoLedger, rebuffed: Rejected} {
		r := serving(t, group)
		for peer := 1; peer <= 3; peer++ {
			r.Receive(start, peer, Standing{Ask: true, Trouble: trouble})
		}
		if stalls := r.Stalls(start); len(stalls) != 1 || stalls[0].Cause != want {
			t.Errorf("trouble %d gives %v", trouble, stalls)
		}
	}
}
