package treasury_test

import (
	"bytes"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
)

// keeper holds on to the pages that it is given, as a checkpoint does until it is written.
type keeper struct {
	store.KV
	pages, copies [][]byte
}

func (k *keeper) Keep(ops []store.Op) error {
	var b store.Batch
	for _, op := range ops {
		k.pages, k.copies = append(k.pages, op.Value), append(k.copies, bytes.Clone(op.Value))
		b.Add(op)
	}
	return k.Write(&b)
}

// The coins are few, so that requests get their templates long after their records were flushed.
func TestAFlushedPageNeverChanges(t *testing.T) {
	underEveryPlan(t, func(t *testing.T, found founder) {
		kv := &keeper{KV: memstore.New().State}
		w, load := found(kv, treasurytest.Coins(2, 1e11)), treasurytest.NewLoad(1)
		waited := false
		for i := range 150 {
			load.Add(w, i%7*i%100)
			in := w.Next()
			w.Foresee(w.Epoch+1, in)
			w.Run(in)
			check(w.Flush(nil))
			waited = waited || w.Overview().Waiting > 0
		}
		if !waited {
			t.Error("no request had to wait")
		}
		for i := range kv.pages {
			if !bytes.Equal(kv.pages[i], kv.copies[i]) {
				t.Fatalf("page %d of %d has changed", i, len(kv.pages))
			}
		}
	}, sharedBy(500, time.Second))
}
