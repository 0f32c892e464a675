package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

func (r *running) mint(t *testing.T, tr *treasury, keys ...string) {
	t.Helper()
	for _, key := range keys {
		must(t, r.client.Mint(t.Context(), tr.Script(), key, []bitcoin.Amount{testCoin}))
	}
}

// resume returns the entries after a point, as they stand.
func (r *running) resume(t *testing.T, tr *treasury, after ledger.Point) (entries []protocol.Entry, err error) {
	err = r.client.Watch(tr.Script()).Follow(t.Context(), after, func(u ledger.Update) error {
		entries = append(entries, asStored(u.Entries)...)
		if u.Current {
			return errEnough
		}
		return nil
	})
	if err == errEnough {
		err = nil
	}
	return entries, err
}

func TestARestoredLedgerIsNoticedHoweverFarItGoesOn(t *testing.T) {
	disk, tr := memstore.New(), newTreasury(t, 1)
	r := runOn(t, Config{}, disk.State)
	r.mint(t, tr, "shared")
	backup := disk.Clone()
	r.mint(t, tr, "undone", "same")
	seen := r.now(t, tr).entries
	last := pointOf(seen[2])

	restored := runOn(t, Config{}, backup.State)
	forked := func(r *running, want string) {
		t.Helper()
		entries, err := r.resume(t, tr, last)
		if !errors.Is(err, ledger.ErrForked) || !strings.Contains(err.Error(), want) || len(entries) > 0 {
			t.Errorf("got %d entries and %v, want %q", len(entries), err, want)
		}
	}
	forked(run(t, Config{}), "position 3 is beyond its head, 0")
	forked(restored, "position 3 is beyond its head, 1")
	restored.mint(t, tr, "other", "same") // the last entry is the same, and what came before is not
	both := fmt.Sprintf("at position 3 its hash is %x, not %x", restored.now(t, tr).entries[2].Hash, last.Hash)
	forked(restored, both)
	restored.mint(t, tr, "later", "later still")
	forked(restored, both)

	want := restored.now(t, tr).entries
	for _, after := range []ledger.Point{pointOf(seen[0]), {Position: 3}, pointOf(want[4])} {
		entries, err := restored.resume(t, tr, after)
		if err != nil || !reflect.DeepEqual(append(want[:after.Position:after.Position], entries...), want) {
			t.Errorf("after %+v: %+v, %v", after, entries, err)
		}
	}
	if _, err := restored.resume(t, tr, ledger.Point{Position: 6}); !errors.Is(err, ledger.ErrForked) {
		t.Errorf("beyond the head, without a hash: %v", err)
	}
}

// oldDisk returns a disk of format 1 whose first account has more entries than a batch of the
// migration, and the feeds that the same ledger showed in today's format.
func oldDisk(t *testing.T, treasuries ...*treasury) (*memstore.Disk, [][]protocol.Entry) {
	disk := memstore.New()
	r := runOn(t, Config{BlockInterval: time.Nanosecond}, disk.State)
	var feeds [][]protocol.Entry
	for _, tr := range treasuries {
		r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, r.fund(t, tr, 1)[0])))
		r.settle(t, tr)
		for i := 0; len(feeds) == 0 && i < migrationBatch; i++ {
			must(t, r.deposit(t.Context(), &deposit{script: tr.Script(), source: protocol.Opening, coins: ledger.Minted(tr.Script(), fmt.Sprint(i), []bitcoin.Amount{1})}))
		}
		feeds = append(feeds, r.now(t, tr).entries)
	}
	r.halt()
	makeOld(t, disk)
	return disk, feeds
}

