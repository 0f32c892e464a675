package backup

import (
	"maps"
	"strings"
	"testing"
	"time"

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
