package bitcoin

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/lab/regtest"
)

func TestACoinbaseIsSpentOnlyWhenItIsMature(t *testing.T) {
	w := start(t)
	w.Group = w.found(regtest.Options{Name: "pool", Nodes: w.Nodes})
	_, err := w.miner.Forge(w.ctx, w.tip(), wire.NewTxOut(coin, w.Script(0, 0)))
	w.must(err)
	w.mine(97)
	w.deposit(wire.NewTxOut(5000, w.Script(0, 0))) // in the last block before it matures
	w.must(w.AwaitBalance(w.ctx, 5000))
	w.mine(1)
	w.must(w.AwaitBalance(w.ctx, 5000+coin))
	w.pay("a")
}
