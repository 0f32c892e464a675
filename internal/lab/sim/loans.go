package sim

import (
	"time"
)

// In the million seeds from firstLoans on, signers lend their plans out, as they do on several cores. Epochs then end
// late, and so do the reads and flushes that wait for them. So it is in each range. The other seeds are on record, and
// must draw what they did.
const firstLoans = 79_000_000

// So it is in every other million too, from its seed lendingFrom on. That adds loans to the ends of eras, for one.
const lendingFrom = 900_000

// lendFrom returns a run's [group.Limits.LendFrom]. Some lend every epoch, some only those with requests, and a few none.
func (p *process) lendFrom() int {
	if !p.w.inMillion(firstLoans) && p.w.Seed%1e6 < lendingFrom {
		return 0
	}
	return [...]int{1, 1, 1, 1, 1, 600, 600, 0}[p.life%8]
}

// lend has most loans take less than a round, and some take several.
func (p *process) lend(now time.Time) {
	w, loan := p.w, p.replica.Lend(now)
	if loan == nil {
		return
	}
	delay, round := w.upTo(w.net.hop), p.replica.Report(now).Round
	if w.oneIn(16) {
		delay = w.upTo(4*w.net.hop + 40*time.Millisecond)
	}
	p.after(delay, func(now time.Time) {
		if !p.replica.Lent() {
			w.count("plan: state dropped during a loan")
		} else if p.replica.Report(now).Round > round {
			w.count("plan: round made during a loan")
		}
		loan.Run()
		p.replica.Returned(now, loan)
		if p.replica.Err() != nil {
			p.advance(now)
		}
	})
}
