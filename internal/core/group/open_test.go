package group

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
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

// skimmer notes the rounds of the blocks that it skims, and leaves those without a payload.
type skimmer struct {
	*adder
	rounds []uint64
}

func (s *skimmer) Skim(b *order.Block) error {
	s.rounds, b.Content = append(s.rounds, b.Round), addend(0)
	return nil
}

func TestAStartOnlySkimsTheBlocksThatAreOrdered(t *testing.T) {
	g := &adders{t: t, now: start, unsent: slices.Repeat([]addend{200}, 7)}
	var disk store.Disk
	for i := range 7 {
		disk = memstore.New().Disk
		must(t, found(disk))
		g.members = append(g.members, openMember(t, g.now, i, disk))
	}
	g.play(100 * time.Millisecond)
	last := g.members[6]
	stored, _ := last.State().Stored()
	require.Positive(t, stored)

	codec, cfg := &skimmer{adder: new(adder)}, *last.cfg
	cfg.Parser = NewParser(seven.Committee, codec)
	m, err := Open(g.now, cfg, disk, codec.adder, new(Outbox))
	must(t, err)
	require.Contains(t, codec.rounds, stored)
	require.Equal(t, last.State().order.Next(), m.State().order.Next())
	require.Equal(t, last.app.(*adder).sum, codec.sum)
}
