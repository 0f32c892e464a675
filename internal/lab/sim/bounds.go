package sim

import (
	"path"
	"reflect"
	"slices"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

// What the documentation allows a signer, written out like the shapes.
const (
	floodBudget  = 48 << 20 // of memory, for each liar's twins and orphans
	otherMemory  = 8 << 20  // for all but blocks, with the few hundred requests of a run
	keptRounds   = 64       // below the floor
	asksInATurn  = 256      // for the blocks that one signer's blocks lack
	sentInATurn  = 5000     // blocks for one peer, before the answer that uses up its credit
	diskSegments = 16       // records, which a log drops together
)

// flooded is a block of a liar's flood.
type flooded struct {
	place
	baits  *place // where the twin lies that it names, if it is a bait
	stored bool   // by an honest signer, to which it was the first in its place
}

// checkTurn bounds what one call of Advance puts out.
func (p *process) checkTurn(out replica.Effects) {
	w, asked, sent := p.w, 0, make([]int, p.w.size)
	for _, m := range out.Send {
		if order.IsBlock(m.Data) {
			sent[m.Peer]++
			continue
		}
		switch m := w.parse(p.node, m.Data).(type) {
		case group.Fetch:
			asked += len(m)
		case group.PeerStatus:
			p.checkTestimony(m)
		}
	}
	if asked > w.size*(asksInATurn+2*w.size) {
		w.fail("bounds: %v asks for %d blocks in one turn", p.node, asked)
	}
	for peer, blocks := range sent {
		if blocks > sentInATurn+w.size*int(w.check.top) {
			w.fail("bounds: %v sends signer %d as many as %d blocks in one turn", p.node, peer, blocks)
		}
	}
	for _, stored := range p.twins { // it needs only those that came first to some signer
		if stored > 2*w.size {
			w.fail("bounds: %v stores twins that no whole block needs", p.node)
		}
	}
	for _, task := range out.Serve {
		if p.serving.Has(task.Peer) {
			w.fail("bounds: %v reads its disk for signer %d twice at once", p.node, task.Peer)
		}
		p.serving = p.serving.With(task.Peer)
	}
}

// watchedBlocks counts the blocks of floods that an honest signer stores, by place. Those that a stored bait
// needs are left out.
type watchedBlocks struct {
	store.Log
	p *process
}

func (b watchedBlocks) Append(round uint64, data []byte) error {
	if f := b.p.w.check.flood[&data[0]]; f != nil && b.p.liar == nil {
		f.stored = true
		b.p.twins[f.place]++
		if f.baits != nil {
			b.p.twins[*f.baits]--
		}
	}
	return b.Log.Append(round, data)
}

// Prune checks that a power loss would leave a state that needs none of the blocks that go.
func (b watchedBlocks) Prune(below uint64, keepBytes int64) error {
	disk := b.p.disk.Healed()
	disk.Crash(loseAll{})
	status, stored, err := checkpoint.ReadStatus(disk.State)
	must(err)
	if status == checkpoint.Whole && len(stored) > 0 {
		proof, err := catchup.DecodeStateProof(stored)
		must(err)
		if below > proof.Epoch+1 {
			b.p.w.fail("promise 3: %v drops the blocks before round %d, and its synced state ends at epoch %d", b.p.node, below, proof.Epoch)
		}
		if repeated := group.NeededHistory(disk.Facts); below > repeated+1 {
			b.p.w.fail("promise 3: %v drops the blocks before round %d, and without its certificate would take a copy of epoch %d", b.p.node, below, repeated)
		}
	}
	return b.Log.Prune(below, keepBytes)
}

// checkMemory weighs all that an honest signer's replica can reach.
func (n *node) checkMemory() {
	w := n.w
	if n.process == nil || n.liar != nil {
		return
	}
	w.count("bounds: memory weighed")
	held := scales{seen: map[any]bool{}}
	held.add(reflect.ValueOf(n.process.replica))
	flood, liars := 0, order.Set(0)
	for _, b := range held.blocks {
		if len(b.Bytes) == 0 {
			continue
		}
		if f := w.check.flood[&b.Bytes[0]]; f != nil && !f.stored {
			flood, liars = flood+len(b.Bytes)+b.Decoded, liars.With(b.Author)
		}
	}
	if flood > floodBudget/2 {
		w.count("bounds: half a budget held")
	}
	// Two more of each liar's blocks are kept as evidence.
	if flood > liars.Len()*(floodBudget+2*(order.MaxPayload+64<<10)) || held.bytes > otherMemory+w.size*w.scaled(8<<20) {
		w.fail("bounds: %v holds %d MiB of a flood, and %d MiB beside its blocks", n, flood>>20, held.bytes>>20)
	}
}

// scales sums up the memory behind a value. It lists blocks apart, and leaves out the disk and the backup's store.
type scales struct {
	seen   map[any]bool
	bytes  int
	blocks []*order.Block
}

func (s *scales) add(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		s.follow(v)
	case reflect.Interface:
		s.add(v.Elem())
	case reflect.Struct:
		for i := 0; i < v.NumField() && !isSimulated(v.Type()); i++ {
			s.add(v.Field(i))
		}
	case reflect.String:
		s.bytes += v.Len()
	case reflect.Map:
		s.bytes += v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
		for entry := v.MapRange(); entry.Next(); {
			s.add(entry.Value())
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			s.bytes += v.Len() * int(v.Type().Elem().Size())
		}
		for i := 0; i < v.Len() && v.Type().Elem().Kind() > reflect.Array; i++ {
			s.add(v.Index(i))
		}
	}
}

func (s *scales) follow(pointer reflect.Value) {
	at := pointer.UnsafePointer()
	if at == nil || s.seen[at] {
		return
	}
	s.seen[at] = true
	if pointer.Type() == reflect.TypeFor[*order.Block]() {
		s.blocks = append(s.blocks, (*order.Block)(at))
		return
	}
	s.bytes += int(pointer.Type().Elem().Size())
	s.add(pointer.Elem())
}

func isSimulated(t reflect.Type) bool {
	return slices.Contains([]string{"sim", "memstore", "objectstest"}, path.Base(t.PkgPath()))
}

// checkPruned checks that a signer which stopped at rest has dropped what its checkpoint replaces.
func (p *process) checkPruned(checkpoint uint64) {
	w, n := p.w, p.node
	needed := checkpoint - min(checkpoint, w.group.Charter.Depth+keptRounds)
	if records, _ := staleRecords(n.disk.Blocks, needed); records > diskSegments {
		w.fail("bounds: %v keeps %d blocks from before round %d", n, records, needed)
	}
	// History is kept longer for two minutes after a peer has asked for the state.
	records, bytes := staleRecords(n.disk.History, checkpoint+1)
	if records > diskSegments && bytes > w.limits.HistoryBytes && (n.servedAt == 0 || w.now-n.servedAt > pinTime) {
		w.fail("bounds: %v keeps %d bytes of history that it doesn't need", n, bytes)
	}
}

// staleRecords measures the start of a log, up to the first record with a key that is needed.
func staleRecords(log store.Log, needed uint64) (records int, bytes int64) {
	must(log.Read(0, func(key uint64, record []byte) bool {
		if key < needed {
			records, bytes = records+1, bytes+int64(len(record))
		}
		return key < needed
	}))
	return records, bytes
}
