package client

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

// ordering is a group that notes the ids of each batch, once.
type ordering struct {
	*apitest.Group

	mu      sync.Mutex
	seen    [][64]byte
	batches [][]string
}

func (w *world) noteBatches() *ordering {
	g := &ordering{Group: w.group}
	w.handler = api.Handler(func(string) (api.Group, bool) { return g, true })
	return g
}

func (g *ordering) Submit(ctx context.Context, b *request.Batch) ([]request.Answer, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !slices.Contains(g.seen, b.Signature) {
		var ids []string
		for _, item := range b.Items {
			ids = append(ids, item.ID)
		}
		g.seen, g.batches = append(g.seen, b.Signature), append(g.batches, ids)
	}
	return g.Group.Submit(ctx, b)
}

func (g *ordering) ordered() [][]string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.batches)
}

func cancels(ids ...string) (list []Decision) {
	for _, id := range ids {
		list = append(list, Decision{Verdict: Cancelling, Withdrawal: Withdrawal{ID: id}})
	}
	return list
}

func outcomesOf(all []Decided) string {
	var said []string
	for _, d := range all {
		text := fmt.Sprint(d.ID, " ", d.Status)
		if no := finalError(d.Err); no != nil {
			text += " " + string(no.Code)
		} else if d.Err != nil {
			text += " " + d.Err.Error()
		}
		said = append(said, text)
	}
	return strings.Join(said, ", ")
}

func TestAListOfCancelsIsOneBatchAndEachHasItsOwnOutcome(t *testing.T) {
	calmly(t, nil, func(w *world) {
		w.review()
		w.submit(withdrawal("a", 20_000), withdrawal("b", 20_000))
		g := w.noteBatches()
		got := w.client.DecideTogether(w.Context(), cancels("a", "paid", "", "never", "b", "a"))
		require.Equal(w.T, "a refused, paid confirmed too_late,  unknown invalid_id, never refused, b refused, a refused", outcomesOf(got))
		require.Equal(w.T, [][]string{{"a", "paid", "never", "b", "a"}}, g.ordered())
		w.must(CheckReceipt(w.group.Charter(), got[4].Result))
	})
}

// The large one comes last, and is held first.
func TestMoreCancelsThanABatchTakesFreeNoneOfTheirOwn(t *testing.T) {
	calmly(t, nil, func(w *world) {
		p := w.group.Charter().Policy
		p.ReviewAbove, p.Approvals, p.VolumeLimit, p.VolumeWindow = 2000, 1, 500_000, time.Hour
		w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
		all := []Withdrawal{withdrawal("earlier", 150_000), withdrawal("large", 400_000)}
		for i := range request.MaxBatch + 10 {
			all = append(all, withdrawal(fmt.Sprint(i), 3000))
		}
		for _, part := range [][]Withdrawal{all[2:500], all[500:], all[:2]} {
			w.submit(part...)
		}
		var approvals []Decision
		var ids []string
		for _, asked := range all {
			approvals, ids = append(approvals, Decision{Verdict: Approving, Withdrawal: asked, Requester: chartertest.RequesterName}), append(ids, asked.ID)
		}
		w.connect(Config{Key: w.group.Secrets.Keys[0].Identity}).DecideTogether(w.Context(), approvals)
		require.EqualValues(w.T, len(ids)-1, w.summary().HeldRequests)
		for i, d := range w.connect(Config{Key: w.group.Secrets.Requester}).DecideTogether(w.Context(), cancels(ids[1:]...)) {
			if d.ID != ids[1+i] || d.Status != Refused || d.Err != nil {
				w.Fatalf("%s has %+v", ids[1+i], d)
			}
		}
	})
}

// Each cancel goes alone, as if it ended a batch. A held payment to an exempt address waits behind no other, and none behind it.
func TestSortedCancelsFreeNoneOfTheirOwnBesideExemptAddresses(t *testing.T) {
	exempt := 0
	for seed := range uint64(12) {
		calmly(t, nil, func(w *world) {
			var open []decision
			for _, asked := range w.holdMixedRequests(seed) {
				if r := w.truth(asked.ID); r.Status == Received {
					open = append(open, decision{Decision: cancels(r.ID)[0]})
					if r.Address == coldAddress {
						exempt++
					}
				}
			}
			require.EqualValues(w.T, len(open), w.summary().HeldRequests)
			w.must(w.client.sortCancels(w.Context(), open))
			for _, d := range open {
				_, err := w.client.Cancel(w.Context(), d.ID)
				require.NoError(w.T, err, "seed %d: %+v", seed, w.truth(d.ID))
			}
		})
	}
	require.NotZero(t, exempt)
}

