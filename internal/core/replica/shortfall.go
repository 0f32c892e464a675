package replica

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

const refusalRun = treasury.ShortRun

const emptyReason = "the treasury can't pay the smallest amount at this fee rate, so new requests may be refused for good until it gets a deposit"

// turnedAwayReasons has a cause and its cure for each answer that records nothing.
var turnedAwayReasons = map[request.Code]string{
	request.CodeShortOfFunds:  "for a lack of funds, and so are others as large until it gets a deposit",
	request.CodeShortOfVolume: "by a volume limit, and so are others as large until that has room",
	request.CodeFeeLimit:      "for their fees, and so are others like them until fees fall, it gets larger coins, or max_fee_percent is raised",
}

// shortfall tells from the state alone whether a treasury is out of funds, volume or room in its lines, so all signers agree, also
// after a restart.
type shortfall struct {
	requests, refused uint64         // at the last look
	least             bitcoin.Amount // of the latest refusalRun requests, if all were refused for funds or volume; otherwise 0
	reason            string         // empty while the funds will do
	barred            bitcoin.Amount // the like amount that the volume limit didn't allow, or 0
	turnedAway        request.Code   // the answer that the latest refusalRun requests without a record would all still get
	fullLine          string         // see [treasury.Account.FullLine]
}

// judge looks at the treasury after an epoch. It reads records only after a refusal.
func (f *shortfall) judge(now time.Time, a treasury.Account, s *treasury.Summary, dust bitcoin.Amount) (err error) {
	if requests := s.Totals.Received + s.Totals.Committed + s.Totals.Submitted + s.Totals.Confirmed + s.Totals.Refused; requests != f.requests {
		if f.least = 0; s.Totals.Refused != f.refused {
			if f.least, err = a.LeastRefused(refusalRun); isAbsent(err) { // a warning is worth neither a wait for the archive nor a stop
				err = nil
			}
		}
		f.requests, f.refused = requests, s.Totals.Refused
	}
	short, damage := a.LeastShort()
	turned, unread := a.TurnedAway(now)
	if isAbsent(unread) {
		unread = nil
	}
	// A new group is started first and funded then, and lacks nothing until it is asked.
	f.barred, f.turnedAway, f.fullLine = 0, turned.Still, a.FullLine()
	held := a.HeldForFunds()
	switch smallest, asked := max(dust, a.Policy().MinAmount), s.Waiting == 0 && (f.requests > 0 || turned.Any); {
	case asked && s.Spendable < smallest:
		f.reason = emptyReason
	case f.least > s.Spendable:
		f.reason = fmt.Sprintf("the treasury can pay none of the last %d requests, so others as large are refused for good until it gets a deposit", refusalRun)
	case held >= refusalRun:
		f.reason = fmt.Sprintf("%d requests are held for a lack of funds, and stay unpaid until the treasury gets a deposit", held)
	case asked && s.Admissible < smallest:
		f.reason, f.barred = "", smallest
	case f.least > s.Admissible:
		f.reason, f.barred = "", f.least
	case short > s.Admissible:
		f.reason, f.barred = "", short
	default:
		f.reason = ""
	}
	return errors.Join(err, damage, unread)
}

// stalls returns none while new requests can be paid.
func (f *shortfall) stalls() (stalls []Stall) {
	if why := f.explain(); why != "" {
		stalls = append(stalls, Stall{NoFunds, why})
	}
	if f.fullLine != "" {
		stalls = append(stalls, Stall{LineFull, f.fullLine})
	}
	return stalls
}

// explain returns "" while the funds and the volume will do.
func (f *shortfall) explain() string {
	switch {
	case f.barred > 0:
		return fmt.Sprintf("the volume limit has no room for %d satoshis, so new requests as large are turned away until it has", f.barred)
	case f.reason == "" && f.turnedAway != "":
		return fmt.Sprintf("the treasury's last %d requests were turned away %s", refusalRun, turnedAwayReasons[f.turnedAway])
	}
	return f.reason
}

// at returns the shortfall without a lack of volume that has ended. The window moves on while the group is idle, so that
// goes by the signer's own clock.
func (f shortfall) at(now time.Time, a treasury.Account) shortfall {
	if f.barred > 0 && !a.LacksVolume(f.barred, now) {
		f.barred = 0
	}
	if f.turnedAway == request.CodeShortOfVolume {
		turned, _ := a.TurnedAway(now) // judge has dealt with any error
		f.turnedAway = turned.Still
	}
	return f
}

// stallsOfFirst returns treasury 0's. While the plan is lent the group is not idle, so the last epoch's verdict stands.
func (f *shortfall) stallsOfFirst(now time.Time, runner *plan.Runner) []Stall {
	present := *f
	if f.barred > 0 || f.turnedAway == request.CodeShortOfVolume {
		_ = runner.ReadNow(func(v *plan.View) error {
			present = f.at(now, v.First())
			return nil
		})
	}
	return present.stalls()
}

// shortfallOf judges a treasury that no earlier look has seen.
func shortfallOf(now time.Time, a treasury.Account, s *treasury.Summary, dust bitcoin.Amount) *shortfall {
	var f shortfall
	_ = f.judge(now, a, s, dust) // whoever needs those records meets the error too, and deals with it
	return new(f.at(now, a))
}
