package node

import (
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/ledger"
	"quorate/internal/ledger/protocol"
	"quorate/internal/sleep"
	"quorate/internal/store"
)

// An account's share of a block closes once it passes one of these. The rest waits for the next.
const (
	maxShareEvents = 8 * ledger.MaxEntryEvents
	maxShareBytes  = 4 << 20
)

// schedule tells the block goroutine that the account has new work.
func (n *Node) schedule(a *account) {
	n.mu.Lock()
	n.busy[a] = true
	n.mu.Unlock()
	n.wake.ring()
}

// makeBlocks makes a block whenever there is work, but no sooner than the interval allows. With
// nothing in any mempool it sets no timer.
func (n *Node) makeBlocks() {
	var (
		batch store.Batch
		last  time.Time
		due   <-chan time.Time
	)
	n.outbox.release()
	for {
		select {
		case <-n.wake:
		case <-due:
		case <-n.ctx.Done():
		}
		if !sleep.For(n.ctx, n.BlockInterval-time.Since(last)) {
			return
		}
		last, due = time.Now(), nil
		batch.Reset()
		next, err := n.makeBlock(&batch, last)
		if n.fatal(err) != nil {
			return
		}
		if !next.IsZero() {
			due = time.After(time.Until(next))
		}
	}
}

// makeBlock confirms what is due at now, and tells the followers. It returns when the next thing
// falls due, or the zero time.
func (n *Node) makeBlock(batch *store.Batch, now time.Time) (next time.Time, err error) {
	n.mu.Lock()
	shares := make([]share, 0, len(n.busy))
	for a := range n.busy {
		shares = append(shares, share{node: n, account: a, batch: batch})
	}
	clear(n.busy)
	n.mu.Unlock()

	for i := range shares {
		if err := shares[i].stage(now); err != nil {
			return next, err
		}
	}
	if batch.Len() > 0 {
		if err := n.commit(batch); err != nil {
			return next, err
		}
		n.outbox.release()
	}
	for i := range shares {
		if due := shares[i].publish(now); !due.IsZero() {
			n.mu.Lock()
			n.busy[shares[i].account] = true
			n.mu.Unlock()
			if next.IsZero() || due.Before(next) {
				next = due
			}
		}
	}
	return next, nil
}

// share is one account's part of a block.
type share struct {
	node    *Node
	account *account
	batch   *store.Batch

	spends, deposits int           // how many it takes from the head of each queue
	totals           ledger.Totals // after the block
	hash             [32]byte      // of the entry at totals.Head
	entries          []byte        // the finished ones, encoded

	entry   ledger.Entry // the open one
	bodies  []byte       // its spends, encoded
	changed []*record
	scratch []byte
}

// stage adds what is due to the batch. No reader sees a difference until publish.
func (s *share) stage(now time.Time) error {
	a := s.account
	a.mu.Lock()
	defer a.mu.Unlock()
	s.totals, s.hash = a.totals, a.hash
	for size := 0; s.spends < min(len(a.mempool), maxShareEvents) && size < maxShareBytes; s.spends++ {
		next := a.mempool[s.spends]
		if next.due.After(now) {
			break
		}
		s.addSpend(next)
		size += len(next.raw)
	}
	added := map[bitcoin.TxID]bool{}
	for events := 0; s.deposits < len(a.deposits) && events < maxShareEvents; s.deposits++ {
		next := a.deposits[s.deposits]
		if err := s.addDeposit(next, added); err != nil {
			return err
		}
		events += len(next.coins)
	}
	s.closeEntry()
	for _, r := range s.changed {
		s.store(r)
		r.changed = false
	}
	if len(s.entries) > 0 {
		s.batch.Set(accountKey(a.script), appendAccount(s.scratch[:0], a.number, s.totals))
	}
	return nil
}

func (s *share) addSpend(sp *spend) {
	t := &s.totals
	for _, in := range sp.inputs {
		in.coin.state = spent
		s.touch(in.record)
	}
	sp.record.position = s.position()
	s.touch(sp.record)
	t.Coins += uint64(len(sp.record.coins)) - uint64(len(sp.inputs))
	t.Unspent -= sp.paid + sp.fee
	t.Paid += sp.paid
	t.Fees += sp.fee
	t.Spends++
	for _, transfer := range sp.transfers {
		s.node.outbox.stage(s.batch, transfer)
	}
	s.bodies = protocol.AppendTransaction(s.bodies, ledger.Transaction{Position: sp.record.position, Fee: sp.fee, Raw: sp.raw})
	s.entry.Spends = append(s.entry.Spends, sp.record.id)
	s.closeFullEntry()
}

