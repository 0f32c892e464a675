package treasury_test

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// groupUnder returns a group of n treasuries with the charter's policy and no coins, whose signers know no later plan.
func groupUnder(plan, n int, edits ...func(*charter.Charter)) *treasurytest.World {
	w := treasurytest.Speaking(plan).New(memstore.New().State, treasurytest.Coins(0, 0), append(edits, func(c *charter.Charter) { c.PlanVersion = plan })...)
	w.ConfirmAfter = 10
	w.Create(n-1, &w.Group.Charter.Policy)
	return w
}

// fromEitherPlan runs a test for a group that begins under plan 5, and for one that begins under plan 6.
func fromEitherPlan(t *testing.T, test func(t *testing.T, plan int)) {
	t.Run("upgraded", func(t *testing.T) { test(t, 5) })
	t.Run("new", func(t *testing.T) { test(t, 6) })
}

func switchPlan(w *treasurytest.World) {
	for w.Speaks = treasury.Version; w.Version() < treasury.Version; restart(w) {
		w.Step()
	}
}

func carryOut(w *treasurytest.World, change charter.Change) {
	w.Carry(change)
	for range 3 {
		w.Step()
		restart(w)
	}
}

func rulesIn(w *treasurytest.World, n uint32) treasury.Rules {
	if n == charter.Group {
		return w.GroupRules()
	}
	return must(w.Account(n)).Rules()
}

func TestAPauseVoidsEveryApprovalInItsReach(t *testing.T) {
	for name, c := range map[string]struct {
		treasuries    int
		paused, voted uint32
		again         bool
	}{
		"the group's":                  {3, charter.Group, 2, false},
		"the group's, in treasury 0":   {3, charter.Group, 0, false},
		"the group's, again":           {3, charter.Group, 2, true},
		"a treasury's, again":          {3, 2, 2, true},
		"the only treasury's":          {1, 0, charter.Group, false},
		"the only treasury's, again":   {1, 0, charter.Group, true},
		"the group's, with one inside": {1, charter.Group, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			fromEitherPlan(t, func(t *testing.T, plan int) {
				w, pause := groupUnder(plan, c.treasuries), charter.Change{Action: charter.Pause, Treasury: c.paused}
				if c.again {
					carryOut(w, pause)
				}
				change := charter.Change{Action: charter.Retire, Treasury: c.voted, Successor: elsewhere[0]}
				if c.voted == charter.Group {
					change = w.Creation(1, w.Policy())
				}
				done := func() bool { return rulesIn(w, c.voted).Closed || int(w.Treasuries()) > c.treasuries }
				change.Version = rulesIn(w, c.voted).Version
				voided := approve(w, change, 1e6, 0, 1, 2, 3)
				undelivered := &charter.Approval{Member: 4, Change: change, Expires: voided[0].Expires}
				switchPlan(w)
				carryOut(w, pause)

				for _, a := range append(voided, undelivered) {
					w.Approve(a)
				}
				change.Version = rulesIn(w, c.voted).Version
				approve(w, change, 1e6, 6)
				if pending := rulesIn(w, c.voted).Pending; done() || len(pending) != 1 || !slices.Equal(pending[0].Members, []int{6}) {
					t.Fatalf("approvals from before the pause count: %+v", rulesIn(w, c.voted))
				}
				if approve(w, change, 1e6, 0, 1, 2, 3); !done() {
					t.Fatal("fresh approvals don't count")
				}
			})
		})
	}
}

func TestTheGroupsPauseStopsAChangeThatIsDue(t *testing.T) {
	w := groupUnder(6, 2)
	w.Carry(charter.Change{Action: charter.Retire, Treasury: 1, Successor: elsewhere[0]})
	if carryOut(w, charter.Change{Action: charter.Pause, Treasury: charter.Group}); rulesIn(w, 1).Closed || w.ChangeIsDue() {
		t.Fatalf("the rules are %+v", rulesIn(w, 1))
	}
}

