package node

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/directory"
)

// group is a treasury's keys, with all the addresses that they have.
type group struct {
	*treasury
	deriver   *bitcoin.Deriver
	chainCode [32]byte
	signers   []*btcec.PrivateKey // in the script's order
}

func newGroup(t testing.TB, seed byte) *group {
	g := &group{treasury: newTreasury(t, seed), chainCode: bitcoin.MarkerChainCode([32]byte{seed})}
	for _, key := range g.keys[:5] {
		secret, _ := btcec.PrivKeyFromBytes(key[:])
		g.signers = append(g.signers, secret)
	}
	slices.SortFunc(g.signers, func(a, b *btcec.PrivateKey) int {
		return bytes.Compare(a.PubKey().SerializeCompressed(), b.PubKey().SerializeCompressed())
	})
	var err error
	g.deriver, err = bitcoin.NewDeriver(g.WitnessScript(), g.chainCode)
	must(t, err)
	return g
}

func (g *group) at(treasury, index uint32) []byte {
	return g.deriver.Script(bitcoin.Place{Treasury: treasury, Index: index})
}

// vouch has members ask for ranges, and returns once their Settle calls have.
func (r *running) vouch(ctx context.Context, g *group, keys []bitcoin.PrivateKey, ranges ...ledger.Range) error {
	var asking errgroup.Group
	for _, key := range keys {
		l := r.client.Watch(g.Script())
		l.(ledger.Vouching).VouchAs(ledger.Member{Witness: g.WitnessScript(), ChainCode: g.chainCode, Key: key})
		l.(ledger.Paced).Ordered(0, func(from int) []ledger.Range { return ranges[from:] })
		asking.Go(func() error { _, err := l.Settle(ctx); return err })
	}
	return asking.Wait()
}

func (r *running) widen(t testing.TB, g *group, ranges ...ledger.Range) {
	t.Helper()
	must(t, r.vouch(t.Context(), g, g.keys[:3], ranges...))
}

// arrival is one deposited coin.
type arrival struct {
	bitcoin.Coin
	at   bitcoin.Place
	from ledger.Origin
}

func (a arrival) String() string {
	return fmt.Sprintf("%d at %d/%d from %v", a.Amount, a.at.Treasury, a.at.Index, a.from)
}

// arrivals returns all deposits in the feed. The scripts are those of [ledger.Node.Watch].
func (r *running) arrivals(t testing.TB, scripts ...[]byte) (all []arrival) {
	t.Helper()
	err := r.client.Watch(scripts...).Follow(t.Context(), ledger.Point{}, func(u ledger.Update) error {
		for _, e := range u.Entries {
			for _, d := range e.Deposits {
				for _, c := range d.Coins {
					all = append(all, arrival{c, bitcoin.Place{Treasury: d.Treasury, Index: d.Index}, d.From})
				}
			}
		}
		if u.Current {
			return errEnough
		}
		return nil
	})
	if err != errEnough {
		t.Fatal(err)
	}
	return all
}

func wantArrivals(t *testing.T, got []arrival, want ...string) {
	t.Helper()
	var texts []string
	for _, a := range got {
		texts = append(texts, a.String())
	}
	if slices.Sort(texts); !slices.Equal(texts, slices.Sorted(slices.Values(want))) {
		t.Fatalf("deposits: %q, want %q", texts, want)
	}
}

