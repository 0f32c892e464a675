package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// An episode is one kind of fault. It gets the signers in a random order, and is followed by a
// full repair. No more than two disks are ever empty, or old without knowing it, which is the fault model's limit.
type episode func(f *faults, s []int)

var theLedger = []int{ledgerNode}

// Five sound signers and the ledger stay in touch through these, so payments must go on.
var minorEpisodes = []episode{
	func(f *faults, s []int) { f.kill(s[:2]); f.hold() },
	func(f *faults, s []int) { f.freeze(s[:2]); f.hold() },
	func(f *faults, s []int) { f.split(s[:2], s[2:]); f.hold() },
	func(f *faults, s []int) { f.cut(s[:1], s); f.cut(s, s[1:2]); f.hold() },
	func(f *faults, s []int) { f.split(s[:1], theLedger); f.cut(theLedger, s[1:2]); f.hold() },
	func(f *faults, s []int) { f.wipe(s[:2]); f.start(s[:2]); f.hold() },
	func(f *faults, s []int) { f.backUp(s[:2]); f.hold(); f.restore(s[:2]); f.start(s[:2]) },
	func(f *faults, s []int) { // crashes during recovery
		f.wipe(s[:1])
		for range 6 {
			f.start(s[:2])
			f.moment()
			f.kill(s[:2])
		}
	},
	func(f *faults, s []int) { // six disks are lost one after another, while the seventh falls behind
		f.kill(s[6:])
		for _, signer := range s[:6] {
			f.wipe([]int{signer})
			f.start([]int{signer})
			f.awaitReady(signer)
		}
	},
	func(f *faults, s []int) { f.flipBits(s[:5]); f.wipe(s[5:6]); f.start(s[5:6]); f.hold() },
	func(f *faults, s []int) { f.split(s[:1], theLedger); f.awaitBlame(s[0]) },
}

// Payments may stop in these. Where only five signers return at first, they must go on then.
var majorEpisodes = []episode{
	func(f *faults, s []int) {
		f.outage()
		f.kill(s[:3])
		f.noQuorum()
		f.start(s[:1])
		f.resume()
	},
	func(f *faults, s []int) {
		f.outage()
		f.freeze(s[:3])
		f.noQuorum()
		f.start(s[:1])
		f.resume()
	},
	func(f *faults, s []int) { f.outage(); f.split(s[:3], s[3:]); f.noQuorum() },
	func(f *faults, s []int) { f.outage(); f.cut(s[:3], s); f.noQuorum() },
	func(f *faults, s []int) { f.outage(); f.cut(s, s[:3]); f.noQuorum() },
	func(f *faults, _ []int) { f.outage(); f.kill(theLedger); f.hold() },
	func(f *faults, _ []int) { f.outage(); f.freeze(theLedger); f.hold() },
	func(f *faults, s []int) { // everything at once
		f.outage()
		f.kill(slices.Concat(s, theLedger))
		f.start(slices.Concat(s[:4], theLedger))
		f.noQuorum()
		f.start(s[4:5])
		f.resume()
	},
	func(f *faults, s []int) { // everything at once, and two disks don't come back as they were
		f.backUp(s[:1])
		f.hold()
		f.outage()
		f.kill(slices.Concat(s, theLedger))
		f.restore(s[:1])
		f.wipe(s[1:2])
	},
	func(f *faults, s []int) { f.backUp(s[:2]); f.oneRemembers(s, f.restore) },
	func(f *faults, s []int) { f.farBehind(s, f.wipe) },
	func(f *faults, s []int) { f.backUp(s[4:5]); f.farBehind(s, f.restore) },
	func(f *faults, s []int) { f.outage(); f.split(s, theLedger); f.hold() }, // refills go on, unseen
	func(f *faults, s []int) { // links that come and go
		f.outage()
		for range 3 {
			f.heal()
			for _, signer := range s {
				f.cut([]int{signer}, f.random.Perm(nodes)[:2])
			}
			sleep(f.ctx, f.faultLength/2)
		}
	},
	func(f *faults, s []int) { // an empty disk has only damaged ones to copy, until the repair
		f.outage()
		f.kill(s)
		f.flipBits(s[:5])
		f.wipe(s[5:6])
		f.start(s[:6])
		f.hold()
	},
}

