package node

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
)

const (
	testFee   = 1000
	testCoin  = 1_000_000
	testLimit = 30 * time.Second // only so that a hang fails
)

var payee = append([]byte{0, 20}, make([]byte, 20)...)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// running is a node with its server and a client.
type running struct {
	*Node
	client *remote.Client
	addr   string
	served chan error
	halt   func()
}

func serve(t testing.TB, n *Node, addr string) *running {
	t.Helper()
	listener, err := net.Listen("tcp", addr)
	must(t, err)
	return serveOn(t, n, listener, listener.Addr().String())
}

func serveOn(t testing.TB, n *Node, listener net.Listener, addr string) *running {
	r := &running{Node: n, addr: addr, served: make(chan error, 1)}
	var pin ed25519.PublicKey
	if n.Key != nil {
		pin = n.Key.Public().(ed25519.PublicKey)
	}
	r.client = remote.New(addr, pin)
	go func() {
		r.served <- n.Serve(context.Background(), listener)
		close(r.served)
	}()
	r.halt = sync.OnceFunc(func() {
		_ = n.Close()
		for range r.served { // until Serve has returned
		}
		r.client.Close()
	})
	t.Cleanup(r.halt)
	return r
}

func runOn(t testing.TB, c Config, kv store.KV) *running {
	t.Helper()
	n, err := start(c, kv)
	must(t, err)
	return serve(t, n, "127.0.0.1:0")
}

func run(t testing.TB, c Config) *running { return runOn(t, c, memstore.New().State) }

// treasury is a 5-of-7 wallet with all its keys.
type treasury struct {
	*bitcoin.Wallet
	keys []bitcoin.PrivateKey
}

func newTreasury(t testing.TB, seed byte) *treasury {
	random := rand.NewChaCha8([32]byte{seed})
	tr := new(treasury)
	var public []bitcoin.PublicKey
	for range 7 {
		key, err := bitcoin.NewPrivateKey(random)
		must(t, err)
		tr.keys, public = append(tr.keys, key), append(public, key.Public())
	}
	var err error
	tr.Wallet, err = bitcoin.NewWallet(bitcoin.Regtest, 5, public)
	must(t, err)
	return tr
}

// pay returns a template that pays amount to script, with the change as output 1.
func (tr *treasury) pay(script []byte, amount bitcoin.Amount, coins ...bitcoin.Coin) *bitcoin.Template {
	change := -amount - testFee*bitcoin.Amount(len(coins))
	for _, c := range coins {
		change += c.Amount
	}
	return &bitcoin.Template{Inputs: coins, Outputs: []bitcoin.Output{{Script: script, Amount: amount}, {Script: tr.Script(), Amount: change}}}
}

func change(t *bitcoin.Template) bitcoin.Coin {
	return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: t.ID(), Index: 1}, Amount: t.Outputs[1].Amount}
}

// signatures returns those of five members in a row, from first on.
func (tr *treasury) signatures(t *bitcoin.Template, first int) [][]bitcoin.Signature {
	byMember := make([][]bitcoin.Signature, 7)
	for i := range 5 {
		member := (first + i) % 7
		byMember[member] = tr.Sign(tr.keys[member], t)
	}
	return byMember
}

func (tr *treasury) sign(t *bitcoin.Template) []byte { return tr.Assemble(t, tr.signatures(t, 0)) }

func (r *running) fund(t testing.TB, tr *treasury, count int) []bitcoin.Coin {
	t.Helper()
	amounts := slices.Values(slices.Repeat([]bitcoin.Amount{testCoin}, count))
	_, err := r.client.Fund(t.Context(), tr.Script(), amounts)
	must(t, err)
	return slices.Concat(slices.Collect(ledger.Opening(tr.Script(), amounts))...)
}

func (r *running) submit(t testing.TB, tr *treasury, txs ...[]byte) []ledger.Result {
	t.Helper()
	results, err := r.client.Watch(tr.Script()).Submit(t.Context(), txs)
	must(t, err)
	return results
}

