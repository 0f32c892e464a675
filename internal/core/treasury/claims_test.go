package treasury_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func payout(id string, amount bitcoin.Amount) request.Withdrawal {
	return request.Withdrawal{ID: id, Script: treasurytest.Payee, Amount: amount}
}

// batchAs has a key's batch ordered once, for a second look.
func batchAs(w *treasurytest.World, label string, items ...request.Withdrawal) []request.Answer {
	for _, item := range items {
		w.Send(item)
	}
	in := w.Next()
	in[0].Payload.Batches[0].Key = [32]byte(publicOf(label))
	in[0].Payload.MarkSecondLook(0, 0)
	return w.Run(in).Answers[0]
}

// behindHeld runs a test with so many requests held for volume, under the policy's limit and under the requester's own.
func behindHeld(t *testing.T, held int, test func(*testing.T, *treasurytest.World)) {
	for name, limit := range map[string]func(*charter.Charter){
		"policy":    func(c *charter.Charter) { c.Policy.VolumeLimit = 50_000 },
		"requester": func(c *charter.Charter) { c.Policy.Requesters[0].Limits.VolumeLimit = 50_000 },
	} {
		t.Run(fmt.Sprint(name, held), func(t *testing.T) { test(t, holding(held, limit)) })
	}
}

func holding(held int, limit func(*charter.Charter)) *treasurytest.World {
	return holdingUnder(treasury.Version, held, limit)
}

func holdingUnder(plan, held int, limit func(*charter.Charter)) *treasurytest.World {
	w := groupUnder(plan, 1, reviewing(0), limit, func(c *charter.Charter) { c.Policy.VolumeWindow = time.Hour })
	depositCoins(w, 0, 4, 1e9)
	answer(w, "small", 9000)
	var items, approvals []request.Withdrawal
	for i := range held {
		items, approvals = append(items, payout(fmt.Sprint(i), 45_000)), append(approvals, approval(fmt.Sprint(i), 45_000))
	}
	batchAs(w, requester, items...)
	batchAs(w, "ann", approvals...)
	batchAs(w, "bob", approvals...)
	w.Settle(2000)
	return w
}

func holdAs(t *testing.T, w *treasurytest.World, name string, amount bitcoin.Amount, ids ...string) {
	t.Helper()
	for _, id := range ids {
		item := payout(id, amount)
		sendAs(w, name, item)
		item.Reviews = name
		sendAs(w, "ann", item)
		wantHeldFor(t, sendAs(w, "bob", item), request.CodeVolumeLimit)
	}
}

// An epoch looks at up to 4,096 held requests.
func TestACancelLetsNoRequestPassAHeldOne(t *testing.T) {
	for _, held := range []int{2, 5000} {
		behindHeld(t, held, func(t *testing.T, w *treasurytest.World) {
			if a := batchAs(w, requester, request.Withdrawal{ID: "0", Cancel: true}, payout("next", 9000))[1]; a.Status == request.Received {
				t.Fatalf("it took the volume that this waits for: %+v", must(w.Lookup(requester, "1")))
			}
			restart(w)
			wantAnswer(t, answer(w, "next", 9000), request.Unknown, request.CodeShortOfVolume)
		})
	}
}

func TestACancelOfTheLastHeldRequestFreesItsVolumeAtOnce(t *testing.T) {
	behindHeld(t, 1, func(t *testing.T, w *treasurytest.World) {
		wantAnswer(t, batchAs(w, requester, request.Withdrawal{ID: "0", Cancel: true}, payout("next", 9000))[1], request.Received, "")
	})
}

func TestALongReviewDropsNoRequestersClaimAndDelaysNoneWithoutALimit(t *testing.T) {
	w := holding(10_000, func(c *charter.Charter) {
		for _, name := range []string{"behind", "limited", "free"} {
			c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: name, Key: publicOf(name)})
		}
		for i := range c.Policy.Requesters[:3] {
			c.Policy.Requesters[i].Limits.VolumeLimit = 50_000
		}
	})
	sendAs(w, "behind", payout("small", 9000))
	holdAs(t, w, "behind", 45_000, "first", "second")

	sendAs(w, "behind", request.Withdrawal{ID: "first", Cancel: true})
	restart(w)
	wantAnswer(t, batchAs(w, "free", payout("a", 9000))[0], request.Received, "")
	wantAnswer(t, batchAs(w, "behind", payout("next", 9000))[0], request.Unknown, request.CodeUndecided)
	w.Settle(100)
	wantAnswer(t, sendAs(w, "behind", payout("next", 9000)), request.Unknown, request.CodeShortOfVolume)
	wantAnswer(t, batchAs(w, "limited", payout("a", 9000))[0], request.Received, "")
}

