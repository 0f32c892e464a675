package treasury_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// approve runs an epoch with the members' approvals, which last for so many epochs, and those that a change then needs. It restarts after each.
func approve(w *treasurytest.World, change charter.Change, epochs uint64, members ...int) []*charter.Approval {
	if change.Action == charter.SetPolicy {
		change.Releases = must(w.Preview(w.Inform(change))).Sum
	}
	return approveAsItIs(w, change, epochs, members...)
}

// approveAsItIs doesn't have a policy state what it releases.
func approveAsItIs(w *treasurytest.World, change charter.Change, epochs uint64, members ...int) (made []*charter.Approval) {
	expires := time.UnixMilli(int64(w.Epoch+1+epochs) * treasurytest.EpochMillis)
	for _, m := range members {
		a := must(w.Group.Committee.Approve(w.Group.Keys[m].Identity, w.Inform(change), expires))
		w.Approve(a)
		made = append(made, a)
	}
	w.Step()
	for restart(w); w.ChangeIsDue(); restart(w) {
		w.Step()
	}
	return made
}

func TestPauseAndResume(t *testing.T) {
	w := newWorld()
	pause := charter.Change{Action: charter.Pause}
	pauses := approve(w, pause, 1e6, 0, 1, 1)
	if r := w.Rules(); r.Paused || len(r.Pending) != 1 || !slices.Equal(r.Pending[0].Members, []int{0, 1}) {
		t.Fatalf("after two approvals: %+v", r)
	}
	for i := range 10 { // they take every coin, so the next, which needs all their change, has to wait
		w.Withdraw(fmt.Sprint(i), 9e7)
	}
	answer(w, "a", 95e6)
	pauses = append(pauses, approve(w, pause, 1e6, 2)...)
	if a := answer(w, "a", 95e6); a.Status != request.Received || !strings.Contains(a.Waiting, "paused") {
		t.Fatalf("while paused: %+v", a)
	}
	resume := charter.Change{Action: charter.Resume, Version: 1}
	approve(w, resume, 1e6, 0, 1, 2, 3)
	w.Settle(1000) // the coins come back, so only the pause holds it
	if s := w.Summary(); s.Waiting != 1 || s.InFlight != 0 || w.Busy() {
		t.Fatalf("busy %v while paused: %+v", w.Busy(), w.Summary())
	}
	approve(w, resume, 1e6, 6)
	for _, replayed := range pauses {
		w.Approve(replayed)
	}
	w.Settle(1000)
	if wantStatus(t, w, "a", request.Confirmed); w.Rules().Paused || w.Rules().Version != 2 || w.Rules().Pending != nil {
		t.Fatalf("after a replay: %+v", w.Rules())
	}
}

func TestApprovalsExpireByTheGroupsTime(t *testing.T) {
	w := newWorld()
	pause := charter.Change{Action: charter.Pause}
	approve(w, pause, 3, 0, 1)
	if say(w, treasury.Payload{Clock: 1e15}, 0, 1, 2, 3); len(w.Rules().Pending) != 1 {
		t.Fatal("four clocks moved the time")
	}
	w.Step()
	if approve(w, pause, 100, 2); w.Rules().Paused {
		t.Fatal("expired approvals counted")
	}
	if approve(w, pause, 100, 0, 1); !w.Rules().Paused {
		t.Fatal("renewed approvals didn't count")
	}
}

func TestOldApprovalsDoNotPushOutNewOnes(t *testing.T) {
	w := newWorld()
	var made []*charter.Approval
	for i := range 2 * rules.MaxPending {
		policy := w.Group.Charter.Policy
		policy.MaxAmount = bitcoin.Amount(1000 + i)
		made = append(made, approve(w, charter.Change{Action: charter.SetPolicy, Policy: &policy}, 1000, 0)...)
	}
	for _, a := range made[:rules.MaxPending] {
		w.Approve(a)
	}
	w.Step()
	if pending := w.Rules().Pending; len(pending) != rules.MaxPending || pending[rules.MaxPending-1].Change.Policy.MaxAmount != 1000+rules.MaxPending {
		t.Fatalf("%+v", pending)
	}
}

