package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

func TestARestoredGroupTakesNothingNewAndHarmsNoNewerDisk(t *testing.T) {
	t.Parallel()
	for seed := uint64(firstRestored); seed < firstRestored+40; seed++ {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Honest signers take no request before they have vetted the ledger, but they order a liar's block.
func TestARestoredGroupDoesNotConfirmALookalikeThatALiarOrders(t *testing.T) {
	t.Parallel()
	for _, restarted := range []int{0, 3, 6} {
		c := newCalm(t, 1, 1000)
		forgotten, resumeLedger := restoreBesideALiar(c)
		orderLookalike(c, forgotten)
		for _, n := range c.nodes[:restarted] {
			n.losePower()
			n.start()
		}
		resumeLedger()
		wantLookalikeOpen(c, forgotten, "restored from a backup, or its keys")
	}
}

// Signer 0 plans without the ledger, and is down while the other five pay. It is then needed, and all have restarted.
func TestASignerThatPlannedWithoutTheLedgerRejoinsASoundGroup(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.keepDown(6)
	c.payNew(1)
	resumeLedger := c.stopLedger()
	v := c.newRequest()
	v.amount = 1000
	c.keepDown(0, 1, 2, 3, 4, 5)
	c.bringUp(0, 1, 2, 3, 4, 5)
	c.play(2 * time.Second)
	c.keepDown(0)
	resumeLedger()
	if !c.payEverything() {
		t.Fatalf("five don't pay (%v):\n%s", c.Err, c.describe())
	}
	c.keepDown(1, 2, 3, 4, 5)
	c.bringUp(0, 1, 2, 3, 4)
	if _, paid := c.pay(); !paid || c.Err != nil {
		t.Errorf("nothing more is paid (%v):\n%s", c.Err, c.describe())
	}
}

const lookalikeLiar = 6

// restoreBesideALiar starts six signers from backups that lack a payment, while the ledger is down.
func restoreBesideALiar(c *calm) (forgotten *version, resumeLedger func()) {
	c.keepDown(lookalikeLiar)
	c.nodes[lookalikeLiar].liar = newQuietLiar(c.nodes[lookalikeLiar])
	c.payNew(1)
	backups := c.copyDisks()
	forgotten = c.payNew(1)[0]
	c.check.restored = true
	resumeLedger = c.stopLedger()
	for i, n := range c.nodes[:lookalikeLiar] {
		n.replaceDisk(backups[i])
		n.start()
	}
	return forgotten, resumeLedger
}

func orderLookalike(c *calm, forgotten *version) {
	c.play(2 * time.Second)
	round := c.report(0).Round + 1
	payload := &treasury.Payload{Batches: []*request.Batch{c.lookalike(forgotten)}}
	c.show(c.seal(lookalikeLiar, round, 1, c.refs(round-1, 0, 1, 2, 3, 4, 5), payload), 0, 1, 2, 3, 4, 5)
	c.readBalance(c.nodes[0])
	c.play(time.Second)
}

func wantLookalikeOpen(c *calm, forgotten *version, why string) {
	c.play(5 * time.Second)
	for i, n := range c.nodes[:lookalikeLiar] {
		record, err := n.process.replica.Treasury().Lookup(forgotten.requester, "lookalike")
		if r := c.report(i); err != nil || record.Status != request.Committed || r.Phase != "halted" || !strings.Contains(r.Detail, why) {
			c.t.Errorf("the lookalike is %v at %v, which is %s: %s (%v)", record.Status, n, r.Phase, r.Detail, err)
		}
	}
}

// The restored group never reaches the ledger, so it stores no halt. Signer 6 keeps its disk, with a twin by every member
// in each round, and is the first peer that signer 0 meets. The others go on without both.
func TestNewerDisksOrderNothingFromAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	for _, lead := range []int{2, 10, 40, 300, -20, -100, -340} {
		abandonAHistory(t, lead, false)
	}
	abandonAHistory(t, -100, true)
}

// The abandoned history has so many more epochs, or fewer, than the newer disks. Copies make none, and need no operator.
func abandonAHistory(t *testing.T, lead int, copies bool) {
	c := newCalm(t, 1, 1000)
	c.payNew(1)
	backups := c.copyDisks()
	c.payNew(1)
	c.outgrow(c.report(0).Epoch + uint64(max(-lead, 0)))
	newer, newest := c.copyDisks(), c.report(0).Epoch
	c.check.restored = true
	resumeLedger := c.stopLedger()
	for i, n := range c.nodes {
		n.replaceDisk(restoredFrom(backups[i], copies))
		n.start()
	}
	c.outgrow(uint64(int(newest) + lead))
	c.play(time.Second)
	for i, n := range c.nodes[:6] {
		n.replaceDisk(newer[i])
	}
	c.nodes[6].diverged = true // it may give way
	heal := c.cut(func(from, to int) bool { return (from%6 == 0) != (to%6 == 0) })
	c.bringUp(0, 1, 2, 3, 4, 5)
	resumeLedger()
	c.play(2 * time.Second)
	heal()
	v := c.newRequest()
	v.amount = 1000
	unpaid := func(n *node) bool { // the clients take no notes in a restored group
		if n.process == nil || !n.process.replica.Ready(n.clock()) {
			return true
		}
		record, _ := n.process.replica.Treasury().Lookup(v.requester, v.id)
		return record.Status != request.Confirmed
	}
	if !c.retryUntil(func() bool { c.chase(); return !slices.ContainsFunc(c.nodes[:6], unpaid) }) {
		t.Fatalf("after a lead of %d, the newer disks don't pay (%v):\n%s", lead, c.Err, c.describe())
	}
	if !copies {
		c.emptyIfStranded(6, v)
	}
	if !c.retryUntil(func() bool { c.chase(); return !slices.ContainsFunc(c.nodes, unpaid) }) || c.Err != nil {
		t.Errorf("after a lead of %d, not all seven are ready and have a new payment (%v):\n%s", lead, c.Err, c.describe())
	}
}

// restoredFrom returns a backup as a copy of its files, or as an image of its disk, which can't tell that it is one.
func restoredFrom(backup *memstore.Disk, copied bool) *memstore.Disk {
	if copied {
		return backup.Copy()
	}
	return backup
}

// wantNoDenial checks that a signer doesn't deny a paid request, and reports whether it answers.
func (c *calm) wantNoDenial(signer int, paid *version) (answered bool) {
	n := c.nodes[signer]
	n.call(func(p *process, now time.Time) {
		p.replica.Lookup(now, request.Refs(paid.requester, paid.id), func(records []request.Record, err error) {
			if answered = err == nil; answered && records[0].Status != request.Confirmed {
				c.t.Errorf("%v says that a paid request is %v", n, records[0].Status)
			}
		})
	})
	c.play(15 * time.Second)
	return answered
}

// emptyIfStranded has the operator of a signer on an abandoned history start it empty, if it can't answer.
func (c *calm) emptyIfStranded(signer int, paid *version) {
	n := c.nodes[signer]
	if c.wantNoDenial(signer, paid) {
		return
	}
	if r := c.report(signer); r.Ready {
		c.t.Errorf("%v answers nobody, and says that it is ready", n)
	}
	n.wipe()
	n.start()
}

// The restored group has forgotten no payment, so it passes the ledger's check. The newer disk may know of requests all the same.
func TestANewerDiskThatIsAheadKeepsItsDataAmongRestoredOnes(t *testing.T) {
	t.Parallel()
	for _, lead := range []uint64{30, 300} {
		c := newCalm(t, 1, 1000)
		c.payNew(1)
		backups := c.copyDisks()
		c.outgrow(c.report(0).Epoch + lead)
		newer := c.nodes[0].disk.Clone()
		c.check.restored = true
		for i, n := range c.nodes {
			n.replaceDisk(backups[i])
		}
		c.nodes[0].replaceDisk(newer)
		heal := c.cut(func(from, to int) bool { return (from == 0) != (to == 0) })
		c.bringUp(0, 1, 2, 3, 4, 5, 6)
		c.play(time.Second)
		heal()
		c.readBalance(c.nodes[1])
		if c.play(10 * time.Second); c.nodes[0].disk != newer || c.Err != nil {
			t.Errorf("with a lead of %d, it gave its disk up (%v)", lead, c.Err)
		}
	}
}

// No quorum has attested a disk's last epoch, as far as that disk knows. So another head there looks like its own mistake.
func TestANewerDiskKeepsItsDataWhenRestoredOnesRestAtItsLastEpoch(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.payNew(1)
	backups, newer := c.copyDisks(), map[uint64]*memstore.Disk{} // by their last epochs
	for range 6 {                                                // a read takes three epochs, and a restart some other number
		c.keepDown(0, 1, 2, 3, 4, 5, 6)
		c.bringUp(0, 1, 2, 3, 4, 5, 6)
		c.play(2 * time.Second)
		c.readBalance(c.nodes[1])
		c.play(time.Second)
		newer[c.report(0).Epoch] = c.nodes[0].disk.Clone()
	}
	c.check.restored = true
	for i, n := range c.nodes {
		n.replaceDisk(backups[i])
	}
	c.bringUp(1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
	for ; newer[c.report(1).Epoch] == nil; c.play(time.Second) {
		if c.readBalance(c.nodes[1]); c.now > 2*time.Minute {
			t.Fatal("the two histories never rest at one epoch")
		}
	}
	disk := newer[c.report(1).Epoch]
	c.nodes[0].replaceDisk(disk)
	c.bringUp(0)
	if c.play(10 * time.Second); c.nodes[0].disk != disk || c.Err != nil {
		t.Fatalf("it gave its disk up (%v)", c.Err)
	}
	if r := c.report(0); r.Phase != "halted" {
		t.Errorf("it is %s: %s", r.Phase, r.Detail)
	}
}

const catchingUp, stillRestored = 5, 6

// catchUpBesideARestoredSigner puts five newer disks back, and an empty one. That and the restored one don't reach the first few.
func catchUpBesideARestoredSigner(t *testing.T, unreached int, copies bool) (c *calm, heal func()) {
	c = newCalm(t, 1, 1000)
	c.payNew(1)
	backups := c.copyDisks()
	c.payNew(1)
	newer := c.copyDisks()
	c.check.restored = true
	resumeLedger := c.stopLedger()
	for i, n := range c.nodes {
		n.replaceDisk(restoredFrom(backups[i], copies))
		n.start()
	}
	c.outgrow(c.report(0).Epoch + 2000)
	c.play(time.Second)
	for i, n := range c.nodes[:6] {
		n.replaceDisk(newer[i])
	}
	c.nodes[catchingUp].wipe()
	c.nodes[stillRestored].diverged = true // it may give way
	heal = c.cut(func(from, to int) bool { return max(from, to) >= catchingUp && min(from, to) < unreached })
	c.bringUp(0, 1, 2, 3, 4, catchingUp)
	resumeLedger()
	c.play(5 * time.Second)
	return c, heal
}

// The signer with an empty disk is one of the two faults. But it should not be handed a history that the rest have abandoned.
func TestASignerThatCatchesUpDoesNotFollowARestoredOne(t *testing.T) {
	t.Parallel()
	wantNoFollower(t, true)
}

func TestASignerThatCatchesUpDoesNotFollowARolledBackImage(t *testing.T) {
	t.Parallel()
	wantNoFollower(t, false)
}

func wantNoFollower(t *testing.T, copies bool) {
	c, _ := catchUpBesideARestoredSigner(t, 5, copies)
	if own, group := c.report(catchingUp).Epoch, c.report(0).Epoch; own > group || c.Err != nil {
		t.Errorf("it has followed the restored signer to epoch %d, and the group is at %d (%v)", own, group, c.Err)
	}
}

func TestASignerThatFollowedARestoredOneServesNobodyAndComesBack(t *testing.T) {
	t.Parallel()
	for _, unreached := range []int{5, 2} {
		c, heal := catchUpBesideARestoredSigner(t, unreached, false)
		c.nodes[catchingUp].diverged = true // it may give way
		if r := c.report(catchingUp); r.Ready && r.Epoch > c.report(0).Epoch {
			t.Errorf("out of reach of %d, it is ready at epoch %d", unreached, r.Epoch)
		}
		heal()
		c.readBalance(c.nodes[0])
		c.wantNoDenial(catchingUp, c.clients.requests[1].versions[0])
		c.play(15 * time.Second)
		if r := c.report(catchingUp); !r.Ready || r.Epoch > c.report(0).Epoch || c.Err != nil {
			t.Errorf("once it reaches the other %d too, it is %s (%v):\n%s", unreached, r.Phase, c.Err, c.describe())
		}
	}
}

// Copies make no blocks that a liar could use.
func TestALiarWithARestoredSignersBlocksSplitsNoNewerDisks(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 0, 1000)
	if abandoned := c.abandonBesideALiar(5, true); len(abandoned) > 0 || c.Err != nil {
		t.Fatalf("the restored signers have made blocks in %d rounds (%v)", len(abandoned), c.Err)
	}
	c.payNew(1)
}

// The outcome depends on the links' delays, so it tries several.
func TestALiarWithARolledBackImagesBlocksSplitsNoNewerDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		if err := buildOnAbandonedBlocks(t, seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// buildOnAbandonedBlocks has a liar give each of its blocks two parents of an abandoned history, which is too few to make
// it foreign. It shows them to signer 0 alone.
func buildOnAbandonedBlocks(t *testing.T, seed uint64) error {
	const liar = 5
	c := newCalm(t, seed, 1000)
	abandoned := c.abandonBesideALiar(liar, false)
	for from := range liar {
		for to := range liar {
			c.net.links[from][to].delay = c.between(time.Millisecond, 12*time.Millisecond)
		}
	}
	for round := c.report(0).Round + 1; abandoned[round][stillRestored] != nil; round++ {
		for end := c.now + time.Second; len(c.refs(round, 0, 1, 2, 3, 4)) < 5; c.play(time.Millisecond) {
			if c.Err != nil || c.now > end {
				return c.Err
			}
			c.nodes[0].call(func(p *process, now time.Time) {
				p.replica.Read(now, func(*plan.View) error { return nil }, func(error) {})
			})
		}
		parents := append(c.refs(round, 0, 1, 2, 3, 4), abandoned[round][stillRestored].Ref)
		if b := abandoned[round][c.rng.IntN(liar)]; b != nil {
			parents[b.Author] = b.Ref
		}
		blocks := []*order.Block{c.seal(liar, round+1, 1, parents, &treasury.Payload{})}
		for earlier := round; abandoned[earlier] != nil; earlier-- {
			for _, author := range slices.Sorted(maps.Keys(abandoned[earlier])) {
				blocks = append(blocks, abandoned[earlier][author])
			}
		}
		c.nodes[0].call(func(p *process, now time.Time) {
			for _, b := range blocks {
				p.replica.Receive(now, liar, b)
			}
		})
	}
	c.play(time.Second)
	return c.Err
}

// abandonBesideALiar restores the others, puts the first five's newer disks back, and returns the blocks that were made between.
func (c *calm) abandonBesideALiar(liar int, copies bool) (abandoned map[uint64]map[int]*order.Block) {
	c.keepDown(liar)
	c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
	c.payNew(1)
	backups := c.copyDisks()
	c.payNew(1)
	newer, newest := c.copyDisks(), c.report(0).Epoch
	c.check.restored = true
	resumeLedger := c.stopLedger()
	clear(c.rounds)
	for i, n := range c.nodes {
		if n.replaceDisk(restoredFrom(backups[i], copies)); i != liar {
			n.start()
		}
	}
	c.outgrow(newest + 50)
	c.keepDown(0, 1, 2, 3, 4, stillRestored)
	abandoned, c.rounds = c.rounds, map[uint64]map[int]*order.Block{}
	for i, n := range c.nodes[:liar] {
		n.replaceDisk(newer[i])
	}
	c.bringUp(0, 1, 2, 3, 4)
	resumeLedger()
	c.play(time.Second)
	return abandoned
}

// The five fit the ledger, since the request that they have forgotten was never paid. If they went on, they would look to the
// newer disk like a sound group beside which it was restored itself.
func TestALoneNewerDiskKeepsItsRequestAmongRestoredOnesThatPassIt(t *testing.T) {
	t.Parallel()
	passALoneNewerDisk(t, true)
}

func TestALoneNewerDiskKeepsItsRequestAmongRolledBackImagesThatPassIt(t *testing.T) {
	t.Parallel()
	passALoneNewerDisk(t, false)
}

func passALoneNewerDisk(t *testing.T, copies bool) {
	c := newCalm(t, 1, 1000)
	c.payNew(1)
	backups := c.copyDisks()
	resumeLedger := c.stopLedger()
	v := c.newRequest()
	v.amount = 1000
	c.retryUntil(func() bool { c.chase(); return v.status == request.Committed })
	c.play(time.Second)
	newer, newest := c.nodes[0].disk.Clone(), c.report(0).Epoch
	c.check.restored = true
	c.keepDown(0)
	c.nodes[0].replaceDisk(newer)
	c.nodes[0].diverged = true // it may give way
	for i, n := range c.nodes[1:] {
		n.replaceDisk(restoredFrom(backups[i+1], copies))
		n.start()
	}
	resumeLedger()
	for end := c.now + time.Minute; c.now < end && c.report(1).Epoch < newest+30 && c.Err == nil; {
		c.readBalance(c.nodes[1])
		c.play(100 * time.Millisecond)
	}
	c.bringUp(0)
	c.play(10 * time.Second)
	status := func() request.Status {
		record, err := c.nodes[0].process.replica.Treasury().Lookup(v.requester, v.id)
		must(err)
		return record.Status
	}
	if status() == request.Unknown {
		c.keepDown(0, 1, 2, 3, 4, 5, 6)
		c.nodes[0].replaceDisk(newer)
		c.bringUp(0)
		c.play(100 * time.Millisecond)
		t.Errorf("signer 0 no longer has the request, and the disk that it set aside has it as %v (%v)", status(), c.Err)
	}
}

// Signer 6 is level and in the order. It is cut off while the others find out, and they then make no more rounds.
func TestASignerWhoseGroupHasHaltedDoesNotBlameTheQuorum(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.payNew(1)
	backups := c.copyDisks()
	c.payNew(1)
	c.check.restored = true
	resumeLedger := c.stopLedger()
	for i, n := range c.nodes {
		n.replaceDisk(backups[i])
		n.start()
	}
	c.play(2 * time.Second)
	heal := c.cut(func(from, to int) bool { return (from == 6) != (to == 6) })
	resumeLedger()
	c.play(2 * time.Second)
	for _, n := range c.nodes[:6] {
		n.kill()
		n.start()
	}
	heal()
	c.play(10 * time.Second)
	if r := c.report(6); r.Phase != "halted" || c.Err != nil {
		t.Errorf("it is %s: %s (%v)", r.Phase, r.Detail, c.Err)
	}
}

// A halted group gives nobody its state, so a signer without one would wait for ever.
func TestAnEmptySignerSaysThatItsGroupHasHalted(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.payNew(1)
	backups := c.copyDisks()
	c.payNew(1)
	c.check.restored = true
	for i, n := range c.nodes {
		n.replaceDisk(backups[i])
		n.start()
	}
	c.play(4 * time.Second)
	c.nodes[6].wipe()
	c.nodes[6].start()
	for range 3 { // for longer than a peer's word lasts
		c.play(5 * time.Second)
		if r := c.report(6); r.Phase != "halted" || c.Err != nil {
			t.Fatalf("it is %s: %s (%v)", r.Phase, r.Detail, c.Err)
		}
	}
}

// Old disks sign twins of the rounds that newer ones hold, and the ledger is read only once the order runs.
func TestAGroupRestoredFromDifferentMomentsHalts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		c := newCalm(t, seed, 1000)
		var backups []*memstore.Disk
		for _, n := range c.nodes {
			c.newRequest().amount = 1000
			c.chase()
			c.play(c.between(time.Millisecond, 10*time.Millisecond))
			backups = append(backups, n.disk.Clone())
		}
		c.payNew(1)
		c.payNew(1)
		c.check.restored = true
		for i, n := range c.nodes {
			n.replaceDisk(backups[i])
			c.after(c.between(time.Millisecond, 20*time.Millisecond)*time.Duration(i), n.start)
		}
		c.play(10 * time.Second)
		if !slices.ContainsFunc(c.nodes, func(n *node) bool { return c.report(n.index).Phase == "halted" }) || c.Err != nil {
			t.Errorf("in world %d, none has halted (%v):\n%s", seed, c.Err, c.describe())
		}
	}
}
