package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// churn is a known sequence of batches. Most values are soon replaced, and a few stay for good,
// so volumes become sparse.
type churn struct {
	batches uint64
	state   map[string][]byte
}

const keyBatches = "batches"

func (c *churn) next() *Batch {
	b := churnBatch(c.batches + 1)
	c.apply(b)
	return b
}

func churnBatch(number uint64) *Batch {
	var b Batch
	rng := rand.New(rand.NewPCG(number, 0))
	set := func(key string, size int) {
		b.Set([]byte(key), bytes.Repeat(binary.AppendUvarint(nil, rng.Uint64()), size/10))
	}
	for range 6 {
		set(fmt.Sprint("hot/", rng.IntN(20)), rng.IntN(4000))
	}
	set(fmt.Sprint("kept/", number), rng.IntN(1500))
	b.Delete(fmt.Append(nil, "hot/", rng.IntN(20)))
	if rng.IntN(10) == 0 {
		b.DeleteRange([]byte("hot/1"), []byte("hot/2"))
	}
	b.Set([]byte(keyBatches), binary.AppendUvarint(nil, number))
	return &b
}

func (c *churn) apply(b *Batch) {
	c.batches++
	for op := range b.Ops() {
		switch op.Kind {
		case Set:
			c.state[string(op.Key)] = op.Value
		case Delete:
			delete(c.state, string(op.Key))
		case DeleteRange:
			maps.DeleteFunc(c.state, func(key string, _ []byte) bool { return key >= string(op.Key) && key < string(op.Value) })
		}
	}
}

// expectedBatches holds each batch by its number, since every check goes through all that came before.
// No store sees these copies.
var expectedBatches sync.Map

// churnIn checks that r holds the state after some of the batches, and returns that.
func churnIn(r Reader) (*churn, error) {
	found := map[string][]byte{}
	err := r.Scan(nil, nil, func(key, value []byte) bool {
		found[string(key)] = bytes.Clone(value)
		return true
	})
	c := &churn{state: map[string][]byte{}}
	for batches, _ := binary.Uvarint(found[keyBatches]); c.batches < batches; {
		b, made := expectedBatches.Load(c.batches + 1)
		if !made {
			b, _ = expectedBatches.LoadOrStore(c.batches+1, churnBatch(c.batches+1))
		}
		c.apply(b.(*Batch))
	}
	if err == nil && !maps.EqualFunc(found, c.state, bytes.Equal) {
		err = fmt.Errorf("the state is not the one after batch %d", c.batches)
	}
	return c, err
}

func openChurn(t *testing.T, files vfs.FS) (*Folder, *churn) {
	t.Helper()
	f, err := Open("/data", small(t, files))
	check(t, err)
	c, err := churnIn(f.State)
	check(t, err)
	return f, c
}

// run writes batches, and lets the reclaimer keep up with them.
func (c *churn) run(t *testing.T, kv KV, batches int) {
	for range batches {
		check(t, kv.Write(c.next()))
		kv.(*diskKV).reclaimer.Wait()
	}
}

// stateFiles returns how many of the state's files have a suffix, and their size.
func stateFiles(t *testing.T, files vfs.FS, suffix string) (count, size int) {
	names, err := files.List("/data/current/state")
	check(t, err)
	for _, name := range names {
		if info, gone := files.Stat("/data/current/state/" + name); gone == nil && strings.HasSuffix(name, suffix) {
			count, size = count+1, size+int(info.Size())
		}
	}
	return count, size
}

