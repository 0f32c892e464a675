package treasury_test

import (
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// The random histories are too small to turn many pages, or to fill the table of ids.
func TestTrialsLeaveNoTraceInABusyTreasury(t *testing.T) {
	const epochs, each = 700, 100
	var worlds [2]*treasurytest.World
	foreseen := 0
	for i := range worlds {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(3000, 5_000_000), latestPlan)
		w.ConfirmAfter, worlds[i] = 40, w
		for epoch := range epochs {
			for n := range each {
				w.Withdraw(fmt.Sprint(epoch*each+n-n%50/49*777), bitcoin.Amount(1000+(epoch*each+n)*7919%400_000))
				w.Deposit(bitcoin.Amount(20_000 + n*3000))
			}
			in := w.Next()
			if i == 0 {
				w.Run(in)
				continue
			}
			w.Foresee(w.Epoch, in[1:])
			vote, ok := w.Foresee(w.Epoch, in)
			w.Run(in)
			if ok && vote != w.Vote() {
				t.Fatalf("epoch %d was foreseen as %v, and led to %v", w.Epoch, vote, w.Vote())
			}
			if ok {
				foreseen++
			}
		}
		err := w.Flush(nil)
		if err != nil {
			t.Fatal(err)
		}
	}
	if foreseen != epochs-1 {
		t.Errorf("%d of %d epochs were foreseen, not all but the one that fills the table of ids", foreseen, epochs)
	}
	if worlds[0].Summary() != worlds[1].Summary() || !reflect.DeepEqual(dump(t, worlds[0].KV), dump(t, worlds[1].KV)) {
		t.Errorf("the trials left a trace:\n%+v\n%+v", worlds[0].Summary(), worlds[1].Summary())
	}
}

// The saga meets every rule of the plan. Its twin tries right and wrong epochs, reads, flushes and reopens at random.
func TestTrialsFlushesAndReopeningsChangeNothing(t *testing.T) {
	for seed := range uint64(*seeds / 10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, twin := newSaga(treasury.Version, seed, latestPlan), newSaga(treasury.Version, seed, latestPlan)
			var last []treasury.Input
			for s.SubmitAfter = 12; s.Epoch < 600; {
				s.enrol()
				s.rob()
				s.govern()
				s.request()
				s.demand()
				s.end(seed)
				in := s.Next()
				out := s.Run(in)
				twin.Next()
				twin.disturb(t, in, slices.Concat(in[s.rng.IntN(len(in)):], last))
				if !reflect.DeepEqual(twin.Run(in), out) || twin.Vote() != s.Vote() || twin.Summary() != s.Summary() {
					t.Fatalf("the twins differ at epoch %d", s.Epoch)
				}
				if last = in; s.Epoch%50 == 0 {
					check(errors.Join(s.Flush(nil), twin.Flush(nil), twin.CheckLines()))
					if !maps.Equal(dump(t, s.KV), dump(t, twin.KV)) {
						t.Fatalf("the stores differ at epoch %d", s.Epoch)
					}
				}
			}
		})
	}
}

// enrol lists a new name now and then.
func (s *saga) enrol() {
	if !s.oneIn(30) {
		return
	}
	policy, newcomer := *s.Policy(), keysOf(fmt.Sprint(s.Epoch))
	newcomer[0].Name = fmt.Sprint("new", s.Epoch)
	policy.Requesters = slices.Concat(policy.Requesters, newcomer)
	change := charter.Change{Action: charter.SetPolicy, Version: s.RulesVersion(), Policy: &policy}
	for member := range 5 {
		s.Approve(&charter.Approval{Member: member, Change: change, Expires: s.Time().Add(time.Hour)})
	}
}

func (s *saga) disturb(t *testing.T, right, wrong []treasury.Input) {
	for range s.rng.IntN(5) {
		switch s.rng.IntN(10) {
		case 0:
			restart(s.World)
		case 1:
			check(s.Flush(nil))
		case 2:
			readAround(t, s.Treasury, s.rng.IntN(100))
		case 3:
			tryUnnoticed(t, s.Treasury, s.Epoch, right)
		case 4, 5:
			s.Foresee(s.Epoch, wrong)
		case 6:
			check(s.Presave())
			fallthrough
		default:
			if _, ok := s.Foresee(s.Epoch, right); !ok {
				t.Fatalf("epoch %d can't be tried", s.Epoch)
			}
		}
	}
}

// untracked names the fields that a trial may leave changed: caches, scratch space, the disk, and
// what lies past the end of a list.
var untracked = map[string]bool{
	"kv": true, "charter": true, "scratch": true, "pass": true, "awake": true, "rested": true, "trial": true, "foreseen": true,
	"slots": true, "warmings": true, "filters": true, "budget": true, "fetched": true, "back": true, "cache": true, "flightList": true,
}

// memoryOf hashes all that can be reached from v. It lets no new state escape a trial unnoticed.
func memoryOf(v reflect.Value, seen map[uintptr]bool) (sum uint64) {
	switch kind := v.Kind(); {
	case v.CanInt():
		return uint64(v.Int())
	case v.CanUint():
		return v.Uint()
	case kind == reflect.Bool && v.Bool():
		return 1
	case kind == reflect.String:
		return maphash.String(memorySeed, v.String())
	case kind == reflect.Pointer && !v.IsNil() && !seen[v.Pointer()]:
		seen[v.Pointer()] = true
		defer delete(seen, v.Pointer())
		return mix(1, memoryOf(v.Elem(), seen))
	case (kind == reflect.Slice || kind == reflect.Array && v.CanAddr()) && v.Type().Elem().Kind() == reflect.Uint8:
		return maphash.Bytes(memorySeed, v.Bytes())
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			sum = mix(sum, memoryOf(v.Index(i), seen))
		}
	case kind == reflect.Map:
		for entry := v.MapRange(); entry.Next(); {
			sum += mix(memoryOf(entry.Key(), seen), memoryOf(entry.Value(), seen))
		}
	case kind == reflect.Struct:
		for _, i := range trackedFields(v.Type()) {
			sum = mix(sum, memoryOf(v.Field(i), seen))
		}
	}
	return sum
}

var fieldsByType sync.Map // reflection is slow to name a field

func trackedFields(t reflect.Type) (indexes []int) {
	if known, ok := fieldsByType.Load(t); ok {
		return known.([]int)
	}
	for i := range t.NumField() {
		if name := t.Field(i).Name; !untracked[name] && (name != "store" || t.Name() == "Treasury") {
			indexes = append(indexes, i)
		}
	}
	fieldsByType.Store(t, indexes)
	return indexes
}

func mix(a, b uint64) uint64 { return maphash.Comparable(memorySeed, [2]uint64{a, b}) }

var memorySeed = maphash.MakeSeed()

// tryUnnoticed has tr try an epoch, and fails if that changes its memory.
func tryUnnoticed(t *testing.T, tr *treasury.Treasury, epoch uint64, in []treasury.Input) {
	t.Helper()
	before := memoryOf(reflect.ValueOf(tr), map[uintptr]bool{})
	tr.Foresee(epoch, in)
	if memoryOf(reflect.ValueOf(tr), map[uintptr]bool{}) != before {
		t.Fatalf("a trial of epoch %d changed the treasury", epoch)
	}
}
