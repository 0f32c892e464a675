package upgrade

// While old and new signers shared one order, an old one could take a call that the new rules would
// stop. These tests make each such call halfway through the upgrade. It can then sit in an old signer's
// last block, which no epoch has ordered when that signer is upgraded.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/chain"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/test/rig"
)

// offerHalfway upgrades signers 0 to 3, and makes a call at signer 6.
func offerHalfway(g *rig.Group, old *rig.Release, call ...string) {
	g.Replace(present, 0, 1, 2, 3)
	defer g.OnlyThrough(6)()
	if out, err := g.Run(old, append(call, "--timeout", "2s")...); err == nil {
		g.T.Fatalf("three old signers answered: %s", out)
	}
}

// eachEnding has the last three upgrade in ways that order signer 6's old block early, or late.
func eachEnding(t *testing.T, releases []*rig.Release, run func(t *testing.T, old *rig.Release, upgradeRest func(*rig.Group))) {
	t.Parallel()
	for name, upgradeRest := range map[string]func(*rig.Group){
		"as the fifth":   func(g *rig.Group) { upgrade(g, 6); upgrade(g, 4, 5) },
		"with all":       func(g *rig.Group) { g.SlowLinks(slow/4, g.All...); upgrade(g, g.All...) },
		"on a slow link": func(g *rig.Group) { g.SlowLinks(slow, 6); upgrade(g, g.All...) },
		"before two slow": func(g *rig.Group) {
			g.SlowLinks(slow, 0, 1)
			upgrade(g, 0, 1, 2, 3, 6)
			upgrade(g, 4, 5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, releases, func(t *testing.T, old *rig.Release) { run(t, old, upgradeRest) })
		})
	}
}

// renamed returns a group of 0.1.0 that renamed the requester, paid some ids, and named it back.
func renamed(t *testing.T, ids ...string) *rig.Group {
	old := rig.V010
	g := rig.Found(t, old)
	policy := g.Do(old, "rules", "show", "--toml")
	g.Vote(old, rig.Five, "rules", "propose", g.Write(strings.Replace(policy, "'test'", "'interim'", 1)))
	for _, id := range ids {
		g.Withdraw(old, id, 7000, client.Confirmed)
	}
	g.Vote(old, rig.Five, "rules", "propose", g.Write(policy))
	return g
}

func TestNoRetryIsPaidWhileOnlyFourAreUpgraded(t *testing.T) {
	eachEnding(t, []*rig.Release{rig.V010, rig.V020}, func(t *testing.T, old *rig.Release, upgradeRest func(*rig.Group)) {
		g := renamed(t, "invoice")
		g.Kill(g.All...)
		g.ReplaceLedger(present)
		g.Start(old, g.All...)
		g.AwaitReady(g.All...)
		offerHalfway(g, old, g.Withdrawal("invoice", 7000)...)
		upgradeRest(g)
		finish(g)
	})
}

func TestWhat010PaidUnderARetiredNameIsNeverUnknown(t *testing.T) {
	t.Parallel()
	g := renamed(t, rig.V040.Name, present.Name, "row")
	g.ReplaceLedger(present)
	upgrade(g, g.All...)
	for _, r := range []*rig.Release{rig.V040, present} {
		_, err := g.Run(r, "status", r.Name)
		wantError(t, err, "send the same withdrawal again")
		if exit, failed := errors.AsType[*exec.ExitError](err); !failed || exit.ExitCode() != 3 || strings.Contains(err.Error(), "has no request") {
			t.Errorf("the status by %s: %v", r.Name, err)
		}
		g.Do(r, g.Withdrawal(r.Name, 7000, "--wait")...)
		if out := g.Do(r, "status", r.Name); !strings.Contains(out, "confirmed") {
			t.Errorf("after the retry by %s: %s", r.Name, out)
		}
	}
	g.Sent("new", 7000)
	own, err := g.Client().Name(g.Ctx)
	g.Must(err)
	address := g.Charter().Address()
	payer := own.Name + "/0/" + address[len(address)-12:] // the treasury has had two names
	out := g.Do(present, "withdraw", "--file", g.Write(fmt.Sprintf("id,address,amount,payer\nrow,%s,7000,%s\nnew,%s,7000,%[2]s\n", rig.Payee("row"), payer, rig.Payee("new"))))
	if !strings.Contains(out, "1 of the new rows may have been paid before") || !strings.Contains(out, "2 confirmed") {
		t.Errorf("a payout file: %s", out)
	}
	finish(g)
}

