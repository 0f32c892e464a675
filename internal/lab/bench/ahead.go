package bench

import (
	"context"
	"iter"
	"sync"

	"quorate/internal/lab/bench/workload"
)

// Rows are read or generated this far ahead of their use.
const (
	batchRows    = 256
	batchesAhead = 128
)

// batch is some rows, and the error that ended the stream after them, if any.
type batch struct {
	rows []workload.Withdrawal
	err  error
}

// readAhead reads rows on a goroutine of its own until ctx ends, which is an
// error. It returns once that is well ahead. The result can be read once.
func readAhead(ctx context.Context, rows iter.Seq2[workload.Withdrawal, error]) iter.Seq2[*workload.Withdrawal, error] {
	batches, ahead := make(chan batch, batchesAhead), make(chan struct{})
	go fillBatches(ctx, rows, batches, sync.OnceFunc(func() { close(ahead) }))
	<-ahead
	return func(yield func(*workload.Withdrawal, error) bool) {
		for b := range batches {
			for i := range b.rows {
				if !yield(&b.rows[i], nil) {
					return
				}
			}
			if b.err != nil {
				yield(nil, b.err)
				return
			}
		}
		if ctx.Err() != nil {
			yield(nil, ctx.Err())
		}
	}
}

func fillBatches(ctx context.Context, rows iter.Seq2[workload.Withdrawal, error], batches chan<- batch, ahead func()) {
	defer ahead()
	defer close(batches)
	put := func(b batch) bool {
		if len(batches) == cap(batches) {
			ahead()
		}
		select {
		case batches <- b:
			return true
		case <-ctx.Done():
			return false
		}
	}
	var b batch
	for row, err := range rows {
		if b.err = err; err != nil {
			break
		}
		if b.rows = append(b.rows, row); len(b.rows) == batchRows {
			if !put(b) {
				return
			}
			b.rows = make([]workload.Withdrawal, 0, batchRows)
		}
	}
	put(b)
}
