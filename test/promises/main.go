// Promises checks Quorate's promises from the outside. It loads a group through the HTTP API,
// records all that is sent and answered, adds the ledger's own record, and judges the whole.
//
// It is written from the manual alone and shares no code with the signers or their clients, so
// that a mistake there can't hide itself here. The exceptions are in ledger.go and bitcoin.go.
//
// Start with run.go, which makes a record (record.go), and judge.go, which reads one. faults.go
// has the faults of a local run, twins.go and lies.go its liars, timeline.go the faults of a fleet, and
// operators.go the changes of rules. bitcoin.go makes a record on btcd. README.md lists the checks.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// promisedWait is how this check reads "within seconds".
const promisedWait = 10 * time.Second

// promisedNotice is how long the manual lets a signer stay ready once the group has left it behind.
const promisedNotice = 3 * time.Second

type options struct {
	program, dir, treasury, out   string
	upgradeFrom, damage           string
	liars, copies, disks          bool
	screening, bitcoin, soak      bool
	logFlips                      int
	rate, coins, shareUpTo, flips int
	treasuries, eras              int
	seats, wallets                int
	vectorSigners, linkMbits      int
	seed                          uint64
	duration, faultLength         time.Duration
	linkDelay, absence            time.Duration
	terms                         terms
}

