package group

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"quorate/internal/identity/charter"
)

// Config says who a member is.
type Config struct {
	Charter  *charter.Charter
	Identity ed25519.PrivateKey // a member's
	// Incarnation must be random at every start. It tells this run's blocks and questions from those of
	// an earlier run, which an old disk may have forgotten.
	Incarnation uint64
	Parser      *Parser
	Limits      Limits
	Backup      Backup
	Log         *slog.Logger
	LiftsHalt   func(cause [32]byte) bool // whether to drop a stored halt; nil for never
}

// Self returns the member's place in its era's committee.
func (c *Config) Self() (int, error) {
	self, ok := c.Parser.Committee.Member(c.Identity.Public().(ed25519.PublicKey))
	if !ok {
		return 0, errors.New("these keys belong to no member of the charter")
	}
	return self, nil
}

// Limits are a member's sizes and intervals. The simulation shrinks them to reach rare paths.
type Limits struct {
	// These three are part of the protocol, and the same at every signer. An epoch is a checkpoint
	// once that many epochs, or that many bytes of payloads, were ordered since the last. All signers
	// stop for one at the same moment, so its size sets the tail of the wait under load.
	CheckpointEpochs, CheckpointBytes int
	EpochBytes                        int // of payloads in one epoch; the rest is proposed again

	SyncEvery      time.Duration // how often checkpoints are made durable, which bounds the work at a restart
	HistoryBytes   int64         // ordered epochs kept for peers to replay
	BackupLogBytes int           // of a backup's log between two of its checkpoints
	ChunkSize      int           // of history and of copies of the state; a peer's smaller chunk of a state is refused
	LendFrom       int           // bytes of payloads from which an epoch is left to a [Loan]; 0 for never
}

// DefaultLimits returns the limits of a real signer.
func DefaultLimits() Limits {
	return Limits{
		CheckpointEpochs: 512, CheckpointBytes: 1 << 20, EpochBytes: 6 << 20,
		SyncEvery: 3 * time.Second, HistoryBytes: 768 << 20, BackupLogBytes: 32 << 20, ChunkSize: 2 << 20,
	}
}
