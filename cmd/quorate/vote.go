package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

// A vote is one operator's approval of a change: it is shown, checked, sent and reported.
type vote struct {
	session
	cmd      *cobra.Command
	dryRun   bool
	change   charter.Change
	now      review.Rules
	held     client.Preview         // of a policy or a cancel
	due      *review.Due            // of a resume
	returned client.ScreenedDeposit // of a return
	done     bool                   // all is as the change would leave it
}

// These annotate a command whose vote is about the group.
const (
	wholeGroup     = "whole-group"      // whichever treasury is named
	groupByDefault = "group-by-default" // if no number is named, and it has several treasuries
	groupIfPaused  = "group-if-paused"  // if no number is named, and it is paused as a whole
	groupIfAmends  = "group-if-amends"  // if its argument is the digest of a change of members
)

// subject returns whom a vote is about, which is a treasury or the group, and its rules.
func (s session) subject(ctx context.Context, cmd *cobra.Command, read rulesReader) (*client.Client, review.Rules, error) {
	rulesOf := func(c *client.Client) (client.Rules, review.Rules, error) {
		return readRules(ctx, s, func(ctx context.Context) (client.Rules, error) { return read(c, ctx) })
	}
	_, always := cmd.Annotations[wholeGroup]
	_, byDefault := cmd.Annotations[groupByDefault]
	_, ifPaused := cmd.Annotations[groupIfPaused]
	group, either := s.Treasury(client.All), (byDefault || ifPaused) && s.Number() == 0
	if either {
		all, _, err := s.loadDirectory()
		if err != nil {
			return nil, review.Rules{}, err
		}
		named, _ := all.Find(s.treasury)
		either = named != nil // or the name ends in .0
	} else if always {
		s.Client = group
	}
	if !either {
		_, rules, err := rulesOf(s.Client)
		return s.Client, rules, err
	}

	// Treasury 0's rules say which is meant. Both are read at once, so that a pause waits for one read.
	ahead, cancel := context.WithCancel(ctx)
	defer cancel()
	groupRules := sync.OnceValues(func() (client.Rules, error) { return read(group, ahead) })
	go func() { _, _ = groupRules() }()
	told, rules, err := rulesOf(s.Client)
	if whole := byDefault && told.OneOfSeveral || ifPaused && told.GroupPaused; err != nil || !whole {
		return s.Client, rules, err
	}
	_, rules, err = readRules(ctx, s, func(ctx context.Context) (client.Rules, error) {
		defer context.AfterFunc(ctx, cancel)()
		return groupRules()
	})
	return group, rules, err
}

// subjectOfDigest returns the group and its rules if a digest is of an amendment. Otherwise it returns the treasury and its own.
func (s session) subjectOfDigest(ctx context.Context, own review.Rules, digest string) (*client.Client, review.Rules) {
	if _, found := own.Find(digest); !found {
		group := s.Treasury(client.All)
		_, rules, err := readRules(ctx, s, group.Rules)
		if pending, _ := rules.Find(digest); err == nil && (pending.Action == charter.Amend || pending.Action.OfOldWallets()) {
			return group, rules
		}
	}
	return s.Client, own
}

type rulesReader func(*client.Client, context.Context) (client.Rules, error)

func approvalCommand(cmd *cobra.Command, choose chooser) *cobra.Command {
	return withSession(cmd, asOperator, voting(cmd, choose))
}

// voting gives cmd the flags of a vote, and returns its work.
func voting(cmd *cobra.Command, choose chooser) func(context.Context, session, []string) error {
	lifetime := cmd.Flags().Duration("expires", 24*time.Hour, "how long this approval waits for the others")
	dryRun := cmd.Flags().Bool("dry-run", false, "show the change, but don't approve it")
	return func(ctx context.Context, s session, args []string) (err error) {
		if *lifetime <= 0 {
			return usageError("--expires must be positive")
		}
		v, read := vote{cmd: cmd, dryRun: *dryRun}, (*client.Client).Rules
		if len(args) == 0 && !*dryRun { // such as a pause, which must not wait for the others' votes to come to rest
			read = (*client.Client).RulesInForce
		}
		if s.Client, v.now, err = s.subject(ctx, cmd, read); err != nil {
			return err
		}
		if _, may := cmd.Annotations[groupIfAmends]; may {
			s.Client, v.now = s.subjectOfDigest(ctx, v.now, args[0])
		}
		v.session = s
		if v.change, err = choose(s, v.now, args); err != nil {
			return err
		}
		v.change.Treasury = s.Number()
		err = v.prepare(ctx)
		counts := !v.done || v.change.Action == charter.Pause // a further one voids the approvals that wait
		if err == nil && counts {
			err = v.show(ctx)
		}
		if err == nil && counts {
			err = v.checkSuccessor(ctx)
		}
		if err == nil && counts && !*dryRun {
			cast := v.cast
			if v.change.Replaces != nil {
				cast = v.castReplacement
			}
			err = cast(ctx, time.Now().Add(*lifetime))
		}
		if err != nil {
			return err
		}
		if v.done && v.change.Action == charter.Resume && v.change.Treasury == charter.Group {
			defer noteOwnPauses(ctx, s)
		}
		return v.report()
	}
}

