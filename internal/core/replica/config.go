package replica

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
)

// Config says who a replica is.
type Config struct {
	Charter  *charter.Charter
	Identity ed25519.PrivateKey // a member's
	// Incarnation must be random at every start. It tells this run's blocks and questions from those of
	// an earlier run, which an old disk may have forgotten.
	Incarnation uint64
	Workers     int // signing jobs that the caller can run at once
	Limits      Limits
	Filters     *ids.Cache // nil keeps the id index's filters in memory only
	Log         *slog.Logger
	LiftHalt    string // the id of a transaction: a stored halt on it is dropped
}

func (c *Config) member() (int, error) {
	self, ok := c.Charter.Member(c.Identity.Public().(ed25519.PublicKey))
	if !ok {
		return 0, errors.New("these keys belong to no member of the charter")
	}
	return self, nil
}

// cores returns how many cores the pace and the limit on intake allow for.
func (c *Config) cores() int { return min(c.Workers, 4) }

// Limits are a replica's sizes and intervals. The simulation shrinks them to reach rare paths.
type Limits struct {
	// These three are part of the protocol, and the same at every signer. An epoch is a checkpoint
	// once that many epochs, or that many bytes of payloads, were ordered since the last. All signers
	// stop for one at the same moment, so its size sets the tail of the wait under load.
	CheckpointEpochs, CheckpointBytes int
	EpochBytes                        int // of payloads in one epoch; the rest is proposed again

	SyncEvery    time.Duration // how often checkpoints are made durable, which bounds the work at a restart
	HistoryBytes int64         // ordered epochs kept for peers to replay
	ChunkSize    int           // of history and of copies of the state; a peer's smaller chunk of a state is refused
	FeedEntries  int           // of the ledger, kept and not yet applied
	Queued       int           // one requester's requests waiting for a block; more are turned away
	QueuedFor    time.Duration // and so are more than it has had places for in about this long
	// Intake pauses while more requests than this are admitted and not yet on the ledger. The first
	// limit is for one requester and each core, up to four. It is kept short because signers are chosen
	// when a template is planned, by their backlog then. The second is for all, and applies while the
	// ledger is out of reach, and to requests that wait for coins or a resume. See also [spare].
	// A slow group has a lower limit than the first: see [admission.unsubmittedLimit].
	Unsubmitted, Parked uint64
}

// DefaultLimits returns the limits of a real signer.
func DefaultLimits() Limits {
	return Limits{
		CheckpointEpochs: 512, CheckpointBytes: 1 << 20, EpochBytes: 6 << 20,
		SyncEvery:    3 * time.Second,
		HistoryBytes: 768 << 20, ChunkSize: 2 << 20, FeedEntries: treasury.ReportWindow,
		Queued: 16_000, QueuedFor: 500 * time.Millisecond, Unsubmitted: 20_000, Parked: 300_000,
	}
}
