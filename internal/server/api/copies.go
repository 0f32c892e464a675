package api

import (
	"bytes"
	"hash/maphash"
	"sync"

	"quorate/internal/core/request"
)

var copySeed = maphash.MakeSeed()

// copies lets the copies of a batch share one place in the signer's queue. A copy waits until the batch is
// answered, and then finds its requests recorded. It can't take that answer itself, which may be older than
// its own call.
type copies struct {
	mu   sync.Mutex
	open map[content]*original
}

// content stands for a batch, whatever its salt. If two collide, one merely waits for the other.
type content struct {
	key      [32]byte
	treasury uint32
	hash     uint64
}

type original struct {
	done chan struct{}
	err  error // set before done closes
}

// join returns the batch's original, and if that is the batch itself, the function that ends it.
func (cs *copies) join(b *request.Batch) (o *original, end func(error)) {
	same := content{b.Key, b.Treasury, maphash.Bytes(copySeed, bytes.TrimSpace(b.Body))}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if o = cs.open[same]; o != nil {
		return o, nil
	}
	if cs.open == nil {
		cs.open = make(map[content]*original)
	}
	o = &original{done: make(chan struct{})}
	cs.open[same] = o
	return o, func(err error) {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		delete(cs.open, same)
		o.err = err
		close(o.done)
	}
}

// orderInTurn has the group order a batch, after any copy of it, unless its caller has hung up by then.
func (c *call) orderInTurn(b *request.Batch) (answers []request.Answer, err error) {
	caller := c.r.Context()
	if caller.Err() != nil {
		return nil, caller.Err()
	}
	ctx, cancel := c.ordering()
	defer cancel()
	if o, end := c.gate.copies.join(b); end != nil {
		defer func() { end(err) }()
	} else {
		select {
		case <-o.done:
		case <-caller.Done():
			return nil, caller.Err()
		}
		if o.err != nil {
			return nil, o.err
		}
	}
	return c.group.Submit(ctx, b)
}
