package btc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/rpc"
)

// A signer signs only once it has heard of every spend of the group's coins in its node's mempool: one that the group has
// forgotten would otherwise be paid again. So each listed transaction must be accounted for, in one of three ways.
//
//  1. It is read. That goes on beside the polls, on several connections.
//  2. It was read before a restart, and was no candidate. Its id fixes the scripts that it spends, so that holds until a wallet is added.
//  3. If reading takes long, the node is asked which transactions spend the outputs that can be the group's, or else
//     which pay it change (spenders.go). That clears all others, but only until the chain or the index moves. They are
//     then read at leisure.

const (
	txsInCall = 200
	readers   = 3 // which leaves a connection for the polls
	// Listing a full mempool takes megabytes, so the pause after it is this many times as long as it took.
	listingRest = 10
	// readingRound is how long the readers go on before they report, and before the node is asked for spenders.
	readingRound = time.Second
	// What was read is written down once there is this much more of it, but no more often than saveEvery.
	worthSaving = 2000
	saveEvery   = time.Minute
)

// standing is what is known of a transaction in the mempool. It is zero for one that is not there.
type standing uint8

const (
	suspect standing = iota + 1 // it may be a spend
	cleared                     // it is none, at [mempool.clearedAt]
	read
)

// mempool is the node's, as it was last listed.
type mempool struct {
	has               map[bitcoin.TxID]standing
	suspects, cleared []bitcoin.TxID // to be read from the front; some may have been
	clearedAt         chainState
	listAt            time.Time // when it is next listed
	askAt             time.Time // when the node is asked for spenders, if suspects remain; zero once it has been

	reader  errand[reading]
	readAt  time.Time // cleared transactions are read no sooner
	unsaved int
	saveAt  time.Time
}

// reading is what the node gave for some ids.
type reading struct {
	keys        keyring // by which it was judged
	found, gone []bitcoin.TxID
	candidates  []*wire.MsgTx // among the found
	paying      []*wire.MsgTx // likewise: those that may pay the group
	err         error
}

// accounted reports whether every spend in the last listing is among the candidates.
func (m *mempool) accounted() bool { return len(m.suspects) == 0 }

// doubt has the mempool listed at the next read.
func (m *mempool) doubt() { m.listAt = time.Time{} }

// readMempool lists the mempool if that is due, and goes on with accounting for what is in it.
func (u *unburied) readMempool(n *Node) error {
	m := &u.mempool
	if err := u.takeReading(0); err != nil {
		return err
	}
	if len(m.cleared) > 0 && m.clearedAt != u.chainState() {
		m.suspectCleared()
	}
	if m.listAt.IsZero() || m.accounted() && !time.Now().Before(m.listAt) {
		if err := u.list(n.ctx); err != nil {
			return err
		}
	}
	if !m.accounted() && !m.askAt.IsZero() && !time.Now().Before(m.askAt) {
		m.askAt = time.Time{}
		if err := u.clearSuspects(n.ctx); err != nil {
			return err
		}
	}
	u.save(time.Now())
	return u.readOn(n)
}

func (u *unburied) list(ctx context.Context) error {
	began := time.Now()
	ids, err := u.rpc.Mempool(ctx)
	if err != nil {
		return err
	}
	// What a new block has taken from the mempool would pass for lost.
	if err := u.checkTip(ctx); err != nil {
		return err
	}
	m, has := &u.mempool, make(map[bitcoin.TxID]standing, len(ids))
	m.listAt, m.askAt = time.Now().Add(max(pollEvery, listingRest*time.Since(began))), time.Now().Add(readingRound)
	last := *m
	m.suspects, m.cleared = nil, nil
	for _, id := range ids {
		switch was := m.has[id]; {
		case was == read || u.candidates[id] != nil:
			has[id] = read
		case was == cleared:
			has[id], m.cleared = cleared, append(m.cleared, id)
		default:
			has[id], m.suspects = suspect, append(m.suspects, id)
		}
	}
	for id := range u.candidates {
		if has[id] != m.has[id] {
			u.held = nil
		}
	}
	u.arrivals.relist(&last, has, began)
	m.has = has
	return nil
}

// checkTip fails unless the node's tip is still the one up to which the blocks were read.
func (u *unburied) checkTip(ctx context.Context) error {
	if tip, err := u.rpc.Tip(ctx, u.tip); err != nil || tip != u.tip {
		return cmp.Or(err, errMoved)
	}
	return nil
}

