package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/catchup"
	"quorate/internal/codec"
	"quorate/internal/order"
	"quorate/internal/store"
)

// step is what a transfer is doing.
type step uint8

const (
	resting     step = iota
	replaying        // fetching a chunk of history
	wishing          // asking peers to freeze their state at one epoch
	downloading      // fetching a chunk of that state
)

// transfer fetches history or a snapshot from peers.
type transfer struct {
	inquirer *catchup.Inquirer
	step     step
	query    catchup.Query
	wish     uint64 // the epoch of the snapshot that is wanted or under way
	wishes   catchup.Throttle
	wasAhead uint64        // where the peers stood at the last probe
	received uint64        // bytes of that snapshot so far, in this run
	fetched  []order.Epoch // vouched history, to replay once the query for the next chunk has gone out
}

func (r *Replica) inquire(now time.Time, s step, q catchup.Query) {
	r.step, r.query = s, q
	r.inquirer.Start(now, q, r.peers)
}

func (r *Replica) runTransfer(now time.Time) {
	r.replay(now)
	if r.step == resting && r.state == nil {
		r.step = wishing
	}
	if r.step == wishing {
		r.startDownload(now)
	}
	for r.err == nil && (r.step == replaying || r.step == downloading) {
		asks, outcome, again := r.inquirer.Advance(now)
		for _, ask := range asks {
			r.sendBulk(ask.Peer, ask.Query)
		}
		switch {
		case outcome == catchup.Pending:
			r.wake(again)
			return
		case outcome == catchup.Vouched && r.step == replaying:
			r.takeHistory(now, r.inquirer.Body())
		case outcome == catchup.Vouched:
			r.download(now, r.inquirer.Body())
		case outcome == catchup.Unanswered && r.state == nil:
			r.inquire(now, r.step, r.query)
		default:
			// What the peers said of themselves is out of date, or the history is gone.
			clear(r.standings)
			r.testified, r.step, r.wish, r.wasAhead = 0, resting, 0, 0
			if outcome == catchup.Unavailable {
				r.step = wishing
			}
		}
	}
}

// takeHistory takes a vouched chunk of history. If there is more to fetch, it asks for that first,
// so that the peers read and send the next chunk while this signer plans this one.
func (r *Replica) takeHistory(now time.Time, chunk []byte) {
	epochs, err := catchup.ReadEpochs(r.parser.Group, chunk)
	if r.step = resting; !r.ok(err) {
		return
	}
	r.fetched = epochs
	if next := epochs[len(epochs)-1].Round + 1; next < r.query.End {
		r.inquire(now, replaying, catchup.Query{Epoch: next, End: r.query.End})
		r.wake(now)
	} else {
		r.replay(now)
	}
}

// replay plans the history that was fetched, if any.
func (r *Replica) replay(now time.Time) {
	epochs := r.fetched
	if r.fetched = nil; epochs == nil {
		return
	}
	for _, e := range epochs {
		if e.Round != r.order.Next() {
			continue // decided here meanwhile
		}
		for _, b := range e.Blocks {
			r.ok(r.parser.decodeContent(b))
		}
		if r.err != nil {
			return
		}
		r.order.Adopt(e)
		r.adopted = true
		r.apply(now, e)
		r.Counts.Replayed++
	}
	r.execute(now)
}

// renewWish picks the epoch at which to ask for a snapshot, at each probe. A peer can freeze only
// its present state. So that is the epoch where the peers stand, if they stand still, as they do
// when they need this signer for a quorum; otherwise it is one that they will soon pass.
func (r *Replica) renewWish(now time.Time) {
	if r.step != wishing {
		return
	}
	ahead, before, old := r.ahead(), r.wasAhead, r.wish
	r.wasAhead = ahead
	switch {
	case ahead == 0 || before == 0:
	case r.state != nil && ahead <= r.order.Next():
		r.step, r.wish = resting, 0
	case !r.wishes.Open(now, catchup.PinBurst/2*catchup.PinInterval):
		// Peers that ran out of credit would each grant different wishes.
	default:
		r.wish = nextWish(r.wish, before, ahead)
	}
	if r.wish != old {
		r.wishes.Spend(now, catchup.PinInterval)
	}
}

