package cosign

import (
	"iter"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
)

const (
	// sliceSize is how many consecutive template numbers share a crew.
	sliceSize = 128
	// heavyInputs is the size from which a template gets a slice to itself, and holds up no other.
	heavyInputs = 16
	// With spare signatures the collector needn't wait for the slowest of a chosen few. An epoch of up to
	// lightInputs gets one spare signer. All sign one of up to tinyInputs, and the quiet lanes of a larger one.
	tinyInputs, lightInputs = 8, 48
	// window bounds the inputs being worked on, so that a timeout means trouble, not a long queue. It is
	// for each worker, up to windowWorkers.
	window, windowWorkers = 16384, 4

	minPatience = 25 * time.Millisecond
	// Each input ahead in the queue adds slowerPeer times what it takes here, and at least inputPatience for one worker.
	slowerPeer    = 4
	inputPatience = 100 * time.Microsecond
	maxPatience   = 4 * time.Second
	// stuckLevel is the number of timeouts after which a slice goes to every signer, and makes room
	// in the window.
	stuckLevel = 2
	// A collector whose slices time out this often in a row has others beside it for doubtFor, while
	// load is light. Otherwise a liar would add a timeout to every link of a chain of payments.
	maxStrikes = 3
	doubtFor   = 20 * time.Second
)

// schedule tracks slices from planned, through open, to seen on the ledger.
type schedule struct {
	lanes      []*lane // in the order of their next turns
	open       []*slice
	inWindow   int           // inputs
	due        time.Time     // no deadline of an open slice is earlier
	gone       order.Set     // who has stand-ins, as of the last look at the deadlines
	ledgerTime time.Duration // how long a submission has taken lately
}

// doubt is a signer's record as a collector.
type doubt struct {
	strikes int // timeouts in a row
	until   time.Time
}

// slice is a run of one lane's templates with one crew and one timer.
type slice struct {
	lane       *lane
	entries    []*entry
	inputs     int // of its entries that are not done
	crew       crew
	signers    order.Set
	collectors order.Set
	covered    bool // it has stand-ins, which other signers may not have picked
	counted    bool // in the window
	level      int  // timeouts so far
	opened     time.Time
	deadline   time.Time
}

// Plan adds templates, in ascending order. Nothing is signed until they are committed.
func (c *Cosigner) Plan(now time.Time, templates iter.Seq2[uint64, *bitcoin.Template]) {
	var added []*slice
	var l *lane
	for number, t := range templates {
		owner, requests := c.Owner(number)
		if l == nil || l.owner != owner {
			l = c.laneOf(owner)
		}
		s, heavy := l.filling, len(t.Inputs) >= heavyInputs
		if s == nil || heavy || number/sliceSize != s.entries[0].number/sliceSize {
			s = &slice{lane: l, crew: c.roster.pick(number/sliceSize, c.Threshold)}
			s.signers, s.collectors = s.crew.first(c.Threshold), s.crew.first(1)
			l.waiting, added = append(l.waiting, s), append(added, s)
		}
		if c.entries.empty() {
			c.first = number
		}
		e := c.entries.add(entry{number: number, template: t, weight: max(requests, 1), slice: s})
		c.planned = number + 1
		s.entries, s.inputs = append(s.entries, e), s.inputs+len(t.Inputs)
		l.filling, l.unsettled = s, l.unsettled+e.weight
		if heavy {
			l.filling = nil
		}
	}
	for _, s := range added {
		s.lane.filling = nil
	}
	c.addSpares(added)
	for from, p := range c.early {
		c.early[from] = Parcel{}
		c.Receive(now, from, p.Shares)
	}
}

// addSpares gives an epoch's slices more signers than they need, where that costs little.
func (c *Cosigner) addSpares(added []*slice) {
	signers := c.Size
	if inputs := inputsOf(added); inputs > lightInputs {
		added = slices.DeleteFunc(added, func(s *slice) bool { return s.lane.unsettled > lightInputs })
	} else if inputs > tinyInputs {
		signers = c.Threshold + 1
	}
	if inputsOf(added) <= lightInputs {
		for _, s := range added {
			s.signers = s.crew.first(signers)
		}
	}
}

func inputsOf(some []*slice) (inputs int) {
	for _, s := range some {
		inputs += s.inputs
	}
	return inputs
}

// settle takes a finished entry off its slice's account.
func (c *Cosigner) settle(e *entry) {
	e.slice.lane.unsettled -= e.weight
	e.slice.inputs -= len(e.template.Inputs)
	if e.slice.inputs == 0 && !e.slice.covered {
		c.countMisses(e.slice, e)
	}
	if e.slice.inputs == 0 && e.slice.level == 0 {
		c.doubts[e.slice.crew[0]].strikes = 0
	}
	if e.slice.counted {
		c.count(e.slice.lane, -len(e.template.Inputs))
	}
	e.template, e.own, e.others = nil, nil, nil
}

