package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// An order is an item of a batch: a withdrawal, a cancel, an approval, a rejection, a release or a bump.
type order struct {
	Treasury int    `json:"treasury"`
	ID       string `json:"id"`
	Address  string `json:"address,omitempty"`
	Amount   int64  `json:"amount,omitempty"`
	Cancel   bool   `json:"cancel,omitempty"`
	Approve  string `json:"approve,omitempty"`
	Reject   string `json:"reject,omitempty"`
	Reason   string `json:"reason,omitempty"`
	Release  bool   `json:"release,omitempty"`
	Bump     int64  `json:"bump,omitempty"`
}

func batchOf(orders []order) []byte {
	body, _ := json.Marshal(map[string]any{"withdrawals": orders}) // these types always marshal
	return body
}

// offerOrders starts new batches at the run's rate, whatever became of earlier ones.
func (t *tenants) offerOrders(ctx context.Context) {
	random := rand.New(rand.NewPCG(t.seed, 4))
	for sent := 0; sleep(ctx, 100*time.Millisecond) && t.rec.now() < t.duration; {
		var own, guests []order
		for len(own) < 300 && sent+len(own)+len(guests) < int(t.rec.now().Seconds()*float64(t.rate)) {
			// Three treasuries get the very same request, and the guest uses its id too.
			o := t.draw(random)
			for _, o.Treasury = range random.Perm(t.treasuries)[:3] {
				own = append(own, o)
			}
			other := t.draw(random)
			other.ID, other.Treasury = o.ID, o.Treasury
			guests = append(guests, other)
		}
		sent += len(own) + len(guests)
		t.race(ctx, random, t.api.listed.Name, own)
		t.race(ctx, random, guest, guests)
	}
}

// draw makes up a withdrawal whose amount no other draw has. Half are large, and some pay the group's own addresses.
func (t *tenants) draw(random *rand.Rand) order {
	n := t.serial.Add(1)
	o := order{ID: t.tag.id(int(n)), Address: t.tag.address(item{N: int(n)}), Amount: maxAmount + n + random.Int64N(2)*reviewAbove}
	if random.IntN(6) == 0 {
		o.Address = t.anyPlace(random).Address
	}
	return o
}

// anyPlace picks one of the addresses that are watched by the end.
func (t *tenants) anyPlace(random *rand.Rand) deposit {
	d := deposit{Treasury: random.IntN(t.treasuries), AddressIndex: random.IntN(firstWatched + 1)}
	if random.IntN(5) == 0 {
		d.Treasury, d.AddressIndex = raised, random.IntN(allAddresses+1)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.addresses) > 1 {
		d.Wallet = random.IntN(len(t.addresses))
	}
	d.Address = t.addresses[d.Wallet][d.Treasury][d.AddressIndex]
	return d
}

// race sends a batch, and beside it copies, rival contents, cancels, approvals and rejections, each to a signer of its own.
func (t *tenants) race(ctx context.Context, random *rand.Rand, who string, orders []order) {
	if len(orders) == 0 {
		return
	}
	// Half of the moments fall around the batch's, and the rest until its reviews are over.
	later := func(key string, oneIn int, alter func(order) order) {
		var picked []order
		for _, o := range orders {
			if random.IntN(oneIn) == 0 {
				picked = append(picked, alter(o))
			}
		}
		delay := time.Duration(random.Int64N(int64([]time.Duration{60 * time.Millisecond, reviewExpiry + reviewDelay/2}[random.IntN(2)])))
		t.work.Go(func() {
			if len(picked) > 0 && sleep(ctx, delay) {
				t.send(ctx, kindOrders, key, picked)
			}
		})
	}
	approve := func(o order) order { o.Approve = who; return o }
	later(who, 2, func(o order) order { return o })
	later(who, 12, func(o order) order { o.Amount = t.draw(random).Amount; return o })
	later(who, 5, func(o order) order { return order{Treasury: o.Treasury, ID: o.ID, Cancel: true} })
	later(ann, 1, approve)
	later(bob, 1, approve)
	later([]string{ann, bob, who}[random.IntN(3)], 1, approve)
	later(bob, 4, func(o order) order { o.Amount += 2 * reviewAbove; return approve(o) })
	reject := func(o order) order { o.Reject, o.Reason = who, reasonFor(o.ID); return o }
	later([]string{ann, bob, who}[random.IntN(3)], 8, reject)
	later(ann, 8, func(o order) order { o.Amount += 2 * reviewAbove; return reject(o) })
	t.work.Go(func() {
		sleep(ctx, 15*time.Millisecond)
		t.see(ctx, who, orders)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.finished = append(t.finished, entry{Key: who, Orders: orders})
	})
}

