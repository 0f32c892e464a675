package btc_test

import (
	"encoding/hex"
	"errors"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcjson"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/core/ledger"
	"quorate/internal/lab/knownbug"
)

const crowdSize = 3000

var noSearch = map[string]*btcjson.RPCError{"gettxspendingprevout": btcjson.ErrRPCMethodNotFound, "getdescriptoractivity": btcjson.ErrRPCMethodNotFound}

func crowd() map[string]string {
	txs := map[string]string{}
	for i := range uint32(crowdSize) {
		tx := &wire.MsgTx{TxIn: []*wire.TxIn{{}}, LockTime: i}
		txs[tx.TxID()] = hex.EncodeToString(index.Serialize(tx))
	}
	return txs
}

// mustListFirst fails unless a stream lists just these spends before it is current.
func (s *signer) mustListFirst(spends ...*wire.MsgTx) {
	s.Helper()
	var listed []bitcoin.TxID
	must(s.T, s.follow(func(u ledger.Update) bool { listed = append(listed, u.Mempool...); return u.Current }))
	for i, tx := range spends {
		if !slices.Contains(listed, bitcoin.TxID(tx.TxHash())) || len(listed) != len(spends) {
			s.Errorf("the stream was current with %d spends listed, of which spend %d should be one", len(listed), i)
		}
	}
}

// hiddenSpends mines what it takes for every kind of spend, and returns a mined one and then those for the mempool.
func (s *signer) hiddenSpends() (mined *wire.MsgTx, unmined []*wire.MsgTx) {
	script := s.cfg.Charter.Deriver().WitnessScripts([]bitcoin.Place{{Treasury: 9, Index: 1}})[0]
	unwatched := &wire.MsgTx{TxIn: s.deposit.TxIn, TxOut: []*wire.TxOut{{Value: 9000, PkScript: bitcoin.P2WSH(script)}}}
	other := &wire.MsgTx{TxIn: s.deposit.TxIn, TxOut: s.deposit.TxOut, LockTime: 1}
	s.node.mine(depth, unwatched, other)
	mined, parent, forgotten := s.spendOf(other), s.spendOf(s.deposit), s.spendOf(unwatched)
	s.node.mine(1, mined)
	forgotten.TxIn[0].Witness = wire.TxWitness{script}
	return mined, []*wire.MsgTx{s.spendOf(s.spendOf(parent)), s.spendOf(parent), parent, s.spendOf(mined), forgotten}
}

func TestAStreamHasEverySpendBeforeAFullMempoolIsRead(t *testing.T) {
	s := newSigner(t)
	mined, unmined := s.hiddenSpends()
	s.node.change(func() { s.node.mempool, s.node.crowd, s.node.crowdHangs = unmined, crowd(), true })
	s.mustListFirst(append(unmined, mined)...)
}

func TestAMempoolIsReadWholeIfTheNodeTellsNoSpenders(t *testing.T) {
	s := newSigner(t)
	mined, unmined := s.hiddenSpends()
	s.node.change(func() {
		s.node.mempool, s.node.crowd, s.node.slow = unmined, crowd(), true
		s.node.errors = noSearch
	})
	s.mustListFirst(append(unmined, mined)...)
	if s.node.count("gettxspendingprevout") == 0 {
		t.Error("the node was never asked")
	}
}

// besideManyStrangers makes the index too large for the node to be asked about each output, and fills the mempool. It
// returns the group's spends, of which the last pays from an address whose vote was forgotten, in a further treasury.
func (s *signer) besideManyStrangers() (spends []*wire.MsgTx) {
	strangers := &wire.MsgTx{TxIn: s.deposit.TxIn}
	for i := range 21_000 {
		strangers.AddTxOut(&wire.TxOut{Value: 9000, PkScript: bitcoin.P2WSH([]byte{byte(i), byte(i >> 8)})})
	}
	s.node.mine(1, strangers)
	s.Ordered(math.MaxInt32, func(from int) []ledger.Range { return []ledger.Range{{Treasury: 9}}[from:] })
	mined, unmined := s.hiddenSpends()
	unmined[len(unmined)-1].AddTxOut(&wire.TxOut{Value: 400, PkScript: s.cfg.Charter.Deriver().Script(bitcoin.Place{Treasury: 9})})
	s.node.change(func() { s.node.mempool, s.node.crowd = unmined, crowd() })
	return append([]*wire.MsgTx{mined}, unmined...)
}

