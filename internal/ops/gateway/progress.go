package gateway

import (
	"context"
	"maps"
	"slices"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// progress says which events the back end has taken. Its slice and map are replaced, and never changed.
//
// A stream of all treasuries passes over those whose policy lacks the key, as during a rotation or after a mistake.
// One cursor would lose their deposits. So each keeps the cursor at which it left, and goes on from there.
type progress struct {
	At       uint64            `json:"cursor"`
	Followed []uint32          `json:"followed,omitempty"` // ascending; empty for a gateway of one treasury
	Behind   map[uint32]uint64 `json:"behind,omitempty"`   // the cursors of the treasuries that left, until they are level again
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

// following returns the progress once exactly these treasuries list the key.
func (p progress) following(treasuries []uint32) progress {
	next := progress{p.At, treasuries, map[uint32]uint64{}}
	maps.Copy(next.Behind, p.Behind)
	for _, treasury := range p.Followed {
		if !next.follows(treasury) {
			next.Behind[treasury] = p.of(treasury)
		}
	}
	return next
}

// reaching returns the progress once the followed treasuries' events are taken up to a cursor.
func (p progress) reaching(cursor uint64) progress {
	next := progress{max(p.At, cursor), p.Followed, maps.Clone(p.Behind)}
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

// listing returns the treasuries that list a client's key.
func listing(ctx context.Context, c *client.Client) (numbers []uint32, err error) {
	for page := (client.Treasuries{More: true}); page.More; {
		ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
		page, err = c.Treasuries(ctx, page.Next, wire.MaxPage)
		if cancel(); err != nil {
			return nil, err
		}
		for _, t := range page.Treasuries {
			numbers = append(numbers, t.Treasury)
		}
	}
	return numbers, nil
}
