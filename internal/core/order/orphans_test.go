package order

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

// orphanTree returns n blocks by one author, parents last. Each names as many parents as it may. A few
// are further blocks of the tree, which makes those twins wanted, and the rest don't exist.
func orphanTree(author int, round uint64, n int, serial *uint64) []*Block {
	fake := func(round uint64, author int) Ref {
		ref := at(round, author)
		*serial++
		binary.BigEndian.PutUint64(ref.Hash[:], *serial)
		return ref
	}
	b, below := &Block{Ref: fake(round, author), Bytes: make([]byte, 1024)}, []*Block(nil)
	for back := 1; back <= parentsPerSigner; back++ {
		for a := range 7 {
			ref := fake(round-uint64(back), a)
			if share := (n - 1 - len(below) + 4 - back) / (5 - back); a == author && share > 0 {
				sub := orphanTree(author, ref.Round, share, serial)
				ref, below = sub[0].Ref, append(below, sub...)
			}
			b.Parents = append(b.Parents, ref)
		}
	}
	return append([]*Block{b}, below...)
}

// flooded returns signer 0, once signers 5 and 6 have each sent it 12 MiB of blocks with missing parents.
func flooded() *Orderer {
	g, keys := testGroup(7, 5, 256)
	o, serial := New(g, 0, keys[0], Genesis()), uint64(0)
	for liar := 5; liar < 7; liar++ {
		for _, b := range orphanTree(liar, 200, 12<<10, &serial) {
			o.Add(start, liar, b)
		}
	}
	return o
}

func (o *Orderer) countWants() (n int) {
	for _, twins := range o.fetcher.wanted {
		n += len(twins)
	}
	return n
}

func TestOrphansCostBoundedWantsFetchesAndWork(t *testing.T) {
	o := flooded()
	if wants, limit := o.countWants(), 2*budget/minCharge*parentsPerSigner*7; wants > limit || wants < limit/2 {
		t.Errorf("%d wants are open, and the limit is %d", wants, limit)
	}
	turns, asked, most := 0, 0, 0
	now := start
	for ; !now.IsZero(); turns++ {
		before := o.Steps()
		fetches, again := o.Missing(now)
		for _, f := range fetches {
			asked += len(f.Refs)
		}
		if most = max(most, o.Steps()-before); now.Sub(start) > 2*maxWait {
			t.Fatal("the wants never end")
		}
		now = again
	}
	t.Logf("%d blocks asked for in %d turns, the longest of %d steps", asked, turns, most)
	if asked > 42_000 || turns > 500 || most > 5000 {
		t.Error("that is too much")
	}
	if o.countWants()+len(o.blocks)+o.budgets.charged[5]+o.budgets.charged[6]+o.fetcher.queues[5].Len()+o.fetcher.queues[6].Len() != 0 {
		t.Error("something is left over")
	}
}

func TestAnHonestBlocksParentsAreFetchedAtOnceAmongOrphans(t *testing.T) {
	o := flooded()
	now := start.Add(time.Second)
	o.Missing(now)
	// One parent is new, and the liars have had their say about the other.
	var known Ref
	for _, w := range o.fetcher.wanted[place{199, 3}] {
		known = w.ref
		o.fetcher.schedule(w, now.Add(maxWait))
	}
	b := &Block{Ref: at(200, 2), Parents: []Ref{at(199, 1), known}}
	o.Add(now, 2, b)
	fetches, _ := o.Missing(now.Add(fetchDelay))
	for _, parent := range b.Parents {
		if !slices.ContainsFunc(fetches, func(f Fetch) bool { return f.Peer == 2 && slices.Contains(f.Refs, parent) }) {
			t.Errorf("signer 2 is not asked for signer %d's block", parent.Author)
		}
	}
}

func TestABlockThatFindsNoRoomIsNotFetchedAgainAtOnce(t *testing.T) {
	g, keys := testGroup(7, 5, 256)
	o := New(g, 0, keys[0], Genesis())
	parent := &Block{Ref: at(9, 6), Parents: []Ref{at(8, 1)}, Decoded: 1 << 20}
	o.Add(start, 6, &Block{Ref: at(10, 6), Parents: []Ref{parent.Ref}, Decoded: budget - 1})
	downloads := 0
	for now := start; now.Sub(start) < 3*time.Second; now = now.Add(time.Millisecond) {
		if fetches, _ := o.Missing(now); len(fetches) > 0 {
			o.Add(now, fetches[0].Peer, parent)
			downloads++
		}
	}
	if downloads != 3 {
		t.Errorf("it was fetched %d times in 3 s", downloads)
	}
}

// Complete twins cost nothing to make either, and every turn may weigh which blocks to reference.
func TestAThicketOfTwinsCostsBoundedWorkInATurn(t *testing.T) {
	f := newForger()
	top, n := f.victim.top, 0
	var grow func(round uint64, depth int) []*Block
	grow = func(round uint64, depth int) []*Block {
		var older []Ref
		var below []*Block
		for back := uint64(1); back <= 11 && depth > 0 && n < budget/minCharge-50; back++ {
			sub := grow(round-back, depth-1)
			older, below = append(older, sub[0].Ref), append(below, sub...)
		}
		n++
		return append([]*Block{f.seal(round, 0, older...)}, below...)
	}
	for round := top - 40; round < top; round++ {
		f.show(f.seal(round, 0))
	}
	f.show(grow(top, 3)...)
	if len(f.victim.loose) < 1400 {
		t.Fatalf("only %d blocks were accepted", len(f.victim.loose))
	}
	next, most := f.victim.next, 0
	for range 200 {
		before := f.victim.Steps()
		f.run(time.Millisecond)
		most = max(most, f.victim.Steps()-before)
	}
	if most > 20_000 {
		t.Errorf("a turn took %d steps", most)
	}
	f.check(t, Everyone(6), next+30)
}
