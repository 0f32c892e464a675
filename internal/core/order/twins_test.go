package order

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

// forger plays signer 6 against node 0, in a world where the other six are honest.
type forger struct {
	*world
	victim *node
	serial uint64
	log    []*Block // what the victim has stored
}

func newForger() *forger {
	w := newWorld(7, 5, 0, func(from, _ int) time.Duration {
		if from == 6 {
			return -1
		}
		return time.Millisecond
	})
	w.group.Depth = 256
	w.run(500 * time.Millisecond)
	return &forger{world: w, victim: w.nodes[0]}
}

// seal makes a new block on the honest ones of the round before, as far as the victim holds them.
func (f *forger) seal(round uint64, decoded int, older ...Ref) *Block {
	f.serial++
	b := &Block{Ref: at(round, 6), Parents: older, Payload: binary.AppendUvarint(nil, f.serial), Decoded: decoded}
	for author := range 5 {
		parent := at(round-1, author)
		if f.victim.peek(round - 1).authors.Has(author) {
			parent = f.victim.peek(round - 1).holders[author].Ref
		}
		b.Parents = append(b.Parents, parent)
	}
	slices.SortFunc(b.Parents, compareRefs)
	f.group.Seal(b, f.nodes[6].proposer.key)
	return b
}

func (f *forger) show(blocks ...*Block) {
	for _, b := range blocks {
		f.victim.Add(f.now, 6, b)
	}
}

// bringTwins shows the victim a chain of n twins in recent rounds, and a first block that descends from them.
func (f *forger) bringTwins(n uint64, decoded int) (twins []*Block) {
	var older []Ref
	for round := f.victim.top - n; round < f.victim.top; round++ {
		f.show(f.seal(round, 0))
		twins = append(twins, f.seal(round, decoded, older...))
		older = []Ref{twins[len(twins)-1].Ref}
	}
	f.show(f.seal(f.victim.top, 0, older...))
	slices.Reverse(twins)
	f.show(twins...)
	return twins
}

func (f *forger) stored() (bytes int) {
	f.log = append(f.log, f.victim.Accepted()...)
	for _, b := range f.log {
		if b.Author == 6 {
			bytes += b.Decoded
		}
	}
	return bytes
}

// restart returns the victim after a start from p and its log, and the most that it held meanwhile.
func (f *forger) restart(p Progress) (n *node, peak int) {
	f.stored()
	n = &node{Orderer: New(f.group, 0, f.victim.proposer.key, p)}
	for _, b := range f.log {
		n.Restore(f.now, b)
		n.decide(f.now)
		held := 0
		for _, v := range n.blocks {
			held += v.Decoded
		}
		peak = max(peak, held)
	}
	return n, peak
}

func TestATwinThatOnlyAWaitingBlockNamesIsNotStored(t *testing.T) {
	f := newForger()
	round := f.victim.top
	twin := f.seal(round, 1<<20)
	f.show(f.seal(round, 0), f.seal(round+50, 0, twin.Ref), twin)
	if f.victim.Block(twin.Ref) == nil || f.stored() != 0 {
		t.Fatalf("it is held: %v, and %d bytes are stored", f.victim.Block(twin.Ref) != nil, f.stored())
	}
	child := f.seal(round+1, 0, twin.Ref)
	f.show(child)
	if f.stored(); !slices.Equal(f.log[len(f.log)-2:], []*Block{twin, child}) {
		t.Error("it is not stored before a complete block that descends from it")
	}
}

func TestTwinsReachTheDiskAtABoundedRateAndComeBackWithinBounds(t *testing.T) {
	f := newForger()
	first, early := f.victim.next, f.victim.Progress()
	for range 60 {
		f.bringTwins(1, 15<<20)
		f.run(12 * time.Millisecond)
		checkBudgets(t, 0, f.victim.Orderer)
	}
	// The victim's blocks name few of them, so nearly all is on the liar's own budget.
	epochs := int(f.victim.next - first)
	if stored, limit := f.stored(), budget*(epochs/keptEpochs+1); stored > limit || stored < 4*budget {
		t.Errorf("%d MiB were stored in %d epochs, and the limit is %d", stored>>20, epochs, limit>>20)
	}
	for name, p := range map[string]Progress{"an early state": early, "the latest state": f.victim.Progress()} {
		n, peak := f.restart(p)
		if limit := budget + 3*bucketSize; peak > limit {
			t.Errorf("a start from %s holds %d MiB, and the limit is %d", name, peak>>20, limit>>20)
		}
		if n.next != f.victim.next || !slices.Equal(n.ordered, f.victim.ordered[len(f.victim.ordered)-len(n.ordered):]) {
			t.Errorf("a start from %s decides otherwise, up to epoch %d of %d", name, n.next, f.victim.next)
		}
	}
}

