package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/backup"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

// In the seeds from firstBacked up to firstUpgraded, every signer has a backup.
const firstBacked = 700_000_000_000

var errVault = errors.New("simulated failure of the backup")

// vault is the store of a signer's backup.
type vault struct {
	*objectstest.Memory
	bucket           bool // or a folder
	stalls, failures int
	saveStalls       int               // these hold up all but the log
	stalled          []func()          // the jobs that wait for the end of a stall
	earlier          map[string][]byte // its objects at some earlier time
	newcomers        bool              // it is that of a new identity, which began it in the run
	harmed           bool              // objects were lost or changed
	sent             uint64            // the round of the last block that its signer has sent, with its era's offset
	sentAtLoss       uint64            // the same, when its signer's disk was lost
	lacked           uint64            // see [node.noteLapse]
	lapse, claim     uint64            // its signer's last lapse that anyone has sent since the restore, and that it had made up for by then
}

func (w *world) backed() bool { return w.Seed >= firstBacked && w.Seed < firstUpgraded }

// choosesProgress reports whether the operators have set backup_required = false.
func (w *world) choosesProgress() bool { return w.backed() && w.Seed%7 == 6 }

func (v *vault) reachable() bool { return v == nil || v.stalls+v.saveStalls+v.failures == 0 }

func (v *vault) store() objects.Store {
	if v.bucket {
		return objectstest.Unlinked(v.Memory)
	}
	return v.Memory
}

func (n *node) backupConfig() group.Backup {
	if n.vault == nil && n.w.backed() {
		n.vault = &vault{Memory: objectstest.NewMemory(), bucket: (n.w.Seed+uint64(n.member))%2 == 0}
	}
	if n.vault == nil {
		return group.Backup{}
	}
	return group.Backup{Store: n.vault.store(), Optional: n.w.choosesProgress()}
}

// backUp runs a job after a delay. A write may outlive its process, and land long after the next has started.
func (p *process) backUp(job *backup.Job) {
	w, v, r := p.w, p.vault, p.replica
	var run func()
	run = func() {
		switch {
		case v != nil && (v.stalls > 0 || v.saveStalls > 0 && !job.Appends()):
			v.stalled = append(v.stalled, run)
		case p.alive():
			p.run(func(time.Time) {
				err := job.Run(context.Background(), func() {})
				p.after(w.upTo(w.net.hop/4), func(now time.Time) { r.BackedUp(now, job, err) })
			})
		case job.Appends() && w.oneIn(2):
			w.count("backup: write landed after its process had ended")
			_ = job.Run(context.Background(), func() {})
		}
	}
	w.after(w.upTo(w.net.hop/4), run)
}

// checkBacked holds what an honest signer sends against what its backup has at that moment.
func (n *node) checkBacked(peer int, sent replica.Message) {
	v := n.vault
	if v == nil || n.liar != nil {
		return
	}
	switch m := sent.(type) {
	case *order.Block:
		if m.Author == n.member && n.era.offset+m.Round > v.sent {
			if v.sent = n.era.offset + m.Round; !v.harmed && n.replacedAt == 0 && !n.w.rotten && !n.diverged && n.w.triesRestore() {
				n.checkRestorable(v.sent)
			}
		}
	case group.PeerStatus:
		for _, l := range m.Backup.Lapses {
			for _, of := range n.w.nodesWhere(func(of *node) bool { return of.member == l.Member && of.vault != nil }) {
				of.vault.lapse = max(of.vault.lapse, l.Number)
			}
			if l.Member == peer && l.Number == m.Backup.Recorded && !v.harmed && !v.holds(l.Signature[:]) {
				n.w.fail("backup: %v calls a lapse recorded that its backup lacks", n)
			}
		}
	}
}

func (v *vault) holds(text []byte) bool {
	has := func(name string) bool { return bytes.Contains(v.Objects[name], text) }
	return has("log/head") || slices.ContainsFunc(v.Names(), has)
}

// triesRestore samples ever more thinly. A restore costs as much as hundreds of blocks, and a client that must outwait a
// volume window keeps the rounds going for thousands.
func (w *world) triesRestore() bool { return w.oneIn(8 << (w.Reached[restoreTried] / 500)) }

const restoreTried = "backup: tried as a block was sent"

