package node

import (
	"math"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const (
	// A block closes once it passes one of these. The rest waits for the next.
	maxBlockEvents = 8 * ledger.MaxEntryEvents
	maxBlockBytes  = 4 << 20

	// maxDepositRide is how long a deposit waits for a block that has spends. An entry of its own
	// would wake every signer, and take a report in each one's block.
	maxDepositRide = 50 * time.Millisecond

	// An address's blocks are intervalPerRate apart for each spend a second, which is about two thirds of a round.
	intervalPerRate, maxBusyInterval = 800 * time.Nanosecond, 15 * time.Millisecond
	rateSpan                         = 250 * time.Millisecond
)

// block is what one account confirms at one time.
type block struct {
	at       time.Time
	spends   int       // how many it takes from the head of the mempool
	spent    []coinRef // their inputs
	deposits []*deposit
	totals   ledger.Totals // after it
	balances []balance
	entries  []byte // encoded
}

// nextBlock returns the time of the block after the tip, or zero if nothing waits. The caller holds a.mu.
func (a *account) nextBlock(interval time.Duration) (at time.Time) {
	if a.tip.spends < len(a.mempool) {
		at = a.mempool[a.tip.spends].due
	}
	if len(a.deposits) > 0 && (at.IsZero() || at.Sub(a.deposits[0].due) > maxDepositRide) {
		at = a.deposits[0].due
	}
	if at.IsZero() {
		return at
	}
	return latest(at, a.tip.at.Add(a.tip.interval(interval)))
}

// interval returns the least time from the tip to the next block. Each block costs every signer a packet, a
// report and a link of its chain. Their rounds lengthen with the load, and they report only once in a round.
func (t *tip) interval(least time.Duration) time.Duration {
	perSecond := t.recent.Sum() * int(time.Second/rateSpan)
	return max(least, min(time.Duration(perSecond)*intervalPerRate, maxBusyInterval))
}

// maker makes blocks, and adds them to a batch.
type maker struct {
	node   *Node
	batch  *store.Batch
	filing filing

	// These are of the block being made.
	account   *account
	abandoned []bitcoin.TxID // the open entry's spends that it doesn't list
	entries   []byte         // the finished ones, encoded
	entry     protocol.Entry // the open one
	bodies    []byte         // its spends, encoded
	filed     []bitcoin.Coin // its deposits, with their keys as txids
	posted    []uint32       // the treasuries whose books have changed
}

// make returns the account's next block, or nil if there is none up to the horizon.
func (m *maker) make(a *account, now, horizon time.Time) *block {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := a.nextBlock(m.node.BlockInterval)
	if at.IsZero() || at.After(horizon) {
		return nil
	}
	b := &block{at: latest(at, now)}
	m.account, m.entries = a, nil
	size := 0
	for _, next := range a.mempool[a.tip.spends:] {
		if next.due.After(b.at) || b.spends == maxBlockEvents || size >= maxBlockBytes {
			break
		}
		m.addSpend(b, next)
		b.spends, size = b.spends+1, size+len(next.raw)
	}
	for events := 0; len(a.deposits) > 0 && !a.deposits[0].due.After(b.at) && events < maxBlockEvents; {
		next := a.deposits[0]
		m.addDeposit(next)
		b.deposits, a.deposits, events = append(b.deposits, next), dropFirst(a.deposits, 1), events+len(next.coins)
	}
	m.closeEntry()
	if len(m.entries) > 0 {
		m.batch.Set(accountKey(a.script), protocol.AppendTotals(nil, a.number, a.tip.totals))
	}
	a.tip.at, a.tip.spends = b.at, a.tip.spends+b.spends
	a.tip.recent.Add(b.at, rateSpan, b.spends)
	b.totals, b.balances, b.entries = a.tip.totals, m.closeBooks(), m.entries
	return b
}

func (m *maker) addSpend(b *block, sp *spend) {
	if sp.abandoned {
		m.addAbandoned(b, sp)
		return
	}
	payer := protocol.Payer{Group: m.account.name, Treasury: sp.inputs[0].at.Treasury, Hops: sp.hops}
	mixed, totals := false, ledger.Totals{Spends: 1, Fees: sp.fee, Paid: -sp.fee}
	for _, in := range sp.inputs {
		if gone := (ledger.Totals{Coins: math.MaxUint64, Unspent: -in.amount, Paid: in.amount}); in.at.Treasury == payer.Treasury {
			addTotals(&totals, 1, &gone)
		} else {
			mixed = true
			m.post(in.at.Treasury, gone)
			addTotals(&totals, 1, &ledger.Totals{Received: in.amount, Paid: in.amount})
		}
	}
	last, kept := sp.kept(sp.lastOutput)
	change := ledger.ChangeOf(payer.Treasury, last.at, kept)
	for _, out := range sp.change {
		if change.Has(out.at) {
			addTotals(&totals, 1, &ledger.Totals{Coins: 1, Unspent: out.amount, Paid: -out.amount})
		}
	}
	m.post(payer.Treasury, totals)
	m.moveCoins(b, sp, payer)
	m.bodies = protocol.AppendTransaction(m.bodies, ledger.Transaction{Position: m.position(), Fee: sp.fee, Treasury: payer.Treasury, Mixed: mixed, Raw: sp.raw})
	m.entry.Spends = append(m.entry.Spends, sp.id)
	m.closeFullEntry()
	for _, out := range sp.change {
		if !change.Has(out.at) {
			m.receive(sp, out, payer)
		}
	}
}

// moveCoins spends a transaction's inputs, keeps its outputs to the account, and sends the others on.
func (m *maker) moveCoins(b *block, sp *spend, payer protocol.Payer) {
	coins := &m.account.coins
	for _, in := range sp.inputs {
		at, _ := in.place() // its parent came first
		b.spent, coins.spends = append(b.spent, at), append(coins.spends, at)
	}
	for i := range sp.change {
		out := &sp.change[i]
		out.ref, out.placed = coins.add(m.position(), out.coinOf(sp), out.at, false), true
		if out.taken {
			coins.setTaken(out.ref, true)
		}
	}
	for _, transfer := range sp.transfers {
		transfer.payer = payer
		m.node.outbox.stage(m.batch, transfer)
	}
}

// receive books and lists an output that stays in the account, and is no change.
func (m *maker) receive(sp *spend, out output, payer protocol.Payer) {
	m.post(out.at.Treasury, ledger.Totals{Coins: 1, Unspent: out.amount, Received: out.amount})
	m.list(out.coinOf(sp), protocol.Label{Place: out.at, Payer: payer}, true)
}

func (out *output) coinOf(sp *spend) bitcoin.Coin {
	return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: sp.id, Index: out.index}, Amount: out.amount}
}

