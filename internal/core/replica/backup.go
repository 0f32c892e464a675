package replica

import (
	"cmp"
	"fmt"
	"time"

	"quorate/internal/core/backup"
	"quorate/internal/core/group"
	"quorate/internal/identity/charter"
)

// BackedUp is [group.Member.BackedUp].
func (r *Replica) BackedUp(now time.Time, j *backup.Job, err error) { r.member.BackedUp(now, j, err) }

// LeftBackups is [group.Member.LeftBackups].
func (r *Replica) LeftBackups() error { return r.member.LeftBackups() }

func (r *Replica) backupStalls() []Stall {
	if reason := cmp.Or(r.member.Unbacked(), r.member.Unarchived()); reason != "" {
		return []Stall{{Unbacked, reason}}
	}
	return nil
}

// explainHearing adds to [ExplainRestored] why the signer's backup doesn't count as current.
func explainHearing(ch *charter.Charter, h *group.Hearing) string {
	const restored = ". This signer was restored from its backup, "
	switch {
	case h == nil:
		return ""
	case h.Lapsed:
		return restored + "but it went on without that backup"
	case h.Objectors != 0:
		return restored + "but these peers say that they hold later blocks of it: " + namesIn(ch, h.Objectors)
	case h.Lacking == 0:
		return restored + "and gives its other peers a moment to answer"
	}
	return restored + fmt.Sprintf("which counts as current once %d more peers are up, each on its disk or a current backup", h.Lacking)
}