// robbed returns a paused group of a release that would pay a removed key's request at the resume.
func robbed(t *testing.T, old *rig.Release) *rig.Group {
	g := rig.Found(t, old)
	g.Rob(old)
	g.ReplaceLedger(present)
	return g
}

func TestAThiefsRequestIsHeldThoughFourVotedToResumeBeforeTheCut(t *testing.T) {
	each(t, []*rig.Release{rig.V010, rig.V020}, func(t *testing.T, old *rig.Release) {
		g := robbed(t, old)
		g.Replace(present, 5, 6)
		g.Vote(old, rig.Five[:4], "resume")
		upgrade(g, g.All...)
		g.Vote(present, rig.Five[4:], "resume")
		finish(g)
	})
}

func TestAThiefsRequestIsHeldThoughAnOldSignerTookTheLastVoteToResume(t *testing.T) {
	eachEnding(t, []*rig.Release{rig.V010, rig.V020}, func(t *testing.T, old *rig.Release, upgradeRest func(*rig.Group)) {
		g := robbed(t, old)
		g.Vote(old, rig.Five[:4], "resume")
		deliver := g.HoldBackVote(old, 6, "resume", "--key", g.Key(4))
		g.Replace(present, 0, 1, 2, 3)
		deliver()
		upgradeRest(g)
		if rig.Ask[client.Rules](g, present, "rules", "show")[0].Paused {
			g.Vote(present, rig.Five[4:], "resume")
		}
		finish(g)
	})
}

// restored returns a stopped group whose folders are from before it paid "forgotten".
func restored(t *testing.T, old *rig.Release) *rig.Group {
	g, backups := rig.Found(t, old), t.TempDir()
	g.Kill(g.All...)
	for _, i := range g.All {
		g.Must(os.CopyFS(filepath.Join(backups, fmt.Sprint(i)), os.DirFS(g.Data(i))))
	}
	g.Start(old, g.All...)
	g.AwaitReady(g.All...)
	g.Withdraw(old, "forgotten", 7000, client.Confirmed)
	g.Kill(g.All...)
	for _, i := range g.All {
		g.Must(os.RemoveAll(g.Data(i)))
		g.Must(os.Rename(filepath.Join(backups, fmt.Sprint(i)), g.Data(i)))
	}
	g.Unvouched = true
	return g
}

func halted(g *rig.Group, r *rig.Release) int {
	return strings.Count(g.Health(r, "--json"), `"phase":"halted"`)
}

// wantNoMorePaid fails if a restored group takes its forgotten id as new.
func wantNoMorePaid(g *rig.Group) {
	if out, err := g.Run(present, g.Withdrawal("forgotten", 7000, "--timeout", "2s")...); err == nil {
		g.T.Errorf("a halted group answered: %s", out)
	}
	if paid := g.Payments()[rig.Payee("forgotten")]; len(paid) != 1 {
		g.T.Errorf("the forgotten id was paid %v", paid)
	}
}

// With the ledger down, only the folders can tell of the halt. Release 0.3.0 stored none, so there the ledger must.
func TestAHaltOutlastsTheCut(t *testing.T) {
	each(t, []*rig.Release{rig.V030, rig.V040}, func(t *testing.T, old *rig.Release) {
		g := restored(t, old)
		g.KillLedger() // until all have joined: one that comes after the halt never reads the ledger
		g.Start(old, g.All...)
		g.AwaitReady(g.All...)
		g.StartLedger(old, 0)
		g.Await("halt", func() bool { return halted(g, old) == 7 })
		for _, member := range g.All { // 0.4.0 says that it has halted a moment before it stores that
			g.Await("stored halt", func() bool { return old == rig.V030 || strings.Contains(g.Log(member), "stored the halt") })
		}
		g.Kill(g.All...)
		if g.ReplaceLedger(present); old != rig.V030 {
			g.KillLedger()
		}
		g.Start(present, g.All...)
		g.Await("halt after the upgrade", func() bool { return halted(g, present) == 7 })
		g.ReplaceLedger(present)
		wantNoMorePaid(g)
	})
}

