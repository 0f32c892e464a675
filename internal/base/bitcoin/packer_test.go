package bitcoin

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestAPackerAgreesWithPackCoins(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var all []Coin
		p := NewPacker(rng.IntN(4), rng.IntN(2))
		for range rng.IntN(5) {
			coins, address := make([]Coin, rng.IntN(4)), rng.Uint32N(3)
			for i := range coins {
				c := Coin{Outpoint: Outpoint{TxID: TxID{byte(rng.IntN(2))}, Index: rng.Uint32()}, Address: 7, Amount: Amount(rng.Uint32())}
				coins[i], c.Address = c, address
				all = append(all, c)
			}
			p.Add(coins, address)
		}
		if got, want := p.Packed(), PackCoins(all...); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}
