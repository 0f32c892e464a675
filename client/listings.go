package client

import (
	"context"

	"quorate/internal/server/api/wire"
)

// Listings is the treasuries that list a key or once did.
type Listings = wire.Listings

// Listings returns all of the client's key's, as they were at one moment. That may be just before the call: a stream
// with [Filter.Listings] ends at once if they have changed since.
func (c *Client) Listings(ctx context.Context) (Listings, error) {
	all := Listings{More: true}
	for all.More {
		page, err := agreed[Listings](ctx, c.Treasury(All), message{path: "listings", query: pageQuery("from", uint64(all.Next), wire.MaxPage), instant: true})
		switch {
		case err != nil:
			return Listings{}, err
		case all.Next > 0 && page.Digest != all.Digest:
			all = Listings{More: true}
		default:
			page.Listings = append(all.Listings, page.Listings...)
			all = page
		}
	}
	return all, nil
}
