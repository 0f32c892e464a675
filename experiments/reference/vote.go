package main

import (
	"container/heap"
	"math"
	"math/rand/v2"
)

// The model gives voting per request every advantage: a constant-time pick, local reservations, no
// liars, no lost messages, and a perfect knowledge of who is dead, so that a split vote is retried at
// once and no timeout is ever waited for.

const abstain = math.MaxUint64

type ballot struct {
	coins []uint64
	over  bool
}

// view is what one signer knows.
type view struct {
	holder map[uint64]int  // the request for which a coin is reserved
	spent  map[uint64]bool // committed; in a hashed pool the change takes the coin's place later
	picked map[int]uint64  // by request
	round  map[int]int     // by request; absent until the signer has voted
	done   map[int]bool
	votes  map[[2]int]*ballot // by request and round
	oldest uint64             // no coin below it is free
}

type election struct {
	setting
	result
	coins    uint64 // the size of a hashed pool, or 0 to pick the oldest free coin
	rng      *rand.Rand
	arrivals []arrival
	views    []*view
	rounds   []int // by request: the highest round begun
	now      float64
	agenda   agenda
}

func votePerRequest(s setting, coins uint64, rng *rand.Rand, arrivals []arrival) result {
	e := &election{setting: s, coins: coins, rng: rng, arrivals: arrivals, rounds: make([]int, requests)}
	for range s.alive {
		e.views = append(e.views, &view{holder: map[uint64]int{}, spent: map[uint64]bool{}, picked: map[int]uint64{},
			round: map[int]int{}, done: map[int]bool{}, votes: map[[2]int]*ballot{}})
	}
	for id, a := range arrivals {
		e.waits = append(e.waits, math.Inf(1))
		heap.Push(&e.agenda, event{a.at, func() { e.vote(a.signer, id, 0, e.pick(e.views[a.signer], id, 0)) }})
	}
	for len(e.agenda) > 0 {
		next := heap.Pop(&e.agenda).(event)
		e.now = next.at
		next.do()
	}
	for _, n := range e.rounds {
		e.reproposals += n
	}
	return e.result
}

func (v *view) free(coin uint64) bool {
	_, held := v.holder[coin]
	return !held && !v.spent[coin]
}

// pick follows the same probe sequence at every signer, so views differ only where their coins do.
func (e *election) pick(v *view, id, round int) uint64 {
	if e.coins == 0 {
		for !v.free(v.oldest) {
			v.oldest++
		}
		return v.oldest
	}
	probe := rand.NewPCG(uint64(id), uint64(round))
	for range 1000 {
		if coin := probe.Uint64() % e.coins; v.free(coin) {
			return coin
		}
	}
	return abstain
}

func (v *view) release(id int) {
	if coin, ok := v.picked[id]; ok {
		delete(v.holder, coin)
		delete(v.picked, id)
		v.oldest = min(v.oldest, coin)
	}
}

// vote reserves the coin and tells everyone. The first vote also carries the request.
func (e *election) vote(from, id, round int, coin uint64) {
	v := e.views[from]
	v.round[id], e.rounds[id] = round, max(e.rounds[id], round)
	if coin != abstain {
		v.holder[coin], v.picked[id] = id, coin
	}
	for to := range e.views {
		at := e.now + fsync
		if to != from {
			at += e.hop(e.rng)
			e.messages++
		}
		heap.Push(&e.agenda, event{at, func() { e.receive(to, id, round, coin) }})
	}
}

func (e *election) receive(at, id, round int, coin uint64) {
	v := e.views[at]
	if v.done[id] {
		return
	}
	if _, voted := v.round[id]; !voted {
		// Agreeing with the first vote seen beats any pick of one's own.
		if coin != abstain && v.free(coin) {
			e.vote(at, id, 0, coin)
		} else {
			e.vote(at, id, 0, e.pick(v, id, 0))
		}
	}
	key := [2]int{id, round}
	if v.votes[key] == nil {
		v.votes[key] = &ballot{}
	}
	b := v.votes[key]
	b.coins = append(b.coins, coin)
	switch leader, n := b.plurality(); {
	case n >= quorum:
		e.commit(at, id, leader)
	case len(b.coins) == e.alive && !b.over:
		b.over = true
		e.retry(at, id, round+1, leader, n)
	}
}

func (b *ballot) plurality() (leader uint64, most int) {
	for _, coin := range b.coins {
		n := 0
		for _, other := range b.coins {
			if other == coin && coin != abstain {
				n++
			}
		}
		if n > most {
			leader, most = coin, n
		}
	}
	return leader, most
}

// retry starts another round. If the absent signers could have completed a quorum for the leading
// coin before they died, only that coin is safe: another would give the request two templates.
func (e *election) retry(at, id, round int, leader uint64, votes int) {
	v := e.views[at]
	bound := votes+size-e.alive >= quorum
	if round == maxRounds {
		if !bound {
			v.release(id)
		}
		return
	}
	v.release(id)
	switch {
	case !bound:
		e.vote(at, id, round, e.pick(v, id, round))
	case v.free(leader):
		e.vote(at, id, round, leader)
	default:
		e.vote(at, id, round, abstain)
	}
}

func (e *election) commit(at, id int, coin uint64) {
	v := e.views[at]
	v.release(id)
	v.done[id], v.spent[coin] = true, true
	if a := e.arrivals[id]; a.signer == at {
		e.waits[id] = e.now - a.at
	}
	if e.coins > 0 {
		heap.Push(&e.agenda, event{e.now + ledgerDelay + e.hop(e.rng), func() { delete(v.spent, coin) }})
	}
}

type event struct {
	at float64
	do func()
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)        { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
