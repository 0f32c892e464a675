package index

import (
	"bytes"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/ledger"
)

// addressesInStep bounds the time and memory of one step. Entries end with their step, so it can never change.
const addressesInStep = 1 << 14

type watched struct {
	script scriptID
	owner  Owner
}

// widen watches more of the addresses of the round's ranges, and deposits what they were paid before.
func (s *step) widen(ranges []ledger.Range) {
	fresh := s.derive(ranges)
	slices.SortFunc(fresh, func(a, b watched) int { return bytes.Compare(a.script[:], b.script[:]) })
	unclaimed, err := s.batch.NewIter(within([]byte{spaceUnclaimed}, []byte{spaceUnclaimed + 1}))
	if s.note(err); err != nil {
		return
	}
	for _, w := range fresh {
		s.set(scriptKey(w.script), w.owner.append(nil))
		prefix := unclaimedPrefix(w.script)
		for ok := unclaimed.SeekGE(prefix); ok && bytes.HasPrefix(unclaimed.Key(), prefix); ok = unclaimed.Next() {
			c := Coin{Outpoint: outpointIn(unclaimed.Key()), Owner: w.owner}
			s.take(unclaimed.Key(), func(r *codec.Reader) { c.Amount = bitcoin.ReadAmount(r) })
			s.delete(strangerKey(c.Outpoint))
			s.deposit(c)
		}
		s.note(unclaimed.Error()) // the next seek would clear it
	}
	if s.note(unclaimed.Close()); s.events() > 0 {
		s.endEntry(s.nextHash())
	}
}

func scriptHashes(w *bitcoin.Wallet, treasury, from uint32, count int) [][32]byte {
	invariant.Assert(treasury == 0 && int(from)+count <= 1, "a wallet has one address")
	return [][32]byte{[32]byte(w.Script()[2:])}[:count]
}

// derive returns the next addresses that are not watched yet, and counts them as watched.
func (s *step) derive(ranges []ledger.Range) (fresh []watched) {
	for s.ranges < s.basis.Ranges && len(fresh) < addressesInStep {
		r := ranges[s.ranges]
		s.book(r.Treasury, func(a *account) {
			end := max(a.watched, uint64(r.Addresses)+1) // the home too
			count := min(end-a.watched, uint64(addressesInStep-len(fresh)))
			for i, hash := range scriptHashes(s.wallet, r.Treasury, uint32(a.watched), int(count)) {
				fresh = append(fresh, watched{scriptID(hash[:]), Owner{r.Treasury, uint32(a.watched) + uint32(i)}})
			}
			if a.watched += count; a.watched == end {
				s.ranges++
			}
		})
	}
	return fresh
}
