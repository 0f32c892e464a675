package node

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

func edited(t *testing.T, raw []byte, edit func(*wire.MsgTx)) []byte {
	var tx wire.MsgTx
	must(t, tx.Deserialize(bytes.NewReader(raw)))
	edit(&tx)
	var out bytes.Buffer
	must(t, tx.Serialize(&out))
	return out.Bytes()
}

func TestRejections(t *testing.T) {
	r, tr, other := run(t, Config{}), newTreasury(t, 1), newTreasury(t, 2)
	coins := r.fund(t, tr, 600)
	good := tr.pay(payee, 5000, coins[0], coins[1])
	witness := func(edit func(wire.TxWitness) wire.TxWitness) []byte {
		return edited(t, tr.sign(good), func(tx *wire.MsgTx) { tx.TxIn[1].Witness = edit(tx.TxIn[1].Witness) })
	}
	stranger := tr.signatures(good, 0)
	stranger[2] = tr.Sign(other.keys[0], good)
	inflated, unknown := coins[0], coins[0]
	inflated.Amount++
	unknown.Index = 77
	single := func(script []byte, amount bitcoin.Amount) []byte {
		return tr.sign(&bitcoin.Template{Inputs: coins[:1], Outputs: []bitcoin.Output{{Script: script, Amount: amount}}})
	}

	for name, c := range map[string]struct {
		tx     []byte
		want   ledger.Verdict
		reason string
	}{
		"four signatures": {edited(t, tr.sign(good), func(tx *wire.MsgTx) {
			for _, in := range tx.TxIn {
				in.Witness = slices.Delete(in.Witness, 1, 2)
			}
		}), ledger.BadSignature, "input 0"},
		"four on one input":      {witness(func(w wire.TxWitness) wire.TxWitness { return slices.Delete(w, 1, 2) }), ledger.BadSignature, "input 1"},
		"one signature twice":    {witness(func(w wire.TxWitness) wire.TxWitness { w[2] = w[1]; return w }), ledger.BadSignature, "input 1"},
		"out of order":           {witness(func(w wire.TxWitness) wire.TxWitness { w[1], w[2] = w[2], w[1]; return w }), ledger.BadSignature, "input 1"},
		"another hash type":      {witness(func(w wire.TxWitness) wire.TxWitness { w[1][len(w[1])-1] = 2; return w }), ledger.BadSignature, "SIGHASH_ALL"},
		"a stranger's signature": {tr.Assemble(good, stranger), ledger.BadSignature, "input 0"},
		"another wallet":         {other.sign(good), ledger.BadSignature, "not this address's"},
		"no witness":             {good.AppendUnsigned(nil), ledger.BadSignature, "no witness"},
		"a changed amount":       {edited(t, tr.sign(good), func(tx *wire.MsgTx) { tx.TxOut[0].Value++ }), ledger.BadSignature, "input 0"},
		"a changed payee":        {edited(t, tr.sign(good), func(tx *wire.MsgTx) { tx.TxOut[0].PkScript[5]++ }), ledger.BadSignature, "input 0"},
		"a misstated input":      {tr.sign(tr.pay(payee, 5000, inflated)), ledger.BadSignature, "input 0"},
		"an unknown coin":        {tr.sign(tr.pay(payee, 5000, unknown)), ledger.MissingInput, "input 0"},
		"one coin twice":         {tr.sign(tr.pay(payee, 5000, coins[0], coins[0])), ledger.MissingInput, "input 1"},
		"dust":                   {single(payee, bitcoin.Dust(payee)-1), ledger.Rejected, "dust"},
		"no address":             {single([]byte{0x51}, 5000), ledger.Rejected, "no address"},
		"more out than in":       {single(payee, testCoin+1), ledger.Rejected, "fee"},
		"a low fee":              {single(payee, testCoin-200), ledger.Rejected, "fee"},
		"too heavy":              {tr.sign(tr.pay(payee, 5000, coins[:530]...)), ledger.Rejected, "vbytes"},
		"cut short":              {tr.sign(good)[:60], ledger.Rejected, "malformed"},
		"empty":                  {nil, ledger.Rejected, "malformed"},
	} {
		if got := r.submit(t, tr, c.tx)[0]; got.Verdict != c.want || !strings.Contains(got.Reason, c.reason) {
			t.Errorf("%s: got %v (%s), want %v (%s)", name, got.Verdict, got.Reason, c.want, c.reason)
		}
	}

	// None of that reserved anything.
	r.expect(t, tr, ledger.Accepted, tr.sign(good), tr.sign(tr.pay(payee, 5000, coins[2:510]...)))
	if totals := r.settle(t, tr); totals.Spends != 2 || totals.Coins != 600-510+2 {
		t.Errorf("totals: %+v", totals)
	}
	if a := r.find(tr.Script()); len(a.pending) > 0 || a.coins.pages[0].taken.Count() != 510 || r.mempoolBytes.Load() != 0 {
		t.Errorf("%d txids, %d taken coins and %d bytes are held", len(a.pending), a.coins.pages[0].taken.Count(), r.mempoolBytes.Load())
	}
}

