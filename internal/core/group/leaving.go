package group

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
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
	busy, done bool // a job runs; one has succeeded
	problem    error
	againAt    time.Time // when the next job is due, or the running one overdue
}

var errLeftHangs = errors.New("an earlier backup doesn't answer, and could still pass for current: " +
	"bring it back, or destroy it, delete the file BACKUP-… that names it, and restart. " +
	"If it is the present backup under an old name, destroy nothing")

// leave waits until the member no longer needs the old backup: it has a whole new one, or may go on with none.
func (m *Member) leave(now time.Time) {
	b, l := m.backing, &m.backing.leaving
	if l.busy && l.problem == nil && m.Reached(now, l.againAt) { // on a hung mount a job never returns
		l.problem = errLeftHangs
	}
	if m.cfg.Backup.Leave == nil || l.busy || l.done || b.spares() {
		return
	}
	if movedOn := b.stream == nil && !b.bound || b.stream != nil && b.stream.Whole(); !movedOn || !m.Reached(now, l.againAt) {
		return
	}
	l.busy, l.againAt = true, now.Add(leaveEvery)
	reach := backupSource{m.State(), b}.Reach()
	inUse := func(facts store.Changes) bool { return bytes.Equal(facts[factRun], b.run()) }
	m.archivist.aside(func(ctx context.Context, _ func()) error {
		return m.cfg.Backup.Leave(func(old objects.Store) error {
			err := b.placeIn(old).Disclaim(ctx, m.cfg.Identity, reach, inUse)
			// Folders on two file systems can have one identity, so only one that has vanished can have been renamed.
			if errors.Is(err, fs.ErrNotExist) && b.stream != nil && b.stream.WasAt(b.placeIn(old)) {
				return nil
			}
			return err
		})
	}, func(now time.Time, err error) {
		*l = leaving{done: err == nil, problem: err, againAt: now.Add(leaveEvery)}
	})
}

func (b *backing) run() []byte { return binary.AppendUvarint(nil, b.cfg.Incarnation) }

// LeftBackups returns why a backup that the member has left may still pass for current, or nil.
func (m *Member) LeftBackups() error { return m.backing.leaving.problem }
