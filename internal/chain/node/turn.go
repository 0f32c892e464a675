package node

import "context"

// turnBytes is how much of a call is judged in one turn: about 180 usual transactions. A long
// call then queues again, so that one flooded treasury holds up the others only briefly.
const turnBytes = 128 << 10

// judgeInTurn judges the candidates once a core is free and no other call is judging any of them
// or their parents. It gives up if the caller has gone by then.
//
// This is what gets the node out of a backlog. After an outage every signer sends the same
// transactions. Checking all the copies side by side would finish none before their callers time
// out and send them again. In turn, the first copy is checked and the others are known.
func (n *Node) judgeInTurn(ctx context.Context, a *account, candidates []candidate) error {
	done := make(chan struct{})
	for other := a.reserve(candidates, done); other != nil; other = a.reserve(candidates, done) {
		select {
		case <-other: // nothing is held meanwhile, so calls can't wait for each other in a ring
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	defer a.unreserve(candidates, done)
	select {
	case n.cores <- struct{}{}:
		defer func() { <-n.cores }()
		return n.judge(a, candidates)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// reserve marks all the candidates as being judged until done closes. If another call is in the
// way, it marks none and returns that call's channel.
func (a *account) reserve(candidates []candidate, done chan struct{}) chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range candidates {
		if other := a.judging[c.tx.TxID]; other != nil {
			return other
		}
		for _, in := range c.tx.Inputs {
			if other := a.judging[in.TxID]; other != nil {
				return other
			}
		}
	}
	for _, c := range candidates {
		a.judging[c.tx.TxID] = done
	}
	return nil
}

func (a *account) unreserve(candidates []candidate, done chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range candidates {
		delete(a.judging, c.tx.TxID)
	}
	close(done)
}
