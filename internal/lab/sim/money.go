package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

const (
	spikeRate      = 200 // satoshis a vbyte
	highestMinRate = 3   // of any policy
	rateEpochs     = 64  // after which a silent signer's fee rate has lapsed
)

// books is what the checks need to judge fees, limits, refusals and balances. They go by the ledger's
// record and by real time, not by the treasury's own figures.
type books struct {
	outflows   []outflow      // by template, if the charter has a volume limit or the group closes
	clockError time.Duration  // the most that an honest clock has been wrong
	clockSteps time.Duration  // the sum of what clocks have been set by
	reports    map[int]report // by honest signer: its latest ordered block
	events     []treasury.Event
	hidden     int                // of those events, the freezings of deposits, which no stream shows and which are zero here
	summaries  []treasury.Summary // that clients were told
}

// outflow is what a template takes from the treasury, and when the first signer planned it.
type outflow struct {
	treasury uint32
	amount   bitcoin.Amount // that counts towards the volume limit
	swept    bitcoin.Amount // that goes to the successor
	at       time.Duration
	txid     bitcoin.TxID // only on Bitcoin
	child    bool         // from plan 8 on, when its fee may pass the limit
}

type report struct {
	epoch uint64
	vote  uint64 // the epoch that its block voted for
	rate  bitcoin.Amount
}

// leaves returns all that t takes from the treasury, and how much of that is its fee.
func (w *world) leaves(t *bitcoin.Template) (all, fee bitcoin.Amount) {
	for _, in := range t.Inputs {
		fee += in.Amount
	}
	for _, out := range t.Outputs {
		fee -= out.Amount
		if w.ledger.homeOf(t, out) < 0 {
			all += out.Amount
		}
	}
	return all + fee, fee
}

// notePlanned takes the templates that no signer has planned before.
func (w *world) notePlanned(t *treasury.Treasury) {
	for b := &w.check.books; w.group.Charter.Policy.VolumeLimit > 0 || w.closes(); {
		template, ok := t.Template(uint64(len(b.outflows)))
		if !ok {
			return
		}
		out := outflow{treasury: template.Treasury, at: w.now}
		if isSweep(template) {
			out.swept = template.Outputs[0].Amount
		} else if template.Treasury == 0 && !isReturn(template) {
			out.amount, _ = w.leaves(template)
		}
		if w.ledger.onBitcoin() {
			out.txid, out.child = template.ID(), t.Version() >= 8 && w.isPlannedChild(t, template)
		}
		b.outflows = append(b.outflows, out)
	}
}

// isPlannedChild reports whether t only pays a fee, from an output of a template that is still in flight. A bump's child
// looks the same.
func (w *world) isPlannedChild(plan *treasury.Treasury, t *bitcoin.Template) bool {
	parent := slices.IndexFunc(w.check.outflows, func(out outflow) bool { return out.txid == t.Inputs[0].TxID })
	return len(t.Outputs) == 1 && len(w.ledger.change(t)) == 1 && parent >= 0 && !plan.Confirmed(uint64(parent))
}

// childFees returns what such children have cost in all.
func (b *books) childFees() (sum bitcoin.Amount) {
	for _, out := range b.outflows {
		if out.child {
			sum += out.amount
		}
	}
	return sum
}

// checkVolume checks that no window of real time lets more than the limit out, fees included. Only such children may pass
// it, by one budget.
func (w *world) checkVolume() {
	policy, all := &w.group.Charter.Policy, w.check.outflows
	window := policy.VolumeWindow - w.waitError() - time.Millisecond
	if window <= 0 {
		return
	}
	w.count("money: volume checked")
	w.checkWindows(slices.DeleteFunc(slices.Clone(all), func(out outflow) bool { return out.child }), window, policy.VolumeLimit)
	w.checkWindows(all, window, policy.VolumeLimit+policy.ChildBudget())
}

func (w *world) checkWindows(outflows []outflow, window time.Duration, limit bitcoin.Amount) {
	first, sum := 0, bitcoin.Amount(0)
	for _, last := range outflows {
		for sum += last.amount; last.at-outflows[first].at >= window; first++ {
			sum -= outflows[first].amount
		}
		if sum > limit {
			w.fail("volume: %d left between %v and %v, and the limit is %d in %v", sum, outflows[first].at, last.at, limit, window)
		}
	}
}