// prepare checks the change, and finds out what it would do to the held requests.
func (v *vote) prepare(ctx context.Context) (err error) {
	if err := v.Charter().CheckChange(v.change); err != nil {
		return err
	}
	if _, err := v.sign(time.Time{}); err != nil { // a dry run too must tell of a key that can't vote
		return err
	}
	switch v.done = v.now.Satisfies(v.change); {
	case v.change.Action == charter.Cancel:
		v.held, v.done, err = v.previewCancel(ctx)
		if err == nil && v.done && len(v.change.Cancels.IDs) == 0 {
			err = errNoneHeld
		}
	case v.change.Action == charter.SendBack:
		v.done, err = v.isReturned(ctx)
		if err == nil && !v.done {
			err = v.checkReturn(ctx)
		}
	case v.change.Action == charter.SetPolicy && !v.done:
		err = v.preparePolicy(ctx)
	case (v.change.Action == charter.Amend || v.change.Action == charter.Repeal) && !v.done:
		err = v.prepareAmendment(ctx)
	case v.change.Action == charter.Move && !v.done:
		err = v.prepareMove(ctx)
	case slices.Contains([]charter.Action{charter.Create, charter.Retire, charter.Close}, v.change.Action) && !v.done:
		v.held, err = readPreview(ctx, v.session, v.change) // it fails if the group would ignore the change
	}
	if err == nil && !v.done && v.change.Action == charter.Retire {
		err = v.checkSweepStaysOpen(ctx)
	}
	if err == nil && !v.done && v.change.Action == charter.Retire {
		err = v.checkOtherGroupsTake(ctx, v.change.Successor)
	}
	if err == nil && !v.done && v.change.Action == charter.SendBack {
		err = v.checkOtherGroupsTake(ctx, v.change.Returns.To)
	}
	return err
}

func (v *vote) previewCancel(ctx context.Context) (held client.Preview, done bool, err error) {
	if held, err = readPreview(ctx, v.session, v.change); err != nil {
		return held, false, err
	}
	name, bars := v.change.Cancels.Requester, slices.ContainsFunc(held.Missed, isUnknown)
	if bars && !slices.ContainsFunc(v.now.Policy.Requesters, func(r charter.Requester) bool { return r.Name == name }) {
		return held, false, fmt.Errorf("nothing was approved: the policy lists no requester named %q, and some of those ids are unknown", name)
	}
	return held, held.Touches.Requests == 0 && !bars, checkCancel(held)
}

// preparePolicy has the change state what it releases, if the operator has given their number.
func (v *vote) preparePolicy(ctx context.Context) (err error) {
	if err := v.change.Policy.CheckNames(v.now.Policy, &v.Charter().Policy); err != nil {
		return err
	}
	if v.held, err = readPreview(ctx, v.session, v.change); err != nil {
		return err
	}
	if stated, _ := v.cmd.Flags().GetUint64(releaseFlag); stated > 0 && stated == v.held.Touches.Requests {
		v.change.Releases = sumOf(v.held)
	}
	return nil
}

// show prints what the change does, and fails if the operator must do something else first.
func (v *vote) show(ctx context.Context) (err error) {
	if !v.json {
		printChange(v.now, v.change)
		printHeld(v.change.Action, v.held)
	}
	if d := v.returned; d.Coin != "" && !v.json {
		fmt.Fprintf(stdout, "  it is %d satoshis, paid to %s (index %d)\n", d.ScreenedAmount, printable(d.Address), d.AddressIndex)
	}
	switch v.change.Action {
	case charter.SetPolicy:
		return errors.Join(checkRelease(v.change, v.held), checkBehind(v.cmd, v.held))
	case charter.Resume:
		if v.change.Treasury == charter.Group { // each treasury's own pause stays
			v.due, err = showGroupDue(ctx, v.session)
			return err
		}
		v.due, err = showDue(ctx, v.session)
	}
	return err
}

func (v *vote) sign(expires time.Time) (*charter.Approval, error) {
	approval, err := v.Committee().Approve(v.config.Key, v.change, expires)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", v.key, err)
	}
	return approval, nil
}

