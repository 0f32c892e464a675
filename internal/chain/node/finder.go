package node

import (
	"encoding/binary"
	"runtime"
	"sync"

	"quorate/internal/base/bitcoin"
)

const finderShards = 16

// finder leads from a txid to its first record, in about 20 bytes. It keeps only 36 bits of most
// txids, so its caller checks the record. It has shards so that a start can fill them side by side.
type finder [finderShards]struct {
	short map[uint32]location
	long  map[bitcoin.TxID]location // those whose short key was taken
}

// location is where a record is in memory.
type location struct{ page, record uint32 }

func shardOf(id *bitcoin.TxID) int     { return int(id[4] % finderShards) }
func shortKey(id *bitcoin.TxID) uint32 { return binary.LittleEndian.Uint32(id[:]) }

// get returns the only place where id's record can be.
func (f *finder) get(id *bitcoin.TxID) (at location, found bool) {
	s := &f[shardOf(id)]
	if at, found = s.long[*id]; !found {
		at, found = s.short[shortKey(id)]
	}
	return at, found
}

// add needs a txid that f lacks.
func (f *finder) add(id *bitcoin.TxID, at location) {
	s := &f[shardOf(id)]
	if s.short == nil {
		s.short, s.long = map[uint32]location{}, map[bitcoin.TxID]location{}
	}
	if _, taken := s.short[shortKey(id)]; taken {
		s.long[*id] = at
	} else {
		s.short[shortKey(id)] = at
	}
}

// move needs a txid that f has, as does remove.
func (f *finder) move(id *bitcoin.TxID, to location) {
	s := &f[shardOf(id)]
	if _, long := s.long[*id]; long {
		s.long[*id] = to
	} else {
		s.short[shortKey(id)] = to
	}
}

func (f *finder) remove(id *bitcoin.TxID) {
	s := &f[shardOf(id)]
	if _, long := s.long[*id]; long {
		delete(s.long, *id)
	} else {
		delete(s.short, shortKey(id))
	}
}

// fill adds all the pages' records to an empty finder.
func (f *finder) fill(pages []*page) {
	records := 0
	for _, p := range pages {
		records += len(p.records)
	}
	var filling sync.WaitGroup
	workers := min(runtime.GOMAXPROCS(0), finderShards, len(pages))
	for worker := range workers {
		filling.Go(func() {
			var mine [finderShards]bool
			for i := worker; i < finderShards; i += workers {
				mine[i] = true
				f[i].short, f[i].long = make(map[uint32]location, records/finderShards), map[bitcoin.TxID]location{}
			}
			for _, p := range pages {
				for i := range p.records {
					if id := &p.records[i].id; mine[shardOf(id)] && p.leads(i) {
						f.add(id, location{p.number, uint32(i)})
					}
				}
			}
		})
	}
	filling.Wait()
}
