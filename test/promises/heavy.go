package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// A flood is three times the most that a signer queues for one requester.
const floodBatches, floodBatchSize = 48, 1000

// heavyEpisodes take the place of the others with --absence, in this order. Signers that were away
// return under load, and the quorum then needs them.
var heavyEpisodes = []episode{
	func(f *faults, s []int) { f.flood(s[0], func() {}) },
	func(f *faults, s []int) { f.resendWithoutQuorum(s) },
	func(f *faults, s []int) {
		f.kill(s[:2])
		sleep(f.ctx, f.absence)
		f.start(s[:2])
		f.awaitReady(s[0])
		f.awaitReady(s[1])
		f.kill(s[2:4])
		f.resume()
	},
	func(f *faults, s []int) { f.flood(s[0], func() { f.kill(s[:2]) }) },
	func(f *faults, s []int) { // the two are needed before they have caught up
		f.freeze(s[:1])
		f.split(s[1:2], s)
		sleep(f.ctx, f.absence)
		f.outage()
		f.kill(s[2:4])
		f.heal()
		f.start(s[:1])
		f.resume()
	},
}

// flood sends a signer far more than it can take, all at once, and calls meanwhile at its first answer.
// The time until all of it is acknowledged counts as an outage, since a queue is no fault.
func (f *faults) flood(signer int, meanwhile func()) {
	f.rec.note(kindFault, fmt.Sprint("flood ", signer))
	f.outage()
	items := make([]item, floodBatches*floodBatchSize)
	for i := range items {
		items[i].N = f.book.reserve()
	}
	var calls sync.WaitGroup
	answered := make(chan struct{}, floodBatches)
	for batch := range slices.Chunk(items, floodBatchSize) {
		calls.Go(func() {
			f.post(f.ctx, entry{Kind: kindSubmit, Signer: signer, Items: batch}, f.api.requester)
			f.book.expect(batch)
			answered <- struct{}{}
		})
	}
	<-answered
	meanwhile()
	calls.Wait()
	f.await("a flood is not acknowledged", func() bool {
		return !slices.ContainsFunc(items, func(it item) bool { return !f.book.state(it.N).acknowledged })
	})
	f.over()
}

// resendWithoutQuorum sends a signer requests that it has called settled, while no round can be run.
func (f *faults) resendWithoutQuorum(s []int) {
	var items []item
	for range 20 {
		items = append(items, item{N: f.book.reserve()})
	}
	f.book.expect(items)
	f.await(fmt.Sprintf("signer %d does not settle new requests", s[3]), func() bool {
		ans, ok := f.exchange(f.ctx, entry{Kind: kindStatus, Signer: s[3], Items: items}, "status", f.tag.ids(items), nil)
		return ok && !slices.ContainsFunc(ans.Results, func(r result) bool { return parseStatus(r.Status) < confirmed })
	})
	f.outage()
	f.kill(s[:3])
	body := f.tag.body(items)
	for range 2 {
		f.noQuorum()
		f.exchange(f.ctx, entry{Kind: kindSubmit, Signer: s[3], Items: items}, "withdrawals", body, f.api.sign(f.api.requester, "withdrawals", body))
	}
}

// resendKnown sends a batch with nothing new in it, which a signer may answer without ordering it.
// Its requests are of about one age, so that some batches are all settled, and some all under way.
func (s *session) resendKnown(ctx context.Context) {
	size := s.book.size()
	from := size - rand.IntN(1+size>>rand.IntN(12))
	var items []item
	for n := from; n < from+10; n++ {
		if p := s.book.state(n); p.acknowledged && !p.reserved {
			items = append(items, item{N: n})
		}
	}
	s.submit(ctx, items)
}
