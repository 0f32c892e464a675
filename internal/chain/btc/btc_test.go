package btc_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/index"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

const depth = 2

var errEnough = errors.New("enough")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// signer is an adapter on a fake node, whose chain has one buried deposit, and a plan that applies each entry at once.
type signer struct {
	*testing.T
	*btc.Node
	cfg     btc.Config
	node    *fake
	deposit *wire.MsgTx
	at      ledger.Point
}

func newSigner(t *testing.T) *signer {
	t.Parallel()
	s := &signer{T: t, node: newFake(t)}
	chain, err := charter.ParseChain("1:"+s.node.blocks[1].BlockHash().String(), depth)
	must(t, err)
	c := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion, c.Chain = 5, chain }).Charter
	s.cfg = btc.Config{Charter: c, Endpoint: s.node.endpoint, Dir: t.TempDir(), Paced: true}
	s.deposit = &wire.MsgTx{TxIn: []*wire.TxIn{{}}, TxOut: []*wire.TxOut{{Value: 9000, PkScript: c.Wallet().Script()}}}
	s.node.mine(10, s.deposit)
	s.open()
	return s
}

func (s *signer) open() {
	var err error
	s.Node, err = btc.Open(s.cfg)
	must(s.T, err)
	s.Cleanup(s.Close)
	s.Ordered(math.MaxInt32, func(int) []ledger.Range { return nil })
}