func TestDoubleSpend(t *testing.T) {
	for name, delay := range map[string]time.Duration{"confirmed": 0, "in the mempool": time.Hour} {
		t.Run(name, func(t *testing.T) {
			r, tr := run(t, Config{Delay: delay}), newTreasury(t, 1)
			coin := r.fund(t, tr, 1)[0]
			first := tr.pay(payee, 5000, coin)
			r.expect(t, tr, ledger.Accepted, tr.sign(first))
			if delay == 0 {
				r.settle(t, tr)
			}
			r.expect(t, tr, ledger.MissingInput, tr.sign(tr.pay(payee, 6000, coin)))
			r.expect(t, tr, ledger.Accepted, tr.sign(first), tr.Assemble(first, tr.signatures(first, 3)))
			if v := r.now(t, tr); len(v.mempool)+len(v.confirmed) != 1 {
				t.Errorf("the feed shows %+v", v)
			}
		})
	}
}

func TestRacingRivalsSpendEachCoinOnce(t *testing.T) {
	r, tr := run(t, Config{}), newTreasury(t, 1)
	coins := r.fund(t, tr, 40)
	const rivals = 4
	accepted := make([][]ledger.Result, 2*rivals)
	var wg sync.WaitGroup
	for i := range accepted {
		var txs [][]byte
		for _, coin := range coins {
			template := tr.pay(payee, bitcoin.Amount(5000+i%rivals), coin) // each rival is sent twice
			txs = append(txs, tr.Assemble(template, tr.signatures(template, i)))
		}
		wg.Go(func() { accepted[i], _ = r.client.Watch(tr.Script()).Submit(t.Context(), txs) })
	}
	wg.Wait()
	for c := range coins {
		var winners []int
		for i, results := range accepted {
			if results[c].Verdict == ledger.Accepted {
				winners = append(winners, i)
			}
		}
		if len(winners) != 2 || winners[1] != winners[0]+rivals {
			t.Fatalf("coin %d was accepted from %v", c, winners)
		}
	}
	if totals := r.settle(t, tr); totals.Spends != 40 {
		t.Errorf("totals: %+v", totals)
	}
}

