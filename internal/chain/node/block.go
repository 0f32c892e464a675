package node

import (
	"time"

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
	entries  []byte        // encoded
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
	account *account
	entries []byte         // the finished ones, encoded
	entry   protocol.Entry // the open one
	bodies  []byte         // its spends, encoded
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
		m.batch.Set(accountKey(a.script), appendAccount(nil, a.number, a.tip.totals))
	}
	a.tip.at, a.tip.spends = b.at, a.tip.spends+b.spends
	a.tip.recent.Add(b.at, rateSpan, b.spends)
	b.totals, b.entries = a.tip.totals, m.entries
	return b
}

func (m *maker) addSpend(b *block, sp *spend) {
	t, coins := &m.account.tip.totals, &m.account.coins
	for _, in := range sp.inputs {
		at, _ := in.place() // its parent came first
		b.spent, coins.spends = append(b.spent, at), append(coins.spends, at)
	}
	for i := range sp.change {
		out := &sp.change[i]
		out.ref, out.placed = coins.add(m.position(), sp.id, out.index, out.amount), true
		if out.taken {
			coins.setTaken(out.ref, true)
		}
	}
	t.Coins += uint64(len(sp.change)) - uint64(len(sp.inputs))
	t.Unspent -= sp.paid + sp.fee
	t.Paid += sp.paid
	t.Fees += sp.fee
	t.Spends++
	for _, transfer := range sp.transfers {
		m.node.outbox.stage(m.batch, transfer)
	}
	m.bodies = protocol.AppendTransaction(m.bodies, ledger.Transaction{Position: m.position(), Fee: sp.fee, Raw: sp.raw})
	m.entry.Spends = append(m.entry.Spends, sp.id)
	m.closeFullEntry()
}

func (m *maker) addDeposit(d *deposit) {
	if d.source == protocol.Opening {
		m.closeEntry()
		defer m.closeEntry()
	}
	t, coins := &m.account.tip.totals, &m.account.coins
	total := &t.Minted
	if d.source == protocol.Transfer {
		total = &t.Received
	}
	for _, c := range d.coins {
		coins.add(m.position(), c.TxID, c.Index, c.Amount)
		*total += c.Amount
		t.Unspent += c.Amount
		m.account.queued -= c.Amount
		t.Coins++
		m.entry.Deposits = append(m.entry.Deposits, c)
		m.closeFullEntry()
	}
}

// position returns that of the open entry.
func (m *maker) position() uint64 { return m.account.tip.totals.Head + 1 }

func (m *maker) closeFullEntry() {
	if len(m.entry.Spends)+len(m.entry.Deposits) == ledger.MaxEntryEvents {
		m.closeEntry()
	}
}

func (m *maker) closeEntry() {
	a, e := m.account, &m.entry
	if len(e.Spends)+len(e.Deposits) == 0 {
		return
	}
	e.Position = m.position()
	e.Link(a.tip.hash)
	a.tip.totals.Head, a.tip.hash = e.Position, e.Hash
	m.batch.Set(positionKey(hashSpace, a.number, e.Position), e.Hash[:])
	m.filing.add(a.number, e.Position, e.Spends, e.Deposits)
	start := len(m.entries)
	m.entries = protocol.AppendEntry(m.entries, e)
	m.batch.Set(positionKey(entrySpace, a.number, e.Position), m.entries[start:])
	if len(m.bodies) > 0 {
		m.batch.Set(positionKey(bodySpace, a.number, e.Position), m.bodies)
	}
	e.Spends, e.Deposits, m.bodies = e.Spends[:0], e.Deposits[:0], m.bodies[:0]
}

// dropFirst removes the head of a queue, and lets go of what it pointed to.
func dropFirst[T any](queue []T, n int) []T {
	clear(queue[:n])
	return queue[n:]
}
