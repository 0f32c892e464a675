package floods

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/server/peer"
)

// orphans returns n of the liar's blocks, parents last. Each names as many parents as it may. A few
// are further blocks of the tree, which makes those twins wanted, and the rest don't exist.
func (g *besieged) orphans(round uint64, n int, serial *uint64) []*order.Block {
	content := &replica.Content{Payload: &treasury.Payload{Speaks: treasury.Version}}
	b := &order.Block{Ref: order.Ref{Round: round, Author: liar}, Attested: receipt.Heads{}.Append(nil), Payload: content.Append(nil)}
	var below []*order.Block
	for back := 1; back <= 4; back++ {
		for author := range size {
			ref := order.Ref{Round: round - uint64(back), Author: author}
			*serial++
			binary.BigEndian.PutUint64(ref.Hash[:], *serial)
			if share := (n - 1 - len(below) + 4 - back) / (5 - back); author == liar && share > 0 {
				sub := g.orphans(ref.Round, share, serial)
				ref, below = sub[0].Ref, append(below, sub...)
			}
			b.Parents = append(b.Parents, ref)
		}
	}
	g.parser.Group.Seal(b, g.Keys[liar].Identity)
	return append([]*order.Block{b}, below...)
}

// The liar sends 12 MiB of small blocks with missing parents to two signers, of which the group needs one.
func TestOrphansNeitherStopPaymentsNorFloodThePeersWithFetches(t *testing.T) {
	g := start(t)
	g.Pay("before")
	var serial uint64
	flood := g.orphans(g.round.Load()+230, 12_000, &serial)
	must(g.parser.Parse(flood[0].Bytes))
	began := time.Now()
	for part := range slices.Chunk(flood, 500) {
		for _, b := range part {
			g.links.Send(0, peer.Live, b.Bytes)
			g.links.Send(1, peer.Live, b.Bytes)
		}
		time.Sleep(50 * time.Millisecond) // or the link's queue would drop some
	}
	var waits []time.Duration
	for i := range 10 {
		waits = append(waits, g.Pay(fmt.Sprint("during", i)))
	}
	// Each of the two may ask for 256 blocks at once, and then 2,000 a second. A slow machine only
	// raises the limit.
	asked := g.asked.Load()
	limit := int64(2 * (256 + 2000*time.Since(began).Seconds()))
	t.Logf("the liar was asked for %d blocks, and payments took %v", asked, waits)
	if asked < order.MaxFetch || asked > limit {
		t.Errorf("the limit is %d", limit)
	}
}
