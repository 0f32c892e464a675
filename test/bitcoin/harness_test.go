// Package bitcoin tests real signers on real btcd nodes. "make test-bitcoin" runs it.
package bitcoin

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/lab/regtest"
	"quorate/test/rig"
)

const depth, coin = 3, 10_000_000

func TestMain(m *testing.M) { rig.Main(m) }

// world is a group with ten coins, and three nodes.
type world struct {
	testing.TB
	*regtest.Group
	ctx   context.Context
	chain *regtest.Network
	miner *regtest.Node
	batch int // the withdrawals of a name
}

// start has signers 0 to 2 follow the miner, 3 and 4 the second node, and 5 and 6 the third.
func start(t *testing.T) *world {
	t.Parallel()
	return startOn(t, [7]int{0, 0, 0, 1, 1, 2, 2})
}

func startOn(t testing.TB, nodes [7]int) *world {
	return startWith(t, regtest.QuickRelay, regtest.Options{Name: "main", Nodes: nodes})
}

// startEmpty gives the group no coin.
func startEmpty(t testing.TB, relay time.Duration, o regtest.Options) *world {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	w := &world{TB: t, ctx: ctx, batch: 15}
	var err error
	w.chain, err = regtest.Start(ctx, t.TempDir(), max(3, slices.Max(o.Nodes[:])+1), relay)
	w.must(err)
	t.Cleanup(func() { w.must(w.chain.Stop()) })
	w.miner, w.Group = w.chain.Nodes[0], w.found(o)
	return w
}

func startWith(t testing.TB, relay time.Duration, o regtest.Options) *world {
	w := startEmpty(t, relay, o)
	var coins []*wire.TxOut
	for i := range uint32(10) {
		coins = append(coins, wire.NewTxOut(coin, w.Script(0, i)))
	}
	w.deposit(coins...)
	w.must(w.AwaitBalance(w.ctx, 10*coin))
	return w
}

func (w *world) found(o regtest.Options) *regtest.Group {
	o.Program, o.Confirmations, o.Addresses = cmp.Or(o.Program, rig.Present.Program(w)), depth, 100
	g, err := w.chain.Found(w.ctx, o)
	w.must(err)
	w.Cleanup(func() {
		g.Client.Close()
		for i := 0; i < len(g.Signers) && w.Failed(); i++ {
			log, _ := os.ReadFile(g.File(i, "log"))
			w.Logf("the end of the log of signer %d:\n%s", i, log[max(0, len(log)-1500):])
		}
	})
	return g
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) mine(blocks int) {
	w.Helper()
	w.must(w.chain.Mine(w.ctx, blocks))
}

func (w *world) tip() rpc.Block {
	tip, err := w.miner.Tip(w.ctx, rpc.Block{})
	w.must(err)
	return tip
}

func (w *world) deposit(outputs ...*wire.TxOut) {
	w.Helper()
	_, err := w.chain.Pay(w.ctx, outputs...)
	w.must(err)
	w.mine(depth)
}

// reach asks for the withdrawals of a name, and returns them once they have a status. They must not be past it.
func (w *world) reach(name string, status client.Status) []client.Result {
	w.Helper()
	results, err := w.Withdraw(w.ctx, regtest.Withdrawals(name, w.batch), status)
	w.must(err)
	for _, r := range results {
		if r.Status != status {
			w.Fatalf("%s is %v, not %v", r.ID, r.Status, status)
		}
	}
	return results
}

// submit returns once the miner has the withdrawals of a name.
func (w *world) submit(name string) []client.Result {
	w.Helper()
	results := w.reach(name, client.Submitted)
	w.must(w.miner.AwaitMempool(w.ctx, results))
	return results
}

// pay takes the withdrawals of a name to the end, and checks them on the chain.
func (w *world) pay(name string) {
	w.Helper()
	results := w.submit(name)
	w.mine(depth)
	w.must(w.miner.CheckPaidOnce(w.ctx, append(results, w.reach(name, client.Confirmed)...)))
}

func (w *world) run(args ...string) string {
	w.Helper()
	out, err := w.Run(w.ctx, args...)
	w.must(err)
	return out
}

// as runs a command with an operator's key and node.
func (w *world) as(operator int, args ...string) string {
	w.Helper()
	return w.run(append(args, "--key", w.File(operator, "signer.key"), "--node", w.File(operator, "signer.toml"))...)
}

func (w *world) vote(args ...string) {
	w.Helper()
	for operator := range 5 {
		w.as(operator, args...)
	}
}

// awaitStall returns once a signer's health has all the words.
func (w *world) awaitStall(signer int, words ...string) {
	w.Helper()
	w.must(regtest.Await(w.ctx, func() error {
		h, err := w.Client.Health(w.ctx, signer)
		for _, word := range words {
			if said := fmt.Sprint(h.Stalls); err == nil && !strings.Contains(said, word) {
				err = fmt.Errorf("signer %d says %s, without %q", signer, said, word)
			}
		}
		return err
	}))
}

// leaveFive waits until all seven sign, and kills two of the miner's. Every other is then needed for each payment.
func (w *world) leaveFive() {
	w.Helper()
	w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))
	w.must(w.Signers[1].Kill())
	w.must(w.Signers[2].Kill())
}

// awaitLevel returns once every signer has applied what any had.
func (w *world) awaitLevel() {
	w.Helper()
	b, err := w.Client.Balance(w.ctx)
	w.must(err)
	for i := range w.Signers {
		w.must(regtest.Await(w.ctx, func() error {
			h, err := w.Client.Health(w.ctx, i)
			if err == nil && h.Position < b.Position {
				err = fmt.Errorf("signer %d is at position %d, not %d", i, h.Position, b.Position)
			}
			return err
		}))
	}
}

func (w *world) refuses(words string, args ...string) {
	w.Helper()
	if out, err := w.Run(w.ctx, args...); err == nil || !strings.Contains(out, words) {
		w.Errorf("quorate %v gave %v, without %q:\n%s", args, err, words, out)
	}
}

// blocks returns the miner's chain.
func (w *world) blocks() (all []*wire.MsgBlock) {
	for height := range w.tip().Height {
		block, err := w.miner.BlockAt(w.ctx, height+1)
		w.must(err)
		all = append(all, block)
	}
	return all
}

// forgeDeposit has a node at the miner's tip mine a large deposit, which no mempool has seen.
func (w *world) forgeDeposit(node *regtest.Node) {
	// The second output is not standard, so no node relays the transaction once its block is gone.
	tx, err := w.chain.Sign(w.ctx, wire.NewTxOut(100*coin, w.Script(0, 0)), wire.NewTxOut(1, []byte{0x51}))
	w.must(err)
	_, err = node.Forge(w.ctx, w.tip(), wire.NewTxOut(0, nil), tx)
	w.must(err)
}

// wipe restarts a signer with no data and no index.
func (w *world) wipe(signer int) {
	w.Helper()
	w.must(w.Signers[signer].Kill())
	w.must(os.RemoveAll(w.File(signer, "data")))
	w.must(w.Signers[signer].Restart())
}

// has fails unless the balance is such.
func (w *world) has(such func(client.Balance) bool) error {
	b, err := w.Client.Balance(w.ctx)
	if err == nil && !such(b) {
		err = fmt.Errorf("the balance is %+v", b)
	}
	return err
}
