package treasury

import (
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A Bitcoin node takes no transaction whose fee rate is below its floor. A request has one transaction for ever, while one that
// has none can still be cancelled, or paid after a vote. So no template pays less than the floor of most nodes.
//
//   - While a treasury's own rate is below that, it plans nothing. Its policy's max_fee_rate can keep the rate down, and so
//     can the funds or the volume that its admitted requests need, unless those cover some of them: see excess.go.
//   - A request whose own bound on fees allows no such rate is held, so that it holds up no other. New requests leave it its funds.
//     It is reviewed when the floor falls, or the coins or the rules change. No request's move causes that, so it can't go round for ever.

// estimateShift is where a negative [Quote] has its estimate, above its floor.
const estimateShift = 32

// Quote returns the [Payload.FeeRate] of an author whose node has this estimate and this floor, in a group that runs a plan.
// Either is 0 if unknown.
//
// A field of its own for the floor would make blocks that release 0.6.0 refuses. So a quote with a floor is negative. Plans before 7 take
// that for no estimate, so under those a node that has one keeps its floor to itself. No program takes it for 0, which says that the
// author has no ledger.
func Quote(plan int, estimate, floor bitcoin.Amount) bitcoin.Amount {
	if estimate > 0 && (floor <= relayRate || plan < int(floorsCount)) {
		return estimate
	}
	return -(estimate<<estimateShift | floor)
}

// Unquote undoes [Quote]. It takes any number, and returns none that is negative.
func Unquote(quote bitcoin.Amount) (estimate, floor bitcoin.Amount) {
	if quote >= 0 {
		return quote, 0
	}
	both := uint64(-quote)
	return bitcoin.Amount(both >> estimateShift), bitcoin.Amount(uint32(both))
}

func (g *agreement) quoteIn(p *Payload) bitcoin.Amount {
	if g.has(floorsCount) {
		return p.FeeRate
	}
	return max(p.FeeRate, 0)
}

// floor is the least rate that most nodes take. It is zero on the simulated ledger.
type floor struct {
	rate   bitcoin.Amount
	fellAt uint64         // the last epoch that lowered it
	dust   bitcoin.Amount // how many times the default their dust limit is, or 0: see dust.go
}

var floorKey = paged.Key{Space: spaceBacklog, Part: partFloor}

// followQuotes takes the medians of the members' estimates and of their floors.
func (g *agreement) followQuotes() {
	m, c := &g.market, g.charter
	estimates, floors := make([]bitcoin.Amount, 0, charter.MaxSize), make([]bitcoin.Amount, 0, charter.MaxSize)
	scales := make([]bitcoin.Amount, 0, charter.MaxSize)
	for _, quote := range m.rates {
		estimate, floor := Unquote(quote)
		var scale bitcoin.Amount
		if g.has(dustFollowsNodes) {
			floor, scale = splitDust(floor)
		}
		if estimate > 0 {
			estimates = append(estimates, estimate)
		}
		if quote != 0 {
			floors, scales = append(floors, floor), append(scales, scale)
		}
	}
	m.estimate = median(c, m.estimate, estimates)
	rate := median(c, m.floor.rate, floors)
	if rate < m.floor.rate {
		m.floor.fellAt = g.epoch
	}
	m.floor.rate, m.floor.dust = rate, median(c, m.floor.dust, scales)
}

func (f *floor) save(s *paged.Store) {
	if *f == (floor{}) {
		return
	}
	page := appendNumbers(nil, uint64(f.rate), f.fellAt)
	if f.dust > 0 {
		page = appendNumbers(page, uint64(f.dust))
	}
	s.Set(floorKey, page)
}

func (f *floor) load(s *paged.Store) {
	s.ReadIfAny(floorKey, func(r *codec.Reader) {
		*f = floor{rate: bitcoin.Amount(r.Uvarint()), fellAt: r.Uvarint()}
		if r.Len() > 0 {
			f.dust = bitcoin.ReadAmount(r)
		}
	})
}

// nodesTake reports whether a template may pay this rate.
func (a *account) nodesTake(rate bitcoin.Amount) bool { return rate >= a.agreed.market.floor.rate }

// followFloor reviews the requests that the floor holds, if it has fallen since the account was last woken.
func (a *account) followFloor() {
	if a.agreed.market.floor.fellAt > a.woken {
		a.reviewAll(forFloor)
	}
}

// missesFloor reports whether a held request is dust, or its own bound on fees is too low for the floor, even if it had the pick
// of the coins.
func (a *account) missesFloor(c *candidate) bool {
	if a.isDust(c.held) {
		return true
	}
	return !a.nodesTake(relayRate) && a.keepsBound(c.held) && !a.affordable(c.bill, 0, a.agreed.market.floor.rate)
}

// BelowFloor says what waits because Bitcoin's nodes would not take its fee, or returns "" if nothing does.
func (a Account) BelowFloor() string {
	switch held := a.backlog.line(forFloor).Len(); {
	case a.paused():
		return ""
	case !a.nodesTake(a.rate) && (a.backlog.waiting+held > 0 || a.maySweepLater() || len(a.screening.returning) > 0):
		return a.explainLowRate()
	case a.backlog.line(forExcess).Len() > 0:
		return fmt.Sprintf("the funds no longer cover %d admitted requests, since the least fee that Bitcoin's nodes take had risen; "+
			"they are held until a deposit comes, fees fall, or they are cancelled", a.backlog.line(forExcess).Len())
	case held > 0 && a.wallet.DustScale > 1:
		return fmt.Sprintf("%s, and their dust limit is %d times the default; %d held requests are dust, or their bound on fees doesn't cover that rate; "+
			"they wait until the nodes' minrelaytxfee falls, or they are cancelled", a.describeFloor(), a.wallet.DustScale, held)
	case held > 0:
		return fmt.Sprintf("%s, which the bound on fees of %d held requests doesn't cover; they wait until that falls, or the operators raise max_fee_percent",
			a.describeFloor(), held)
	}
	return ""
}

func (a *account) describeFloor() string {
	return fmt.Sprintf("Bitcoin's nodes take no fee below %d satoshis a vbyte", a.agreed.market.floor.rate)
}

// explainLowRate says why the treasury's rate is below the floor.
func (a *account) explainLowRate() string {
	switch most := a.rules.Policy().MaxFeeRate; {
	case !a.nodesTake(most):
		return fmt.Sprintf("%s, and the policy's max_fee_rate is %d; nothing is signed until the one falls, or the operators raise the other", a.describeFloor(), most)
	case !a.affords(a.agreed.market.floor.rate):
		return a.describeFloor() + ", at which the funds don't cover the admitted requests; nothing is signed until that falls, a deposit comes, or some are cancelled"
	}
	return a.describeFloor() + ", at which the volume limit doesn't cover the admitted requests; nothing is signed until that falls, the limit has room, or some are cancelled"
}
