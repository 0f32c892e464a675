package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
)

// Cause names a reason why payments stand still.
type Cause string

// The causes.
const (
	Halted        Cause = "halted"
	Restored      Cause = "restored"
	Recovering    Cause = "recovering"
	NoQuorum      Cause = "no-quorum"
	NoLedger      Cause = "no-ledger"
	NoLedgerHere  Cause = "no-ledger-here" // the other signers may be paying
	Rejected      Cause = "rejected"
	TooFewSigners Cause = "too-few-signers"
	Paused        Cause = "paused"
	Closed        Cause = "closed"
	NoCoins       Cause = "no-coins"
	NoFunds       Cause = "no-funds"
	BelowFloor    Cause = "below-floor"
	LineFull      Cause = "line-full"
	NoRoom        Cause = "no-room"
	Unbacked      Cause = "unbacked"     // the signer may be paying all the same
	Misread       Cause = "misread"      // likewise
	Clocks        Cause = "clocks"       // likewise
	Unresponsive  Cause = "unresponsive" // its disk hangs, or its caller does
)

// Causes lists them all.
var Causes = []Cause{Halted, Restored, Recovering, NoQuorum, NoLedger, NoLedgerHere, Rejected, TooFewSigners, Paused, Closed, NoCoins, NoFunds, BelowFloor, LineFull, NoRoom, Unbacked, Misread, Clocks, Unresponsive}

// OfTreasury reports whether one treasury can be stalled for this cause while others pay.
func (c Cause) OfTreasury() bool {
	return slices.Contains([]Cause{Paused, Closed, NoCoins, NoFunds, BelowFloor, LineFull}, c)
}

var (
	treasuryPaused = Stall{Paused, "the operators have paused payouts"}
	treasuryClosed = Stall{Closed, "the treasury is closed for good, and admits no new request"}
	groupPaused    = Stall{Paused, "the operators have paused payouts from every treasury"}
)

// Stall is a cause, and its particulars in words for a person.
type Stall struct {
	Cause  Cause
	Reason string
}

func (d *diagnosis) noLedgerHere() Stall {
	feed := d.follower.Status()
	if feed.Behind != nil {
		return Stall{NoLedgerHere, fmt.Sprintf("this signer signs nothing, since %v", feed.Behind)}
	}
	if feed.Stuck {
		return Stall{NoLedgerHere, "this signer's feed from the ledger shows none of the entries that its peers report"}
	}
	return Stall{NoLedgerHere, "the ledger is out of this signer's reach, so it signs nothing" + d.ledgerFault()}
}

// ledgerFault returns a clause that says what is wrong with the signer's own node, if that is known.
func (d *diagnosis) ledgerFault() string {
	feed := d.follower.Status()
	if why := cmp.Or(feed.Behind, feed.Unanswered); why != nil {
		return "; here, " + why.Error()
	}
	return ""
}

// Ready reports whether the signer takes clients' calls, and is level with its group.
func (r *Replica) Ready(now time.Time) bool {
	return r.running != nil && r.running.readiness.ready(now)
}

// Stalls returns all that keeps payments from going through, as far as this signer can tell. Requests'
// statuses, health, the metrics and the log all take their reasons from here. Causes of
// one treasury are treasury 0's: [Replica.TreasuryStalls] has the others'.
func (r *Replica) Stalls(now time.Time) []Stall {
	if r.running == nil {
		return stallOfPhase(r.stateless())
	}
	stalls := append(r.running.diagnosis.stalls(now), r.backupStalls()...)
	if dispute := r.running.follower.Status().Dispute; dispute != "" {
		stalls = append(stalls, Stall{Misread, dispute})
	}
	if a := r.running.answerer; a.tie != "" && now.Sub(a.tiedAt).Abs() < tieShown {
		stalls = append(stalls, Stall{Clocks, a.tie})
	}
	return stalls
}

// TreasuryStalls gives done what a treasury's own state shows to keep it from paying. For [request.All] that is
// only a pause or a close of the group.
func (r *Replica) TreasuryStalls(now time.Time, n uint32, done func([]Stall, error)) {
	switch status := r.Status(); {
	case status == nil:
		done(nil, nil)
	case n == request.All:
		done(stallsOfAll(status), nil)
	default:
		var stalls []Stall
		dust := bitcoin.Dust(r.cfg.Charter.Wallet().Script())
		job := func(v *plan.View) (err error) {
			stalls, err = stallsOf(now, v, n, dust)
			return err
		}
		r.running.plan.Read(now, job, func(_ time.Time, err error) {
			if err != nil {
				err = r.ReadFailed(err)
			} else if r.running != nil {
				stalls = append(stalls, r.running.monitor.survey.coinStall(now, n)...)
			}
			done(stalls, err)
		})
	}
}

