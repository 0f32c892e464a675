package treasury

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A retired treasury sweeps whatever arrives. If its address leads back to itself, directly or through other retired
// ones, the money would go round until it was all fees. A vote can't be checked for that: an address doesn't show
// whose it is, and may be watched only later. So the group learns where sweeps land, and plans none on a circle.

// sweepBuckets is how many pages hold the confirmed sweeps, by txid. One may land at any later time.
const sweepBuckets = 4096

func sweepsKey(txid bitcoin.TxID) paged.Key {
	return paged.Key{Space: spaceRoster, Part: partSweeps, Page: binary.BigEndian.Uint64(txid[:]) % sweepBuckets}
}

// leadKey names the page that says to which retired treasury a treasury's present address belongs, if that is known.
func leadKey(n uint32) paged.Key { return ownKey(spaceRoster, partLeads, n) }

// noteSweep remembers a confirmed sweep.
func (a *account) noteSweep(f *flight) {
	s, key := a.flights.store, sweepsKey(f.txid)
	s.Set(key, codec.AppendBytes(appendNumbers(slices.Concat(s.Find(key), f.txid[:]), uint64(a.number)), f.Outputs[0].Script))
}

// traceDeposit notes whose sweep brought a coin to a retired treasury, if any did.
func (t *Treasury) traceDeposit(to *account, c bitcoin.Coin) {
	if c.Index != 0 || !to.rules.Closed() {
		return
	}
	key := sweepsKey(c.TxID)
	paged.Decode(key, t.store.Find(key), func(r *codec.Reader) {
		for r.Len() > 0 && r.Err() == nil {
			txid, from, script := r.Take(len(c.TxID)), uint32(r.Int(charter.MaxTreasuries)), r.Bytes(bitcoin.MaxScript)
			if r.Err() != nil || !bytes.Equal(txid, c.TxID[:]) {
				continue
			}
			if _, present := t.wake(from).rules.Successor(); bytes.Equal(script, present) {
				t.store.Set(leadKey(from), appendNumbers(nil, uint64(to.number)))
			}
		}
	})
}

// circular reports whether the treasury's sweeps are known to come back to it.
func (a *account) circular() bool {
	seen := map[uint32]bool{}
	for n := a.number; !seen[n]; {
		seen[n] = true
		page := a.flights.store.Find(leadKey(n))
		if page == nil {
			return false
		}
		paged.Decode(leadKey(n), page, func(r *codec.Reader) { n = uint32(r.Int(charter.MaxTreasuries)) })
		if n == a.number {
			return true
		}
	}
	return false // it feeds a circle of others, which keeps the money
}