// nextWish returns the epoch to wish for, now that the peers have gone from before to ahead in one
// probe. It keeps a wish that they will soon reach. A step that only seemed large, because a peer
// had itself just caught up, must not leave a wish that is minutes away.
func nextWish(wish, before, ahead uint64) uint64 {
	if ahead <= before {
		return ahead
	}
	if step := ahead - before; wish < ahead || wish > ahead+8*step {
		return ahead + 2*step
	}
	return wish
}

func (r *Replica) startDownload(now time.Time) {
	var pinned order.Set
	for peer, s := range r.standings {
		if r.wish != 0 && s.Pinned == r.wish {
			pinned = pinned.With(peer)
		}
	}
	if pinned.Len() >= r.cfg.Charter.Vouchers() {
		r.inquire(now, downloading, catchup.Query{Snapshot: true, Epoch: r.wish, Key: []byte(catchup.FirstKey)})
	}
}

func (r *Replica) resumeTransfer(now time.Time, stored []byte) {
	reader := codec.NewReader(stored)
	q := catchup.Query{Snapshot: true, Epoch: order.ReadRound(reader), Key: reader.Bytes(len(stored))}
	if r.ok(corrupt("the snapshot's progress", reader.Close())) {
		r.wish = q.Epoch
		r.inquire(now, downloading, q)
	}
}

// download stores a vouched chunk of a snapshot, together with where to resume. The old state goes
// only with the first chunk, once it is certain that a later one can be had.
func (r *Replica) download(now time.Time, chunk []byte) {
	var batch store.Batch
	first := string(r.query.Key) == catchup.FirstKey
	if first && r.state != nil && r.wish <= r.order.Next() {
		r.step, r.wish = resting, 0
		return
	}
	if first {
		r.dropState(&batch)
	}
	next, err := catchup.ReadState(chunk, &batch)
	if len(next) > 0 {
		batch.Set(keyTransfer, codec.AppendBytes(binary.AppendUvarint(nil, r.wish), next))
	} else {
		batch.Delete(keyTransfer)
	}
	if !r.ok(err) || !r.ok(r.disk.State.Write(&batch)) || (first || len(next) == 0) && !r.ok(r.disk.State.Sync()) {
		return
	}
	if r.received += uint64(len(chunk)); len(next) > 0 {
		r.inquire(now, downloading, catchup.Query{Snapshot: true, Epoch: r.wish, Key: next})
		return
	}
	r.cfg.Log.Info("took a snapshot", "epoch", r.wish, "bytes", r.received)
	r.Counts.Snapshots++
	r.step, r.wish = resting, 0
	if r.load(now); r.state == nil {
		r.ok(fmt.Errorf("%w: the snapshot holds no order", store.ErrCorrupt))
	}
}

// dropState begins a snapshot. A witness stays one: it keeps its blocks, and its state only moves
// forward. Otherwise two signers that had merely lagged could never recover once two others died.
func (r *Replica) dropState(batch *store.Batch) {
	r.cfg.Log.Info("taking a snapshot", "epoch", r.wish)
	r.failCalls(errRecovering)
	r.out.EndStream = true // the new state has to hear of the whole mempool
	mark := r.get(keyMark)
	if r.state != nil {
		mark = binary.AppendUvarint(nil, r.marks[r.self])
	}
	r.state, r.recovered, r.matched, r.received = nil, false, 0, 0
	batch.DeleteRange([]byte{0}, keyEnd)
	batch.Set(keyOwner, r.owner())
	batch.Set(keyMark, mark)
	if r.witness {
		batch.Set(keyWitness, []byte{1})
	}
}
