package sim

import (
	"strings"
	"time"

	"quorate/internal/identity/charter"
)

const maxSkew = 48 * time.Hour

// fault strikes, and returns its repair, or nil if it needs none.
type fault struct {
	name   string
	strike func(*world) (repair func())
}

var faults = []fault{
	{"partition", (*world).partition},
	{"signers cut off", (*world).isolate},
	{"one-way cuts", (*world).cutOneWay},
	{"slow signers", (*world).slowDown},
	{"lossy network", (*world).loseMessages},
	{"pause", (*world).pause},
	{"crash", func(w *world) func() { return w.takeDown((*node).kill) }},
	{"power loss", func(w *world) func() { return w.takeDown((*node).losePower) }},
	{"clean stop", func(w *world) func() { return w.takeDown((*node).shutDown) }},
	{"signers down in shifts", (*world).workShifts},
	{"wrong clock", (*world).skewClocks},
	{"clocks jump together, and are mended", (*world).jumpClocks},
	{"power loss inside a disk operation", func(w *world) func() { return w.trip("", func() error { panic(powerCut{}) }) }},
	{"failed fsync", func(w *world) func() { return w.trip(".sync", func() error { return errDisk }) }},
	{"failed read or write", func(w *world) func() { return w.trip("", func() error { return errDisk }) }},
	{"old disk", func(w *world) func() { return w.spoil(w.anyMember(), (*node).restoreBackup) }},
	{"old disks, one after another, behind a partition", (*world).rollBack},
	{"empty disk", func(w *world) func() { return w.spoil(w.anyMember(), (*node).wipe) }},
	{"diverged state", func(w *world) func() { return w.spoil(w.anyMember(), func(n *node) { n.misreads = true }) }},
	{"ledger down", (*world).stopLedger},
	{"ledger slow or flaky", (*world).troubleLedger},
	{"fee spike", (*world).spikeFees},
	{"refill that the signers don't hear of", (*world).refill},
	{"burst", (*world).burst},
	{"rule change", (*world).amend},
}

// victims is usually a number that the group can do without, and sometimes any number.
func (w *world) victims() []*node {
	k := 1 + w.rng.IntN(max(w.size-w.quorum, 1))
	if w.oneIn(3) {
		k = pick(w, 1+w.rng.IntN(w.size), maxNodes)
	}
	chosen := w.someNodes(k)
	return w.nodesWhere(func(n *node) bool { return chosen.Has(n.index) })
}

func (w *world) partition() func() {
	side := w.someNodes(len(w.nodes) / 2)
	for _, n := range w.nodes[w.size:] { // a liar is on both sides
		if side = side.With(n.index); w.oneIn(2) {
			side = side.Without(n.member)
		} else {
			side = side.With(n.member).Without(n.index)
		}
	}
	w.logf("one side is %b", side)
	return w.cut(func(from, to int) bool { return side.Has(from) != side.Has(to) })
}

func (w *world) isolate() func() {
	lost, deaf, mute := w.someNodes(1+w.rng.IntN(max(w.size-w.quorum, 1))), !w.oneIn(4), !w.oneIn(4)
	w.logf("%b are deaf %v, mute %v", lost, deaf, mute)
	return w.cut(func(from, to int) bool { return mute && lost.Has(from) || deaf && lost.Has(to) })
}

func (w *world) cutOneWay() func() {
	odds := pick(w, 3, 8)
	return w.cut(func(int, int) bool { return w.oneIn(odds) })
}

func (w *world) slowDown() func() {
	slow, extra := w.victims(), w.between(w.net.hop, 100*w.net.hop)
	add := func(d time.Duration) {
		for _, n := range slow {
			for to := range maxNodes {
				w.net.links[n.index][to].extra += d
			}
		}
	}
	add(extra)
	return func() { add(-extra) }
}

func (w *world) loseMessages() func() {
	percent := pick(w, 2, 10, 25)
	w.net.lossy += percent
	return func() { w.net.lossy -= percent }
}

func (w *world) pause() func() {
	var paused []*process
	for _, n := range w.victims() {
		if p := n.process; p != nil {
			w.logf("%v is paused", n)
			p.pause()
			paused = append(paused, p)
		}
	}
	return func() {
		for _, p := range paused {
			p.resume()
		}
	}
}

func (w *world) takeDown(stop func(*node)) func() {
	down := w.victims()
	for _, n := range down {
		stop(n)
	}
	return func() {
		for _, n := range down {
			n.start()
		}
	}
}

// workShifts takes down as many signers as the group can do without. Others go down at the moment when those
// come back, and a disk may go too, so a bare quorum is left of which few are up to date.
func (w *world) workShifts() func() {
	down := w.rng.Perm(w.size)
	shift := func(members []int) (start func()) {
		for _, member := range members {
			w.nodes[member].losePower()
		}
		return func() {
			for _, member := range members {
				w.nodes[member].start()
			}
		}
	}
	spare := w.size - w.quorum
	endFirst := shift(down[:spare])
	return func() {
		if w.stormy {
			w.strike(fault{"second shift", func(*world) func() { return shift(down[spare : 2*spare]) }})
			if start := w.spoil(w.nodes[down[2*spare]], pick(w, (*node).wipe, (*node).restoreBackup, (*node).kill)); start != nil {
				start()
			}
		}
		endFirst()
	}
}

func (n *node) shutDown() {
	if p := n.process; p != nil {
		p.run(func(time.Time) { _ = p.replica.Close() }) // a failure leaves what a crash would
	}
	n.kill()
}

