package main

import (
	"cmp"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"quorate/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// TestPromisesHoldUnderFaults is the whole check in small. A failure keeps its record and logs.
func TestPromisesHoldUnderFaults(t *testing.T) {
	v := checkLocally(t, options{duration: 25 * time.Second})
	if strings.Contains(v.evidence["receipts"], " 0 of them bound") {
		t.Error("no receipt named the charter")
	}
	if strings.Contains(v.evidence["receipts"], " 0 changes of seats") {
		t.Error("no seat changed")
	}
}

func TestPromisesHoldWhileTransactionsAreShared(t *testing.T) {
	if v := checkLocally(t, options{shareUpTo: 5, seats: 3, duration: 15 * time.Second}); strings.Contains(v.evidence["1"], " 0 of them shared") {
		t.Error("no transaction was shared")
	}
}

// The other runs play no episode that surely leaves no quorum. This seed's first makes three signers deaf for 4.4 s.
func TestPromisesHoldWithoutAQuorum(t *testing.T) {
	if v := checkLocally(t, options{seed: 50, faultLength: 3 * time.Second, duration: 10 * time.Second}); strings.HasPrefix(v.evidence["5"], "0 sent") {
		t.Error("nothing was sent without a quorum")
	}
}

func TestPromisesHoldBesideLiars(t *testing.T) {
	checkLocally(t, options{liars: true, duration: 10 * time.Second})
}

func TestPromisesHoldWithDamagedLogs(t *testing.T) {
	checkLocally(t, options{logFlips: 3, duration: 10 * time.Second})
}

func TestPromisesHoldOnCopiedFolders(t *testing.T) {
	checkLocally(t, options{copies: true, duration: 15 * time.Second})
}

func TestPromisesHoldInManyTreasuries(t *testing.T) {
	checkLocally(t, options{treasuries: 6, duration: 8 * time.Second})
}

func TestPromisesHoldWhileDepositsAreScreened(t *testing.T) {
	if v := checkLocally(t, options{treasuries: 4, screening: true, duration: 10 * time.Second}); strings.Contains(v.evidence["rules"], " 0 were released") {
		t.Error("no deposit was released")
	}
}

func TestPromisesHoldForBumpsAndUnconfirmedDeposits(t *testing.T) {
	checkLocally(t, options{bitcoin: true, duration: 10 * time.Second})
}

func TestPromisesHoldOnLostFullAndSlowDisks(t *testing.T) {
	checkLocally(t, options{treasuries: 6, disks: true, duration: 12 * time.Second})
}

func TestPromisesHoldAcrossNewWallets(t *testing.T) {
	for name, o := range map[string]options{
		"beside seats":       {wallets: 3, seats: 2, duration: 20 * time.Second},
		"in many treasuries": {wallets: 1, treasuries: 6, duration: 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			evidence := checkLocally(t, o).evidence["2"]
			if strings.Contains(evidence, " 0 new wallets") {
				t.Error("no wallet began")
			}
			if o.treasuries == 0 && (!strings.Contains(evidence, "closed with") || strings.Contains(evidence, "with 0 satoshis moved")) {
				t.Error("nothing was moved, or no wallet closed")
			}
		})
	}
}

func TestPromisesHoldAcrossTwentyEras(t *testing.T) {
	checkLocally(t, options{eras: 20, duration: 2 * time.Minute})
}

// This seed upgrades one signer at a time, with no outage.
func TestPromisesHoldAcrossAnUpgradeFrom060(t *testing.T) {
	checkLocally(t, options{upgradeFrom: rig.V060.Program(t), seed: 3, duration: 20 * time.Second})
}

func TestPromisesHoldAcrossAnUpgradeFrom070(t *testing.T) {
	checkLocally(t, options{upgradeFrom: rig.V070.Program(t), seed: 3, duration: 20 * time.Second})
}

func presentProgram(t *testing.T) string {
	if testing.Short() {
		t.Skip("it runs a group of real processes")
	}
	return rig.Present.Program(t)
}

func checkLocally(t *testing.T, o options) *verdict {
	program := presentProgram(t)
	out, err := os.MkdirTemp("", "promises")
	if err != nil {
		t.Fatal(err)
	}
	v, err := check(t.Context(), options{
		program: program, upgradeFrom: o.upgradeFrom, out: out, seed: cmp.Or(o.seed, 1), rate: 100, coins: 5000, flips: 4, shareUpTo: o.shareUpTo, liars: o.liars, logFlips: o.logFlips,
		screening: o.screening, bitcoin: o.bitcoin, copies: o.copies, disks: o.disks, eras: o.eras, seats: o.seats, wallets: o.wallets, treasuries: o.treasuries, duration: o.duration, faultLength: cmp.Or(o.faultLength, time.Second),
		// A pause's time includes starting three commands, while other packages' tests have the processors.
		terms: terms{within: promisedWait, pauseWithin: promisedWait, noticeWithin: promisedNotice},
	})
	if errors.Is(err, errNoTraps) {
		t.Skip(err)
	}
	if err != nil || !v.passed() {
		t.Fatalf("see %s; error: %v\n%v", out, err, v)
	}
	t.Log("\n", v)
	if err := os.RemoveAll(out); err != nil {
		t.Error(err)
	}
	return v
}
