package index

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
)

var testCharter = chartertest.New(5, 7).Charter
var testDeriver = testCharter.Deriver()

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func witnessOf(o Owner) []byte {
	return testDeriver.WitnessScripts([]bitcoin.Place{{Treasury: o.Treasury, Index: o.Address}})[0]
}

func pay(to Owner, amount int64) *wire.TxOut {
	return wire.NewTxOut(amount, bitcoin.P2WSH(witnessOf(to)))
}

// chain is some blocks, from height 0 on.
type chain struct {
	blocks []*wire.MsgBlock
	made   uint32 // transactions
}

func (c *chain) tx(spends []wire.OutPoint, outputs ...*wire.TxOut) *wire.MsgTx {
	c.made++
	tx := &wire.MsgTx{TxOut: outputs, LockTime: c.made}
	for _, at := range append(spends, wire.OutPoint{})[:max(len(spends), 1)] {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: at, Witness: wire.TxWitness{{1}}})
	}
	return tx
}

func (c *chain) mine(reward *wire.TxOut, txs ...*wire.MsgTx) {
	block := &wire.MsgBlock{Transactions: append([]*wire.MsgTx{c.tx(nil, reward)}, txs...)}
	if n := len(c.blocks); n > 0 {
		block.Header.PrevBlock = c.blocks[n-1].BlockHash()
	}
	c.blocks = append(c.blocks, block)
}

// signer is an index, with what its node and its plan know, and all that it has shown.
type signer struct {
	*Index
	t      testing.TB
	chain  *chain
	buried int64
	order  Order
	feed   []ledger.Entry
}

func newSigner(t testing.TB, c *chain) *signer {
	ix, err := Open(vfs.Default, t.TempDir(), testCharter)
	must(t, err)
	t.Cleanup(func() { must(t, ix.Close()) })
	return &signer{Index: ix, t: t, chain: c, buried: -1}
}

func (s *signer) step() bool {
	moved, err := s.Step(s.order, s.buried, func(height int64) (*wire.MsgBlock, error) { return s.chain.blocks[height], nil })
	must(s.t, err)
	for {
		entries, err := s.Entries(s.order, uint64(len(s.feed)), s.head.Position)
		if must(s.t, err); entries == nil {
			return moved
		}
		s.feed, moved = append(s.feed, entries...), true
	}
}

// finish takes the whole chain, as if the plan applied each entry at once.
func (s *signer) finish() {
	s.buried = int64(len(s.chain.blocks)) - 1
	for s.order.Horizon = uint64(len(s.chain.blocks)); s.step(); {
	}
}

// deposits counts how often the feed has given each coin to each address.
func (s *signer) deposits() map[Coin]int {
	found := map[Coin]int{}
	for _, e := range s.feed {
		for _, d := range e.Deposits {
			for _, c := range d.Coins {
				found[Coin{Outpoint: c.Outpoint, Owner: Owner{d.Treasury, d.Index}, Amount: c.Amount}]++
			}
		}
	}
	return found
}

// story is a group whose signers hear of blocks and of the plan at random moments.
type story struct {
	*rand.Rand
	chain
	signers []*signer
	plans   []Order // each state that the plan has had
	paid    map[Coin]int
}

const treasuries, addresses = 3, 12

func (s *story) plan() Order { return s.plans[len(s.plans)-1] }

func (s *story) widen(treasury, to uint32) {
	plan := s.plan()
	plan.Add(ledger.Range{Treasury: treasury, Addresses: to, From: plan.Horizon})
	s.plans = append(s.plans, plan)
}

func (s *story) payAnyAddress() {
	to := Owner{s.Uint32N(treasuries), s.Uint32N(addresses + 1)}
	tx := s.tx(nil, pay(to, 1000))
	s.paid[Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID(tx.TxHash())}, Owner: to, Amount: 1000}]++
	s.mine(new(wire.TxOut), tx)
}

func (s *story) play(t *testing.T) {
	one, plan := s.signers[s.IntN(len(s.signers))], s.plan()
	switch n := s.IntN(400); {
	case n < 8:
		s.payAnyAddress()
	case n < 12:
		s.widen(s.Uint32N(treasuries), s.Uint32N(addresses))
	case n < 60 && uint64(one.buried+1) > plan.Horizon:
		plan.Horizon = uint64(one.buried + 1)
		s.plans = append(s.plans, plan)
	case n < 100:
		one.buried = max(one.buried, int64(len(s.blocks)-1-s.IntN(3)))
	case n < 160:
		one.order = plan
	case n == 160: // a wiped signer
		must(t, one.Reset())
		one.feed = nil
	case n == 161: // a restart, on a plan that is older than the index
		must(t, one.Reopen())
		one.order, one.feed = s.plans[s.IntN(len(s.plans))], nil
	default:
		one.step()
	}
	for _, other := range s.signers {
		if n := min(len(one.feed), len(other.feed)); n > 0 && !reflect.DeepEqual(one.feed[n-1], other.feed[n-1]) {
			t.Fatalf("one signer has %+v, and another %+v", one.feed[n-1], other.feed[n-1])
		}
	}
}

