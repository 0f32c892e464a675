package signer

import (
	"context"
	"slices"
	"strings"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
)

// Health describes a signer as it sees itself. It is for operators, and promises nothing to clients.
type Health struct {
	Member int    // or NoSeat
	Phase  string // recovering, catching-up, snapshot, ready, no-quorum, restored, halted, unresponsive, waiting, retired or stopped
	Detail string
	Stalls []replica.Stall // what keeps payments from going through
	Lacks  []replica.Lack  // not for requesters
	Delays []replica.Stall // likewise
	// UnconfirmedSince is when the oldest unconfirmed template came to be that, or zero.
	UnconfirmedSince time.Time
	// FrozenSince is when the oldest deposit that is still frozen was, or zero.
	FrozenSince time.Time

	FirstRetired    bool // so Stalls has no cause of one treasury
	Ready           bool // it takes clients' calls, and is level with its group
	Signing         bool
	LedgerConnected bool
	Witness         bool // its disk counts for peers that are recovering
	Paused          bool

	VectorSigning    bool   // it is in use
	VectorSignatures uint64 // inputs signed by it in this run
	SigningAlarm     string // why a check of its own signatures failed, if one ever has
	WalletWarning    string // if it lacks a wallet key, or holds a new wallet back
	MissingWallets   []int  // the open ones that count on a key which it has not loaded

	DiskWarning string // it is slow, it holds the backup too, or it or the ledger node's is running out of room
	LedgerLow   bool   // the ledger node's disk is
	Syncs       group.SyncTimes

	Era, Round, Epoch uint64
	Peers             []PeerHealth      // all members, itself included, in the charter's order
	Summary           treasury.Summary  // of treasury 0
	Overview          treasury.Overview // of all treasuries
	Queued            int               // requests waiting for a block
	Unsigned          int               // planned templates that the ledger has not shown yet
	Signatures        uint64            // inputs signed in this run
	Widened           uint64            // signing timeouts in this run
	Disk              group.Upkeep
	DamagedAt         int64 // when a file was last found damaged in this run, as a Unix time, or 0
	// Waits holds the recent wait of each stage: order, vote, sign and confirm.
	Waits map[string]time.Duration
}

// NoSeat is the [Health.Member] of a signer that is [Waiting] or [Retired].
const NoSeat = -1

// Of returns the health with the stalls and the pause of treasury n, in place of treasury 0's. It may call own for
// that one's [Signer.TreasuryStalls].
func (h Health) Of(n uint32, own func() []replica.Stall) Health {
	if n != 0 || h.FirstRetired {
		h.Stalls = append(slices.DeleteFunc(slices.Clone(h.Stalls), func(s replica.Stall) bool { return s.Cause.OfTreasury() }), own()...)
		h.Paused = slices.ContainsFunc(h.Stalls, func(s replica.Stall) bool { return s.Cause == replica.Paused })
	}
	return h
}

// PeerHealth describes one member of the group.
type PeerHealth struct {
	Name           string
	Connected      bool
	Keyless        bool // it has no key of the wallet, so it signs no payment
	Unable         bool // it says that it recovers, has halted, or lacks the ledger or a wallet key
	Timely         bool // its blocks are making their rounds
	Twins          bool // it has signed two blocks for one round
	Problem        string
	Neglects       []replica.Duty // what it is overdue with, though it is connected
	Speaks         int            // the latest rules that its program knows, by its last ordered block; 0 if unknown
	Lag            uint64         // rounds since its latest block
	Sent, Received uint64         // bytes
}

// levelWithin is how long a signer has to show that it is ready. One that hears nobody knows it by then.
const levelWithin = 1500 * time.Millisecond

// Health describes the signer as it is now. It is ready only if a quorum has answered it since this call began.
func (s *Signer) Health() Health {
	if b := s.standingBy(); b != nil {
		return b.describe()
	}
	if h := s.ownView((*loop).viewUnlessReady); !h.Ready {
		return h
	}
	ctx, cancel := context.WithTimeout(context.Background(), levelWithin)
	defer cancel()
	_, err := ask(ctx, s, func(l *loop, now time.Time, answer func(struct{}, error)) {
		l.replica.CheckLevel(now, func(err error) { answer(struct{}{}, err) })
	})
	h := s.ownView((*loop).view)
	if h.Ready && err != nil {
		h.Ready, h.Phase, h.Detail = false, "catching-up", "it could not show in time that it is level with a quorum"
	}
	return h
}

