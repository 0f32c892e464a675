package replica

import (
	"cmp"
	"time"

	"quorate/internal/base/fading"
	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

const (
	// fillRounds is over how many rounds a requester's spare room is dealt out. A request is planned, and
	// so counted, in half as many. The signers together therefore don't overshoot.
	fillRounds = 8
	// leastShare is the part of the limit on unsubmitted requests that is open to a requester whatever others
	// hold. After an outage of the ledger, they may hold many times the limit.
	leastShare = 64
	// One requester may have as many unsubmitted requests as the group has submitted in unsubmittedFor, or in
	// unsubmittedRounds if that is longer. That is over twice what keeps the rate up, so a rate can grow quickly.
	// It starts from leastUnsubmitted.
	unsubmittedFor, unsubmittedRounds, leastUnsubmitted = time.Second, 20, 2000
	// shortLine is how many requests, for each core, may wait to be planned before floods are held back.
	shortLine = 1000
	// While the group is shared, one requester may have sharedRate places a second, or half as many again as
	// were lately ordered. So a flood comes on gently, and one that needs no signing can still take what is
	// free. That growth ends at sharedRound places in a round, whose planning makes it no longer than sharedPace.
	sharedRate, sharedRound = 64_000, 3000
	// A signer counts as a sender, and the group as shared, for this many rounds after the last sign of it.
	senderRounds, sharedRounds = 32, 6000
)

// traffic is who has lately sent requests, by the blocks that were accepted.
type traffic struct {
	senderUntil [charter.MaxSize]uint64 // by signer: a round
	carried     [charter.MaxSize]int    // by signer: the requests in its blocks, fading over about fillRounds of them
	sharedUntil uint64
	lastKey     [32]byte
}

func (t *traffic) note(b *order.Block) {
	t.carried[b.Author] -= (t.carried[b.Author] + fillRounds - 1) / fillRounds
	for _, batch := range content(b).Payload.Batches {
		t.carried[b.Author] += len(batch.Items)
		if batch.Key != t.lastKey && t.lastKey != [32]byte{} {
			t.sharedUntil = b.Round + sharedRounds
		}
		t.senderUntil[b.Author], t.lastKey = b.Round+senderRounds, batch.Key
	}
}

// portion returns a signer's part of n, at its round: in proportion to what it has lately carried, and at least
// an even part among the senders. Clients may send nearly all to one signer, and only a hedge to each other.
func (t *traffic) portion(n, self int, round uint64) int {
	senders, carried := 1, t.carried[self]
	for signer, until := range t.senderUntil {
		if signer != self && round < until {
			senders, carried = senders+1, carried+t.carried[signer]
		}
	}
	return max(n/senders, n*t.carried[self]/max(carried, 1))
}

// throughput is how many requests have lately reached the ledger.
type throughput struct {
	fading.Count
	total uint64
}

// takeBatches returns the batches for the signer's next block.
func (r *Replica) takeBatches(now time.Time) []*call {
	totals, t := r.treasury.Summary().Totals, &r.intake.throughput
	total := totals.Submitted + totals.Confirmed
	t.Add(now, max(unsubmittedFor, unsubmittedRounds*r.order.RoundTime()), int(total-min(cmp.Or(t.total, total), total)))
	t.total = total
	return r.intake.batches.take(now, r.cfg.Limits.QueuedFor, r.allowance())
}

// unsubmittedLimit bounds by time what a slow group would take too long to pay at the limit by count.
func (r *Replica) unsubmittedLimit(byCount int) int {
	return min(byCount, max(r.intake.throughput.Sum(), leastUnsubmitted))
}

// shared reports whether more than one key has lately sent requests.
func (r *Replica) shared() bool { return r.order.Latest(r.self) < r.traffic.sharedUntil }

// gain returns about how many times more requests a core serves under the policy than with a
// transaction for each.
func (r *Replica) gain() int { return min(r.treasury.ShareUpTo(), 4) }

// spare returns how much more one requester may add to a queue. Nobody may hold more than is left free
// of twice the limit. So one alone gets the limit, floods settle at equal shares, and there is always
// room for a newcomer.
func spare(limit, total, own int) int { return max(2*limit-total-own, 0) }

// taper scales n down, to nothing once a queue has reached its limit.
func taper(n, length, limit int) int { return n * max(limit-length, 0) / limit }

func (r *Replica) perRound(perSecond int) int {
	return perSecond * int(r.order.RoundTime()) / int(time.Second)
}

// takesRequests reports whether a batch is waiting, and the stages after the order have room for it.
func (r *Replica) takesRequests() bool {
	return r.intake.batches.queued > 0 && r.intake.batches.any(r.allowance())
}

// allowance returns a function that gives how many of a requester's requests the next block may carry.
//
// It shrinks as the stages after the order fill. So a flood enters in a steady stream, and not in bursts
// whose blocks and epochs would hold up everyone.
func (r *Replica) allowance() func(requester string) int {
	s, limits, cores := r.treasury.Summary(), &r.cfg.Limits, r.cfg.cores()*r.gain()
	total := max(int(max(s.Totals.Received+s.Totals.Committed-s.HeldRequests, s.Waiting)-s.Waiting), r.cosigner.Unsettled())
	most := int(limits.Parked)
	events := max(r.follower.events-feedBacklog, 0) // short rounds get the first try
	if r.shared() {
		events = r.follower.events
		most = fillRounds * max(r.perRound(sharedRate), min(r.perRound(r.meter.rate*3/2), sharedRound))
	}
	return func(requester string) int {
		room := spare(int(limits.Parked), total, total)
		if r.follower.connected() {
			limit, own := int(limits.Unsubmitted)*cores, r.cosigner.UnsettledOf(requester)
			room = max(spare(r.unsubmittedLimit(limit), total, own), min(room, limit/leastShare-own))
		}
		if room == 0 || s.Waiting >= limits.Parked {
			return 0
		}
		// The ledger's feed and the plan's lines are first come, first served. Only being short keeps
		// them fair, so as they grow each requester is slowed to a trickle.
		room = taper(min(room, most), events, feedBacklog)
		if r.follower.connected() {
			room = taper(room, int(r.treasury.Waiting()), shortLine*cores)
		}
		return max(r.traffic.portion(room, r.self, r.order.Latest(r.self))/fillRounds, 1)
	}
}
