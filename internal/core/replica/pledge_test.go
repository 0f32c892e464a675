package replica

import (
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/follow"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

func TestAPledgeOutlastsACopyOfTheState(t *testing.T) {
	r := serving(t, seven)
	pledge := encodeNoticed(follow.Noticed{Point: ledger.Point{Position: 3}})
	r.running.notePledge(&order.Block{Ref: order.Ref{Round: 1000}, Content: &Content{Pledge: pledge}})
	r.running.Close()
	out, err := r.member.Finish(start)
	must(t, err)
	for _, sync := range out.Sync {
		must(t, sync.Run())
	}
	if r.notes.facts.Get(factPledge) == nil {
		t.Error("it is only in a block that the new state has passed")
	}
}

func TestAPledgeOutlastsTheLastBlockThatHadIt(t *testing.T) {
	r := serving(t, seven)
	pledge := encodeNoticed(follow.Noticed{Point: ledger.Point{Position: 3, Hash: [32]byte{3}}, Paid: []treasury.Span{{From: 1, To: 2}}})
	r.running.notePledge(&order.Block{Ref: order.Ref{Round: 1000}, Content: &Content{Pledge: pledge}})
	storedAfter := func(epoch uint64) []byte {
		r.running.keepPledge(epoch)
		out, err := r.Advance(start)
		must(t, err)
		for _, sync := range out.Sync {
			r.Synced(start, sync, sync.Run())
		}
		return r.notes.facts.Get(factPledge)
	}
	if storedAfter(999) != nil {
		t.Error("it costs a sync while its block is still needed")
	}

	disk := memstore.New().Disk
	must(t, disk.Facts.Put(store.Changes{factPledge: storedAfter(1000)}))
	restarted := foundedOn(t, seven, 0, start, disk).running.follower
	restarted.Open()
	if restarted.Observe(start, ledger.Update{Current: true}); !restarted.Status().Halted() {
		t.Error("the signer follows a ledger that lacks the point")
	}
}