// Power is cut before a random disk operation, again and again on the same folder: in a start, a
// write, a flush or the moving of values.
func TestStateKeepsWhatWasSyncedThroughPowerLoss(t *testing.T) {
	t.Parallel()
	var removed atomic.Int64
	for seed := range uint64(20) {
		rng, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var synced uint64
		for range 15 {
			var crashed atomic.Pointer[vfs.MemFS]
			var countdown atomic.Int64
			countdown.Store(1 + rng.Int64N(400))
			torn := vfs.CrashCloneCfg{UnsyncedDataPercent: min(rng.IntN(120), 100), RNG: rand.New(rand.NewPCG(rng.Uint64(), 0))}
			var cutting sync.Mutex
			f, c := openChurn(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, volumeSuffix) {
					removed.Add(1)
				}
				cutting.Lock()
				defer cutting.Unlock()
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && countdown.Add(-1) == 0 {
					crashed.Store(disk.CrashClone(torn))
				}
				return nil
			})))
			if c.batches < synced {
				t.Fatalf("seed %d: %d batches were synced, and %d found", seed, synced, c.batches)
			}
			for rarity := 1 + rng.IntN(60); crashed.Load() == nil; {
				if check(t, f.State.Write(c.next())); rng.IntN(rarity) > 0 {
					continue
				}
				if check(t, f.State.Sync()); crashed.Load() == nil {
					synced = c.batches
				}
			}
			check(t, f.Close())
			disk = crashed.Load()
		}
	}
	if removed.Load() < 100 {
		t.Errorf("only %d volumes were deleted", removed.Load())
	}
}

// The disk fills at one change, among the writes and the reclaimer's work. That must come back as itself.
func TestAFullDiskWhileReclaimingLosesNothing(t *testing.T) {
	t.Parallel()
	for failAt := int64(1); failAt < 500; failAt += 3 {
		var changes atomic.Int64
		changes.Store(-1 << 40)
		disk := vfs.NewMem()
		f, c := openChurn(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove && changes.Add(1) == failAt {
				return syscall.ENOSPC
			}
			return nil
		})))
		changes.Store(0)
		var err error
		for err == nil && c.batches < 1000 {
			err = f.State.Write(c.next())
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) || !errors.Is(f.Close(), syscall.ENOSPC) {
			t.Fatalf("change %d: got %v", failAt, err)
		}
		f, found := openChurn(t, disk)
		if check(t, f.Close()); found.batches+1 < c.batches {
			t.Fatalf("change %d: %d batches were written, and %d found", failAt, c.batches-1, found.batches)
		}
	}
}

func TestSpaceIsReclaimed(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f, c := openChurn(t, disk)
	for range 20 {
		c.run(t, f.State, 100)
		live := 0
		for _, value := range c.state {
			live += len(value)
		}
		if _, size := stateFiles(t, disk, volumeSuffix); size > live*5/2+3*256<<10 {
			t.Fatalf("after %d batches, %d bytes take %d", c.batches, live, size)
		}
	}
	_, err := churnIn(f.State)
	check(t, errors.Join(err, f.Close()))
}

func TestASnapshotHoldsItsOwnVolumesAndNoOthers(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f, c := openChurn(t, disk)
	c.run(t, f.State, 100)
	frozen := f.State.Snapshot()
	c.run(t, f.State, 600)
	held, _ := stateFiles(t, disk, volumeSuffix)
	if made := f.State.(*diskKV).volumes.end().volume; uint64(held) > made/2 {
		t.Errorf("%d of %d volumes are left", held, made)
	}
	if then, err := churnIn(frozen); err != nil || then.batches != 100 {
		t.Errorf("the snapshot has %d batches: %v", then.batches, err)
	}
	check(t, frozen.Close())
	f.State.(*diskKV).reclaimer.Wait()
	if left, _ := stateFiles(t, disk, volumeSuffix); left >= held {
		t.Errorf("%d volumes with the snapshot, and %d without", held, left)
	}
	check(t, f.Close())
}