func stallsOfAll(s *plan.Status) (stalls []Stall) {
	if s.Overview.GroupPaused {
		stalls = append(stalls, groupPaused)
	}
	if s.First.Rules.Closed && !goesOnWithoutFirst(s) {
		stalls = append(stalls, treasuryClosed)
	}
	return stalls
}

func stallsOf(now time.Time, v *plan.View, n uint32, dust bitcoin.Amount) (stalls []Stall, err error) {
	a, err := v.Account(n)
	if err != nil {
		return nil, err
	}
	rules, s := a.Rules(), a.Summary()
	if v.Overview().GroupPaused {
		stalls = append(stalls, groupPaused)
	} else if rules.Paused {
		stalls = append(stalls, treasuryPaused)
	} else if why := a.BelowFloor(); why != "" {
		stalls = append(stalls, Stall{BelowFloor, why})
	}
	if rules.Closed {
		stalls = append(stalls, treasuryClosed)
	} else {
		stalls = append(stalls, shortfallOf(now, a, &s, dust).stalls()...)
	}
	return stalls, nil
}

// stateless is the phase of a signer that has no state.
func (r *Replica) stateless() (phase, detail string) {
	if why := r.monitor.groupHalt(); why != "" {
		return string(Halted), why
	}
	if c := r.member.Copies(); c.Restored {
		return string(Restored), ExplainRestored(r.cfg.Committee, c)
	}
	return r.member.Stateless()
}

// stallOfPhase is for a signer that is not ready.
func stallOfPhase(phase, detail string) []Stall {
	if cause := Cause(phase); cause == Halted || cause == Restored || cause == NoQuorum || cause == Unresponsive {
		return []Stall{{cause, detail}}
	}
	return []Stall{{Recovering, detail}}
}

// diagnosis puts into words why a running signer is not ready, or why payments stand still.
type diagnosis struct {
	*env
	order     group.Rounds
	standing  *group.Standing
	plan      *plan.Runner
	readiness *readiness
	monitor   *monitor
	follower  feedStatus
	cosigner  *cosign.Cosigner
}

func (d *diagnosis) stalls(now time.Time) (stalls []Stall) {
	if !d.readiness.ready(now) {
		return stallOfPhase(d.phase(now))
	}
	if s := d.ledgerStall(now); s.Cause != "" {
		if s.Cause == NoLedger || s.Cause == NoLedgerHere {
			s.Reason += d.turnedAway()
		}
		stalls = append(stalls, s)
	}
	if d.plan.Status().LacksRoom {
		stalls = append(stalls, d.noRoom())
	}
	switch {
	case d.plan.Status().Overview.GroupPaused:
		stalls = append(stalls, groupPaused)
	case goesOnWithoutFirst(d.plan.Status()):
	case d.plan.Status().First.Rules.Paused:
		stalls = append(stalls, treasuryPaused)
	case d.plan.Status().First.BelowFloor != "":
		stalls = append(stalls, Stall{BelowFloor, d.plan.Status().First.BelowFloor})
	case len(stalls) == 0 && !d.monitor.paying(now) && d.monitor.held.exceeds(now, d.monitor.heldLimit(d.cfg.Charter.OnBitcoin())): // coins come back by way of the ledger
		stalls = append(stalls, Stall{NoCoins, "the next request has to wait: " + d.plan.Status().First.Holdup})
	}
	if goesOnWithoutFirst(d.plan.Status()) {
		return stalls
	}
	if d.plan.Status().First.Rules.Closed { // it then refuses nothing, however little it holds
		stalls = append(stalls, treasuryClosed)
	} else {
		stalls = append(stalls, d.monitor.shortfall.stallsOfFirst(now, d.plan)...)
	}
	for i, s := range stalls {
		if s.Cause.OfTreasury() && s != groupPaused && d.plan.Status().Treasuries > 1 {
			stalls[i].Reason = "in treasury 0, " + s.Reason
		}
	}
	return stalls
}

