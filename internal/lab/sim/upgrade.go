package sim

import (
	"errors"
	"log/slog"
	"strings"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/past/cut"
	"quorate/internal/past/plan"
	"quorate/internal/server/peer"
)

// In the seeds from firstUpgraded up to firstRestored, an old release has run the group (past.go). Its operators
// upgrade during the first storm, and all the usual checks go on across the cut.
const firstUpgraded = 800_000_000_000

// factOld stands for the format of an old release's folder.
const factOld store.Fact = "old release"

func (w *world) upgrades() bool { return w.Seed >= firstUpgraded && w.Seed < firstRestored }

// upgrade is what the checks know of the cut.
type upgrade struct {
	past      *past
	parser    *group.Parser
	blocks    map[place]made       // of the old order
	era       *group.Era           // the one that has begun
	inherited map[*withdrawal]bool // the requests in its first state, once a signer has that
	unvouched bool                 // no operator says that the group was never restored
	// onWrite, if set, sees each change that a signer of the cut is about to make to its disk.
	onWrite func(c *cutter, op string)
}

// startUpgrades has the operators upgrade, each in its own time. While the storm lasts, the power may fail at any write.
func (w *world) startUpgrades() {
	spread, odds := w.rounds(pick(w, 1, 30, 300)), pick(w, 30, 200, 1_000_000)
	for _, n := range w.nodes {
		w.after(w.upTo(spread), func() {
			n.keptDown = n.keptDown && !w.stormy
			n.start()
		})
	}
	w.upgrade.onWrite = func(c *cutter, _ string) {
		if w.stormy && w.oneIn(odds) {
			w.count("cut: power lost " + c.stage)
			panic(powerCut{})
		}
	}
}

// cutter is one run of a signer that has yet to go through the cut. To clients and to the checks its node is down.
type cutter struct {
	*node
	signer *cut.Signer
	life   uint64
	stage  string
	wake   time.Duration
}

func (n *node) cutConfig(life uint64, draft bool) cut.Config {
	w, word := n.w, n.liftHalt
	if !w.upgrade.unvouched {
		word += " " + cut.NeverRestored
	}
	return cut.Config{Draft: draft, Word: word, Config: group.Config{
		Charter: w.group.Charter, Identity: n.keys.Identity, Incarnation: life, Limits: w.limits.Limits, Log: slog.New(slog.DiscardHandler),
	}}
}

// startCut starts a cutter if the disk calls for one, and reports whether it does.
func (n *node) startCut() bool {
	w := n.w
	era, err := group.DecodeEra(n.disk.Facts.Get(store.Era))
	if must(err); !w.upgrades() || !cut.Pending(w.group.Charter, era) || !n.holdsSeatIn(w.group.Committee.At(0)) {
		return false
	}
	c, disk := &cutter{node: n, life: 1 + uint64(w.rng.Uint32()>>1), stage: "in the old order"}, n.disk
	if n.disk.Facts.Get(factOld) == nil {
		n.draft = nil
	} else {
		if n.draft == nil || w.oneIn(4) { // as after the operator has gone back for a while
			n.draft = n.disk.Clone()
			must(n.draft.Facts.Put(store.Changes{factOld: nil}))
		}
		disk, c.stage = n.draft, "on a draft"
	}
	n.cutter = c
	c.watch(disk)
	c.handle(func(now time.Time) {
		if c.signer, err = cut.Open(now, n.cutConfig(c.life, n.draft != nil), disk.Disk); err != nil {
			c.stopped(err)
		}
	})
	return true
}

func (c *cutter) watch(disk *memstore.Disk) {
	if disk.Hook != nil { // a fault is at work there
		return
	}
	disk.Hook = func(op string) error {
		if !isRead(op) && c.w.upgrade.onWrite != nil {
			c.w.upgrade.onWrite(c, op)
		}
		return nil
	}
}

func isRead(op string) bool {
	return strings.HasSuffix(op, ".get") || strings.HasSuffix(op, ".scan") || strings.HasSuffix(op, ".read")
}

func (c *cutter) after(d time.Duration, event func(time.Time)) {
	c.w.after(d, func() { c.handle(event) })
}

// handle gives the signer an event, and a turn.
func (c *cutter) handle(event func(time.Time)) {
	defer c.survive()
	if c.cutter == c {
		event(c.clock())
	}
	if c.cutter == c {
		c.advance(c.clock())
	}
}

func (c *cutter) advance(now time.Time) {
	w, s := c.w, c.signer
	out, err := s.Advance(now)
	if err != nil {
		c.stopped(err)
		return
	}
	for _, m := range out.Send {
		c.send(m)
	}
	for _, sync := range out.Sync {
		c.after(c.syncTime(sync), func(now time.Time) { s.Synced(now, sync, sync.Run()) })
	}
	for _, task := range out.Serve {
		c.after(w.upTo(serveTime), func(now time.Time) {
			reply, err := task.Run()
			s.Served(now, task, reply, err)
		})
	}
	if at := w.now + out.Wake.Sub(now); !out.Wake.IsZero() && (c.wake <= w.now || at < c.wake) {
		c.wake = at
		w.after(at-w.now, func() {
			if c.wake == at {
				c.handle(func(time.Time) {})
			}
		})
	}
	if step := s.Step(); step != cut.Wait {
		c.take(step)
	}
}

// take does to the disk what the real signer does to its folder, and starts again.
func (c *cutter) take(step cut.Step) {
	err := c.signer.Close()
	if err == nil && c.draft != nil {
		c.disk, c.draft = c.draft, nil
	}
	if err == nil && step == cut.Begin {
		c.noteEra()
		c.stage = "while the era began"
		err = c.disk.Convert(store.EmptyLogs, c.signer.Begin)
	}
	if err != nil {
		c.stopped(err)
		return
	}
	c.kill()
	c.noteInherited()
	c.w.after(c.w.between(time.Millisecond, 300*time.Millisecond), c.start)
}

