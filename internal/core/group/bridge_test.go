package group

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
)

func (b *backed) source() backupSource { return backupSource{b.State(), b.backing} }

// propose has the member sign a block, and its backup take that.
func (b *backed) propose(payload byte) {
	b.recovery.stage = Settling
	b.State().Propose(b.now, Proposal{Payload: []byte{payload}, Content: addend(payload)})
	b.play(probeInterval)
}

func (b *backed) bridges(facts store.Changes) bool {
	_, ok, err := b.source().Bridge(facts)
	must(b.t, err)
	return ok
}

func TestNoBridgeLeadsFromABlockThatOnlyTheBackupGot(t *testing.T) {
	b := foundedBacked(t, 0)
	before := b.bare.Clone()
	b.propose(1)
	facts, _ := b.source().Describe()
	b.stalled = true
	require.True(t, b.open(0, Backup{Store: b.objects}).bridges(facts))

	b.bare = before
	require.False(t, b.open(0, Backup{Store: b.objects}).bridges(facts))
	b.propose(2)
	require.False(t, b.bridges(facts), "its round was signed anew")
}

func TestNoBridgeLeadsFromAnotherEraOrReleaseOrPastAMove(t *testing.T) {
	for name, change := range map[string]func(*backed, store.Changes){
		"another era": func(_ *backed, facts store.Changes) { facts[store.Era] = (&Era{Number: 1}).append(nil) },
		"0.6.0":       func(_ *backed, facts store.Changes) { delete(facts, factEnd) },
		"a move":      func(b *backed, _ store.Changes) { b.put(factMoved, []byte{}) },
	} {
		b := foundedBacked(t, 0)
		facts, _ := b.source().Describe()
		require.True(t, b.bridges(facts))
		change(b, facts)
		require.False(t, b.bridges(facts), name)
	}
}

func TestARestoredDiskBridgesOnlyFromTheEntryThatItWasMadeFrom(t *testing.T) {
	b := foundedBacked(t, 0)
	earlier, _ := b.source().Describe()
	b.propose(1)
	facts, _ := b.source().Describe()
	r := b.restored()
	r.put(factMoved, []byte{})
	require.True(t, r.bridges(facts))
	require.False(t, r.bridges(earlier))
}

func TestABridgeNeedsEveryEpochUpToTheStoredCheckpoint(t *testing.T) {
	for _, logged := range [][]uint64{{1, 2, 3, 4}, {1, 3, 4}, {2, 3}, {1, 2}, {}} {
		b := foundedBacked(t, 0)
		facts, _ := b.source().Describe()
		for _, epoch := range logged {
			b.state.storage.addRecord(&catchup.Record{Epoch: order.Epoch{Round: epoch}})
		}
		must(t, (&catchup.Certified{Epoch: 3}).Store(b.disk.History))
		b.state.storage.stored.Epoch = 3
		epochs, ok, err := b.source().Bridge(facts)
		must(t, err)
		require.Equal(t, slices.Equal(logged, []uint64{1, 2, 3, 4}), ok, logged)
		require.True(t, !ok || len(epochs) == 3)
	}
}

func TestRoundsCompareOnlyWithinAnEra(t *testing.T) {
	b := foundedBacked(t, 0)
	b.parser = b.parser.In(Era{Number: 1})
	for era, want := range [][2]bool{{false, false}, {false, true}, {true, true}} {
		facts := store.Changes{store.Era: (&Era{Number: uint64(era)}).append(nil)}
		ahead := func(round uint64) bool { return b.State().lacks(&backup.Last{Facts: facts, Round: round}) != nil }
		require.Equal(t, want, [2]bool{ahead(0), ahead(500)})
	}
}
