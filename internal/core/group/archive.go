package group

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"quorate/internal/base/rate"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

const (
	recallsAtOnce = 16   // segments; the others queue
	maxRecalls    = 1024 // in that queue
	// The peers are asked once the archive has failed, or taken archiveSlow. A recall fails after recallLife.
	archiveSlow, recallLife = 300 * time.Millisecond, 3 * time.Second
	// settledByte is the time for a byte, at 16 MB a second, that bounds what one peer is served and what is refilled.
	settledByte  = 60 * time.Nanosecond
	evictsInTurn = 8
	// The CPU that a recall needs at most: for the call, and to receive, decrypt and hash each byte.
	recallCPU, recallByteCPU = 200 * time.Microsecond, 3 * time.Nanosecond
)

// archivist moves settled segments off the disk once the backup's archive holds them, and recalls them for reads and for
// peers. custody.go sees to it that the member has each of them somewhere.
//
// Invariants: no epoch waits for it. What it recalls is checked against the member's own manifest.
type archivist struct {
	*env
	place    *backup.Place // nil without a backup
	recaller *catchup.Recaller
	recalled checkpoint.Recalled
	recalls  []*recall // by turn; the first recallsAtOnce may be under way
	reading  int       // the reads of the archive that have yet to return, though their recalls may have ended
	custody  custody
	spare    uint64 // see [Member.SetRoom]

	serving order.Set      // the peers for which a job is reading
	served  []rate.Limiter // by peer
}

// recall is a segment on its way into memory.
type recall struct {
	checkpoint.Segment
	waiters []func(now time.Time, data []byte) // get nil if it fails
	reader  string
	turn    uint64
	read    bool // the archive was asked
	endsAt  time.Time
	peersAt time.Time // when to ask them; zero while it queues, and without an archive
}

func newArchivist(e *env, cfg catchup.Config) archivist {
	a := archivist{env: e, spare: math.MaxUint64, recaller: catchup.NewRecaller(cfg, e.cfg.Incarnation+1<<60), served: make([]rate.Limiter, len(cfg.Group.Keys))}
	if to := e.cfg.Backup.Store; to != nil {
		a.place = &backup.Place{Store: to, Committee: e.parser.Committee, Member: e.self}
	}
	return a
}

// Recall fetches the first segment that a read lacked, and then calls done. If it was found, the read
// gets further when it is made again. It calls done at once if too many are waiting.
//
// It fetches the others alongside, but only into free places. In the queue they would make other reads' recalls expire.
func (o *Outbox) Recall(now time.Time, lacked []*checkpoint.Absent, done func(now time.Time, found bool)) {
	a, open, found := o.recalls, 1, false
	ended := func(now time.Time) {
		if open--; open == 0 {
			done(now, found)
		}
	}
	for i, page := range lacked {
		if i > 0 && len(a.recalls) >= recallsAtOnce {
			break
		}
		open++
		a.recall(now, lacked[0].Reader, page.Segment, func(now time.Time, data []byte) {
			if data != nil {
				a.recalled.Supply(page, data)
				found = found || i == 0
			}
			ended(now)
		})
	}
	ended(now)
}

// RecallInPlace has reads wait for the archive, instead of failing. It is for a member that takes no turns.
func (m *Member) RecallInPlace(ctx context.Context) {
	if a := &m.archivist; a.place != nil {
		a.recalled.Fetch = func(s checkpoint.Segment) ([]byte, error) { return a.place.Recall(ctx, s) }
	}
}

// recall queues a segment. Readers take turns, and a full queue drops its last, which belongs to the reader with the
// most. Otherwise one reader's backlog would make the others' recalls fail.
func (a *archivist) recall(now time.Time, reader string, s checkpoint.Segment, waiter func(time.Time, []byte)) {
	r := &recall{Segment: s, reader: reader, turn: a.nextTurn(reader), endsAt: now.Add(recallLife)}
	a.Wake(now)
	if i := slices.IndexFunc(a.recalls, func(r *recall) bool { return r.Segment == s }); i >= 0 {
		queued := a.recalls[i]
		if queued.turn <= r.turn {
			queued.waiters = append(queued.waiters, waiter)
			return
		}
		r.waiters, a.recalls = queued.waiters, slices.Delete(a.recalls, i, i+1)
	}
	r.waiters = append(r.waiters, waiter)
	at := sort.Search(len(a.recalls), func(i int) bool { return a.recalls[i].turn > r.turn })
	if a.recalls = slices.Insert(a.recalls, at, r); len(a.recalls) > maxRecalls {
		a.end(now, a.recalls[maxRecalls].Segment, nil)
	}
}

// nextTurn comes after all of a reader's own, and after those that are under way.
func (a *archivist) nextTurn(reader string) (turn uint64) {
	for i, r := range a.recalls {
		if r.reader == reader || i < recallsAtOnce {
			turn = r.turn + 1
		}
	}
	return turn
}