// setClock takes a restart, because a running signer times itself by a clock that can't jump.
func (n *node) setClock(skew time.Duration) {
	running := n.process != nil
	n.kill()
	n.w.logf("%v has its clock off by %v", n, skew)
	n.w.check.clockSteps += (skew - n.skew).Abs()
	n.skew, n.w.check.clockError = skew, max(n.w.check.clockError, skew.Abs())
	if running {
		n.start()
	}
}

// skewClocks is never mended.
func (w *world) skewClocks() func() {
	return w.takeDown(func(n *node) {
		n.kill()
		skew := w.between(time.Millisecond, maxSkew)
		n.setClock(pick(w, -skew, skew))
	})
}

func (w *world) jumpClocks() func() {
	jumped, skew := pick(w, w.nodes, w.victims()), w.between(time.Second, 400*24*time.Hour)
	for _, n := range jumped {
		n.setClock(skew)
	}
	return func() { w.mendClocks(jumped) }
}

func (w *world) mendClocks(nodes []*node) {
	for _, n := range nodes {
		if n.skew != 0 {
			n.setClock(0)
		}
	}
}

// trip has one of the victims' coming disk operations, of those whose name ends in suffix, go wrong.
// As on a real disk, everything after a failed write or sync fails too.
func (w *world) trip(suffix string, wrong func() error) func() {
	tripped := w.victims()
	for _, n := range tripped {
		left, broken := w.between(1, 200), false
		n.disk.Hook = func(op string) error {
			if strings.HasSuffix(op, suffix) {
				left--
			}
			reading := isRead(op)
			if left != 0 && (!broken || reading) {
				return nil
			}
			left, broken = -1, broken || !reading
			w.logf("%v trips in %s", n, op)
			return wrong()
		}
	}
	return func() {
		for _, n := range tripped {
			if n.process != nil && n.disk.Hook != nil {
				n.losePower()
				n.start()
			}
			n.disk.Hook = nil
		}
	}
}

// faulty reports whether n counts against the number of liars that the group tolerates.
func (n *node) faulty() bool { return n.liar != nil || n.unsound || n.misreads || n.diverged }

// spoil harms one signer's state, if the fault model has room for that.
func (w *world) spoil(n *node, harm func(*node)) func() {
	others := w.nodesWhere(func(o *node) bool { return (o.faulty() || o.changesHands()) && o != n && o.index < w.size })
	if n.liar != nil || len(others) >= w.liars {
		w.count("fault: withheld, to stay within the model")
		return nil
	}
	w.logf("%v is harmed", n)
	harm(n)
	return n.start
}

func (n *node) restoreBackup() {
	if n.backup != nil && n.w.copiesFolders() {
		n.replaceDisk(n.backup.Copy())
	} else if n.backup != nil {
		n.replaceDisk(n.backup.Clone())
	}
}

func (n *node) wipe() { n.replaceDisk(n.w.newDisk()) }

func (w *world) anyMember() *node { return pick(w, w.nodes[:w.size]...) }

// rollBack tries to build a second quorum that lives in the past. It cuts a few signers off, lets the
// rest go on, and then moves one after another across with its disk as it was at the cut.
func (w *world) rollBack() func() {
	past, over := w.someNodes(w.size-w.quorum), false
	split := func(from, to int) bool { return past.Has(from) != past.Has(to) }
	heal := w.cut(split)
	for _, n := range w.nodesWhere(func(n *node) bool { return n.index < w.size && !past.Has(n.index) && !n.faulty() }) {
		disk := n.disk.Clone()
		w.after(w.rounds(20+w.rng.IntN(40)), func() {
			if over || past.Len() >= w.quorum {
				return
			}
			if start := w.spoil(n, func(n *node) { n.replaceDisk(disk) }); start != nil {
				past = past.With(n.index)
				healEarlier := heal
				heal = w.cut(split)
				healEarlier()
				start()
			}
		})
	}
	return func() {
		over = true
		heal()
	}
}

func (w *world) stopLedger() func() {
	w.ledger.outages++
	w.ledger.restart(w.oneIn(2))
	return func() { w.ledger.outages-- }
}

func (w *world) troubleLedger() func() {
	slowness := w.between(w.net.hop, 2*time.Second)
	w.ledger.slowness, w.ledger.flaky = slowness*time.Duration(w.rng.IntN(2)), !w.oneIn(3)
	return func() {
		w.ledger.promptFrom = max(w.ledger.promptFrom, w.now+2*slowness)
		w.ledger.slowness, w.ledger.flaky = 0, false
	}
}

// spikeFees may end with signers dying, whose last word is then the high rate.
func (w *world) spikeFees() func() {
	w.ledger.advise(spikeRate)
	return func() {
		w.ledger.advise(2)
		if w.stormy && w.oneIn(2) {
			w.strike(fault{"signers die in a fee spike", func(w *world) func() { return w.takeDown((*node).kill) }})
		}
	}
}

// refill has the ledger confirm a large deposit out of the signers' reach, and then asks for most of it.
func (w *world) refill() func() {
	repair := w.stopLedger()
	if w.open() < 20 {
		const amount = 2e9
		w.ledger.deposit(w.mint(1, amount, amount))
		w.ledger.mine()
		v := w.newRequest()
		v.amount = amount * 3 / 4
		w.submit([]*version{v}, w.someNodes(1).All())
	}
	return repair
}

func (w *world) burst() func() {
	if len(w.clients.requests) < 200 {
		for range 6 {
			w.makeRequests(20)
		}
	}
	return nil
}

func (w *world) amend() func() {
	if w.oneIn(2) {
		w.changeRules(charter.SetPolicy)
		return nil
	}
	w.changeRules(charter.Pause)
	return func() { w.changeRules(charter.Resume) }
}
