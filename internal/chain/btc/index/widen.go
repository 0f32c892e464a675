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

// watched is an address.
type watched struct {
	script scriptHash
	owner  Owner
	draft  uint64 // of its wallet, unless that is the charter's
}

// widen watches more of the addresses of a range, in every wallet, and deposits what they were paid before.
func (s *step) widen(r ledger.Range, unpaced bool) {
	fresh := s.derive(s.nextPlaces(r))
	if unpaced && s.unwatched {
		s.outgrown = slices.ContainsFunc(fresh, func(w watched) bool { return s.get(unwatchedKey(w.script), func(*codec.Reader) {}) })
	}
	s.watch(fresh, s.claim)
	s.endEvents()
	s.reopenDraft()
}

// watch stores addresses, and passes on each unclaimed output whose script begins like one of them.
func (s *step) watch(fresh []watched, each func(watched, bitcoin.Outpoint)) {
	slices.SortFunc(fresh, func(a, b watched) int { return bytes.Compare(a.script.start[:], b.script.start[:]) })
	unclaimed, err := s.batch.NewIter(within([]byte{spaceUnclaimed}, []byte{spaceUnclaimed + 1}))
	if s.note(err); err != nil {
		return
	}
	for _, w := range fresh {
		s.set(scriptKey(w.script.start), w.encode())
		prefix := unclaimedPrefix(w.script.start)
		for ok := unclaimed.SeekGE(prefix); ok && bytes.HasPrefix(unclaimed.Key(), prefix); ok = unclaimed.Next() {
			each(w, outpointIn(unclaimed.Key()))
		}
		s.note(unclaimed.Error()) // the next seek would clear it
	}
	s.note(unclaimed.Close())
}

// claim deposits an output at an address, if it is still unclaimed.
func (s *step) claim(w watched, at bitcoin.Outpoint) {
	c, script := Coin{Outpoint: at}, scriptHash{start: w.script.start}
	if s.get(unclaimedKey(script.start, at), script.rest.after(c.readValue)) && w.takes(script, &c) {
		s.delete(unclaimedKey(script.start, at))
		s.deposit(c)
	}
}

// takes gives a coin the address, unless it pays another script. Only the charter's wallet has lookalikes.
func (w *watched) takes(script scriptHash, c *Coin) bool {
	if script != w.script && w.draft != 0 {
		return false
	}
	c.Owner, c.lookalike = w.owner, script != w.script
	return true
}

// nextPlaces returns the next addresses that are not watched yet, and counts them as watched.
func (s *step) nextPlaces(r ledger.Range) (places []bitcoin.Place) {
	s.book(r.Treasury, func(a *account) {
		for ; a.watched <= uint64(r.Addresses) && len(places) < addressesInStep; a.watched++ {
			for wallet := range len(s.wallets) + 1 {
				places = appendPlaces(places, bitcoin.Place{Treasury: r.Treasury, Index: uint32(a.watched)}, wallet)
			}
		}
		if a.watched > uint64(r.Addresses) {
			s.ranges++
		}
	})
	return places
}

// appendPlaces appends an address as it is in a wallet, and any that is watched along with it.
func appendPlaces(places []bitcoin.Place, at bitcoin.Place, wallet int) []bitcoin.Place {
	places = append(places, at.In(wallet))
	if at == (bitcoin.Place{Index: 1}) {
		places = append(places, bitcoin.Place{Index: bitcoin.ChildZero}.In(wallet))
	}
	return places
}

func (g *group) derive(places []bitcoin.Place) []watched {
	if g.deriver == nil { // the group is too large to have more than one address
		return []watched{{script: hashIn(g.scripts[0])}}[:min(len(places), 1)]
	}
	all := make([]watched, len(places))
	for i, script := range g.deriver.WitnessScripts(places) {
		all[i] = watched{script: hashIn(bitcoin.P2WSH(script)), owner: Owner{places[i].Treasury, places[i].Index}}
		if number := places[i].Wallet(); number > 0 {
			all[i].draft = g.wallets[number-1].draft
		}
	}
	return all
}
