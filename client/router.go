package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

const (
	firstGuess = 50 * time.Millisecond // a signer's latency, until it is measured
	// nearEnough is how much longer than to the nearest signer a round trip may be, and not count.
	nearEnough = 20 * time.Millisecond
	maxDetour  = 250 * time.Millisecond // so that a false reach adds little to a failover
	unmeasured = time.Hour              // a signer's distance, until it is dialled
	maxCalls   = 512                    // of one kind, in progress at one signer

	probeEvery      = 500 * time.Millisecond // for a signer that is being passed over
	probeCloseAfter = 2 * time.Second        // more than that, for one that is close
	defaultRest     = 100 * time.Millisecond // after a failure that names no time
	minRest         = 10 * time.Millisecond
	maxRest         = 5 * time.Second
	shunFor         = time.Minute

	// A probe costs a quiet group as many rounds as a withdrawal does, so a signer that is merely slow gets
	// another only after this many calls.
	picksPerProbe = 128

	// A hedge costs every signer the whole batch again, so hedges draw on a budget, counted in
	// withdrawals. It covers what two frozen signers can swallow before they are noticed, and
	// under lasting overload it adds at most a twentieth.
	hedgeBudget     = 8192
	hedgeShare      = 0.05 // earned by each withdrawal answered
	hedgesPerSecond = 200  // earned by time, so that a stuck client is never stuck for good

	// A signer's block holds one full batch, and an answer takes about answerRounds. So however long rounds are,
	// withdrawals beyond inTransit at one signer are waiting for a block. Across regions one signer's blocks fill
	// at under 10,000 a second, and its latency would show that only once seconds of work had queued.
	answerRounds = 4
	inTransit    = (answerRounds - 1) * request.MaxBatch
)

// signerSet has a bit for each signer.
type signerSet uint32

func (s signerSet) has(i int) bool       { return s&(1<<i) != 0 }
func (s signerSet) with(i int) signerSet { return s | 1<<i }

// kind is a kind of call: reads, or one batcher's batches. A signer that has no room for one kind may still
// serve the others, and they must not wait for it. The router's lock guards it.
type kind struct {
	rooms  [charter.MaxSize]room
	fullAt time.Time // when a signer last turned a call away
	knocks bool      // see [router.knock]
}

// router decides which signer to ask, from how quickly each has answered lately.
//
// A signer that falls behind gets no more real calls. It gets a probe now and then instead, and
// returns when a probe is quick, so no withdrawal waits to find out that it is still slow.
type router struct {
	probe      func(signer int) error // makes one harmless call that the group has to order
	weakQuorum int
	suspects   *suspects

	mu      sync.Mutex
	signers []standing
	turn    int
	budget  float64
	earned  time.Time // when time was last added to the budget
	reads   kind
	problem error
}

// standing is what the router knows of one signer.
type standing struct {
	name      string
	latency   time.Duration
	distance  time.Duration // the shortest time that a connection to it took
	reach     time.Duration // what it last gave as its own distance from its peers
	ahead     float64       // how many calls were in progress when those began that latency is of
	calls     []time.Time   // when each call in progress began, oldest first
	answered  time.Time     // when the latest call that succeeded began
	ordered   time.Time     // when it last answered a batch
	down      bool          // until a probe or a batch succeeds
	stalled   time.Time     // when it said that it had no quorum, if that is the last reason for which it was down
	probing   time.Time     // when the probe in progress began; zero if there is none
	shunUntil time.Time
	nextProbe time.Time
	picksLeft int // of any signer, before being slow gets this one another probe
}

// room is what a signer will take of one kind of call.
type room struct {
	calls     int // in progress
	weight    int // of those, if they are batches
	withheld  int // of maxCalls; "overloaded" halves what is left, and each success gives one back
	restUntil time.Time
}

func (r *room) open(now time.Time) bool {
	return !now.Before(r.restUntil) && r.calls+r.withheld < maxCalls
}

