package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
)

// dustAmount is too small for any move.
const dustAmount = 600

// voteOnMoves has five operators set or stop the budget. Their commands are safe to repeat.
func (f *faults) voteOnMoves(voters []int, flags ...string) {
	c := change{command: []string{"wallet", "move"}, proposal: flags}
	f.await("the operators can't vote on moves", func() bool { return f.voteFor(f.ctx, c, voters) == nil })
}

// startMoves comes under load. The budget stands for the later wallets, and for the deposits that still go to the first.
func (f *faults) startMoves(voters []int) {
	f.voteOnMoves(voters, "--fee-rate", "10", "--percent", "10", "--daily", "100000000")
}

// stopMoves comes before the other closing acts, which pay wallet 0 coins of their own choice.
func (f *faults) stopMoves() {
	if f.wallet > 0 {
		f.voteOnMoves(f.random.Perm(signers)[:5], "--stop")
	}
}

// oldWallets is what "quorate members show" says of the wallets before the present one.
type oldWallets struct {
	Left, Moved, WrittenOff, Uncredited int64
}

func (f *faults) readOldWallets() (old oldWallets) {
	type holding struct{ Amount int64 }
	f.await("the command shows no wallets", func() bool {
		var shown struct {
			Wallets    []struct{ Funds *holding }
			Moves      struct{ Moved holding }
			WrittenOff holding `json:"written_off"`
			Uncredited holding
		}
		out, err := exec.CommandContext(f.ctx, f.program, "members", "show", "--json", "--dir", f.dir, "--key", f.cluster.key(0)).Output()
		if err != nil || json.Unmarshal(out, &shown) != nil || len(shown.Wallets) <= f.wallet {
			return false
		}
		old = oldWallets{0, shown.Moves.Moved.Amount, shown.WrittenOff.Amount, shown.Uncredited.Amount}
		for _, w := range shown.Wallets[:f.wallet] {
			if w.Funds == nil {
				return false
			}
			old.Left += w.Funds.Amount
		}
		return true
	})
	return old
}

// closedWallets has the operators close every old wallet, while all signers crash. Then somebody pays the first one again.
func (f *faults) closedWallets() {
	if f.wallet == 0 {
		return
	}
	s := f.random.Perm(signers)
	f.must(f.ledger.mint(f.ctx, fmt.Sprint(f.tag, " dust"), 3, dustAmount))
	e := entry{Kind: kindClosed, Balances: []balance{f.idleEverywhere()[0]}}
	before := f.readOldWallets()
	closing := func(writeOff int64) change {
		return change{
			name: "the closing of the old wallets", after: f.seatedEra,
			command: []string{"wallet", "close"}, proposal: []string{fmt.Sprint(f.wallet - 1), fmt.Sprint("--write-off=", writeOff)},
		}
	}
	if f.voteFor(f.ctx, closing(before.Left-1), s[:1]) == nil {
		e.Note = "a vote that named too little was counted"
	}

	c := closing(before.Left)
	f.rec.add(entry{Kind: kindCard, Call: f.rec.now()})
	f.crashInHandOver(c, s[:5], s)
	f.start(s)
	f.awaitChange(c, s[:5])
	f.repair()
	f.must(f.ledger.mint(f.ctx, fmt.Sprint(f.tag, " late"), 1, depositAmount))
	e.Balances = append(e.Balances, f.idleEverywhere()...)
	e.OldWallets = []oldWallets{before, f.readOldWallets()}
	if f.err == nil {
		f.rec.add(e)
	}
}

// idleEverywhere returns each signer's balance, once that is level with the ledger.
func (f *faults) idleEverywhere() []balance {
	all := make([]balance, signers)
	for signer := range all {
		f.await("the group is not idle", func() bool {
			var err error
			all[signer], _, err = f.idle(f.ctx, signer)
			return err == nil
		})
	}
	return all
}

// addClosed holds that closing has cost exactly what the vote named, and that the late deposit was not credited.
func (j *judge) addClosed(e *entry) {
	before, after := e.OldWallets[0], e.OldWallets[1]
	j.wallets.moved, j.wallets.writtenOff = before.Moved, after.WrittenOff
	if e.Note != "" {
		j.violate(wrongClosure, "%s", e.Note)
	}
	if want := (oldWallets{0, before.Moved, before.Left, depositAmount}); after != want || before.Left < 3*dustAmount {
		j.violate(wrongClosure, "the old wallets showed %+v before they closed, and %+v afterwards", before, after)
	}
	want := e.Balances[0].Balance - before.Left
	if i := slices.IndexFunc(e.Balances[1:], func(b balance) bool { return b.Balance != want }); i >= 0 {
		j.violate(wrongClosure, "signer %d has %d satoshis once the old wallets are closed, and not %d", i, e.Balances[1+i].Balance, want)
	}
}
