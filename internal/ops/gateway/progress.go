package gateway

import (
	"cmp"
	"maps"
	"slices"

	"quorate/internal/server/api/wire"
)

// progress says which events the back end has taken. Its slice and maps are replaced, and never changed.
//
// A stream of all treasuries passes over those whose policy lacks the key, as during a rotation or after a mistake.
// One cursor would lose their deposits. So each keeps the cursor at which it left, and goes on from there.
type progress struct {
	At       uint64            `json:"cursor"`
	First    uint64            `json:"first,omitzero"`     // where the back end began
	Key      string            `json:"key,omitempty"`      // whose listings the cursor has moved under; empty for a gateway of one treasury
	Followed []uint32          `json:"followed,omitempty"` // ascending; empty for a gateway of one treasury
	Behind   map[uint32]uint64 `json:"behind,omitempty"`   // the cursors of the treasuries that left, until they are level again
	Names    map[uint32]string `json:"names,omitempty"`    // whose requests the back end has been told of: see [whose]
}

func (p progress) follows(treasury uint32) bool {
	_, found := slices.BinarySearch(p.Followed, treasury)
	return found
}

// of returns a treasury's cursor.
func (p progress) of(treasury uint32) uint64 {
	if at, behind := p.Behind[treasury]; behind {
		return at
	}
	return p.At
}

// start returns the least cursor of the treasuries that are followed.
func (p progress) start() uint64 {
	least := p.At
	for treasury, at := range p.Behind {
		if p.follows(treasury) {
			least = min(least, at)
		}
	}
	return least
}

// unlisted returns the treasuries that have left.
func (p progress) unlisted() []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.Behind)), p.follows)
}

// waits reports whether a treasury has left, so that its events are not to be posted now.
func (p progress) waits(treasury uint32) bool {
	_, behind := p.Behind[treasury]
	return behind && !p.follows(treasury)
}

// fits reports whether a key with this listing is shown the same requester's events as the back end has had. Another
// requester may use the same ids, and its refusal would be taken for a reason to refund.
func (p progress) fits(l wire.Listing) bool {
	name, known := p.Names[l.Treasury]
	return !known || name == whose(l)
}

// whose returns the requester whose events a key with this listing is shown, or [wire.Everyone].
func whose(l wire.Listing) string { return cmp.Or(l.Requester, wire.Everyone) }

// naming returns the progress with the names that are new among some listings.
func (p progress) naming(listings ...wire.Listing) progress {
	names := map[uint32]string{}
	for _, l := range listings {
		if l.Requester != "" || !l.Dropped {
			names[l.Treasury] = whose(l)
		}
	}
	maps.Copy(names, p.Names)
	p.Names = names
	return p
}

// following returns the progress under all of a key's listings. A treasury may have come and gone since the last ones.
// The cursor has not moved meanwhile, so that one too waits at the present cursor.
// But if it has moved under another key, it may have passed any event of a treasury that it doesn't know.
func (p progress) following(key string, listings []wire.Listing) progress {
	next := progress{At: p.At, First: p.First, Key: key, Behind: map[uint32]uint64{}, Names: p.Names}.naming(listings...)
	maps.Copy(next.Behind, p.Behind)
	known := slices.Clone(p.Followed)
	for _, l := range listings {
		if key != p.Key && p.First < p.At && !p.follows(l.Treasury) && !p.waits(l.Treasury) {
			next.Behind[l.Treasury] = p.First
		}
		if known = append(known, l.Treasury); !l.Dropped && p.fits(l) {
			next.Followed = append(next.Followed, l.Treasury)
		}
	}
	for _, treasury := range known {
		if !next.follows(treasury) {
			next.Behind[treasury] = next.of(treasury)
		}
	}
	return next
}

// parking returns the progress once a treasury waits where it is.
func (p progress) parking(treasury uint32) progress {
	p = p.passing(treasury, p.of(treasury))
	p.Followed = slices.DeleteFunc(slices.Clone(p.Followed), func(n uint32) bool { return n == treasury })
	return p
}

// passing returns the progress once the events of a treasury that waits are taken up to a cursor.
func (p progress) passing(treasury uint32, cursor uint64) progress {
	behind := map[uint32]uint64{}
	maps.Copy(behind, p.Behind)
	behind[treasury], p.Behind = cursor, behind
	return p
}

// reaching returns the progress once the followed treasuries' events are taken up to a cursor.
func (p progress) reaching(cursor uint64) progress {
	next := p
	next.At, next.Behind = max(p.At, cursor), maps.Clone(p.Behind)
	for treasury, at := range p.Behind {
		switch {
		case !p.follows(treasury):
		case cursor >= p.At:
			delete(next.Behind, treasury)
		default:
			next.Behind[treasury] = max(at, cursor)
		}
	}
	return next
}

// trailing returns the progress with some treasuries at earlier cursors. Only those that are followed have their own.
func (p progress) trailing(cursors map[uint32]uint64) progress {
	behind := map[uint32]uint64{}
	maps.Copy(behind, p.Behind)
	for treasury, at := range cursors {
		if p.follows(treasury) {
			behind[treasury] = at
		} else {
			p.At = min(p.At, at)
		}
	}
	p.Behind = behind
	return p
}