func TestAllSignersDeriveOneFeedWithEachPaymentOnce(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &story{Rand: rand.New(rand.NewPCG(seed, 0)), plans: []Order{{}}, paid: map[Coin]int{}}
			s.signers = []*signer{newSigner(t, &s.chain), newSigner(t, &s.chain), newSigner(t, &s.chain)}
			for range 2000 {
				s.play(t)
			}
			for treasury := range uint32(treasuries) {
				s.widen(treasury, addresses)
			}
			for _, one := range append(s.signers, newSigner(t, &s.chain)) {
				one.order = s.plan()
				if one.finish(); !reflect.DeepEqual(one.feed, s.signers[0].feed) || !maps.Equal(one.deposits(), s.paid) {
					t.Fatalf("%d entries have %d of %d payments", len(one.feed), len(one.deposits()), len(s.paid))
				}
			}
		})
	}
}

func TestChangeIsNoDepositAndTheBooksAddUp(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{Addresses: 1}, ledger.Range{Treasury: 1})
	funding := c.tx(nil, pay(Owner{0, 1}, 9000))
	spend := c.tx([]wire.OutPoint{{Hash: funding.TxHash()}}, pay(Owner{0, 0}, 4000), pay(Owner{0, 1}, 2000), pay(Owner{1, 0}, 1000), pay(Owner{0, 2}, 500))
	c.mine(new(wire.TxOut), funding, spend)
	s.finish()
	s.order.Add(ledger.Range{Addresses: 2, From: s.order.Horizon})
	s.finish()
	var got []string
	for _, e := range s.feed {
		for _, d := range e.Deposits {
			got = append(got, fmt.Sprint(d.Treasury, "/", d.Index, " ", d.Coins[0].Amount, " ", d.From))
		}
	}
	if want := []string{"0/1 9000 outside", "0/1 2000 itself", "1/0 1000 outside", "0/2 500 itself"}; !slices.Equal(got, want) {
		t.Errorf("the deposits are %q", got)
	}
	books, err := s.Books()
	if head := s.head.Position; err != nil || !maps.Equal(books, map[uint32]ledger.Totals{
		0: {Head: head, Received: 11500, Unspent: 6500, Paid: 3500, Fees: 1500, Coins: 3, Spends: 1},
		1: {Head: head, Received: 1000, Unspent: 1000, Coins: 1},
	}) {
		t.Errorf("the books are %+v (%v)", books, err)
	}
}

func TestACoinbaseIsDepositedAtMaturity(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{})
	c.mine(pay(Owner{}, 5000))
	for ; len(c.blocks) <= 101; c.mine(new(wire.TxOut)) {
		if s.finish(); len(s.deposits()) != len(c.blocks)/100 {
			t.Fatalf("%d deposits at %d confirmations", len(s.deposits()), len(c.blocks))
		}
	}
}

func TestEntriesAreBounded(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{})
	late := Owner{0, addressesInStep + 5}
	c.mine(new(wire.TxOut), c.tx(nil, slices.Repeat([]*wire.TxOut{pay(Owner{}, 600), pay(late, 700)}, 2500)...))
	s.finish()
	s.order.Add(ledger.Range{Addresses: late.Address, From: s.order.Horizon})
	s.finish()
	if len(s.deposits()) != 5000 || slices.ContainsFunc(s.feed, func(e ledger.Entry) bool { return e.Events() > ledger.MaxEntryEvents }) {
		t.Errorf("%d deposits are in %d entries", len(s.deposits()), len(s.feed))
	}
}

func TestAnIndexShowsNothingOfRangesThatThePlanLacks(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	c.mine(new(wire.TxOut), c.tx(nil, pay(Owner{7, 0}, 600)))
	s.order.Add(ledger.Range{Treasury: 7})
	s.finish()
	if entries, err := s.Entries(Order{}, 0, s.head.Position); err != nil || len(entries) != 0 {
		t.Errorf("before the plan has passed the block, it shows %d entries (%v)", len(entries), err)
	}
	if _, err := s.Entries(Order{Horizon: 1}, 0, s.head.Position); !errors.Is(err, ErrOtherOrder) {
		t.Errorf("afterwards it says %v", err)
	}
}

func TestASpendFromAnAddressThatIsNotWatchedIsFound(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{})
	funding := c.tx(nil, pay(Owner{0, 5}, 9000))
	spend, imitation := c.tx([]wire.OutPoint{{Hash: funding.TxHash()}}, pay(Owner{}, 8000)), c.tx(nil, new(wire.TxOut))
	spend.TxIn[0].Witness[0], imitation.TxIn[0].Witness[0] = witnessOf(Owner{0, 5}), witnessOf(Owner{0, 5})
	c.mine(new(wire.TxOut), funding, spend, imitation)
	s.finish()
	s.order.Add(ledger.Range{Addresses: 5, From: s.order.Horizon})
	s.finish()
	books, err := s.Books()
	if head := s.head.Position; len(s.deposits()) != 1 || !maps.Equal(books, map[uint32]ledger.Totals{
		0:                 {Head: head, Received: 8000, Unspent: 8000, Coins: 1},
		ledger.NoTreasury: {Head: head, Received: 9000, Paid: 8000, Fees: 1000, Spends: 1},
	}) {
		t.Errorf("the books are %+v, with %d deposits (%v)", books, len(s.deposits()), err)
	}
}