// faults applies episodes to a cluster, and records them.
type faults struct {
	*session
	ctx         context.Context
	cluster     *cluster
	random      *rand.Rand
	outageSince time.Duration // 0: there is none
	steps       int           // of the upgrade
	owedChange  episode       // a usual run plays it after the load, if slow episodes have left it no turn
	recorded    int           // requests of the load; those of the closing acts are outside the record
	err         error
}

func newFaults(ctx context.Context, s *session, c *cluster) *faults {
	return &faults{session: s, ctx: ctx, cluster: c, random: rand.New(rand.NewPCG(s.seed, 2))}
}

// inject takes turns between major and minor episodes, in the seed's order, until the load ends.
func (f *faults) inject() error {
	var deck []episode
	for f.hold(); f.rec.now() < f.duration && f.err == nil && f.ctx.Err() == nil; deck = deck[1:] {
		switch {
		case len(deck) > 0:
		case f.absence > 0:
			deck = heavyEpisodes
		case f.logFlips > 0:
			deck = logEpisodes
		case f.copies:
			deck = f.withWalletChanges(f.withSeatChanges(copyEpisodes, false))
		case f.disks:
			deck = slices.Clone(diskEpisodes)
			rest := deck[3:]
			f.random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
			deck = f.withWalletChanges(f.withSeatChanges(deck, false))
		case f.liars:
			deck = liarEpisodes
		default:
			minor := f.random.Perm(len(minorEpisodes))
			for i, major := range f.random.Perm(len(majorEpisodes)) {
				deck = append(deck, majorEpisodes[major], minorEpisodes[minor[i%len(minor)]])
			}
			deck = slices.Insert(deck, 6, (*faults).restartWithoutLedger) // early, whatever the seed
			deck = f.withWalletChanges(f.withSeatChanges(deck, true))
		}
		f.upgradeSome()
		deck[0](f, f.order())
		f.repair()
	}
	if f.owedChange != nil && f.seatedEra == 0 && f.err == nil && f.ctx.Err() == nil {
		f.owedChange(f, f.random.Perm(len(f.api.signers)))
		f.repair()
	}
	for !f.current() && f.err == nil && f.ctx.Err() == nil {
		f.upgradeSome()
	}
	return errors.Join(f.err, f.ctx.Err())
}

// repair undoes every fault, and waits until no disk counts as old or empty any more.
func (f *faults) repair() {
	f.rec.note(kindFault, "repair")
	f.cluster.net.heal()
	for signer := range f.cluster.disks {
		f.cluster.disks[signer].mend()
		f.must(f.cluster.mount(signer))
	}
	for node := range f.cluster.size() {
		f.must(f.cluster.start(node))
	}
	f.over()
	for signer := range f.api.signers {
		f.awaitReady(signer)
	}
	f.awaitHealth()
	f.checkNothingSetAside()
	if f.liars {
		f.noteTwins()
	}
	f.hold()
}

func (f *faults) awaitReady(signer int) {
	f.await(fmt.Sprintf("signer %d is not ready", signer), func() bool { return f.askHealth(f.ctx, signer).Ready })
}

func (f *faults) await(failure string, done func() bool) {
	if f.err == nil && !eventually(f.ctx, done) {
		f.must(fmt.Errorf("%s after %v", failure, patience))
	}
}

// farBehind leaves five signers, of which two missed a long stretch and s[4] has lost its disk.
func (f *faults) farBehind(s []int, lose func(victims []int)) {
	f.kill(s[:2])
	sleep(f.ctx, f.faultLength)
	f.hold()
	f.outage()
	f.kill(s[2:4])
	lose(s[4:5])
	f.start([]int{s[0], s[1], s[4]})
	f.resume()
}

// restartWithoutLedger leaves the signers only their disks to recall the confirmations that they gave ahead of the order.
func (f *faults) restartWithoutLedger(s []int) {
	f.outage()
	f.kill(slices.Concat(s, theLedger))
	for _, five := range [][]int{s[:5], s[2:]} {
		f.start(five)
		f.readLatest(five)
		f.kill(five)
	}
}

// readLatest asks signers for the latest finished requests, again and again for the length of a fault.
func (f *faults) readLatest(signers []int) {
	var items []item
	for n := f.book.size() - 1; n >= 0 && len(items) < 500; n-- {
		if f.book.state(n).finished {
			items = append(items, item{N: n})
		}
	}
	ctx, cancel := context.WithTimeout(f.ctx, time.Second+f.faultLength)
	defer cancel()
	if f.tenants != nil {
		f.tenants.readLatest(ctx)
		return
	}
	var readers sync.WaitGroup
	for _, signer := range signers {
		readers.Go(func() {
			for len(items) > 0 && sleep(ctx, 200*time.Millisecond) {
				f.exchange(ctx, entry{Kind: kindStatus, Signer: signer, Items: items}, "status", f.tag.ids(items), nil)
			}
		})
	}
	readers.Wait()
}

