package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/store"
	"quorate/internal/identity/charter/chartertest"
)

// playWithoutSaves plays rounds in which only the log's jobs end.
func (s *signer) playWithoutSaves(rounds int) {
	for range rounds {
		s.nextRound()
		for s.advance(); slices.ContainsFunc(s.jobs, (*Job).Appends); s.advance() {
			s.finish(slices.IndexFunc(s.jobs, (*Job).Appends), nil)
		}
	}
}

func TestAStartIsBackedBeforeItHasSavedItsState(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	inherited := s.head()
	for range 3 {
		s.restart()
		s.playWithoutSaves(12)
		require.Equal(t, s.round, s.backed)
		require.Equal(t, inherited.checkpoint, s.head().checkpoint)
		s.checkRestores()
	}
	s.settle()
	require.NotContains(t, s.store.Objects, entryName(inherited.number), "the run's own checkpoint needs no earlier entry")
	s.checkRestores()
}

func TestABridgeCarriesTheEpochsThatTheBackupMissed(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	for range 20 {
		s.nextRound()
	}
	s.restart()
	s.playWithoutSaves(1)
	require.Equal(t, s.round, s.backed)
	s.checkRestores()
}

func TestAStartSavesFirstUnlessTheBackupBearsABridge(t *testing.T) {
	for name, harm := range map[string]func(*signer, *entry){
		"the signer refuses":   func(s *signer, _ *entry) { s.refusesBridge = true },
		"an entry is lost":     func(s *signer, last *entry) { delete(s.store.Objects, entryName(last.first)) },
		"the last one is lost": func(s *signer, last *entry) { delete(s.store.Objects, entryName(last.number)) },
		"a later one is torn":  func(s *signer, last *entry) { s.store.Objects[entryName(last.number+1)] = nil },
		"the root is lost":     func(s *signer, last *entry) { delete(s.store.Objects, hashName(checkpointKind, last.checkpoint)) },
		"the disk is new here": func(s *signer, _ *entry) { s.must(s.bare.Facts.Put(store.Changes{factPlace: nil})) },
	} {
		s := backedUp(t, chartertest.New(5, 7), 0)
		harm(s, s.head())
		s.restart()
		s.playWithoutSaves(1)
		require.Less(t, s.backed, s.round, name)
		s.settle()
		require.Equal(t, s.round, s.backed, name)
		s.checkRestores()
	}
}

func TestARunThatFollowsALossSavesFirst(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := backedUp(t, chartertest.New(5, 7), 0)
		for _, name := range s.store.Names() {
			if strings.HasPrefix(name, segmentKind) {
				delete(s.store.Objects, name)
			}
		}
		s.wait(listEvery)
		require.ErrorIs(t, s.stream.Problem(), ErrCut)
		s.now = s.now.Add(longestRest)
		if restarts {
			s.restart()
		}
		s.playWithoutSaves(1)
		require.Less(t, s.backed, s.round, "after a restart: %v", restarts)

		s.play(1)
		s.restart()
		s.playWithoutSaves(1)
		require.Equal(t, s.round, s.backed, "the loss is made up for")
	}
}

func TestALateWriteOfAnEarlierRunFailsTheBridgeBeforeAnythingRestsOnIt(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	s.nextRound()
	s.advance()
	late := s.jobs[0]
	s.restart()
	s.advance()
	s.finish(0, nil) // the survey
	s.must(late.Run(t.Context(), func() {}))
	s.playWithoutSaves(1)
	require.ErrorIs(t, s.stream.Problem(), errOtherWriter)
	require.EqualValues(t, 45, s.backed)

	s.now = s.now.Add(longestRest)
	s.playWithoutSaves(1)
	require.Equal(t, s.round, s.backed)
	s.checkRestores()
}

var errCrash = errors.New("the process has ended")

// crashing is a store whose user crashes in one of its writes. That write is left for the test to carry out, or not.
type crashing struct {
	objects.Store
	mu      sync.Mutex // a save has several writes under way
	left    int        // writes before the crash
	pending func() error
}

func (c *crashing) write(op func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.left--
	if c.left == -1 {
		c.pending = op
	}
	if c.left < 0 {
		return errCrash
	}
	return op()
}

func (c *crashing) Create(ctx context.Context, name string, data []byte) error {
	return c.write(func() error { return c.Store.Create(ctx, name, data) })
}

func (c *crashing) Delete(ctx context.Context, names ...string) error {
	for _, name := range names {
		if err := c.write(func() error { return c.Store.Delete(ctx, name) }); err != nil {
			return err
		}
	}
	return nil
}

func (c *crashing) Put(_ context.Context, name string, data []byte) error {
	return c.write(func() error { return c.Store.Put(context.Background(), name, data) })
}

// The writes are those of a bridge, of the save that replaces it, of its sweep, and of the next save and sweep.
func TestABridgedBackupRestoresAfterACrashInAnyWrite(t *testing.T) {
	before := backedUp(t, chartertest.New(5, 7), 0)
	const never = -1
	for _, landsAfter := range []int{never, 0, 1, 2, 20} { // jobs of the next start
		for write := 0; ; write++ {
			s := before.clone()
			c := &crashing{Store: s.store, left: write}
			s.place.Store = c
			s.restart()
			for s.round < before.round+25 && c.pending == nil {
				s.now = s.now.Add(headEvery / 4)
				s.play(1)
			}
			if c.pending == nil {
				require.Greater(t, write, 60)
				break
			}
			t.Logf("write %d lands after %d jobs", write, landsAfter)
			s.place.Store = objectstest.Unlinked(s.store)
			s.restart()
			for job := range 22 {
				if job == landsAfter {
					_ = c.pending()
				}
				s.checkRestores()
				s.nextRound()
				s.now = s.now.Add(longestRest)
				s.advance()
				s.finish(job%len(s.jobs), nil)
			}
			s.wait(longestRest)
			require.Equal(t, s.round, s.backed)
			s.checkRestores()
		}
	}
}

func (s *signer) clone() *signer {
	c := *s
	c.bare, c.store = s.bare.Clone(), &objectstest.Memory{Objects: maps.Clone(s.store.Objects)}
	return &c
}
