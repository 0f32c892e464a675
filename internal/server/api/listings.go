package api

import (
	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// listings answers with a page of the treasuries that a key's stream of all treasuries has, or passes over. It takes no
// round: a stream that is given an old digest ends at once.
func listings(c *call, who reader) error {
	if c.treasury != request.All {
		return request.Errorf(request.CodeMalformed, "treasury", "read a key's listings at ADDRESS.all")
	}
	from, limit, err := c.page("from", uint64(request.All-1))
	if err != nil {
		return err
	}
	keys := c.group.Keys()
	standings, digest := keys.Standings(c.credential.Key, uint32(from), limit+1)
	if who.operator != "" && !keys.EverNamed(c.credential.Key) { // it is shown every treasury: see [call.scope]
		standings, digest = nil, 0
		for n := uint32(from); n < keys.Treasuries() && len(standings) <= limit; n++ {
			standings = append(standings, access.Standing{Treasury: n})
		}
	}
	out := wire.Listings{Digest: digest, Next: uint32(from), More: len(standings) > limit}
	for _, s := range standings[:min(limit, len(standings))] {
		_, name := request.SplitRequester(s.Requester)
		l := wire.Listing{Treasury: s.Treasury, Requester: name, Dropped: s.Dropped, Reads: keys.Reads(c.credential.Key, s.Treasury)}
		out.Listings, out.Next = append(out.Listings, l), s.Treasury+1
	}
	return c.answerAlone(out)
}
