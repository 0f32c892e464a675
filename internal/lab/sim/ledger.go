package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/cosign"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

// minRelayed is the smallest transaction that Bitcoin's nodes pass on.
const minRelayed = 65

var errLedger = errors.New("the simulated ledger is out of reach")

// sign stands in for ECDSA.
func sign(member int, t *bitcoin.Template) cosign.Signatures {
	id, signatures := t.ID(), make(cosign.Signatures, len(t.Inputs))
	for i := range signatures {
		binary.LittleEndian.PutUint32(signatures[i][copy(signatures[i][:], id[:]):], uint32(i<<8|member))
	}
	return signatures
}

// verify sorts the members who signed an item by whether they signed it properly.
func verify(item cosign.Item) (good, bad order.Set) {
	for member, signatures := range item.Signatures {
		if slices.Equal(signatures, sign(member, item.Template)) {
			good = good.With(member)
		} else if signatures != nil {
			bad = bad.With(member)
		}
	}
	return good, bad
}

// chain models the ledger for one group. It shares no logic with the ledger that the product ships.
type chain struct {
	keptBack int // of the newest transactions in the mempool, while there are older ones

	watch
	miners
	w         *world
	unspent   map[bitcoin.Outpoint]bitcoin.Amount // as of the mempool
	mempool   []*bitcoin.Template
	accepted  []*bitcoin.Template   // ever
	held      map[bitcoin.TxID]bool // in the mempool or confirmed
	seen      map[bitcoin.TxID]bool // accepted at some time
	confirmed map[bitcoin.TxID]bool
	deposits  []bitcoin.Coin // not yet confirmed
	feed      []ledger.Entry
	streams   []*stream
	feeRate   bitcoin.Amount
	peakRate  bitcoin.Amount
	floors    map[int]bitcoin.Amount         // of the members whose nodes have no estimate
	deposited [mostTreasuries]bitcoin.Amount // in the feed

	terms   ledger.Terms
	lagging map[int]int // the members whose own nodes stand still, and how many entries those have

	interval   time.Duration // between its blocks
	mining     bool
	outages    int
	restarts   int
	slowness   time.Duration
	flaky      bool          // calls or their replies are lost
	promptFrom time.Duration // when the last slow call has ended
}

type stream struct {
	*process
	busyUntil time.Duration
	ended     bool // by the signer
}

func newChain(w *world, opening []bitcoin.Coin) *chain {
	c := &chain{
		w: w, unspent: map[bitcoin.Outpoint]bitcoin.Amount{}, feeRate: 2, interval: w.between(time.Millisecond, time.Second),
		held: map[bitcoin.TxID]bool{}, seen: map[bitcoin.TxID]bool{}, confirmed: map[bitcoin.TxID]bool{},
	}
	c.vouched, c.watched, c.places = map[int]int{}, map[string]bitcoin.Place{}, map[bitcoin.Outpoint]bitcoin.Place{}
	c.deposits, c.prepared = opening, map[string]order.Set{}
	c.mine()
	return c
}

// drawCoins makes a pool that is rich, poor, a few large coins, or so fine that it needs consolidating.
func (w *world) drawCoins() []bitcoin.Coin {
	if w.oneIn(40) {
		return w.mint(ledger.MaxEntryEvents, 3000, 6000)
	}
	switch w.rng.IntN(4) {
	case 0:
		return w.mint(1+w.rng.IntN(3), 1e7, 1e9)
	case 1:
		return w.mint(30, 300, 200_000)
	}
	return w.mint(100, 10_000, 1e7)
}

func (w *world) mint(n int, low, high time.Duration) []bitcoin.Coin {
	var id bitcoin.TxID
	binary.LittleEndian.PutUint64(id[:], w.rng.Uint64())
	coins := make([]bitcoin.Coin, n)
	for i := range coins {
		coins[i] = bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: uint32(i)}, Amount: bitcoin.Amount(w.between(low, high))}
	}
	return coins
}

func (c *chain) delay() time.Duration { return c.w.upTo(c.w.net.hop + c.slowness) }

// advise sets the fee rate, which the streams hear of at once.
func (c *chain) advise(rate bitcoin.Amount) {
	c.feeRate, c.peakRate = rate, max(c.peakRate, rate)
	c.publish(ledger.Update{})
}

// forgetEstimates leaves the nodes of the first members with only a floor. The streams hear of it with the next advice.
func (c *chain) forgetEstimates(members int, floor bitcoin.Amount) {
	c.floors, c.peakRate = map[int]bitcoin.Amount{}, max(c.peakRate, floor)
	for member := range members {
		c.floors[member] = floor
	}
}