func (c *Cosigner) patience(l *lane, roundTime time.Duration) time.Duration {
	each := max(slowerPeer*c.inputTime, inputPatience/time.Duration(c.Workers))
	return min(max(minPatience, 5*roundTime)+2*c.ledgerTime+time.Duration(c.ahead(l))*each, maxPatience)
}

// openSlices starts the work on a lane's committed slices, oldest first, while the window has room for it.
func (c *Cosigner) openSlices(now time.Time, l *lane, committed uint64, roundTime time.Duration) {
	for ; len(l.waiting) > 0 && c.hasRoom(l); l.waiting = l.waiting[1:] {
		s := l.waiting[0]
		if s.inputs == 0 {
			continue
		}
		if s.entries[len(s.entries)-1].number >= committed {
			if !l.splitFirst(committed) {
				return
			}
			s = l.waiting[0]
		}
		s.opened, s.counted = now, true
		c.count(l, s.inputs)
		c.open = append(c.open, s)
		if s.inputs <= lightInputs && now.Before(c.doubts[s.crew[0]].until) {
			s.collectors = c.fewCollectors(s)
		}
		if c.cutOff.Has(s.crew[0]) {
			s.signers, s.collectors = order.Everyone(c.Size), c.fewCollectors(s)|s.crew.firstOutside(c.cutOff|c.gone)
		}
		c.cover(s)
		c.work(s, now.Add(c.patience(l, roundTime)))
	}
}

// splitFirst cuts the first waiting slice at the commit point, if that lies inside it. Only a slice
// that was planned again after a [Cosigner.Reset] can span epochs.
func (l *lane) splitFirst(committed uint64) bool {
	s := l.waiting[0]
	n := slices.IndexFunc(s.entries, func(e *entry) bool { return e.number >= committed })
	if n == 0 {
		return false
	}
	rest := *s
	s.entries, rest.entries, rest.inputs = s.entries[:n], s.entries[n:], 0
	for _, e := range rest.entries {
		if e.slice = &rest; !e.done {
			rest.inputs += len(e.template.Inputs)
		}
	}
	s.inputs -= rest.inputs
	l.waiting = slices.Insert(l.waiting, 1, &rest)
	return true
}

// retime covers for signers that have gone, widens the slices that are late, and drops the finished ones.
func (c *Cosigner) retime(now time.Time, roundTime time.Duration) {
	before := c.gone
	c.gone = c.whoIsGone(now, roundTime)
	if c.gone&^before == 0 && (c.due.IsZero() || now.Before(c.due)) {
		return
	}
	c.due = time.Time{}
	c.open = slices.DeleteFunc(c.open, func(s *slice) bool { return s.inputs == 0 })
	for _, s := range c.open {
		if now.Before(s.deadline) {
			if c.cover(s) {
				c.work(s, s.deadline)
			}
			c.due = order.Earliest(c.due, s.deadline)
			continue
		}
		if d := &c.doubts[s.crew[0]]; s.level == 0 {
			if d.strikes++; d.strikes >= maxStrikes {
				*d = doubt{until: now.Add(doubtFor)}
			}
		}
		c.widen(s)
		c.work(s, now.Add(min(c.patience(s.lane, roundTime)<<min(s.level-1, 8), maxPatience)))
	}
}

// widen has everyone sign. At first the collectors are just enough to hold an honest one; if that
// fails too, everyone collects.
func (c *Cosigner) widen(s *slice) {
	c.Widened++
	s.level++
	s.signers, s.collectors = order.Everyone(c.Size), c.fewCollectors(s)
	if s.level >= stuckLevel {
		s.collectors = s.signers
		if s.counted {
			s.counted = false
			c.count(s.lane, -s.inputs)
		}
	}
}

func (c *Cosigner) fewCollectors(s *slice) order.Set {
	return s.crew.first(max(c.Liars, c.Size-c.Threshold) + 1)
}

// work does this signer's part of s, again if need be, and sets its deadline.
func (c *Cosigner) work(s *slice, deadline time.Time) {
	s.deadline, c.due = deadline, order.Earliest(c.due, deadline)
	for _, e := range s.entries {
		switch {
		case e.done:
		case e.have.Has(c.Self):
			c.share(e)
		case s.signers.Has(c.Self) && !e.signing:
			e.signing = true
			s.lane.queue = append(s.lane.queue, e)
		}
		if s.level > 0 {
			c.offer(e)
		}
	}
}
