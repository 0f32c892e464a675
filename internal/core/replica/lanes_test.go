package replica

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func batchCall(requester string, size int) *call {
	return &call{batch: &request.Batch{Items: make([]request.Withdrawal, size)}, requester: requester, done: func(error) {}}
}

func TestFullBatchesAndSmallOnesKeepEachOtherOutOfOneBlockAtMost(t *testing.T) {
	var ls lanes
	for range 100 {
		ls.add(batchCall("flood", request.MaxBatch))
	}
	missed := map[string]int{}
	for range 50 {
		ls.add(batchCall("quiet", 1))
		taken := ls.take(start, time.Second, func(string) int { return 10 * request.MaxBatch })
		for _, requester := range []string{"flood", "quiet"} {
			missed[requester]++
			if slices.ContainsFunc(taken, func(c *call) bool { return c.requester == requester }) {
				missed[requester] = 0
			}
			if missed[requester] > 1 {
				t.Fatalf("%s is left out of two blocks in a row", requester)
			}
		}
	}
}

func TestLargeBatchesKeepToTheAllowanceOnAverage(t *testing.T) {
	var ls lanes
	requests := 0
	for range 1000 {
		if ls.queued == 0 { // an empty lane must not forget its debt
			ls.add(batchCall("flood", 500))
		}
		requests += 500 * len(ls.take(start, time.Second, func(string) int { return 50 }))
	}
	if requests != 50*1000 {
		t.Errorf("%d requests in 1,000 blocks", requests)
	}
}

func TestAFloodLeavesRoomInTheQueue(t *testing.T) {
	quiet := chartertest.Key("quiet").Public().(ed25519.PublicKey)
	g := chartertest.New(5, 7, func(c *charter.Charter) {
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "quiet", Key: quiet})
	})
	r := serving(t, g)
	submit := func(key ed25519.PublicKey) (refused bool) {
		b := &request.Batch{Key: [32]byte(key), Items: make([]request.Withdrawal, 1000)}
		r.Submit(start, b, func(_ []request.Answer, err error) { refused = err != nil })
		return refused
	}
	// Until it has been served, the flood has only what the next few blocks will take. However fast it is
	// served, it has no more than the limit by count.
	for _, want := range []int{2 * leastUnsubmitted, r.cfg.Limits.Queued} {
		for range 100 {
			submit(g.Requester.Public().(ed25519.PublicKey))
		}
		if queued := r.Report(start).Queued; queued != want {
			t.Errorf("the flood has %d requests queued, and not %d", queued, want)
		}
		r.running.intake.batches.all[0].served.Add(start, time.Second, 1_000_000)
	}
	if submit(quiet) {
		t.Error("another requester is turned away")
	}
}
