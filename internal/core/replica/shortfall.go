package replica

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

const refusalRun = treasury.ShortRun

const emptyReason = "the treasury can't pay the smallest amount at this fee rate, so new requests may be refused for good until it gets a deposit"

// shortfall tells from the state alone whether a treasury is out of funds or volume, so all signers agree, also
// after a restart.
type shortfall struct {
	requests, refused uint64         // at the last look
	least             bitcoin.Amount // of the latest refusalRun requests, if all were refused for funds or volume; otherwise 0
	reason            string         // empty while the funds will do
	barred            bitcoin.Amount // the like amount that the volume limit didn't allow, or 0
}

// judge looks at the treasury after an epoch. It reads records only after a refusal.
func (f *shortfall) judge(a treasury.Account, s *treasury.Summary, dust bitcoin.Amount) (err error) {
	if requests := s.Totals.Received + s.Totals.Committed + s.Totals.Submitted + s.Totals.Confirmed + s.Totals.Refused; requests != f.requests {
		if f.least = 0; s.Totals.Refused != f.refused {
			if f.least, err = a.LeastRefused(refusalRun); isAbsent(err) { // a warning is worth neither a wait for the archive nor a stop
				err = nil
			}
		}
		f.requests, f.refused = requests, s.Totals.Refused
	}
	short, damage := a.LeastShort()
	// A new group is started first and funded then, and lacks nothing until it is asked.
	f.barred = 0
	switch smallest, asked := max(dust, a.Policy().MinAmount), s.Waiting == 0 && f.requests > 0; {
	case asked && s.Spendable < smallest:
		f.reason = emptyReason
	case f.least > s.Spendable:
		f.reason = fmt.Sprintf("the treasury can pay none of the last %d requests, so others as large are refused for good until it gets a deposit", refusalRun)
	case asked && s.Admissible < smallest:
		f.reason, f.barred = "", smallest
	case f.least > s.Admissible:
		f.reason, f.barred = "", f.least
	case short > s.Admissible:
		f.reason, f.barred = "", short
	default:
		f.reason = ""
	}
	return errors.Join(err, damage)
}

// explain returns "" while new requests can be paid. The volume window moves on while the group is idle, so
// that goes by the signer's own clock.
func (f *shortfall) explain(lacksVolume func() bool) string {
	if f.barred > 0 && lacksVolume() {
		return fmt.Sprintf("the volume limit has no room for %d satoshis, so new requests as large are turned away until it has", f.barred)
	}
	return f.reason
}

// explainFirst explains treasury 0's. While the plan is lent the group is not idle, so the last epoch's verdict stands.
func (f *shortfall) explainFirst(now time.Time, runner *plan.Runner) string {
	return f.explain(func() bool {
		lacks := true
		_ = runner.ReadNow(func(v *plan.View) error {
			lacks = v.First().LacksVolume(f.barred, now)
			return nil
		})
		return lacks
	})
}

// shortfallOf judges and explains at once.
func shortfallOf(now time.Time, a treasury.Account, s *treasury.Summary, dust bitcoin.Amount) string {
	var f shortfall
	_ = f.judge(a, s, dust) // whoever needs those records meets the error too, and deals with it
	return f.explain(func() bool { return a.LacksVolume(f.barred, now) })
}
