package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

var errPowerCut = errors.New("power cut")

// machine is a node on a disk that can lose power, at an address that stays.
type machine struct {
	*running
	disk     *memstore.Disk
	listener *net.TCPListener
	fuse     atomic.Int64 // the power goes when this many more writes and syncs have started
}

// keptListener outlives the server that closes it, so that no other test can take its port.
// A request sent to a dead node can therefore reach the next one, as a delayed packet would.
type keptListener struct{ *net.TCPListener }

func (l keptListener) Close() error { return l.SetDeadline(time.Unix(1, 0)) }

func newMachine(t *testing.T) *machine {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	m := &machine{disk: memstore.New(), listener: listener}
	m.disk.Hook = func(op string) error {
		if op == "state.sync" {
			time.Sleep(time.Millisecond) // leaves time to show something too early
		}
		if (op == "state.write" || op == "state.sync") && m.fuse.Add(-1) <= 0 {
			return errPowerCut
		}
		return nil
	}
	return m
}

func (m *machine) address() string { return m.listener.Addr().String() }

// boot starts the node, after a power cut if it was running.
func (m *machine) boot(t *testing.T, rng *rand.Rand, d *directory.Directory) {
	if m.running != nil {
		m.fuse.Store(0)
		m.halt()
		m.disk.Crash(rng)
	}
	m.fuse.Store(1 << 40)
	n, err := start(Config{BlockInterval: time.Microsecond}, m.disk.State)
	must(t, err)
	must(t, n.UseDirectory(d, m.address()))
	must(t, m.listener.SetDeadline(time.Time{}))
	m.running = serveOn(t, n, keptListener{m.listener}, m.address())
}

// place returns a directory that has each treasury at the address beside it.
func place(t *testing.T, treasuries []*treasury, addresses ...string) *directory.Directory {
	d := new(directory.Directory)
	for i, tr := range treasuries {
		c := charter.Charter{Network: bitcoin.Regtest, Threshold: 5}
		for j, key := range tr.keys {
			_, identity := identity(byte(j))
			c.Members = append(c.Members, charter.Member{Name: fmt.Sprint("s", j), Identity: identity, Wallet: key.Public()})
		}
		_, requester := identity(99)
		c.Policy.Requesters = []charter.Requester{{Name: "r", Key: requester}}
		made, err := charter.New(c)
		must(t, err)
		d.Treasuries = append(d.Treasuries, &directory.Treasury{Name: fmt.Sprint("t", i), Charter: made, Ledger: directory.Endpoint{Address: addresses[i]}})
	}
	return d
}

func TestWhatWasShownSurvivesPowerCuts(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	m, tr := newMachine(t), newTreasury(t, 1)
	m.boot(t, rng, new(directory.Directory))
	var txs [][]byte
	for _, coin := range m.fund(t, tr, 40) {
		parent := tr.pay(payee, 5000, coin)
		txs = append(txs, tr.sign(parent), tr.sign(tr.pay(payee, 5000, change(parent))))
	}
	for round := range 40 {
		m.fuse.Store(1 + rng.Int64N(6))
		l, ctx := m.client.Watch(tr.Script()), m.ctx
		var (
			wg     sync.WaitGroup
			shown  *view
			minted bitcoin.Amount
		)
		wg.Go(func() { shown, _ = watch(ctx, l, 0, func(*view) bool { return false }) })
		wg.Go(func() { _, _ = l.Submit(ctx, txs[:2*round+2]) })
		before := m.find(tr.Script()).state().Minted
		for i := 0; m.client.Mint(ctx, tr.Script(), fmt.Sprint(round, " ", i), []bitcoin.Amount{1}) == nil; i++ {
			minted++
		}
		wg.Wait()
		if err := <-m.served; !errors.Is(err, errPowerCut) {
			t.Fatalf("the node stopped with %v", err)
		}
		m.boot(t, rng, new(directory.Directory))
		kept := m.now(t, tr)
		if len(kept.entries) < len(shown.entries) || len(shown.entries) > 0 && !reflect.DeepEqual(kept.entries[:len(shown.entries)], shown.entries) {
			t.Fatalf("round %d: %d entries were shown, and the %d kept differ", round, len(shown.entries), len(kept.entries))
		}
		if totals := m.settle(t, tr); totals.Minted < before+minted {
			t.Fatalf("round %d: %d more were minted than %d: %+v", round, minted, before, totals)
		}
	}
	m.expect(t, tr, ledger.Accepted, txs...)
	totals := m.settle(t, tr)
	var unspent bitcoin.Amount
	for _, c := range m.coins(t, tr, totals.Head) {
		unspent += c.Amount
	}
	if totals.Spends != 80 || len(m.now(t, tr).confirmed) != 80 || len(m.transactions(t, tr)) != 80 || unspent != totals.Unspent {
		t.Errorf("%d listed as unspent; totals: %+v", unspent, totals)
	}
}

