package access

import (
	"slices"

	"quorate/internal/core/request"
)

// Share says whose part of a queue a call takes. Queues are shared by treasury, and then by requester.
//
// A signed batch can't be split. One that has most of its withdrawals in one treasury takes that treasury's
// share. Any other takes its key's share of [request.All], so a flood in one treasury doesn't hold it up.
type Share struct {
	Treasury  uint32
	Requester string // qualified; under [request.All], the key
	Decides   bool   // it is for the key's batches that only cancel, review or bump, which must not wait behind its withdrawals
	Bulk      bool   // it is for the key's bulk batches that span treasuries, which its smaller ones go ahead of
}

// IsBulk reports whether a batch is so large that it counts as a backlog's.
func IsBulk(b *request.Batch) bool { return len(b.Items) >= request.BulkBatch }

// Spanning returns the share of a key's calls that span treasuries.
func Spanning(key Key) Share { return Share{Treasury: request.All, Requester: string(key[:])} }

// OnlyShare returns the share of all a key's withdrawals, if just one treasury lists it.
func (k *Keys) OnlyShare(key Key) (s Share, ok bool) {
	k.read(func() {
		if listings := k.listings[key]; len(listings) == 1 && listings[0].first == listings[0].last {
			n := listings[0].first
			s, ok = Share{Treasury: n, Requester: qualify(n, listings.name(n))}, true
		}
	})
	return s, ok
}

// ShareOf returns a batch's share. That is never one of a treasury that doesn't list its key.
func (k *Keys) ShareOf(b *request.Batch) Share {
	if !slices.ContainsFunc(b.Items, func(w request.Withdrawal) bool { return !w.Decides() }) {
		return Share{Treasury: request.All, Requester: string(b.Key[:]), Decides: true}
	}
	if s, ok := k.OnlyShare(b.Key); ok {
		return s
	}
	if treasury, ok := majority(b.Items); ok {
		if requester := k.Requester(b.Key, treasury); requester != "" {
			return Share{Treasury: treasury, Requester: requester}
		}
	}
	share := Spanning(b.Key)
	share.Bulk = IsBulk(b)
	return share
}

// majority finds the treasury of more than half the items, by Boyer and Moore's vote.
func majority(items []request.Withdrawal) (treasury uint32, ok bool) {
	lead, count := 0, 0
	for i := range items {
		if lead == 0 {
			treasury = items[i].Treasury
		}
		if lead--; items[i].Treasury == treasury {
			lead += 2
		}
	}
	for i := range items {
		if items[i].Treasury == treasury {
			count++
		}
	}
	return treasury, 2*count > len(items)
}

// Held returns what counts against a requester that holds own of a queue, where its whole treasury holds more.
//
// Nobody may hold more than is left free. A quarter of the rest of the treasury's part counts too, so however many
// of its requesters flood, a treasury leaves a fifth of a queue free, and some room for its other requesters.
func Held[T int | int64](own, treasury T) T { return own + (treasury-own)/4 }
