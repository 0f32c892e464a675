package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// addTreasuries gives a crowd so many more, with so many coins each.
func (c crowd) addTreasuries(count, coins int) {
	creation := charter.NewCreation(1, slices.Repeat([]*charter.Policy{&c.group.Charter.Policy}, count))
	if !c.retryUntil(func() bool {
		c.putToOperators(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: creation})
		return c.groupRules().Version > 0
	}) {
		c.t.Fatalf("no treasury is created (%v)", c.Err)
	}
	c.play(time.Second)
	for n := range uint32(count) {
		c.ledger.depositAt(bitcoin.Place{Treasury: 1 + n}, c.mint(coins, 1e8, 2e8))
	}
	c.play(5 * time.Second)
}

// sendTo submits one batch with so many requests for each treasury, again and again until it is answered.
func (c crowd) sendTo(s *sender, each int, treasuries ...uint32) {
	var items []*version
	for _, n := range treasuries {
		for range each {
			v := c.newRequest()
			v.treasury, v.requester, v.amount, v.deposited = n, request.Qualify(n, loud), 5000, c.ledger.deposited[n]
			if each > 1 {
				v.madeAt = 0 // which spares the checker a search of every disk for it
			}
			items = append(items, v)
		}
	}
	s.sent = append(s.sent, items...)
	b := c.signBatch(chartertest.Key(loud), items)
	var try func()
	try = func() {
		n := c.nodes[c.rng.IntN(c.quorum)]
		n.call(func(p *process, now time.Time) {
			p.replica.Submit(now, b, func(answers []request.Answer, err error) {
				if n.answers(err) {
					c.answered(n, items, answers, make([]request.Status, len(items)))
				} else {
					c.after(100*time.Millisecond, try)
				}
			})
		})
	}
	try()
}

// The quiet treasuries have the same key as the others, and their batches span treasuries too.
func TestNewWorkGoesAheadOfABacklogInManyTreasuries(t *testing.T) {
	t.Parallel()
	const treasuries, each, inBatch, ofFive = 500, 20, 25, capacity * 5 / 7
	c := newCrowd(t, 100)
	c.addTreasuries(treasuries+2, each)
	c.keepDown(5, 6)
	c.play(time.Second)
	numbers := make([]uint32, treasuries)
	for i := range numbers {
		numbers[i] = uint32(1 + i)
	}
	var backlog, fresh sender
	for some := range slices.Chunk(numbers, inBatch) {
		c.sendTo(&backlog, each, some...)
	}
	const allowed = treasuries * each * time.Second / ofFive * 6 / 5
	for end := c.now + allowed; c.now < end; {
		c.sendTo(&fresh, 1, treasuries+1, treasuries+2)
		c.watch(&fresh, 250*time.Millisecond, 250*time.Millisecond)
	}
	if paid := backlog.count(request.Confirmed); paid < len(backlog.sent) {
		t.Errorf("%d of %d are paid after %v", paid, len(backlog.sent), allowed)
	}
}
