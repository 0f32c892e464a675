package group

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
)

// factRun says which run wrote an entry. A store that seems to be left may be the present one, under another name.
const factRun store.Fact = "group/run"

// leaveEvery is how often a member tries again to reach a backup that it has left.
const leaveEvery = 2 * time.Second

// leaving ends the claims of the backups that the member has left. No lapse does that: if the peers have left theirs
// too, the old backups know of none, and together would pass for current.
type leaving struct {
	busy    bool // a job runs, or one has succeeded
	problem error
	againAt time.Time
}

// leave waits until the member no longer needs the old backup: it has a whole new one, or may go on with none.
func (m *Member) leave(now time.Time) {
	b, l := m.backing, &m.backing.leaving
	if m.cfg.Backup.Leave == nil || l.busy || b.spares() {
		return
	}
	if movedOn := b.stream == nil && !b.bound || b.stream != nil && b.stream.Whole(); !movedOn || !m.Reached(now, l.againAt) {
		return
	}
	l.busy = true
	reach := backupSource{m.State(), b}.Reach()
	inUse := func(facts store.Changes) bool { return bytes.Equal(facts[factRun], b.run()) }
	m.archivist.aside(func(ctx context.Context, _ func()) error {
		return m.cfg.Backup.Leave(func(old objects.Store) error {
			if b.stream != nil && b.stream.WasAt(b.placeIn(old)) {
				return nil
			}
			return b.placeIn(old).Disclaim(ctx, m.cfg.Identity, reach, inUse)
		})
	}, func(now time.Time, err error) {
		*l = leaving{err == nil, err, now.Add(leaveEvery)}
	})
}

func (b *backing) run() []byte { return binary.AppendUvarint(nil, b.cfg.Incarnation) }

// LeftBackups returns why a backup that the member has left may still pass for current, or nil.
func (m *Member) LeftBackups() error { return m.backing.leaving.problem }
