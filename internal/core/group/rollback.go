package group

import "time"

// rollbackCheck is what the backup has said of the member's disk in this run.
//
// A disk that was rolled back can't tell, but its backup has the blocks that it has forgotten. So a member signs nothing
// while it knows its backup to be ahead, even if it has lapsed or chosen progress. Its peers may yet bring it that far.
type rollbackCheck struct {
	askedAt time.Time
	heard   bool // the backup has answered, failed or run out of time
	ahead   bool // it has a block that the disk can't have made
}

// checkRollback takes the stream's findings. See [backup.Source] for reach.
func (b *backing) checkRollback(now time.Time, reach uint64) {
	c, before := &b.rollback, b.rollback
	if c.askedAt.IsZero() {
		c.askedAt = now
	}
	round, known := b.stream.Spared()
	c.ahead = round > reach
	c.heard = c.heard || known || b.Reached(now, c.askedAt.Add(backupOverdue))
	if c.ahead != before.ahead || c.heard != before.heard {
		b.Wake(now)
	}
}