// end ends the recall of a segment, if one is under way. Its waiters may begin others.
func (a *archivist) end(now time.Time, s checkpoint.Segment, data []byte) {
	if i := slices.IndexFunc(a.recalls, func(r *recall) bool { return r.Segment == s }); i >= 0 {
		waiters := a.recalls[i].waiters
		a.recalls = slices.Delete(a.recalls, i, i+1)
		for _, waiter := range waiters {
			waiter(now, data)
		}
	}
}

func (a *archivist) advance(now time.Time) {
	for _, got := range a.recaller.Take(now) {
		a.end(now, got.Segment, got.Data)
		a.custody.offer(got)
	}
	expired := func(r *recall) bool { return !now.Before(r.endsAt) }
	for i := slices.IndexFunc(a.recalls, expired); i >= 0; i = slices.IndexFunc(a.recalls, expired) {
		a.end(now, a.recalls[i].Segment, nil)
	}
	if len(a.recalls) == 0 {
		return
	}
	var wanted []checkpoint.Segment
	for _, r := range a.recalls[:min(len(a.recalls), recallsAtOnce)] {
		if a.begin(now, r); !now.Before(r.peersAt) {
			wanted = append(wanted, r.Segment)
		}
	}
	a.ask(a.recaller.Ask(now, wanted, a.peers&^a.unlinked))
	a.Wake(now.Add(probeInterval / 2))
}

// begin asks the archive, once there is room. A read of a store that hangs keeps its socket or its thread long after
// a peer has answered, so it counts until it returns.
func (a *archivist) begin(now time.Time, r *recall) {
	if a.place == nil {
		return
	}
	if r.peersAt.IsZero() {
		r.peersAt = now.Add(archiveSlow)
	}
	if r.read || a.reading == recallsAtOnce {
		return
	}
	r.read, a.reading = true, a.reading+1
	var data []byte
	job := a.aside(func(ctx context.Context, rest func()) (err error) {
		defer rest()
		data, err = a.place.Recall(ctx, r.Segment)
		return err
	}, func(now time.Time, err error) {
		if r.peersAt, a.reading = now, a.reading-1; err == nil {
			a.end(now, r.Segment, data)
		} else if backup.Lacks(err) {
			a.custody.lack(r.Segment)
		}
	})
	job.CPU = recallCPU + time.Duration(r.Size)*recallByteCPU
}

func (a *archivist) aside(work func(context.Context, func()) error, end func(time.Time, error)) *backup.Job {
	job := backup.Aside(work, end)
	a.out.Backup = append(a.out.Backup, job)
	return job
}

// serve answers a peer's query for a settled segment. It never asks another peer for it.
func (a *archivist) serve(now time.Time, peer int, q catchup.Query) {
	if len(q.Segments) != 1 || a.serving.Has(peer) || !a.served[peer].Open(now, time.Second) {
		a.sendBulk(peer, catchup.Reply{ID: q.ID})
		return
	}
	a.serving = a.serving.With(peer)
	var data []byte
	a.aside(func(ctx context.Context, rest func()) (err error) {
		defer rest()
		data, err = a.readSettled(ctx, q.Segments[0])
		return err
	}, func(now time.Time, _ error) { // the scrub and the survey deal with damage
		a.serving = a.serving.Without(peer)
		a.served[peer].Spend(now, time.Millisecond+time.Duration(len(data))*settledByte)
		a.sendBulk(peer, catchup.Reply{ID: q.ID, Body: data})
	})
}

// readSettled runs in a job. It returns nil unless the id is a settled segment's.
func (a *archivist) readSettled(ctx context.Context, id string) ([]byte, error) {
	settled, settledErr := checkpoint.ReadSettled(a.disk.State)
	s, err := checkpoint.Listed(a.disk.State, id)
	if err := errors.Join(settledErr, err); err != nil || s.Size == 0 || s.Size > catchup.MaxBody || !settled.Covers(id) {
		return nil, err
	}
	data, err := checkpoint.AppendSegment(nil, a.disk.State, id)
	if a.place == nil || err == nil && uint64(len(data)) == s.Size {
		return data, err
	}
	return a.place.Recall(ctx, s)
}

// evict drops a few of the segments that the stream has archived and read back.
func (a *archivist) evict(now time.Time) {
	if a.backing.stream == nil {
		return
	}
	if archived := a.backing.stream.TakeArchived(evictsInTurn); len(archived) > 0 {
		if err := checkpoint.Evict(a.disk.State, archived); !store.IsBadValue(err) { // the next save finds them again
			a.OK(err)
		}
		a.counts.Evicted += uint64(len(archived))
		a.Wake(now.Add(turnLength))
	}
}