func main() {
	var o options
	flag.StringVar(&o.program, "quorate", "", "the `program`; without --dir, start a group from it and inject faults")
	flag.StringVar(&o.upgradeFrom, "upgrade-from", "", "without --dir: start the group from this older `program`, and upgrade it between the faults")
	flag.StringVar(&o.dir, "dir", "", "with --quorate: load the running test fleet in this `folder`")
	flag.StringVar(&o.treasury, "treasury", "", "with --dir: the treasury's `name` (default: the first)")
	flag.StringVar(&o.out, "out", "", "`folder` for the record; without --quorate, judge the one in it")
	flag.IntVar(&o.rate, "rate", 2000, "new withdrawals a second")
	flag.IntVar(&o.coins, "coins", 100_000, "without --dir: opening coins; with 0 the treasury has only small ones, and payments need several")
	flag.IntVar(&o.shareUpTo, "share-up-to", 0, "have the operators turn shared transactions of this size on and off (default: as the policy has it)")
	flag.DurationVar(&o.linkDelay, "link-delay", 0, "without --dir: how long bytes take from a signer to another, or to the ledger, each way")
	flag.IntVar(&o.linkMbits, "link-mbits", 0, "without --dir: Mbit/s that each connection of a signer to another, or to the ledger, carries each way (default: no limit)")
	flag.IntVar(&o.flips, "flips", 4, "without --dir: bits to flip each time that a disk is damaged")
	flag.IntVar(&o.logFlips, "log-flips", 0, "without --dir: in place of the usual faults, flip this many bits in each log of many signers at once")
	flag.StringVar(&o.damage, "damage", "", "only apply --flips and --log-flips to this data `folder` of a test fleet's signer, and exit")
	flag.BoolVar(&o.liars, "liars", false, "without --dir: in place of the usual faults, two members run twice, and give false answers")
	flag.BoolVar(&o.copies, "copies", false, "without --dir: in place of the usual faults, start signers on copies, backups and outdated originals")
	flag.BoolVar(&o.disks, "disks", false, "without --dir: give the signers backups, and in place of the usual faults lose, slow and fill their disks")
	flag.IntVar(&o.treasuries, "treasuries", 0, "in place of the usual load, race payments, cancels and approvals in this many treasuries, and check their deposits and statements")
	flag.BoolVar(&o.screening, "screening", false, "with --treasuries: some screen their deposits, which are released or sent back")
	flag.BoolVar(&o.soak, "soak", false, "with --screening: add backups, volume limits and the least memory, and never restart the last signer")
	flag.BoolVar(&o.bitcoin, "bitcoin", false, "in place of the usual load and faults, bump payments and list unconfirmed deposits on btcd; run it inside the project's module")
	flag.IntVar(&o.eras, "eras", 0, "have the operators end at least this many eras, beside the faults")
	flag.IntVar(&o.seats, "seats", 0, "without --dir: change a seat after every two episodes, first in this `way` of three")
	flag.IntVar(&o.wallets, "wallets", 0, "without --dir: begin a new wallet before every two episodes, first in this `way` of three")
	flag.IntVar(&o.vectorSigners, "vector-signing", 0, "how many signers use vector signing, once they run --quorate; with --dir, the first so many must")
	flag.DurationVar(&o.absence, "absence", 0, "without --dir: in place of the usual faults, flood the group, resend known requests, and keep two signers away this long")
	flag.Uint64Var(&o.seed, "seed", 1, "chooses the faults and the requests")
	flag.DurationVar(&o.duration, "duration", time.Minute, "how long to send new withdrawals")
	flag.DurationVar(&o.faultLength, "fault-length", 3*time.Second, "about how long a fault or a pause, and the calm after it, lasts")
	flag.DurationVar(&o.terms.within, "within", promisedWait, "how long a request may take, not counting outages")
	flag.DurationVar(&o.terms.pauseWithin, "pause-within", time.Second, "how long a pause may take with a quorum")
	flag.DurationVar(&o.terms.noticeWithin, "notice-within", promisedNotice, "how long a signer may stay ready behind the group")
	flag.Var(&o.terms.noQuorum, "no-quorum", "`FROM-TO` in which there surely was no quorum, as times into the load (40s-55s) or Unix seconds; repeatable")
	flag.Var(&o.terms.outages, "outage", "`FROM-TO` in which the quorum or the ledger may have been away; repeatable")
	flag.Parse()
	if o.damage != "" {
		if err := damageFolder(o); err != nil {
			fmt.Fprintln(os.Stderr, "promises:", err)
			os.Exit(3)
		}
		return
	}
	if o.out == "" || flag.NArg() > 0 || o.program == "" && o.dir != "" || o.upgradeFrom != "" && (o.dir != "" || o.upgradeFrom == o.program) || o.rate < 1 || o.duration <= 0 || o.faultLength <= 0 {
		fmt.Fprintln(os.Stderr, "give --out, --quorate if you give --dir, another program and no --dir with --upgrade-from, and a positive rate and durations")
		flag.Usage()
		os.Exit(2)
	}
	if modes := []bool{o.dir != "", o.absence > 0, o.logFlips > 0, o.copies, o.disks, o.liars}; len(slices.DeleteFunc(modes, func(on bool) bool { return !on })) > 1 || (o.liars || o.disks) && o.upgradeFrom != "" {
		fmt.Fprintln(os.Stderr, "give at most one of --dir, --absence, --log-flips, --copies, --disks and --liars, and no --upgrade-from with the last two")
		os.Exit(2)
	}
	if o.eras < 0 || o.eras > 0 && (o.treasuries != 0 || o.upgradeFrom != "") {
		fmt.Fprintln(os.Stderr, "give a positive --eras, and not with --treasuries or --upgrade-from")
		os.Exit(2)
	}
	if o.seats < 0 || o.seats > 0 && (o.dir != "" || o.treasuries != 0 || o.upgradeFrom != "" || o.liars || o.absence > 0 || o.logFlips > 0) {
		fmt.Fprintln(os.Stderr, "give a positive --seats, and only with the usual faults, --eras, --copies or --disks")
		os.Exit(2)
	}
	if o.wallets < 0 || o.wallets > 0 && (o.dir != "" || o.upgradeFrom != "" || o.liars || o.absence > 0 || o.logFlips > 0) {
		fmt.Fprintln(os.Stderr, "give a positive --wallets, and only with the usual faults, --seats, --eras, --treasuries, --copies or --disks")
		os.Exit(2)
	}
	if o.treasuries != 0 && (o.treasuries < 3 || o.treasuries > 1000 || o.dir != "" || o.absence > 0 || o.copies || o.upgradeFrom != "") {
		fmt.Fprintln(os.Stderr, "give --treasuries from 3 to 1000, and not with --dir, --absence, --copies or --upgrade-from")
		os.Exit(2)
	}
	otherFaults := o.dir != "" || o.upgradeFrom != "" || o.liars || o.copies || o.disks || o.absence > 0 || o.logFlips+o.eras+o.seats+o.wallets > 0
	if o.screening && (otherFaults || o.treasuries < 4) || o.bitcoin && (otherFaults || o.treasuries > 0) {
		fmt.Fprintln(os.Stderr, "give --screening only with four --treasuries or more and the usual faults, and --bitcoin with no other load or faults")
		os.Exit(2)
	}
	if o.soak && !o.screening {
		fmt.Fprintln(os.Stderr, "give --soak only with --screening")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	v, err := check(ctx, o)
	stop()
	if v != nil {
		fmt.Print(v)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "promises: the check is incomplete:", err)
		os.Exit(3)
	}
	if !v.passed() {
		os.Exit(1)
	}
}

// check makes a record if the options ask for one, and judges it. A run that fails midway is
// still judged, as far as it went.
func check(ctx context.Context, o options) (*verdict, error) {
	if err := os.MkdirAll(o.out, 0o755); err != nil {
		return nil, err
	}
	var runErr error
	switch {
	case o.dir != "":
		runErr = run(ctx, o, nil)
	case o.program != "" && o.bitcoin:
		runErr = runOnBitcoin(ctx, o)
	case o.program != "":
		runErr = runLocal(ctx, o)
	}
	if errors.Is(runErr, os.ErrExist) {
		return nil, runErr
	}
	if err := o.terms.readTimeline(filepath.Join(o.out, timelineFile)); err != nil {
		return nil, errors.Join(runErr, err)
	}
	fmt.Fprintln(os.Stderr, "judging the record")
	j := newJudge(o.terms)
	if err := readRecord(filepath.Join(o.out, recordFile), j.add); err != nil {
		return nil, errors.Join(runErr, err)
	}
	v := j.finish()
	return v, errors.Join(runErr, os.WriteFile(filepath.Join(o.out, "verdict.txt"), []byte(v.String()), 0o644))
}
