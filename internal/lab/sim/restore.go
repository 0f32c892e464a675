package sim

import (
	"slices"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
)

// haltLimit is how long signers get to notice that they, or the ledger, have gone back in time.
const haltLimit = 10 * time.Second

// restoreWholeGroup puts every signer back to one earlier moment, and sends all requests again. The
// group has forgotten payments that the ledger holds, so it must halt before it makes another. It is then salvaged.
func (w *world) restoreWholeGroup() {
	defer w.salvageGroup()
	w.stormy = true
	w.startClients()
	w.play(w.between(w.rounds(1), w.rounds(60)))
	var backups []*memstore.Disk
	for _, n := range w.nodes {
		backups = append(backups, n.disk.Clone())
	}
	bounds := map[*withdrawal]feeBound{}
	for _, r := range w.clients.requests {
		bounds[r] = r.bound
	}
	w.play(w.between(w.rounds(10), w.rounds(100)))
	// A request that the backups may lack is admitted anew, and its bound on fees then dates from that admission.
	for _, r := range w.clients.requests {
		r.bound = bounds[r]
	}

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
	for end := w.now + haltLimit; w.now < end && !halted(); w.play(500 * time.Millisecond) {
		w.submit(all, w.someNodes(1).All())
	}
	if halted() {
		w.count("ledger: restored group halted")
		return
	}
	// It may be lucky: nothing was paid since the backup, or it planned the very same again.
	if w.hasMany() { // it follows no deposit to an address that it has forgotten
		w.retryUntil(func() bool { return halted() || w.grow() })
		w.play(haltLimit) // rounds that nobody waits for are slow
	}
	w.playUntil(settleLimit, w.ledger.idle)
	w.play(time.Second)
	for _, n := range w.nodes {
		if t := n.process.replica.Treasury(); t.Position() != uint64(len(w.ledger.feed)) && !halted() {
			w.fail("progress: restored %v neither halts nor follows the ledger\n%s", n, w.describe())
		}
	}
}

// restoreLedger puts the ledger back to an earlier entry, from where it may go on differently. Every signer
// that has applied what the ledger now lacks must halt, also one that was down at the time.
func (w *world) restoreLedger() {
	w.stormy = true
	w.startClients()
	w.play(w.between(w.rounds(20), w.rounds(200)) + w.ledger.interval)

	w.logf("the ledger is restored")
	w.count("fault: ledger restored")
	w.stormy, w.check.restored = false, true
	w.ledger.rewind(1 + w.rng.IntN(len(w.ledger.feed)))
	w.after(w.between(time.Millisecond, time.Second), w.stopLedger())
	for range pick(w, 0, 1, 100) {
		w.ledger.deposits = w.mint(1, 1000, 1e6)
		w.ledger.mine()
	}
	if w.oneIn(2) {
		w.after(w.between(time.Millisecond, time.Second), w.takeDown((*node).losePower))
	}
	w.play(haltLimit)
	for _, n := range w.nodes {
		r, t := n.process.replica.Report(n.clock()), n.process.replica.Treasury()
		if w.ledger.pointAt(t.Position()) == (ledger.Point{Position: t.Position(), Hash: t.LedgerHash()}) || t.LedgerHash() == [32]byte{} {
			continue
		}
		w.count("ledger: signer halted on a restored ledger")
		if r.Phase != "halted" || r.Signing || r.Ready {
			w.fail("promise 4: %v goes on with a ledger that has lost what it applied\n%s", n, w.describe())
		}
	}
}

// rewind undoes all but the first entries of the feed.
func (c *chain) rewind(entries int) {
	lost := c.feed[entries:]
	c.feed, c.deposits = slices.Clip(c.feed[:entries]), nil
	for _, e := range lost {
		for _, id := range e.Spends {
			delete(c.confirmed, id)
		}
	}
	c.mempool = nil
	for _, t := range c.accepted {
		if !c.confirmed[t.ID()] {
			c.mempool = append(c.mempool, t)
		}
	}
	c.restart(true)
	for _, e := range lost {
		for _, d := range e.Deposits {
			for _, coin := range d.Coins {
				delete(c.unspent, coin.Outpoint)
			}
		}
	}
}