// queue is how long a new batch would wait for a place in a block, where an answer usually takes so long.
func (r *room) queue(usual time.Duration) time.Duration {
	return usual * time.Duration(max(r.weight-inTransit, 0)) / (answerRounds * request.MaxBatch)
}

func newRouter(committee *Committee, probe func(int) error) *router {
	now, group := time.Now(), committee.Charter
	r := &router{probe: probe, weakQuorum: group.WeakQuorum(), turn: rand.IntN(group.Size()), budget: hedgeBudget, earned: now, suspects: newSuspects(group)}
	for _, member := range committee.Members() {
		// A client that asks one thing and closes shouldn't probe at all.
		s := standing{name: member.Name, latency: firstGuess, distance: unmeasured, nextProbe: now.Add(2 * firstGuess)}
		r.signers = append(r.signers, s)
	}
	return r
}

// reseat forgets what a seat's earlier holder has earned. Its calls in progress still end.
func (r *router) reseat(signer int, name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.signers[signer]
	s.name, s.distance, s.shunUntil = name, unmeasured, time.Time{}
}

// age is how long the oldest call or probe has waited. It shows a freeze before any answer could.
func (s *standing) age(now time.Time) (age time.Duration) {
	if len(s.calls) > 0 {
		age = now.Sub(s.calls[0])
	}
	if !s.probing.IsZero() {
		age = max(age, now.Sub(s.probing))
	}
	return age
}

// delay is the wait to expect.
func (s *standing) delay(now time.Time) time.Duration { return max(s.latency, s.age(now)) }

// prospect is the delay, less the part that was due to a queue which has since gone.
func (s *standing) prospect(now time.Time) time.Duration {
	left := min(float64(len(s.calls)+1)/(s.ahead+1), 1)
	return max(time.Duration(float64(s.latency)*left), s.age(now))
}

// usual is the delay of a good signer: the lowest that liars can't set by themselves.
func (r *router) usual(now time.Time) time.Duration {
	var buf [32]time.Duration
	delays := buf[:0]
	for i := range r.signers {
		if s := &r.signers[i]; !s.down && now.After(s.shunUntil) {
			delays = append(delays, s.delay(now))
		}
	}
	if len(delays) == 0 {
		return firstGuess
	}
	slices.Sort(delays)
	return delays[min(r.weakQuorum, len(delays))-1]
}

// usualDelay is usual for a caller without the lock.
func (r *router) usualDelay() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.usual(time.Now())
}

// A preference reports whether a is to be asked before b, when both are about as quick as usual.
type preference func(a, b *standing) bool

// leastBusy keeps the signers' queues level under load, long before their latencies would show a difference.
func leastBusy(a, b *standing) bool { return len(a.calls) < len(b.calls) }

// lastHeard is for taking over from a signer that fell silent, when another may have done so with it.
func lastHeard(a, b *standing) bool { return a.answered.After(b.answered) }

// pick returns a signer outside skip, if any can be asked now: the preferred of those about as quick as
// usual, near ones first, with equals taking turns. Failing those, it is the least slow.
func (r *router) pick(k *kind, skip signerSet, prefer preference) (int, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	usual := r.usual(now)
	quick := usual*5/4 + 2*time.Millisecond
	near := r.near(now)
	suspects, _ := r.suspects.now()
	best, bestDelay := -1, time.Duration(0)
	for step := range r.signers {
		i := (r.turn + step) % len(r.signers)
		s := &r.signers[i]
		s.picksLeft = max(s.picksLeft-1, 0)
		slow := s.latency > quick && s.picksLeft == 0
		if (s.down || slow || s.distance == unmeasured && s.distance > near) && now.After(s.nextProbe) {
			r.startProbe(i, now)
		}
		if skip.has(i) || s.down && k != &r.reads || !k.rooms[i].open(now) {
			continue
		}
		delay := max(s.prospect(now), quick+k.rooms[i].queue(usual))
		if s.way() > near {
			delay += s.detour(near)
		}
		if now.Before(s.shunUntil) || suspects.has(i) {
			delay += shunFor
		}
		if s.down { // a probe needs a quorum, and some reads don't
			delay += 2 * shunFor
		}
		if best < 0 || delay < bestDelay || delay == bestDelay && prefer(s, &r.signers[best]) {
			best, bestDelay = i, delay
		}
	}
	if best < 0 {
		return 0, false
	}
	r.turn = best + 1
	r.probeCloser(best, now)
	return best, true
}

