package group

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/core/order"
)

// rolledBack has the backup go on to round 100, and puts an image of the present disk back.
func (b *backed) rolledBack(to Backup) {
	image := b.bare.Clone()
	b.objects.Err = nil
	o := b.open(b.self, to).State().order
	for o.Next() <= 100 {
		o.Adopt(order.Epoch{Round: o.Next()})
	}
	o.Abstain(100)
	b.backing.ask()
	b.play(5 * time.Second)
	b.bare = image
}

func TestAMemberNeverGoesOnWhileItsBackupIsAheadOfItsDisk(t *testing.T) {
	for name, optional := range map[string]bool{"peers record a lapse": false, "progress was chosen": true, "it had lapsed": false} {
		b := foundedBacked(t, 0)
		to := Backup{Store: b.objects, Optional: optional}
		if b.open(0, to); name == "it had lapsed" {
			b.lapse()
		}
		b.rolledBack(to)
		b.stalled = true
		if b.open(0, to).backing.covers() {
			t.Errorf("%s: it may settle before it has heard its backup", name)
		}
		b.stalled = false
		allowed := b.needsBackup()
		b.hear(witness, 1, 2, 3, 4)
		b.hear(b.recorded(), 1, 2, 3, 4)
		b.objects.Err = errUnplugged // it has seen enough
		if b.play(time.Minute); allowed() || b.backing.covers() || strings.Contains(b.Unbacked(), "goes on") {
			t.Errorf("%s: it goes on, and says %q", name, b.Unbacked())
		}
	}
}

func TestALapsedMemberWaitsOnlyBrieflyForABackupThatHangs(t *testing.T) {
	b := foundedBacked(t, 0)
	b.lapse()
	b.stalled = true
	if b.open(0, Backup{Store: b.objects}).play(backupOverdue); !b.backing.covers() {
		t.Error("it still waits")
	}
}
