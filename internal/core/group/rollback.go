package group

import "time"

// rollbackCheck is what the backup has said of the member's disk in this run.
//
// A disk that was rolled back can't tell, but its backup has the blocks that it has forgotten. So a member signs nothing
// while it knows its backup to be ahead, even if it has lapsed or chosen progress. Its peers may yet bring it that far.
//
// A backup that is out of reach shows nothing, and three such disks would pass for sound among themselves. So a member
// is nobody's intact peer until its backup has borne its disk out, or it has got level with peers that are intact.
type rollbackCheck struct {
	askedAt time.Time
	heard   bool // the backup has answered, failed or run out of time
	ahead   bool // it has a block that the disk can't have made
	passed  bool // it has answered, and had no such block
}

// checkRollback takes the stream's findings. See [backup.Source] for reach.
func (b *backing) checkRollback(now time.Time, reach uint64) {
	c, before := &b.rollback, b.rollback
	if c.askedAt.IsZero() {
		c.askedAt = now
	}
	round, known := b.stream.Spared()
	c.ahead = round > reach
	c.passed = c.passed || b.stream.Begun()
	c.heard = c.heard || known || b.Reached(now, c.askedAt.Add(backupOverdue))
	if c.ahead != before.ahead || c.heard != before.heard {
		b.Wake(now)
	}
}

// unchecked reports whether the member's disk may have been rolled back, for all that its backup and its peers have shown.
func (b *backing) unchecked() bool {
	consults := b.stream != nil && !b.cfg.Backup.Optional && !b.spares()
	return consults && !b.rollback.passed && b.recovery.stage == Levelling
}
