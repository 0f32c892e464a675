package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A rule is one check, named "promise/check".
type rule string

const (
	paidTwice     rule = "1/paid-twice"
	strayPayment  rule = "1/stray-payment"
	twoTemplates  rule = "1/two-templates"
	twoContents   rule = "1/two-contents"
	refusedYetDue rule = "1/refused-and-paid"
	renamedKey    rule = "1/renamed-key"
	wrongVout     rule = "1/wrong-vout"
	badWitness    rule = "1/bad-witness"

	coinSpentTwice rule = "2/coin-spent-twice"
	templateLost   rule = "2/template-not-on-ledger"

	requestLost rule = "3/acknowledged-not-paid"
	forgotten   rule = "3/forgotten"

	wentBack        rule = "4/went-back"
	neverSent       rule = "4/known-before-sent"
	confirmedEarly  rule = "4/confirmed-before-ledger"
	undoneConfirmed rule = "4/undone-yet-confirmed"
	ledgerWentBack  rule = "4/ledger-went-back"

	withoutQuorum rule = "5/progress-without-quorum"
	tooSlow       rule = "5/too-slow"
	failed        rule = "5/failed"

	wrongAnswer     rule = "api/wrong-answer"
	wrongCommand    rule = "api/wrong-command"
	wrongRefusal    rule = "api/wrong-refusal"
	wrongRetry      rule = "api/wrong-retry-flag"
	waitCutShort    rule = "api/wait-cut-short"
	resendQueued    rule = "api/settled-resend"
	wrongList       rule = "api/wrong-list"
	wrongStream     rule = "api/wrong-stream"
	wrongBalance    rule = "api/wrong-balance"
	wrongCursor     rule = "api/future-cursor"
	eventsDiffer    rule = "api/events-differ"
	balanceVsEvents rule = "api/balance-against-events"
	staleRefusal    rule = "api/refused-after-refill"
	wrongBooks      rule = "api/wrong-statement"
	wrongDeposits   rule = "api/wrong-deposits"
	withoutRoom     rule = "api/recorded-without-room"
	tooShort        rule = "api/transaction-too-short"

	wrongScreened    rule = "api/wrong-screened-deposits"
	wrongUnconfirmed rule = "api/wrong-unconfirmed"
	creditedEarly    rule = "api/credited-early"
	wrongBump        rule = "api/wrong-bump"

	noReceipt          rule = "receipts/missing"
	badReceipt         rule = "receipts/invalid"
	wrongConfirmations rule = "receipts/wrong-confirmations"

	slowPause    rule = "rules/slow-pause"
	takenInPause rule = "rules/recorded-in-a-pause"
	unlistedKey  rule = "rules/unlisted-key-served"
	wrongSharing rule = "rules/wrong-sharing"
	overVolume   rule = "rules/over-the-volume-limit"
	overFees     rule = "rules/bound-on-fees"
	wrongCancel  rule = "rules/wrong-cancel"
	wrongReview  rule = "rules/wrong-review"
	trespass     rule = "rules/another-treasury"
	oldChange    rule = "rules/change-in-an-old-wallet"
	wrongClosure rule = "rules/closed-wallet"
	wrongHold    rule = "rules/removed-key-not-held"
	wrongRelease rule = "rules/wrong-release"
	wrongReturn  rule = "rules/wrong-return"
	frozenSpent  rule = "rules/frozen-coin-spent"

	falseAlarm   rule = "health/false-alarm"
	unblamed     rule = "health/idler-not-named"
	falseReady   rule = "health/falsely-ready"
	wrongSigning rule = "health/signing"

	incomplete rule = "run/incomplete"
)

var promises = []struct{ key, name string }{
	{"1", "one payment"},
	{"2", "one spend"},
	{"3", "nothing acknowledged is lost"},
	{"4", "status never goes back"},
	{"5", "no quorum, no payment"},
	{"api", "answers, lists, events, money"},
	{"receipts", "answers come with proof"},
	{"rules", "pauses, keys and limits"},
	{"health", "signers know how they are"},
	{"run", "the record is whole"},
}

const examplesPerRule = 4

// A verdict has the violations of each rule, and says how much evidence each promise rests on.
type verdict struct {
	counts   map[rule]int
	examples map[rule][]string
	evidence map[string]string
}

func (v *verdict) violate(r rule, format string, args ...any) {
	if v.counts[r]++; v.counts[r] <= examplesPerRule {
		v.examples[r] = append(v.examples[r], fmt.Sprintf(format, args...))
	}
}

func (v *verdict) passed() bool { return len(v.counts) == 0 }

func (v *verdict) String() string {
	var b strings.Builder
	broken := map[string]int{}
	for _, r := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Fprintf(&b, "%s, %d times:\n  %s\n", r, v.counts[r], strings.Join(v.examples[r], "\n  "))
		promise, _, _ := strings.Cut(string(r), "/")
		broken[promise] += v.counts[r]
	}
	for _, p := range promises {
		outcome := "held"
		if broken[p.key] > 0 {
			outcome = fmt.Sprintf("BROKEN (%d)", broken[p.key])
		}
		fmt.Fprintf(&b, "%-8s %-30s %s: %s\n", p.key, p.name, outcome, v.evidence[p.key])
	}
	return b.String()
}