// repeatOld resends or reads a finished batch of any age, most often a young one.
func (t *tenants) repeatOld(ctx context.Context) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if size := len(t.finished); size > 0 {
		old := t.finished[size-1-rand.IntN(size)>>rand.IntN(6)]
		t.tasks.Go(func() { t.send(ctx, []string{kindOrders, kindLookup}[rand.IntN(2)], old.Key, old.Orders) })
	}
}

// readLatest looks up the latest finished batches at random signers, until the context ends.
func (t *tenants) readLatest(ctx context.Context) {
	t.mu.Lock()
	latest := t.finished[max(0, len(t.finished)-10):]
	t.mu.Unlock()
	var readers sync.WaitGroup
	for sleep(ctx, 200*time.Millisecond) {
		for _, batch := range latest {
			readers.Go(func() { t.send(ctx, kindLookup, batch.Key, batch.Orders) })
		}
	}
	readers.Wait()
}

// see sends orders until they are acknowledged, and then reads them until they are final.
func (t *tenants) see(ctx context.Context, who string, orders []order) {
	var mu sync.Mutex
	open, acknowledged := slices.Clone(orders), map[order]bool{}
	eventually(ctx, func() bool {
		mu.Lock()
		asked, kind := slices.Clone(open), kindLookup
		if slices.ContainsFunc(asked, func(o order) bool { return !acknowledged[o] }) {
			kind = kindOrders
		}
		// A treasury that doesn't list the key is tried once.
		open = slices.DeleteFunc(open, func(o order) bool { return who == guest && !hasGuest(o.Treasury) })
		mu.Unlock()
		if len(asked) == 0 {
			return true
		}
		wait, answered := context.WithTimeout(ctx, retryAfter)
		defer answered()
		t.work.Go(func() { // a late answer still counts
			results := t.send(ctx, kind, who, asked)
			mu.Lock()
			defer mu.Unlock()
			for i, r := range results[:min(len(results), len(asked))] {
				if r.Status != unknown.String() {
					acknowledged[asked[i]] = true
					answered()
				}
				if parseStatus(r.Status) >= confirmed {
					open = slices.DeleteFunc(open, func(o order) bool { return o == asked[i] })
				}
			}
		})
		sleep(ctx, rand.N(retryAfter/2))
		<-wait.Done()
		return false
	})
}

// payOne waits until a new request has finished.
func (t *tenants) payOne(ctx context.Context) {
	n := int(t.serial.Add(1))
	t.see(ctx, t.api.listed.Name, []order{{ID: t.tag.id(n), Address: t.tag.address(item{N: n}), Amount: maxAmount}})
}

// send submits orders at the first one's path, or looks them up, and records the answer.
func (t *tenants) send(ctx context.Context, kind, key string, orders []order) []result {
	e := entry{Kind: kind, Signer: t.anySigner(), Key: key, Orders: orders}
	var body []byte
	var sealed *seal
	var a *api
	if kind != kindLookup {
		body = batchOf(orders)
		a, e.Path = t.as(key, orders[0].Treasury), "withdrawals?receipts=true"
		sealed = a.sign(t.keys[key], "withdrawals", body)
	} else {
		var ids, treasuries []any
		for _, o := range orders {
			ids, treasuries = append(ids, o.ID), append(treasuries, o.Treasury)
		}
		body, _ = json.Marshal(map[string]any{"ids": ids, "treasuries": treasuries}) // these types always marshal
		a, e.Path = t.as(key, everyTreasury), fmt.Sprint("status?receipts=", rand.IntN(4) == 0)
	}
	e.Call = t.rec.now()
	code, ans, err := a.call(ctx, e.Signer, e.Path, body, sealed)
	e.Results, e.Receipts = ans.Results, ans.Receipts
	t.record(e, code, ans.Error, err)
	return ans.Results
}

// record completes the entry of a call that has just returned, and reports whether it succeeded.
func (s *session) record(e entry, code int, refusal *apiError, err error) bool {
	if e.Return, e.HTTP, e.Error = s.rec.now(), code, refusal; err != nil {
		e.Note = err.Error()
	}
	s.rec.add(e)
	return err == nil && refusal == nil
}
