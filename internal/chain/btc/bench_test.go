package btc_test

import (
	"crypto/rand"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

var addresses = flag.Uint("addresses", 10_000_000, "how many the benchmarks watch")

// BenchmarkFullBlock times a block of 4 million weight units, from the node's JSON until it is durable in the index.
// The stand-in's own encoding is included. Run it with -benchtime 10x.
func BenchmarkFullBlock(b *testing.B) {
	f := newFake(b)
	chain, err := charter.ParseChain("1:"+f.blocks[1].BlockHash().String(), 1)
	must(b, err)
	c := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion, c.Chain, c.Policy.Addresses = 5, chain, uint32(*addresses) }).Charter
	node, err := btc.Open(btc.Config{Charter: c, Endpoint: f.endpoint, Dir: b.TempDir()})
	must(b, err)
	defer node.Close()
	settle := func() (took time.Duration, coins uint64) {
		began := time.Now()
		totals, err := node.Totals(b.Context(), c.Wallet().Script())
		must(b, err)
		return time.Since(began), totals.Coins
	}
	watching, _ := settle()
	var paid uint64
	for _, shape := range []struct {
		name                   string
		inputs, outputs, oneIn int
	}{{"usual", 2, 3, 100}, {"all inputs", 100, 1, 100}, {"all outputs", 1, 1000, 1000}, {"all deposits", 1, 1000, 1}} {
		b.Run(shape.name, func(b *testing.B) {
			var times []time.Duration
			for outputs := 0; b.Loop(); {
				b.StopTimer()
				f.mine(1, fullBlock(shape.inputs, shape.outputs, func() []byte {
					if outputs++; outputs%shape.oneIn != 0 {
						return append([]byte{0, 32}, random(32)...)
					}
					paid++
					return c.Deriver().Script(bitcoin.Place{Index: 1 + uint32(paid*2654435761%uint64(*addresses))})
				})...)
				b.StartTimer()
				took, coins := settle()
				if times = append(times, took); coins != paid {
					b.Fatalf("it found %d of %d deposits", coins, paid)
				}
			}
			b.ReportMetric(slices.Max(times).Seconds()*1000, "worst-ms")
			b.ReportMetric(watching.Seconds(), "s-to-watch")
		})
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b) // it never fails
	return b
}

// fullBlock has only segwit inputs and P2WSH outputs, which are the ones that cost a look-up.
func fullBlock(inputs, outputs int, payee func() []byte) (txs []*wire.MsgTx) {
	for weight, last := 0, 0; weight+last < 4_000_000; weight += last {
		tx := new(wire.MsgTx)
		for range inputs {
			tx.AddTxIn(wire.NewTxIn(&wire.OutPoint{Hash: [32]byte(random(32))}, nil, [][]byte{random(64)}))
		}
		for range outputs {
			tx.AddTxOut(wire.NewTxOut(1000, payee()))
		}
		txs, last = append(txs, tx), 3*tx.SerializeSizeStripped()+tx.SerializeSize()
	}
	return txs
}
