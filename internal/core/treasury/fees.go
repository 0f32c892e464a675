package treasury

import (
	"cmp"
	"fmt"
	"sort"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

// A request gets an allowance for fees when it is admitted or released, and keeps what is left of it in its record.
// Its consolidations and its payment are charged to that. It is admitted only if the allowance covers
// them at the present rate. If the rate rises or others take its coins, it pays a lower rate, and
// guard.go sees to it that the lowest rate is always enough. If Bitcoin's nodes don't take that, it waits: see floors.go.

const (
	// boundInputs is how many inputs any request may have, however small its amount.
	boundInputs = 4
	// relayRate is the lowest fee rate that the ledger takes.
	relayRate bitcoin.Amount = 1
	// unbounded is the allowance of a request that was admitted before there were any.
	unbounded = bitcoin.MaxAmount
)

var errAwaitsCoins = request.Errorf(request.CodeUndecided, "amount",
	"beside the requests that wait for their coins, fees could pass the policy's bound; send the same id again")

// A bill is what one template must pay, and what it may spend on that.
type bill struct {
	count     uint64 // of its requests
	amount    bitcoin.Amount
	size      bitcoin.Amount // in vbytes, without inputs and change
	allowance bitcoin.Amount
}

func (a *account) billOf(r *record) bill {
	return bill{1, r.amount, a.wallet.Frame + wallet.OutputSize(len(r.script)), cmp.Or(r.allowance(), unbounded)}
}

// newBill is the bill that a withdrawal would have if it were admitted now.
func (a *account) newBill(w *request.Withdrawal) bill {
	b := bill{count: 1, amount: w.Amount, size: a.wallet.Frame + wallet.OutputSize(len(w.Script))}
	b.allowance = max(a.rules.Policy().FeeBound().Of(w.Amount), mostFees(a.wallet, b, a.wantedRate(), boundInputs))
	return b
}

// joined returns the bill for one more request in the same template. Each bears the fee in proportion to its allowance.
func joined(w *wallet.Wallet, b, next bill) bill {
	outputs := int(b.count) + 1 // their count, which takes in the change, can grow too
	size := next.size - w.Frame + bitcoin.Amount(bitcoin.CompactSize(outputs+1)-bitcoin.CompactSize(outputs))
	return bill{b.count + 1, b.amount + next.amount, b.size + size, min(b.allowance+next.allowance, unbounded)}
}

// perInput returns the vbytes that each of so many inputs comes to, with its share of the consolidations.
func perInput(w *wallet.Wallet, inputs int) bitcoin.Amount {
	if inputs > wallet.MaxInputs {
		return w.Input + w.Merging
	}
	return w.Input
}

// fees returns what it costs to pay a bill from so many coins, with change.
func fees(w *wallet.Wallet, b bill, rate bitcoin.Amount, inputs int) bitcoin.Amount {
	return rate * (b.size + w.Own + bitcoin.Amount(inputs)*perInput(w, inputs))
}

// mostFees adds the change that would be dust, and so has to go to the fee.
func mostFees(w *wallet.Wallet, b bill, rate bitcoin.Amount, inputs int) bitcoin.Amount {
	return fees(w, b, rate, inputs) + w.Dust
}

// fewestInputs returns how many coins raise need at a rate, or [pool.Unpayable].
func (a *account) fewestInputs(need, rate bitcoin.Amount) int {
	price := a.wallet.Price(rate)
	if inputs, _ := a.pool.InputsAt(need, price); inputs <= wallet.MaxInputs {
		return inputs
	}
	return a.pool.CoinsWorth(need, price)
}

// expectedInputs returns how many coins a bill takes at a rate, once others have taken an amount from the
// largest. It returns 0 if the funds are too small at any rate.
//
// If the coins are too dear to pay it at all, it counts those that would at the lowest rate, with the whole allowance
// on top if the funds have that. Those are more than the allowance covers, so the fees are blamed and not the funds.
func (a *account) expectedInputs(b bill, ahead, rate bitcoin.Amount) int {
	if inputs := a.inputsBehind(ahead, a.termsAt(b, rate, 0).need, rate); inputs > 0 {
		if ahead == 0 && mostFees(a.wallet, b, rate, inputs) > b.allowance && a.mayRelyOnCoins(b) {
			counted, _ := a.countedInputs(b, rate)
			return cmp.Or(counted, inputs)
		}
		return inputs
	}
	need := a.termsAt(b, relayRate, 0).need
	return cmp.Or(a.inputsBehind(ahead, need+b.allowance, relayRate), a.inputsBehind(ahead, need, relayRate))
}

// countedInputs reads the coins that a bill would take now, which can have an eighth more than their shelves
// promise. It returns how many pay it within its allowance, or 0, and up to which stage.
func (a *account) countedInputs(b bill, rate bitcoin.Amount) (int, pool.Stage) {
	if !a.agreed.since(6) {
		return 0, pool.Confirmed
	}
	most := min((b.allowance-mostFees(a.wallet, b, rate, 0))/(rate*a.wallet.Input), wallet.MaxInputs)
	need, price := a.termsAt(b, rate, 0).need, a.wallet.Price(rate)
	if inputs := a.pool.CountInputs(need, pool.Confirmed, price, int(most), a.flights.value); inputs > 0 {
		return inputs, pool.Confirmed
	}
	return a.pool.CountInputs(need, pool.Submitted, price, int(most), a.flights.value), pool.Submitted
}

// mayRelyOnCoins reports whether [account.countedInputs] may admit a bill. A deposit can change which coins come first.
// So it must get its template in this epoch, or else stay within its allowance on any of them at the lowest rate.
func (a *account) mayRelyOnCoins(b bill) bool {
	if !a.paused() && a.nodesTake(a.rate) && a.shareWait() == 0 && !a.full() && !a.awaitsHolders() && !a.wallets.mayAsk(a.agreed) {
		return true
	}
	return mostFees(a.wallet, b, relayRate, a.inputsBehind(0, a.termsAt(b, relayRate, 0).need, relayRate)) <= b.allowance
}

// inputsBehind returns how many coins raise need after the largest have raised ahead, or 0 if they can't.
func (a *account) inputsBehind(ahead, need, rate bitcoin.Amount) int {
	price := a.wallet.Price(rate)
	all, least := a.pool.InputsAt(ahead+need, price)
	if all == pool.Unpayable {
		return 0
	}
	if need <= least-price.Fee { // the usual case: any of those coins is enough
		return 1
	}
	if ahead == 0 {
		if inputs := a.fewestInputs(need, rate); inputs != pool.Unpayable {
			return inputs
		}
		return all
	}
	before, _ := a.pool.InputsAt(ahead, price)
	return min(all-before+1, int((need-1)/(least-price.Fee))+1)
}

// affordable reports whether a bill's allowance covers its [account.expectedInputs].
func (a *account) affordable(b bill, ahead, rate bitcoin.Amount) bool {
	return mostFees(a.wallet, b, rate, a.expectedInputs(b, ahead, rate)) <= b.allowance
}

// errTooDear returns the answer to a new request whose fees would pass its bound even if it had the pick of the coins.
func (a *account) errTooDear(b bill) *request.Error {
	rate := a.wantedRate()
	cost := "its coins would cost more to spend than they can spare"
	if inputs := a.inputsBehind(0, a.termsAt(b, rate, 0).need, rate); inputs > 0 {
		cost = fmt.Sprintf("its fees would be up to %d satoshis, for %d coins", mostFees(a.wallet, b, rate, inputs), inputs)
	}
	return request.Errorf(request.CodeFeeLimit, "amount",
		"%s at %d a vbyte, and the policy allows %d; "+
			"nothing is recorded, so send the same id again after fees fall, a larger deposit, or a higher max_fee_percent",
		cost, rate, b.allowance)
}

// terms say how a bill is paid.
type terms struct {
	rate   bitcoin.Amount
	need   bitcoin.Amount // what its inputs must raise
	forced bitcoin.Amount // the part of that which is for change
	inputs int            // the most that the allowance covers
}

// termsAt returns the terms at a rate, with at least this much change. A transaction that could be too small
// to relay has change in any case, and so has one that may need a child.
func (a *account) termsAt(b bill, rate, change bitcoin.Amount) terms {
	if wallet.TooSmall(1, b.size-a.wallet.Frame) || a.flights.onBitcoin() {
		change = max(change, a.wallet.Dust)
	}
	if change > 0 {
		change += rate * a.wallet.Own
	}
	return terms{rate: rate, need: b.amount + rate*b.size + change, forced: change}
}

// termsOf returns the terms at the highest rate, up to the market's, that keeps a waiting bill and those
// behind it within their bounds. It reports whether there is one. If not, the terms are the cheapest.
func (a *account) termsOf(b bill) (terms, bool) {
	room := a.leeway(b)
	if best, ok := a.tryRate(b, a.rate, room); ok {
		return best, true
	}
	less := sort.Search(int(a.rate-relayRate), func(less int) bool {
		_, ok := a.tryRate(b, a.rate-bitcoin.Amount(less), room)
		return ok
	})
	return a.tryRate(b, a.rate-bitcoin.Amount(less), room)
}

func (a *account) tryRate(b bill, rate bitcoin.Amount, room leeway) (terms, bool) {
	at := a.termsAt(b, rate, a.guardedChange(b, rate, room))
	fewest := a.fewestInputs(at.need, rate)
	size := (b.allowance - a.wallet.Dust) / rate
	if room.tight && rate > relayRate {
		size = min(size, room.spare/(rate-relayRate))
	}
	most := int((size - b.size - a.wallet.Own) / perInput(a.wallet, fewest))
	at.inputs = max(most, fewest)
	return at, fewest <= most
}

// pickingAt runs pick while the pool values its coins at a rate. Meanwhile its worth, and so the slack, must not be read.
func (a *account) pickingAt(rate bitcoin.Amount, pick func()) {
	if rate != a.rate {
		a.pool.SetPrice(a.wallet.Price(rate))
		defer a.pool.SetPrice(a.wallet.Price(a.rate))
	}
	pick()
}

// charge takes a consolidation's fee from the allowance of the request that needs it.
func (a *account) charge(number uint64, fee bitcoin.Amount) {
	if left := a.records.get(number).allowance(); left != 0 {
		a.records.setAllowance(number, max(left-fee, 1)) // zero would exempt it
	}
	if a.agreed.since(6) {
		a.noteCharge(number, fee)
	}
}

func (a *account) noteCharge(number uint64, fee bitcoin.Amount) {
	a.records.store.Set(chargedKey(number), appendNumbers(nil, uint64(a.charged(number)+fee)))
}

// chargedKey is that of a page with [account.charged]. A request has one once it is charged, and a reviewed one also once
// it is held after its release. Few have one, so it is kept for ever.
func chargedKey(number uint64) paged.Key {
	return paged.Key{Space: spaceBacklog, Part: partCharged, Page: number}
}

// charged returns the fees of a request's consolidations, from plan 6 on.
func (a *account) charged(number uint64) (sum bitcoin.Amount) {
	a.records.store.ReadIfAny(chargedKey(number), func(r *codec.Reader) { sum = bitcoin.ReadSum(r) })
	return sum
}

// keepsBound reports whether a held request's fees have been judged before. It is then paid as any other whose
// fees have risen since: at the highest rate that its bound covers.
func (a *account) keepsBound(r *record) bool {
	return !a.agreed.since(6) || !r.marked(markReviewed) || a.records.store.Find(chargedKey(r.number)) != nil
}

// renewedBill is the bill that a held request would have if it were released now: a new one's, less what it has spent.
func (a *account) renewedBill(r *record) bill {
	if !a.agreed.since(6) || r.allowance() == 0 {
		return a.billOf(r)
	}
	b := a.newBill(r.withdrawal())
	if a.keepsBound(r) { // but for a vote that raised the policy's
		b.allowance = max(a.rules.Policy().FeeBound().Of(r.amount)-a.charged(r.number), r.allowance())
	} else {
		b.allowance = max(b.allowance-a.charged(r.number), 1)
	}
	return b
}