// checkRestorable checks that a signer which says that it is backed could be restored as far as its block of a round.
func (n *node) checkRestorable(round uint64) {
	w, disk := n.w, n.w.newDisk()
	if n.process == nil || n.unbacked() || n.vault.Err != nil {
		return
	}
	w.count(restoreTried)
	var r *replica.Replica
	_, err := n.readVault(disk)
	if err == nil {
		n.checkNoTwins(disk)
		r, err = n.inspect(disk)
	}
	if err != nil {
		w.fail("backup: %v can't be restored: %v", n, err)
	} else if report := r.Report(n.clock()); w.eraOf(disk).offset+max(report.Latest[n.member], report.Epoch) < round {
		w.fail("backup: %v sends a block of round %d, and its backup leads only to round %d", n, round, report.Latest[n.member])
	}
}

// checkNoTwins looks at a restored disk for a block that only the backup got, beside the one that was signed in its place.
func (n *node) checkNoTwins(disk *memstore.Disk) {
	own, isOwn := map[uint64][]byte{}, n.parser().BlocksOf(n.member)
	must(disk.Blocks.Read(0, func(round uint64, data []byte) bool {
		if !isOwn(data) {
			return true
		}
		if first := own[round]; first != nil && !bytes.Equal(first, data) {
			n.w.fail("backup: that of %v has two own blocks of round %d", n, round)
		}
		own[round] = data
		return true
	}))
}

// inspect opens a disk of the signer's in a replica that never runs.
func (n *node) inspect(disk *memstore.Disk) (*replica.Replica, error) {
	return replica.Open(n.clock(), replica.Config{
		Committee: n.seated, Identity: n.keys.Identity, Workers: 1, Limits: n.w.limits, Log: slog.New(slog.DiscardHandler),
	}, disk.Disk)
}

func (n *node) unbacked() bool {
	return slices.ContainsFunc(n.process.replica.Stalls(n.clock()), func(s replica.Stall) bool { return s.Cause == replica.Unbacked })
}

var vaultFaults = []fault{
	{"backups stall", (*world).stallVaults},
	{"backups fail", (*world).failVaults},
	{"a backup loses or corrupts objects", (*world).harmVault},
}

func (w *world) stallVaults() func() {
	return w.stall(w.victims(), w.oneIn(3))
}

// stall holds up the jobs of some backups. If that is only their saves, a signer that starts stays on its bridge.
func (w *world) stall(victims []*node, onlySaves bool) func() {
	count := func(n *node) *int {
		if onlySaves {
			return &n.vault.saveStalls
		}
		return &n.vault.stalls
	}
	for _, n := range victims {
		w.logf("the backup of %v stalls (only its saves: %v)", n, onlySaves)
		*count(n)++
	}
	return func() {
		for _, n := range victims {
			*count(n)--
			for _, run := range n.vault.stalled {
				w.after(w.upTo(w.net.hop), run)
			}
			n.vault.stalled = nil
		}
	}
}

func (w *world) failVaults() func() {
	victims := w.victims()
	for _, n := range victims {
		w.logf("the backup of %v fails", n)
		n.vault.failures, n.vault.Err = n.vault.failures+1, errVault
	}
	return func() {
		for _, n := range victims {
			if n.vault.failures--; n.vault.failures == 0 {
				n.vault.Err = nil
			}
		}
	}
}

// harmVault leaves a quorum's backups alone.
func (w *world) harmVault() func() {
	n := w.anyMember()
	v, names := n.vault, n.vault.Names()
	if len(names) == 0 || !v.harmed && len(w.harmedVaults()) >= w.size-w.quorum {
		return nil
	}
	w.logf("the backup of %v is harmed", n)
	n.noteLapse()
	switch v.harmed = true; w.rng.IntN(5) {
	case 0:
		v.Flip(pick(w, names...), w.rng.IntN(1<<20))
	case 1:
		delete(v.Objects, pick(w, names...))
	case 2: // the newest entries, which sort just before the head
		head := slices.Index(names, "log/head") + w.rng.IntN(2)
		for _, name := range names[max(head-1-w.rng.IntN(4), 0):max(head, 0)] {
			delete(v.Objects, name)
		}
	default:
		clear(v.Objects)
		maps.Copy(v.Objects, v.earlier)
	}
	return nil
}

func (w *world) harmedVaults() []*node {
	return w.nodesWhere(func(n *node) bool { return n.vault.harmed })
}

