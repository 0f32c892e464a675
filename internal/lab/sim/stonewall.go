package sim

import (
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/catchup"
	"quorate/internal/core/group"
	"quorate/internal/core/replica"
)

// attitude is how a liar treats one kind of question from a signer that is catching up.
type attitude string

const (
	helps   attitude = "helps"
	ignores attitude = "ignores"
	denies  attitude = "denies"
	drips   attitude = "drips"   // a few bytes at a time
	dawdles attitude = "dawdles" // whole answers, each later than the last
	bloats  attitude = "bloats"  // the largest reply
	quits   attitude = "quits"   // it falls silent altogether
)

// stonewall is a liar's plan for its peers' recovery. Drawing an attitude for each kind of question
// searches every way to help with one stage and hold up the next.
type stonewall struct {
	attitudes [catchup.Segments + 1]attitude
	lure      uint64 // it offers this many epochs more than it has
	stale     bool   // it answers from an old disk, whose certificates are still true

	queries map[uint64]catchup.Query // those that it has yet to answer
	old     *memstore.Disk
	delay   time.Duration
}

func (w *world) drawStonewall() stonewall {
	s := stonewall{lure: pick[uint64](w, 0, 0, 1, 1000), stale: w.oneIn(3)}
	for subject := range s.attitudes {
		s.attitudes[subject] = pick(w, helps, helps, helps, ignores, denies, denies, drips, dawdles, bloats, quits)
	}
	return s
}

func (l *liar) overhear(m replica.Message) {
	if q, ok := m.(catchup.Query); ok && l.means(stonewalls) {
		l.queries[q.ID] = q
	}
}

// answer sends a reply of the liar's replica, or whatever its attitude puts in that place.
func (l *liar) answer(peer int, reply catchup.Reply) {
	w := l.w
	send := func() { w.post(l.node, group.Outgoing{Peer: peer, Bulk: true, Data: replica.Encode(reply)}) }
	q, asked := l.queries[reply.ID]
	delete(l.queries, reply.ID)
	if !asked || !l.means(stonewalls) {
		send()
		return
	}
	q.Subject = min(q.Subject, catchup.Segments) // a settled one is treated like any
	if l.stale && l.old != nil && q.Subject != catchup.Epochs {
		w.count("liar: stale state offered")
		reply = l.fromOldDisk(q)
	}
	w.count("liar: " + string(l.attitudes[q.Subject]) + " when asked for history or state")
	switch l.attitudes[q.Subject] {
	case quits:
		l.mute = true
		return
	case ignores:
		return
	case denies:
		reply.Body = nil
	case drips:
		reply.Body = reply.Body[:min(len(reply.Body), 1+w.rng.IntN(16))]
	case bloats:
		reply.Body = append(reply.Body, make([]byte, max(w.scaled(catchup.MaxBody)-len(reply.Body), 0))...)
		l.attitudes[q.Subject] = pick(w, bloats, denies) // it is dear
	case dawdles:
		l.delay = min(max(2*l.delay, 400*time.Millisecond), 15*time.Second)
		w.after(l.delay, send)
		return
	}
	send()
}

func (l *liar) fromOldDisk(q catchup.Query) (reply catchup.Reply) {
	server := catchup.NewServer(catchup.Config{Group: l.parser().Group, ChunkSize: l.w.limits.ChunkSize}, l.old.Disk, nil)
	for _, question := range []catchup.Query{{Subject: catchup.Offer}, q} {
		task, err := server.Ask(l.clock(), 0, question)
		must(err)
		reply, err = task.Run()
		must(err)
		_, err = server.Done(l.clock(), task)
		must(err)
	}
	return reply
}
