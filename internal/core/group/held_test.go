package group

import "testing"

func TestAMovedFolderServesNoBlockThatItsBackupLacks(t *testing.T) {
	b := foundedBacked(t, 0)
	b.stalled, b.recovery.stage = true, Settling
	ref, _ := b.State().Propose(b.now, Proposal{Payload: []byte{1}, Content: addend(1)})
	b.bare, b.stalled = b.bare.Copy(), false
	b.open(0, Backup{Store: b.objects})
	b.Receive(b.now, 1, Fetch{ref})
	if b.play(probeInterval); b.sentBlock {
		t.Fatal("it is served")
	}
}
