package replica

import (
	"crypto/ed25519"
	"slices"
	"strconv"
	"testing"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func batchCall(requester string, size int) *call {
	return &call{batch: &request.Batch{Items: make([]request.Withdrawal, size)}, share: access.Share{Requester: requester}, done: func(error) {}}
}

func granting(requests int) func(access.Share) grant {
	return func(access.Share) grant { return grant{requests, request.MaxBatch} }
}

func TestABatchThatIsAlwaysTooLargeGoesInTheEnd(t *testing.T) {
	var ls lanes
	ls.add(batchCall("victim", 500))
	blocks := 0
	for now := start; ls.queued > 0 && blocks < 20; now, blocks = now.Add(mostPassed/10), blocks+1 {
		ls.take(now, time.Second, func(access.Share) grant { return grant{50, 50} }, treasury.MaxRequests)
	}
	if blocks != 11 {
		t.Errorf("it took %d blocks", blocks)
	}
}

func TestFullBatchesAndSmallOnesKeepEachOtherOutOfOneBlockAtMost(t *testing.T) {
	var ls lanes
	for range 100 {
		ls.add(batchCall("flood", request.MaxBatch))
	}
	missed := map[string]int{}
	for range 50 {
		ls.add(batchCall("quiet", 1))
		taken := ls.take(start, time.Second, granting(10*request.MaxBatch), treasury.MaxRequests)
		for _, requester := range []string{"flood", "quiet"} {
			missed[requester]++
			if slices.ContainsFunc(taken, func(c *call) bool { return c.share.Requester == requester }) {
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
		requests += 500 * len(ls.take(start, time.Second, granting(50), treasury.MaxRequests))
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
		r.running.intake.batches.turns[0].turns[0].served.Add(start, time.Second, 1_000_000)
	}
	if submit(quiet) {
		t.Error("another requester is turned away")
	}
}

func TestATreasuryHasOneTurnHoweverManyOfItsRequestersFlood(t *testing.T) {
	var ls lanes
	for n := range 500 {
		ls.add(batchCall(strconv.Itoa(n%50), request.MaxBatch))
		other := batchCall("1/other", request.MaxBatch)
		other.share.Treasury = 1
		ls.add(other)
	}
	var blocks [2]int
	for range 100 {
		blocks[ls.take(start, time.Second, granting(request.MaxBatch), treasury.MaxRequests)[0].share.Treasury]++
	}
	if blocks != [2]int{50, 50} {
		t.Errorf("the treasuries got %v blocks", blocks)
	}
}

func TestAQuietTreasurysLaneIsGoneSoonAfterItsBatch(t *testing.T) {
	var ls lanes
	for n := range uint32(10_000) {
		c := batchCall(request.Qualify(n, "a"), 1)
		c.share.Treasury = n
		ls.add(c)
	}
	next, now := uint32(0), start
	for range 10_000/treasury.MaxBatches + 2 {
		now = now.Add(time.Millisecond)
		for _, c := range ls.take(now, time.Second, granting(1), treasury.MaxRequests) {
			if next++; c.share.Treasury != next-1 {
				t.Fatalf("treasury %d went in place %d", c.share.Treasury, next)
			}
		}
	}
	if next != 10_000 || len(ls.turns)+len(ls.byShare)+len(ls.byTreasury) > 0 {
		t.Errorf("%d went, and %d lanes are left", next, len(ls.byShare))
	}
}

func TestAFullBatchGetsItsTurnAmongTheSinglesOfSeveralTreasuries(t *testing.T) {
	for _, singles := range [][]int{{40, 10}, {10, 40}, {40, 1, 5, 20}} { // for each block, by treasury
		var ls lanes
		full := batchCall("payroll", request.MaxBatch)
		for block := range 7 {
			for n, calls := range singles {
				for range calls {
					c := batchCall("shop", 1)
					c.share.Treasury = uint32(n)
					ls.add(c)
				}
			}
			if block == 4 {
				ls.add(full)
			}
			ls.take(start, time.Second, granting(10*request.MaxBatch), treasury.MaxRequests)
		}
		if full.queued || len(ls.turns) != len(singles) {
			t.Errorf("beside %v, the batch is queued after three blocks: %t; %d treasuries have turns", singles, full.queued, len(ls.turns))
		}
	}
}

func TestNewWorkGoesAheadOfSmallBatchesThatWaitedThroughAnOutage(t *testing.T) {
	const holds, old = time.Second / 2, 20
	var ls lanes
	send := func(at time.Time) *call {
		c := batchCall("", request.BulkBatch-1)
		c.share, c.deadline = access.Spanning(access.Key{1}), at.Add(callLife)
		ls.add(c)
		return c
	}
	var waiting, taken []*call
	for range old {
		waiting = append(waiting, send(start))
	}
	back := start.Add(3 * time.Second)
	fresh := send(back)
	if taken = ls.take(back, holds, granting(300), 0); !slices.Contains(taken, fresh) {
		t.Errorf("the first block has %d batches, and not the new one", len(taken))
	}
	for range old {
		taken = append(taken, ls.take(back, holds, granting(300), 0)...)
	}
	if taken = slices.DeleteFunc(taken, func(c *call) bool { return c == fresh }); !slices.Equal(taken, waiting) || ls.queued != 0 {
		t.Errorf("%d of the others went, and %d requests are left", len(taken), ls.queued)
	}
}

func TestFloodsTogetherKeepToOneAllowanceThatSmallBatchesPass(t *testing.T) {
	var ls lanes
	served := map[string]int{}
	for block := range 400 {
		for i := 0; i < 20 && block%100 == 0; i++ {
			ls.add(batchCall(strconv.Itoa(i), 500))
		}
		ls.add(batchCall("quiet", 1))
		for _, c := range ls.take(start, time.Second, granting(request.MaxBatch), 50) {
			served[c.share.Requester]++
		}
	}
	for requester, batches := range served {
		if requester == "quiet" && batches != 400 || requester != "quiet" && batches != 2 || len(served) != 21 {
			t.Errorf("%s had %d batches, among %d requesters", requester, batches, len(served))
		}
	}
}