func TestAStartBesideManyStrangersOutputsReadsLittleOfTheMempool(t *testing.T) {
	s := newSigner(t)
	spends := s.besideManyStrangers()
	s.node.change(func() { s.node.crowdHangs = true })
	s.mustListFirst(spends...)
}

// Until it is spent, a stranger's output looks like one at an address whose vote was forgotten. So a node that can't
// search by script must be asked about each output, or for each transaction.
func TestALargeIndexOnAnOlderNodeReadsLittleOfTheMempool(t *testing.T) {
	knownbug.Expect(t, "read the whole mempool")
	s := newSigner(t)
	spends := s.besideManyStrangers()
	s.node.change(func() {
		s.node.slow, s.node.errors = true, map[string]*btcjson.RPCError{"getdescriptoractivity": btcjson.ErrRPCMethodNotFound}
	})
	s.mustListFirst(spends...)
	if s.node.count("gettxspendingprevout") == 0 && s.node.count("getrawtransaction") >= crowdSize {
		t.Error("the signer read the whole mempool before it could sign")
	}
}

func TestAnUnreadSpendShowsOnceItsDepositIsBuried(t *testing.T) {
	s := newSigner(t)
	deposit := &wire.MsgTx{TxIn: s.deposit.TxIn, TxOut: s.deposit.TxOut, LockTime: 1}
	s.node.mine(depth-1, deposit)
	mempool := []*wire.MsgTx{s.spendOf(deposit)}
	s.node.change(func() { s.node.mempool, s.node.crowd, s.node.crowdHangs = mempool, crowd(), true })
	s.mustListFirst()
	s.node.change(func() {
		s.node.mempool = nil
		s.node.extend(1)
		s.node.mempool = mempool
	})
	s.mustListFirst(mempool...)
}

func TestARestartReadsNoStrangersTransactionAgain(t *testing.T) {
	s := newSigner(t)
	spend := s.spendOf(s.deposit)
	s.node.change(func() {
		s.node.mempool, s.node.crowd = []*wire.MsgTx{spend}, crowd()
		s.node.errors = noSearch
	})
	reads := func() int {
		before := s.node.count("getrawtransaction")
		s.open()
		s.mustListFirst(spend)
		s.Close()
		return s.node.count("getrawtransaction") - before
	}
	if first, second := reads(), reads(); first <= crowdSize || second != 1 {
		t.Errorf("the first start read %d transactions, and the second %d", first, second)
	}
	path, id := filepath.Join(s.cfg.Dir, "FOREIGN"), spend.TxHash()
	list, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, append(list, id[:]...), 0o600)))
	if third := reads(); third <= crowdSize {
		t.Errorf("with a damaged list, a start read %d transactions", third)
	}
}

func TestWithoutItsMempoolAStreamHasEntriesButIsNeverCurrent(t *testing.T) {
	for how, spoil := range map[string]func(*fake){
		"no list":        func(f *fake) { f.statuses = map[string]int{"getrawmempool": http.StatusGatewayTimeout} },
		"no transaction": func(f *fake) { f.errors = map[string]*btcjson.RPCError{"getrawtransaction": btcjson.ErrRPCInternal} },
	} {
		t.Run(how, func(t *testing.T) {
			s := newSigner(t)
			s.node.change(func() { s.node.mempool = []*wire.MsgTx{s.spendOf(s.deposit)}; spoil(s.node) })
			for tries := 0; s.at.Position < 10; tries++ {
				if err := s.follow(current); !errors.Is(err, ledger.ErrNoAnswer) || tries == 100 {
					t.Fatalf("at position %d: %v", s.at.Position, err)
				}
			}
		})
	}
}

// On a slow host, the list is first written down in the middle of the reading.
func TestAStopWritesDownWhatWasReadSinceTheLastTime(t *testing.T) {
	s := newSigner(t)
	all, first := crowd(), map[string]string{}
	for id, tx := range all {
		if len(first) < crowdSize-100 {
			first[id] = tx
		}
	}
	s.node.change(func() { s.node.crowd, s.node.errors = first, noSearch })
	s.open()
	s.mustListFirst()
	spend := s.spendOf(s.deposit)
	s.node.change(func() { s.node.mempool, s.node.crowd = []*wire.MsgTx{spend}, all })
	must(t, s.follow(func(u ledger.Update) bool { return len(u.Mempool) > 0 }))
	s.Close()

	before := s.node.count("getrawtransaction")
	s.open()
	s.mustListFirst(spend)
	if again := s.node.count("getrawtransaction") - before; again != 1 {
		t.Errorf("the second start read %d transactions", again)
	}
}