// follow reads one stream until each of the conditions has held for an update, in turn.
func (s *signer) follow(until ...func(ledger.Update) bool) error {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	err := s.Follow(ctx, s.at, func(u ledger.Update) error {
		for _, e := range u.Entries {
			s.at = e.Point()
		}
		if until[0](u) {
			if until = until[1:]; len(until) == 0 {
				return errEnough
			}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func scanned(height uint64) func(ledger.Update) bool {
	return func(u ledger.Update) bool {
		return slices.ContainsFunc(u.Entries, func(e ledger.Entry) bool { return e.Height == height })
	}
}

func current(u ledger.Update) bool { return u.Current }

// spendOf has a witness like the group's.
func (s *signer) spendOf(parent *wire.MsgTx) *wire.MsgTx {
	in := &wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: parent.TxHash()}, Witness: wire.TxWitness{s.cfg.Charter.Members[0].Wallet[:]}}
	return &wire.MsgTx{TxIn: []*wire.TxIn{in}, TxOut: []*wire.TxOut{{Value: parent.TxOut[0].Value - 500, PkScript: parent.TxOut[0].PkScript}}}
}

func TestAnUnfitNodeIsNamedAndGetsNothing(t *testing.T) {
	for words, spoil := range map[string]func(*fake){
		`on the network "mainnet"`: func(f *fake) { f.chain = "main" },
		`on the network "testnet"`: func(f *fake) { f.chain = "testnet4" },
		"has pruned block 1,":      func(f *fake) { f.pruned = 2 },
		"refuses the credentials":  func(f *fake) { f.password = "second" },
		"forbids getblockhash":     func(f *fake) { f.statuses = map[string]int{"getblockhash": http.StatusForbidden} },
		"is on another chain":      func(f *fake) { f.blocks = f.blocks[:1:1]; f.extend(20) },
	} {
		t.Run(words, func(t *testing.T) {
			s := newSigner(t)
			f, blocks := s.node, s.node.blocks
			f.change(func() { spoil(f) })
			_, submitErr := s.Submit(t.Context(), [][]byte{index.Serialize(s.spendOf(s.deposit))})
			for _, err := range []error{s.follow(current), submitErr} {
				if !errors.Is(err, ledger.ErrUnfit) || !strings.Contains(err.Error(), words) {
					t.Errorf("got %v", err)
				}
			}
			f.change(func() {
				if f.chain, f.pruned, f.password, f.blocks, f.statuses = "regtest", 0, "first", blocks, nil; f.mempool != nil {
					t.Error("the node was sent a transaction")
				}
			})
			must(t, s.follow(scanned(10)))
		})
	}
}

func TestARestartReadsOnlyTheUnburiedBlocks(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	s.Close()
	s.node.change(func() { s.node.pruned, s.node.password = 11, "second" })
	must(t, os.WriteFile(s.cfg.Endpoint.CookieFile, []byte("__cookie__:second"), 0o600))
	s.open()
	must(t, s.follow(func(u ledger.Update) bool { return u.Current && u.FeeRate == 13 }))
}

func TestADamagedIndexIsDerivedAgain(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	s.Close()
	s.open() // which moves the log into a table
	must(t, s.follow(current))
	s.Close()
	tables, _ := filepath.Glob(filepath.Join(s.cfg.Dir, "*.sst"))
	table, err := os.ReadFile(tables[0])
	must(t, err)
	table[40]++
	must(t, os.WriteFile(tables[0], table, 0o600))
	s.node.change(func() { s.node.fetched = 0 })
	s.open()
	_, err = s.Settle(t.Context())
	must(t, errors.Join(err, s.follow(current)))
	s.node.change(func() {
		if s.node.fetched < 10 {
			t.Errorf("%d blocks were read again", s.node.fetched)
		}
	})
}

func TestEvictedSpendsAreReportedAndSentAgainInOrder(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	family := []*wire.MsgTx{s.spendOf(s.deposit)}
	for i := range 9 {
		family = append(family, s.spendOf(family[i]))
	}
	s.node.change(func() { s.node.mempool = family })
	once := func(count func(ledger.Update) []bitcoin.TxID, then func()) func(ledger.Update) bool {
		return func(u ledger.Update) bool {
			if len(count(u)) == len(family) {
				s.node.change(then)
			}
			return len(count(u)) == len(family)
		}
	}
	listed := func(u ledger.Update) []bitcoin.TxID { s.Recognise(u.Mempool); return u.Mempool }
	evicted := func(u ledger.Update) []bitcoin.TxID { return u.Evicted }
	must(t, s.follow(
		once(listed, func() { s.node.mempool, s.node.refusal = nil, "mempool min fee not met" }),
		once(evicted, func() { s.node.refusal = "" }),
		once(listed, func() {
			if !slices.EqualFunc(s.node.mempool, family, func(a, b *wire.MsgTx) bool { return a.TxID() == b.TxID() }) {
				t.Error("a child was sent before its parent")
			}
		}),
	))
}

func TestAnImitatedWitnessIsNoSpend(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	s.node.change(func() { s.node.mempool = []*wire.MsgTx{s.spendOf(&wire.MsgTx{TxOut: []*wire.TxOut{{Value: 9000}}})} })
	noSpend := func(until func(ledger.Update) bool) func(ledger.Update) bool {
		return func(u ledger.Update) bool {
			if len(u.Mempool) > 0 || slices.ContainsFunc(u.Entries, func(e ledger.Entry) bool { return e.Events() > 0 }) {
				t.Errorf("got %+v", u)
			}
			return until(u)
		}
	}
	must(t, s.follow(noSpend(current)))
	s.node.mine(depth)
	must(t, s.follow(noSpend(scanned(12))))
}

// recovers follows streams, as a signer would, until one is current.
func (s *signer) recovers() {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if err := s.follow(current); err == nil || time.Now().After(deadline) {
			must(s.T, err)
			return
		}
	}
}

func TestAnIndexWithAnySpoiltFileIsDerivedAgain(t *testing.T) {
	for _, files := range []string{"*.sst", "MANIFEST*", "OPTIONS*", "*.log", "marker.m*", "marker.f*"} {
		for how, spoil := range map[string]func(string) error{
			"deleted":     os.Remove,
			"cut":         func(path string) error { return os.Truncate(path, 10) },
			"overwritten": func(path string) error { return os.WriteFile(path, []byte(strings.Repeat("x", 999)), 0o600) },
		} {
			t.Run(files+" "+how, func(t *testing.T) {
				s := newSigner(t)
				for range 2 { // the second start moves the log into a table
					s.Close()
					s.open()
					s.recovers()
				}
				s.Close()
				paths, _ := filepath.Glob(filepath.Join(s.cfg.Dir, files))
				must(t, spoil(paths[len(paths)-1]))
				s.open()
				s.recovers()
			})
		}
	}
}

func TestAnIndexThatIsDeletedWhileOpenIsDerivedAgain(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	must(t, os.RemoveAll(s.cfg.Dir))
	mine := func(ledger.Update) bool { // within the stream, or an earlier poll could meet the damage unseen
		s.node.mine(depth, fullBlock(1, 1000, func() []byte { return append([]byte{0, 32}, random(32)...) })...) // which takes a new file
		return true
	}
	if err := s.follow(mine, scanned(13)); !errors.Is(err, ledger.ErrBehind) {
		t.Errorf("got %v", err)
	}
	s.recovers()
	_, err := os.Stat(s.cfg.Dir)
	must(t, err)
}

func TestAnIndexWaitsOutAFullDiskAndKeepsWhatItHad(t *testing.T) {
	s := newSigner(t)
	var full atomic.Bool
	s.cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	s.open()
	must(t, s.follow(scanned(10))) // a stream can be current a few blocks sooner, and those are about to be pruned
	full.Store(true)
	s.node.change(func() { s.node.pruned = 11; s.node.extend(2) })
	for range 2 {
		if err := s.follow(scanned(12)); !errors.Is(err, ledger.ErrUnfit) || !strings.Contains(err.Error(), "no space left") {
			t.Errorf("got %v", err)
		}
	}
	full.Store(false)
	s.recovers()
}

func TestAParentBelowTheFloorGoesWithItsChild(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	parent := s.spendOf(s.deposit)
	s.node.change(func() { s.node.floor = parent.TxOut[0].Value })
	for i, tx := range []*wire.MsgTx{s.spendOf(parent), parent, s.spendOf(parent)} {
		results, err := s.Submit(t.Context(), [][]byte{index.Serialize(tx)})
		if must(t, err); results[0].Verdict != []ledger.Verdict{ledger.MissingInput, ledger.Rejected, ledger.Accepted}[i] {
			t.Fatalf("offer %d got %+v", i, results)
		}
	}
	s.node.mine(1)
	must(t, s.follow(func(u ledger.Update) bool { return u.Blocks != nil && len(u.Blocks.Mined) == 2 }))
}

// Such a node judges the parent alone, and a request has only one signed template.
func TestAnEvictedPaymentReturnsToANodeWithoutPackages(t *testing.T) {
	knownbug.Expect(t, "the child is refused")
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	parent := s.spendOf(s.deposit)
	s.node.change(func() { s.node.floor, s.node.noPairs = parent.TxOut[0].Value, true })
	results, err := s.Submit(t.Context(), [][]byte{index.Serialize(parent), index.Serialize(s.spendOf(parent))})
	if must(t, err); results[1].Verdict != ledger.Accepted {
		t.Errorf("the child is refused: %+v", results)
	}
}

// The child of a large payment can itself pay over 10,000 satoshis a vbyte.
func TestNodesAreToldToTakeADearChild(t *testing.T) {
	for name, node := range map[string]struct{ evicts, old bool }{"alone": {}, "package": {true, false}, "old package": {true, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSigner(t)
			must(t, s.follow(scanned(10)))
			parent := s.spendOf(s.deposit)
			s.node.change(func() {
				if s.node.dear, s.node.oldCalls = true, node.old; node.evicts {
					s.node.floor = parent.TxOut[0].Value
				}
			})
			results, err := s.Submit(t.Context(), [][]byte{index.Serialize(parent), index.Serialize(s.spendOf(parent))})
			if must(t, err); results[1].Verdict != ledger.Accepted {
				t.Errorf("got %+v", results[1])
			}
		})
	}
}

