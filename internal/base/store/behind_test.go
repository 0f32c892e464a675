package store

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const keysInSteps = 3 * behindKeys

// fillInSteps gives keys values that begin with a round's number, in several steps of bytes and of keys.
func fillInSteps(b *Batch, round byte) {
	for i := range keysInSteps {
		b.Set(fmt.Append(nil, "key/", i), bytes.Repeat([]byte{round}, 1+i))
	}
}

func expectRound(t *testing.T, r Reader, round byte) {
	t.Helper()
	found := 0
	check(t, r.Scan(nil, nil, func(_, value []byte) bool {
		found += bytes.Count(value[:1], []byte{round})
		return true
	}))
	if found != keysInSteps {
		t.Fatalf("%d of %d keys are from round %d", found, keysInSteps, round)
	}
}

func TestEveryLaterCallComesAfterAWriteInTheBackground(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f, err := Open("/data", small(t, disk))
	check(t, err)
	kv := f.State.(*diskKV)
	write := func(round byte) { kv.WriteBehind(func(b *Batch, _ func()) { fillInSteps(b, round) }) }
	expectDurable := func(round byte) {
		again, err := Open("/data", small(t, disk.CrashClone(vfs.CrashCloneCfg{})))
		check(t, err)
		defer release(again)
		expectRound(t, again.State, round)
	}

	write(1)
	expectRound(t, kv, 1)
	write(2)
	if value, err := kv.Get([]byte("key/0")); err != nil || value[0] != 2 {
		t.Fatalf("got %v, %v", value, err)
	}
	write(3)
	expectRound(t, kv.Snapshot(), 3)
	var later Batch
	fillInSteps(&later, 5)
	write(4)
	check(t, kv.Write(&later))
	expectRound(t, kv, 5)
	write(6)
	write(7)
	check(t, kv.Sync())
	expectDurable(7)
	write(8)
	check(t, f.Close())
	expectDurable(8)
}

func TestAUseAtLeisureWaitsForAWriteAndDoesNotHurryIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv, hurried := new(diskKV), false
		w := &deferred{func() { hurried = true }, make(chan struct{})}
		kv.behind.last.Store(w)
		used := make(chan KV, 1)
		go func() { used <- AtLeisure(kv) }()
		synctest.Wait()
		early := len(used) > 0
		close(w.done)
		if <-used != KV(kv) || early || hurried {
			t.Errorf("early is %v, and hurried is %v", early, hurried)
		}
	})
}

// Pebble may flush the index between any two steps.
func TestAPowerLossBetweenTheStepsOfAWriteLeavesAllOfItOrNone(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f, err := Open("/data", small(t, disk))
	check(t, err)
	defer release(f)
	var first, second Batch
	fillInSteps(&first, 1)
	fillInSteps(&second, 2)
	kv, left := f.State.(*diskKV), map[byte]int{}
	check(t, errors.Join(kv.Write(&first), kv.Sync()))
	check(t, kv.lockAndWrite(&second, func() {
		check(t, kv.flushIndex())
		again, err := Open("/data", small(t, disk.CrashClone(vfs.CrashCloneCfg{})))
		check(t, err)
		defer release(again)
		value, err := again.State.Get([]byte("key/0"))
		check(t, err)
		expectRound(t, again.State, value[0])
		left[value[0]]++
	}))
	if left[1] == 0 || left[2] < 2 {
		t.Errorf("the losses left these rounds: %v", left)
	}
}

func TestTheNextCallReportsAFailedWriteInTheBackground(t *testing.T) {
	f, err := Open("/data", small(t, dieAfter(vfs.NewMem(), 1000)))
	check(t, err)
	defer release(f)
	for round := byte(1); err == nil; round++ {
		f.State.(Deferrer).WriteBehind(func(b *Batch, _ func()) { fillInSteps(b, round) })
		var value []byte
		if value, err = f.State.Get([]byte("key/0")); err == nil && value[0] != round {
			t.Fatalf("round %d is lost without an error", round)
		}
	}
	if !errors.Is(err, syscall.EIO) {
		t.Error(err)
	}
}

// The scrub and the backup take their snapshots in other goroutines. A write may begin just after one has waited for the last.
func TestASnapshotHasAllOfAWriteInStepsOrNone(t *testing.T) {
	f, err := Open("/data", small(t, vfs.NewMem()))
	check(t, err)
	defer release(f)
	var first, second Batch
	fillInSteps(&first, 1)
	fillInSteps(&second, 2)
	kv, taken, steps := f.State.(*diskKV), make(chan Snapshot), 0
	check(t, kv.Write(&first))
	check(t, kv.lockAndWrite(&second, func() {
		steps++
		go func() { taken <- kv.Snapshot() }()
		time.Sleep(10 * time.Millisecond)
	}))
	for range steps {
		frozen := <-taken
		value, err := frozen.Get([]byte("key/0"))
		check(t, err)
		expectRound(t, frozen, value[0])
	}
}
