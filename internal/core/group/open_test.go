package group

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

// teeLog gives each record to a second log too, as a backup does.
type teeLog struct {
	store.Log
	second store.Log
}

func (l teeLog) Append(key uint64, record []byte) error {
	return errors.Join(l.Log.Append(key, record), l.second.Append(key, record))
}

type countedKV struct {
	store.KV
	writes int
}

func (kv *countedKV) Write(b *store.Batch) error {
	kv.writes++
	return kv.KV.Write(b)
}

func TestAStartStoresTheCheckpointsOfALongHistoryAsItGoes(t *testing.T) {
	g, restored := &adders{t: t, now: start, unsent: slices.Repeat([]addend{200}, 7)}, memstore.New().Disk
	must(t, found(restored))
	for i := range 7 {
		disk := memstore.New().Disk
		must(t, found(disk))
		if i == 0 {
			disk.History = teeLog{disk.History, restored.History}
		}
		g.members = append(g.members, openMember(t, g.now, i, disk))
	}
	g.play(2 * time.Second)
	g.wantSum(7 * 200)

	state := &countedKV{KV: restored.State}
	restored.State = state
	m := openMember(t, g.now, 0, restored)
	require.EqualValues(t, 7*200, m.app.(*adder).sum)
	require.Greater(t, state.writes, 5)
	require.Less(t, len(m.State().storage.pending), 5)
}