func TestMainnetNeedsItsSetting(t *testing.T) {
	s := newSigner(t)
	s.node.change(func() { s.node.chain = "main" })
	s.cfg.Charter = chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion, c.Chain, c.Network = 5, s.cfg.Charter.Chain, bitcoin.Mainnet }).Charter
	s.open()
	if err := s.follow(current); !errors.Is(err, ledger.ErrUnfit) || !strings.Contains(err.Error(), "mainnet_though_core_was_never_tried") {
		t.Errorf("got %v", err)
	}
	if _, err := s.Submit(t.Context(), [][]byte{index.Serialize(s.spendOf(s.deposit))}); !errors.Is(err, ledger.ErrUnfit) {
		t.Errorf("a submission got %v", err)
	}
	s.Close()
	s.cfg.Endpoint.Mainnet = true
	s.open()
	must(t, s.follow(current))
}

func TestAPlanThatIsOlderThanTheIndexHearsOfTheTip(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	s.Close()
	var err error
	s.Node, err = btc.Open(s.cfg)
	must(t, err)
	defer s.Close()
	s.at = ledger.Point{}
	must(t, s.follow(func(u ledger.Update) bool { return u.Blocks != nil && u.Blocks.Tip == 11 && !u.Blocks.Searched }))
}

// An audit asks once for each treasury, and a full mempool's list has megabytes.
func TestReachingAHeightAgainListsNoMempool(t *testing.T) {
	const calls = 500
	s := newSigner(t)
	s.Close()
	s.cfg.Paced = false
	s.open()
	moved := 0
	must(t, s.Reach(t.Context(), 10, func() { moved++ }))
	if moved == 0 {
		t.Error("the scan did not count as progress")
	}
	for range calls {
		must(t, s.Reach(t.Context(), 10, func() {}))
	}
	if listings := s.node.count("getrawmempool"); listings >= calls { // the poller also lists it by the clock
		t.Errorf("the mempool was listed %d times", listings)
	}
}

// A group on older copies must hear of its forgotten payment before it signs, though it has forgotten the deposit too.
func TestAStreamIsNotCurrentBeforeItHasEveryBuriedDeposit(t *testing.T) {
	s := newSigner(t)
	s.Close()
	var err error
	s.Node, err = btc.Open(s.cfg)
	must(t, err)
	defer s.Close()
	deposit := &wire.MsgTx{TxIn: s.deposit.TxIn, TxOut: s.deposit.TxOut, LockTime: 1}
	s.node.mine(depth, deposit)
	s.node.change(func() { s.node.mempool = []*wire.MsgTx{s.spendOf(deposit)} })
	none, listed := func(int) []ledger.Range { return nil }, 0
	s.Ordered(11, none)
	must(t, s.follow(func(u ledger.Update) bool {
		if listed += len(u.Mempool); u.Blocks != nil {
			s.Ordered(math.MaxInt32, none)
		}
		return u.Current
	}))
	if listed != 1 {
		t.Errorf("the stream was current with %d spends listed", listed)
	}
}