// A halted group tells a newcomer nothing else, not even that the cut is over.
func TestASignerThatIsLateForTheCutSaysThatItsGroupHasHalted(t *testing.T) {
	each(t, []*rig.Release{rig.V030, rig.V040}, func(t *testing.T, old *rig.Release) {
		g := restored(t, old)
		g.Start(old, rig.Five...)
		for _, member := range rig.Five {
			g.Await("stored halt", func() bool { return old == rig.V030 || strings.Contains(g.Log(member), "stored the halt") })
		}
		g.Kill(rig.Five...)
		g.ReplaceLedger(present)
		g.Start(present, rig.Five...)
		for _, member := range rig.Five {
			g.Await("stored halt", func() bool { return strings.Contains(g.Log(member), "stored the halt") })
		}
		g.Start(present, 6)
		g.Await("halt at the sixth", func() bool { return halted(g, present) == 6 })
	})
}

// The lookalike has a forgotten payment's address and amount. Plan 3 would give it that payment's very txid.
func TestARestoredGroupConfirmsNoLookalikeThatAnOldSignerTook(t *testing.T) {
	eachEnding(t, []*rig.Release{rig.V030}, offerLookalike)
}

func offerLookalike(t *testing.T, old *rig.Release, upgradeRest func(*rig.Group)) {
	g := restored(t, old)
	g.KillLedger()
	g.Start(old, g.All...)
	g.AwaitReady(g.All...)
	offerHalfway(g, old, "withdraw", "--id", "lookalike", "--to", rig.Payee("forgotten"), "--amount", "7000")
	upgradeRest(g)
	g.StartLedger(present, 0)
	g.Await("halt", func() bool {
		if out, _ := g.Run(present, "status", "lookalike", "--json", "--timeout", "1s"); strings.Contains(out, `"confirmed"`) {
			t.Fatal("the lookalike is confirmed")
		}
		return halted(g, present) >= 5
	})
	wantNoMorePaid(g)
}

// The payment is planned while the ledger is down, just after all have restarted. Of the five that upgrade, only
// two signed it, which is too few to vouch for it.
func TestAQuorumWithTwoOfAPaymentsSignersGoesOn(t *testing.T) {
	t.Parallel()
	old := rig.V030
	g := rig.FoundOfSize(t, old, 3, 7)
	g.Withdraw(old, "first", 7000, client.Confirmed)
	g.KillLedger()
	g.Replace(old, g.All...)
	g.AwaitReady(g.All...)
	g.Do(old, g.Withdrawal("in-flight", 7000)...)
	time.Sleep(2 * time.Second) // for the vote on its template, which no read shows while the ledger is down
	g.Kill(0, 1, 2, 6)
	g.StartLedger(present, 0)
	g.Await("confirmation", func() bool { return len(g.Payments()[rig.Payee("in-flight")]) == 1 })
	g.Kill(g.All...)
	upgrade(g, rig.Five...)
	g.Withdraw(present, "next", 7000, client.Confirmed)
	g.Finish()
}

// A ledger of 0.3.0 gave an address any amount. Plan 3 would sweep it in one transaction, which no ledger takes.
func TestMoreThanAllBitcoinIsSweptAfterTheCut(t *testing.T) {
	t.Parallel()
	const coin = 15e6 * 1e8
	old := rig.V030
	g := rig.Found(t, old)
	g.Deposit(old, coin)
	g.Deposit(old, coin)
	g.Await("deposits", func() bool { return rig.Ask[client.Balance](g, old, "balance")[0].Balance > 2*coin })
	g.Vote(old, rig.Five, "succession", "close")
	g.ReplaceLedger(present)
	upgrade(g, g.All...)

	g.Do(present, "succession", "export", "handover", "--key", g.Key(0))
	policy := g.Write(g.Do(present, "rules", "show", "--toml"))
	create := []string{"charter", "create", "--handover", "handover", "--policy", policy, "--out", "heir.toml", "--network", "regtest", "--threshold", "2",
		"--simulated-ledger", g.Ledger()}
	for _, name := range []string{"a", "b", "c"} {
		g.Do(present, "keygen", "signer", "--name", name, "--dir", name, "--passphrase-file", g.Write("only for this test"))
		create = append(create, filepath.Join(name, name+".card"))
	}
	g.Do(present, create...)
	heir, err := charter.Load(filepath.Join(g.Dir, "heir.toml"))
	g.Must(err)
	g.Vote(present, rig.Five, "treasury", "retire", "--treasury", "t0", "--to", heir.Address()) // the heir needn't run for that
	node := chain.Open(directory.Endpoint{Address: g.Ledger()})
	defer node.Close()
	g.Await("end of the sweep", func() bool {
		totals, err := node.Totals(g.Ctx, g.Charter().Wallet().Script())
		return err == nil && totals.Unspent == 0 && totals.Paid > 2*coin
	})
}
