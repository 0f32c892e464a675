package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

var errNoTraps = errors.New("--disks needs the seccomp notifications of Linux 5.19")

// A disk is how a signer's storage, backup folder included, behaves for now.
type disk struct {
	delay     atomic.Int64           // of each sync, in nanoseconds
	full      atomic.Bool            // it says that it is
	exhausted atomic.Bool            // syncs fail for lack of space
	failed    atomic.Pointer[string] // the first file for which one has, outside the backup
}

func (d *disk) mend() {
	d.delay.Store(0)
	d.full.Store(false)
	d.exhausted.Store(false)
	d.failed.Store(nil)
}

// diskEpisodes take the place of the others with --disks. The first three come first, whatever the seed.
var diskEpisodes = []episode{
	restoring(func(f *faults, s []int) { f.outage(); f.loseGroup(s); f.start(s[:5]); f.goOn(s[:5]); f.resume() }),
	func(f *faults, s []int) { f.outage(); f.fill(s[:3+f.random.IntN(5)]); f.noRoom() },
	func(f *faults, s []int) { f.slow(s[:1], 100*time.Millisecond); f.slow(s[1:2], time.Hour); f.resume() },

	func(f *faults, s []int) { f.recover(s[:2]); f.start(s[:2]); f.verify(s[2:]) },
	func(f *faults, s []int) { f.fill(s[:2]); f.hold(); f.resume() },
	func(f *faults, s []int) { f.slow(s, 20*time.Millisecond); f.resume() },
	func(f *faults, s []int) { f.kill(s[:2]); f.slow(s[2:3], 50*time.Millisecond); f.resume() },
	func(f *faults, s []int) { f.outage(); f.slow(s[:3], time.Hour); f.noQuorum() }, // no acknowledgement precedes the sync
	restoring(func(f *faults, s []int) { // two lapsed backups are among the first five to return
		f.unmount(s[:2])
		f.resume()
		f.outage()
		f.loseGroup(s)
		f.start(s[:5])
		f.hold()
		f.start(s[5:])
		f.goOn(s)
	}),
	restoring(func(f *faults, s []int) { // too few are left to record a lapse
		f.outage()
		f.unmount(s[:4])
		f.hold()
		f.loseGroup(s)
		f.start(s)
		f.goOn(s)
	}),
	restoring(func(f *faults, s []int) { // two are lost for good, and of the rest two are far behind
		f.kill(s[:2])
		f.hold()
		f.outage()
		f.kill(s)
		f.loseGroup(s[1:5])
		f.start(s[:5])
		f.goOn(s[:5])
		f.resume()
		f.wipe(s[5:])
	}),
	restoring(func(f *faults, s []int) { // all is lost amid slow writes, and again during each recovery
		f.outage()
		f.slow(s[:3], 30*time.Millisecond)
		sleep(f.ctx, time.Duration(f.random.Int64N(int64(f.faultLength))))
		f.loseGroup(s)
		f.start(s)
		f.moment()
		f.recover(s) // before any word
		for range 2 {
			f.start(s)
			f.name(f.agreeOnPoint(s))
			f.moment()
			f.recover(s)
		}
		f.start(s)
		f.goOn(s)
	}),
	func(f *faults, s []int) { f.outage(); f.exhaust(s); f.fill(s); f.start(s); f.noRoom() },
}

// recover loses the victims' disks, and follows the runbook up to their start.
func (f *faults) recover(victims []int) {
	f.wipe(victims)
	f.each("restore from the backup", victims, func(node int) error {
		return errors.Join(f.cluster.mount(node), quorate(f.ctx, f.program, "backup", "restore", "--config", f.cluster.config(node)))
	})
}

func (f *faults) verify(victims []int) {
	f.each("verify the backup", victims, func(node int) error {
		return quorate(f.ctx, f.program, "backup", "verify", "--config", f.cluster.config(node))
	})
}

// unmount takes the victims' backups out of reach, and waits until each says so.
func (f *faults) unmount(victims []int) {
	f.each("unmount the backup", victims, func(node int) error { return os.Rename(f.cluster.store(node), f.cluster.store(node)+".away") })
	for _, signer := range victims {
		f.awaitStall(signer, "unbacked")
	}
}

const storeSuffix = ".store"

func (c *cluster) store(signer int) string { return c.data(signer) + storeSuffix }

func (c *cluster) mount(signer int) error {
	if err := os.Rename(c.store(signer)+".away", c.store(signer)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (f *faults) slow(victims []int, delay time.Duration) {
	f.each(fmt.Sprint("delay syncs by ", delay), victims, func(node int) error { f.cluster.disks[node].delay.Store(int64(delay)); return nil })
}

func (f *faults) fill(victims []int) {
	f.each("fill the disk", victims, func(node int) error { f.cluster.disks[node].full.Store(true); return nil })
}

// exhaust fails the victims' syncs for a while. One whose data had a failure must stop by itself, since it
// can't know what its disk holds. The others met only their backup's, or none before the quorum was gone.
func (f *faults) exhaust(victims []int) {
	f.each("fail syncs", victims, func(node int) error { f.cluster.disks[node].exhausted.Store(true); return nil })
	f.hold()
	stopped := slices.DeleteFunc(slices.Clone(victims), func(node int) bool { return f.cluster.disks[node].failed.Load() == nil })
	f.each("await the end of", stopped, func(node int) error {
		p := f.cluster.running[node]
		f.await(fmt.Sprintf("signer %d runs on with a failed sync of %s", node, *f.cluster.disks[node].failed.Load()), func() bool { return p == nil || closed(p.ended) })
		return nil
	})
	for _, node := range victims {
		if err := f.cluster.kill(node); f.cluster.disks[node].failed.Load() == nil {
			f.must(err) // nothing else excuses an end
		}
		f.cluster.disks[node].mend()
	}
}

// noRoom holds a fault that has filled three disks or more. Reads and admitted payments must go on.
func (f *faults) noRoom() {
	for signer := range signers {
		f.awaitStall(signer, "no-room")
	}
	from := f.rec.now()
	f.await("full disks give no balance with nothing in flight", func() bool {
		_, ans, err := f.api.call(f.ctx, f.anySigner(), "balance", nil, nil)
		return err == nil && ans.Error == nil && ans.InFlight == 0
	})
	f.hold()
	f.rec.add(entry{Kind: kindNoRoom, Call: from, Return: f.rec.now()})
	f.rec.add(entry{Kind: kindFilled, Call: f.outageSince, Return: f.rec.now()})
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
