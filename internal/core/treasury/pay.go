package treasury

import (
	"fmt"
	"math/bits"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/invariant"
	"quorate/internal/core/treasury/pool"
)

// A payment is the requests that the next template will pay, and the coins that are known to be enough.
// Nothing else may take from the pool while it is open.
type payment struct {
	requests []record // ascending
	bill
	terms
	upTo    pool.Stage
	ceiling bitcoin.Amount
	parent  *link // if set, its largest output is the one coin; see relay.go
}

// pay plans the template of the open payment, if there is one.
func (a *account) pay(p *pass) {
	o := &p.open
	if len(o.requests) == 0 {
		return
	}
	var room [fewInputs]bitcoin.Coin
	splits := a.maySplitChange(o)
	a.payFrom(a.takeInputs(room[:0], o), splits, p)
}

func (a *account) takeInputs(dst []bitcoin.Coin, o *payment) []bitcoin.Coin {
	if o.parent != nil {
		ref, _, _ := a.largestOutput(o.parent, kindPayment)
		return append(dst, a.pool.TakePlanned(ref))
	}
	a.pickingAt(o.rate, func() { dst = a.pool.Take(dst, o.need, o.upTo, o.ceiling) })
	return dst
}

// payFrom is [account.pay] once the inputs have left the pool. splits is what [account.maySplitChange] said before that.
func (a *account) payFrom(inputs []bitcoin.Coin, splits bool, p *pass) {
	o := &p.open
	left := netValue(inputs, a.wallet.Price(o.rate)) - o.need + o.forced
	change, least := []bitcoin.Amount{left - o.rate*a.wallet.Own}, a.leastChange()
	if netValue(inputs, pool.Price{})-o.amount > o.allowance { // it can't afford to give its change up
		least = a.wallet.Dust
	}
	if o.forced == 0 && change[0] < least {
		change = nil
	} else if splits {
		change = a.splitChange(o, len(inputs), change[0])
	}
	a.addTemplate(kindPayment, o.rate, o.requests, inputs, change)
	if o.parent != nil {
		a.linkNewest(p.mempool)
	}
	for i := range o.requests {
		a.endPassing(&o.requests[i])
		a.leave(&o.requests[i])
		a.enter(&o.requests[i], planned)
	}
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

// draft makes every template, and is the last judge of it. The planners keep off all that it asserts.
func (a *account) draft(k kind, rate bitcoin.Amount, requests []record, inputs []bitcoin.Coin, script []byte, own []bitcoin.Amount) (f *flight, n uint64, fee bitcoin.Amount) {
	invariant.Assert(a.nodesTake(rate), "no template pays less than the nodes' floor")
	f, n = a.flights.add(k, requests, inputs, script, own)
	a.own(n, f)
	fee = netValue(inputs, pool.Price{})
	for _, o := range f.Outputs {
		fee -= o.Amount
		invariant.Assert(!a.bars(o.Script) || !a.agreed.has(closedAreBarred), "no template pays a wallet that is closed or closing")
	}
	a.mustBeSound(n, f, fee, rate)
	a.flying.add(f, +1)
	a.totals.Templates++
	a.totals.Inputs += uint64(len(inputs))
	return f, n, fee
}

// addTemplate plans a template from coins that have left the pool, and enters it in the books.
// It gets its tag and its txid from [group.nameTemplates].
func (a *account) addTemplate(k kind, rate bitcoin.Amount, requests []record, inputs []bitcoin.Coin, own []bitcoin.Amount) {
	f, n, fee := a.draft(k, rate, requests, inputs, a.scriptFor(k), own)
	switch k {
	case kindPayment:
		f.payer = a.rules.Qualified(requests[0].requester)
	case kindSweep:
		f.Sequence = a.nextHop().Sequence()
	}
	spent, kept := netValue(inputs, pool.Price{}), bitcoin.Amount(0)
	for i, amount := range a.unspentOutputs(f, 0) {
		a.pool.Plan(outputRef(n, i), amount)
		kept += amount
	}
	if a.wallets.latest > 0 {
		a.countTemplate(f)
	}
	a.leaving += spent - kept
	a.totals.Fees += fee
	a.totals.Paid += spent - kept - fee
	if a.limited() {
		a.spendVolume(n, fee, requests)
	}
}

// mustBeSound stops the program if the ledger could reject a new template, since that is for ever.
func (a *account) mustBeSound(n uint64, f *flight, fee, rate bitcoin.Amount) {
	if err := a.wallet.Check(&f.Template, fee, rate); err != nil {
		panic(fmt.Sprintf("treasury: the ledger would reject template %d, since %v: %v", n, err, f.Template))
	}
}

// nameTemplates gives an epoch's templates their tags and txids, which are cheaper all at once, and notes them in
// the records and the transcript. One whose output is spent in the same epoch has them already: see [flights.Spend].
func (g *group) nameTemplates(planned Span) {
	for p, members := range g.flights.pagesOf(planned) {
		first, end := bits.TrailingZeros64(members), bits.Len64(members)
		g.flights.name(p, first, end)
		for i := first; i < end; i++ {
			f := &p.flights[i]
			for vout := range f.payees {
				g.records.setTemplate(f.payees[vout].request, p.first+uint64(i), vout, &f.txid)
			}
			g.noteTemplate(f)
		}
	}
}

// noteTemplate puts a template in the transcript. Signatures cover what it spends and from where, and the txid doesn't.
func (g *group) noteTemplate(f *flight) {
	spent := netValue(f.Inputs, pool.Price{})
	var first uint64
	if len(f.payees) > 0 {
		first = f.payees[0].request
	}
	g.transcript = appendNumbers(append(append(g.transcript, noteTemplate), f.txid[:]...), first, uint64(spent), uint64(f.Treasury))
	for i := range f.Inputs {
		g.transcript = appendNumbers(g.transcript, uint64(f.Inputs[i].Address))
	}
	if len(f.payees) > 1 {
		g.transcript = f.appendRequests(append(g.transcript, noteShared))
	}
}
