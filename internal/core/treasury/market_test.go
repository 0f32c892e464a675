package treasury_test

import (
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

const year = 365 * 24 * time.Hour

func aYearOn(_ int, p *treasury.Payload) bool {
	p.Clock += year.Milliseconds()
	return true
}

func wantTrueTime(t *testing.T, w *treasurytest.World) {
	t.Helper()
	if now := w.Time().UnixMilli(); now != int64(w.Epoch*treasurytest.EpochMillis) {
		t.Fatalf("at epoch %d the time is %d", w.Epoch, now)
	}
}

func TestTimeReturnsFromAFalseFuture(t *testing.T) {
	w := newWorld(limitTo(15_000, time.Second))
	w.SubmitAfter, w.ConfirmAfter = 3, 4
	w.Withdraw("a", 10_000)
	must(step(w, aYearOn))
	must(step(w, aYearOn))
	w.Step()
	wantTrueTime(t, w)
	if a := answer(w, "soon", 10_000); code(a) != request.CodeShortOfVolume {
		t.Errorf("within the window: %+v", a)
	}
	for range perSecond + 5 {
		w.Step()
	}
	if a := ask(w, "later", 10_000); a.Status != request.Received {
		t.Errorf("a window later: %+v", a)
	}
}

func TestTimeReturnsThoughTwoDiedInTheFutureAndTwoLie(t *testing.T) {
	w := newWorld()
	must(step(w, aYearOn))
	for range 70 {
		must(step(w, func(member int, p *treasury.Payload) bool { return member < 3 || member < 5 && aYearOn(member, p) }))
	}
	wantTrueTime(t, w)
}

func TestLiarsAndTheDeadCannotTurnTimeBack(t *testing.T) {
	w := newWorld()
	before := w.Time()
	for range 70 {
		must(step(w, func(member int, p *treasury.Payload) bool {
			if member >= 3 {
				p.Clock = -1
			}
			return member < 5
		}))
		if w.Time().Before(before) {
			t.Fatalf("the time went from %v to %v", before, w.Time())
		}
	}
}

func TestAPauseWorksWhateverTheTime(t *testing.T) {
	for name, c := range map[string]struct {
		clocks func(int, *treasury.Payload) bool
		dated  time.Duration
	}{
		"the group is ahead":  {aYearOn, time.Hour},
		"the group is behind": {func(int, *treasury.Payload) bool { return true }, year},
	} {
		w := newWorld()
		for member := range 3 {
			w.Approve(&charter.Approval{Member: member, Change: charter.Change{Action: charter.Pause}, Expires: time.UnixMilli(0).Add(c.dated)})
			must(step(w, c.clocks))
			if restart(w); w.Rules().Paused != (member == 2) {
				t.Errorf("%s: after %d votes: %+v", name, member+1, w.Rules())
			}
		}
	}
}

func TestApprovalsFromAFalseFutureCrowdOutNoOther(t *testing.T) {
	w := newWorld()
	var made []*charter.Approval
	for i := range 6 {
		a := &charter.Approval{Change: proposal(w, i), Expires: time.UnixMilli(0).Add(year + time.Hour)}
		w.Approve(a)
		made = append(made, a)
	}
	must(step(w, aYearOn))
	approve(w, proposal(w, 9), 1000, 0)
	for _, replayed := range made {
		w.Approve(replayed)
	}
	w.Step()
	approve(w, proposal(w, 9), 1000, 1, 2, 3, 4)
	if r := w.Rules(); r.Policy.MaxAmount != 1009 || len(r.Pending) != 0 {
		t.Errorf("%+v", r)
	}
}

// After a spike, two members lie, and two more stop reporting.
func TestFeeReportsExpire(t *testing.T) {
	for name, c := range map[string]struct {
		epochs int
		apart  time.Duration
		dead   bool
	}{
		"dead, in a busy group":  {70, 0, true},
		"dead, in a quiet group": {1, time.Hour, true},
		"without their ledger":   {1, 0, false},
	} {
		w := newWorld()
		w.FeeRate = 400
		w.Step()
		for range c.epochs {
			must(step(w, func(member int, p *treasury.Payload) bool {
				p.Clock += c.apart.Milliseconds()
				p.FeeRate = []bitcoin.Amount{2, 2, 2, 500, 500, 0, 0}[member]
				return member < 5 || !c.dead
			}))
		}
		if rate := w.Summary().FeeRate; rate != 2 {
			t.Errorf("%s: templates pay %d", name, rate)
		}
	}
}

func TestFeeRateStandsWhileFewReachTheLedger(t *testing.T) {
	w := newWorld()
	w.FeeRate = 40
	w.Step()
	for _, rates := range [][7]bitcoin.Amount{{}, {1, 1}, {1, 1, 40}, {500, 500, 40, 40}} {
		must(step(w, func(member int, p *treasury.Payload) bool { p.FeeRate = rates[member]; return true }))
		if rate := w.Summary().FeeRate; rate != 40 {
			t.Errorf("%v give %d", rates, rate)
		}
	}
}
