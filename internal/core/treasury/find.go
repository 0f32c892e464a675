package treasury

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/prefetch"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/crypto/shalanes"
)

// KeepFilters has the id index keep its filters in c, and reads those that c lacks in memory. That changes no
// answer, and only c runs in the background.
func (t *Treasury) KeepFilters(c *ids.Cache) {
	index := t.group().records.ids
	index.Use(c)
	index.ReadFilters()
}

// IndexesIDs reports whether a key of the state is one of the id index.
func IndexesIDs(key string) bool { return key != "" && key[0] == spaceIDs }

// Expect starts any reads that a payload's ids will need, and doesn't wait for them. If it is called when a block
// arrives, the disk works while the block is being ordered. It changes nothing.
func (t *Treasury) Expect(p *Payload) {
	if !t.group().records.ids.OnDisk() {
		return
	}
	defer paged.Catch(new(error)) // the epoch will meet it too
	var all []uint64
	var senders senders
	for _, batch := range p.Batches {
		for items := range slices.Chunk(batch.Items, admitGroup) {
			t.warmRules(items)
			t.findSenders(&senders, batch, t.errForeign(batch), items, t.peek)
			hashes := hashIDs(&senders, items)
			for i := range items {
				if senders[i].err == nil {
					all = append(all, hashes[i])
				}
			}
		}
	}
	t.group().records.ids.Expect(all...)
}

// warmRules fetches what names the senders of some withdrawals. The rest of their accounts would be cold again by the epoch.
func (t *Treasury) warmRules(items []request.Withdrawal) {
	var room [admitGroup]*account
	found := room[:0]
	for i := range items {
		if a := t.accounts.find(items[i].Treasury); a != nil {
			prefetch.Value(&a.rules)
			found = append(found, a)
		}
	}
	for _, a := range found {
		prefetch.Value(a.rules.Policy())
	}
	for _, a := range found {
		prefetch.Slice(a.rules.Policy().Requesters)
	}
}

// find returns the record of an id. The record or its check settles whether it is the same id, so
// colliding hashes cost a read and nothing else. Of one behind the horizon it may give only the number: see [record.old].
func (rs *records) find(hash uint64, requester int, id string) (r record, found bool) {
	matches := func(index uint64) bool {
		if rs.isOld(index + 1) {
			r = record{number: index + 1}
			return rs.check(r.number) == checkID(requester, id)
		}
		r = rs.get(index + 1)
		return r.requester == requester && string(r.id) == id
	}
	indexed := func(place uint64) bool { return matches(place + rs.horizon.skipped) }
	// A batch that comes again, from a client or from a liar, names consecutive records. Trying the
	// next one first makes that cost one read for a page of ids, and not two for each. Reads set lastFound
	// too, so it differs between signers, and a check alone must not decide.
	last := rs.lastFound
	if rs.lastFound = 0; last != 0 && last < rs.count && !rs.horizon.covers(last+1) && matches(last) || rs.ids.Find(hash, indexed) {
		rs.lastFound = r.number
	}
	return r, rs.lastFound != 0
}

// old reports whether [records.find] gave only the number. The request is then final.
func (r record) old() bool { return r.id == nil }

// lookUp is [records.find] for a read, which may go behind the horizon.
func (rs *records) lookUp(requester int, id string) (record, bool) {
	r, found := rs.find(hashID(requester, id), requester, id)
	if found && r.old() {
		r = rs.get(r.number)
	}
	return r, found
}

// checkID returns the 64 bits that follow those of [hashID].
func checkID[S string | []byte](requester int, id S) uint64 {
	var room [binary.MaxVarintLen64 + request.MaxID]byte
	sum := sha256.Sum256(appendID(room[:0], requester, id))
	return binary.BigEndian.Uint64(sum[8:])
}

// hashID is a cryptographic hash, so that it is expensive to choose ids that share a block of the
// index.
func hashID(requester int, id string) uint64 {
	var room [binary.MaxVarintLen64 + request.MaxID]byte
	return shortHash(sha256.Sum256(appendID(room[:0], requester, id)))
}

// hashIDs is [hashID] for a group of withdrawals.
func hashIDs(from *senders, items []request.Withdrawal) (hashes [admitGroup]uint64) {
	var sums [admitGroup]shalanes.Hash
	shalanes.Sum(sums[:len(items)], func(b []byte, i int) []byte { return appendID(b, from[i].requester, items[i].ID) })
	for i := range items {
		hashes[i] = shortHash(sums[i])
	}
	return hashes
}

func appendID[S string | []byte](dst []byte, requester int, id S) []byte {
	return append(codec.AppendInt(dst, requester), id...)
}

func shortHash(sum [sha256.Size]byte) uint64 { return binary.BigEndian.Uint64(sum[:]) }
