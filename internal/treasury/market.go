package treasury

import (
	"encoding/binary"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/charter"
	"quorate/internal/codec"
	"quorate/internal/treasury/pool"
)

// market is what the signers say of the world outside: the time, and the fee rate.
type market struct {
	clocks []int64          // each author's latest
	rates  []bitcoin.Amount // each author's latest, or 0
	now    int64            // the treasury's time, in Unix milliseconds
	advice bitcoin.Amount   // the median rate, or 0 while too few have given one
	rate   bitcoin.Amount   // what templates pay for each vbyte
}

// observe takes in an epoch's clocks and rates. Liars can't raise either figure above what an
// honest signer said, and can hold one down only while too few honest signers have been heard.
func (m *market) observe(c *charter.Charter, in []Input) {
	for _, block := range in {
		m.clocks[block.Author] = block.Payload.Clock
		if block.Payload.FeeRate > 0 {
			m.rates[block.Author] = block.Payload.FeeRate
		}
	}
	m.now = max(m.now, charter.NthHighest(m.clocks, c.Quorum()))
	known := 0
	for _, rate := range m.rates {
		if rate > 0 {
			known++
		}
	}
	m.advice = charter.NthHighest(m.rates, max(known/2+1, c.Vouchers()))
}

// Time returns the group's time.
func (t *Treasury) Time() time.Time { return time.UnixMilli(t.market.now) }

func (m *market) append(dst []byte) []byte {
	for i := range m.clocks {
		dst = appendNumbers(dst, uint64(m.clocks[i]), uint64(m.rates[i]))
	}
	return appendNumbers(dst, uint64(m.now), uint64(m.advice), uint64(m.rate))
}

func (m *market) read(r *codec.Reader) {
	for i := range m.clocks {
		m.clocks[i], m.rates[i] = int64(r.Uvarint()), bitcoin.Amount(r.Uvarint())
	}
	m.now, m.advice, m.rate = int64(r.Uvarint()), bitcoin.Amount(r.Uvarint()), bitcoin.ReadAmount(r)
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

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

func (s sizes) price(rate bitcoin.Amount) pool.Price {
	return pool.Price{Fee: rate * s.input, Cost: rate * (s.input + s.merging), Dust: s.dust}
}

// reserve is set aside for each waiting request, on top of its amount. It covers the most that
// paying it can take from the pool's worth: the fee for all but the inputs, and change that is
// either given up or has to be spent in its turn.
//
// It also holds one more output's fee, which the payment frees again. So a treasury that has
// promised all its money can still afford to split coins as it pays.
func (s sizes) reserve(rate bitcoin.Amount) bitcoin.Amount {
	return rate*(s.frame+outputSize(bitcoin.MaxScript)+2*s.own) + s.price(rate).MinCoin()
}

// wantedRate is the signers' advice within the policy's bounds.
func (t *Treasury) wantedRate() bitcoin.Amount {
	p := t.rules.Policy()
	return min(max(t.market.advice, p.MinFeeRate), p.MaxFeeRate)
}

// setRate follows the wanted rate, unless the waiting requests could then no longer all be paid.
// They keep the old rate in that case, and nothing new is admitted.
func (t *Treasury) setRate() {
	rate := t.wantedRate()
	if rate != t.market.rate && t.pool.WorthAt(t.sizes.price(rate)) >= t.backlog.claim(t.sizes.reserve(rate)) {
		t.useRate(rate)
	}
}

func (t *Treasury) useRate(rate bitcoin.Amount) {
	t.market.rate = rate
	t.pool.SetPrice(t.sizes.price(rate))
}

// slack is the pool's worth beyond what the waiting requests can take. It is never negative, which
// is why an admitted request will be paid: a payment takes at most its amount and its reserve,
// a consolidation takes nothing, and all else is done only if the slack covers it.
func (t *Treasury) slack() bitcoin.Amount {
	return t.pool.Worth() - t.backlog.claim(t.sizes.reserve(t.market.rate))
}

// spendable is the largest amount that the funds allow a new request.
func (t *Treasury) spendable() bitcoin.Amount {
	if t.market.rate != t.wantedRate() {
		return 0
	}
	return max(t.slack()-t.sizes.reserve(t.market.rate), 0)
}