// behindManyOthers runs a test in which "behind" has two held requests, after 100 of another requester. The first has the
// claim to the volume that the second needs, under the policy's limit or under its requester's own. The test can order a
// key's item right after each requester has cancelled its first.
func behindManyOthers(t *testing.T, test func(t *testing.T, w *treasurytest.World, afterCancels func(string, request.Withdrawal) request.Answer)) {
	for name, limits := range map[string]struct{ policy, own bitcoin.Amount }{"policy": {policy: 1e6}, "requester": {own: 995_000}} {
		t.Run(name, func(t *testing.T) {
			w := holding(100, func(c *charter.Charter) {
				c.Policy.VolumeLimit, c.Policy.Requesters[0].Limits.VolumeLimit = limits.policy, 50_000
				c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "behind", Key: publicOf("behind")})
				c.Policy.Requesters[1].Limits.VolumeLimit = limits.own
			})
			sendAs(w, "behind", payout("small", 9000))
			holdAs(t, w, "behind", 990_000, "first", "second")
			test(t, w, func(key string, item request.Withdrawal) request.Answer {
				defer restart(w)
				batch := func(key string, item request.Withdrawal) *request.Batch {
					return &request.Batch{Key: [32]byte(publicOf(key)), Items: []request.Withdrawal{item}}
				}
				in := w.Next()
				in[0].Payload.Batches = []*request.Batch{
					batch(requester, request.Withdrawal{ID: "0", Cancel: true}), batch("behind", request.Withdrawal{ID: "first", Cancel: true}), batch(key, item),
				}
				return w.Run(in).Answers[2][0]
			})
		})
	}
}

func TestACancelLetsNonePassAHeldRequestThatIsBehindManyOthers(t *testing.T) {
	behindManyOthers(t, func(t *testing.T, w *treasurytest.World, afterCancels func(string, request.Withdrawal) request.Answer) {
		wantAnswer(t, afterCancels("behind", payout("next", 9000)), request.Unknown, request.CodeUndecided)
		w.Settle(100)
		wantAnswer(t, sendAs(w, "behind", payout("next", 9000)), request.Unknown, request.CodeShortOfVolume)
	})
}

func TestACancelLetsNoApprovedRequestPassAHeldOne(t *testing.T) {
	behindManyOthers(t, func(t *testing.T, w *treasurytest.World, afterCancels func(string, request.Withdrawal) request.Answer) {
		item := payout("next", 11_000)
		sendAs(w, "behind", item)
		item.Reviews = "behind"
		sendAs(w, "ann", item)
		wantHeldFor(t, afterCancels("bob", item), request.CodeVolumeLimit)
		w.Settle(100)
		wantHeldFor(t, sendAs(w, "bob", item), request.CodeVolumeLimit)
		sendAs(w, "behind", request.Withdrawal{ID: "second", Cancel: true})
		w.Settle(100)
		require.Equal(t, request.Confirmed, must(w.Lookup("behind", "next")).Status)
	})
}

// The neighbours stand before it in the list of those that time could help.
func TestACancelReleasesAHeldRequestBeforeTheGroupIsIdle(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 400, reviewing(time.Hour), func(c *charter.Charter) {
			c.Policy.ShareUpTo, c.Policy.ShareWait, c.Policy.ReviewAbove = 100, time.Minute, 900_000
		})
		for n := range uint32(399) {
			sendApproved(w, n+1, "unfunded", 1e6)
		}
		depositCoins(w, 0, 1, 1.5e6)
		switchPlan(w)
		answer(w, "first", 900_000)
		wantHeldFor(t, sendApproved(w, 0, "second", 1e6), request.CodeInsufficientFunds)
		for cancelOwn(w, "first"); w.Busy(); w.Step() {
			restart(w)
		}
		if w.Summary().Held > 0 {
			t.Fatalf("the group is idle, and the request is %+v", must(w.Lookup(requester, "second")))
		}
	})
}

