package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/catchup"
	"quorate/internal/charter"
	"quorate/internal/charter/chartertest"
	"quorate/internal/checkpoint"
	"quorate/internal/request"
	"quorate/internal/store/memstore"
)

const (
	// settleLimit is how long the group gets to pay everything once the faults end. It has to cover
	// messages that a fault is still holding back, and several of the ledger's blocks.
	settleLimit = 30 * time.Second
	// quietFor is longer than any timer that could start rounds again.
	quietFor = 20 * time.Second
)

// crippled reports whether the group has lost its state beyond what it could safely recover. That takes
// more bad disks than it can do without, which only arises in a 3-of-5 group, and too few sound signers
// at the latest epoch to outnumber the liars that it must allow for.
func (w *world) crippled() bool {
	bad := w.nodesWhere(func(n *node) bool { return n.liar == nil && (n.unsound || n.diverged) })
	var latest uint64
	for _, n := range w.nodes {
		latest = max(latest, n.epoch())
	}
	vouchers := w.nodesWhere(func(n *node) bool { return !slices.Contains(bad, n) && n.epoch() == latest })
	return len(bad) > max(w.size-w.quorum, 1) && len(vouchers) <= w.liars
}

// settle checks promise 5: with a quorum of sound signers, every request completes. So the other
// signers may go on lying, or die now. It reports whether the group can go on.
func (w *world) settle() bool {
	for _, n := range w.nodes {
		n.misreads = false
	}
	spare := w.size - w.quorum - len(w.nodesWhere(func(n *node) bool { return n.faulty() && n.index < w.size }))
	if spare < 0 {
		w.reform()
	}
	for _, i := range w.rng.Perm(w.size) {
		if n := w.nodes[i]; spare > 0 && !n.faulty() && !w.oneIn(3) {
			w.count("fault: signer stays down")
			n.losePower()
			n.keptDown, spare = true, spare-1
		}
	}
	w.logf("the faults are over")
	w.makeRequests(1)
	start := w.now
	if !w.payEverything() {
		if w.crippled() {
			w.count("fault: too many bad disks to expect progress")
			return false
		}
		w.fail("promise 5: requests are still open %v after the faults\n%s", settleLimit, w.describe())
	}
	w.Settled = w.now - start
	return true
}

// payEverything chases the requests until all are final.
func (w *world) payEverything() bool {
	next := w.now
	return w.playUntil(settleLimit, func() bool {
		if w.now < next {
			return false
		}
		if next = w.now + max(w.rounds(10), 100*time.Millisecond); w.rules().Paused {
			w.changeRules(charter.Resume)
		}
		return w.chase()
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
	quiet := w.playUntil(settleLimit+2*quietFor, func() bool {
		if len(w.check.blocks) != blocks {
			blocks, since = len(w.check.blocks), w.now
		}
		return w.now-since >= quietFor
	})
	if !quiet {
		w.fail("progress: the group never falls silent\n%s", w.describe())
	}
}

// audit compares every honest signer's final state with the ledger, and with the others' states.
func (w *world) audit() {
	var balance bitcoin.Amount
	for _, amount := range w.ledger.unspent {
		balance += amount
	}
	w.Reached["plan: rules changed"] += int(w.rules().Version)
	paused, states := w.rules().Paused, map[uint64][]byte{}
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil }) {
		if w.Err != nil {
			return
		}
		if n.process == nil || !n.process.replica.Report(n.clock()).Signing {
			w.fail("progress: %v is not signing\n%s", n, w.describe())
			return
		}
		r := n.process.replica
		summary := r.Treasury().Summary()
		if summary.Balance != balance && !paused {
			w.fail("audit: %v counts %d satoshis, and the ledger %d\n%s", n, summary.Balance, balance, w.describe())
		}
		for _, asked := range w.clients.requests {
			record, err := r.Treasury().Lookup(chartertest.RequesterName, asked.id)
			must(err)
			if record.Status != asked.status || asked.paid != (record.Status == request.Confirmed) {
				w.fail("audit: %v ends with %s %v; it was %v, and paid: %v", n, asked.id, record.Status, asked.status, asked.paid)
			}
		}
		n.shutDown()
		epoch, state := replicated(n.disk)
		if other, ok := states[epoch]; ok && !n.diverged && !slices.Equal(state, other) {
			w.fail("audit: %v stores another state than its peers at epoch %d", n, epoch)
		} else if !n.diverged {
			states[epoch] = state
		}
	}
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
	must(disk.State.Scan([]byte(checkpoint.FirstKey), nil, func(key, value []byte) bool {
		state = append(append(state, key...), value...)
		return true
	}))
	return proof.Epoch, state
}

// restoreWholeGroup puts every signer back to one earlier moment, and sends all requests again. The
// group has forgotten payments that the ledger holds, so it must halt before it makes another.
func (w *world) restoreWholeGroup() {
	w.stormy = true
	w.startClients()
	w.play(w.between(w.rounds(1), w.rounds(60)))
	var backups []*memstore.Disk
	for _, n := range w.nodes {
		backups = append(backups, n.disk.Clone())
	}
	w.play(w.between(w.rounds(10), w.rounds(100)))

	w.logf("the whole group is restored")
	w.count("fault: whole group restored")
	w.stormy, w.check.restored = false, true
	for i, n := range w.nodes {
		n.replaceDisk(backups[i])
		n.restartSoon()
	}
	w.after(w.between(time.Millisecond, 4*time.Second), w.stopLedger())
	var all []*version
	for _, r := range slices.Backward(w.clients.requests) {
		all = append(all, r.versions[0])
	}
	halted := func() bool {
		return len(w.nodesWhere(func(n *node) bool { return n.process != nil && n.process.phase == "halted" })) > w.size-w.quorum
	}
	for end := w.now + 10*time.Second; w.now < end && !halted(); w.play(500 * time.Millisecond) {
		w.submit(all, w.someNodes(1).All())
	}
	if halted() {
		w.count("ledger: restored group halted")
		return
	}
	// It may be lucky: nothing was paid since the backup, or it planned the very same again.
	w.playUntil(settleLimit, w.ledger.idle)
	w.play(time.Second)
	for _, n := range w.nodes {
		if t := n.process.replica.Treasury(); t.Position() != uint64(len(w.ledger.feed)) && !halted() {
			w.fail("progress: restored %v neither halts nor follows the ledger\n%s", n, w.describe())
		}
	}
}

// describe says where everything stands, for a failure's message.
func (w *world) describe() string {
	var b strings.Builder
	for _, n := range w.nodes {
		if n.process == nil {
			fmt.Fprintf(&b, "  %v: down\n", n)
			continue
		}
		r := n.process.replica.Report(n.clock())
		fmt.Fprintf(&b, "  %v: %s (%s), epoch %d, round %d, holds %v, witness %v, signing %v, %d unsigned", n, r.Phase, r.Detail,
			r.Epoch, r.Round, r.Latest, r.Witness, r.Signing, r.Unsigned)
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
	return b.String()
}