// oneRemembers leaves five signers, of which two lag and two have gone back. Only s[4] has the latest payments.
func (f *faults) oneRemembers(s []int, goBack func(victims []int)) {
	f.split(s[2:4], s)
	f.hold()
	f.outage()
	f.kill(s[5:])
	goBack(s[:2])
	f.heal()
	f.start(s[:2])
	f.hold()
}

// resume ends an outage with only five signers back, and keeps the others away until those five
// have decided a new request. A repair would otherwise hide a stall.
func (f *faults) resume() {
	f.over()
	from := f.rec.now()
	if f.tenants != nil {
		f.tenants.payOne(f.ctx)
	} else {
		items := []item{{N: f.book.reserve()}}
		f.book.expect(items)
		eventually(f.ctx, func() bool { return f.book.state(items[0].N).finished })
	}
	f.rec.note(kindFault, fmt.Sprintf("a new request finished after %.2fs", (f.rec.now()-from).Seconds()))
	f.hold()
}

func (f *faults) must(err error) {
	if err != nil && f.ctx.Err() == nil {
		f.rec.note(kindFailure, err.Error())
		f.err = errors.Join(f.err, err)
	}
}

func (f *faults) hold() {
	sleep(f.ctx, f.faultLength/2+time.Duration(f.random.Int64N(int64(f.faultLength))))
}

func (f *faults) moment() { sleep(f.ctx, time.Duration(f.random.Int64N(int64(f.faultLength/4)))) }

func (f *faults) outage() { f.outageSince = f.rec.now() }

// over ends the outage, if there is one.
func (f *faults) over() {
	if f.outageSince > 0 {
		f.rec.add(entry{Kind: kindOutage, Call: f.outageSince, Return: f.rec.now()})
		f.outageSince = 0
	}
}

// noQuorum holds a fault that is already in force, and vouches that it leaves no quorum.
func (f *faults) noQuorum() {
	from := f.rec.now()
	f.hold()
	f.rec.add(entry{Kind: kindNoQuorum, Call: from, Return: f.rec.now()})
}

func (f *faults) each(action string, victims []int, do func(node int) error) {
	f.rec.note(kindFault, fmt.Sprint(action, " ", victims))
	for _, node := range victims {
		f.must(do(node))
	}
}

func (f *faults) start(victims []int) { f.each("start or wake", victims, f.cluster.start) }

func (f *faults) kill(victims []int) {
	victims = f.spare(victims)
	f.rec.note(kindFault, fmt.Sprint("kill ", victims))
	f.must(f.cluster.kill(victims...))
}

func (f *faults) freeze(victims []int) {
	f.each("freeze", victims, func(node int) error { return f.cluster.signal(node, syscall.SIGSTOP) })
	sleep(f.ctx, 250*time.Millisecond) // a signal takes effect only when its process next runs
}

func (f *faults) cut(senders, receivers []int) {
	f.rec.note(kindFault, fmt.Sprint("cut ", senders, " to ", receivers))
	f.cluster.net.cut(senders, receivers)
}

func (f *faults) split(a, b []int) {
	f.cut(a, b)
	f.cut(b, a)
}

func (f *faults) heal() {
	f.rec.note(kindFault, "heal")
	f.cluster.net.heal()
}

func (f *faults) wipe(victims []int) {
	f.kill(victims)
	f.each("wipe", victims, func(node int) error { return os.RemoveAll(f.cluster.data(node)) })
}

// backUp copies the victims' data. A signer that has a copy keeps it, so that some grow very old.
func (f *faults) backUp(victims []int) {
	f.freeze(victims)
	f.each("back up", victims, func(node int) error {
		if _, err := os.Stat(f.cluster.backup(node)); err == nil {
			return nil
		}
		return os.CopyFS(f.cluster.backup(node), os.DirFS(f.cluster.data(node)))
	})
	f.start(victims)
}

func (f *faults) restore(victims []int) {
	f.kill(victims)
	f.each("restore", victims, func(node int) error {
		data := f.cluster.data(node)
		return errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(f.cluster.backup(node))))
	})
}
