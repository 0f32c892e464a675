package main

import (
	"container/heap"
	"math"
	"math/rand/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter/chartertest"
)

// A picker is a pool with a rule for which coin goes next.
type picker interface {
	add(coin bitcoin.Amount)
	// take removes a coin, given the value that would complete the payment.
	take(wanted bitcoin.Amount) bitcoin.Amount
}

var rivals = []struct {
	name string
	make func() picker
}{
	{"largest first", func() picker { return new(largestFirst) }},
	{"oldest first", func() picker { return new(oldestFirst) }},
	{"random", func() picker { return &random{rng: rand.New(rand.NewPCG(1, 1))} }},
	{"closest fit, 2 shelves", func() picker { return newFit(1, 2) }},
	{"closest fit, 8 shelves", func() picker { return newFit(1, 8) }},
	{"closest fit, 32 shelves", func() picker { return newFit(1, 32) }},
	{"twice the amount, 8 shelves", func() picker { return newFit(2, 8) }},
}

func runRival(s scenario, p picker) (r result) {
	const rate = 2
	wallet := chartertest.New(5, 7).Charter.Wallet()
	payee, change := bitcoin.Output{Script: treasurytest.Payee}, bitcoin.Output{Script: wallet.Script()}
	inputFee := rate * bitcoin.Amount(wallet.InputVSize())
	plainFee := rate*bitcoin.Amount(wallet.VSize(1, []bitcoin.Output{payee})) - inputFee
	changeFee := rate*bitcoin.Amount(wallet.VSize(1, []bitcoin.Output{payee, change})) - inputFee - plainFee
	var worth bitcoin.Amount
	add := func(coin bitcoin.Amount) {
		if r.count(coin, +1); coin > inputFee {
			p.add(coin)
			worth += coin - inputFee
		}
	}
	for coin := range s.opening {
		add(coin)
	}
	for amount := range s.events {
		need := plainFee - amount
		if amount > 0 {
			add(amount)
			continue
		} else if need > worth {
			continue
		}
		r.payments, r.fees = r.payments+1, r.fees+plainFee
		for need > 0 {
			coin := p.take(need + inputFee)
			r.count(coin, -1)
			need, worth = need-(coin-inputFee), worth-(coin-inputFee)
			r.inputs, r.fees = r.inputs+1, r.fees+inputFee
		}
		if left := -need - changeFee; left > inputFee {
			r.fees += changeFee
			add(left)
		} else {
			r.fees += -need
		}
	}
	return r
}

type largestFirst []bitcoin.Amount

func (h *largestFirst) add(coin bitcoin.Amount)            { heap.Push(h, coin) }
func (h *largestFirst) take(bitcoin.Amount) bitcoin.Amount { return heap.Pop(h).(bitcoin.Amount) }
func (h *largestFirst) Len() int                           { return len(*h) }
func (h *largestFirst) Less(i, j int) bool                 { return (*h)[i] > (*h)[j] }
func (h *largestFirst) Swap(i, j int)                      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *largestFirst) Push(coin any)                      { *h = append(*h, coin.(bitcoin.Amount)) }

func (h *largestFirst) Pop() (coin any) {
	coin, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return coin
}

type oldestFirst []bitcoin.Amount

func (q *oldestFirst) add(coin bitcoin.Amount) { *q = append(*q, coin) }

func (q *oldestFirst) take(bitcoin.Amount) (coin bitcoin.Amount) {
	coin, *q = (*q)[0], (*q)[1:]
	return coin
}

type random struct {
	oldestFirst
	rng *rand.Rand
}

func (r *random) take(wanted bitcoin.Amount) bitcoin.Amount {
	coins, i := r.oldestFirst, r.rng.IntN(len(r.oldestFirst))
	coins[0], coins[i] = coins[i], coins[0]
	return r.oldestFirst.take(wanted)
}

// fit takes from the lowest shelf that covers a multiple of the amount, or failing that the amount,
// or failing that from the highest.
type fit struct {
	multiple    bitcoin.Amount
	perDoubling float64
	shelves     []oldestFirst
}

func newFit(multiple bitcoin.Amount, perDoubling int) *fit {
	return &fit{multiple, float64(perDoubling), make([]oldestFirst, 53*perDoubling)}
}

func (f *fit) shelf(coin bitcoin.Amount) int { return int(math.Log2(float64(coin)) * f.perDoubling) }

func (f *fit) add(coin bitcoin.Amount) { f.shelves[f.shelf(coin)].add(coin) }

func (f *fit) take(wanted bitcoin.Amount) bitcoin.Amount {
	for _, value := range []bitcoin.Amount{f.multiple * wanted, wanted} {
		for i := f.shelf(value) + 1; i < len(f.shelves); i++ {
			if len(f.shelves[i]) > 0 {
				return f.shelves[i].take(wanted)
			}
		}
	}
	i := f.shelf(wanted)
	for len(f.shelves[i]) == 0 {
		i--
	}
	return f.shelves[i].take(wanted)
}
