package order

import "testing"

func TestABoundedEpochLeavesOutTheFloodAndKeepsItsPlaces(t *testing.T) {
	const limit = 1000
	block := func(round uint64, author, size int) *Block {
		return &Block{Ref: at(round, author), Format: BlockFormat, Payload: make([]byte, size)}
	}
	e := Epoch{Round: 100, Blocks: []*Block{block(1, 0, 120)}}
	for round := range uint64(100) {
		e.Blocks = append(e.Blocks, block(round+1, 5, 100), block(round+1, 6, 3))
	}
	e.Blocks = append(e.Blocks, block(100, 0, 120), block(100, 1, 200))

	total := 0
	for i, b := range e.Bound(limit).Blocks {
		total += len(b.Payload)
		if was := e.Blocks[i]; b.Ref != was.Ref || was.LeftOut() || b.LeftOut() && b.Author < 5 {
			t.Errorf("block %d of signer %d, round %d: left out is %v", i, was.Author, was.Round, b.LeftOut())
		}
	}
	if total > limit || total < limit-100 {
		t.Errorf("%d bytes are left, against a limit of %d", total, limit)
	}
}

// Each signer stows other blocks, and all must plan the same epoch.
func TestStowingChangesNothingAboutWhatAnEpochLeavesOut(t *testing.T) {
	s, whole, stowed := new(stowage), Epoch{Round: 100}, Epoch{Round: 100}
	for i := range 60 {
		v := &vertex{Block: &Block{Ref: at(uint64(i/3+1), i%3), Format: BlockFormat, Payload: make([]byte, i*37%100)}}
		whole.Blocks = append(whole.Blocks, v.Block)
		if i%2 == 0 {
			s.stow(v)
		}
		stowed.Blocks = append(stowed.Blocks, v.Block)
	}
	want := whole.Bound(1000).Blocks
	for i, b := range stowed.Bound(1000).Blocks {
		if b.LeftOut() != want[i].LeftOut() || b.LeftOut() && b.stowed() {
			t.Errorf("block %d: left out is %v, and stowed is %v", i, b.LeftOut(), b.stowed())
		}
	}
}
