package group

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
)

// factRun says which run wrote an entry. A store that seems to be left may be the present one, under another name.
const factRun store.Fact = "group/run"

// leaveEvery is how often a member tries again to reach a backup that it has left.
const leaveEvery = 2 * time.Second

// Places is the owner's record of the stores that the member has had. Its methods run in jobs, and again after an error.
// Each gets the identity of the present store, if there is one.
type Places interface {
	// Adopt comes before the present store counts as the backup. It fails if another could then pass for current.
	Adopt(context.Context, objects.Identity, Disclaimer) error
	// Leave disclaims every other store, and forgets those for which that succeeds.
	Leave(context.Context, objects.Identity, Disclaimer) error
}

// A Disclaimer tells a store that the member has left it. It fails if the store has another identity.
type Disclaimer func(context.Context, objects.Store, objects.Identity) error

// leaving ends the claims of the backups that the member has left. No lapse does that: if the peers have left theirs
// too, the old backups know of none, and together would pass for current.
type leaving struct {
	busy, done bool             // a job runs; one has succeeded
	present    objects.Identity // of the store in use at the last job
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
	var present objects.Identity
	if b.stream != nil {
		present = b.stream.Origin()
	}
	if m.cfg.Backup.Places == nil || l.busy || l.done && l.present == present || b.spares() {
		return
	}
	if movedOn := b.stream == nil && !b.bound || b.stream != nil && b.stream.Whole(); !movedOn || !m.Reached(now, l.againAt) {
		return
	}
	l.busy, l.againAt = true, now.Add(leaveEvery)
	disclaim := backupSource{m.State(), b}.disclaimer()
	m.archivist.aside(func(ctx context.Context, _ func()) error {
		return m.cfg.Backup.Places.Leave(ctx, present, disclaim)
	}, func(now time.Time, err error) {
		*l = leaving{done: err == nil, present: present, problem: err, againAt: now.Add(leaveEvery)}
	})
}

func (s backupSource) disclaimer() Disclaimer {
	b, reach := s.b, s.Reach()
	inUse := func(facts store.Changes) bool { return bytes.Equal(facts[factRun], b.run()) }
	return func(ctx context.Context, old objects.Store, id objects.Identity) error {
		return b.placeIn(old).Disclaim(ctx, id, b.cfg.Identity, reach, inUse)
	}
}

func (s backupSource) Adopter() func(context.Context, objects.Identity) error {
	places, disclaim := s.b.cfg.Backup.Places, s.disclaimer()
	return func(ctx context.Context, present objects.Identity) error {
		if places == nil {
			return nil
		}
		return places.Adopt(ctx, present, disclaim)
	}
}

func (b *backing) run() []byte { return binary.AppendUvarint(nil, b.cfg.Incarnation) }

// LeftBackups returns why a backup that the member has left may still pass for current, or nil.
func (m *Member) LeftBackups() error { return m.backing.leaving.problem }
