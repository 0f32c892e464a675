package backup

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
	"quorate/internal/identity/charter/chartertest"
)

func TestABusySignerNoticesLostObjectsAndWritesThemAgain(t *testing.T) {
	for prefix, within := range map[string]time.Duration{"": checkEvery, "log/0": listEvery, segmentKind: listEvery, branchKind: listEvery} {
		s := backedUp(t, chartertest.New(5, 7), 0)
		s.stream.logBytes = 1 << 30 // no save comes to help
		maps.DeleteFunc(s.store.Objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, prefix) })
		for end := s.now.Add(within); s.stream.Problem() == nil; s.wait(time.Second) {
			if s.play(1); s.now.After(end) {
				t.Fatalf("the loss of %q* goes unnoticed for %v", prefix, within)
			}
		}
		s.wait(longestRest)
		s.checkRestores()
	}
}

func TestASaveDoesNotHideLostEntries(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	clear(s.store.Objects)
	s.stream.run.logged = s.stream.saveAfter()
	s.play(1)
	s.wait(longestRest)
	s.checkRestores()
}

// finishAllBut runs every job but those of a lane, until no more come.
func (s *signer) finishAllBut(held lane) {
	for s.advance(); ; s.advance() {
		i := slices.IndexFunc(s.jobs, func(j *Job) bool { return j.lane != held })
		if i < 0 {
			return
		}
		s.finish(i, nil)
	}
}

func TestALongSaveDoesNotHideAnEmptiedStore(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	s.restart()
	s.nextRound()
	s.finishAllBut(stateLane)
	require.True(t, s.stream.Whole() && s.stream.busy[stateLane] != nil, "the run has bridged, and is saving")
	clear(s.store.Objects)
	for end := s.now.Add(checkEvery); s.stream.Problem() == nil; s.now = s.now.Add(time.Second) {
		require.False(t, s.now.After(end), "the loss goes unnoticed")
		s.nextRound()
		s.finishAllBut(stateLane)
	}
	s.wait(longestRest)
	s.checkRestores()
}

func TestASaveThatHasLostAnObjectIsNoticedBeforeItsSweep(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	s.stream.run.logged = s.stream.saveAfter()
	s.advance()
	s.finish(0, nil)
	maps.DeleteFunc(s.store.Objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, segmentKind) })
	s.settle()
	require.ErrorIs(t, s.stream.Problem(), ErrCut)
	s.wait(longestRest)
	s.checkRestores()
}

func TestASweepDeletesNothingThatASlowCheckLooksFor(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	s.now = s.now.Add(listEvery)
	for range 60 {
		s.nextRound()
		s.finishAllBut(checkLane)
	}
	require.NotEmpty(t, s.jobs)
	s.settle()
	require.NoError(t, s.stream.Problem())
}

func TestARestartCountsOnNoStateThatHasLostAnObject(t *testing.T) {
	for _, unpacked := range []bool{false, true} {
		build := func() *signer {
			s := newSigner(t, chartertest.New(5, 7), 0)
			s.unpacked = unpacked
			s.play(45)
			return s
		}
		for _, name := range build().stream.run.checkpoint.needs {
			s := build()
			require.Contains(t, s.store.Objects, name)
			delete(s.store.Objects, name)
			s.restart()
			s.nextRound()
			s.finishAllBut(stateLane)
			require.Zero(t, s.stream.Has(), "without %s", name)
			s.settle()
			s.checkRestores()
		}
	}
}

// withholding is a store whose downloads fail as if the objects were missing.
type withholding struct{ objects.Store }

func (withholding) Get(context.Context, string) ([]byte, error) { return nil, objects.ErrMissing }

// filtering is a store whose downloads are replaced by a text.
type filtering struct{ *objectstest.Memory }

func (filtering) Get(context.Context, string) ([]byte, error) { return []byte("blocked"), nil }

func (f filtering) Size(_ context.Context, name string) (int64, error) {
	return int64(len(f.Objects[name])), nil
}

func TestABackupThatIsListedAndCannotBeFetchedIsLeftAlone(t *testing.T) {
	g := chartertest.New(5, 7)
	ahead := backedUp(t, g, 0)
	before := maps.Clone(ahead.store.Objects)
	for _, proxied := range []objects.Store{withholding{ahead.store}, filtering{ahead.store}} {
		s := newSigner(t, g, 0)
		s.place.Store = proxied
		s.restart()
		s.play(1)
		require.ErrorContains(t, s.stream.Problem(), "doesn't give it")
		require.Equal(t, before, ahead.store.Objects)
		_, err := s.place.Last(t.Context())
		require.Error(t, err)
	}
}
