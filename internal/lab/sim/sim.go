package sim

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/past/cut"
	"quorate/internal/past/plan"
)

// maxEvents ends a run in which something spins.
const maxEvents = 5_000_000

// shape is a threshold and what the documentation promises for it. The figures are written out, so
// that a mistake in package charter can't move the checks along with the code.
type shape struct{ threshold, size, quorum, liars int }

// shapes is drawn from evenly, so 5-of-7 gets the most runs.
var shapes = []shape{{2, 3, 3, 1}, {3, 4, 3, 1}, {3, 4, 3, 1}, {3, 5, 4, 2}, {5, 7, 5, 2}, {5, 7, 5, 2}, {5, 7, 5, 2}, {7, 10, 7, 3}}

// Result is the outcome of one run.
type Result struct {
	Seed    uint64
	Err     error          // the first broken promise, or nil
	Digest  uint32         // of every message and its time: equal for equal seeds
	Reached map[string]int // how often each fault struck and each rare path was taken
	Settled time.Duration  // from the end of the faults until every request was final
	Resumed time.Duration  // the longest that a connected quorum took to resume, without its copying
}

// world is one run.
type world struct {
	Result
	shape
	rng    *rand.Rand
	trace  io.Writer
	now    time.Duration
	agenda agenda
	events int

	group     *chartertest.Group
	parser    *replica.Parser
	limits    replica.Limits
	signTime  time.Duration // what a template costs a signer; zero in the seeded runs
	idleDelay time.Duration // zero outside the seeded runs, whose scripts count on a load making many epochs
	shrink    int           // how often the limits on bytes are halved
	nodes     []*node       // by member, and then the liars' second copies

	net        network
	ledger     *chain
	clients    clients
	check      checker
	screening  screening
	vigil      *vigil
	succession succession
	upgrade    upgrade
	eras       []era
	closures   closures
	rekeying   rekeying
	moving     moving
	seating    seating
	notarized  map[notarized]bool
	outbreaks  []*outbreak
	lost       [maxNodes]losses
	rotten     bool // disks may have bad pages
	stormy     bool // faults may strike, and clients make new requests
	shares     bool // policies may share transactions
	rolls      bool // see rolling.go
	idles      bool // the run has an idle spell, and a second storm after it
}

// Run plays the scenario that seed stands for. If trace is not nil, it gets a line for each event of note.
func Run(seed uint64, trace io.Writer) Result { return seededWorld(seed, trace).playSeed() }

func seededWorld(seed uint64, trace io.Writer) *world {
	return &world{rng: rand.New(rand.NewPCG(seed, 0)), trace: trace, rolls: seed >= firstRolling, Result: Result{Seed: seed % firstRolling, Reached: map[string]int{}}}
}

func (w *world) playSeed() (result Result) {
	seed := w.Seed
	defer func() {
		if p := recover(); p != nil {
			w.fail("panic: %v\n%s", p, debug.Stack())
		}
		result = w.Result
	}()
	w.idleDelay = []time.Duration{0, replica.MinIdleDelay, replica.MaxIdleDelay}[seed/3%3]
	w.shares = seed%4 == 3 || w.closesOnThief() || w.drawsWide()
	w.build()
	if seed >= firstRestored && !w.closes() {
		w.restoreAndUndo()
		return
	}
	if w.backed() && !w.loseEveryDisk() {
		return
	}
	if w.upgrades() {
		w.upgrade.past.live()
		w.startUpgrades()
	} else if w.oneIn(10) && !w.closes() && !w.backed() && !w.hasMiners() {
		pick(w, w.restoreWholeGroup, w.restoreLedger)()
		return
	}
	if w.movesHouse() {
		w.moveHouse()
	}
	w.idles = w.oneIn(3)
	w.chooseLiars()
	finishRolling := w.startRolling()
	w.storm(stormEpochs)
	finishRolling()
	w.settle()
	if w.idles {
		w.idle()
		w.storm(stormEpochs / 4)
		w.settle()
	}
	if w.closes() {
		w.finishSuccession()
	}
	if w.oneIn(3) || w.check.clockError > 0 {
		w.pauseAndResume()
	}
	w.finishMoves()
	w.fallSilent()
	w.checkRolled()
	if w.closes() {
		w.auditSuccession()
		w.auditNotaries()
	}
	w.outwaitBlame()
	w.checkHealth()
	w.audit()
	return
}

// speedsUp reports whether signers have CPU to spare, each another amount after each start. They do in
// half of the seeds after those that look for the planted bugs.
func (w *world) speedsUp() bool { return w.Seed >= 3000 && w.Seed/9%2 == 1 }