var coldAddress = apitest.Address(2)

// holdMixedRequests approves more than the volume limit or the funds cover, and then exempts the address of some.
func (w *world) holdMixedRequests(seed uint64) (all []Withdrawal) {
	const count = 100
	rng, p := rand.New(rand.NewPCG(seed, 0)), w.group.Charter().Policy
	p.ReviewAbove, p.Approvals, p.VolumeWindow = 2000, 1, time.Hour
	p.VolumeLimit = []bitcoin.Amount{20_000, 500_000, 2_000_000}[seed%3]
	w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
	var approvals []Decision
	for i := range count {
		asked := withdrawal(fmt.Sprint(i), 3000+rng.Int64N(min(int64(p.VolumeLimit), apitest.MaxAmount-3000)>>rng.IntN(4)))
		if i > 5 && rng.Uint64N(4) <= seed/3%4 {
			asked.Address, asked.Amount = coldAddress, []int64{30_000, apitest.MaxAmount}[min(rng.IntN(4), 1)]
		}
		all, approvals = append(all, asked), append(approvals, Decision{Verdict: Approving, Withdrawal: asked, Requester: chartertest.RequesterName})
	}
	w.submit(all...)
	w.connect(Config{Key: w.group.Secrets.Keys[0].Identity}).DecideTogether(w.Context(), approvals)
	p.Exempt = []string{coldAddress}
	w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &p, Releases: charter.Sum{Requests: count, Amount: count * apitest.MaxAmount}})
	w.submit(all[0]) // for the epochs in which the released ones are paid
	return all
}

func TestADecisionThatTheKeyMayNotMakeHidesNoOther(t *testing.T) {
	calmly(t, nil, func(w *world) {
		p, ann := w.group.Charter().Policy, chartertest.Key("ann")
		p.ReviewAbove, p.Delay, p.Approvers = 10_000, time.Hour, []charter.Approver{{Name: "ann", Key: ann.Public().(ed25519.PublicKey)}}
		w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
		w.submit(withdrawal("a", 20_000), withdrawal("b", 20_000))
		got := w.connect(Config{Key: ann}).DecideTogether(w.Context(), []Decision{
			{Verdict: Rejecting, Withdrawal: withdrawal("a", 20_000), Requester: chartertest.RequesterName, Reason: "no"},
			{Verdict: Approving, Withdrawal: withdrawal("b", 20_000), Requester: chartertest.RequesterName},
		})
		require.Equal(w.T, "a refused", outcomesOf(got[:1]))
		require.ErrorContains(w.T, got[1].Err, "may still count if the policy changes (key_not_listed)")
	})
}

func TestABatchOfDecisionsFitsItsBody(t *testing.T) {
	longest := decision{Decision: Decision{
		Verdict: Rejecting, Withdrawal: withdrawal(strings.Repeat(`"`, request.MaxID), 20_000), Requester: strings.Repeat("n", 64), Reason: strings.Repeat(`\`, MaxReason),
	}}
	text, n, _ := fillBatch(slices.Repeat([]decision{longest}, request.MaxBatch))
	require.Less(t, n, request.MaxBatch)
	require.LessOrEqual(t, len(request.AppendTag(text.Salted(), [32]byte{})), request.MaxBody)
}

func TestReviewsOfSeveralRequestersKeepTheirOrderAndTheirProofs(t *testing.T) {
	h := start(t)
	p := h.Charter().Policy
	p.ReviewAbove, p.Approvals = 10_000, 1
	h.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
	var list []Decision
	for i, id := range []string{"a", "b", "same", "same"} {
		from, name := h.Client, chartertest.RequesterName
		if i%2 == 1 {
			from, name = h.another(func(c *Config) { c.Key = shop }), "shop"
		}
		asked := withdrawal(id, int64(20_000+i))
		_, err := from.Withdraw(h.ctx, asked, Pending)
		h.must(err)
		list = append(list, Decision{Verdict: Approving, Withdrawal: asked, Requester: name})
	}
	list = append(list, Decision{Verdict: Approving, Withdrawal: withdrawal("typo", 20_000), Requester: "shop"})
	got := h.another(func(c *Config) { c.Key, c.KeepReceipts = h.group.Secrets.Keys[0].Identity, true }).DecideTogether(h.ctx, list)
	for i, d := range got[:4] {
		if d.Err != nil || d.Status < Received || d.Requester != list[i].Requester || d.Amount != list[i].Amount {
			t.Errorf("decision %d has %+v", i, d)
		}
		h.must(CheckReceipt(h.Charter(), d.Result))
	}
	require.Equal(t, "typo unknown not_found", outcomesOf(got[4:]))
}