// highestRate returns the highest that the ledger or a policy has called for.
func (c *chain) highestRate() bitcoin.Amount { return max(c.peakRate, c.feeRate, highestMinRate) }

// prompt reports whether calls succeed without delay.
func (c *chain) prompt() bool {
	return c.outages == 0 && c.slowness == 0 && !c.flaky && c.w.now >= c.promptFrom && c.price < spikeRate
}

// submit carries a job to the ledger, and its results back.
func (c *chain) submit(p *process, job *cosign.Job) {
	w, restarts := c.w, c.restarts
	answer := func(results []ledger.Result) {
		p.after(c.delay(), func(now time.Time) { p.replica.Submitted(now, job, results) })
	}
	delay := c.delay()
	if p.liar != nil && p.liar.tells(hoards) {
		delay += w.between(time.Second, time.Minute)
	}
	w.after(delay, func() {
		if c.outages > 0 || c.restarts != restarts || c.flaky && w.oneIn(3) {
			answer(nil)
			return
		}
		results := make([]ledger.Result, len(job.Items))
		for i, item := range job.Items {
			results[i].Verdict = c.offer(p, item)
		}
		if c.flaky && w.oneIn(2) {
			w.count("ledger: reply lost")
			results = nil
		}
		answer(results)
	})
}

func (c *chain) accept(item cosign.Item) ledger.Verdict {
	t, id := item.Template, item.Template.ID()
	if c.held[id] {
		return ledger.Accepted
	}
	for _, in := range t.Inputs {
		if _, ok := c.unspent[in.Outpoint]; !ok {
			c.w.count("ledger: input missing")
			return ledger.MissingInput
		}
	}
	if good, bad := verify(item); bad != 0 || good.Len() != c.w.threshold {
		return ledger.BadSignature
	}
	if !c.relays(t) {
		return ledger.Rejected
	}
	fee := bitcoin.Amount(0)
	for _, in := range t.Inputs {
		if c.unspent[in.Outpoint] != in.Amount {
			c.w.fail("ledger: %v spends %v twice, or at the wrong amount", id, in.Outpoint)
		}
		if at := c.places[in.Outpoint]; at != (bitcoin.Place{Treasury: t.Treasury, Index: in.Address}) {
			c.w.fail("ledger: %v spends %v from address %d of treasury %d, but it lies at %+v", id, in.Outpoint, in.Address, t.Treasury, at)
		}
		delete(c.unspent, in.Outpoint)
		fee += in.Amount
	}
	for _, out := range t.Outputs {
		if fee -= out.Amount; out.Amount < bitcoin.Dust(out.Script) {
			c.w.fail("ledger: %v has an output of %d, which is dust", id, out.Amount)
		}
	}
	if size := c.w.group.Charter.Wallet().VSize(len(t.Inputs), t.Outputs); size > bitcoin.MaxVSize || fee < bitcoin.Amount(size) {
		c.w.fail("ledger: %v has %d vbytes and a fee of %d", id, size, fee)
	}
	if size := len(t.AppendUnsigned(nil)); size < minRelayed {
		c.w.fail("ledger: %v has %d bytes without its witness, so no node relays it", id, size)
	}
	if !c.checkChild(t) {
		c.w.checkFee(t)
	}
	for _, change := range c.change(t) {
		if change.Wallet() > c.wallets {
			c.w.fail("ledger: %v pays change to wallet %d, which is not watched yet", id, change.Wallet())
		}
		c.unspent[change.Outpoint], c.places[change.Outpoint] = change.Amount, bitcoin.Place{Treasury: t.Treasury, Index: change.Address}
	}
	c.mempool, c.held[id], c.seen[id] = append(c.mempool, t), true, true
	c.accepted = append(c.accepted, t)
	c.w.accepted(t)
	c.checkPaysOpen(t)
	c.publish(ledger.Update{Mempool: []bitcoin.TxID{id}})
	c.mineSoon()
	return ledger.Accepted
}

func (c *chain) change(t *bitcoin.Template) (coins []bitcoin.Coin) {
	id := t.ID()
	for i, out := range t.Outputs {
		if wallet := c.homeOf(t, out); wallet >= 0 {
			coins = append(coins, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: uint32(i)}, Address: bitcoin.Place{}.In(wallet).Index, Amount: out.Amount})
		}
	}
	return coins
}

func (c *chain) deposit(coins []bitcoin.Coin) {
	if wallet := c.w.anyWallet(); wallet > 0 {
		c.depositAt(bitcoin.Place{}.In(wallet), coins)
		return
	}
	c.deposits = append(c.deposits, coins...)
	c.mineSoon()
}