// spend returns a signed transaction whose change goes to the home of the first coin's treasury.
func (g *group) spend(outputs []bitcoin.Output, coins ...arrival) []byte {
	tx, rest := wire.NewMsgTx(2), -testFee*bitcoin.Amount(len(coins))
	var places []bitcoin.Place
	for _, c := range coins {
		tx.AddTxIn(wire.NewTxIn(&wire.OutPoint{Hash: chainhash.Hash(c.TxID), Index: c.Index}, nil, nil))
		places, rest = append(places, c.at), rest+c.Amount
	}
	for _, out := range outputs {
		tx.AddTxOut(wire.NewTxOut(int64(out.Amount), out.Script))
		rest -= out.Amount
	}
	tx.AddTxOut(wire.NewTxOut(int64(rest), g.at(places[0].Treasury, 0)))
	hashes := txscript.NewTxSigHashes(tx, txscript.NewCannedPrevOutputFetcher(g.Script(), 0))
	for i, script := range g.deriver.WitnessScripts(places) {
		witness := wire.TxWitness{nil}
		for _, secret := range g.signers {
			signature, _ := txscript.RawTxInWitnessSignature(tx, hashes, i, int64(coins[i].Amount), script, txscript.SigHashAll, secret)
			witness = append(witness, signature)
		}
		tx.TxIn[i].Witness = append(witness, script)
	}
	var raw bytes.Buffer
	_ = tx.Serialize(&raw)
	return raw.Bytes()
}

func paying(scripts ...[]byte) (outputs []bitcoin.Output) {
	for i, script := range scripts {
		outputs = append(outputs, bitcoin.Output{Script: script, Amount: bitcoin.Amount(5001 + i)})
	}
	return outputs
}

func (r *running) books(t *testing.T, g *group) map[uint32]ledger.Totals {
	books := map[uint32]ledger.Totals{}
	must(t, r.client.Books(t.Context(), g.Script(), func(treasury uint32, totals ledger.Totals) error {
		if totals.Minted+totals.Received != totals.Unspent+totals.Paid+totals.Fees {
			t.Errorf("treasury %d doesn't add up: %+v", treasury, totals)
		}
		totals.Head = 0
		books[treasury] = totals
		return nil
	}))
	return books
}

func TestARangeNeedsThreeMembersWhoAgree(t *testing.T) {
	t.Parallel()
	r, g, stranger := run(t, Config{}), newGroup(t, 1), newGroup(t, 2)
	honest, invented := ledger.Range{Treasury: 1, Addresses: 5}, ledger.Range{Treasury: 2, Addresses: 5}
	soon, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var trying sync.WaitGroup
	for name, try := range map[string]func() error{
		"strangers":         func() error { return r.vouch(soon, g, stranger.keys, invented) },
		"two members twice": func() error { return r.vouch(soon, g, slices.Repeat(g.keys[5:], 2), invented) },
		"two others":        func() error { return r.vouch(soon, g, g.keys[:2], honest) },
	} {
		trying.Go(func() {
			if try() == nil {
				t.Errorf("%s were enough", name)
			}
		})
	}
	if trying.Wait(); r.addresses.size() != 0 {
		t.Fatalf("%d addresses are watched", r.addresses.size())
	}
	if r.widen(t, g, honest); r.addresses.size() != 6 {
		t.Errorf("%d addresses are watched", r.addresses.size())
	}
	must(t, r.vouch(t.Context(), g, g.keys[6:], honest)) // one that starts later needs no others
	g.chainCode[1]++
	if err := r.vouch(t.Context(), g, g.keys, honest); err == nil || !strings.Contains(err.Error(), "another charter") {
		t.Errorf("another charter on the same keys: %v", err)
	}
}

