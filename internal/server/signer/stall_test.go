package signer_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

var everyone = order.Everyone(signertest.Size)

func well(h signer.Health) bool { return h.Ready && h.Phase == "ready" && len(h.Stalls) == 0 }

// stalled is true of a signer that gives this cause and no other, with these words in its reason.
func stalled(cause replica.Cause, words string) func(signer.Health) bool {
	return func(h signer.Health) bool {
		return len(h.Stalls) == 1 && h.Stalls[0].Cause == cause && strings.Contains(h.Stalls[0].Reason, words)
	}
}

func settle(g *signertest.Group) {
	g.Pay("first")
	g.Await("the group is idle", everyone, func(h signer.Health) bool { return well(h) && h.Summary.Totals.Confirmed == 1 })
}

func wantWaiting(t *testing.T, g *signertest.Group, id, words string) {
	t.Helper()
	for i := range signertest.Size {
		if got := lookUp(t, g, i, id); !strings.Contains(got.Waiting, words) {
			t.Errorf("at signer %d, %s is %v because %q", i, id, got.Status, got.Waiting)
		}
	}
}

func wantLoggedOnce(t *testing.T, g *signertest.Group, members order.Set, text string) {
	t.Helper()
	for i := range members.All() {
		if n := g.Logged(i, text); n != 1 {
			t.Errorf("signer %d logged %q %d times", i, text, n)
		}
	}
}

func TestAnIdleGroupNoticesThatItsPeersHaveStopped(t *testing.T) {
	g := signertest.Start(t)
	settle(g)
	for i := 4; i < signertest.Size; i++ {
		check(t, g.Signer(i).Stop())
	}
	four := order.Everyone(4)
	g.Await("the quorum is lost", four, stalled(replica.NoQuorum, "not heard from: signer4, signer5, signer6"))
	g.Await("none is ready", four, func(h signer.Health) bool { return !h.Ready && h.Phase == "no-quorum" })
	wantLoggedOnce(t, g, four, "msg=no-quorum")
	g.Run(4)
	g.Await("five are enough", four.With(4), well)
}

// A partition holds the bytes and closes nothing, as a frozen process does.
func TestAnIdleGroupNoticesThatItsPeersAreSilent(t *testing.T) {
	g := signertest.Start(t)
	settle(g)
	g.Links.Apply(workload.Fault{Action: workload.Partition, Sides: [][]int{{0, 1, 2, 3}, {4, 5, 6}}})
	g.Await("the quorum is lost", everyone, stalled(replica.NoQuorum, "not heard from"))
	g.Links.Apply(workload.Fault{Action: workload.Heal})
	g.Await("it is back", everyone, well)
}

func TestEverySignerGivesTheLedgersReasonForARejection(t *testing.T) {
	g := signertest.Start(t)
	settle(g)
	const full = "the mempool is full"
	g.Ledger.Reject(full)
	if acknowledged := g.Withdraw("held", client.Received); acknowledged.Waiting != "" {
		t.Errorf("a new request is said to wait because %s", acknowledged.Waiting)
	}
	g.Await("the rejection shows", everyone, stalled(replica.Rejected, full))
	wantWaiting(t, g, "held", full)
	results, err := g.Client.Status(g.Context(), "held")
	if err != nil || !strings.Contains(results[0].Waiting, full) {
		t.Errorf("the client, which wants the same words from three, has %+v, %v", results, err)
	}
	g.Ledger.Reject("")
	g.Pay("held")
	g.Await("it has passed", everyone, well)
	wantLoggedOnce(t, g, everyone, "msg=stalled cause=rejected")
	wantLoggedOnce(t, g, everyone, `msg="no longer stalled" cause=rejected`)
}

func TestALedgerOutOfReachIsNamedAsTheReason(t *testing.T) {
	g := signertest.Start(t)
	settle(g)
	two, three := order.Everyone(2), order.Everyone(3)
	g.Ledger.KeepFrom(two)
	g.Await("two say so of themselves", two, stalled(replica.NoLedgerHere, "this signer"))
	g.Pay("by five")
	g.Await("the others are well", everyone&^two, well)

	const reason = "the ledger is out of reach of signer0, signer1, signer2"
	g.Ledger.KeepFrom(three)
	g.Await("all say so of the idle group", everyone, stalled(replica.NoLedger, reason))
	g.Withdraw("held", client.Received)
	wantWaiting(t, g, "held", reason)
	g.Ledger.KeepFrom(0)
	g.Pay("held")
	g.Await("it has passed", everyone, well)
	wantLoggedOnce(t, g, three, "can't follow the ledger")
	wantLoggedOnce(t, g, everyone, "msg=stalled cause=no-ledger reason")
}