func TestTheGroupsResumeReleasesARequestThatItsCoinsBarelyPay(t *testing.T) {
	w := groupUnder(treasury.Version, 2, reviewing(time.Hour), func(c *charter.Charter) { c.Policy.MaxFee = 100 })
	w.FeeRate = 1
	depositCoins(w, 0, 10, 10_200)
	answer(w, "a", 39_000)
	carryOut(w, charter.Change{Action: charter.Pause, Treasury: charter.Group})
	wantHeldFor(t, sendApproved(w, 0, "a", 39_000), request.CodeFeeLimit)
	carryOut(w, charter.Change{Action: charter.Resume, Treasury: charter.Group})
	w.Settle(100)
	wantStatus(t, w, "a", request.Confirmed)
}

// heldBehindAnother has a request of "behind" wait for the requester's, and returns a policy that removes the requester's key.
func heldBehindAnother(t *testing.T) (*treasurytest.World, charter.Change) {
	w := holding(1, func(c *charter.Charter) {
		c.Policy.VolumeLimit = 50_000
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "behind", Key: publicOf("behind")})
	})
	holdAs(t, w, "behind", 11_000, "first")
	stricter := *w.Policy()
	stricter.Requesters = stricter.Requesters[1:]
	return w, charter.Change{Action: charter.SetPolicy, Policy: &stricter, Version: w.Rules().Version}
}

func TestAStricterPolicyCountsTheRequestsThatItStopsHoldingUp(t *testing.T) {
	for name, c := range map[string]struct {
		edit     func(*charter.Policy)
		released uint64
	}{
		"the key is removed":       {func(p *charter.Policy) { p.Requesters = p.Requesters[1:] }, 1},
		"the amount is forbidden":  {func(p *charter.Policy) { p.MaxAmount = 40_000 }, 1},
		"the limit is below it":    {func(p *charter.Policy) { p.VolumeLimit = 40_000 }, 1},
		"its own limit is":         {func(p *charter.Policy) { p.Requesters[0].Limits.VolumeLimit = 40_000 }, 1},
		"both are forbidden":       {func(p *charter.Policy) { p.MaxAmount = 10_500 }, 0},
		"neither of them is":       {func(p *charter.Policy) { p.MaxAmount = 45_000 }, 0},
		"only the one that yields": {func(p *charter.Policy) { p.Requesters = p.Requesters[:1] }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, change := heldBehindAnother(t)
			change.Policy.Requesters = slices.Clone(w.Policy().Requesters)
			c.edit(change.Policy)
			p := must(w.Preview(change))
			require.Zero(t, p.Sum)
			carryOut(w, change)
			require.Equal(t, c.released, 2-w.Summary().HeldRequests)
			require.Equal(t, charter.Sum{Requests: c.released, Amount: 11_000 * bitcoin.Amount(c.released)}, p.Behind)
			require.Len(t, p.LargestBehind, int(c.released))
		})
	}
}

func TestAPolicyThatStopsAnAdmittedRequestListsThoseThatWaitForItsFunds(t *testing.T) {
	w := groupUnder(treasury.Version, 1, reviewing(0), sharing(100, time.Hour), func(c *charter.Charter) {
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "ahead", Key: publicOf("ahead")})
	})
	depositCoins(w, 0, 1, 25_000)
	wantAnswer(t, sendAs(w, "ahead", payout("gathering", 9000)), request.Received, "")
	wantHeldFor(t, sendApproved(w, 0, "unfunded", 20_000), request.CodeInsufficientFunds)
	carryOut(w, charter.Change{Action: charter.Pause})
	stricter := *w.Policy()
	stricter.Requesters = stricter.Requesters[:1]
	change := charter.Change{Action: charter.SetPolicy, Policy: &stricter}
	require.Equal(t, "unfunded", must(w.Preview(change)).LargestBehind[0].ID)
	carryOut(w, change)
	carryOut(w, charter.Change{Action: charter.Resume})
	require.NotContains(t, must(w.Lookup(requester, "unfunded")).Waiting, treasury.HeldPrefix)
}

func TestOthersRequestsCannotVoidTheRemovalOfAKey(t *testing.T) {
	w, change := heldBehindAnother(t)
	change.Releases = must(w.Preview(change)).Sum
	holdAs(t, w, "behind", 11_000, "second")
	if carryOut(w, change); len(w.Policy().Requesters) > 1 {
		t.Fatal("the key is still listed")
	}
}
