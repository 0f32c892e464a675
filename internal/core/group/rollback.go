package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/backup"
)

var errBackupUnread = errors.New("it has yet to be compared with the data folder")

// rollbackCheck is what the backup has said of the member's disk in this run.
//
// A disk that was rolled back can't tell, and nor can an emptied one that has copied a state from such disks. But the backup
// has what they have forgotten. So while a member knows its backup to be ahead, it signs nothing, takes no operator's word
// and leaves the backup alone, even if it has lapsed or chosen progress. Its peers may yet bring it that far.
//
// A backup that is out of reach shows nothing, and three such disks would pass for sound among themselves. So a member
// is nobody's intact peer until its backup has borne its disk out, or it has got level with peers that are intact.
type rollbackCheck struct {
	askedAt time.Time
	heard   bool         // the backup has answered, failed or run out of time
	read    bool         // it has answered
	last    *backup.Last // its last entry, until the stream has taken it over
	ahead   error        // says what that has, and the disk lacks

	wroteUpTo uint64 // the disk's reach at its start, or when it last wrote to its backup

	// These are of the reading by a member that spares its backup.
	busy, answered bool
	answer         *backup.Last
	againAt        time.Time
	failure        error
}

// checkRollback holds the disk against the backup. It reads the state, so a repair must be able to follow it.
func (m *Member) checkRollback(now time.Time) {
	b, c := m.backing, &m.backing.rollback
	if b.stream == nil || m.state == nil {
		return
	}
	if c.askedAt.IsZero() || b.stream.Begun() {
		c.wroteUpTo = m.state.reach()
	}
	if c.askedAt.IsZero() {
		c.askedAt = now
	}
	if !b.spares() && !m.OK(b.stream.Date(now, m.isLater)) {
		return
	}
	heard, ahead := c.heard, c.ahead != nil
	switch found := b.stream.Found(); {
	case found != nil:
		c.read, c.last = true, found
	case b.stream.Begun():
		c.read, c.last = true, nil
	case c.read:
	case c.answered:
		c.read, c.last = true, c.answer
	case b.spares():
		m.readBackup(now)
	}
	c.ahead = m.state.lacks(c.last)
	c.heard = c.heard || c.read || cmp.Or(c.failure, b.stream.Problem()) != nil || b.Reached(now, c.askedAt.Add(backupOverdue))
	if c.heard != heard || (c.ahead != nil) != ahead {
		b.Wake(now)
	}
}

func (m *Member) readBackup(now time.Time) {
	b, c := m.backing, &m.backing.rollback
	if c.busy || !b.Reached(now, c.againAt) {
		return
	}
	c.busy = true
	var last *backup.Last
	place := b.placeIn(b.cfg.Backup.Store)
	m.archivist.aside(func(ctx context.Context, _ func()) (err error) {
		last, err = place.Last(ctx)
		return err
	}, func(now time.Time, err error) {
		c.busy, c.failure, c.againAt = false, err, now.Add(backupSlow)
		c.answered, c.answer = err == nil, last
	})
}

// lacks says what a backup has that the member's disk would have if it had not gone back, or returns nil.
//
// Rounds alone can't tell, since another history has the same numbers. The state must also have all that the backup's had.
// Only a disk that still has the last block which it had stored by then is excused: the entry and the member's next block
// are written at the same time, and a power loss can keep just the one. Nothing that was sent rests on such an entry.
//
// Epochs that no quorum had attested count only until the member is level with intact peers. It may have decided them with
// blocks that reached nobody, and the peers would need it to decide them again.
func (s *State) lacks(last *backup.Last) error {
	if last == nil {
		return nil
	}
	era, err := s.checkReach(last, s.reach())
	if err != nil {
		return err
	}
	t, traces := s.machine.(Tracer)
	tr := s.readTrace(last)
	switch {
	case !traces || tr.attested == nil || tr.durable.Round > 0 && s.remembers(tr.durable):
		return nil
	case era.Number == s.parser.Era.Number && tr.next > s.order.Next() && !s.recovery.matchesPeers():
		return fmt.Errorf("it goes up to epoch %d, and this data folder ends before that", tr.next-1)
	}
	kept, err := t.Keeps(tr.attested)
	if s.OK(err) && kept {
		return nil
	}
	return errors.New("it has requests, payments or changes of rules that this data folder lacks")
}