func (c *chain) idle() bool { return len(c.mempool)+len(c.deposits)+len(c.due) == 0 }

func (c *chain) mineSoon() {
	if !c.mining && !c.idle() {
		c.mining = true
		c.w.after(c.interval, func() {
			if c.mining = false; c.outages == 0 && !c.idle() {
				c.mine()
			}
			c.mineSoon()
		})
	}
}

// mine confirms what is waiting, as far as one entry holds it.
func (c *chain) mine() {
	if c.onBitcoin() {
		c.mineBlock(c.promote(c.price))
	} else {
		c.confirm(min(len(c.mempool), max(len(c.mempool)-c.keptBack, 1), ledger.MaxEntryEvents))
	}
}

// confirm makes an entry of the first so many transactions, and as many deposits as fit.
func (c *chain) confirm(spends int) {
	deposits := min(len(c.deposits), ledger.MaxEntryEvents-spends)
	var ids []bitcoin.TxID
	for _, t := range c.mempool[:spends] {
		ids, c.confirmed[t.ID()] = append(ids, t.ID()), true
		c.receiveFrom(t)
	}
	for _, coin := range c.deposits[:deposits] {
		c.unspent[coin.Outpoint], c.deposited[0] = coin.Amount, c.deposited[0]+coin.Amount
	}
	placed := c.due[:min(len(c.due), ledger.MaxEntryEvents-spends-deposits)]
	for _, d := range placed {
		coin := d.Coins[0]
		c.unspent[coin.Outpoint], c.deposited[d.Treasury] = coin.Amount, c.deposited[d.Treasury]+coin.Amount
		c.places[coin.Outpoint] = bitcoin.Place{Treasury: d.Treasury, Index: d.Index}
	}
	c.due = c.due[len(placed):]
	e := c.entryAfter(c.pointAt(uint64(len(c.feed))), ids, c.deposits[:deposits:deposits], placed...)
	c.feed, c.mempool, c.deposits = append(c.feed, e), c.mempool[spends:], c.deposits[deposits:]
	c.publish(ledger.Update{Entries: []ledger.Entry{e}})
}

func (c *chain) script() []byte { return c.w.group.Charter.Wallet().Script() }

// entryAfter makes an entry. Most blocks have nothing of the group's, so heights run ahead of positions.
func (c *chain) entryAfter(at ledger.Point, spends []bitcoin.TxID, deposits []bitcoin.Coin, placed ...ledger.Deposit) ledger.Entry {
	linked := protocol.Entry{Position: at.Position + 1, Spends: spends, Deposits: deposits}
	for _, d := range placed {
		label := protocol.Label{Place: bitcoin.Place{Treasury: d.Treasury, Index: d.Index}}
		if d.From == ledger.Itself {
			label.Payer = protocol.Payer{Group: string(c.script()), Treasury: d.Treasury}
		}
		label.Payer.Hops = d.Hops
		linked.Labels, linked.Deposits = linked.Labels.With(len(linked.Deposits), label), append(linked.Deposits, d.Coins...)
	}
	linked.Link(at.Hash)
	e := linked.Of(c.script())
	e.Height = 10 * e.Position
	return e
}

// entryAt returns a feed's entry at a position, or its last if it is shorter.
func entryAt(feed []ledger.Entry, position uint64) (e ledger.Entry) {
	if position = min(position, uint64(len(feed))); position > 0 {
		e = feed[position-1]
	}
	return e
}

func (c *chain) pointAt(position uint64) ledger.Point {
	e := entryAt(c.feed, position)
	return e.Point()
}

// feedOf returns as much of the feed as a signer's node has.
func (c *chain) feedOf(p *process) []ledger.Entry {
	if end, lags := c.lagging[p.member]; lags {
		return c.feed[:end]
	}
	return c.feed
}

// head carries a signer's question for the end of the feed, and its answer.
func (c *chain) head(p *process, asked uint64) {
	c.vouch(p)
	c.w.after(c.delay(), func() {
		head, err := uint64(len(c.feedOf(p))), error(nil)
		if c.outages > 0 || c.flaky && c.w.oneIn(3) || !c.settled(p) {
			head, err = 0, errLedger
		}
		p.after(c.delay(), func(time.Time) { p.replica.LedgerHead(asked, head, err) })
	})
}

// restart ends every stream and call, and may lose the mempool.
func (c *chain) restart(loseMempool bool) {
	c.restarts++
	for _, s := range c.streams {
		c.deliver(s, func(time.Time) { c.end(s, errLedger) })
	}
	if c.streams = nil; loseMempool {
		c.evict()
	}
}