func (c *cutter) stopped(err error) {
	if !errors.Is(err, errDisk) {
		c.w.fail("cut: %v stopped for no good reason: %v", c.node, err)
	}
	c.losePower()
	c.restartSoon()
}

// noteEra checks that all signers begin the same era.
func (c *cutter) noteEra() {
	w := c.w
	era, _ := c.signer.NextEra()
	w.logf("%v begins era %d after epoch %d", c.node, era.Number, era.Base)
	known := w.parser
	if later, ok := w.eraNumbered(era.Number); ok {
		w.count("cut: joined a later era")
		known = later.parser
	}
	if w.upgrade.era == nil {
		w.upgrade.era, w.parser = &era, w.parser.In(era)
	} else if w.parser.In(era).Group.ID != known.Group.ID {
		w.fail("cut: %v begins another era than its peers", c.node)
	}
	if !c.signer.Endorsers().Has(c.member) {
		w.count("cut: latecomer")
	}
}

func (c *cutter) noteInherited() {
	w := c.w
	status, _, err := checkpoint.ReadStatus(c.disk.State)
	if must(err); w.upgrade.inherited != nil || status != checkpoint.Whole || c.disk.Facts.Get(store.Era) == nil {
		return
	}
	t, err := treasury.Open(c.disk.State, w.group.Committee)
	must(err)
	w.upgrade.inherited = map[*withdrawal]bool{}
	for _, r := range w.clients.requests {
		record, err := t.Lookup(r.requester, r.id)
		must(err)
		w.upgrade.inherited[r] = record.Status != request.Unknown
	}
}

// predatesCut reports whether a request that is being paid was admitted by an old plan, which bounded no fees.
func (w *world) predatesCut(v *version) bool {
	return w.upgrades() && (w.upgrade.inherited == nil || w.upgrade.inherited[v.withdrawal])
}

func (c *cutter) send(out group.Outgoing) {
	m, err := c.w.upgrade.parser.Decode(out.Data)
	must(err)
	if c.liar != nil {
		for _, m := range c.liar.duringCut(out.Peer, m) {
			c.post(out.Peer, group.Encode(m))
		}
		return
	}
	if b, ok := m.(*order.Block); ok && b.Content.(*cut.Content).Incarnation == c.life {
		c.madeBlock(b)
	}
	c.post(out.Peer, out.Data)
}

func (c *cutter) madeBlock(b *order.Block) {
	w, at := c.w, place{b.Round, b.Author}
	earlier, again := w.upgrade.blocks[at]
	switch {
	case c.draft != nil:
		w.fail("cut: %v signs a block that its old folder doesn't know of", c.node)
	case earlier.hash == b.Hash:
	case again && earlier.at > c.replacedAt:
		w.fail("cut: %v signed two blocks in round %d", c.node, b.Round)
	default:
		w.upgrade.blocks[at] = made{b.Hash, w.now}
	}
}

// post carries a message of the old order to a member, in whichever era that is.
func (c *cutter) post(member int, data []byte) {
	w := c.w
	w.digest(data)
	w.postToCutters(c.node, member, data)
	for _, to := range w.nodesWhere(func(n *node) bool { return n.member == member && n.process != nil }) {
		m, err := w.parser.Parse(data)
		if _, block := m.(*order.Block); block {
			w.fail("cut: a block of the old order passes in the new era")
		} else if err == nil {
			w.transmit(c.node, to, m, peer.Live, len(data))
		}
	}
}

func (w *world) postToCutters(from *node, member int, data []byte) {
	for _, to := range w.nodes {
		c, l := to.cutter, &w.net.links[from.index][to.index]
		if c == nil || to.member != member || l.cuts > 0 || w.rng.IntN(100) < w.net.lossy {
			continue
		}
		m, err := w.upgrade.parser.Parse(data)
		if _, block := m.(*order.Block); block && from.cutter == nil {
			w.fail("cut: a block of the new era passes in the old order")
		} else if err == nil && (w.net.script == nil || w.net.script(from, member, m) != nil) {
			l.busyUntil[peer.Live] = max(l.busyUntil[peer.Live], w.now+l.delay+l.extra+w.upTo(w.net.longest(l)-l.delay))
			c.after(l.busyUntil[peer.Live]-w.now, func(now time.Time) { c.signer.Receive(now, from.member, m) })
		}
	}
}

// duringCut returns what a liar sends a peer in place of m.
func (l *liar) duringCut(to int, m group.Message) []group.Message {
	favoured := l.favoured.Has(to)
	if !favoured && l.tells(selective) {
		return nil
	}
	switch m := m.(type) {
	case *order.Block:
		if m.Author == l.member && m.Format == order.BlockFormat && favoured && l.tells(twinBlocks) {
			return []group.Message{l.oldTwin(m)}
		}
	case group.PeerStatus:
		return []group.Message{l.standing(m)}
	case catchup.Reply:
		return []group.Message{l.damage(m)}
	case group.Endorsement:
		return l.endorse(to, m)
	}
	return []group.Message{m}
}

// oldTwin returns a block of an old release for the same place, so that the two camps may see the cut elsewhere.
func (l *liar) oldTwin(b *order.Block) *order.Block {
	w := l.w
	w.count("cut: twin in the old format")
	c := cut.Content{Payload: &plan.Payload{Speaks: plan.Version, Batches: w.clients.batches[:min(len(w.clients.batches), 1)]}}
	twin := &order.Block{Ref: b.Ref, Parents: b.Parents, Attested: b.Attested, Payload: c.Append(nil)}
	w.upgrade.parser.Group.Seal(twin, l.key())
	return twin
}
