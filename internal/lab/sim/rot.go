package sim

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

// rots reports whether pages go bad on all disks throughout the run's storms. They do in all seeds
// from one million to two.
func (w *world) rots() bool { return w.Seed%16 == 10 && !w.upgrades() || w.Seed/1e6 == 1 }

func (w *world) startRot() {
	w.rotten = true
	w.duringStorm(pick(w, 3, 20), w.rot)
	w.duringStorm(pick(w, 20, 60, 400), w.damageLogs)
	w.duringStorm(pick(w, 5, 100), func() { w.anyMember().scrub() })
}

// rot damages a value on one disk. Each segment can go bad at only one member, so that it is whole
// somewhere however many disks are lost or out of reach. Any disk's certificate may go bad too, and one's hints and
// staged segments.
func (w *world) rot() {
	n := w.anyMember()
	if n.liar != nil || n.diverged || n.misreads { // its pages are like no other's
		return
	}
	var keys []string
	must(n.disk.Healed().State.Scan(nil, nil, func(key, value []byte) bool {
		id, replicated := checkpoint.SegmentID(key)
		own := int(crc32.ChecksumIEEE([]byte(id)))%w.size == n.member
		same := func(held []byte) bool { return bytes.Equal(held, value) }
		large := func(held []byte) bool { return len(held) > inlineValue }
		if replicated && own && w.heldElsewhere(n, key, same) ||
			!replicated && large(value) && (string(key) == keyStatus || n.member == 0 && w.heldElsewhere(n, key, large)) {
			keys = append(keys, string(key))
		}
		return true
	}))
	if len(keys) > 0 {
		key := pick(w, keys...)
		w.logf("%v has a bad value at key %x", n, key)
		w.count("fault: bad page")
		n.disk.Rot([]byte(key))
		_, replicated := checkpoint.SegmentID([]byte(key))
		n.badPages, n.badStatus = true, n.badStatus || !replicated
		if v := w.vigil; v != nil && slices.Contains(v.quorum, n.process) && !wholeAmong(v.quorum) {
			w.vigil = nil
		}
	}
}

// wholeAmong reports whether some signers can mend each other: one of them holds each page that is bad at another.
func wholeAmong(signers []*process) bool {
	whole := true
	for _, p := range signers {
		if !p.badPages {
			continue
		}
		healed := p.disk.Healed()
		must(healed.State.Scan([]byte(checkpoint.FirstKey), nil, func(key, value []byte) bool {
			holds := func(q *process) bool { return bytes.Equal(q.disk.Synced(key), value) }
			whole = !p.disk.Rotten(key) || slices.ContainsFunc(signers, holds)
			return whole
		}))
		if !whole {
			return false
		}
	}
	return true
}

// suspendedByDamage reports whether damage explains a signer that has no state in memory. Its disk must
// still hold one, unless the certificate was struck.
func (p *process) suspendedByDamage() bool {
	status, _, err := checkpoint.ReadStatus(p.disk.Healed().State)
	must(err)
	if p.spoilt {
		p.spoilt = false
		return status == checkpoint.Whole
	}
	return p.w.rotten && p.badPages && (status == checkpoint.Whole || p.badStatus)
}

// heldElsewhere reports whether two other honest members have a value that would serve, or all if there are fewer. Signers at
// different checkpoints could otherwise each lose the only copy of a page.
func (w *world) heldElsewhere(n *node, key []byte, serves func(value []byte) bool) bool {
	others, holders := w.nodesWhere(func(o *node) bool { return o != n && o.liar == nil }), 0
	for _, o := range others {
		if serves(o.disk.Synced(key)) && !o.faulty() {
			holders++
		}
	}
	return holders >= min(2, len(others))
}

// keyStatus holds a disk's certificate.
const keyStatus = "\x00checkpoint/status"

// inlineValue is the size up to which a real disk keeps a value in its index, where it can't go bad alone.
const inlineValue = 255

// scrub takes a step of a signer's scrub.
func (n *node) scrub() {
	if p := n.process; p != nil && n.liar == nil {
		p.handle(func(now time.Time) {
			step := p.replica.Scrub(4 << 10)
			p.replica.Scrubbed(now, step, step.Run())
		})
	}
}

// scrubAll starts all members, and checks that they get rid of all damage.
func (w *world) scrubAll() {
	for _, n := range w.nodes[:w.size] {
		n.keptDown = false
		n.start()
	}
	clean := w.playUntil(2*settleLimit, func() bool {
		left := w.nodesWhere(func(n *node) bool { return n.liar == nil && !n.diverged && n.damaged() })
		for _, n := range left {
			n.scrub()
		}
		return len(left) == 0
	})
	if !clean {
		w.fail("progress: damage is left\n%s", w.describe())
	}
	w.rotten = false
	for _, n := range w.nodes {
		if n.hasState = false; n.backup != nil {
			n.backup = n.backup.Healed()
		}
		struck := n.badPages
		n.badPages, n.badStatus = false, false
		n.disk.Heal() // what is left is unused, or in a state that has diverged
		if p := n.process; p != nil {
			w.Reached["disk: segment mended"] += int(p.replica.Upkeep().Mended)
			if t := p.replica.Treasury(); struck && t != nil && errors.Is(t.Err(), store.ErrCorrupt) {
				p.spoilt = true
			}
		}
	}
}

// damaged reports whether the disk has a bad page or a bad certificate, or the signer is still without a state.
func (n *node) damaged() bool {
	disk := n.disk.Clone().State
	_, _, err := checkpoint.ReadStatus(disk)
	return err != nil || disk.Scan([]byte(checkpoint.FirstKey), nil, func(_, _ []byte) bool { return true }) != nil ||
		n.process == nil || n.process.replica.Treasury() == nil
}
