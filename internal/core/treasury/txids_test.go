package treasury

import (
	"math/rand/v2"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/paged"
)

func TestTheIndexOfTxidsAgreesWithAListAsFlightsComeAndGo(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	fs := &flights{store: paged.New(nil)}
	var txids []bitcoin.TxID
	var byID txidIndex
	var open []uint64
	for step := range 600 {
		for range rng.IntN(1 << rng.IntN(9)) {
			f, n := fs.add(kindFanOut, nil, []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{Index: uint32(fs.next)}}}, nil, nil)
			fs.page(n).setTxID(int(n%flightsInPage), f.ID())
			txids, open = append(txids, f.txid), append(open, n)
		}
		rng.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
		for left := len(open) - rng.IntN(1+len(open)>>(step/100%2*6)); len(open) > left; open = open[1:] {
			fs.remove(open[0])
		}
		if _, found := byID.find(fs, bitcoin.TxID{}); found {
			t.Fatal("found a txid that no template has")
		}
		first := uint64(rng.IntN(len(txids) + 1))
		for _, want := range append([]uint64{first, first + 1, first + 2}, open...) {
			if want >= fs.next {
				continue
			}
			n, found := byID.find(fs, txids[want])
			if found != (fs.get(want) != nil) || found && n != want {
				t.Fatalf("step %d: template %d is found as %d, %v", step, want, n, found)
			}
		}
	}
}