// loseEveryDisk wipes the whole group under load, while its backups are in trouble, and restores it. No check is
// relaxed: the group must have forgotten nothing. It reports whether the group came back. It must not before its operators
// have spoken, and must then, unless backups were harmed or lapses left fewer than a quorum of them.
func (w *world) loseEveryDisk() bool {
	w.awaitVaults()
	w.troubleVaults()
	w.logf("every disk is lost")
	w.count("fault: every disk lost")
	for _, n := range w.nodes {
		n.losePower()
		n.keptDown = true
	}
	for _, o := range w.outbreaks {
		w.end(o)
	}
	w.play(w.rounds(2))
	if w.oneIn(3) {
		w.harmVault()
	}
	behind := w.nodesWhere(func(n *node) bool { return !n.restoreVault() })
	behind = slices.DeleteFunc(behind, func(n *node) bool { return n.disk.Facts.Get(store.Copied) == nil || n.harmedUnseen() }) // or empty
	lapsed := w.nodesWhere(func(n *node) bool { return !n.vault.harmed && slices.Contains(behind, n) })
	for _, n := range w.nodes {
		n.keptDown, n.vault.lapse = false, 0
		n.restartSoon()
	}
	w.awaitOperators()
	if w.choosesProgress() { // their backups may be behind with no trace, so they don't dare
		return false
	}
	back := w.playUntil(haltLimit+w.rounds(100), func() bool {
		unready := w.nodesWhere(func(n *node) bool { return n.process == nil || !n.process.replica.Ready(n.clock()) })
		for _, n := range w.nodesWhere(func(n *node) bool { return n.vouchedIn != n.process }) {
			n.vouch() // rashly: only the signers' vetoes keep them from a wrong word
		}
		return len(unready) == 0
	})
	switch {
	case w.Err != nil:
	case back && len(lapsed) > w.size-w.quorum:
		w.fail("promise 3: the group came back from fewer than a quorum of current backups")
	case !back && len(w.harmedVaults()) == 0 && w.enoughUnlapsed():
		w.fail("promise 5: the group doesn't come back from its backups\n%s", w.describe())
	case back:
		w.count("backup: group came back")
		w.checkRestored(behind)
	}
	return back && w.Err == nil
}

// awaitOperators lets restored signers hear each other. None may go on by itself.
func (w *world) awaitOperators() {
	w.playUntil(haltLimit, func() bool { return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.process == nil }) })
	w.play(3*time.Second + w.rounds(100))
	for _, n := range w.nodesWhere(func(n *node) bool { return n.process != nil }) {
		if n.process.replica.Ready(n.clock()) {
			w.fail("promise 3: %v came back from the backups without its operators' word", n)
		} else if !w.choosesProgress() && len(w.harmedVaults()) == 0 {
			n.checkPoint()
		}
	}
}

// enoughUnlapsed counts any lapse that a restored disk knows. The group can't tell one that freed nobody from one whose
// records were lost.
func (w *world) enoughUnlapsed() bool {
	return len(w.nodesWhere(func(n *node) bool { return n.vault.claim >= n.vault.lapse })) >= w.quorum
}

// troubleVaults has bursts of load and faults, with lulls that are long enough for backups to lapse. It ends in a burst.
func (w *world) troubleVaults() {
	menu := slices.Concat(vaultFaults, faults[:9]) // those that leave the disks sound
	for range 2 + w.rng.IntN(5) {
		w.play(pick(w, 0, w.upTo(2500*time.Millisecond)))
		for _, n := range w.nodesWhere(func(n *node) bool { return !n.vault.harmed && w.oneIn(2) }) {
			n.noteLapse()
			n.vault.earlier = maps.Clone(n.vault.Objects)
		}
		w.stormy = true
		w.startClients()
		w.keepEndingEras()
		w.play(w.between(w.rounds(4), w.rounds(30)))
		if w.strike(pick(w, menu...)); w.oneIn(3) { // this one lasts
			f := pick(w, vaultFaults[:2]...)
			w.outbreaks = append(w.outbreaks, &outbreak{f.name, f.strike(w)})
		}
		w.play(w.between(w.rounds(1), w.rounds(30)))
		w.stormy = false
	}
}

