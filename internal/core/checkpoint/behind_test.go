package checkpoint

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/store"
)

// halfway is a [store.Deferrer] that stops at a random place in each batch, until the next.
type halfway struct {
	store.KV
	rng  *rand.Rand
	left []store.Op
	done chan struct{}
}

func (h *halfway) WriteBehind(fill func(*store.Batch, func())) <-chan struct{} {
	h.apply(len(h.left))
	var b store.Batch
	fill(&b, func() {})
	h.left, h.done = slices.Collect(b.Ops()), make(chan struct{})
	if h.apply(h.rng.IntN(len(h.left) + 1)); len(h.left) == 0 {
		close(h.done)
	}
	return h.done
}

func (h *halfway) apply(n int) {
	var b store.Batch
	for _, op := range h.left[:n] {
		b.Add(op)
	}
	check(h.Write(&b))
	h.left = h.left[n:]
}

func (h *halfway) Unwaiting() store.Reader { return h.KV }

func (h *halfway) Get(key []byte) ([]byte, error) {
	if len(h.left) > 0 {
		panic("a read waits for the commit")
	}
	return h.KV.Get(key)
}

func TestAStoreReadsAndHashesAlikeWhileACommitIsHalfWritten(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	disk := &halfway{KV: indexed().State, rng: rng}
	late, prompt := must(Open(disk)), must(Open(indexed().State))
	for step := range 100 {
		checkpoints := 1 + rng.IntN(2) + rng.IntN(2)*restAfter // so that branches come to rest
		for i := range checkpoints {
			if b := randomBatch(rng); i < 2 {
				check(late.Write(b))
				check(prompt.Write(b))
			}
			late.Seal()
			prompt.Seal()
		}
		check(late.Commit(checkpoints, nil, new(store.Batch)))
		check(prompt.Commit(checkpoints, nil, new(store.Batch)))
		key := randomKey(rng)
		if late.Summary() != prompt.Summary() || !maps.Equal(contents(late), contents(prompt)) ||
			!slices.Equal(must(late.Get(key)), must(prompt.Get(key))) {
			t.Fatalf("step %d: the summary or the contents differ", step)
		}
	}
	if disk.apply(len(disk.left)); !maps.Equal(contents(disk), contents(prompt)) {
		t.Error("the disks differ")
	}
}
