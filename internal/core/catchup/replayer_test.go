package catchup

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter/chartertest"
)

// madeUpChunk is as many well-formed records as fit a reply, each with as many empty blocks as it can have.
func madeUpChunk(g *order.Group) (chunk []byte) {
	empty := &order.Block{Ref: order.Ref{Round: 1}}
	r := &Record{Epoch: order.Epoch{Round: 1, Blocks: slices.Repeat([]*order.Block{empty}, int(g.Depth+1)*len(g.Keys))}}
	r.Order = OrderHash(r.Epoch)
	for record := r.Append(nil); len(chunk) < maxRecords; {
		chunk = codec.AppendBytes(chunk, record)
	}
	return new(receipt.Certificate).Append(codec.AppendBytes(chunk, ""))
}

// A peer need only claim to be ahead to be asked, and its reply is checked on the signer's main loop.
func TestMadeUpHistoryCostsLessThanOneReplyASecond(t *testing.T) {
	const liar, seconds = 6, 3
	c := chartertest.New(5, 7).Charter
	g := &order.Group{ID: c.Fingerprint(), Keys: c.Founding().Identities(), Depth: c.Depth}
	r, chunk := NewReplayer(Config{Group: g, Verifier: c.Founding().NewVerifier(), ChunkSize: 2 << 20}, 1), madeUpChunk(g)
	r.Offer(liar, 1<<40)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	replies, start := 0, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for now := start; now.Sub(start) < seconds*time.Second; now = now.Add(10 * time.Millisecond) {
		got, asks := r.Advance(now, receipt.Head{}, true)
		if got.Records != nil {
			t.Fatal("it was believed")
		}
		for _, ask := range asks {
			r.Receive(now, liar, Reply{ask.Query.ID, chunk})
			replies++
		}
	}
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; replies == 0 || replies > seconds || used > seconds*MaxBody {
		t.Errorf("%d replies in %d s took %d MiB to refuse", replies, seconds, used>>20)
	}
}

// A signer that takes itself for starved begins another copy.
func TestOnlyARefusalOfTheEpochsAfterACopyStarvesAReplay(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	g := &order.Group{ID: c.Fingerprint(), Keys: c.Founding().Identities(), Depth: c.Depth}
	r := NewReplayer(Config{Group: g, Verifier: c.Founding().NewVerifier(), ChunkSize: 2 << 20}, 1)
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	r.Offer(0, 1000)
	r.Offer(1, 1000)
	_, asks := r.Advance(now, receipt.Head{Height: 10}, true)
	r.Copied()
	for _, step := range []string{"an earlier refusal", "silence", "a refusal"} {
		if step == "silence" {
			now = now.Add(maxPatience)
		} else {
			r.Receive(now, asks[0].Peer, Reply{ID: asks[0].Query.ID})
		}
		_, asks = r.Advance(now, receipt.Head{Height: 900}, true)
		if got := r.Starved(now.Add(hedgeAfter)); got != (step == "a refusal") {
			t.Errorf("after %s, starved is %v", step, got)
		}
	}
}