// feeBound dates a request's bound on fees: from its admission, or from its first release if it was reviewed.
type feeBound struct {
	rate     bitcoin.Amount // no fee rate was higher until then; 0 before it is told of
	released bool           // an honest signer has had it past its review, and not held
}

// noteReleases dates the bounds of the reviewed requests that this signer is the first to release.
func (p *process) noteReleases(t *treasury.Treasury) {
	p.peek(func() {
		for _, r := range p.w.clients.requests {
			if r.bound.released || !p.w.reviewed(r) {
				continue
			}
			record, _ := t.Lookup(r.requester, r.id) // a bad page excuses nothing
			if record.Reviewed && record.Status > request.Pending && !strings.HasPrefix(record.Waiting, treasury.HeldPrefix) {
				r.bound = feeBound{p.w.ledger.highestRate(), true}
			}
		}
	})
}

// checkFee checks that t pays no rate above any that the ledger has advised, and gives up no change
// that would be worth spending at the policy's lowest. A payment must also keep within its requests' bounds.
func (w *world) checkFee(t *bitcoin.Template) {
	wallet := w.walletOf(t.Treasury)
	_, fee := w.leaves(t)
	change := bitcoin.Output{Script: wallet.Script()}
	size := bitcoin.Amount(wallet.VSize(len(t.Inputs), append([]bitcoin.Output{change}, t.Outputs...)) + len(t.Inputs))
	if givenUp := bitcoin.Dust(change.Script) + bitcoin.Amount(2*highestMinRate*wallet.InputVSize()); fee > size*w.ledger.highestRate()+givenUp {
		w.fail("fees: %v pays %d for %d vbytes, and no rate was above %d", t.ID(), fee, size, w.ledger.highestRate())
	}
	var bound bitcoin.Amount
	for _, v := range w.payees(t) {
		fourInputs := bitcoin.Amount(wallet.VSize(4, []bitcoin.Output{change, {Script: v.script}}) + 4)
		bound += max(v.amount/10, fourInputs*cmp.Or(v.bound.rate, w.ledger.highestRate())+bitcoin.Dust(change.Script))
	}
	if bound > 0 && fee > bound && !slices.ContainsFunc(w.payees(t), w.predatesCut) {
		w.fail("fees: %v pays %d, and its requests' bounds come to %d", t.ID(), fee, bound)
	}
}

// payloadIn reads the payload of an ordered block. Its author may have crashed before it could send it.
func (w *world) payloadIn(b *order.Block) *treasury.Payload {
	r := codec.NewReader(b.Payload)
	r.Take(4)     // the life
	for range 4 { // the mark, its doubt and the claim
		r.Uvarint()
	}
	return treasury.ReadPayload(r, w.group.Charter)
}

// checkRate checks the fee rate after an epoch, if enough honest signers have reported one lately: liars
// and the last words of dead signers must not hold it above all of those.
func (w *world) checkRate(n *node, e order.Epoch) {
	b := &w.check.books
	for _, block := range e.Blocks {
		if block.LeftOut() {
			continue
		}
		if w.nodes[block.Author].liar != nil {
			delete(b.reports, block.Author) // what it said while it was honest is no longer its word
			continue
		}
		// A late block may be ordered after a later one, whose word then stands.
		if p := w.payloadIn(block); p.Vote.Epoch >= b.reports[block.Author].vote {
			b.reports[block.Author] = report{e.Round, p.Vote.Epoch, max(treasury.Unquote(p.FeeRate))}
		}
	}
	reporters, highest := 0, bitcoin.Amount(highestMinRate)
	for author, r := range b.reports {
		if r.rate > 0 && r.epoch+rateEpochs > e.Round && w.nodes[author].liar == nil { // it may have turned since
			highest = max(highest, r.rate)
			reporters++
		}
	}
	// A rate also lapses by the clock, so an idle spell or a wrong clock can leave too few.
	if n.process.replica == nil || reporters <= w.liars || b.clockError > 0 || w.now >= time.Minute {
		return
	}
	if s := n.process.replica.Treasury().Summary(); s.Epoch == e.Round && s.Version > 1 && s.FeeRate > highest {
		w.fail("fees: the rate is %d in epoch %d, and no live honest signer says more than %d", s.FeeRate, e.Round, highest)
	}
}

// A shortage is an answer that a request lacks funds. No request from number on had been recorded by then.
type shortage struct {
	*version
	number uint64
}

