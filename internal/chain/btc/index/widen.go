package index

import (
	"bytes"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

// addressesInStep bounds the time and memory of one step. Entries end with their step, so it can never change.
const addressesInStep = 1 << 14

type watched struct {
	script scriptHash
	owner  Owner
}

// widen watches more of the addresses of a range, and deposits what they were paid before.
func (s *step) widen(r ledger.Range, unpaced bool) {
	fresh := s.derive(s.nextPlaces(r))
	slices.SortFunc(fresh, func(a, b watched) int { return bytes.Compare(a.script.start[:], b.script.start[:]) })
	unclaimed, err := s.batch.NewIter(within([]byte{spaceUnclaimed}, []byte{spaceUnclaimed + 1}))
	if s.note(err); err != nil {
		return
	}
	for _, w := range fresh {
		s.outgrown = s.outgrown || unpaced && s.unwatched && s.get(unwatchedKey(w.script), func(*codec.Reader) {})
		s.set(scriptKey(w.script.start), append(w.owner.append(nil), w.script.rest[:]...))
		prefix := unclaimedPrefix(w.script.start)
		for ok := unclaimed.SeekGE(prefix); ok && bytes.HasPrefix(unclaimed.Key(), prefix); ok = unclaimed.Next() {
			c, rest := Coin{Outpoint: outpointIn(unclaimed.Key())}, scriptRest{}
			s.take(unclaimed.Key(), rest.after(c.readValue))
			c.Owner, c.lookalike = w.owner, rest != w.script.rest
			s.deposit(c)
		}
		s.note(unclaimed.Error()) // the next seek would clear it
	}
	if s.note(unclaimed.Close()); s.events() > 0 {
		s.endEntry(s.nextHash())
	}
}

// nextPlaces returns the next addresses that are not watched yet, and counts them as watched.
func (s *step) nextPlaces(r ledger.Range) (places []bitcoin.Place) {
	s.book(r.Treasury, func(a *account) {
		for ; a.watched <= uint64(r.Addresses) && len(places) < addressesInStep; a.watched++ {
			places = append(places, bitcoin.Place{Treasury: r.Treasury, Index: uint32(a.watched)})
			if r.Treasury == 0 && a.watched == 1 {
				places = append(places, bitcoin.Place{Index: bitcoin.ChildZero})
			}
		}
		if a.watched > uint64(r.Addresses) {
			s.ranges++
		}
	})
	return places
}

func (g group) derive(places []bitcoin.Place) []watched {
	if g.deriver == nil { // the group is too large to have more than one address
		return []watched{{script: hashIn(g.script)}}[:min(len(places), 1)]
	}
	all := make([]watched, len(places))
	for i, script := range g.deriver.WitnessScripts(places) {
		all[i] = watched{hashIn(bitcoin.P2WSH(script)), Owner{places[i].Treasury, places[i].Index}}
	}
	return all
}