// cast sends the approval, and fails unless it counted.
func (v *vote) cast(ctx context.Context, expires time.Time) error {
	approval, err := v.sign(expires)
	if err != nil {
		return err
	}
	if _, err := ask(ctx, v.session, func(ctx context.Context) (any, error) { return nil, v.Approve(ctx, approval) }); err != nil {
		return err
	}
	if _, v.now, err = readRules(ctx, v.session, v.Rules); err != nil {
		return err
	}
	if v.done = v.now.Satisfies(v.change); v.change.Action == charter.Cancel && v.now.Version > v.change.Version {
		var after client.Preview
		if after, v.done, err = v.previewCancel(ctx); err == nil && v.done {
			err = checkCancelled(v.change, v.held, after, func(c charter.Change) (client.Preview, error) { return readPreview(ctx, v.session, c) })
		}
	}
	if v.change.Action == charter.Assign && v.now.Version > v.change.Version {
		v.done, err = allAssigned(ctx, v.session, *v.change.Assigns)
	}
	if v.change.Action == charter.SendBack && v.now.Version > v.change.Version {
		v.done, err = v.isReturned(ctx)
	}
	if review.OnlyInHistory(v.change) && v.now.Version > v.change.Version {
		v.done, err = v.standsInHistory(ctx)
	}
	pending, _ := v.now.Find(review.Digest(v.change))
	if err != nil || v.done || slices.Contains(pending.ApprovedBy, v.Committee().Card(approval.Member).Name) {
		return err
	}
	return v.errUncounted(ctx)
}

// errUncounted says why an approval that the group has ordered is in none of its books.
func (v *vote) errUncounted(ctx context.Context) error {
	if v.change.Action == charter.Repeal && !v.now.Closing {
		return errors.New("the cancel came too late: the era has ended, and its change has taken effect; see 'quorate members show'")
	}
	_, err := readPreview(ctx, v.session, v.change) // an objection may have arisen since the last look
	if no, answered := errors.AsType[*client.Error](err); answered && no.Code == request.CodeInvalidApproval {
		return fmt.Errorf("the approval did not count: %w", err)
	}
	switch {
	case v.now.Version != v.change.Version:
		return errors.New("the approval did not count: another change took effect first, or this one was voided once it had its votes; see 'quorate rules history'")
	case v.change.Sealed():
		return errors.New("the approval did not count: signers of release 0.6.0 can't screen deposits, or it is out of date by the group's clock")
	}
	return errors.New("the approval did not count: the group objected to it for a moment, it is out of date by the group's clock, " +
		"or it lists a key that once had another name; see 'quorate rules show'")
}

func (v *vote) report() error {
	digest := review.Digest(v.change)
	pending, _ := v.now.Find(digest)
	switch {
	case v.json:
		report := map[string]any{
			"action": v.change.Action.String(), "digest": digest, "in_force": v.done, "version": v.now.Version,
			"approved_by": append([]string{}, pending.ApprovedBy...), "needs": v.Charter().Needs(v.change.Action),
		}
		if c := v.change.Creates; c != nil {
			report["first"], report["count"] = c.First, c.Len()
		}
		if v.due != nil {
			report["due"] = v.due
		}
		if v.held.Touches.Requests+v.held.Behind.Requests > 0 {
			report["held"] = v.held
		}
		return printJSON(report)
	case v.change.Action == charter.Cancel && v.held.Touches.Requests == 0 && !slices.ContainsFunc(v.held.Missed, isUnknown):
		fmt.Fprintln(stdout, "No such request is left to cancel.", headline(v.now))
	case v.done && v.change.Creates != nil:
		fmt.Fprintf(stdout, "In force. These treasuries exist: %s.\n", review.Numbers(v.change.Creates.First, uint32(v.change.Creates.Len())))
	case v.done && v.change.Action == charter.Amend:
		fmt.Fprintln(stdout, amendmentInForce(v.Committee(), v.change.Replaces))
	case v.done && v.change.Action == charter.SendBack:
		fmt.Fprintln(stdout, "In force. 'quorate frozen list --all' shows the return's txid, and when it is confirmed.", headline(v.now))
	case v.done && v.change.Action == charter.Move:
		fmt.Fprintln(stdout, moveInForce(v.change.Moves))
	case v.done && v.change.Action == charter.Repeal:
		fmt.Fprintln(stdout, "In force. The era is no longer closing; see 'quorate members show' for its members.")
	case v.done:
		fmt.Fprintln(stdout, "In force.", headline(v.now))
		if v.change.Action == charter.Pause && len(pending.ApprovedBy) > 0 {
			fmt.Fprint(stdout, "A further pause, which would void the approvals that wait, has ")
			printApprovals(v.session, pending)
		}
	case v.dryRun:
		fmt.Fprintln(stdout, "Dry run: nothing was approved.")
	default:
		printApprovals(v.session, pending)
		if v.change.Action == charter.Cancel {
			fmt.Fprintln(stdout, "Nothing is cancelled yet, and the requests can still be paid.")
		}
	}
	return nil
}