// makeOld stores the disk as format 1 did.
func makeOld(t *testing.T, disk *memstore.Disk) {
	var batch store.Batch
	must(t, eachAccount(disk.State, func(a *account) error {
		must(t, openAccount(disk.State, a))
		records := map[bitcoin.TxID][]byte{}
		for position := a.totals.Head; position > 0; position-- {
			entry, err := loadEntry(disk.State, a.number, position)
			must(t, err)
			for _, c := range entry.Deposits {
				entry.Spends = append(entry.Spends, c.TxID)
			}
			for _, id := range entry.Spends {
				records[id] = binary.AppendUvarint(nil, position)
			}
		}
		for _, p := range a.coins.freeze(a.totals.Head) {
			for _, c := range p.appendUnspent(nil, a.totals.Head) {
				records[c.TxID] = binary.AppendUvarint(binary.AppendUvarint(records[c.TxID], uint64(c.Index)), uint64(c.Amount))
			}
		}
		for id, record := range records {
			batch.Set(oldCoinKey(a.number, id), record)
		}
		return nil
	}))
	clearSpaces(&batch, derivedSpaces...)
	batch.Set([]byte{formatSpace}, []byte(formatWithoutHashes))
	must(t, errors.Join(disk.State.Write(&batch), disk.State.Sync()))
}

func TestAMigrationSurvivesAPowerCutAtEveryStep(t *testing.T) {
	treasuries := []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	old, feeds := oldDisk(t, treasuries...)
	rng := rand.New(rand.NewPCG(1, 1))
	const steps = 6 // clearing up, three batches, the mark, and the sync
	for cut := range 4 * steps {
		disk, fuse := old.Clone(), cut%steps
		disk.Hook = func(op string) error {
			if op == "state.write" || op == "state.sync" {
				fuse--
			}
			if fuse < 0 {
				return errPowerCut
			}
			return nil
		}
		if _, err := start(Config{}, disk.State); !errors.Is(err, errPowerCut) {
			t.Fatalf("step %d: %v", cut%steps, err)
		}
		disk.Hook = nil
		disk.Crash(rng)
		r := runOn(t, Config{}, disk.State)
		for i, tr := range treasuries {
			r.mint(t, tr, "after")
			_, oldErr := r.resume(t, tr, pointOf(feeds[i][len(feeds[i])-1]))
			now := r.now(t, tr).entries
			_, newErr := r.resume(t, tr, pointOf(now[len(now)-1]))
			if oldErr != nil || newErr != nil || !reflect.DeepEqual(now[:len(now)-1], feeds[i]) {
				t.Fatalf("step %d: treasury %d has another history: %v, %v", cut%steps, i, oldErr, newErr)
			}
		}
		if mark, _ := readFormat(disk.State); mark != format {
			t.Fatalf("the mark is %q", mark)
		}
		r.halt()
	}
}

func TestAMigrationRefusesAHistoryWithAGap(t *testing.T) {
	old, feeds := oldDisk(t, newTreasury(t, 1))
	for _, position := range []int{2, len(feeds[0])} {
		disk := old.Clone()
		var batch store.Batch
		batch.Delete(positionKey(entrySpace, 1, uint64(position)))
		must(t, disk.State.Write(&batch))
		_, err := start(Config{}, disk.State)
		if mark, _ := readFormat(disk.State); err == nil || mark != formatWithoutHashes {
			t.Errorf("without entry %d: %v, and the mark is %q", position, err, mark)
		}
	}
}

func TestAFullMempoolSaysSoAndStillKnowsWhatItHolds(t *testing.T) {
	r, tr := run(t, Config{Delay: time.Hour}), newTreasury(t, 1)
	coins := r.fund(t, tr, 2)
	held, late := tr.sign(tr.pay(payee, 5000, coins[0])), tr.sign(tr.pay(payee, 5000, coins[1]))
	r.expect(t, tr, ledger.Accepted, held)
	r.mempoolBytes.Add(maxMempoolBytes)
	results := r.submit(t, tr, held, late)
	if results[0].Verdict != ledger.Accepted || results[1].Verdict != ledger.Rejected || !strings.Contains(results[1].Reason, "mempool is full") {
		t.Errorf("%+v", results)
	}
	r.mempoolBytes.Add(-maxMempoolBytes)
	r.expect(t, tr, ledger.Accepted, late)
}