func (r *running) expect(t testing.TB, tr *treasury, want ledger.Verdict, txs ...[]byte) {
	t.Helper()
	for i, result := range r.submit(t, tr, txs...) {
		if result.Verdict != want {
			t.Fatalf("transaction %d: %v (%s), want %v", i, result.Verdict, result.Reason, want)
		}
	}
}

// settle waits for an empty mempool and outbox, and checks that the totals add up.
func (r *running) settle(t testing.TB, tr *treasury) ledger.Totals {
	t.Helper()
	for deadline := time.Now().Add(testLimit); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		totals, err := r.client.Totals(t.Context(), tr.Script())
		must(t, err)
		if totals.Minted+totals.Received != totals.Unspent+totals.Paid+totals.Fees {
			t.Fatalf("the totals do not add up: %+v", totals)
		}
		if totals.Mempool+totals.Outbox == 0 {
			return totals
		}
	}
	t.Fatal("the node did not settle")
	return ledger.Totals{}
}

func (r *running) coins(t testing.TB, tr *treasury, upTo uint64) (coins []bitcoin.Coin) {
	t.Helper()
	must(t, r.client.Watch(tr.Script()).Coins(t.Context(), upTo, func(chunk []bitcoin.Coin) error {
		coins = append(coins, chunk...)
		return nil
	}))
	return coins
}

func (r *running) transactions(t testing.TB, tr *treasury) (txs []ledger.Transaction) {
	t.Helper()
	must(t, r.client.Transactions(t.Context(), tr.Script(), 0, math.MaxUint64, func(tx ledger.Transaction) error {
		txs = append(txs, tx)
		return nil
	}))
	return txs
}

// view is what one stream of the feed has shown.
type view struct {
	entries   []protocol.Entry
	mempool   map[bitcoin.TxID]bool
	confirmed map[bitcoin.TxID]bool
	current   bool
}

func asStored(entries []ledger.Entry) (stored []protocol.Entry) {
	for _, e := range entries {
		stored = append(stored, protocol.Entry{Position: e.Position, Hash: e.Hash, Spends: e.Spends})
		for _, d := range e.Deposits {
			stored[len(stored)-1].Deposits = append(stored[len(stored)-1].Deposits, d.Coins...)
		}
	}
	return stored
}

func pointOf(e protocol.Entry) ledger.Point { return ledger.Point{Position: e.Position, Hash: e.Hash} }

var errEnough = fmt.Errorf("enough")

// watch follows the feed, checking its rules, until done is satisfied or the stream breaks.
func watch(ctx context.Context, l ledger.Ledger, after uint64, done func(*view) bool) (*view, error) {
	ctx, cancel := context.WithTimeout(ctx, testLimit)
	defer cancel()
	v := &view{mempool: map[bitcoin.TxID]bool{}, confirmed: map[bitcoin.TxID]bool{}}
	err := l.Follow(ctx, ledger.Point{Position: after}, func(u ledger.Update) error {
		for _, e := range u.Entries {
			for _, id := range e.Spends {
				if v.confirmed[id] {
					panic("confirmed twice: " + id.String())
				}
				v.confirmed[id] = true
				delete(v.mempool, id)
			}
		}
		for _, id := range u.Mempool {
			if v.confirmed[id] {
				panic("in the mempool after it confirmed: " + id.String())
			}
			v.mempool[id] = true
		}
		if v.current && !u.Current {
			panic("an update after Current is not Current")
		}
		v.entries, v.current = append(v.entries, asStored(u.Entries)...), u.Current
		if done(v) {
			return errEnough
		}
		return nil
	})
	if err == errEnough {
		err = nil
	}
	return v, err
}

// now returns the whole feed as it stands.
func (r *running) now(t testing.TB, tr *treasury) *view {
	t.Helper()
	v, err := watch(t.Context(), r.client.Watch(tr.Script()), 0, func(v *view) bool { return v.current })
	must(t, err)
	return v
}
