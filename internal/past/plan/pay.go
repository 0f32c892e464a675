package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/crypto/shalanes"
)

// A payment is the requests that the next template will pay, and the coins that are known to be enough.
// Nothing else may take from the pool while it is open.
type payment struct {
	requests []record       // ascending
	need     bitcoin.Amount // what its inputs must raise
	forced   bitcoin.Amount // the part of that which is for change
	upTo     pool.Stage
	ceiling  bitcoin.Amount
}

// needOf returns what a request's inputs must raise. If its script is so short that the transaction
// could be too small to relay, that includes change.
func (t *Treasury) needOf(r *record) (need, change bitcoin.Amount) {
	need = r.amount + t.market.rate*(t.sizes.frame+outputSize(len(r.script)))
	if t.gate.version >= 2 && baseSize(1, outputSize(len(r.script))) < minBaseSize {
		change = t.market.rate*t.sizes.own + t.sizes.dust
	}
	return need + change, change
}

// pay plans the template of the open payment, if there is one.
func (t *Treasury) pay(p *pass) {
	o := &p.open
	if len(o.requests) == 0 {
		return
	}
	var room [fewInputs]bitcoin.Coin
	inputs := t.pool.Take(room[:0], o.need, o.upTo, o.ceiling)
	left := netValue(inputs, t.sizes.price(t.market.rate)) - o.need + o.forced
	change := []bitcoin.Amount{left - t.market.rate*t.sizes.own}
	if o.forced == 0 && change[0] < t.leastChange() {
		change = nil
	}
	t.addTemplate(kindPayment, o.requests, inputs, change)
	for i := range o.requests {
		t.backlog.owed -= o.requests[i].amount
	}
	t.backlog.waiting -= uint64(len(o.requests))
	p.budget -= len(inputs) - 1
	o.requests = o.requests[:0]
}

// netValue returns what coins raise after the fees for spending them.
func netValue(coins []bitcoin.Coin, price pool.Price) (net bitcoin.Amount) {
	for _, c := range coins {
		net += c.Amount - price.Fee
	}
	return net
}

// addTemplate plans a template from coins that have left the pool, and enters it in the books.
// It gets its txid from [Treasury.nameTemplates].
//
// A template is for ever, so one that the ledger could reject stops the program instead.
func (t *Treasury) addTemplate(k kind, requests []record, inputs []bitcoin.Coin, own []bitcoin.Amount) {
	f, n := t.flights.add(shape{k, t.gate.version < 2}, requests, inputs, own)
	if k == kindPayment && t.gate.version >= 4 {
		f.LockTime = t.tagOf(requests)
	}
	spent, kept := netValue(inputs, pool.Price{}), bitcoin.Amount(0)
	for i, amount := range t.flights.unspentOutputs(f) {
		t.pool.Plan(outputRef(n, i), amount)
		kept += amount
	}
	fee, dusty, outputs := spent, false, bitcoin.Amount(0)
	for _, o := range f.Outputs {
		fee, dusty = fee-o.Amount, dusty || o.Amount < bitcoin.Dust(o.Script)
		outputs += outputSize(len(o.Script))
	}
	size := t.charter.Wallet().VSize(len(inputs), f.Outputs)
	tiny := t.gate.version >= 2 && baseSize(len(inputs), outputs) < minBaseSize
	if dusty || tiny || size > bitcoin.MaxVSize || len(inputs) > maxInputs || fee < t.market.rate*bitcoin.Amount(size) {
		panic(fmt.Sprintf("treasury: the ledger would reject template %d, with a fee of %d: %v", n, fee, f.Template))
	}
	t.totals.Templates++
	t.totals.Inputs += uint64(len(inputs))
	t.totals.Fees += fee
	t.totals.Paid += spent - kept - fee
	if t.limited() {
		leaves := fee
		for i := range requests {
			leaves += requests[i].amount
		}
		t.rules.Spend(leaves, t.epoch)
	}
}

// tagOf returns what ties a payment's transaction to its ids: the start of a hash of the requester's name and the
// ids, each behind its length.
//
// Without it, a group that has forgotten a payment would plan the very same transaction for another id with that
// address and amount, and take the old payment for the new one's. With it the old one stays unknown, and the group halts.
func (t *Treasury) tagOf(requests []record) uint32 {
	var room [256]byte
	named := codec.AppendBytes(room[:0], t.rules.Name(requests[0].requester))
	for i := range requests {
		named = codec.AppendBytes(named, requests[i].id)
	}
	hash := sha256.Sum256(named)
	return binary.LittleEndian.Uint32(hash[:])
}

// nameTemplates gives an epoch's templates their txids, which are cheaper all at once, and notes them in
// the records and the transcript. Nothing needs a txid sooner: a planned output can't be spent yet.
func (t *Treasury) nameTemplates(planned Span) {
	var room [flightsInPage]shalanes.Hash
	for p, members := range t.flights.pagesOf(planned) {
		first := bits.TrailingZeros64(members)
		flights := p.flights[first:bits.Len64(members)]
		txids := room[:len(flights)]
		shalanes.SumTwice(txids, func(b []byte, i int) []byte { return flights[i].AppendUnsigned(b) })
		for i := range flights {
			f := &flights[i]
			p.setTxID(first+i, txids[i])
			for vout := range f.payees {
				t.records.setTemplate(f.payees[vout].request, p.first+uint64(first+i), vout, &f.txid)
			}
			t.noteTemplate(f)
		}
	}
}

// noteTemplate puts a template in the transcript. Signatures cover what it spends, and the txid doesn't.
func (t *Treasury) noteTemplate(f *flight) {
	spent := netValue(f.Inputs, pool.Price{})
	var first uint64
	if len(f.payees) > 0 {
		first = f.payees[0].request
	}
	t.transcript = appendNumbers(append(append(t.transcript, noteTemplate), f.txid[:]...), first, uint64(spent))
	if len(f.payees) > 1 {
		t.transcript = f.appendRequests(append(t.transcript, noteShared))
	}
}
