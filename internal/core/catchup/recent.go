package catchup

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/base/store"
)

const (
	// recentLife is how long a state is kept after the next has replaced it. It covers a round trip, and
	// the turns that signers take at storing a checkpoint.
	recentLife = 2 * time.Second
	maxRecent  = 16
)

// recent keeps the last few stored checkpoints while a member may need a copy. Under load each lasts a
// fraction of a second, and the member can share its work among peers only if they freeze the same one.
type recent struct {
	stored   uint64 // the epoch of the disk's state
	storedAt time.Time
	lasting  bool // the state before it was the disk's for recentLife
	states   []*sharedState
}

// sharedState is a snapshot that closes with its last user. Only the server's goroutine counts them.
type sharedState struct {
	store.Snapshot
	epoch  uint64
	users  int
	keptAt time.Time // when it was last the disk's
}

func (s *sharedState) Close() error {
	if s.users--; s.users > 0 {
		return nil
	}
	return s.Snapshot.Close()
}

// Stored notes the epoch of the state that is on the disk now, and whether any member lags far behind it.
//
// To freeze a state that is still being written has the caller wait for that. Where states last, they are large, and there
// is time to freeze them afterwards.
func (s *Server) Stored(now time.Time, epoch uint64, lagging, writing bool) {
	r := &s.recent
	if epoch != r.stored {
		r.stored, r.storedAt, r.lasting = epoch, now, now.Sub(r.storedAt) >= recentLife
	}
	if !lagging && !s.Pinning() || writing && r.lasting {
		return
	}
	if last := len(r.states) - 1; last >= 0 && r.states[last].epoch == epoch {
		r.states[last].keptAt = now
	} else {
		r.states = append(r.states, &sharedState{s.disk.State.Snapshot(), epoch, 1, now})
	}
}

// freeze returns the state at the given epoch if that is kept, and otherwise the disk's.
func (r *recent) freeze(disk store.KV, epoch uint64) (state store.Snapshot, at uint64) {
	i := slices.IndexFunc(r.states, func(s *sharedState) bool { return s.epoch == epoch })
	if i < 0 || epoch == 0 {
		return disk.Snapshot(), r.stored
	}
	r.states[i].users++
	return r.states[i], epoch
}

// expire needs no alarm: old states tie up disk only while the state changes, and then it is called.
func (r *recent) expire(now time.Time, keep int) (err error) {
	for len(r.states) > keep || len(r.states) > 0 && now.Sub(r.states[0].keptAt) > recentLife {
		err = errors.Join(err, r.states[0].Close())
		r.states = slices.Delete(r.states, 0, 1)
	}
	return err
}