// restoreVault gives the node a disk from its backup, or an empty one. It reports whether that has all the blocks which the signer sent.
func (n *node) restoreVault() (current bool) {
	w, disk := n.w, n.w.newDisk()
	contents, err := n.readVault(disk)
	if errors.Is(err, backup.ErrNone) && n.vault.newcomers && (n.vault.sent == 0 || n.vault.lapse > 0) {
		w.count("seats: disk lost before its first backup")
		n.vault.harmed = true
	}
	if err != nil {
		if w.count("backup: refused"); !n.vault.harmed {
			w.fail("backup: %v can't be restored: %v", n, err)
		}
		n.wipe()
		return false
	}
	n.vault.sentAtLoss = n.vault.sent
	n.vault.claim, _ = binary.Uvarint(disk.Facts.Get(store.Copied))
	replacedAt := n.replacedAt
	if n.replaceDisk(disk); contents.Round < n.vault.sent {
		w.count("backup: restored though behind")
		return false
	}
	n.replacedAt = replacedAt // it has no excuse for signing a round again
	return true
}

// readVault adds its era's offset to the backup's round.
func (n *node) readVault(into *memstore.Disk) (backup.Contents, error) {
	from := backup.Place{Store: n.vault.store(), Committee: n.seated, Member: n.member}
	contents, err := backup.Restore(context.Background(), from, into.Disk, func(disk store.Disk, legs []backup.Leg, last []byte) error {
		n.w.count("backup: restored across an era's end")
		if len(legs) > 1 {
			n.w.count("backup: restored across several")
		}
		return replica.Cross(from.Committee)(disk, legs, last)
	})
	contents.Round += n.w.eraOf(into).offset
	return contents, err
}

// noteLapse records the signer's last round if a backup that nobody has harmed lacks it. The signer has then gone on
// unbacked, which its peers must have recorded.
func (n *node) noteLapse() {
	v, outage := n.vault, n.vault.Err
	if v.harmed {
		return
	}
	v.Err = nil
	if contents, err := n.readVault(n.w.newDisk()); err == nil && contents.Round < v.sent {
		v.lacked = v.sent
	}
	v.Err = outage
}

// harmedUnseen reports whether the signer was restored from a harmed backup, and no peer's restored disk has a later
// block of it in the latest era. Nothing that is left was built on the lost blocks, and nobody can know of them, so it may pass for current.
// That does not excuse a lapse.
func (n *node) harmedUnseen() bool {
	if !n.vault.harmed {
		return false
	}
	contents, err := n.readVault(n.w.newDisk())
	if err != nil {
		return false
	} else if contents.Round < n.vault.lacked {
		n.w.count("backup: harmed, and lapsed too")
		return false
	}
	for _, peer := range n.w.nodesWhere(func(peer *node) bool { return peer != n && peer.holdsSeatIn(peer.diskCommittee()) }) {
		r, err := peer.inspect(peer.disk.Clone())
		if must(err); r.Treasury() != nil && n.w.eraOf(peer.disk).offset+r.Report(peer.clock()).Latest[n.member] > max(contents.Round, n.w.latestEra().start()) {
			return false
		}
	}
	n.w.count("backup: lost only blocks that no peer kept")
	return true
}

func (w *world) checkRestored(behind []*node) {
	for _, n := range behind {
		rotated := n.vault.newcomers && n.vault.sentAtLoss == 0             // since the restore, to an identity that has sent nothing
		if rotated || n.vault.harmed && n.vault.sentAtLoss < n.era.offset { // that era's first state has all that rested on them
			w.count("backup: lost only blocks of an era that has ended")
		} else if n.vouchedIn == n.process && n.vouchedOnCopy {
			w.fail("promise 3: the backup of %v passed for current, though it lacked blocks that the signer had sent", n)
		}
	}
	w.resumeAfterWords()
	for _, n := range w.nodes {
		w.read(n, slices.DeleteFunc(slices.Clone(w.clients.requests), func(r *withdrawal) bool { return r.status == request.Unknown })...)
	}
	w.awaitVaults()
}

// awaitVaults checks that every backup becomes current.
func (w *world) awaitVaults() {
	unbacked := func(n *node) bool {
		return n.process != nil && n.liar == nil && (n.unbacked() || !n.process.replica.Ready(n.clock()))
	}
	if !w.playUntil(haltLimit+w.rounds(100), func() bool { return !slices.ContainsFunc(w.nodes, unbacked) }) {
		w.fail("backup: %v stay unbacked\n%s", w.nodesWhere(unbacked), w.describe())
	}
}