func TestChains(t *testing.T) {
	r, tr := run(t, Config{Delay: 20 * time.Millisecond}), newTreasury(t, 1)
	coin := r.fund(t, tr, 1)[0]
	var (
		txs  [][]byte
		want []bitcoin.TxID
	)
	for range 6 {
		template := tr.pay(payee, 5000, coin)
		txs, want, coin = append(txs, tr.sign(template)), append(want, template.ID()), change(template)
	}
	r.expect(t, tr, ledger.MissingInput, txs[1])
	unsigned := edited(t, txs[0], func(tx *wire.MsgTx) { tx.TxIn[0].Witness[1][10]++ })
	if got := r.submit(t, tr, unsigned, txs[1]); got[0].Verdict != ledger.BadSignature || got[1].Verdict != ledger.MissingInput {
		t.Fatalf("a bad parent and its child: %+v", got)
	}
	r.expect(t, tr, ledger.Accepted, txs[:3]...)
	r.expect(t, tr, ledger.Accepted, txs[2:]...)
	totals := r.settle(t, tr)

	var got []bitcoin.TxID
	for _, e := range r.now(t, tr).entries {
		got = append(got, e.Spends...)
		if e.Position > 1 && len(e.Deposits) > 0 {
			t.Errorf("change is shown as a deposit: %+v", e)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("confirmed %v, want %v", got, want)
	}
	if left := r.coins(t, tr, totals.Head); !slices.Equal(left, []bitcoin.Coin{coin}) {
		t.Errorf("unspent: %+v, want %+v", left, coin)
	}
}

func TestLookUp(t *testing.T) {
	for _, c := range []Config{{}, {KeepWitnesses: true}, {Delay: time.Hour}} {
		r, tr := run(t, c), newTreasury(t, 1)
		coins := r.fund(t, tr, 2)
		template := tr.pay(payee, 5000, coins[1])
		r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coins[0])), tr.sign(template))
		want := ledger.Transaction{Fee: testFee, Raw: template.AppendUnsigned(nil)}
		if c.KeepWitnesses {
			want.Raw = tr.sign(template)
		}
		if c.Delay == 0 {
			want.Position = r.settle(t, tr).Head
			if all := r.transactions(t, tr); len(all) != 2 || !bytes.Equal(all[1].Raw, want.Raw) {
				t.Errorf("%+v: the stream holds %+v", c, all)
			}
		}
		got, err := r.client.Transaction(t.Context(), tr.Script(), template.ID())
		must(t, err)
		if got.Position != want.Position || got.Fee != want.Fee || !bytes.Equal(got.Raw, want.Raw) {
			t.Errorf("%+v: got %+v, want %+v", c, got, want)
		}
		for _, id := range []bitcoin.TxID{{1}, coins[0].TxID} {
			if _, err := r.client.Transaction(t.Context(), tr.Script(), id); !errors.Is(err, ledger.ErrNotFound) {
				t.Errorf("looking up %s: %v", id, err)
			}
		}
	}
}

// A copy waits for the call that is judging the original, and a call that is given up holds nothing.
func TestCallsTakeTurns(t *testing.T) {
	r, tr := run(t, Config{}), newTreasury(t, 1)
	parent := tr.pay(payee, 5000, r.fund(t, tr, 1)[0])
	a, original, child := r.find(tr.Script()), tr.sign(parent), tr.sign(tr.pay(payee, 5000, change(parent)))
	for range cap(r.cores) {
		r.cores <- struct{}{}
	}
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := r.Node.submit(gone, a, [][]byte{original}); !errors.Is(err, context.Canceled) || len(a.judging) > 0 {
		t.Fatalf("a call whose caller has gone: %v", err)
	}

	var wg sync.WaitGroup
	send := func(tx []byte) {
		wg.Go(func() {
			if results, err := r.Node.submit(t.Context(), a, [][]byte{tx}); err != nil || results[0].Verdict != ledger.Accepted {
				t.Errorf("%+v, %v", results, err)
			}
		})
	}
	send(original)
	for reserved := false; !reserved; time.Sleep(time.Millisecond) {
		a.mu.Lock()
		reserved = len(a.judging) > 0
		a.mu.Unlock()
	}
	send(child)
	send(parent.AppendUnsigned(nil)) // accepted only if its witness is never looked at
	for range cap(r.cores) {
		<-r.cores
	}
	wg.Wait()
}
