package replica

import (
	"crypto/ed25519"
	"log/slog"
	"time"

	"quorate/internal/charter"
)

// Config says who a replica is.
type Config struct {
	Charter  *charter.Charter
	Identity ed25519.PrivateKey // a member's
	// Life must be random at every start. It tells this run's blocks and questions from those of
	// an earlier run, which an old disk may have forgotten.
	Life    uint64
	Workers int // signing jobs that the caller can run at once
	Limits  Limits
	Log     *slog.Logger
}

// cores returns how many cores the pace and the limit on intake allow for.
func (c *Config) cores() int { return min(c.Workers, 4) }

// Limits are a replica's sizes and intervals. The simulation shrinks them to reach rare paths.
type Limits struct {
	FlushEvery   time.Duration // how often the planned state goes from memory to the store
	SyncEvery    time.Duration // how often that is made durable, which bounds the work at a restart
	HistoryBytes int64         // ordered epochs kept for peers to replay
	ChunkSize    int           // of history and snapshots; the same at every signer
	Queued       int           // requests waiting for a block; more are turned away
	// Intake pauses while more requests than this are admitted and not yet on the ledger. The first
	// limit is for each core, up to four. It is kept short because signers are chosen when a template
	// is planned, by their backlog then. The second applies while the ledger is out of reach, and to
	// requests that wait for coins or a resume.
	Unsubmitted, Parked uint64
}

// DefaultLimits returns the limits of a real signer.
func DefaultLimits() Limits {
	return Limits{
		FlushEvery: 250 * time.Millisecond, SyncEvery: 3 * time.Second,
		HistoryBytes: 768 << 20, ChunkSize: 2 << 20,
		Queued: 16_000, Unsubmitted: 12_000, Parked: 300_000,
	}
}