func TestAFollowerThatAsksForNoLabelsGetsPlainEntries(t *testing.T) {
	t.Parallel()
	r, payer, paid := run(t, Config{}), newTreasury(t, 1), newTreasury(t, 2)
	r.send(t, payer, r.fund(t, payer, 1)[0], paid.Script())
	want := r.now(t, paid).entries[0]
	call, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("http://%s/v1/%x/feed?after=0", r.addr, paid.Script()), nil)
	must(t, err)
	answer, err := http.DefaultClient.Do(call)
	must(t, err)
	defer func() { _ = answer.Body.Close() }()
	frame, err := protocol.ReadFrame(answer.Body, nil)
	must(t, err)
	got := protocol.ReadUpdate(codec.NewReader(frame)).Entries[0]
	if got.Link([32]byte{}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestALongListOfRangesIsSentFromWhereTheNodeIs(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	var ranges []ledger.Range
	for i := range uint32(3 * protocol.MaxRanges) {
		ranges = append(ranges, ledger.Range{Treasury: i + 1, Addresses: i % 2})
	}
	for _, count := range []int{2, protocol.MaxRanges + 4, len(ranges)} {
		if r.widen(t, g, ranges[:count]...); r.addresses.size() != uint64(count*3/2) {
			t.Fatalf("%d ranges gave %d addresses", count, r.addresses.size())
		}
	}
}

func TestEveryWatchedOutputIsADepositButChange(t *testing.T) {
	t.Parallel()
	m, rng, g := newMachine(t), rand.New(rand.NewPCG(1, 1)), newGroup(t, 1)
	m.boot(t, rng, new(directory.Directory))
	m.widen(t, g, ledger.Range{Addresses: 9}, ledger.Range{Treasury: 1, Addresses: 9}, ledger.Range{Treasury: 2})
	grants := []ledger.Grant{{Treasury: 1, Index: 3, Amount: testCoin}, {Treasury: 1, Amount: testCoin}, {Amount: testCoin}, {Index: 9, Amount: testCoin}}
	for range 2 {
		must(t, m.client.MintAt(t.Context(), g.Script(), "once", grants))
	}
	funds := m.arrivals(t, g.Script())
	misplaced := funds[0]
	misplaced.at.Index++
	m.expect(t, g.treasury, ledger.BadSignature, g.spend(nil, misplaced))
	m.expect(t, g.treasury, ledger.Accepted, g.spend(paying(g.at(1, 4), g.at(2, 0), g.at(0, 0), g.at(1, 0), payee), funds[:2]...), g.spend(nil, funds[2:]...))
	m.settle(t, g.treasury)

	m.boot(t, rng, new(directory.Directory))
	paid := m.arrivals(t, g.Script())[len(grants):]
	wantArrivals(t, paid, "5001 at 1/4 from itself", "5002 at 2/0 from outside", "5003 at 0/0 from outside")
	want := map[uint32]ledger.Totals{
		0: {Minted: 2 * testCoin, Received: 5003, Unspent: 2*testCoin - 2*testFee + 5003, Fees: 2 * testFee, Coins: 2, Spends: 1},
		1: {Minted: 2 * testCoin, Received: 5001, Unspent: 2*testCoin - 2*testFee - 15_010, Paid: 20_011, Fees: 2 * testFee, Coins: 3, Spends: 1},
		2: {Received: 5002, Unspent: 5002, Coins: 1},
	}
	if got := m.books(t, g); !maps.Equal(got, want) {
		t.Errorf("books: %+v", got)
	}
	m.expect(t, g.treasury, ledger.Accepted, g.spend(nil, paid...))
	m.settle(t, g.treasury)
	if txs := m.transactions(t, g.treasury); txs[0].Treasury != 1 || txs[0].Mixed || txs[1].Treasury != 0 || !txs[2].Mixed || m.books(t, g)[2].Coins != 0 {
		t.Errorf("transactions: %+v", txs)
	}
}

func TestAPaymentBeforeTheWatchArrivesOnce(t *testing.T) {
	for cut := range int64(24) {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			t.Parallel()
			rng, home, other := rand.New(rand.NewPCG(1, uint64(cut))), newMachine(t), newMachine(t)
			g, payer := newGroup(t, 1), newGroup(t, 2)
			d := place(t, []*treasury{g.treasury, payer.treasury}, home.address(), other.address())
			home.boot(t, rng, d)
			other.boot(t, rng, d)
			home.fund(t, g.treasury, 1)
			other.fund(t, payer.treasury, 2)
			own, funds := home.arrivals(t, g.Script()), other.arrivals(t, payer.Script())
			ranges := []ledger.Range{{Treasury: 1, Addresses: 1}, {Treasury: 1, Addresses: 9}, {Addresses: 9}}
			home.widen(t, g, ranges[0])
			home.expect(t, g.treasury, ledger.Accepted, g.spend(paying(g.at(1, 1), g.at(0, 2)), own...))
			other.expect(t, payer.treasury, ledger.Accepted, payer.spend(paying(g.at(0, 0), g.at(1, 1), g.at(1, 2), g.at(1, 3)), funds[0]))
			home.settle(t, g.treasury)
			other.settle(t, payer.treasury)
			other.arrivals(t, g.at(1, 3)) // which makes a stray account
			mint := func() { must(t, home.client.Mint(t.Context(), g.at(1, 4), "once", []bitcoin.Amount{7000, 7001})) }
			mint()

			victim := []*machine{home, other}[cut%2]
			victim.fuse.Store(1 + cut/2)
			soon, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_ = home.vouch(soon, g, g.keys[:3], ranges...)
			victim.boot(t, rng, d)
			eventually(t, "the nodes have settled", func() bool { return home.vouch(t.Context(), g, g.keys[:3], ranges...) == nil })
			all := home.arrivals(t, g.Script(), payer.Script())[1:]
			wantArrivals(t, all, "5001 at 1/1 from outside", "5002 at 0/2 from itself", "7000 at 1/4 from outside", "7001 at 1/4 from outside",
				"5001 at 0/0 from predecessor", "5002 at 1/1 from predecessor", "5003 at 1/2 from predecessor", "5004 at 1/3 from predecessor")

			home.expect(t, g.treasury, ledger.Accepted, g.spend(nil, all...))
			home.settle(t, g.treasury)
			home.boot(t, rng, d)
			other.boot(t, rng, d)
			mint()
			other.expect(t, payer.treasury, ledger.Accepted, payer.spend(paying(g.at(1, 3)), funds[1]))
			eventually(t, "a later payment comes unasked", func() bool { return len(home.arrivals(t, g.Script())) > 1+len(all) })
			if home.widen(t, g, ranges...); home.settle(t, g.treasury).Coins != 3 { // with the change of both spends
				t.Errorf("deposits: %v", home.arrivals(t, g.Script()))
			}
		})
	}
}