// The first payments take all the coins, and their change can't come back. The last needs too many to take them unsigned.
func TestARequestWithoutATemplateBlamesTheLedgerThatHoldsItsCoins(t *testing.T) {
	g := signertest.Start(t)
	g.Ledger.KeepFrom(everyone)
	for n := 0; g.Signer(0).Health().Summary.Available > 0; n++ {
		g.Withdraw(fmt.Sprint(n), client.Received)
	}
	const last = "large"
	_, err := g.Client.Withdraw(g.Context(), client.Withdrawal{ID: last, Address: apitest.Address(1), Amount: 20e8}, client.Received)
	check(t, err)
	g.Await("the ledger is missed", everyone, stalled(replica.NoLedger, "out of reach"))
	wantWaiting(t, g, last, "on their way to the ledger, and the ledger is out of reach")
}

func TestSignersThatCannotSignAreCountedTogether(t *testing.T) {
	g := signertest.Start(t)
	settle(g)
	check(t, g.Signer(5).Stop())
	check(t, g.Signer(6).Stop())
	g.Ledger.KeepFrom(order.Everyone(1))
	g.Await("all five say who is out", order.Everyone(5),
		stalled(replica.TooFewSigners, "not heard from: signer5, signer6; without the ledger: signer0"))
}

func TestAPauseIsAStall(t *testing.T) {
	g := signertest.Start(t)
	for member := range 3 {
		check(t, g.Signer(member).Approve(g.Context(), approve(t, g, member, charter.Change{Action: charter.Pause})))
	}
	g.Await("all say so", everyone, stalled(replica.Paused, "paused"))
	wantLoggedOnce(t, g, everyone, "msg=stalled cause=paused")
}

func TestHealthShowsTheTimeAndEachMembersVersion(t *testing.T) {
	g := signertest.Start(t, 6)
	g.Pay("first")
	g.Await("six have spoken", order.Everyone(1), func(h signer.Health) bool {
		return !slices.ContainsFunc(h.Peers[:6], func(p signer.PeerHealth) bool { return p.Speaks != treasury.Version })
	})
	h, err := g.Client.Health(g.Context(), 0)
	check(t, err)
	if h.PlanVersion != treasury.Version || h.TimeMS == 0 || h.Peers[5].PlanVersion != treasury.Version || h.Peers[6].PlanVersion != 0 {
		t.Errorf("%+v", h)
	}
}

func TestAStuckLoopIsNotReadyAndItsPeersNameIt(t *testing.T) {
	g := signertest.Start(t)
	settle(g)
	const stuck = 6
	entered, ctx := make(chan struct{}), g.Context()
	hang, release := context.WithCancel(ctx)
	defer release()
	go func() {
		_ = g.Signer(stuck).View(ctx, func(*plan.View) error {
			close(entered)
			<-hang.Done()
			return nil
		})
	}()
	<-entered
	if h := g.Signer(stuck).Health(); h.Ready || h.Phase != "unresponsive" || !stalled("unresponsive", "main loop")(h) {
		t.Fatalf("%+v", h)
	}
	g.Pay("by six")
	others := everyone.Without(stuck)
	g.Await("its peers name it", others, func(h signer.Health) bool {
		return well(h) && h.Peers[stuck].Connected && slices.Contains(h.Peers[stuck].Neglects, replica.Blocks)
	})
	if h, err := g.Client.Health(ctx, 0); err != nil || !slices.Contains(h.Peers[stuck].Neglects, "blocks") {
		t.Errorf("the API gives %+v, %v", h, err)
	}
	release()
	g.Await("it is cleared", everyone, func(h signer.Health) bool { return well(h) && h.Peers[stuck].Neglects == nil })
	if g.Logged(stuck, "msg=stalled cause=unresponsive") == 0 || g.Logged(0, `msg="a peer is not doing its part" peer=signer6`) == 0 {
		t.Error("the logs don't say so")
	}
}

func TestAnEmptiedTreasuryIsAStallAndItsRefusalsAreLogged(t *testing.T) {
	g := signertest.Start(t)
	withdraw := func(id string, amount int64) client.Status {
		result, _ := g.Client.Withdraw(g.Context(), client.Withdrawal{ID: id, Address: apitest.Address(1), Amount: amount}, client.Confirmed)
		return result.Status
	}
	settle(g)
	if all, next := withdraw("all", int64(g.Signer(0).Health().Summary.Spendable)), withdraw("next", 50_000); all != client.Confirmed || next != client.Refused {
		t.Fatalf("the first is %v, and the second %v", all, next)
	}
	g.Await("all say so", everyone, func(h signer.Health) bool {
		return stalled("no-funds", "at this fee rate, so new requests may be refused for good")(h) && h.Summary.Totals.Refused == 1
	})
	g.Await("the log is written", everyone, stalled("no-funds", ""))
	wantLoggedOnce(t, g, everyone, "msg=stalled cause=no-funds")
	wantLoggedOnce(t, g, everyone, `msg="requests were refused for good" count=1`)
}
