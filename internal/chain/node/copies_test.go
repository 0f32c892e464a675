package node

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/ledger"
)

func reopen(t *testing.T, c Config, address string) *running {
	t.Helper()
	n, err := Open(c)
	must(t, err)
	return serve(t, n, address)
}

// flipBits changes one bit in every 200 bytes of a copy's volumes.
func flipBits(t *testing.T, dir string) {
	paths, err := filepath.Glob(filepath.Join(store.DiskDir(dir), "state", "*.volume"))
	must(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		for i := 100; i < len(content); i += 200 {
			content[i] ^= 4
		}
		must(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	}
}

func TestANodeLosesNothingToDamageInOneCopy(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, dir string){
		"bits":    flipBits,
		"volumes": func(t *testing.T, dir string) { cutShort(t, Config{Dir: dir}, "*.volume") },
		"mark":    func(t *testing.T, dir string) { cutShort(t, Config{Dir: dir}, "SYNCED") },
		"folder":  func(t *testing.T, dir string) { must(t, os.RemoveAll(store.DiskDir(dir))) },
	} {
		for which, folder := range map[string]string{"first": "", "second": "mirror"} {
			t.Run(name+" of the "+which, func(t *testing.T) {
				t.Parallel()
				tr, c := newTreasury(t, 1), Config{Dir: t.TempDir()}
				r := reopen(t, c, "127.0.0.1:0")
				paid := r.send(t, tr, r.fund(t, tr, 20)[0], payee)
				head := r.settle(t, tr).Head
				want := r.coins(t, tr, head)
				r.halt()
				harm(t, filepath.Join(c.Dir, folder))

				r = reopen(t, c, "127.0.0.1:0")
				_, lookUp := r.client.Transaction(t.Context(), tr.Script(), paid.TxID)
				_, feed := r.resume(t, tr, ledger.Point{})
				if must(t, errors.Join(lookUp, feed)); !slices.Equal(r.coins(t, tr, head), want) {
					t.Error("its coins have changed")
				}
				r.send(t, tr, want[0], payee)
			})
		}
	}
}

func TestACopyThatWasPutBackAloneIsReplaced(t *testing.T) {
	t.Parallel()
	tr, old := newTreasury(t, 1), t.TempDir()
	c, coins := closedLedger(t, tr)
	must(t, os.CopyFS(old, os.DirFS(store.DiskDir(c.Dir))))
	r := reopen(t, c, "127.0.0.1:0")
	r.send(t, tr, coins[0], payee)
	r.halt()
	must(t, errors.Join(os.RemoveAll(store.DiskDir(c.Dir)), os.Rename(old, store.DiskDir(c.Dir))))
	if totals := reopen(t, c, "127.0.0.1:0").settle(t, tr); totals.Spends != 1 {
		t.Errorf("it has %+v", totals)
	}
}

func TestPaymentsThatAnOldCopyTookArriveOnceTheNewerDataIsBack(t *testing.T) {
	t.Parallel()
	rng, one, two := rand.New(rand.NewPCG(1, 1)), newMachine(t), newMachine(t)
	payer, paid := newTreasury(t, 1), newTreasury(t, 2)
	d := place(t, []*treasury{payer, paid}, one.address(), two.address())
	var want []bitcoin.Coin
	pay := func(coin bitcoin.Coin) {
		want = append(want, one.send(t, payer, coin, paid.Script()))
		must(t, one.outbox.flush(t.Context(), paid.Script()))
		routes := one.routes.Load()
		_, err := one.reconcile(t.Context(), routes, routes.nodes[two.address()])
		must(t, errors.Join(err, one.kv.Sync(), two.kv.Sync()))
	}
	one.boot(t, rng, d)
	two.boot(t, rng, d)
	funds := one.fund(t, payer, 3)
	pay(funds[0])
	older, newer := two.disk.Clone(), two.disk
	pay(funds[1])
	two.disk = older
	two.boot(t, rng, d)
	pay(funds[2])
	one.boot(t, rng, d)
	two.disk = newer
	two.boot(t, rng, d)
	two.spendsOnce(t, paid, want...)
}
