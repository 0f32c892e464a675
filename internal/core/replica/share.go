package replica

import (
	"cmp"
	"time"

	"quorate/internal/base/fading"
	"quorate/internal/core/access"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

const (
	// fillRounds is over how many rounds a requester's spare room is dealt out. A request is planned, and
	// so counted, in half as many. The signers together therefore don't overshoot.
	fillRounds = 8
	// Bulk batches fill their room so many times more slowly, since new work waits while they are planned.
	bulkSlower = 2
	// Their limit is so many times that of one flood.
	bulkPassages = 3
	// leastShare is the part of the limit on unsubmitted requests that is open to a requester whatever others
	// hold. After an outage of the ledger, they may hold many times the limit.
	leastShare = 64
	// One requester may have as many unsubmitted requests as the group has submitted in unsubmittedFor, or in
	// unsubmittedRounds if that is longer. That is over twice what keeps the rate up, so a rate can grow quickly.
	// It starts from what the signer signs in half that time, between leastUnsubmitted and firstUnsubmitted for each core.
	// A lower start leaves the cores idle for the first second of a backlog.
	unsubmittedFor, unsubmittedRounds, leastUnsubmitted, firstUnsubmitted = time.Second, 20, 2000, 8000
	// parkedSeconds is how many seconds of signing the group takes on while the ledger is out of reach. It is owed within
	// seconds of the ledger's return.
	parkedSeconds = 8
	// From its block to the ledger a request takes about nine rounds. Those are short if they take sharedPassage, or
	// passageTransits times what the quickest have lately needed for a quorum. passageTrips to the ledger come on top.
	// Both are about twice the need, so that a rate can grow.
	sharedPassage, passageTransits, passageTrips = 100 * time.Millisecond, 16, 3
	// leastBesideOthers is the least of that limit, for each core. It is about what a core pays in sharedPassage when
	// it is slowest, among thousands of treasuries. A flood with more keeps rounds long.
	leastBesideOthers = 1000
	// besideDeposits is how many places a requester has in a round, however far the order is behind with the ledger's
	// feed. They add a sixth to the work of a round that is full of deposits. Otherwise an outage's deposits would stop all payments.
	besideDeposits = 250
	// shortLine is how many requests, for each core, may wait to be planned before floods are held back.
	shortLine = 1000
	// While the group is shared, one requester may have sharedRate places a second, or half as many again as
	// were lately ordered. So a flood comes on gently, and one that needs no signing can still take what is
	// free. That growth ends at sharedRound places in a round, whose planning makes it no longer than sharedPace.
	sharedRate, sharedRound = 64_000, 3000
	// decisionsInBlock is how many cancels and approvals a key gets into a signer's block, on average, however much waits.
	decisionsInBlock = 32
	// manyCallers is how many batches in one block show that their senders don't gather requests.
	manyCallers = 16
	// A signer counts as a sender, and the group as shared, for this many rounds after the last sign of it.
	senderRounds, sharedRounds = 32, 6000
)

// traffic is who has lately sent requests, by the blocks that were accepted.
type traffic struct {
	senderUntil  [charter.MaxSize]uint64 // by signer: a round
	carried      [charter.MaxSize]int    // by signer: the requests in its blocks, fading over about fillRounds of them
	latest       [charter.MaxSize]uint64 // by signer: the round of its last block
	sharedUntil  uint64
	callersUntil uint64
	lastKey      [32]byte
	lastTreasury uint32
}

func (t *traffic) note(b *order.Block) {
	t.latest[b.Author] = max(t.latest[b.Author], b.Round)
	t.carried[b.Author] -= (t.carried[b.Author] + fillRounds - 1) / fillRounds
	if len(content(b).Payload.Batches) >= manyCallers {
		t.callersUntil = b.Round + senderRounds
	}
	for _, batch := range content(b).Payload.Batches {
		t.carried[b.Author] += len(batch.Items)
		another := batch.Key != t.lastKey
		for i := range batch.Items {
			another, t.lastTreasury = another || batch.Items[i].Treasury != t.lastTreasury, batch.Items[i].Treasury
		}
		if another && t.lastKey != [32]byte{} {
			t.sharedUntil = b.Round + sharedRounds
		}
		t.senderUntil[b.Author], t.lastKey = b.Round+senderRounds, batch.Key
	}
}

// portion returns a signer's part of n, at its round: in proportion to what it has lately carried, and at least
// an even part among the senders. Clients may send nearly all to one signer, and only a hedge to each other.
// A sender that has stopped making blocks has no part, since its clients are on their way to the rest.
func (t *traffic) portion(n, self int, round uint64) int {
	senders, carried := 1, t.carried[self]
	for signer, until := range t.senderUntil {
		if signer != self && round < min(until, t.latest[signer]+recentRounds) {
			senders, carried = senders+1, carried+t.carried[signer]
		}
	}
	return max(n/senders, n*t.carried[self]/max(carried, 1))
}

// throughput is how many requests have lately reached the ledger.
type throughput struct {
	steady, quick fading.Count
	total         uint64
}

// quickPart is the part of a span over which a rise is measured. By the whole span, a backlog took two seconds to reach full speed.
const quickPart = 4

func (t *throughput) note(now time.Time, span time.Duration, total uint64) {
	added := int(total - min(cmp.Or(t.total, total), total))
	t.steady.Add(now, span, added)
	t.quick.Add(now, span/quickPart, added)
	t.total = total
}

// inSpan follows a rise quickly, and a fall slowly. The quick count is discounted, since payments come in bursts.
func (t *throughput) inSpan() int { return max(t.steady.Sum(), (quickPart-1)*t.quick.Sum()) }

// admission decides how much may wait for a block, and how much of that the next block carries.
type admission struct {
	*env
	order    group.Rounds
	plan     *plan.Runner
	intake   *intake
	cosigner *cosign.Cosigner
	follower feedStatus
	meter    *meter
	traffic  *traffic
	transit  *transit
}

// hasRoom judges each kind of call apart, so that no flood keeps operators from pausing, or another
// requester from asking. open is how many calls may be open.
func (a *admission) hasRoom(now time.Time, c *call, open int) bool {
	switch {
	case c.approval != nil:
		return a.intake.approvals.hasRoom(c)
	case c.batch == nil:
		return open < maxCalls
	}
	l, limits := a.intake.batches.byShare[c.share], &a.cfg.Limits
	if l == nil || l.queued == 0 {
		return true
	}
	if open >= maxCalls || spare(limits.Queued, a.intake.batches.queued, access.Held(l.queued, l.among.queued)) == 0 {
		return false
	}
	// A lane holds what it has lately served, and what is about to go. The second gets it started.
	beyond := l.queued - l.served.Add(now, limits.QueuedFor, 0)
	rounds := min(fillRounds, int(limits.QueuedFor/2/max(a.meter.pace, 1)))
	return beyond < 0 || beyond < rounds*a.allowance()(c.share).requests
}

// takeBatches returns the batches for the signer's next block.
func (a *admission) takeBatches(now time.Time) []*call {
	totals := a.plan.Status().Overview.Totals
	a.intake.throughput.note(now, a.span(), totals.Submitted+totals.Confirmed)
	return a.intake.batches.take(now, a.cfg.Limits.QueuedFor, a.allowance(), a.floodAllowance())
}

// floodAllowance returns what all floods together may put in the next block. Each one's own allowance is made as if it were
// alone. After an outage dozens would fill the room in one round, and planning that would stop all signing for a second.
func (a *admission) floodAllowance() int {
	round := a.order.Latest(a.self)
	if a.plan.Status().Treasuries == 1 || !a.traffic.shared(round) || !a.follower.Status().Connected {
		return treasury.MaxRequests
	}
	byCount := int(a.cfg.Limits.Unsubmitted) * a.cfg.cores()
	floods := a.cosigner.Unsubmitted() - a.cosigner.UnsubmittedInCommon() - a.cosigner.UnsubmittedInBacklogs()
	room := max(spare(a.bulkLimit(), floods, 0)/bulkSlower, byCount/leastShare)
	return max(a.traffic.portion(room, a.self, round)/fillRounds, 1)
}

// bulkLimit keeps the cores busy with a backlog. More would only wait for signatures, and so would all that its treasuries ask next.
// Across regions a few passages take a whole span anyway, and a limit that must first grow leaves the cores idle for seconds.
func (a *admission) bulkLimit() int {
	s := standing{cores: a.cfg.cores()}
	limit := a.unsubmittedLimit(int(a.cfg.Limits.Unsubmitted)*s.cores, 0)
	if a.order.Far() {
		return limit
	}
	return min(limit, bulkPassages*a.limitBesideOthers(s))
}

// unsubmittedLimit bounds by time what a slow group would take too long to pay at the limit by count.
// It leaves room for the backlog at which a policy begins to share.
func (a *admission) unsubmittedLimit(byCount, shareBacklog int) int {
	speed, _ := a.cosigner.Speed()
	return min(byCount, max(a.intake.throughput.inSpan(), firstLimit(speed, a.cfg.cores(), a.order.Far()), 2*shareBacklog))
}

// firstLimit is that limit while little has been paid lately. Across regions a signer that has just started needs
// half a second to learn its speed, so it guesses higher.
func firstLimit(speed, cores int, far bool) int {
	if speed == 0 && far {
		return 3 * leastUnsubmitted
	}
	return max(min(speed/2, firstUnsubmitted*cores), leastUnsubmitted)
}

// parkedLimit is the same while the ledger is out of reach. Nothing is paid then, so it goes by the speed of signing alone.
func (a *admission) parkedLimit() int {
	c, byCount := a.cfg.Charter, int(a.cfg.Limits.Parked)
	_, speed := a.cosigner.Speed()
	if speed == 0 {
		return byCount
	}
	signers := max(c.Size()-a.meter.roster.Absent().Len(), c.Threshold)
	return min(byCount, max(parkedSeconds*speed*groupGain(a.plan.Status())*signers/c.Threshold, leastUnsubmitted))
}

// shared reports whether, at a round, more than one key or treasury has lately sent requests.
func (t *traffic) shared(round uint64) bool { return round < t.sharedUntil }

// hurried reports whether rounds must stay short under load: the group is shared, or callers wait one to a connection.
func (t *traffic) hurried(round uint64) bool { return t.shared(round) || round < t.callersUntil }

// gain returns about how many times more requests a core serves when up to so many share a transaction.
func gain(shareUpTo int) int { return min(shareUpTo, 4) }

// groupGain is the gain of all the group's requests. Treasuries may differ, so only one alone has any.
func groupGain(s *plan.Status) int {
	if s.Treasuries > 1 {
		return 1
	}
	return gain(s.First.ShareUpTo)
}

// spare returns how much more one requester may add to a queue. Nobody may hold more than is left free
// of twice the limit. So one alone gets the limit, floods settle at equal shares, and there is always
// room for a newcomer.
func spare(limit, total, own int) int { return max(2*limit-total-own, 0) }

// taper scales n down, to nothing once a queue has reached its limit.
func taper(n, length, limit int) int { return n * max(limit-length, 0) / limit }

func (a *admission) perRound(perSecond int) int {
	return perSecond * int(a.order.RoundTime()) / int(time.Second)
}

// takesRequests reports whether a batch is waiting, and the stages after the order have room for it.
func (a *admission) takesRequests() bool {
	return a.intake.batches.queued > 0 && a.intake.batches.any(a.allowance())
}

// allowance returns a function that gives what a share may put in the next block.
//
// It shrinks as the stages after the order fill. So a flood enters in a steady stream, and not in bursts
// whose blocks and epochs would hold up everyone.
func (a *admission) allowance() func(access.Share) grant {
	s, limits, feed := a.plan.Status().Overview, &a.cfg.Limits, a.follower.Status()
	total := max(int(max(s.Totals.Received+s.Totals.Committed-s.Held, s.Waiting)-s.Waiting), a.cosigner.Unsubmitted())
	most, parked := int(limits.Parked), int(limits.Parked)
	if !feed.Connected {
		parked = a.parkedLimit()
	}
	events := max(feed.Events-feedBacklog, 0) // short rounds get the first try
	if a.traffic.shared(a.order.Latest(a.self)) {
		events = feed.Events
		most = fillRounds * max(a.perRound(sharedRate), min(a.perRound(a.meter.rate*3/2), sharedRound))
	}
	return func(share access.Share) grant {
		if share.Decides {
			return grant{requests: decisionsInBlock, largest: request.MaxBatch}
		}
		own := a.standingOf(share.Treasury)
		room := spare(parked, total, total)
		if feed.Connected {
			room = a.unsubmittedRoom(share, own, total, room)
		}
		if room == 0 || own.parked >= limits.Parked {
			return grant{}
		}
		largest := a.largestBatch(share, room/2) // each request counts twice in [spare]
		// The ledger's feed and a treasury's lines are first come, first served. Only being short keeps
		// them fair, so as they grow each requester is slowed.
		room = max(taper(min(room, most), events, feedBacklog), min(room, fillRounds*besideDeposits))
		if feed.Connected {
			room = taper(room, int(own.lined), shortLine*own.cores)
		}
		if share.Bulk {
			room /= bulkSlower
		}
		requests := max(a.traffic.portion(room, a.self, a.order.Latest(a.self))/fillRounds, 1)
		return grant{requests, max(requests, largest)}
	}
}

// largestBatch returns how large a batch may be, if its share had room for so many requests after the last epoch.
// Signers fill a round's blocks at once, so each has only its portion of what is left. One in turn has it all.
func (a *admission) largestBatch(share access.Share, room int) int {
	round, coming := a.order.Latest(a.self), a.transit.requests[share]
	switch {
	case int(round%uint64(a.cfg.Charter.Size())) != a.self:
		return a.traffic.portion(room-coming, a.self, round)
	case coming > 0:
		return room - coming
	}
	return request.MaxBatch
}

// unsubmittedRoom returns how many more unsubmitted requests a share may have, of a total. Up to most of them
// are open to it whatever others hold.
func (a *admission) unsubmittedRoom(share access.Share, s standing, total, most int) int {
	byCount := int(a.cfg.Limits.Unsubmitted) * s.cores
	limit, common := a.unsubmittedLimit(byCount, s.shareBacklog), a.cosigner.UnsubmittedInCommon()
	var own, held int
	if share.Treasury == request.All {
		// Batches that span treasuries are mostly signed from one of two queues. Each stands for many requesters, and goes ahead
		// of the floods, so what those may hold doesn't count against it.
		own = common
		if share.Bulk {
			own, limit = a.cosigner.UnsubmittedInBacklogs(), a.bulkLimit()
		}
		held, total = own, max(own, total-2*limit)
	} else {
		own = a.cosigner.UnsubmittedOf(share.Requester)
		held = access.Held(own, a.cosigner.UnsubmittedIn(share.Treasury))
	}
	// Thousands of least shares would add up to no limit at all, so together they count as one requester.
	room := max(spare(limit, total, held), min(most, byCount/leastShare-own, limit-common))
	if share.Treasury != request.All && a.traffic.shared(a.order.Latest(a.self)) {
		room = min(room, spare(a.limitBesideOthers(s), own, own))
	}
	return room
}

// limitBesideOthers is how many unsubmitted requests one requester may have in a shared group: what the group pays while
// a request passes through short rounds. A flood that fills the cores lengthens everyone's rounds, and so slows itself.
// Distance, slow disks and a slow ledger are not its doing, and raise the limit. See journal/beside-a-flood.md.
func (a *admission) limitBesideOthers(s standing) int {
	ledger := passageTrips*a.meter.roster.Reach(a.cfg.Charter.Quorum()) + a.cosigner.LedgerTime()
	passage := max(sharedPassage, passageTransits*a.order.TransitTime()+ledger)
	return max(int(time.Duration(a.intake.throughput.inSpan())*passage/a.span()), leastBesideOthers*s.cores, 2*s.shareBacklog)
}

// span is the time over which the throughput is counted.
func (a *admission) span() time.Duration {
	return max(unsubmittedFor, unsubmittedRounds*a.order.RoundTime())
}

// standing is what admission needs to know of one treasury.
type standing struct {
	parked       uint64 // requests that have no template
	lined        uint64 // those of them that stand in its lines
	cores        int    // for which its limits count
	shareBacklog int
}

// standingOf counts no line for batches that span treasuries: see [shareOf].
func (a *admission) standingOf(treasury uint32) standing {
	s := standing{cores: a.cfg.cores()}
	if treasury == request.All {
		return s
	}
	line, known := a.plan.Line(treasury)
	if !known { // it is being read, or the epoch that orders the batch meets the same damage and deals with it
		return s
	}
	s.parked, s.lined = uint64(line.Parked), uint64(line.Waiting)
	s.cores, s.shareBacklog = s.cores*gain(int(line.ShareUpTo)), int(line.ShareBacklog)
	return s
}
