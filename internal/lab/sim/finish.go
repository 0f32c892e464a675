package sim

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
)

const (
	// settleLimit is how long the group gets to pay everything once the faults end. It has to cover
	// messages that a fault is still holding back, and several of the ledger's blocks.
	settleLimit = 30 * time.Second
	// quietFor is longer than any timer that could start rounds again, but for the reading of clocks in an open wait.
	quietFor = 20 * time.Second
)

// leaveAQuorum ends the faults as harshly as promise 5 allows: it leaves a quorum of honest signers, of which
// at most one has a lost or old disk. The others may go on lying, or die now, the furthest ahead first. But
// one stays if the quorum could get a lost block from nobody else.
func (w *world) leaveAQuorum() {
	if w.oneIn(3) || w.longAbsence() {
		w.spoil(w.anyMember(), pick(w, (*node).wipe, (*node).restoreBackup))
	}
	var sound, unsure []*node
	spare, unsound := w.size-w.quorum, false
	for _, i := range w.rng.Perm(w.size) {
		n := w.nodes[i]
		n.misreads, n.keptDown = false, false
		n.start()
		switch {
		case n.liar == nil && !n.signsPayments():
			unsure, spare = append(unsure, n), spare-1
		case n.liar != nil || n.diverged || n.unsound && unsound:
			spare--
		case n.unsound:
			unsound = true
		default:
			sound = append(sound, n)
		}
	}
	if spare < 0 {
		w.reform()
	}
	for _, n := range unsure { // if its change never came, it would be a signer to spare
		if spare >= 0 && (!w.oneIn(3) || w.longAbsence()) && !n.keepsALastCopy() {
			w.count("fault: signer whose seat or keys may change stays down")
			n.losePower()
			n.keptDown = true
		}
	}
	if w.oneIn(2) || w.longAbsence() {
		slices.SortStableFunc(sound, func(a, b *node) int { return cmp.Compare(b.epoch(), a.epoch()) })
	}
	for _, n := range sound {
		if spare > 0 && (!w.oneIn(3) || w.longAbsence()) && !n.keepsALastCopy() {
			w.count("fault: signer stays down")
			n.losePower()
			n.keptDown, spare = true, spare-1
		}
	}
}

// settle checks promise 5 after a storm: every request completes.
func (w *world) settle() {
	w.leaveAQuorum()
	w.logf("the faults are over")
	w.makeRequests(1)
	w.watchProgress()
	start := w.now
	paid := w.payEverything()
	for !paid && w.outwaitVolume() {
		start, paid = w.now, w.payEverything()
	}
	if !paid && w.toldToOutwaitWindow() {
		w.count("client: waited for the window, as told")
		w.play(cmp.Or(w.rules().Policy, &w.group.Charter.Policy).VolumeWindow) // a vote may have brought the limit
		start, paid = w.now, w.payEverything()
	}
	if !paid {
		w.fail("promise 5: requests are still open %v after the faults\n%s", settleLimit, w.describe())
	}
	w.Settled = max(w.Settled, w.now-start)
	w.playUntil(settleLimit, func() bool { return w.vigil == nil })
}

// toldToOutwaitWindow reports whether every open request is unrecorded, and was last answered with short_of_volume. Clocks
// are a reason for that only after a reboot, or if one was set.
func (w *world) toldToOutwaitWindow() bool {
	return w.open() > 0 && !slices.ContainsFunc(w.clients.requests, func(r *withdrawal) bool {
		told := strings.Contains(r.leftOpen, volumeTaken) || w.mayTie() && strings.Contains(r.leftOpen, clocksTied)
		return !r.status.Final() && (r.status != request.Unknown || !told)
	})
}

// idle leaves the group alone for long enough that its time, fee rates and links are stale. Then any
// liars that have behaved so far wake up.
func (w *world) idle() {
	w.logf("the group is left idle")
	w.count("fault: idle spell")
	w.play(w.between(2*time.Second, 3*time.Minute))
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar != nil }) {
		n.liar.asleep = false
	}
}

// payEverything chases the requests until all are final.
func (w *world) payEverything() bool {
	return w.retryUntil(func() bool {
		w.reopen()
		w.cancelShortOfVolume()
		grown := w.grow()
		return w.chase() && grown
	})
}

// retryUntil calls try as often as a client would, and reports whether it succeeded within the limit.
func (w *world) retryUntil(try func() bool) bool {
	next := w.now
	return w.playUntil(settleLimit, func() bool {
		if w.now < next {
			return false
		}
		next = w.now + max(w.rounds(10), 100*time.Millisecond)
		return try()
	})
}

// fallSilent brings everyone back, and checks that all become ready and that the rounds then stop.
func (w *world) fallSilent() {
	w.logf("everyone is back, and nobody lies")
	w.reform()
	for _, n := range w.nodes[:w.size] {
		n.keptDown = false
		n.start()
	}
	blocks, since := 0, w.now
	quiet := func() bool {
		if len(w.check.blocks) != blocks {
			blocks, since = len(w.check.blocks), w.now
		}
		return w.now-since >= quietFor
	}
	for moved := w.movedCoins(); !w.playUntil(settleLimit+2*quietFor, quiet); moved = w.movedCoins() {
		if w.movedCoins() <= moved { // under a volume limit, moves go on with each window until the old coins run out
			w.fail("progress: the group never falls silent\n%s", w.describe())
			return
		}
	}
}

