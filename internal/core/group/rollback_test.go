package group

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// rolledBack has the backup go on to round 100, and puts an image of the present disk back.
func (b *backed) rolledBack(to Backup) {
	image := b.bare.Clone()
	b.objects.Err = nil
	o := b.open(b.self, to).State().order
	for o.Next() <= 100 {
		o.Adopt(order.Epoch{Round: o.Next()})
	}
	o.Abstain(100)
	b.backing.ask()
	b.play(5 * time.Second)
	b.bare = image
}

func TestAMemberNeverGoesOnWhileItsBackupIsAheadOfItsDisk(t *testing.T) {
	for name, optional := range map[string]bool{"peers record a lapse": false, "progress was chosen": true, "it had lapsed": false} {
		b := foundedBacked(t, 0)
		to := Backup{Store: b.objects, Optional: optional}
		if b.open(0, to); name == "it had lapsed" {
			b.lapse()
		}
		b.rolledBack(to)
		b.stalled = true
		if b.open(0, to).backing.covers() {
			t.Errorf("%s: it may settle before it has heard its backup", name)
		}
		b.stalled = false
		allowed := b.needsBackup()
		b.hear(witness, 1, 2, 3, 4)
		b.hear(b.recorded(), 1, 2, 3, 4)
		b.objects.Err = errUnplugged // it has seen enough
		if b.play(time.Minute); allowed() || b.backing.covers() || strings.Contains(b.Unbacked(), "goes on") {
			t.Errorf("%s: it goes on, and says %q", name, b.Unbacked())
		}
	}
}

// renamed is a store that has taken another's place.
type renamed struct{ *objectstest.Memory }

func (renamed) Identify(context.Context, string) (objects.Identity, error) {
	return objects.Identity{Name: "its replacement"}, nil
}

func TestADiskFromBeforeItsStoreWasReplacedNeitherTrustsThatStoreNorHasItDeleted(t *testing.T) {
	b := foundedBacked(t, 0)
	b.needsBackup()
	later := Backup{Store: renamed{objectstest.NewMemory()}}
	b.rolledBack(later)
	b.open(0, later).play(time.Minute)
	require.Contains(t, b.Unbacked(), "delete none of it")
	require.True(t, b.backing.unchecked())
	require.False(t, b.backing.covers())

	b.open(0, Backup{Store: b.objects}).play(time.Minute)
	require.Empty(t, b.Unbacked(), "it still knows its own store")
}

func TestAnOldDiskKnowsItsLaterStoreThoughItCaughtUpFirst(t *testing.T) {
	b := foundedBacked(t, 0)
	b.needsBackup()
	later := Backup{Store: renamed{objectstest.NewMemory()}}
	b.rolledBack(later)
	b.stalled = true
	o := b.open(0, later).State().order
	for o.Next() <= 100 {
		o.Adopt(order.Epoch{Round: o.Next()})
	}
	o.Abstain(100)
	b.stalled = false
	b.play(time.Minute)
	require.Contains(t, b.Unbacked(), "delete none of it")
}

func TestAnEarlierStoreBearsNoDiskOut(t *testing.T) {
	b := foundedBacked(t, 0)
	b.needsBackup()
	b.open(0, Backup{Store: renamed{objectstest.NewMemory()}}).needsBackup()
	b.open(0, Backup{Store: b.objects}).play(time.Minute)
	require.Contains(t, b.Unbacked(), "an earlier backup")
	require.True(t, b.backing.unchecked())
}

func TestALapsedMemberWaitsOnlyBrieflyForABackupThatHangs(t *testing.T) {
	b := foundedBacked(t, 0)
	b.lapse()
	b.stalled = true
	if b.open(0, Backup{Store: b.objects}).play(backupOverdue); !b.backing.covers() {
		t.Error("it still waits")
	}
}

// A statement can attest an epoch before the next block is signed, so no round shows that the disk has forgotten it.
func TestOnlyADiskThatHasItsLastStoredBlockMayLackWhatItsBackupHasApplied(t *testing.T) {
	for _, hasBlock := range []bool{false, true} {
		b := foundedBacked(t, 0)
		image := b.bare.Clone()
		b.propose(1)
		if hasBlock {
			image = b.bare.Clone()
		}
		s := b.State()
		s.releaseStored(t, b.now)
		b.applyEpoch(s.order.Block(s.made))
		b.bare = image
		require.Equal(t, hasBlock, b.open(0, Backup{Store: b.objects}).backing.covers(), b.Unbacked())

		b.hear(witness, 1, 2, 3, 4)
		answer := witness
		answer.Incarnation, answer.Question = 1, b.recovery.questions.latest()
		for peer := 1; peer <= 4; peer++ {
			b.Receive(b.now, peer, answer)
		}
		b.State().Recover(b.now)
		b.play(5 * time.Second)
		require.True(t, b.backing.covers(), "it is level with four intact peers, and says %q", b.Unbacked())
	}
}

// Until then the member itself may have derived a wrong state, and its next disk would never have that.
func TestABackupHoldsAStateAgainstADiskOnlyOncePeersHaveAttestedIt(t *testing.T) {
	for _, attested := range []bool{false, true} {
		b := foundedBacked(t, 0)
		image := b.bare.Clone()
		b.applyEpoch(&order.Block{Ref: order.Ref{Round: 1, Author: 1}, Format: order.BlockFormat, Payload: []byte{1}, Content: addend(1)})
		for peer := 1; attested && peer <= 5; peer++ {
			o := b.State().outcomes
			o.Hear(b.parser.Verifier.Sign(peer, seven.Keys[peer].Identity, receipt.Heads{receipt.Outcomes: o.Head()}))
		}
		b.play(2 * restAfter)
		b.bare = image
		b.open(0, Backup{Store: b.objects}).applyEpoch()
		require.Equal(t, !attested, b.backing.rollback.ahead == nil, b.Unbacked())
	}
}

// applyEpoch has the member apply an epoch, and its backup take that.
func (b *backed) applyEpoch(blocks ...*order.Block) {
	s := b.State()
	e := order.Epoch{Round: s.order.Next(), Blocks: blocks}
	s.order.Adopt(e)
	s.apply(b.now, e, true)
	b.backing.ask()
	b.play(probeInterval)
}

// releaseStored ends the sync for which the member's block waits.
func (s *State) releaseStored(t *testing.T, now time.Time) {
	must(t, s.disk.Blocks.Sync())
	s.lanes.logs.durable = s.lanes.logs.taken
	s.releaseBlock(now)
}

func TestAWordWaitsUntilTheBackupHasBeenRead(t *testing.T) {
	b := foundedBacked(t, 0)
	b.bare, b.stalled = b.bare.Copy(), true
	b.open(0, Backup{Store: b.objects})
	require.ErrorIs(t, b.Vouch(b.now, b.Point()), ErrEarly)
	b.objects.Err, b.stalled = errUnplugged, false
	b.play(time.Second)
	require.ErrorIs(t, b.Vouch(b.now, b.Point()), errUnplugged)
	b.objects.Err = nil
	b.play(time.Second)
	require.True(t, b.takesWord())
}

func TestWordsExcuseNoCopiesThatAreTooFewToGetLevel(t *testing.T) {
	r := foundedBacked(t, 0).restored()
	copied, emptied := PeerStatus{Integrity: Intact, Copied: true, Vouches: true}, PeerStatus{Vouches: true}
	require.True(t, r.takesWord())
	r.hear(emptied, 3, 4, 5, 6)
	r.hear(copied, 1, 2)
	require.True(t, r.Copies().Restored)
	r.hear(copied, 3)
	require.False(t, r.Copies().Restored)
}
