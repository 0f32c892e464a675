package bitcoin

import (
	"testing"

	"quorate/client"
	"quorate/internal/lab/regtest"
)

// startApart gives each signer a node of its own, which relays at btcd's usual pace. Signer 0 follows the miner.
func startApart(t *testing.T) *world {
	t.Parallel()
	return startWith(t, regtest.UsualRelay, regtest.Options{Name: "main", Nodes: [7]int{0, 1, 2, 3, 4, 5, 6}})
}

func TestFiveSignersPayThoughTheirNodesRelayNothing(t *testing.T) {
	w := startApart(t)
	w.leaveFive()
	for _, node := range w.chain.Nodes[3:] {
		w.must(w.chain.Isolate(w.ctx, node))
	}
	results := w.submit("a")
	for _, node := range w.chain.Nodes[3:] {
		w.must(node.AwaitMempool(w.ctx, results))
	}
	w.must(w.chain.Join(w.ctx, w.chain.Nodes[3:]...))
	w.pay("a")
}

func TestAHostThatRestartsIsSentThePaymentsAgain(t *testing.T) {
	w := startApart(t)
	node, results := w.chain.Nodes[6], w.reach("a", client.Submitted)
	for _, each := range w.chain.Nodes {
		w.must(each.AwaitMempool(w.ctx, results))
	}
	w.must(w.Signers[6].Kill())
	w.must(node.Kill())
	w.must(node.Start(w.ctx))
	w.must(w.chain.Join(w.ctx, node))
	w.must(w.Signers[6].Restart())
	w.must(node.AwaitMempool(w.ctx, results))
	w.pay("a")
}