func TestAHistoryHasThePausesThatRaisedItsVersion(t *testing.T) {
	const all = charter.Group
	w := groupUnder(5, 1)
	pause := func(whose ...uint32) {
		for _, n := range whose {
			carryOut(w, charter.Change{Action: charter.Pause, Treasury: n})
		}
	}
	pause(all, 0)
	switchPlan(w)
	pause(0, all)
	carryOut(w, w.Creation(1, w.Policy()))
	pause(all, 1, all, all, 0)
	without := *w.Policy()
	without.Requesters = keysOf("another")
	carryOut(w, charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &without})
	pause(all)
	for n, want := range map[uint32][]uint32{0: {0, 0, all, all, all, all, 0, all}, 1: {all, 1, all, all, 1, all}, all: {all, 0, all, all, all, all, all, all}} {
		if n != all {
			restart(w)
			_, version, _ := w.PolicyOf(n)
			if removed := must(w.RemovedKeys(n, version)); int(version) != len(want) || len(removed) != int(n) {
				t.Errorf("treasury %d has the version %d, and has lost %d keys", n, version, len(removed))
			}
		}
		for from := range len(want) + 1 {
			list, more, err := w.History(n, uint64(from), 100)
			var got []uint32
			for i, m := range list {
				if got = append(got, m.Change.Treasury); int(m.Version) != from+i+1 {
					t.Errorf("change %d of %d has the version %d", from+i, n, m.Version)
				}
			}
			if err != nil || more || !slices.Equal(got, want[from:]) {
				t.Errorf("the history of %d from %d has changes of %v, want %v: %v", n, from, got, want[from:], err)
			}
		}
	}
}

func TestATreasuryThatIsCreatedInTheOnlyOnesPauseIsPaused(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 1)
		carryOut(w, charter.Change{Action: charter.Pause})
		switchPlan(w)
		carryOut(w, w.Creation(2, w.Policy()))
		w.DepositTo(2, 1e6)
		if got := askEach(w, "a", 0, 2); !slices.Equal(got, []request.Code{request.CodePaused, request.CodePaused}) {
			t.Fatalf("the answers are %q", got)
		}
		carryOut(w, charter.Change{Action: charter.Resume, Treasury: charter.Group})
		if got := askEach(w, "a", 0, 2); !slices.Equal(got, []request.Code{request.CodePaused, ""}) {
			t.Fatalf("after the group's resume, the answers are %q", got)
		}
	})
}

func TestAnEarlierProgramsVoteRemovesNoSettingUnseen(t *testing.T) {
	for name, edit := range map[string]func(*charter.Charter){
		"review":          reviewing(time.Hour),
		"own limit":       func(c *charter.Charter) { c.Policy.Requesters[0].Limits.MaxAmount = 5000 },
		"bound on fees":   func(c *charter.Charter) { c.Policy.MaxFee = 100 },
		"smallest amount": func(c *charter.Charter) { c.Policy.MinAmount = 5000 },
	} {
		t.Run(name, func(t *testing.T) {
			fromEitherPlan(t, func(t *testing.T, plan int) {
				w := groupUnder(plan, 1, edit)
				change := charter.Change{Action: charter.SetPolicy, Policy: &charter.Policy{Requesters: keysOf(requester), MinFeeRate: 1, MaxFeeRate: 400}}
				vote := func(members ...int) (carried bool) {
					for _, m := range members {
						a := charter.Approval{Member: m, Change: change, Expires: w.Time().Add(time.Hour)}
						w.Approve(charter.ReadApproval(codec.NewReader(a.Append(nil))))
					}
					w.Settle(5)
					return w.Policy().MaxFeeRate == 400
				}
				vote(0, 1, 2, 3)
				if switchPlan(w); vote(4, 5, 6) || w.Objection(change) == nil {
					t.Fatal("the vote is not refused")
				}
				if change.Informed = true; !vote(0, 1, 2, 3, 4) {
					t.Fatal("informed voters can't remove the setting")
				}
			})
		})
	}
}

func TestNoVoteSweepsToAnAddressWithNoMeaning(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 1, func(c *charter.Charter) {
			c.Chain = charter.Chain{StartHash: [32]byte{1}, Confirmations: 6, ClusterCount: 25, ClusterVSize: testClusterVSize}
		})
		carryOut(w, charter.Change{Action: charter.Close})
		switchPlan(w)
		for _, script := range [][]byte{append([]byte{0x52, 32}, make([]byte, 32)...), append([]byte{0x51, 20}, make([]byte, 20)...)} {
			for _, action := range []charter.Action{charter.Sweep, charter.Retire} {
				change := charter.Change{Action: action, Successor: bitcoin.FormatAddress(bitcoin.Regtest, script)}
				if carryOut(w, change); w.Rules().Successor != "" || w.Objection(change) == nil {
					t.Fatalf("a %v to %x is not refused", action, script)
				}
			}
		}
	})
}