// probeCloser looks again at the signers that are much closer than the chosen one, and have not been heard for a while. What
// speaks against them may be from a start or a stall, and a client with little to ask would never learn that it is over.
func (r *router) probeCloser(chosen int, now time.Time) {
	distance := r.signers[chosen].distance
	for i := range r.signers {
		if s := &r.signers[i]; distance != unmeasured && s.distance+nearEnough < distance && now.Sub(s.nextProbe) > probeCloseAfter {
			r.startProbe(i, now)
		}
	}
}

// way is how much of a payment's wait depends on the signer that is asked.
func (s *standing) way() time.Duration { return s.distance + s.reach }

// detour is how much slower a near signer must be, before this far one is asked in its place. A far one's latency is mostly
// from probes, which show less of its way than a payment would.
func (s *standing) detour(near time.Duration) time.Duration {
	if s.distance == unmeasured {
		return 1 // behind the near ones that are quick, and no further
	}
	return min(s.way()-near, maxDetour)
}

// near returns the longest way that is about as short as any, to a signer that is in good standing.
func (r *router) near(now time.Time) time.Duration {
	shortest := unmeasured
	suspects, _ := r.suspects.now()
	for i := range r.signers {
		if s := &r.signers[i]; !s.down && !suspects.has(i) && now.After(s.shunUntil) {
			shortest = min(shortest, s.way())
		}
	}
	return shortest + nearEnough
}

// roundabout reports whether other signers are much nearer than this one.
func (r *router) roundabout(signer int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.signers[signer].way() > r.near(time.Now())
}

// reaches notes the value of a signer's [wire.HeaderReach].
func (r *router) reaches(signer int, reach time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.signers[signer].reach = reach
}

// wasFull reports whether a signer has turned a batch away so recently.
func (r *router) wasFull(k *kind, within time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(k.fullAt) < within
}

// dialled notes how long it took to connect to a signer, which is about one round trip.
func (r *router) dialled(signer int, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.signers[signer].distance = min(r.signers[signer].distance, took)
}

// distance returns about one round trip to a signer.
func (r *router) distance(signer int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(r.signers[signer].distance, dialTimeout)
}