// readOn begins the next reading, unless one is under way.
func (u *unburied) readOn(n *Node) error {
	m := &u.mempool
	begin := func(ids []bitcoin.TxID, readers int) {
		keys := u.keys
		m.reader.begin(n, func() reading { return readRound(n.ctx, u.rpc, keys, ids, readers) })
	}
	switch {
	case !m.reader.idle():
	case !m.accounted():
		begin(m.suspects, readers)
		return u.takeReading(patience)
	case len(m.cleared) > 0 && !time.Now().Before(m.readAt):
		begin(m.cleared[:min(len(m.cleared), txsInCall)], 1)
	}
	return nil
}

// takeReading fails only if a suspect may have been left unread.
func (u *unburied) takeReading(within time.Duration) error {
	m := &u.mempool
	r, ok := m.reader.take(within)
	if !ok || len(r.keys) != len(u.keys) {
		return nil
	}
	u.apply(r)
	if r.err != nil && !m.accounted() {
		return r.err
	} else if r.err != nil {
		m.readAt = time.Now().Add(readingRound)
	}
	return nil
}

func (u *unburied) apply(r reading) {
	m := &u.mempool
	for _, id := range r.found {
		if m.has[id] != 0 {
			m.has[id] = read
			m.unsaved++
		}
	}
	for _, id := range r.gone {
		if m.has[id] != read {
			delete(m.has, id)
		}
	}
	for _, tx := range r.candidates {
		u.note(tx)
	}
	for _, tx := range r.paying {
		u.sight(tx)
	}
	wasAccounted := m.accounted()
	m.suspects, m.cleared = m.skipRead(m.suspects), m.skipRead(m.cleared)
	if soonest := time.Now().Add(pollEvery); !wasAccounted && m.accounted() && !m.listAt.IsZero() && m.listAt.Before(soonest) {
		m.listAt = soonest // or new suspects could come before any view had shown that there were none
	}
}

func (m *mempool) isUnread(id bitcoin.TxID) bool { return m.has[id] == suspect || m.has[id] == cleared }

func (m *mempool) skipRead(ids []bitcoin.TxID) []bitcoin.TxID {
	if i := slices.IndexFunc(ids, m.isUnread); i >= 0 {
		return ids[i:]
	}
	return nil
}

// readRound reads from the front of ids until a round has passed, or a call has failed.
func readRound(ctx context.Context, node *rpc.Client, keys keyring, ids []bitcoin.TxID, readers int) (all reading) {
	all.keys = keys
	var (
		next    atomic.Int64
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	end := time.Now().Add(readingRound)
	for range readers {
		workers.Go(func() {
			for more := true; more; {
				from := int(next.Add(txsInCall)) - txsInCall
				if from >= len(ids) {
					return
				}
				some := ids[from:min(from+txsInCall, len(ids))]
				txs, err := node.Transactions(ctx, some)
				mu.Lock()
				all.add(some, txs, err)
				more = all.err == nil && time.Now().Before(end)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return all
}

// add takes the node's answer for some ids.
func (r *reading) add(ids []bitcoin.TxID, txs []*wire.MsgTx, err error) {
	r.err = cmp.Or(r.err, err)
	for i, tx := range txs {
		if tx == nil {
			r.gone = append(r.gone, ids[i])
			continue
		}
		r.found = append(r.found, ids[i])
		if r.keys.inWitness(tx) {
			r.candidates = append(r.candidates, tx)
		}
		if mayPay(tx) {
			r.paying = append(r.paying, tx)
		}
	}
}

// load takes what an earlier run has read.
func (u *unburied) load() {
	for _, id := range u.index.Foreign(u.keys[1:]) {
		u.mempool.has[id] = read
	}
}

// save calls [unburied.writeDown] if that is due.
func (u *unburied) save(now time.Time) {
	if m := &u.mempool; m.unsaved >= worthSaving && !now.Before(m.saveAt) {
		u.writeDown()
		m.saveAt = now.Add(saveEvery)
	}
}

// saveLast comes at a stop. A list that this run has begun is completed, however little it lacks.
func (u *unburied) saveLast() {
	if m := &u.mempool; m.unsaved >= worthSaving || m.unsaved > 0 && !m.saveAt.IsZero() {
		u.writeDown()
	}
}

// writeDown stores which transactions are no candidates and can pay the group nothing.
func (u *unburied) writeDown() {
	m := &u.mempool
	var foreign []bitcoin.TxID
	for id, standing := range m.has {
		if standing == read && u.candidates[id] == nil && u.arrivals.txs[id] == nil && !u.arrivals.unwatched[id] {
			foreign = append(foreign, id)
		}
	}
	_ = u.index.SaveForeign(u.keys[1:], foreign) // without it, the next start only takes longer
	m.unsaved = 0
}