// ledgerStall returns what keeps committed templates from the ledger. It believes its own eyes, and
// otherwise only more signers than may lie or be absent.
func (d *diagnosis) ledgerStall(now time.Time) Stall {
	c := d.cfg.Charter
	obstacle, _ := d.cosigner.Obstacle(now)
	unreached, rejecting := d.monitor.troubled(ledgerless), d.monitor.troubled(rebuffed)
	unable := unreached | d.monitor.troubled(unready) | d.monitor.troubled(stopped) | d.monitor.missing(d.order)
	switch {
	case obstacle != nil && obstacle.Rejection != nil:
		return Stall{Rejected, fmt.Sprintf("the ledger rejects transaction %s: %s", obstacle.TxID, obstacle.Rejection.Reason)}
	case rejecting.Len() >= c.WeakQuorum():
		return Stall{Rejected, "the ledger rejects the transactions that these signers submit: " + d.names(rejecting)}
	case d.monitor.unconfirmed.exceeds(now, d.monitor.confirmLimit):
		return Stall{NoLedger, "the ledger holds transactions of the group, and has confirmed none for " + now.Sub(d.monitor.unconfirmed.since).Round(time.Second).String()}
	case d.monitor.paying(now) && unreached.Has(d.self):
		return d.noLedgerHere()
	case d.monitor.paying(now):
	case unreached.Len() > max(c.Size()-c.Threshold, c.Liars()):
		return Stall{NoLedger, "the ledger is out of reach of " + d.names(unreached) + d.ledgerFault()}
	case unable.Len() > max(c.Size()-c.Threshold, c.Liars()):
		return Stall{TooFewSigners, fmt.Sprintf("a payment needs %d signers%s", c.Threshold, d.absentees(unable))}
	case unreached.Has(d.self):
		return d.noLedgerHere()
	case obstacle != nil && obstacle.Unsigned != 0:
		return Stall{TooFewSigners, fmt.Sprintf("transaction %s needs %d signatures, and has no valid one from %s",
			obstacle.TxID, c.Threshold, d.names(obstacle.Unsigned))}
	case obstacle != nil && d.monitor.unshown.exceeds(now, unshownAfter):
		return Stall{NoLedger, fmt.Sprintf("transaction %s is signed, and the ledger has neither shown nor rejected it", obstacle.TxID)}
	}
	return Stall{}
}

// noQuorumReason is for a signer whose rounds stand still.
func (d *diagnosis) noQuorumReason(now time.Time) string {
	lack := "nothing can be ordered"
	if stalled := d.standing.StalledFor(now); stalled >= AwayAfter {
		lack = "nothing has been ordered for " + stalled.Round(time.Second).String()
	}
	return fmt.Sprintf("%s, which takes %d signers%s", lack,
		d.cfg.Charter.Quorum(), d.absentees(d.monitor.unlinked|d.monitor.troubled(unready)|d.monitor.attendance.overdue(answering)))
}

// absentees says what is known to be wrong with each of some signers, and names any that are in another era.
func (d *diagnosis) absentees(signers order.Set) (text string) {
	strangers := d.standing.Strangers() &^ d.monitor.unlinked
	signers |= strangers
	for _, kind := range []struct {
		who  order.Set
		what string
	}{
		{strangers, "in another era"},
		{d.monitor.unlinked, "not heard from"},
		{d.monitor.attendance.overdue(answering), "not answering"},
		{d.monitor.troubled(stopped), "halted"},
		{d.monitor.troubled(unready), "recovering"},
		{d.monitor.troubled(ledgerless), "without the ledger"},
	} {
		if who := signers & kind.who; who != 0 {
			text, signers = text+"; "+kind.what+": "+d.names(who), signers&^who
		}
	}
	return text
}

// nextStep is what a request waits for when nothing is amiss.
var nextStep = map[request.Status]string{
	request.Received:  "a quorum has yet to vote for its template",
	request.Committed: "its transaction is being signed, or is on its way to the ledger",
	request.Submitted: "the ledger has yet to confirm its transaction",
}

// explain says in each unfinished record why it waits. The treasury has said so for those without a template.
func (d *diagnosis) explain(now time.Time, records []request.Record, paused map[uint32]bool) {
	stall := d.ledgerStall(now)
	for i := range records {
		record := &records[i]
		holdsUp := stall.Cause == NoLedger ||
			record.Status < request.Submitted && slices.Contains([]Cause{Rejected, TooFewSigners}, stall.Cause)
		switch {
		case record.Status == request.Unknown || record.Status.Final():
		case record.Waiting == "" && holdsUp:
			record.Waiting = stall.Reason
		case record.Waiting == "":
			record.Waiting = nextStep[record.Status]
		case holdsUp && !paused[record.Treasury()]:
			record.Waiting += ", and " + stall.Reason
		}
	}
}

// pausedAmong says of each treasury that has given a reason in some record whether it is paused.
func pausedAmong(v *plan.View, records []request.Record) map[uint32]bool {
	paused := map[uint32]bool{}
	for i := range records {
		if records[i].Waiting == "" {
			continue
		}
		n := records[i].Treasury()
		if _, known := paused[n]; !known {
			a, err := v.Account(n)
			paused[n] = v.Overview().GroupPaused || err == nil && a.Rules().Paused
		}
	}
	return paused
}

// overloaded is the error for a call that found no room. Queues also fill because nothing leaves them.
func (d *diagnosis) overloaded(now time.Time) *request.Error {
	for _, s := range d.stalls(now) {
		anothers := s.Cause.OfTreasury() && d.plan.Status().Treasuries > 1
		if s.Cause != NoLedgerHere && s.Cause != NoFunds && !anothers {
			return unknownOutcome(request.CodeOverloaded, "the group's queues are full, and payments are stalled: "+s.Reason)
		}
	}
	return errOverloaded
}
