package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// copyEpisodes take the place of the others with --copies, in this order. A copied folder knows that it may be old,
// so any number may run. An original that is put back after its copy has run doesn't know, so there are at most two.
var copyEpisodes = []episode{
	func(f *faults, s []int) { f.runOnCopies(s[:2]); f.hold(); f.putBack(s[:2]); f.start(s[:2]) },
	func(f *faults, s []int) { f.startBackups(s) },
	func(f *faults, s []int) { f.runOnCopies(s[:2]); f.oneRemembers(s, f.putBack) },
	func(f *faults, s []int) { f.startBackups(s[:4]) },
	func(f *faults, s []int) { f.runOnCopies(s[4:5]); f.farBehind(s, f.putBack) },
	func(f *faults, s []int) { // three backups beside four originals, of which two lag, need no operator
		f.outage()
		f.backUp(s[:3])
		f.resume()
		f.kill(s[3:5])
		f.hold()
		f.outage()
		f.kill(s)
		f.restore(s[:3])
		f.start(s)
		f.resume()
	},
	func(f *faults, s []int) { f.startBackups(s[:5]) },
}

// startBackups runs so many signers on backups that the group must wait, and then gives them their originals.
func (f *faults) startBackups(victims []int) {
	f.outage()
	f.backUp(victims)
	f.resume()
	f.outage()
	f.keepOriginals(victims)
	f.restore(victims)
	f.start(victims)
	f.noQuorum()
	f.putBack(victims)
}

func (f *faults) runOnCopies(victims []int) {
	f.move(victims)
	f.start(victims)
	for _, signer := range victims {
		f.awaitReady(signer)
	}
}

func (c *cluster) original(node int) string { return c.data(node) + ".original" }

func (f *faults) keepOriginals(victims []int) {
	f.kill(victims)
	f.each("keep the originals of", victims, func(node int) error { return os.Rename(f.cluster.data(node), f.cluster.original(node)) })
}

func (f *faults) move(victims []int) {
	f.keepOriginals(victims)
	f.each("move", victims, func(node int) error { return os.CopyFS(f.cluster.data(node), os.DirFS(f.cluster.original(node))) })
}

func (f *faults) putBack(victims []int) {
	f.kill(victims)
	f.each("put back the originals of", victims, func(node int) error {
		return errors.Join(os.RemoveAll(f.cluster.data(node)), os.Rename(f.cluster.original(node), f.cluster.data(node)))
	})
}

// movedGroup moves every folder at once. The group must wait for five operators' word, start paused, and know all.
func (f *faults) movedGroup() {
	if !f.copies {
		return
	}
	o, s := f.operators(), f.random.Perm(signers)
	f.move(s)
	f.start(s)
	from := f.rec.now()
	point, agreeing := f.agreeOnPoint(s)
	if f.err != nil {
		return
	}
	f.name(point, agreeing[1:])
	f.hold()
	for _, signer := range s {
		f.awaitStall(signer, "restored")
	}
	f.rec.add(entry{Kind: kindNoQuorum, Call: from, Return: f.rec.now()})
	f.name(point, agreeing[:1])
	f.repair()
	for _, signer := range s {
		f.awaitStall(signer, "paused")
	}
	f.operators().enact(o.quorum(), "resume")
	f.payOne()
	f.readAllAges(true)
}

func (f *faults) awaitStall(signer int, cause string) {
	f.await(fmt.Sprintf("signer %d doesn't say %s", signer, cause), func() bool {
		return slices.ContainsFunc(f.askHealth(f.ctx, signer).Stalls, func(s stall) bool { return s.Cause == cause })
	})
}
