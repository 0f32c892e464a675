package btc_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/core/ledger"
)

// waiting returns how many spends the node holds, once its mempool has been listed anew.
func (s *signer) waiting() int {
	for before := s.node.count("getrawmempool"); ; {
		now := s.node.count("getrawmempool")
		totals, err := s.Totals(s.Context(), s.cfg.Charter.Wallet().Script())
		if must(s.T, err); now > before {
			return totals.Mempool
		}
	}
}

func TestASpendThatIsNoTemplateIsNeverSentAgain(t *testing.T) {
	s := newSigner(t)
	s.node.change(func() { s.node.mempool = []*wire.MsgTx{s.spendOf(s.deposit)} })
	must(t, s.follow(func(u ledger.Update) bool {
		if u.Current {
			if s.node.change(func() { s.node.mempool = nil }); s.waiting() > 0 {
				t.Error("the node has it again")
			}
		}
		return u.Current
	}))
}

func TestASignerThatHasHaltedSendsNothingAgain(t *testing.T) {
	s := newSigner(t)
	s.node.change(func() { s.node.mempool = []*wire.MsgTx{s.spendOf(s.deposit)} })
	listed := func(u ledger.Update) bool { s.Recognise(u.Mempool); return len(u.Mempool) == 1 }
	must(t, s.follow(listed))
	s.waiting() // so that no poll is left from the stream's time
	if s.node.change(func() { s.node.mempool = nil }); s.waiting() > 0 {
		t.Error("the node has it again")
	}
	must(t, s.follow(listed))
}

func TestAChainIsFoundThoughItsChildrenComeFirst(t *testing.T) {
	s := newSigner(t)
	parent := s.spendOf(s.deposit)
	for i, tx := range []*wire.MsgTx{s.spendOf(s.spendOf(parent)), s.spendOf(parent), parent} {
		s.node.change(func() { s.node.mempool = append(s.node.mempool, tx) })
		if got := s.waiting(); got != []int{0, 0, 3}[i] {
			t.Errorf("of %d transactions, %d are spends", i+1, got)
		}
	}
}

func TestAMempoolIsReadThoughOneCallCannotCarryIt(t *testing.T) {
	s := newSigner(t)
	var mempool []*wire.MsgTx
	for i := range uint32(250) {
		mempool = append(mempool, &wire.MsgTx{TxIn: []*wire.TxIn{{}}, LockTime: i})
	}
	s.node.change(func() { s.node.mempool, s.node.mostCalls = append(mempool, s.spendOf(s.deposit)), 10 })
	if got := s.waiting(); got != 1 {
		t.Errorf("%d spends were found", got)
	}
}