// 0.1.0 stored any twin that was wanted. Those come back too, and push out nothing that matters.
func TestARestartedSignerServesItsOwnHistoryAmongAnyNumberOfStoredTwins(t *testing.T) {
	f := newForger()
	own := f.bringTwins(1, 1<<10)[0]
	f.run(20 * time.Millisecond)
	if v := f.victim.blocks[own.Ref]; !v.linked || !v.twin || !f.victim.Settled(own.Ref) {
		t.Fatal("the twin is not in the settled history of the victim's blocks")
	}
	f.stored()
	for range 500 {
		f.log = append(f.log, f.seal(own.Round, 1<<20))
	}
	n, peak := f.restart(f.victim.Progress())
	if peak > bucketSize+own.Decoded || n.Block(own.Ref) != own {
		t.Errorf("it held %d MiB, and has its own history: %v", peak>>20, n.Block(own.Ref) != nil)
	}
}

func TestAStoredTwinThatNothingNamesStillDecides(t *testing.T) {
	g, keys := testGroup(4, 3, 8)
	o := New(g, 0, keys[0], Genesis())
	restore := func(round uint64, author int, payload string, parents []Ref) Ref {
		b := &Block{Ref: at(round, author), Payload: []byte(payload), Parents: parents}
		g.Seal(b, keys[author])
		o.Restore(start, b)
		return b.Ref
	}
	var first, second []Ref
	for author := range 3 {
		first = append(first, restore(1, author, "", nil))
	}
	for author := range 3 {
		second = append(second, restore(2, author, "", first))
	}
	other := restore(2, 3, "", []Ref{first[1], first[2], restore(1, 3, "", nil)})
	restore(3, 0, "", second)
	restore(3, 1, "", second)
	restore(3, 3, "", []Ref{second[1], second[2], other})
	if _, ok := o.Decide(start); ok {
		t.Fatal("two certifiers decided the round")
	}
	restore(3, 3, "twin", second)
	if e, ok := o.Decide(start); !ok || e.Slots != Everyone(3) {
		t.Errorf("decided: %v, with slots %04b", ok, e.Slots)
	}
}

func TestFullBudgetsAreFreedWhenTheRoundsStandStill(t *testing.T) {
	f := newForger()
	f.bringTwins(1, budget-1<<20)
	f.show(f.seal(f.victim.top-1, 0))
	for _, v := range f.victim.twinStore.spare { // as if an honest block had brought it
		f.victim.budgets.refund(v)
		f.victim.budgets.chargeTo(1, v, v.budgetCost())
		f.victim.peek(v.Round).ordered = f.victim.peek(v.Round).ordered.With(6)
	}
	f.delay = func(int, int) time.Duration { return -1 }
	f.run(100 * time.Millisecond)
	b := &Block{Ref: at(f.victim.top+3, 1), Parents: f.seal(f.victim.top+3, 0).Parents, Decoded: 2 << 20}
	for _, held := range []bool{false, true} {
		if f.show(b); (f.victim.blocks[b.Ref] != nil) != held {
			t.Fatalf("after %v without a quorum, the block is held: %v", f.now.Sub(f.victim.pacer.lastAt), !held)
		}
		f.run(crowdedWait)
	}
}

// Signer 5 needed a liar's block for its quorum, and the twins behind that took more than its plain budget here.
// Its next block names one more twin. Nobody else builds on that block, and the round can't do without it.
func TestAnHonestBlockMayWaitThoughItsHistoryHasFilledItsBudget(t *testing.T) {
	const honest = 5
	f := newForger()
	for _, silent := range []Set{Set(0).With(honest).With(6), Everyone(7)} {
		f.delay = func(from, _ int) time.Duration {
			if silent.Has(from) {
				return -1
			}
			return time.Millisecond
		}
		f.run(crowdedWait + 100*time.Millisecond)
	}
	top := f.victim.top
	twin := func(round uint64, decoded int, older ...Ref) *Block {
		f.show(f.seal(round, 0))
		return f.seal(round, decoded, older...)
	}
	build := func(round uint64, older ...Ref) *Block {
		b := &Block{Ref: at(round, honest), Parents: f.seal(round, 0, older...).Parents}
		f.group.Seal(b, f.nodes[honest].proposer.key)
		return b
	}
	history := []*Block{twin(top-5, budget*2/3)}
	for round := top - 4; round < top-1; round++ {
		history = slices.Insert(history, 0, twin(round, budget*2/3, history[0].Ref))
	}
	first := build(top-1, history[0].Ref)
	f.show(slices.Insert(history, 0, first)...)
	if f.victim.Block(first.Ref) == nil || f.victim.budgets.charged[honest] <= budget {
		t.Fatalf("its first block is held: %v, with %d bytes on its budget", f.victim.Block(first.Ref) != nil, f.victim.budgets.charged[honest])
	}

	another := twin(top-1, 0)
	second := build(top, first.Ref, another.Ref)
	third := build(top+1, second.Ref)
	if f.show(third, second, another); f.victim.Block(third.Ref) == nil {
		t.Error("its later blocks are refused")
	}
}
