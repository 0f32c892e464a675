package main

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
)

// These follow "The bound on fees" in docs/treasury.md.
const (
	usualFeeRate = 2
	usualShare   = 10     // of an amount, one part in so many may go to fees
	leastShare   = 10_000 // under the least max_fee_percent
	fourInputs   = 870    // vbytes
	dustChange   = 330

	// At spikeRate, a refilled request that needs about spikeCoins costs nearly twice its least allowance.
	spikeRate, spikeCoins = 5000, 200
)

func allowance(amount, share, rate int64) int64 {
	return max(amount/share, fourInputs*rate+dustChange)
}

// feeSpike sends a request that needs many coins while fees are too high for it. The same id is then admitted at
// the usual rate, and waits until fees are as high again.
func (f *faults) feeSpike() {
	o, items := f.operators(), []item{{f.book.reserve(), refilled}}
	set := func(p policy) { o.enact(o.quorum(), "rules", "propose", o.write(p)) }
	dear := policy{MaxFeePercent: 100.0 / leastShare, MinFeeRate: spikeRate, MaxFeeRate: spikeRate}
	f.must(f.ledger.mint(f.ctx, f.tag.id(items[0].N), spikeCoins, refillAmount/(spikeCoins-4)))
	from := f.idleBalance().Position

	set(dear)
	e, body := entry{Kind: kindTooDear, Items: items}, f.tag.body(items)
	f.await("a request past its bound is not decided", func() bool {
		_, ans, _ := f.api.call(f.ctx, f.anySigner(), "withdrawals", body, f.api.sign(f.api.requester, "withdrawals", body))
		if len(ans.Results) == 0 || ans.Results[0].code() == "undecided" {
			return false
		}
		e.Error = ans.Results[0].Error
		return true
	})
	from = f.witness(e, from)

	set(policy{MaxFeePercent: dear.MaxFeePercent, ShareUpTo: 500, ShareWait: "1h"})
	f.send(items, f.api.requester, received)
	set(dear)
	f.send(items, f.api.requester, confirmed)
	set(policy{MaxFeePercent: 100 / usualShare})
	f.witness(entry{Kind: kindSpiked, Items: items}, from)
}

func (j *judge) addSpike(e *entry) {
	it := e.Items[0]
	payments, want := 1, confirmed
	if e.Kind == kindTooDear {
		if payments, want = 0, unknown; e.Error == nil || e.Error.Code != "fee_limit" || e.Error.Final {
			j.violate(overFees, "a request past its bound got %+v", e.Error)
		}
	}
	txs, paid := j.readPayments(e)
	if !all(e.Results, want) || paid[it] != payments {
		j.violate(overFees, "a request that was %s is paid %d times, and is %+v", e.Kind, paid[it], e.Results)
	}
	var fees int64
	for i, tx := range txs {
		leaves := slices.ContainsFunc(tx.TxOut, func(out *wire.TxOut) bool { return !j.isHome(out) })
		if leaves || len(tx.TxOut) == 1 { // a fan-out counts for no request
			fees += e.Txs[i].Fee
		}
	}
	j.rules.spikeFees, j.rules.spikeBound = fees, allowance(it.amount(), leastShare, usualFeeRate)
	if fees > j.rules.spikeBound {
		j.violate(overFees, "%s cost %d satoshis, with an allowance of %d", j.Tag.id(it.N), fees, j.rules.spikeBound)
	}
}

// checkFees checks each payment of the load against its requests' allowances. The ledger doesn't show whose a
// consolidation is, so only feeSpike counts those. A request from before an upgrade has no bound.
func (j *judge) checkFees() {
	excess, unbounded := map[string]int64{}, map[string]bool{}
	for n, r := range j.requests {
		if r.payments == 0 {
			continue
		}
		rate, admitted := int64(usualFeeRate), window{r.sent.at, never}
		if known := r.first(received, confirmed); known.seen() {
			admitted.to = known.at
		}
		if j.rules.maybe[limited].touch(admitted) {
			rate = dearFeeRate
		}
		excess[r.paidTxID] += r.fee - allowance(item{n, r.paidForm}.amount(), usualShare, rate)
		if r.sent.at < j.currentFrom {
			unbounded[r.paidTxID] = true
		}
	}
	for txid, over := range excess {
		if over > 0 && !unbounded[txid] {
			j.violate(overFees, "%s pays %d satoshis more than its requests allow", txid, over)
		}
	}
}