// begin notes a call, and returns the function that notes its end. The weight is what the call
// would cost as a hedge.
func (r *router) begin(signer int, k *kind, weight int) (end func(error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, began := &r.signers[signer], time.Now()
	ahead := float64(len(s.calls))
	s.calls = append(s.calls, began)
	room := &k.rooms[signer]
	carried := weight
	if k == &r.reads {
		carried = 0
	}
	room.calls, room.weight = room.calls+1, room.weight+carried
	return func(err error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		i := slices.Index(s.calls, began)
		s.calls = slices.Delete(s.calls, i, i+1)
		room.calls, room.weight = room.calls-1, room.weight-carried
		now := time.Now()
		if err != nil {
			if !s.outdated(began, err) {
				r.note(signer, k, now, err)
			}
			return
		}
		if k != &r.reads { // a batch's answer took a quorum
			s.down, s.ordered = false, now
		}
		s.latency += (now.Sub(began) - s.latency) / 4
		s.ahead += (ahead - s.ahead) / 4
		s.answered = began
		room.withheld = max(room.withheld-1, 0)
		if !s.down { // no read ends that, since some need no quorum
			s.nextProbe = now.Add(probeEvery)
		}
		r.budget = min(r.budget+hedgeShare*float64(weight), hedgeBudget)
	}
}

// failed notes the error of a read that begin doesn't know of.
func (r *router) failed(signer int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.note(signer, &r.reads, time.Now(), err)
}

func (r *router) note(signer int, k *kind, now time.Time, err error) {
	s, room := &r.signers[signer], &k.rooms[signer]
	if errors.Is(err, errWithdrawn) || errors.Is(err, errEraEnded) {
		return
	}
	r.problem = fmt.Errorf("signer %s: %w", s.name, err)
	if errors.Is(err, errMisfit) {
		s.shunUntil = now.Add(shunFor)
	}
	e, _ := errors.AsType[*Error](err)
	if e == nil || objection(e) != nil {
		return // the signer is up, and whether it is right is for others to say
	}
	rest := defaultRest
	if e.RetryAfter > 0 {
		rest = min(max(e.RetryAfter, minRest), maxRest)
	}
	room.restUntil = now.Add(rest)
	if e.Code == CodeOverloaded {
		room.withheld, k.fullAt = maxCalls-max(1, room.calls/2), now
		return
	}
	s.down, s.nextProbe, s.stalled = true, now.Add(rest), time.Time{}
	if e.Code == request.CodeNoQuorum {
		s.stalled = now
	}
}

// probeNow makes sure that some call to the signer is in progress, unless it is resting.
func (r *router) probeNow(signer int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.startProbe(signer, time.Now())
}

func (r *router) startProbe(signer int, began time.Time) {
	s := &r.signers[signer]
	if !s.probing.IsZero() || began.Before(r.reads.rooms[signer].restUntil) || len(s.calls) > 0 && !s.down {
		return
	}
	s.probing, s.picksLeft = began, picksPerProbe
	go func() {
		err := r.probe(signer)
		r.mu.Lock()
		defer r.mu.Unlock()
		now := time.Now()
		s.probing, s.down, s.nextProbe = time.Time{}, false, now.Add(probeEvery)
		if err != nil {
			r.note(signer, &r.reads, now, err)
			return
		}
		s.latency, s.ahead = now.Sub(began)*4/3, 0 // a read takes three rounds, and an acknowledgement four
	}()
}

// patience is how long an answer may take before it counts as late. It grows when every signer
// slows down, because a hedge would then only add load. While many are down, the rest may all be
// frozen, and must not set the pace.
func (r *router) patience() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	usual, down := r.usual(time.Now()), 0
	for i := range r.signers {
		if r.signers[i].down {
			down++
		}
	}
	if down >= r.weakQuorum {
		usual = min(usual, defaultRest)
	}
	return usual*3/2 + 15*time.Millisecond
}

// late reports whether a call to the signer has outlasted patience.
func (r *router) late(signer int) bool {
	patience := r.patience()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.signers[signer].age(time.Now()) > patience
}

// mayHedge takes weight from the budget, if it is there.
func (r *router) mayHedge(weight int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.budget = min(r.budget+hedgesPerSecond*now.Sub(r.earned).Seconds(), hedgeBudget)
	r.earned = now
	if r.budget < float64(weight) {
		return false
	}
	r.budget -= float64(weight)
	return true
}

// slow reports whether a signer is far behind the others.
func (r *router) slow(signer int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	return r.signers[signer].delay(now) > 2*r.usual(now)+firstGuess
}

// shun makes a signer that seems to have lied the last choice, for a while.
func (r *router) shun(signer int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.signers[signer].shunUntil = time.Now().Add(shunFor)
}

func (r *router) shunAll(set signerSet) {
	for signer := 0; set>>signer != 0; signer++ {
		if set.has(signer) {
			r.shun(signer)
		}
	}
}

// lastProblem returns the latest failure of any signer, or nil.
func (r *router) lastProblem() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.problem
}
