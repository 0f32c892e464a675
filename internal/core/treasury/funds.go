package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
)

// maxInputs is the most inputs in a template. About four times as many would fit in a transaction,
// but signing and checking that one would hold up the payments behind it for too long.
const maxInputs = 128

// sizes are the parts of a transaction, in vbytes. Each is rounded up.
type sizes struct {
	input   bitcoin.Amount
	own     bitcoin.Amount // an output to the treasury
	frame   bitcoin.Amount // what is left of a transaction without inputs and outputs
	merging bitcoin.Amount // an input's share of a consolidation's overhead, and of spending its output
	dust    bitcoin.Amount // not a size: the least amount in an output to the treasury
}

func sizesOf(w *bitcoin.Wallet) sizes {
	s := sizes{input: bitcoin.Amount(w.InputVSize()), own: outputSize(len(w.Script())), dust: bitcoin.Dust(w.Script())}
	s.frame = bitcoin.Amount(w.VSize(1, nil)) - s.input
	s.merging = (s.frame+s.own+s.input)/(mergeInputs-1) + 1
	return s
}

// outputSize is that of an amount, a script's length and the script.
func outputSize(script int) bitcoin.Amount { return bitcoin.Amount(8 + 1 + script) }

// minBaseSize is the smallest transaction that nodes relay, in bytes without its witness.
const minBaseSize = 65

// baseSize returns the least such size of a transaction whose outputs have this size.
func baseSize(inputs int, outputs bitcoin.Amount) bitcoin.Amount {
	const frame, input = 4 + 1 + 1 + 4, 32 + 4 + 1 + 4
	return frame + input*bitcoin.Amount(inputs) + outputs
}

func (s sizes) price(rate bitcoin.Amount) pool.Price {
	return pool.Price{Fee: rate * s.input, Cost: rate * (s.input + s.merging), Dust: s.dust}
}

// piece returns what each coin of a fan-out costs: an output now, and an input later.
func (s sizes) piece(rate bitcoin.Amount) bitcoin.Amount { return rate*s.own + s.price(rate).Cost }

// reserve is set aside for each waiting request, on top of its amount. It covers the most that
// paying it can take from the pool's worth: the fee for all but the inputs, and change that is
// either given up or has to be spent in its turn.
//
// It also holds one more output's fee, which the payment frees again. So a treasury that has
// promised all its money can still afford to split coins as it pays.
func (s sizes) reserve(rate bitcoin.Amount) bitcoin.Amount {
	return rate*(s.frame+outputSize(bitcoin.MaxScript)+2*s.own) + s.price(rate).MinCoin()
}

// leastChange returns the smallest change that is kept. Less goes to the fee.
//
// Change that is not worth spending at today's rate can wait for a lower one, and costs no more to
// make than to give up. So it is valued at the lowest rate that the policy allows.
func (t *Treasury) leastChange() bitcoin.Amount {
	return t.sizes.price(min(t.market.rate, t.rules.Policy().MinFeeRate)).MinCoin()
}

// wantedRate is the signers' advice within the policy's bounds.
func (t *Treasury) wantedRate() bitcoin.Amount {
	p := t.rules.Policy()
	return min(max(t.market.advice, p.MinFeeRate), p.MaxFeeRate)
}

// setRate follows the wanted rate, unless the waiting requests could then no longer all be paid
// within the funds and the volume limit. They keep the old rate in that case, and nothing new is
// admitted.
func (t *Treasury) setRate() {
	rate := t.wantedRate()
	if rate == t.market.rate || !t.affords(rate) {
		return
	}
	if !t.limited() || rate < t.market.rate || t.backlog.waiting == 0 || t.headroom(load{}, rate) >= 0 {
		t.useRate(rate)
	}
}

func (t *Treasury) affords(rate bitcoin.Amount) bool {
	reserve := t.sizes.reserve(rate)
	if rate < t.market.rate { // a fan-out may have spent the rest
		reserve = t.taken(rate)
	}
	return t.pool.WorthAt(t.sizes.price(rate)) >= t.backlog.claim(reserve)
}

func (t *Treasury) useRate(rate bitcoin.Amount) {
	t.market.rate = rate
	t.pool.SetPrice(t.sizes.price(rate))
}

// slack is the pool's worth beyond what the waiting requests can take. It is never negative, which
// is why an admitted request will be paid: a payment takes at most its amount and its reserve,
// a consolidation takes nothing, and all else is done only if the slack covers it.
func (t *Treasury) slack() bitcoin.Amount {
	return t.pool.Worth() - t.backlog.claim(t.taken(t.market.rate))
}

// taken is the part of its reserve that an admitted request keeps.
//
// A payment never takes the spare output's fee in its reserve. That counts as slack from the
// start, so a backlog that claims all the funds pays for its own fan-out, and no request has to leave room for one.
func (t *Treasury) taken(rate bitcoin.Amount) bitcoin.Amount {
	return t.sizes.reserve(rate) - rate*t.sizes.own
}

// spendable is the largest amount that the funds allow a new request now.
func (t *Treasury) spendable() bitcoin.Amount {
	if t.market.rate != t.wantedRate() {
		return 0
	}
	reserve := t.sizes.reserve(t.market.rate)
	return max(t.pool.Worth()-t.backlog.claim(reserve)-reserve, 0)
}

// releasable is that for a held request, whose reserve may have paid for a fan-out already.
func (t *Treasury) releasable() bitcoin.Amount {
	if t.market.rate != t.wantedRate() {
		return 0
	}
	return t.covered()
}

// covered is what [Treasury.releasable] will be once the wanted rate is in use.
func (t *Treasury) covered() bitcoin.Amount {
	rate := t.wantedRate()
	worth := t.pool.Worth()
	if rate != t.market.rate {
		worth = t.pool.WorthAt(t.sizes.price(rate))
	}
	return max(worth-t.backlog.claim(t.taken(rate))-t.taken(rate), 0)
}