func TestAScriptWithAWatchedTagIsNotWatched(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.widen(t, g, ledger.Range{Addresses: 2 * shipmentSize})
	for i := 0; ; i++ {
		if w, _ := r.addresses.tagged(madeUp(i), func(*watcher, protocol.Place) bool { return true }); w != nil {
			must(t, r.client.Mint(t.Context(), madeUp(i), "", []bitcoin.Amount{1}))
			must(t, r.client.Mint(t.Context(), g.at(0, 2*shipmentSize), "", []bitcoin.Amount{2}))
			r.widen(t, g)
			wantArrivals(t, r.arrivals(t, g.Script()), fmt.Sprintf("2 at 0/%d from outside", 2*shipmentSize))
			return
		}
	}
}

func TestTheDescriptorsFirstAddressIsWatched(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	must(t, r.client.Mint(t.Context(), g.at(0, bitcoin.ChildZero), "", []bitcoin.Amount{testCoin}))
	r.widen(t, g, ledger.Range{Addresses: 1}, ledger.Range{Addresses: 2})
	coins := r.arrivals(t, g.Script())
	wantArrivals(t, coins, fmt.Sprintf("%d at 0/%d from outside", testCoin, bitcoin.ChildZero))
	r.expect(t, g.treasury, ledger.Accepted, g.spend(nil, coins...))
}

func TestANodeSaysWhoseAWatchedAddressIs(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.widen(t, g, ledger.Range{Addresses: 3})
	asked := append(slices.Repeat([]string{string(g.at(0, 4))}, protocol.MaxAsked), string(g.at(0, 3)))
	if groups, err := r.client.GroupsAt(t.Context(), asked); err != nil || len(groups) != 1 || groups[string(g.at(0, 3))] != string(g.Script()) {
		t.Errorf("got %x, %v", groups, err)
	}
}
