package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// rulesInForce returns each treasury's rules as this signer knows them, if it does.
func (p *process) rulesInForce() (all []*treasury.Rules) {
	for n := range p.w.treasuries() {
		all = append(all, p.rulesOf(n))
	}
	return all
}

// checkLeftOpen checks that the rules gave a reason for each item of a batch that got no outcome. before are
// those that were in force when the call began.
func (p *process) checkLeftOpen(b *request.Batch, items []*version, answers []request.Answer, before []*treasury.Rules) {
	for i, a := range answers {
		if a.Err != nil && strings.Contains(a.Err.Message, fundsShort) && p.replica.Treasury() != nil {
			p.w.clients.shortages = append(p.w.clients.shortages, shortage{items[i], p.replica.Treasury().Requests() + 1})
		}
		first, last := before[items[i].treasury], p.rulesOf(items[i].treasury)
		if last != nil && last.Version > cmp.Or(first, new(treasury.Rules)).Version+1 { // the batch may have met those in between
			continue
		}
		if a.Err != nil && a.Err.Code == request.CodeUnavailable && p.w.fillsDisks() {
			p.w.count("no room")
			continue
		}
		if a.Err != nil && !a.Err.Final() && (!warrants(first, b, a.Err) && !warrants(last, b, a.Err) || !p.w.hasCause(b.Items[i], a.Err)) {
			p.w.fail("%v leaves %s open for no good reason: %v", p.node, a.ID, a.Err)
		}
	}
}

// checkShortOfVolume checks that a request which was left open for volume, under rules that didn't change during its call, could
// have passed the limit: with all whose confirmation the books had yet to show two windows before the call, and their fees.
func (p *process) checkShortOfVolume(items []*version, answers []request.Answer, before []*treasury.Rules, began time.Duration) {
	w := p.w
	for i, a := range answers {
		v := items[i]
		first, last := before[v.treasury], p.rulesOf(v.treasury)
		if a.Err == nil || a.Err.Code != request.CodeShortOfVolume || first == nil || last == nil || first.Version != last.Version || last.Policy.VolumeLimit == 0 {
			continue
		}
		since := began - 2*last.Policy.VolumeWindow
		if w.mayTie() {
			since = 0
		}
		w.count("money: shortage of volume checked")
		if most := w.mostVolume(v.treasury, since); most <= last.Policy.VolumeLimit {
			w.fail("volume: %v calls %s short, but at most %d of %d was wanted", p.node, v.id, most, last.Policy.VolumeLimit)
		}
	}
}

// mostVolume bounds what a treasury's requests can take of its limit, but for those that were booked as confirmed before some time.
func (w *world) mostVolume(treasury uint32, since time.Duration) (most bitcoin.Amount) {
	fee := w.ledger.highestRate() * bitcoin.Amount(4*w.walletOf(0).InputVSize())
	for _, r := range w.clients.requests {
		if r.treasury == treasury && (r.bookedAt == 0 || r.bookedAt >= since) && (r.status != request.Refused || r.refusal == request.CodeCancelled) {
			most += slices.MaxFunc(r.versions, func(a, b *version) int { return cmp.Compare(a.amount, b.amount) }).amount + fee
		}
	}
	return most + w.check.childFees()
}

// Signs in the reasons for leaving a request open.
const (
	fundsTaken   = "its batch took the funds"
	fundsShort   = "can't pay this after the requests before it"
	volumeTaken  = "its batch took the volume"
	clocksTied   = "clocks disagree"
	volumeShort  = "the volume limit has no room for this"
	feesTooLarge = "larger than the whole volume limit"
)

// hasCause reports whether what a request is said to be short for can have happened.
func (w *world) hasCause(item request.Withdrawal, why *request.Error) bool {
	switch {
	case strings.Contains(why.Message, clocksTied):
		return w.mayTie() || slices.ContainsFunc(w.nodes, func(n *node) bool { return n.liar != nil })
	case strings.Contains(why.Message, fundsShort):
		return w.group.Charter.OnBitcoin()
	case strings.Contains(why.Message, volumeShort), strings.Contains(why.Message, feesTooLarge):
		return true // see [process.checkShortOfVolume]
	case strings.Contains(why.Message, fundsTaken), strings.Contains(why.Message, volumeTaken):
		return slices.ContainsFunc(w.clients.batches, func(b *request.Batch) bool {
			i := slices.IndexFunc(b.Items, func(it request.Withdrawal) bool { return it.ID == item.ID })
			return i >= 0 && slices.ContainsFunc(b.Items[i+1:], func(it request.Withdrawal) bool { return it.Treasury == item.Treasury })
		})
	}
	return why.Code != request.CodeShortOfVolume
}

func warrants(rules *treasury.Rules, b *request.Batch, why *request.Error) bool {
	if rules == nil {
		return why.Code == request.CodeUnknownTreasury
	}
	_, listed := rules.Policy.Requester(b.Key[:])
	switch why.Code {
	case request.CodeKeyNotListed:
		return !listed
	case request.CodePaused:
		return listed && rules.Paused
	case request.CodeClosed:
		return listed && rules.Closed
	case request.CodeFeeLimit:
		return listed
	case request.CodeShortOfFunds:
		return listed && (strings.Contains(why.Message, fundsTaken) || strings.Contains(why.Message, fundsShort))
	case request.CodeShortOfVolume:
		return listed && rules.Policy.VolumeWindow > 0
	case request.CodeUndecided:
		return listed && (!forVolume(why) || rules.Policy.VolumeLimit > 0)
	}
	return false
}

func forVolume(why *request.Error) bool { return strings.Contains(why.Message, "volume limit") }