// addDeposit adds the coins whose txid is neither on disk nor among those just added.
func (s *share) addDeposit(d *deposit, added map[bitcoin.TxID]bool) error {
	if d.source == protocol.Opening {
		s.closeEntry()
		defer s.closeEntry()
	}
	total := &s.totals.Minted
	if d.source == protocol.Transfer {
		total = &s.totals.Received
	}
	var r record
	for group := range byTxID(d.coins) {
		id := group[0].TxID
		known, err := s.account.record(s.node.kv, id)
		if err != nil {
			return err
		}
		if known != nil || added[id] {
			continue
		}
		added[id] = true
		r = record{id: id, position: s.position(), coins: r.coins[:0]}
		for _, c := range group {
			r.coins = append(r.coins, coin{index: c.Index, amount: c.Amount})
			*total += c.Amount
			s.totals.Unspent += c.Amount
			s.totals.Coins++
			s.entry.Deposits = append(s.entry.Deposits, c)
			s.closeFullEntry()
		}
		s.store(&r)
	}
	return nil
}

// position returns that of the open entry.
func (s *share) position() uint64 { return s.totals.Head + 1 }

func (s *share) closeFullEntry() {
	if len(s.entry.Spends)+len(s.entry.Deposits) == ledger.MaxEntryEvents {
		s.closeEntry()
	}
}

func (s *share) closeEntry() {
	if len(s.entry.Spends)+len(s.entry.Deposits) == 0 {
		return
	}
	s.entry.Position = s.position()
	s.entry.Link(s.hash)
	s.totals.Head, s.hash = s.entry.Position, s.entry.Hash
	s.batch.Set(positionKey(hashSpace, s.account.number, s.entry.Position), s.hash[:])
	start := len(s.entries)
	s.entries = protocol.AppendEntry(s.entries, &s.entry)
	s.batch.Set(positionKey(entrySpace, s.account.number, s.entry.Position), s.entries[start:])
	if len(s.bodies) > 0 {
		s.batch.Set(positionKey(bodySpace, s.account.number, s.entry.Position), s.bodies)
	}
	s.entry.Spends, s.entry.Deposits, s.bodies = s.entry.Spends[:0], s.entry.Deposits[:0], s.bodies[:0]
}

func (s *share) touch(r *record) {
	if !r.changed {
		r.changed, s.changed = true, append(s.changed, r)
	}
}

func (s *share) store(r *record) {
	key := recordKey(s.scratch[:0], s.account.number, r.id)
	s.scratch = appendRecord(key, r)
	s.batch.Set(s.scratch[:len(key)], s.scratch[len(key):])
}

// publish shows the share, which is now durable. It returns when the account's next work falls
// due, or the zero time.
func (s *share) publish(now time.Time) time.Time {
	a := s.account
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, sp := range a.mempool[:s.spends] {
		a.release(sp)
		s.node.mempoolBytes.Add(-sp.cost())
	}
	for _, d := range a.deposits[:s.deposits] {
		close(d.confirmed)
	}
	a.totals, a.hash = s.totals, s.hash
	a.mempool, a.deposits = dropFirst(a.mempool, s.spends), dropFirst(a.deposits, s.deposits)

	arrivals := a.mempool[max(a.announced-s.spends, 0):]
	a.announced = len(a.mempool)
	if len(a.followers) > 0 && len(arrivals)+len(s.entries) > 0 {
		frames := s.node.appendUpdates(s.scratch[:0], true, txIDs(arrivals), s.entries)
		for f := range a.followers {
			f.push(frames)
		}
	}
	switch {
	case len(a.deposits) > 0:
		return now
	case len(a.mempool) > 0:
		return a.mempool[0].due
	}
	return time.Time{}
}

// dropFirst removes the head of a queue, and lets go of what it pointed to.
func dropFirst[T any](queue []T, n int) []T {
	clear(queue[:n])
	return queue[n:]
}
