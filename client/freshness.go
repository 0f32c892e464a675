package client

import "time"

// A receipt for Pending or Received stays sound for ever, so a liar can show it after the request has moved on.
// It is the present status only if its epoch came after the call began.
//
// So every batch is salted, and its signature is one that nobody had seen. If the epoch that admitted a
// request also ordered that batch, the answer proves it, and the word is fresh. Otherwise the client reads
// the status. That rests on no clock, and on no memory of earlier calls.

// acknowledgement is such a receipt, whose status the caller is going to see.
type acknowledgement struct {
	call *call
	word *word
}

// mayBeOld reports whether w is such an acknowledgement of c, and is not known to be fresh.
func (b *batch) mayBeOld(c *call, w *word) bool {
	return w.proved && !w.fresh && w.status <= Received && c.batcher.signer == anySigner && (!c.quiet || w.conflicts(c.Withdrawal))
}

// actOnPresent reads the statuses of acknowledged requests, and acts on those. If they can't be read,
// only a conflict has its answer.
func (b *batch) actOnPresent(acks []acknowledgement) {
	b.c.reread.Add(uint64(len(acks)))
	ids := make([]ref, len(acks))
	for i, a := range acks {
		ids[i] = a.call.ref()
	}
	present, err := b.c.lookUp(b.c.ctx, ids, Unknown)
	book, now := b.c.book, time.Now()
	book.mu.Lock()
	defer book.mu.Unlock()
	for i, a := range acks {
		if err == nil && present[i].status > a.word.status && present[i].supports(a.word) {
			present[i].proved, present[i].retry = true, a.word.retry
			a.word = &present[i]
		}
		switch {
		case !b.holds(a.call):
		case err == nil || a.word.conflicts(a.call.Withdrawal):
			b.act(a.call, a.word, now)
		default:
			a.call.status = a.word.status
			book.abandon(a.call, cannotFollow(err))
		}
	}
}