// evict empties the mempool, and tells the streams.
func (c *chain) evict() { c.evictFrom(0) }

// evictFrom is evict, but keeps the oldest transactions.
func (c *chain) evictFrom(kept int) {
	var evicted []bitcoin.TxID
	kept = max(kept, c.mined())
	for _, t := range slices.Backward(c.mempool[kept:]) {
		c.w.count("ledger: transaction lost from the mempool")
		for _, change := range c.change(t) {
			delete(c.unspent, change.Outpoint)
		}
		for _, in := range t.Inputs {
			c.unspent[in.Outpoint] = in.Amount
		}
		delete(c.held, t.ID())
		c.w.dropped(t)
		evicted = append(evicted, t.ID())
	}
	c.mempool = c.mempool[:kept:kept]
	c.publish(ledger.Update{Evicted: evicted})
}

// follow sends on p's new ranges. It opens a stream for p, if it has none and wants one.
func (c *chain) follow(p *process) {
	c.vouch(p)
	c.prepare(p)
	if p.stream != nil {
		return
	}
	after, ok := p.replica.FollowFrom()
	if !ok {
		return
	}
	s, wallets := &stream{process: p}, p.replica.Committee().Wallet().Number()
	p.stream = s
	c.w.after(c.delay(), func() {
		if c.outages > 0 || c.wallets < wallets { // so no change reaches it before it would know that
			c.deliver(s, func(time.Time) { c.end(s, errLedger) })
			return
		}
		if err := after.CheckAgainst(entryAt(c.feedOf(p), after.Position), c.terms); err != nil {
			c.deliver(s, func(time.Time) { c.end(s, err) })
			return
		}
		c.streams = append(c.streams, s)
		for rest := c.feedOf(p)[after.Position:]; len(rest) > 0; {
			n := 1 + c.w.rng.IntN(len(rest))
			c.update(s, ledger.Update{Entries: rest[:n:n]})
			rest = rest[n:]
		}
		mempool := c.leaversSpends(p)
		for _, t := range c.mempool {
			mempool = append(mempool, t.ID())
		}
		c.update(s, ledger.Update{Mempool: mempool})
		c.update(s, ledger.Update{Current: true, Blocks: c.latestBlocks()})
	})
}

// refill plays the second stream, if the signer wants one. It breaks at the feed's end.
func (c *chain) refill(p *process) {
	after, ok := p.replica.RefillFrom()
	if !ok || p.refilling {
		return
	}
	p.refilling = true
	c.w.count("ledger: skimmed entries read again")
	c.w.after(c.delay(), func() {
		var u ledger.Update
		if c.outages == 0 && after.CheckAgainst(entryAt(c.feedOf(p), after.Position), c.terms) == nil {
			u.Entries = slices.Clip(c.feedOf(p)[after.Position:])
		}
		p.after(c.delay(), func(now time.Time) {
			p.replica.Refill(now, u)
			p.after(100*time.Millisecond, func(time.Time) { p.refilling = false })
		})
	})
}

func (c *chain) publish(u ledger.Update) {
	u.Current = true
	c.streams = slices.DeleteFunc(c.streams, func(s *stream) bool { return s.ended || !s.alive() })
	for _, s := range c.streams {
		if _, lags := c.lagging[s.member]; !lags {
			c.update(s, u)
		}
	}
}

func (c *chain) update(s *stream, u ledger.Update) {
	if u.FeeRate, u.Terms = c.feeRate, c.terms; s.feedStuck {
		u.Entries = nil
	}
	u.FeeFloor, u.Prepared = c.floor, s.prepared
	if floor, only := c.floors[s.member]; only {
		u.FeeRate, u.FeeFloor = 0, floor
	}
	c.deliver(s, func(now time.Time) {
		if !s.replica.Observe(now, u) {
			c.end(s, nil)
		}
	})
}

func (c *chain) deliver(s *stream, event func(time.Time)) {
	s.busyUntil = max(s.busyUntil, c.w.now+c.delay()+s.feedLag)
	s.after(s.busyUntil-c.w.now, func(now time.Time) {
		if !s.ended {
			event(now)
		}
	})
}

func (c *chain) end(s *stream, cause error) {
	s.ended = true
	s.replica.LedgerLost(cause)
	s.after(100*time.Millisecond, func(time.Time) { s.stream = nil })
}

func (c *chain) balanceOf(treasury uint32) (balance bitcoin.Amount) {
	for coin, amount := range c.unspent {
		if c.places[coin].Treasury == treasury && !c.w.isFrozen(coin) {
			balance += amount
		}
	}
	return balance - c.w.closedShortfall(treasury)
}
