package node

import (
	"runtime"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
)

const prefetchCount = 64

// input is a coin that a transaction spends.
type input struct {
	at     protocol.Place
	amount bitcoin.Amount
	ref    coinRef
	change *output // instead of ref, if the coin was in no block when it was found
}

// output is one in the mempool that pays an address of its own account.
type output struct {
	at     protocol.Place
	amount bitcoin.Amount
	index  uint32
	ref    coinRef
	placed bool // it is in a block, and so in the coin set at ref
	taken  bool // until then
}

// place returns where the coin is in the set, if it is there yet.
func (in input) place() (at coinRef, placed bool) {
	if in.change == nil {
		return in.ref, true
	}
	return in.change.ref, in.change.placed
}

// locate returns a coin that can be spent unless it is taken. The caller holds a.mu, here and below.
func (a *account) locate(o *bitcoin.Outpoint) (in input, confirmed, ok bool) {
	if c, ok := a.coins.find(o); ok {
		confirmed = c.position <= a.totals.Head
		return input{at: c.place, amount: c.amount, ref: c.ref}, confirmed, confirmed || a.pending[o.TxID] != nil
	}
	if parent := a.pending[o.TxID]; parent != nil {
		in, ok = parent.kept(o.Index)
	}
	return in, false, ok
}

// kept returns an output that stays in the account.
func (s *spend) kept(index uint32) (input, bool) {
	for i := range s.change {
		if out := &s.change[i]; out.index == index {
			return input{at: out.at, amount: out.amount, change: out}, true
		}
	}
	return input{}, false
}

func (a *account) free(in input) bool {
	if at, placed := in.place(); placed {
		return a.coins.free(at)
	}
	return !in.change.taken
}

func (a *account) setTaken(in input, taken bool) {
	if at, placed := in.place(); placed {
		a.coins.setTaken(at, taken)
	} else {
		in.change.taken = taken
	}
}

// prefetch brings into the processor's cache most of what it takes to judge a few candidates.
// Nearly all of that time goes on cache misses, and in these tight loops they overlap.
func (a *account) prefetch(candidates []candidate) {
	var (
		room [prefetchCount]location
		sum  uint64
	)
	s, hits := &a.coins, room[:0]
	for i := range candidates {
		if at, ok := s.finder.get(&candidates[i].tx.Inputs[0].TxID); ok {
			hits = append(hits, at)
		}
	}
	for i, at := range hits {
		hits[i].record = uint32(s.numbered[at.page].records[at.record].start)
	}
	for _, at := range hits {
		p := s.numbered[at.page]
		sum += uint64(p.coins[at.record]) + uint64(p.slots[at.record])
	}
	for i := range candidates {
		if a.holds(candidates[i].id) {
			sum++
		}
	}
	runtime.KeepAlive(sum)
}