func (m *maker) addDeposit(d *deposit) {
	if d.source == protocol.Opening {
		m.closeEntry()
		defer m.closeEntry()
	}
	var totals ledger.Totals // of the coins in a row that one treasury gets
	total := &totals.Minted
	if d.source == protocol.Transfer {
		total = &totals.Received
	}
	for i, c := range d.coins {
		label := d.labels.At(i)
		m.account.coins.add(m.position(), c, label.Place, d.single)
		m.account.queued -= c.Amount
		m.list(c, label, d.single)
		*total, totals.Unspent, totals.Coins = *total+c.Amount, totals.Unspent+c.Amount, totals.Coins+1
		if i+1 == len(d.coins) || d.labels.At(i+1).Place.Treasury != label.Place.Treasury {
			m.post(label.Place.Treasury, totals)
			totals = ledger.Totals{}
		}
	}
}

// list adds a deposit to the open entry.
func (m *maker) list(c bitcoin.Coin, label protocol.Label, single bool) {
	e := &m.entry
	e.Labels, e.Deposits = e.Labels.With(len(e.Deposits), label), append(e.Deposits, c)
	if single {
		c.TxID = singleKey(c.Outpoint)
	}
	if last := len(m.filed) - 1; last < 0 || m.filed[last].TxID != c.TxID {
		m.filed = append(m.filed, c)
	}
	m.closeFullEntry()
}

// position returns that of the open entry.
func (m *maker) position() uint64 { return m.account.tip.totals.Head + 1 }

func (m *maker) events() int { return len(m.entry.Spends) + len(m.abandoned) + len(m.entry.Deposits) }

func (m *maker) closeFullEntry() {
	if m.events() == ledger.MaxEntryEvents {
		m.closeEntry()
	}
}

func (m *maker) closeEntry() {
	a, e := m.account, &m.entry
	if m.events() == 0 {
		return
	}
	if e.Position = m.position(); e.Position == 1 {
		m.node.outbox.note(a.name) // it may be an address that a group watches, or will
	}
	e.Link(a.tip.hash)
	a.tip.totals.Head, a.tip.hash = e.Position, e.Hash
	m.batch.Set(positionKey(hashSpace, a.number, e.Position), e.Hash[:])
	m.filing.add(a.number, e.Position, append(e.Spends, m.abandoned...), m.filed)
	start := len(m.entries)
	m.entries = protocol.AppendEntry(m.entries, e)
	m.batch.Set(positionKey(entrySpace, a.number, e.Position), m.entries[start:])
	if len(m.bodies) > 0 {
		m.batch.Set(positionKey(bodySpace, a.number, e.Position), m.bodies)
	}
	e.Spends, e.Deposits, m.bodies = e.Spends[:0], e.Deposits[:0], m.bodies[:0]
	e.Labels, m.filed, m.abandoned = nil, m.filed[:0], nil
}

// dropFirst removes the head of a queue, and lets go of what it pointed to.
func dropFirst[T any](queue []T, n int) []T {
	clear(queue[:n])
	return queue[n:]
}
