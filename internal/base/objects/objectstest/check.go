package objectstest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/objects"
)

// Check holds an empty store to the promises of [objects.Store]. It lists and deletes the given number of objects at once.
func Check(t *testing.T, s objects.Store, many int) {
	ctx := t.Context()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	holds := func(name string, want []byte) {
		t.Helper()
		if got, err := s.Get(ctx, name); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%s has %.20q, want %.20q: %v", name, got, want, err)
		}
	}
	lists := func(kind string, want ...string) {
		t.Helper()
		if got, err := s.List(ctx, kind); err != nil || !slices.Equal(got, want) {
			t.Fatalf("%s has %q, want %q: %v", kind, got, want, err)
		}
	}
	must(s.Prepare(ctx, false, "a", "ab"))
	lists("a")
	if _, err := s.Get(ctx, "a/1"); !errors.Is(err, objects.ErrMissing) {
		t.Fatalf("a missing object gives %v", err)
	}
	large := bytes.Repeat([]byte("large"), 4<<20)
	must(s.Create(ctx, "a/1", []byte("one")))
	must(s.Put(ctx, "a/last", []byte("one")))
	if linker, ok := s.(objects.Linker); ok {
		must(linker.CreateLinked(ctx, "a/2", "a/last", large))
		holds("a/last", large)
	} else {
		must(s.Create(ctx, "a/2", large))
	}
	must(s.Put(ctx, "a/last", []byte("other")))
	holds("a/2", large)
	holds("a/3", []byte{race(t, s, "a/3", 3, 1)})
	// A server may make writers that collide take turns, seconds apart. The last of eight can then run out of time.
	holds("a/4", []byte{race(t, s, "a/4", 8, 2)})

	var names []string
	var puts errgroup.Group
	puts.SetLimit(8)
	for i := range many {
		name := fmt.Sprintf("ab/%05d", i)
		names = append(names, name)
		puts.Go(func() error { return s.Put(ctx, name, []byte{1}) })
	}
	must(puts.Wait())
	lists("a", "a/1", "a/2", "a/3", "a/4", "a/last")
	lists("ab", names...)
	must(s.Delete(ctx, append(names[1:], "ab/none")...))
	must(s.Delete(ctx))
	lists("ab", names[0])
}

// race has several writers create one object, and returns the one that did. Only a writer that ran out of time tries again.
func race(t *testing.T, s objects.Store, name string, count, tries int) (winner byte) {
	var writers sync.WaitGroup
	errs := make([]error, count)
	for i := range errs {
		writers.Go(func() {
			for range tries {
				if errs[i] = s.Create(t.Context(), name, []byte{byte(i)}); !errors.Is(errs[i], objects.ErrSilent) {
					return
				}
			}
		})
	}
	writers.Wait()
	won := slices.Index(errs, nil)
	for i, err := range errs {
		if won < 0 || i != won && !errors.Is(err, objects.ErrExists) {
			t.Fatalf("writers of one name got %v", errs)
		}
	}
	return byte(won)
}
