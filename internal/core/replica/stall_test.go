package replica

import (
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/group"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter/chartertest"
)

// serving returns a signer that is ready, and follows the ledger.
func serving(t *testing.T, g *chartertest.Group) *Replica {
	r := recovered(t, g)
	r.FollowFrom()
	r.Observe(start, ledger.Update{Current: true})
	r.running.follow(start)
	r.checkHealth(start)
	if stalls := r.Stalls(start); stalls != nil {
		t.Fatal(stalls)
	}
	return r
}

func TestTwoLiarsCannotPlantAStall(t *testing.T) {
	for first := range troubles {
		for second := range troubles {
			r := serving(t, seven)
			r.Receive(start, 1, group.PeerStatus{Ask: true, Trouble: first})
			r.Receive(start, 2, group.PeerStatus{Ask: true, Trouble: second})
			r.checkHealth(start)
			if stalls := r.Stalls(start.Add(time.Minute)); stalls != nil || r.running.intake.hasControlCalls() {
				t.Errorf("troubles %d and %d give %v", first, second, stalls)
			}
		}
	}
}

func TestThreeSignersAreBelieved(t *testing.T) {
	for trouble, want := range map[Trouble]Cause{unready: TooFewSigners, stopped: Halted, ledgerless: NoLedger, rebuffed: Rejected} {
		r := serving(t, seven)
		for peer := 1; peer <= 3; peer++ {
			r.Receive(start, peer, group.PeerStatus{Ask: true, Trouble: trouble})
		}
		if stalls := r.Stalls(start); len(stalls) != 1 || stalls[0].Cause != want {
			t.Errorf("trouble %d gives %v", trouble, stalls)
		}
	}
}

func TestASignerIsNotReadyOnceItsGroupHasHalted(t *testing.T) {
	r := serving(t, seven)
	for peer := 1; peer <= 3; peer++ {
		if !r.Ready(start) {
			t.Fatalf("%d halted peers stop it", peer-1)
		}
		r.Receive(start, peer, group.PeerStatus{Ask: true, Trouble: stopped})
	}
	if r.Ready(start) {
		t.Error("it is ready")
	}
}

func TestAPlanThatWaitsForCoinsIsAStallOnlyIfItLasts(t *testing.T) {
	r := serving(t, seven)
	coins := make([]bitcoin.Coin, 1000) // so many that the request has them merged
	for i := range coins {
		coins[i] = bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: uint32(i)}, Amount: 1e5}
	}
	deposit := treasury.Report{Position: 1, Deposits: bitcoin.PackCoins(coins...)}
	batch := &request.Batch{Key: [32]byte(seven.Charter.Policy.Requesters[0].Key)}
	batch.Items = []request.Withdrawal{{ID: "large", Script: append([]byte{0, 20}, make([]byte, 20)...), Amount: 5e7}}
	var in []treasury.Input
	for author := range 5 {
		in = append(in, treasury.Input{Author: author, Payload: &treasury.Payload{Reports: []treasury.Report{deposit}, Batches: []*request.Batch{batch}}})
	}
	if _, err := r.running.plan.Apply(r.running.order.Next(), in); err != nil {
		t.Fatal(err)
	}
	r.checkHealth(start)
	early, late := r.Stalls(start.Add(heldAfter/2)), r.Stalls(start.Add(heldAfter))
	if early != nil || len(late) != 1 || late[0].Cause != NoCoins {
		t.Errorf("first %v, and then %v", early, late)
	}
}

func TestASignerWithoutItsWalletKeyIsNotCountedAsAbleToSign(t *testing.T) {
	r := serving(t, seven)
	loaded := false
	r.cfg.HasKey = func(bitcoin.PublicKey) bool { return loaded }
	r.Receive(start, 3, group.PeerStatus{Ask: true, Trouble: keyless})
	r.checkHealth(start)
	if r.monitor.trouble != keyless || !r.Unable().Has(r.self) || !r.Unable().Has(3) || r.Unable().Len() != 2 {
		t.Errorf("it tells its peers of trouble %d, and counts %b as unable", r.monitor.trouble, r.Unable())
	}
	if r.monitor.attendance.excused.Has(3) {
		t.Error("the lack of a key excuses a peer from its other duties")
	}
	loaded = true
	r.Receive(start, 3, group.PeerStatus{Ask: true})
	r.checkHealth(start)
	if r.Unable() != 0 {
		t.Errorf("%b are still unable", r.Unable())
	}
}