// audit compares every honest signer's final state with the ledger, and with the others' states.
func (w *world) audit() {
	if w.aged() {
		w.checkArchives()
	}
	balance := w.ledger.balanceOf(0)
	w.Reached["plan: rules changed"] += int(w.rules().Version)
	w.checkVolume()
	w.checkRefusals()
	w.checkBalances()
	paused, stored, final := w.rules().Paused, map[uint64][]byte{}, map[uint64][]byte{}
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil }) {
		if w.Err != nil {
			return
		}
		if n.process == nil || !n.process.replica.Report(n.clock()).Signing {
			w.fail("progress: %v is not signing\n%s", n, w.describe())
			return
		}
		for ids := range n.process.awaiting {
			if !slices.ContainsFunc(*ids, w.heldForEver) {
				w.fail("progress: %v leaves a client waiting for a request that is final", n)
			}
		}
		p, r := n.process, n.process.replica
		summary := r.Treasury().Summary()
		if summary.Balance != balance && !paused {
			w.fail("audit: %v counts %d satoshis, and the ledger %d\n%s", n, summary.Balance, balance, w.describe())
		}
		w.auditTreasuries(p)
		w.auditWallets(p)
		w.auditPlaces(p)
		w.auditEvents(n, r.Treasury())
		w.auditStatements(n, r.Treasury())
		w.auditMoves(p)
		for _, asked := range w.clients.requests {
			record, err := r.Treasury().Lookup(asked.requester, asked.id)
			if isAbsent(err) {
				continue // see auditRecalled
			}
			must(err)
			w.auditRecord(n, asked, record)
		}
		n.shutDown()
		epoch, state := replicated(n.disk)
		p.checkPruned(epoch)
		if !n.diverged {
			w.compare(n, stored, epoch, state)
			w.compare(n, final, summary.Epoch, p.finalState())
		}
	}
}

func (w *world) auditRecord(n *node, asked *withdrawal, record request.Record) {
	if record.Status != asked.status || asked.paid != (record.Status == request.Confirmed) {
		w.fail("audit: %v ends with %s %v; it was %v, and paid: %v", n, asked.id, record.Status, asked.status, asked.paid)
	}
}

func (w *world) compare(n *node, states map[uint64][]byte, epoch uint64, state []byte) {
	if other, ok := states[epoch]; ok && !slices.Equal(state, other) {
		w.fail("audit: %v holds another state than its peers at epoch %d", n, epoch)
	}
	states[epoch] = state
}

// finalState returns the state of a signer that has stopped, with all that it planned since its last checkpoint.
func (p *process) finalState() []byte {
	must(p.replica.Treasury().Flush(nil))
	states := reflect.ValueOf(p.replica)
	for _, field := range []string{"member", "state", "storage", "states"} {
		states = states.Elem().FieldByName(field)
	}
	return dump((*checkpoint.Store)(states.UnsafePointer()), p.replica.Treasury().Settled())
}

func dump(from store.Reader, settled checkpoint.Settled) (state []byte) {
	must(from.Scan([]byte(checkpoint.FirstKey), nil, func(key, value []byte) bool {
		if id, _ := checkpoint.SegmentID(key); !settled.Covers(id) {
			state = append(append(state, key...), value...)
		}
		return true
	}))
	return state
}

// replicated returns the checkpoint that a disk holds.
func replicated(disk *memstore.Disk) (epoch uint64, state []byte) {
	_, stored, err := checkpoint.ReadStatus(disk.State)
	must(err)
	if len(stored) == 0 {
		return 0, nil // it is in no chain
	}
	proof, err := catchup.DecodeStateProof(stored)
	must(err)
	settled, err := checkpoint.ReadSettled(disk.State)
	must(err)
	return proof.Epoch, dump(disk.State, settled)
}

// describe says where everything stands, for a failure's message.
func (w *world) describe() string {
	var b strings.Builder
	for _, n := range w.nodes {
		if c := n.cutter; c != nil {
			fmt.Fprintf(&b, "  %v: %+v\n", n, c.signer.Report(order.Everyone(w.size)))
			continue
		}
		if n.process == nil {
			fmt.Fprintf(&b, "  %v: down\n", n)
			continue
		}
		r := n.process.replica.Report(n.clock())
		fmt.Fprintf(&b, "  %v: %s (%s), epoch %d, round %d, holds %v, witness %v, signing %v, %d unsigned", n, r.Phase, r.Detail,
			r.Epoch, r.Round, r.Latest, r.Intact, r.Signing, r.Unsigned)
		if t := n.process.replica.Treasury(); t != nil {
			s := t.Summary()
			fmt.Fprintf(&b, ", position %d, %d waiting, %d in flight, busy %v", s.Position, s.Waiting, s.InFlight, t.Busy())
		}
		b.WriteByte('\n')
	}
	open := slices.DeleteFunc(slices.Clone(w.clients.requests), func(r *withdrawal) bool { return r.status.Final() })
	fmt.Fprintf(&b, "  the ledger is at position %d; %d requests are open", len(w.ledger.feed), len(open))
	for _, r := range open[:min(len(open), 3)] {
		fmt.Fprintf(&b, ", %s %v", r.id, r.status)
	}
	if w.limits.FeedEntries == smallFeed {
		b.WriteString("\n  signers keep only 2 of the ledger's entries, unless a long wait has widened their feeds")
	}
	reasons := map[string]int{}
	for _, r := range open {
		if r.status == request.Unknown && r.leftOpen != "" {
			reasons[r.leftOpen]++
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(reasons)) {
		fmt.Fprintf(&b, "\n  %d were last told: %s", reasons[reason], reason)
	}
	return b.String()
}
