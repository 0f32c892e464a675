package replica

import (
	"cmp"
	"time"

	"quorate/internal/core/backup"
)

// BackedUp is [group.Member.BackedUp].
func (r *Replica) BackedUp(now time.Time, j *backup.Job, err error) { r.member.BackedUp(now, j, err) }

func (r *Replica) backupStalls() []Stall {
	if reason := cmp.Or(r.member.Unbacked(), r.member.Unarchived()); reason != "" {
		return []Stall{{Unbacked, reason}}
	}
	return nil
}
