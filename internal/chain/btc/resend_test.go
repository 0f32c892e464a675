package btc_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/chain/btc/index"
	"quorate/internal/core/ledger"
)

// await returns once a condition holds at the node.
func (s *signer) await(what string, holds func(*fake) bool) {
	s.Helper()
	for deadline, done := time.Now().Add(time.Minute), false; ; time.Sleep(10 * time.Millisecond) {
		if s.node.change(func() { done = holds(s.node) }); done {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("%s: not within a minute", what)
		}
	}
}

// keepFollowing puts templates in the mempool, and reads one stream until the test ends. It returns once they are recognised.
func (s *signer) keepFollowing(templates ...*wire.MsgTx) {
	s.node.change(func() { s.node.mempool = slices.Clone(templates) })
	ctx, listed := s.Context(), 0
	go func() { _ = s.Follow(ctx, ledger.Point{}, func(ledger.Update) error { return nil }) }() // it ends with the test
	must(s.T, s.follow(func(u ledger.Update) bool {
		s.Recognise(u.Mempool)
		listed += len(u.Mempool)
		return listed == len(templates)
	}))
}

// chainOf returns spends of about a size, each of the one before.
func (s *signer) chainOf(spends, size int) (chain []*wire.MsgTx) {
	for parent := s.deposit; len(chain) < spends; chain = append(chain, parent) {
		parent = s.spendOf(parent)
		parent.TxIn[0].Witness = append(wire.TxWitness{make([]byte, size)}, parent.TxIn[0].Witness...)
	}
	return chain
}

func TestLostPaymentsReturnThroughAProxyThatTakesLittle(t *testing.T) {
	s := newSigner(t)
	chain := s.chainOf(10, 10_000)
	s.keepFollowing(chain...)
	s.node.change(func() { s.node.mempool, s.node.mostBytes = nil, 50_000 })
	s.await("all are back, in order", func(f *fake) bool {
		return slices.EqualFunc(f.mempool, chain, func(a, b *wire.MsgTx) bool { return a.TxID() == b.TxID() })
	})
}

func TestAPaymentThatNoProxyTakesHoldsUpNoOther(t *testing.T) {
	s := newSigner(t)
	s.node.change(func() { s.node.mostBytes = 50_000 })
	results, err := s.Submit(t.Context(), [][]byte{index.Serialize(s.chainOf(1, 30_000)[0]), index.Serialize(s.spendOf(s.deposit))})
	if must(t, err); !strings.Contains(results[0].Reason, "client_max_body_size") || results[1].Verdict != ledger.Accepted {
		t.Errorf("got %+v", results)
	}
}

func TestAResendThatFailsEndsNoStream(t *testing.T) {
	for how, spoil := range map[string]func(*fake){
		"a bad gateway": func(f *fake) { f.statuses = map[string]int{"sendrawtransaction": http.StatusBadGateway} },
		"no permission": func(f *fake) { f.statuses = map[string]int{"sendrawtransaction": http.StatusForbidden} },
		"no answer":     func(f *fake) { f.hung = map[string]bool{"sendrawtransaction": true} },
	} {
		t.Run(how, func(t *testing.T) {
			s := newSigner(t)
			s.keepFollowing(s.spendOf(s.deposit))
			lose := func(u ledger.Update) bool {
				if u.Current {
					s.node.change(func() { spoil(s.node); s.node.mempool = nil })
				}
				return u.Current
			}
			mine := func(u ledger.Update) bool {
				if len(u.Evicted) > 0 {
					s.await("it is offered", func(f *fake) bool { return f.calls["sendrawtransaction"] > 0 })
					s.node.mine(depth)
				}
				return len(u.Evicted) > 0
			}
			must(t, s.follow(lose, mine, scanned(12)))
		})
	}
}

func TestAPaymentThatBlocksPassOverIsAnnouncedAgain(t *testing.T) {
	s := newSigner(t)
	template, theft := s.spendOf(s.deposit), s.spendOf(s.spendOf(s.deposit))
	s.keepFollowing(template)
	for round := 1; round <= 2; round++ {
		for block := 1; block <= 3; block++ {
			if sent := s.node.count("sendrawtransaction"); sent != round-1 {
				t.Fatalf("before block %d of round %d it was sent %d times", block, round, sent)
			}
			s.node.change(func() {
				s.node.mempool = nil
				s.node.extend(1)
				s.node.mempool = []*wire.MsgTx{template, theft}
			})
			s.waiting()
		}
		s.await("it is sent again", func(f *fake) bool { return f.calls["sendrawtransaction"] >= round })
		s.waiting()
	}
}
