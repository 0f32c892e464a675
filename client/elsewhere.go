package client

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// sampledLookUps is how many look-ups [Client.SentElsewhere] spends on finding the treasuries to search.
const sampledLookUps = 100_000

// SentElsewhere finds the withdrawals that the client's key has sent in another treasury that lists it, with the same id, address
// and amount, and that were not refused. It sends nothing.
//
// If withdrawals times treasuries come to over 100,000, it searches only the treasuries that have one of an evenly spread
// sample. That includes the first, so give them in the order in which they are sent.
//
// After each read it calls found with the treasuries of some places among the withdrawals, or none, one call at a time.
// Signers of release 0.5.0 answer [CodeNotFound].
func (c *Client) SentElsewhere(ctx context.Context, withdrawals []Withdrawal, found func(treasuries map[int]uint32)) error {
	others, err := c.otherTreasuries(ctx)
	if err != nil || len(others) == 0 {
		return err
	}
	size := min(max(sampledLookUps/len(others), 1), len(withdrawals))
	sample := make([]probe, 0, size*len(others))
	for _, n := range others {
		for i := range size {
			sample = append(sample, probe{n, i * len(withdrawals) / size})
		}
	}
	var suspects []uint32
	sent := make([]bool, len(withdrawals))
	note := func(hits []probe) {
		treasuries := map[int]uint32{}
		for _, hit := range hits {
			treasuries[hit.place], sent[hit.place], suspects = hit.treasury, true, append(suspects, hit.treasury)
		}
		found(treasuries)
	}
	if err := c.searchFor(ctx, withdrawals, sample, note); err != nil || size == len(withdrawals) {
		return err
	}
	for _, n := range slices.Compact(slices.Sorted(slices.Values(suspects))) {
		var rest []probe
		for place := range withdrawals {
			if !sent[place] {
				rest = append(rest, probe{n, place})
			}
		}
		if err := c.searchFor(ctx, withdrawals, rest, note); err != nil {
			return err
		}
	}
	return nil
}

// otherTreasuries returns those, besides the client's own, that list its key as a requester's.
func (c *Client) otherTreasuries(ctx context.Context) (others []uint32, _ error) {
	all, err := c.at(All).listings(ctx)
	for _, l := range all.Listings {
		if l.Requester != "" && !l.Dropped && l.Treasury != c.treasury {
			others = append(others, l.Treasury)
		}
	}
	return others, err
}

// A probe asks whether a treasury has the withdrawal at a place.
type probe struct {
	treasury uint32
	place    int
}

// searchFor calls note after each read, one call at a time.
func (c *Client) searchFor(ctx context.Context, withdrawals []Withdrawal, probes []probe, note func(hits []probe)) error {
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(repeatsAtOnce)
	for part := range slices.Chunk(probes, maxBatch) {
		reads.Go(func() error {
			refs := make([]ref, len(part))
			for i, p := range part {
				refs[i] = ref{p.treasury, withdrawals[p.place].ID}
			}
			words, err := c.lookUp(ctx, refs, Unknown)
			if err != nil {
				return err
			}
			var hits []probe
			for i, p := range part {
				if words[i].status == Unknown {
					continue
				}
				if w, err := c.canonical(withdrawals[p.place]); err == nil && words[i].accepts(w) {
					hits = append(hits, p)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			note(hits)
			return nil
		})
	}
	return reads.Wait()
}