// ownView is what the signer knows without asking. If the loop does not answer, it says so, beside older figures.
func (s *Signer) ownView(view func(*loop, time.Time) Health) Health {
	ctx, cancel := context.WithTimeout(context.Background(), longestTurn)
	defer cancel()
	h, err := ask(ctx, s, func(l *loop, now time.Time, answer func(Health, error)) { answer(view(l, now), nil) })
	if err == nil {
		return h
	}
	if b := s.standingBy(); b != nil {
		return b.describe()
	}
	stale := *s.health.Load()
	reason := unresponsiveReason(stale.Phase)
	stale.Ready, stale.Signing, stale.Phase, stale.Detail = false, false, string(replica.Unresponsive), reason
	stale.Stalls = []replica.Stall{{Cause: replica.Unresponsive, Reason: reason}}
	if ctx.Err() == nil {
		stale.Phase, stale.Detail, stale.Stalls = "stopped", "", nil
		if err := s.Err(); err != nil {
			stale.Detail = err.Error()
		}
	}
	return stale
}

// viewUnlessReady leaves a ready signer to be described once a quorum has answered it.
func (l *loop) viewUnlessReady(now time.Time) Health {
	if l.replica.Ready(now) {
		return Health{Ready: true}
	}
	return l.view(now)
}

func (l *loop) view(now time.Time) Health {
	l.keepUp(now) // or the log would have what this shows only at the end of the turn
	h := l.describe(now)
	l.health.Store(&h)
	return h
}

// BackupSharedWarning fails nothing, since a local folder may be what the operator meant.
const BackupSharedWarning = "the backup's folder shares a file system with the data, and would be lost with it"

func (l *loop) describe(now time.Time) Health {
	r := l.replica.Report(now)
	h := Health{
		Member: l.self, Phase: r.Phase, Detail: r.Detail, Stalls: r.Stalls, Lacks: l.replica.Lacks(), FirstRetired: l.replica.FirstRetired(),
		FrozenSince: l.replica.FrozenSince(), Delays: l.replica.Delays(now), UnconfirmedSince: l.replica.UnconfirmedSince(),
		Ready: r.Ready, Signing: r.Signing, LedgerConnected: r.LedgerConnected, Witness: r.Intact,
		Era: r.Era, Round: r.Round, Epoch: r.Epoch, Queued: r.Queued, Unsigned: r.Unsigned,
		Signatures: r.Signatures, Widened: r.Widened, Disk: l.replica.Upkeep(), DamagedAt: l.damagedAt.Load(),
		Waits: map[string]time.Duration{
			"order": r.Waits.Order, "vote": r.Waits.Vote, "sign": r.Waits.Sign, "confirm": r.Waits.Confirm,
		},
	}
	h.Syncs, h.DiskWarning = r.Syncs, strings.Trim(l.cfg.Room.Reading().Warning()+"; "+r.Syncs.Warning(), "; ")
	if h.LedgerLow = l.replica.LedgerLow(); h.LedgerLow {
		h.DiskWarning = strings.TrimPrefix(h.DiskWarning+"; the ledger node's disk is running out of room", "; ")
	}
	if shared := l.cfg.BackupShared; shared != nil && shared.Load() {
		h.DiskWarning = strings.TrimPrefix(h.DiskWarning+"; "+BackupSharedWarning, "; ")
	}
	missing := l.committee.Missing(l.self, l.members.wallets.Has)
	h.WalletWarning = l.walletWarning(missing)
	for _, w := range missing {
		h.MissingWallets = append(h.MissingWallets, w.Number())
	}
	h.VectorSigning, h.VectorSignatures = l.members.wallets.Vector(), l.members.wallets.VectorSignatures()
	if cause := l.cfg.SigningAlarm.Cause(); cause != nil {
		h.SigningAlarm = cause.Error()
	}
	for i, link := range l.links.Peers() {
		h.Peers = append(h.Peers, PeerHealth{
			Name: l.committee.Card(i).Name, Connected: link.Heard || i == l.self, Keyless: !l.committee.HoldsAll(i), Problem: link.Problem,
			Timely: !r.Absent.Has(i), Twins: r.Twins.Has(i), Lag: max(r.Round, r.Latest[i]) - r.Latest[i],
			Sent: link.Sent, Received: link.Received, Neglects: l.replica.Neglected(i), Unable: l.replica.Unable().Has(i),
		})
	}
	if status := l.replica.Status(); status != nil {
		h.Summary, h.Overview = status.First.Summary, status.Overview
		h.Paused = status.First.Rules.Paused || h.Overview.GroupPaused
		for i := range h.Peers {
			h.Peers[i].Speaks = status.Members[i].Speaks
		}
	}
	return h
}