func TestStateIsReadBesideWritesAndReclaiming(t *testing.T) {
	t.Parallel()
	f, c := openChurn(t, vfs.NewMem())
	var readers sync.WaitGroup
	var done atomic.Bool
	for _, frozen := range []bool{false, true} {
		readers.Go(func() {
			for !done.Load() && !t.Failed() {
				snapshot := f.State.Snapshot()
				var r Reader = snapshot
				if !frozen {
					r, _ = f.State, snapshot.Close()
				}
				_, scanErr := churnIn(r)
				_, getErr := r.Get([]byte("hot/3"))
				if err := errors.Join(scanErr, getErr, snapshot.Close()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for range 600 {
		check(t, f.State.Write(c.next()))
		time.Sleep(100 * time.Microsecond)
	}
	done.Store(true)
	readers.Wait()
	check(t, f.Close())
}

func TestALostVolumeIsNoticedAtTheStart(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	f, err := Open("/data", small(t, sound))
	check(t, err)
	for n := range 40 {
		check(t, step(f.State, n))
	}
	vs := f.State.(*diskKV).volumes
	check(t, f.Close())
	for number := range vs.last.volume {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		check(t, disk.Remove(vs.path(number+1)))
		if _, err := Open("/data", small(t, disk)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without volume %d of %d: got %v", number+1, vs.last.volume, err)
		}
	}
}

// The batch after a torn one is whole. It must not follow the batch that takes the torn one's place.
func TestStateErasesWhatFollowsATornWrite(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, 300 << 10} { // in the same volume, and in the next
		disk := vfs.NewMem()
		write := func(keys ...string) *volumes {
			f, err := Open("/data", small(t, disk))
			check(t, err)
			for _, key := range keys {
				var b Batch
				b.Set([]byte(key), make([]byte, size*(len(key)-1)))
				check(t, f.State.Write(&b))
			}
			check(t, f.Close())
			return f.State.(*diskKV).volumes
		}
		write("0")
		before := map[string][]byte{}
		names, err := disk.List("/data/current/state")
		check(t, err)
		for _, name := range names {
			before["/data/current/state/"+name] = contentOf(t, disk, "/data/current/state/"+name)
		}
		vs := write("aa", "bb")
		volumes := map[string][]byte{}
		for number := range vs.last.volume {
			volumes[vs.path(number+1)] = contentOf(t, disk, vs.path(number+1))
		}
		volumes[vs.path(1)][500] ^= 1
		check(t, errors.Join(disk.RemoveAll(vs.dir), makeDir(disk, vs.dir)))
		maps.Copy(before, volumes)
		for path, content := range before {
			check(t, writeFile(disk, path, content))
		}
		write("cc")
		f, err := Open("/data", small(t, disk))
		check(t, err)
		keys := ""
		check(t, f.State.Scan(nil, nil, func(key, _ []byte) bool { keys += string(key); return true }))
		if check(t, f.Close()); keys != "0cc" {
			t.Errorf("with values of %d bytes, the keys are %q", size, keys)
		}
	}
}

func TestAValueThatLooksLikeAPointerIsAValue(t *testing.T) {
	t.Parallel()
	f, _ := openChurn(t, vfs.NewMem())
	want := pointer{1, 2, 3, 4}.append(nil)
	var b Batch
	b.Set([]byte("k"), want)
	check(t, f.State.Write(&b))
	if got, err := f.State.Get([]byte("k")); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %x, %v", got, err)
	}
	check(t, f.Close())
}

func TestRestartsLeaveNoFilesBehind(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	var counts []int
	for range 20 {
		f, c := openChurn(t, disk)
		check(t, errors.Join(f.State.Write(c.next()), f.Close()))
		count, _ := stateFiles(t, disk, "")
		counts = append(counts, count)
	}
	if counts[19] > counts[2]+3 {
		t.Errorf("files after each start: %v", counts)
	}
}

func TestATightStoreFreesVolumesThatAreMostlyInUse(t *testing.T) {
	t.Parallel()
	const batches, kept, replaced = 1000, 6000, 4000
	for tight, most := range map[bool]int{true: batches * kept * 3 / 2, false: batches * (kept + replaced) * 11 / 10} {
		disk := vfs.NewMem()
		o := small(t, disk)
		o.Tight = tight
		f, err := Open("/data", o)
		check(t, err)
		for i := range batches {
			var b Batch
			b.Set(fmt.Append(nil, "kept/", i), make([]byte, kept))
			b.Set([]byte("replaced"), make([]byte, replaced))
			check(t, f.State.Write(&b))
			f.State.(*diskKV).reclaimer.Wait()
		}
		if _, size := stateFiles(t, disk, volumeSuffix); size > most || !tight && size < batches*(kept+replaced) {
			t.Errorf("tight %t: the volumes take %d bytes", tight, size)
		}
		check(t, f.Close())
	}
}
