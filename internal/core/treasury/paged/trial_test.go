package paged

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

func TestATrialIsRedoneOnlyIfNothingCameBetween(t *testing.T) {
	for _, c := range []struct {
		name           string
		during, after  func(*Store)
		whole, redoing bool
	}{
		{name: "nothing", whole: true, redoing: true},
		{name: "a read", after: func(s *Store) { s.Find(Key{}) }, whole: true, redoing: true},
		{name: "a change", after: func(s *Store) { NewTable[int](s).Get(0) }, whole: true},
		{name: "a write", after: func(s *Store) { s.Delete(Key{}) }, whole: true},
		{name: "a flush", after: func(s *Store) { _ = s.Flush(new(store.Batch)) }, whole: true},
		{name: "spoilt", after: (*Store).Spoil, whole: true},
		{name: "work left out", during: (*Store).Spoil, whole: true},
		{name: "abandoned", during: (*Store).Abandon},
	} {
		s := New(memstore.New().State)
		box, table := NewBox[int](s), NewTable[int](s)
		table.Get(1)
		whole := s.Try(func() {
			*box.Get()++
			*box.Get()++
			table.Delete(1)
			if table.Get(2); c.during != nil {
				c.during(s)
			}
		})
		if c.after != nil {
			c.after(s)
		}
		want := "0 [1]"
		if c.redoing {
			want = "2 [2]"
		}
		redone := s.Redo()
		if got := fmt.Sprint(*box.Peek(), slices.Collect(table.Numbers())); whole != c.whole || redone != c.redoing || s.Redo() || got != want {
			t.Errorf("%s: whole %v, redone %v, and then %s", c.name, whole, redone, got)
		}
	}
}

// nested has every shape of state, and says nothing of undoing.
type nested struct {
	count int
	lists [2][][]int
	inner struct{ byKey map[int][]int }
}

func (n *nested) change(rng *rand.Rand) {
	list, key := &n.lists[rng.IntN(2)], rng.IntN(3)
	if n.count++; n.inner.byKey == nil {
		n.inner.byKey = map[int][]int{}
	}
	switch pick := rng.IntN(7); {
	case pick < 2 || len(*list) == 0:
		*list = append(*list, []int{n.count})
	case pick == 2:
		(*list)[rng.IntN(len(*list))][0]++
	case pick == 3:
		*list = slices.Delete(*list, 0, rng.IntN(len(*list)+1))
	case pick == 4 || n.inner.byKey[key] == nil:
		n.inner.byKey[key] = append(n.inner.byKey[key], n.count)
	case pick == 5:
		n.inner.byKey[key][0]++
	default:
		delete(n.inner.byKey, key)
	}
}

func changeAtRandom(table *Table[nested], seed, parts uint64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	for range 10 {
		if n := rng.Uint64N(parts); rng.IntN(40) == 0 {
			table.Delete(n)
		} else {
			table.Get(n).change(rng)
		}
	}
}

func describe(table *Table[nested]) (text string) {
	for n := range table.Numbers() {
		text += fmt.Sprintln(n, *table.Peek(n))
	}
	return text
}

func TestStateOfAnyShapeIsUndoneAndRedone(t *testing.T) {
	s := New(nil)
	plain, tried := NewTable[nested](New(nil)), NewTable[nested](s)
	for seed := range uint64(2000) {
		s.Try(func() { changeAtRandom(tried, ^seed, 5) })
		s.Try(func() { changeAtRandom(tried, seed, 5) })
		if got, want := describe(tried), describe(plain); got != want {
			t.Fatalf("trial %d left\n%sof\n%s", seed, got, want)
		}
		changeAtRandom(plain, seed, 5)
		if seed%3 == 0 || !s.Redo() {
			changeAtRandom(tried, seed, 5)
		}
	}
}

func TestStateThatCouldNotBeUndoneIsRefused(t *testing.T) {
	type part struct {
		box    *Box[int]
		policy *int `state:"shared"`
		list   []struct{ loose *int }
	}
	defer func() {
		if p := fmt.Sprint(recover()); !strings.Contains(p, "part.list[].loose") {
			t.Error(p)
		}
	}()
	*NewBox[part](New(nil)).Get() = part{box: nil, policy: nil, list: []struct{ loose *int }{{loose: nil}}}
}

func TestATrialPaysOnlyForThePartsThatItReaches(t *testing.T) {
	allocations := func(parts uint64) float64 {
		s := New(nil)
		box := NewBox[*Table[nested]](s)
		*box.Get() = NewTable[nested](s)
		for n := range parts {
			(*box.Get()).Get(n).lists[0] = [][]int{{1}}
		}
		return testing.AllocsPerRun(10, func() { s.Try(func() { (*box.Get()).Get(0).count++ }) })
	}
	if one, many := allocations(1), allocations(10_000); many > one {
		t.Errorf("%v allocations among 10,000 parts, and %v alone", many, one)
	}
}