func TestPolicyChange(t *testing.T) {
	w := newWorld()
	answer(w, "old", 50_000)
	denied := append([]byte{0, 20}, slices.Repeat([]byte{7}, 20)...)
	newKey := chartertest.Key("rotated")
	policy := w.Group.Charter.Policy
	policy.Requesters = []charter.Requester{{Name: requester, Key: newKey.Public().(ed25519.PublicKey)}}
	policy.MaxAmount, policy.MinFeeRate = 10_000, 5
	policy.Deny = []string{bitcoin.FormatAddress(bitcoin.Regtest, denied)}
	change := charter.Change{Action: charter.SetPolicy, Policy: &policy}
	approve(w, change, 1000, 0, 1, 2, 3)
	if a := answer(w, "before", 50_000); a.Status != request.Received {
		t.Fatalf("after four approvals: %+v", a)
	}
	approve(w, change, 1000, 4)

	if a := answer(w, "stranger", 5000); a.Err == nil || a.Err.Code != request.CodeKeyNotListed {
		t.Errorf("with the old key: %+v", a)
	}
	w.Group.Requester = newKey
	w.Withdraw("old", 50_000)
	w.Withdraw("stranger", 10_000)
	w.Withdraw("large", 10_001)
	w.Send(request.Withdrawal{ID: "denied", Script: denied, Amount: 5000})
	a := w.Step().Answers[0]
	if !a[0].Retry || a[1].Retry || a[1].Status != request.Received || a[2].Refusal != request.CodeAmountLimit ||
		a[3].Refusal != request.CodeAddressDenied || w.Summary().FeeRate != 5 {
		t.Errorf("at a rate of %d: %+v", w.Summary().FeeRate, a)
	}
}

func TestAllowList(t *testing.T) {
	w := newWorld(func(c *charter.Charter) {
		c.Policy.Allow = []string{bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee)}
	})
	w.Withdraw("listed", 5000)
	w.Send(request.Withdrawal{ID: "other", Script: w.Group.Charter.Wallet().Script(), Amount: 5000})
	if a := w.Step().Answers[0]; a[0].Status != request.Received || a[1].Refusal != request.CodeAddressDenied {
		t.Errorf("%+v", a)
	}
}

func setPolicy(w *treasurytest.World, edit func(*charter.Policy)) {
	policy := *w.Rules().Policy
	edit(&policy)
	approve(w, charter.Change{Action: charter.SetPolicy, Version: w.Rules().Version, Policy: &policy}, 1000, 0, 1, 2, 3, 4)
}

// listKey makes the key with that label the only requester, and signs with it from now on.
func listKey(w *treasurytest.World, name, label string) {
	w.Group.Requester = chartertest.Key(label)
	setPolicy(w, func(p *charter.Policy) {
		p.Requesters = []charter.Requester{{Name: name, Key: w.Group.Requester.Public().(ed25519.PublicKey)}}
	})
}

func TestSmallestWithdrawal(t *testing.T) {
	w := newWorld()
	setPolicy(w, func(p *charter.Policy) { p.MinAmount = 5000 })
	if small, least := ask(w, "a", 4999), ask(w, "b", 5000); small.Refusal != request.CodeAmountTooSmall || code(least) != "" {
		t.Errorf("%+v and %+v", small, least)
	}
}

func TestAKeyKeepsItsFirstName(t *testing.T) {
	w := newWorld()
	answer(w, "invoice", 5_000_000)
	listKey(w, "exchange-eu", requester)
	if a := ask(w, "invoice", 5_000_000); !a.Retry || w.Rules().Version != 0 || w.Rules().Pending != nil {
		t.Fatalf("after a renaming: %+v under %+v", a, w.Rules())
	}
	// It holds for a key that came later, and after the key has left the policy.
	listKey(w, "shop", "second")
	answer(w, "order", 7000)
	listKey(w, "shop", "third")
	listKey(w, "store", "second")
	if a := ask(w, "order", 7000); code(a) != request.CodeKeyNotListed || a.Err.Final() {
		t.Fatalf("%+v", a)
	}
	listKey(w, "shop", "second")
	if a := ask(w, "order", 7000); !a.Retry || w.Requests() != 2 {
		t.Errorf("back under its name: %+v", a)
	}
}

