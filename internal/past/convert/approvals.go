package convert

import (
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
	"quorate/internal/past/oldchange"
)

// Both plans keep these in the same places.
var (
	membersKey = paged.Key{Space: 0x11, Part: 1}
	dueKey     = paged.Key{Space: 0x11, Part: 5}
)

var actions = map[oldchange.Action]charter.Action{
	oldchange.SetPolicy: charter.SetPolicy,
	oldchange.Pause:     charter.Pause,
	oldchange.Resume:    charter.Resume,
	oldchange.Close:     charter.Close,
	oldchange.Sweep:     charter.Sweep,
}

// approvals gives each member's pending changes their present encoding, and the one that is due its present digest.
func approvals(s *paged.Store, members int) {
	digests := map[[32]byte][32]byte{}
	for member := range uint64(members) {
		s.Read(membersKey.Plus(member), func(r *codec.Reader) {
			count := r.Count(r.Len(), 1)
			page := numbers(nil, count)
			for range count {
				old := oldchange.ReadChange(r)
				change := charter.Change{Action: actions[old.Action], Version: old.Version, Policy: old.Policy, Successor: old.Successor}
				if expires := r.Uvarint(); r.Err() == nil {
					page, digests[old.Digest()] = numbers(change.Append(page), expires), change.Digest()
				}
			}
			grace := r.Take(r.Len())
			s.Set(membersKey.Plus(member), append(page, grace...))
		})
	}
	if page := s.Find(dueKey); page != nil {
		paged.Decode(dueKey, page, func(r *codec.Reader) {
			var digest [32]byte
			r.Fill(digest[:])
			digest = digests[digest]
			s.Set(dueKey, numbers(digest[:], r.Uvarint()))
		})
	}
}
