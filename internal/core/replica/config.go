package replica

import (
	"crypto/ed25519"
	"log/slog"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/uptime"
	"quorate/internal/core/group"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
)

// Config says who a replica is.
type Config struct {
	// Committee is the latest that the caller knows. [Open] puts that of the disk's era in its place. If that is an
	// earlier one, the replica opens [Replica.Leaving].
	*charter.Committee
	Identity ed25519.PrivateKey // a member's, in the disk's era
	// HasKey reports whether the caller can sign with a wallet key by now. Nil stands for all.
	HasKey func(bitcoin.PublicKey) bool
	// Incarnation must be random at every start. It tells this run's blocks and questions from those of
	// an earlier run, which an old disk may have forgotten.
	Incarnation uint64
	Workers     int // signing jobs that the caller can run at once
	Limits      Limits
	Backup      group.Backup
	Filters     *ids.Cache // nil keeps the id index's filters in memory only
	Log         *slog.Logger
	LiftHalt    string // the id of a transaction, an epoch, or the name of a point: a halt on it is dropped
	// MayBeForged says that the caller has yet to search the history for forged deposits, which it does before it delivers
	// a stream. No read is answered until a stream is vetted, even if the ledger is out of reach.
	MayBeForged bool
	// Uptime reads the host's clock that nobody can set. If it is nil, waits go by the wall clock.
	Uptime func() uptime.Reading
	// PaceViews runs clients' reads for a part of a turn, by calling next at least once. That runs one, and reports
	// whether more wait. The rest wait for later turns. If it is nil, each turn runs them all.
	PaceViews func(next func() (more bool))
}

func (c *Config) uptime() uptime.Reading {
	if c.Uptime == nil {
		return uptime.Reading{}
	}
	return c.Uptime()
}

// cores returns how many cores the pace and the limit on intake allow for.
func (c *Config) cores() int { return min(c.Workers, 4) }

// Limits are a replica's sizes and intervals. The simulation shrinks them to reach rare paths.
type Limits struct {
	group.Limits

	Speaks      int           // the latest plan that it asks for; the simulation lowers it to keep a group on an earlier one
	FeedEntries int           // of the ledger, kept and not yet applied
	BriefFrom   int           // bytes of deposits, from which only some signers report an entry whole
	Queued      int           // one requester's requests waiting for a block; more are turned away
	QueuedFor   time.Duration // and so are more than it has had places for in about this long
	// Intake pauses while more requests than this are admitted and not yet on the ledger. The first
	// limit is for one requester and each core, up to four. It is kept short because signers are chosen
	// when a template is planned, by their backlog then. The second applies to all while the
	// ledger is out of reach, and to each treasury's requests that wait for coins or a resume. See also [spare].
	// A slow group has lower limits: see [admission.unsubmittedLimit] and [admission.parkedLimit].
	Unsubmitted, Parked uint64
}

// DefaultLimits returns the limits of a real signer.
func DefaultLimits() Limits {
	return Limits{
		Limits: group.DefaultLimits(), Speaks: treasury.Version, FeedEntries: treasury.ReportWindow, BriefFrom: 1 << 10,
		Queued: 16_000, QueuedFor: 500 * time.Millisecond, Unsubmitted: 30_000, Parked: 300_000,
	}
}