// reach returns the last round in which the member may have signed a block, by its disk.
func (s *State) reach() uint64 {
	return max(s.order.Last()+1, s.order.Frontier().Reach()+settlingRounds)
}

// checkReach returns a backup's era, and fails if the backup goes beyond a round of the member's era.
func (s *State) checkReach(last *backup.Last, reach uint64) (Era, error) {
	era, err := DecodeEra(last.Facts[store.Era])
	switch own := s.parser.Era.Number; {
	case err != nil || era.Number > own:
		return era, errors.New("it is of a later era than this data folder")
	case era.Number == own && last.Round > reach: // an earlier era's order may have run past its end
		return era, fmt.Errorf("it goes up to round %d, and this data folder ends before %d", last.Round, reach)
	}
	return era, nil
}

// isLater reports whether a store that the disk doesn't know was written after the one that it does. Peers may have
// brought the disk further since.
func (m *Member) isLater(last *backup.Last) (bool, error) {
	_, beyond := m.state.checkReach(last, m.backing.rollback.wroteUpTo)
	return beyond != nil || m.state.lacks(last) != nil, m.Err()
}

// CheckAgainstBackup fails if the member has a backup, and that doesn't show its disk to be the latest. Like
// [Member.RecallInPlace] it is for a member that will not run. It must have a state.
func (m *Member) CheckAgainstBackup(ctx context.Context) error {
	if m.archivist.place == nil {
		return nil
	}
	last, err := m.archivist.place.Last(ctx)
	if last == nil {
		return fmt.Errorf("its backup can't be read, and only that could show a folder that was rolled back: %w", cmp.Or(err, backup.ErrNone))
	}
	if err := m.state.lacks(last); err != nil {
		return fmt.Errorf("its backup is further on, so the folder is an old one, such as a disk image that was rolled back: %w", err)
	}
	return nil
}

// LackedTrace returns the [Tracer]'s trace in the member's backup, if that is ahead of its disk. Otherwise it returns nil.
func (s *State) LackedTrace() (trace []byte) {
	if c := &s.backing.rollback; c.ahead != nil {
		trace = s.readTrace(c.last).attested
	}
	return trace
}

func (s backupSource) Admit(last *backup.Last) error {
	c := &s.b.rollback
	if c.last != last {
		return errBackupUnread
	}
	return c.problem()
}

// problem adds advice to what is ahead.
func (c *rollbackCheck) problem() error {
	if c.ahead == nil {
		return nil
	}
	return fmt.Errorf("%w. Unless its peers bring it that far, move the folder away and run 'quorate backup restore'. "+
		"Do not name another backup: the group would forget what only this one has", c.ahead)
}

// unchecked reports whether the member's disk may have been rolled back, for all that its backup and its peers have shown.
func (b *backing) unchecked() bool {
	return b.unread() && !b.cfg.Backup.Proven && !b.spares() && b.recovery.stage == Levelling
}

// Proven is for [Backup.Proven], and may be called once the member is closed.
func (m *Member) Proven() bool {
	return m.recovery.stage > Levelling && m.backing.rollback.ahead == nil
}

func (b *backing) unread() bool { return b.stream != nil && !b.cfg.Backup.Optional && !b.rollback.read }

// ErrEarly means that the member has only just asked its backup how far that goes.
var ErrEarly = errors.New("this signer is still reading its backup")

// Unwitnessed says why the member's backup has not shown how far it goes, or returns nil. Its operator's word must wait for that.
func (m *Member) Unwitnessed() error {
	switch b, c := m.backing, &m.backing.rollback; {
	case !b.unread():
		return nil
	case !c.heard:
		return ErrEarly
	default:
		return fmt.Errorf("this signer can't read its backup at %s, which may go further than its data folder: %w",
			b.cfg.Backup.Store, cmp.Or(c.failure, b.stream.Problem(), errBackupSlow))
	}
}
