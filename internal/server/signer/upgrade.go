package signer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"quorate/internal/base/durable"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/past/cut"
)

// eventsPerPeer bounds the messages of one peer that wait for an upgrade, so that none crowds the others out.
const eventsPerPeer = 1024

// upgrade is a life of a signer that has yet to go through the cut. It talks only to its peers: the signer turns
// every call away meanwhile. Each life ends with one step that changes the folder.
type upgrade struct {
	*Signer
	*disk
	cut    *cut.Signer
	parser *group.Parser // hides the tenure's
	events chan func(now time.Time)
	queued []atomic.Int64 // by peer: bytes of its messages in events
	step   cut.Step

	report   atomic.Pointer[progress]
	logged   string
	loggedAt time.Time
}

func newUpgrade(s *Signer, d *disk) (*upgrade, error) {
	size := s.Charter().Size()
	u := &upgrade{Signer: s, disk: d, parser: cut.NewParser(s.Charter()), queued: make([]atomic.Int64, size)}
	u.events = make(chan func(time.Time), eventsPerPeer*size)
	cfg := s.replicaConfig(d)
	var err error
	if u.cut, err = cut.Open(time.Now(), cut.Config{Config: cfg.Member(), Filters: d.filters, Draft: d.folder.Draft(), Word: cfg.LiftHalt}, d.folder.Disk); err != nil {
		return nil, err
	}
	u.report.Store(&progress{cut.Report{Detail: "upgrading: looking for its peers"}, replica.Recovering})
	return u, nil
}

// post drops an event if too many wait, as a link does. The member asks again for whatever it lacks.
func (u *upgrade) post(event func(time.Time)) bool {
	select {
	case u.events <- event:
		return true
	default:
		return false
	}
}

// receive runs on a link's goroutine. What doesn't parse is no fault: peers that are past the cut send it.
func (u *upgrade) receive(from int, data []byte) {
	queued, cost := &u.queued[from], int64(max(len(data), peerBudget/eventsPerPeer))
	if queued.Load() > peerBudget {
		return
	}
	m, err := u.parser.Parse(data)
	if err == nil && u.post(func(now time.Time) { queued.Add(-cost); u.cut.Receive(now, from, m) }) {
		queued.Add(cost)
	}
}

func (u *upgrade) run(ctx context.Context, work *crew) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for u.step == cut.Wait && u.Committee().Era() == 0 { // a signer that has missed a change of members has missed the cut
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-u.links.Changed():
		case <-u.inbox.ready:
		case event := <-u.events:
			event(time.Now())
		}
		now, unheard := time.Now(), u.unheard()
		for range len(u.events) {
			(<-u.events)(now)
		}
		u.cut.Unlinked(unheard)
		if u.cut.Copies().Restored {
			u.answerOperator(now, u)
		}
		out, err := u.cut.Advance(now)
		if err != nil {
			return
		}
		u.send(out.Send)
		u.startJobs(ctx, work, out)
		u.publish(u.cut.Report(order.Everyone(u.Charter().Size()) &^ unheard))
		if u.step = u.cut.Step(); !out.Wake.IsZero() {
			timer.Reset(time.Until(out.Wake))
		}
	}
}

// Point implements [restoredMember].
func (u *upgrade) Point() (replica.Point, error) {
	if u.cut.State() == nil {
		return replica.Point{}, replica.ErrNoPoint
	} else if old := u.cut.Plan(); old != nil {
		return replica.ReadPoint(u.committee, u.cut.Member, old)
	}
	converted, err := u.cut.Convert() // past the cut, that only reads
	if err != nil {
		return replica.Point{}, err
	}
	return replica.ReadPoint(u.committee, u.cut.Member, converted)
}

// Vouch implements [restoredMember].
func (u *upgrade) Vouch(now time.Time, point string) error { return u.cut.Vouch(now, point) }

func (u *upgrade) startJobs(ctx context.Context, work *crew, out group.Effects) {
	handBack := func(event func(time.Time)) {
		select {
		case u.events <- event:
		case <-ctx.Done():
		}
	}
	for _, task := range out.Serve {
		work.Go(func() {
			reply, err := task.Run()
			handBack(func(now time.Time) { u.cut.Served(now, task, reply, err) })
		})
	}
	for _, sync := range out.Sync {
		work.Go(func() {
			err := sync.Run()
			handBack(func(now time.Time) { u.cut.Synced(now, sync, err) })
		})
	}
}

// publish keeps a report for callers, and logs its changes at a pace that a person can read.
func (u *upgrade) publish(report cut.Report) {
	r := progress{report, replica.Recovering}
	if copies := u.cut.Copies(); r.Halted {
		r.cause = replica.Halted
	} else if copies.Restored {
		r.cause, r.Detail = replica.Restored, replica.ExplainRestored(u.committee, copies)+u.cut.Advice()
	}
	u.report.Store(&r)
	if r.Detail != u.logged && time.Since(u.loggedAt) >= progressInterval {
		u.logged, u.loggedAt = r.Detail, time.Now()
		u.cfg.Log.Warn(string(r.cause), "detail", r.Detail)
	}
}

// progress is a report, with the cause under which health shows it.
type progress struct {
	cut.Report
	cause replica.Cause
}

func (u *upgrade) abandon(cause error) { u.cut.OK(cause) }

// close takes the step for which the life ended, if any.
func (u *upgrade) close() error {
	if err := errors.Join(u.cut.Close(), u.filters.Close(), u.keepOldFiles()); err != nil || u.step == cut.Wait {
		return errors.Join(err, u.folder.Close())
	}
	release := u.folder.Close
	if u.folder.Draft() {
		u.cfg.Log.Info("a quorum runs this release; from now on the old one can't open this folder")
		release = u.folder.Switch
	}
	if err := release(); err != nil || u.step != cut.Begin {
		return err
	}
	era, _ := u.cut.NextEra()
	u.cfg.Log.Info("a quorum has signed the converted state; beginning a new era", "era", era.Number, "after_epoch", era.Base)
	return store.Convert(u.cfg.Dir, u.options, store.EmptyLogs, u.cut.Begin)
}

// keepReplaced is a file in the data folder. While it is there, the signer deletes nothing that was replaced.
const keepReplaced = "KEEP_REPLACED"

// keepOldFiles must come before a draft replaces the old release's disk. The draft may have its state from peers
// that were restored, and then that disk may have the only record of a request.
func (u *upgrade) keepOldFiles() error {
	if u.step == cut.Wait || !u.folder.Draft() {
		return nil
	}
	path := filepath.Join(u.cfg.Dir, keepReplaced)
	u.cfg.Log.Info("keeping the old release's files until you delete this one", "file", path)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return durable.SyncName(path)
}

func (s *Signer) keepsReplaced() bool {
	_, err := os.Stat(filepath.Join(s.cfg.Dir, keepReplaced))
	return !errors.Is(err, fs.ErrNotExist)
}

func (u *upgrade) refusal() error {
	return &request.Error{Code: request.CodeRecovering, Message: u.report.Load().Detail, RetryAfter: time.Second}
}

func (u *upgrade) describe() Health {
	r := u.report.Load()
	cause := r.cause
	h := Health{Member: u.self, Phase: string(cause), Detail: r.Detail, Stalls: []replica.Stall{{Cause: cause, Reason: r.Detail}}, Epoch: r.Epoch}
	for i, link := range u.links.Peers() {
		h.Peers = append(h.Peers, PeerHealth{
			Name: u.committee.Card(i).Name, Connected: link.Heard || i == u.self, Problem: link.Problem, Sent: link.Sent, Received: link.Received,
		})
	}
	return h
}