// build founds the group, and starts its signers.
func (w *world) build() {
	w.shape, w.check = pick(w, shapes...), newChecker()
	opening := w.drawCoins()
	coins := func(each func([]bitcoin.Coin) error) error { return each(opening) }
	imported := (w.oneIn(2) || len(opening) > 100) && !w.hasMiners()
	w.group = chartertest.New(w.threshold, w.size, func(c *charter.Charter) {
		c.Depth = pick[uint64](w, 16, 16, 24, 64, charter.DefaultDepth)
		if c.PlanVersion = w.drawFirstPlan(); w.upgrades() {
			c.PlanVersion = 1 + w.rng.IntN(plan.Version)
		}
		if w.oneIn(5) && c.PlanVersion >= plan.Version { // earlier plans kept the limit less strictly
			c.Policy.VolumeLimit, c.Policy.VolumeWindow = pick[bitcoin.Amount](w, 200_000, 2e6), pick(w, time.Second, 4*time.Second, time.Minute)
		}
		if w.drawControls(&c.Policy); w.drawsWide() {
			c.Policy.MaxFeeRate = spikeRate + 10
		}
		w.drawScreening(c)
		if w.drawSharing(&c.Policy); w.hasMany() {
			c.Policy.Addresses = manyAddresses
		}
		if w.hasMiners() {
			c.Chain = bitcoinChain(pick[uint32](w, 1, 2, 3), pick[uint32](w, 6, charter.DefaultClusterCount, coreClusterCount))
		}
		if imported {
			digest, err := treasury.Digest(coins)
			must(err)
			c.Opening = charter.Opening{Position: 1, Digest: digest}
		}
	})
	if !imported {
		coins = nil
	}
	w.parser = replica.NewParser(w.group.Committee)
	w.drawLimits()
	w.limits.Speaks = w.firstProgram()
	w.clients = clients{byScript: map[string]*version{}}
	w.ledger = newChain(w, opening)
	w.drawNetwork()
	w.count(fmt.Sprintf("group: %d-of-%d", w.threshold, w.size))
	w.logf("depth %d, limits %+v, hop %v", w.group.Charter.Depth, w.limits, w.net.hop)

	if w.upgrades() {
		w.upgrade = upgrade{parser: cut.NewParser(w.group.Charter), blocks: map[place]made{}}
		w.upgrade.past = w.foundPast(coins)
		return
	}
	genesis := w.newDisk()
	must(w.found(genesis.Disk, coins))
	for member := range w.size {
		w.addNode(member, genesis.Clone())
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// fail records the first broken promise, which ends the run.
func (w *world) fail(format string, args ...any) {
	if w.Err == nil {
		w.Err = fmt.Errorf("%d-of-%d at %v: %s", w.threshold, w.size, w.now, fmt.Sprintf(format, args...))
		w.logf("FAILED: %v", w.Err)
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%10.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) count(path string) { w.Reached[path]++ }

func (w *world) digest(data []byte) {
	w.Digest = crc32.Update(w.Digest+uint32(w.now), crc32.IEEETable, data)
}

func (w *world) oneIn(n int) bool { return w.rng.IntN(n) == 0 }

func pick[T any](w *world, options ...T) T { return options[w.rng.IntN(len(options))] }

// upTo draws evenly from [0, d].
func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d) + 1)) }

// between draws from [low, high] so that each doubling is as likely as the next. It uses no floats,
// whose rounding differs between processors.
func (w *world) between(low, high time.Duration) time.Duration {
	doublings := 1
	for low<<doublings < high {
		doublings++
	}
	from := low << w.rng.IntN(doublings)
	return min(from+w.upTo(from), high)
}

func (w *world) after(d time.Duration, do func()) {
	w.events++
	heap.Push(&w.agenda, &event{at: w.now + max(d, 0), serial: w.events, do: do})
}

// duringStorm calls do at random times, on average once in so many rounds' time, until the storm ends.
func (w *world) duringStorm(rounds int, do func()) {
	w.after(w.upTo(w.rounds(2*rounds)), func() {
		if w.stormy {
			do()
			w.duringStorm(rounds, do)
		}
	})
}

// play runs the agenda for d.
func (w *world) play(d time.Duration) {
	end := w.now + d
	for w.Err == nil && len(w.agenda) > 0 && w.agenda[0].at <= end {
		e := heap.Pop(&w.agenda).(*event)
		w.now = e.at
		if e.do(); w.events > maxEvents {
			w.fail("progress: the group is still busy after %d events", maxEvents)
		}
	}
	w.now = end
}

// playUntil runs the agenda until done, and reports false if that takes longer than limit.
func (w *world) playUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.Err == nil && w.now < end; w.play(20 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type agenda []*event

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