func TestAPauseStopsAStolenKey(t *testing.T) {
	w := newWorld()
	answer(w, "known", 5000)
	approve(w, charter.Change{Action: charter.Pause}, 1000, 0, 1, 2)
	if a := ask(w, "loot", w.Summary().Spendable); code(a) != request.CodePaused || a.Err.Final() || w.Requests() != 1 {
		t.Errorf("a new id: %+v", a)
	}
	if same, other := ask(w, "known", 5000), ask(w, "known", 6000); !same.Retry || !other.Conflict {
		t.Errorf("a known id: %+v and %+v", same, other)
	}
	listKey(w, requester, "new")
	approve(w, charter.Change{Action: charter.Resume, Version: 2}, 1000, 0, 1, 2, 3, 4)
	w.Settle(1000)
	if paid := w.Summary().Totals.Paid; paid != 5000 || w.Rules().Paused {
		t.Errorf("%d was paid", paid)
	}
}

func proposal(w *treasurytest.World, n int) charter.Change {
	policy := w.Group.Charter.Policy
	policy.MaxAmount = bitcoin.Amount(1000 + n)
	return charter.Change{Action: charter.SetPolicy, Policy: &policy}
}

func TestProposalsLeaveRoomForAPause(t *testing.T) {
	w := newWorld()
	var made []*charter.Approval
	for i := range 2 * rules.MaxPending {
		made = append(made, approve(w, proposal(w, i), 1e6, 0, 1, 2)...)
	}
	for member := range 3 {
		approve(w, charter.Change{Action: charter.Pause}, 100, member)
		for _, replayed := range made {
			w.Approve(replayed)
		}
		w.Step()
	}
	if !w.Rules().Paused {
		t.Errorf("%+v", w.Rules().Pending)
	}
}

func TestReplayedApprovalsAreNotWanted(t *testing.T) {
	w := newWorld()
	pause := charter.Change{Action: charter.Pause}
	made := slices.Concat(approve(w, pause, 2, 0), approve(w, pause, 2, 1), approve(w, proposal(w, 0), 0, 1))
	for i := range 2 * rules.MaxPending {
		made = slices.Concat(made, approve(w, proposal(w, i), 1e6, 0), approve(w, pause, 1, 2))
	}
	w.Step()
	for i, a := range made {
		if w.Approve(a); w.Wants(a) {
			t.Errorf("approval %d is wanted again", i)
		}
	}
	if w.Step(); w.Rules().Paused {
		t.Fatal("replays of expired votes paused payouts")
	}
	later := w.Time().Add(time.Hour)
	for change, want := range map[charter.Change]bool{
		pause: true, proposal(w, 99): true, {Action: charter.Resume}: false, {Action: charter.Resume, Version: 1}: true,
	} {
		if w.Wants(&charter.Approval{Member: 3, Change: change, Expires: later}) != want {
			t.Errorf("%+v: want %v", change, want)
		}
	}
	if old := approve(w, pause, 1e6, 4, 5, 6); w.Wants(old[0]) {
		t.Error("an earlier version is wanted")
	}
}

// Three operators approved a resume, and the group was then idle until long after that had expired. Members 5
// and 6 are liars. They add their approvals in an epoch whose other blocks were made before the idle spell.
func TestLiarsCannotCompleteAChangeThatExpiredInAnIdleSpell(t *testing.T) {
	for idle, resumes := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		w := newWorld()
		decide(w, charter.Pause)
		resume := charter.Change{Action: charter.Resume, Version: 1}
		approve(w, resume, 60*perSecond, 0, 1, 2)
		for turn := range 10 {
			for _, liar := range []int{5, 6} {
				w.Approve(&charter.Approval{Member: liar, Change: resume, Expires: time.UnixMilli(1e12)})
			}
			must(step(w, func(member int, p *treasury.Payload) bool {
				if turn > 0 && member < 5 {
					p.Clock += idle.Milliseconds()
				}
				return member != 3 && member != 4 // the liars hold the group's time back too
			}))
			restart(w)
		}
		if w.Rules().Paused == resumes || w.Busy() {
			t.Errorf("after %v: %+v, and busy: %v", idle, w.Rules(), w.Busy())
		}
	}
}
