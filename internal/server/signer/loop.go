package signer

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/server/peer"
)

// liftHalt is the file in the data folder with which an operator lifts a stored halt, once. It holds the transaction's id.
const liftHalt = "LIFT_HALT"

// loop is one life of a signer: one open data folder, and its replica. Only run's goroutine touches it.
type loop struct {
	*Signer
	folder  *store.Folder
	filters *ids.Cache
	replica *replica.Replica
	ctx     context.Context // ends with this life
	work    *sync.WaitGroup // the goroutines that must end before the folder closes

	dropFeed     context.CancelCauseFunc // set while a goroutine reads the ledger's feed, or waits to try again
	refilling    bool                    // likewise for the second stream
	subscribers  []subscriber
	diary        diary
	watchdog     watchdog
	share        time.Duration // of a turn, for calls and for streams
	beganEmpty   bool          // and is not yet level, so its policy may be one that it has seen replaced
	freezes      int           // of the process, as far as the replica knows
	feedLost     bool          // the log has the error with which the last stream failed
	pingedAt     time.Time
	complainedAt time.Time
}

func newLoop(s *Signer) (*loop, error) {
	liftFile := filepath.Join(s.cfg.Dir, liftHalt)
	lifted, err := os.ReadFile(liftFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	folder, err := store.Open(s.cfg.Dir, s.storeOptions())
	if err != nil {
		return nil, err
	}
	fingerprint := s.cfg.Charter.Fingerprint()
	filters := s.cfg.Filters.NewCache(folder.Dir(), fingerprint[:], folder.State, s.cfg.Log)
	r, err := replica.Open(time.Now(), replica.Config{
		Charter: s.cfg.Charter, Identity: s.cfg.Keys.Identity, Incarnation: rand.Uint64(),
		Workers: runtime.NumCPU(), Limits: replica.DefaultLimits(), Filters: filters, Log: s.cfg.Log,
		LiftHalt: strings.TrimSpace(string(lifted)),
	}, folder.Disk)
	if err == nil && lifted != nil {
		err = os.Remove(liftFile)
	}
	if err != nil {
		return nil, errors.Join(err, filters.Close(), folder.Close())
	}
	l := &loop{
		Signer: s, folder: folder, filters: filters, replica: r, diary: diary{log: s.cfg.Log}, watchdog: watchdog{log: s.cfg.Log},
		share: minShare, beganEmpty: r.Treasury() == nil,
	}
	l.publishPolicy()
	return l, nil
}

// close returns the error that ended this life, if any.
func (l *loop) close() error {
	l.endStreams(errStopped)
	return errors.Join(l.replica.Close(), l.filters.Close(), l.folder.Close())
}

// run returns when ctx ends or the replica fails.
func (l *loop) run(ctx context.Context, work *sync.WaitGroup) {
	l.ctx, l.work = ctx, work
	l.noteLinks()
	work.Go(func() { l.keepScrubbing(ctx) })
	timer := time.NewTimer(0)
	defer timer.Stop()
	var events []event
	var alarm time.Time
	defer l.watchdog.endTurn()
	for {
		hung := l.watchdog.endTurn() >= replica.AwayAfter
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			alarm = time.Time{}
		case <-l.links.Changed():
			l.noteLinks()
		case <-l.inbox.ready:
		}
		events = l.inbox.take(events)
		now := time.Now()
		l.watchdog.beginTurn(now)
		if freezes := l.links.Freezes(now); hung || freezes > l.freezes {
			l.freezes = freezes
			l.replica.Thawed()
		}
		l.replica.SetBacklog(l.links.Backlog(now))
		for _, e := range events {
			e(l, now)
		}
		l.takeCalls(now)
		advanced := time.Now()
		out, err := l.replica.Advance(advanced)
		if err != nil {
			return
		}
		l.silent.Store(uint32(out.Silent))
		l.send(out.Send)
		if out.Rounds > 0 {
			l.replica.SetIdleDelay(rounds.add(now, out.Rounds, runtime.NumCPU()))
			l.replica.SetSpeedup(processGovernor().speedup(now))
		}
		l.startJobs(out)
		if out.EndStream && l.dropFeed != nil {
			l.dropFeed(errDropFeed)
		}
		l.startFollowing()
		l.startRefilling()
		now = time.Now()
		l.share = max(minShare, now.Sub(advanced))
		l.publishPolicy()
		wake := order.Earliest(out.Wake, l.publish(now))
		l.keepUp(now)
		// An alarm that proves needless costs less than setting the timer on every turn.
		if !wake.IsZero() && (alarm.IsZero() || wake.Before(alarm)) {
			alarm = wake
			timer.Reset(wake.Sub(now))
		}
	}
}

// send gives each peer its live messages in one call, so that they share a write.
func (l *loop) send(out []replica.Outgoing) {
	var peers order.Set
	for _, m := range out {
		if m.Bulk {
			l.links.Send(m.Peer, peer.Bulk, m.Data)
		} else {
			peers = peers.With(m.Peer)
		}
	}
	for to := range peers.All() {
		var messages [][]byte
		for _, m := range out {
			if m.Peer == to && !m.Bulk {
				messages = append(messages, m.Data)
			}
		}
		l.links.Send(to, peer.Live, messages...)
	}
}

// postBack posts the result of work that this life started. A later life ignores it.
func (l *loop) postBack(e func(now time.Time)) {
	l.inbox.post(func(current *loop, now time.Time) {
		if current == l {
			e(now)
		}
	})
}

// noteLinks tells the replica whom it can't hear.
func (l *loop) noteLinks() {
	var unheard order.Set
	for member, link := range l.links.Peers() {
		if !link.Heard {
			unheard = unheard.With(member)
		}
	}
	l.replica.Unlinked(unheard)
}

// keepUp keeps the log.
func (l *loop) keepUp(now time.Time) {
	if t := l.replica.Treasury(); t != nil {
		l.diary.noteRefusals(now, t.Refusals())
	}
	l.farBehind.Store(l.replica.FarBehind())
	if !l.replica.Ready(now) || l.diary.phase != "ready" {
		r := l.replica.Report(now)
		l.diary.notePhase(now, r.Phase, r.Detail)
	}
	l.diary.noteStalls(l.replica.Stalls(now))
	for peer := range l.cfg.Charter.Members {
		l.diary.noteNeglect(peer, l.cfg.Charter.Members[peer].Name, l.replica.Neglected(peer))
	}
}