// Treasury 0 pays treasury 1 on its own node and treasury 2 on another, while both nodes lose power.
func TestTransfersArriveExactlyOnce(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	machines := []*machine{newMachine(t), newMachine(t)}
	sender, trs := machines[0], []*treasury{newTreasury(t, 1), newTreasury(t, 2), newTreasury(t, 3)}
	d := place(t, trs, sender.address(), sender.address(), machines[1].address())
	for _, m := range machines {
		m.boot(t, rng, d)
	}
	var txs [][]byte
	want := map[int][]bitcoin.Coin{}
	for i, coin := range sender.fund(t, trs[0], 60) {
		template := trs[0].pay(trs[1+i%2].Script(), 50_000, coin)
		want[i%2] = append(want[i%2], bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: template.ID()}, Amount: 50_000})
		txs = append(txs, trs[0].sign(template))
	}
	for round := range txs {
		victim := machines[rng.IntN(2)]
		victim.fuse.Store(1 + rng.Int64N(5))
		_, _ = sender.client.Watch(trs[0].Script()).Submit(sender.ctx, txs[:round+1]) // the power may go first
		time.Sleep(time.Duration(rng.IntN(6000)) * time.Microsecond)
		victim.boot(t, rng, d)
		// Nothing may have arrived that the sender could still lose.
		confirmed := sender.now(t, trs[0]).confirmed
		for _, c := range deposits(machines[1].now(t, trs[2])) {
			if victim == sender && !confirmed[c.TxID] {
				t.Fatalf("round %d: %s arrived, and its sender lost it", round, c.TxID)
			}
		}
	}
	sender.expect(t, trs[0], ledger.Accepted, txs...)
	sender.settle(t, trs[0])
	for i, m := range machines {
		if got := deposits(m.now(t, trs[1+i])); !slices.Equal(got, want[i]) {
			t.Errorf("treasury %d has %d deposits, want %d", 1+i, len(got), len(want[i]))
		}
		m.expect(t, trs[1+i], ledger.Accepted, trs[1+i].sign(trs[1+i].pay(payee, 5000, want[i][0])))
		if totals := m.settle(t, trs[1+i]); totals.Received != 30*50_000 || totals.Minted != 0 {
			t.Errorf("treasury %d: %+v", 1+i, totals)
		}
	}
}

func deposits(v *view) (coins []bitcoin.Coin) {
	for _, e := range v.entries {
		coins = append(coins, e.Deposits...)
	}
	return coins
}

func TestATreasuryCanBeAddedButNotMoved(t *testing.T) {
	a, b := run(t, Config{}), run(t, Config{})
	trs := []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	coin := a.fund(t, trs[0], 1)[0]
	must(t, a.UseDirectory(place(t, trs, a.addr, b.addr), a.addr))
	a.expect(t, trs[0], ledger.Accepted, trs[0].sign(trs[0].pay(trs[1].Script(), 5000, coin)))
	a.settle(t, trs[0])
	if totals := b.settle(t, trs[1]); totals.Received != 5000 {
		t.Errorf("totals: %+v", totals)
	}
	if _, err := a.client.Watch(trs[1].Script()).Head(context.Background()); err == nil || !strings.Contains(err.Error(), b.addr) {
		t.Errorf("asking the wrong node: %v", err)
	}
	if err := a.UseDirectory(place(t, trs, b.addr, b.addr), a.addr); err == nil {
		t.Error("a treasury was moved away from its coins")
	}
}

func TestRestartOnARealDisk(t *testing.T) {
	c, tr := Config{Dir: t.TempDir()}, newTreasury(t, 1)
	open := func() *running {
		n, err := Open(c)
		must(t, err)
		return serve(t, n, "127.0.0.1:0")
	}
	r := open()
	coins := r.fund(t, tr, 2)
	paid := tr.sign(tr.pay(payee, 5000, coins[0]))
	r.expect(t, tr, ledger.Accepted, paid)
	totals, entries := r.settle(t, tr), r.now(t, tr).entries
	if _, err := Open(c); !errors.Is(err, store.ErrLocked) {
		t.Errorf("opening the folder twice: %v", err)
	}
	r.halt()

	r = open()
	r.expect(t, tr, ledger.Accepted, paid)
	r.expect(t, tr, ledger.MissingInput, tr.sign(tr.pay(payee, 6000, coins[0])))
	if r.settle(t, tr) != totals || !reflect.DeepEqual(r.now(t, tr).entries, entries) {
		t.Error("the restart changed the ledger")
	}
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 6000, coins[1])))
}

func TestForeignStoresAreRefused(t *testing.T) {
	for key, want := range map[string]string{"f": "reads only", "\x10": "not a ledger's"} {
		var batch store.Batch
		batch.Set([]byte(key), []byte("quorate ledger, format 6"))
		kv := memstore.New().State
		must(t, kv.Write(&batch))
		if _, err := start(Config{}, kv); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("key %q: %v", key, err)
		}
	}
}

func TestARestartEndsStreamsAndLosesTheMempool(t *testing.T) {
	disk, tr := memstore.New(), newTreasury(t, 1)
	r := runOn(t, Config{Delay: time.Hour}, disk.State)
	coin := r.fund(t, tr, 1)[0]
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coin)))
	v, err := watch(t.Context(), r.client.Watch(tr.Script()), 0, func(v *view) bool {
		if v.current {
			r.halt()
		}
		return false
	})
	if err == nil || errors.Is(err, context.DeadlineExceeded) || len(v.mempool) != 1 {
		t.Fatalf("the stream showed %+v, and ended with %v", v, err)
	}
	r = runOn(t, Config{}, disk.State)
	if v := r.now(t, tr); len(v.mempool)+len(v.confirmed) > 0 {
		t.Errorf("after the restart: %+v", v)
	}
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 6000, coin)))
}
