package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/ops/audit"
)

// The prober reads a few of the newest watched requests, whose status is
// changing, and a few older ones, which a signer with an old disk would lack.
const (
	probeEvery   = 20 * time.Millisecond
	probeTimeout = 2 * time.Second // with probeEvery, this bounds the reads under way
	probeNewest  = 8
	probeOlder   = 4
	maxWatched   = 4096 // for each group
)

// watched is a request whose status is read again and again.
type watched struct {
	treasury uint32
	id       string
	trail    audit.Trail
}

// watch adds a request to those that the prober reads.
func (g *group) watch(treasury uint32, id string) *watched {
	w := &watched{treasury: treasury, id: id, trail: audit.Trail{Name: fmt.Sprintf("request %q to %s.%d", id, g.Name, treasury)}}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.watched) == maxWatched {
		old := rand.IntN(maxWatched - probeNewest)
		g.watched = slices.Delete(g.watched, old, old+1)
	}
	g.watched = append(g.watched, w)
	return w
}

// sample returns the requests to read next, all of one treasury.
func (g *group) sample() []*watched {
	g.mu.Lock()
	defer g.mu.Unlock()
	older := max(len(g.watched)-probeNewest, 0)
	sample := slices.Clone(g.watched[older:])
	for range min(probeOlder, older) {
		sample = append(sample, g.watched[rand.IntN(older)])
	}
	if len(sample) == 0 {
		return nil
	}
	treasury := sample[rand.IntN(len(sample))].treasury
	return slices.DeleteFunc(sample, func(w *watched) bool { return w.treasury != treasury })
}

// probe reads statuses from random signers until ctx ends. A read that fails
// says nothing, so it is dropped.
func (r *run) probe(ctx context.Context) {
	for r.wanted.Store(true); faults.SleepUntil(ctx, time.Now().Add(probeEvery)); r.wanted.Store(true) {
		g := r.groups[rand.IntN(len(r.groups))]
		if sample := g.sample(); len(sample) > 0 {
			r.tasks.Go(func() { r.read(ctx, g, rand.IntN(len(g.Signers)), sample) })
		}
	}
}

func (r *run) read(ctx context.Context, g *group, signer int, sample []*watched) {
	ctx, stop := context.WithTimeout(ctx, probeTimeout)
	defer stop()
	ids, floors := make([]string, len(sample)), make([]audit.Sighting, len(sample))
	for i, w := range sample {
		ids[i], floors[i] = w.id, r.watch.Begin(&w.trail)
	}
	results, err := g.client.Treasury(sample[0].treasury).StatusVia(ctx, signer, ids...)
	if err != nil {
		return
	}
	source := fmt.Sprintf("signer %d at %v", signer, time.Since(r.start).Round(time.Millisecond))
	for i, result := range results {
		r.watch.End(&sample[i].trail, floors[i], sighting(result, source))
	}
}

func sighting(r client.Result, source string) audit.Sighting {
	cancelled := r.Error != nil && r.Error.Code == client.CodeCancelled
	return audit.Sighting{Status: r.Status, TxID: r.TxID, Vout: r.Vout, Source: source, Cancelled: cancelled}
}