// checkRefusals checks that no request was refused, or left open, for funds that the ledger had confirmed before it was
// made. It allows for all earlier requests, all fees, and the cost of spending every coin.
func (w *world) checkRefusals() {
	costs, coins := bitcoin.Amount(0), len(w.clients.requests)
	for _, t := range w.ledger.accepted {
		_, fee := w.leaves(t)
		costs, coins = costs+fee, coins+len(t.Outputs)
	}
	for _, e := range w.ledger.feed {
		coins += e.Events() - len(e.Spends)
	}
	costs += bitcoin.Amount(coins*2*w.walletOf(0).InputVSize()) * w.ledger.highestRate()
	shortages := slices.Clone(w.clients.shortages)
	for _, r := range w.clients.requests {
		if r.refusal == request.CodeInsufficientFunds {
			shortages = append(shortages, shortage{r.chosen, r.number})
		}
		if r.refusal == request.CodeVolumeLimit && w.group.Charter.PlanVersion >= 7 { // earlier plans refuse for a full window too
			w.checkBeyondLimit(r)
		}
	}
	for _, s := range shortages {
		w.count("money: lack of funds checked")
		funds := s.deposited - costs - w.givenUp(s.treasury)
		for _, earlier := range w.clients.requests {
			if earlier.treasury == s.treasury && earlier.claimsFundsAt(s.number) {
				funds -= earlier.chosen.amount
			}
		}
		if funds >= s.amount {
			w.fail("funds: %s, of %d, was called short although the ledger had confirmed %d to spare", s.id, s.amount, funds)
		}
	}
}

// checkBeyondLimit checks that a request which was refused for volume would not fit into an empty window.
func (w *world) checkBeyondLimit(r *withdrawal) {
	w.count("money: lack of volume checked")
	limit := cmp.Or(w.group.Charter.Policy.VolumeLimit, votedLimit)
	if fee := w.ledger.highestRate() * bitcoin.Amount(4*w.walletOf(0).InputVSize()); r.chosen.amount+fee <= limit {
		w.fail("volume: %s, of %d, was refused for good under a limit of %d", r.id, r.chosen.amount, limit)
	}
}

// claimsFundsAt reports whether r was admitted before the request of that number, and its funds were taken then.
// One that is held for ever had a claim on them until a pause met it.
func (r *withdrawal) claimsFundsAt(number uint64) bool {
	between := func(recorded uint64) bool { return r.number <= recorded && recorded < number }
	return r.number < number && !r.barred && (r.paid || (r.status == request.Received || r.refusal == request.CodeCancelled) && !slices.ContainsFunc(r.pauses, between))
}

// checkBalances checks that each balance counts exactly the events before its cursor. A client that goes
// on from there then counts everything once.
func (w *world) checkBalances() {
	b := &w.check.books
	own := slices.DeleteFunc(slices.Clone(b.outflows), func(out outflow) bool { return out.treasury != 0 })
	for _, s := range b.summaries {
		if s.Cursor > w.lastCursor() {
			w.fail("balance: cursor %d is beyond the last event", s.Cursor)
			return
		}
		balance, confirmed := s.Totals.Opening-s.Totals.Fees+s.Held, uint64(0)
		admitted := map[uint64]bool{}
		for _, e := range b.events[:min(s.Cursor, uint64(len(b.events)))] {
			switch payer, _ := request.SplitRequester(e.Record.Requester); {
			case payer > 0 || e.Deposit != nil && e.Deposit.Treasury > 0:
			case isWriteOff(e) && e.Transaction.Treasury == 0:
				balance -= e.Transaction.Amount
			case e.Deposit != nil:
				balance += e.Deposit.Amount
			case e.Record.Status == request.Received:
				balance, admitted[e.Record.Number] = balance-e.Record.Amount, true
			case e.Record.Refusal == request.CodeCancelled && admitted[e.Record.Number]:
				balance += e.Record.Amount
			case e.Record.Status == request.Confirmed:
				confirmed++
			}
		}
		for _, out := range own[:min(s.Totals.Templates, uint64(len(own)))] {
			balance -= out.swept
		}
		w.count("money: balance checked")
		if s.Held > 0 {
			w.count("held: balance checked")
		}
		if balance != s.Balance || confirmed != s.Totals.Confirmed {
			w.fail("balance: it was %d with %d confirmed, and the events before its cursor give %d with %d", s.Balance, s.Totals.Confirmed, balance, confirmed)
		}
	}
}
