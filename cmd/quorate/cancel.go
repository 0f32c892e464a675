package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

// A held request leaves its hold in one of two ways: operators cancel it, or a policy releases it. Each
// operator is shown the requests before voting for either.

const releaseFlag, behindFlag = "release-held", "release-behind"

// errNoneHeld answers a cancel that names no ids and would touch nothing. Only ids can show that it has been done already.
var errNoneHeld = errors.New("nothing was approved: no such request is held. Any that were have been cancelled or released since, " +
	"and only a pause holds those of a removed key; see 'quorate list'")

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel {ID... | --held}",
		Short: "Cancel requests that have no transaction yet",
		Long: `Cancel requests that have no transaction yet. Each is then refused for good, with the code "cancelled".
An id that the group doesn't know is used up, so a late copy is never paid.

A requester's key cancels its own requests at once. Exit code 1 says that it was too late for one.
An operator's key shows the requests, and casts a vote to cancel them.
If the folder or the key has both roles, only --requester, --held, --expires or --dry-run makes it a vote.`,
	}
	all := cmd.Flags().Bool("held", false, "for operators: cancel every held request, or every one of --requester")
	requester := cmd.Flags().String("requester", "", "for operators: whose requests; ids need it unless the policy has only one name")
	vote := voting(cmd, func(_ session, now review.Rules, ids []string) (_ charter.Change, err error) {
		selection := &charter.Selection{Requester: *requester, IDs: slices.Compact(slices.Sorted(slices.Values(ids)))}
		if !*all && *requester == "" {
			selection.Requester, err = onlyRequester(now.Policy)
		}
		return charter.Change{Action: charter.Cancel, Version: now.Version, Cancels: selection}, err
	})
	// A vote cancels nothing yet. So whoever could withdraw with these arguments gets a requester's cancel.
	keyFiles := slices.Concat(asRequester, asOperator)
	cmd.PreRun = func(*cobra.Command, []string) {
		if votingFlag(cmd) != "" {
			copy(keyFiles, slices.Concat(asOperator, asRequester))
		}
	}
	return withSession(cmd, keyFiles, func(ctx context.Context, s session, ids []string) error {
		if *all == (len(ids) > 0) {
			return usageError("give either the ids to cancel, or --held")
		}
		switch votes, err := cancelsByVote(ctx, s, votingFlag(cmd)); {
		case err != nil:
			return err
		case votes:
			return vote(ctx, s, ids)
		}
		return cancelOwn(ctx, s, ids)
	})
}

// votingFlag returns the name of a flag that was given, and that only a vote takes, or "".
func votingFlag(cmd *cobra.Command) string {
	for _, name := range []string{"held", "requester", "dry-run", "expires"} {
		if cmd.Flags().Changed(name) {
			return name
		}
	}
	return ""
}

// cancelsByVote reports whether the key acts as an operator's, given the command's [votingFlag].
func cancelsByVote(ctx context.Context, s session, flag string) (bool, error) {
	switch _, operator := s.Committee().Member(s.PublicKey()); {
	case !operator && flag != "":
		return false, usageError("--%s is for an operator's vote, and %s is no operator's key", flag, s.key)
	case !operator || flag != "":
		return operator, nil
	}
	_, now, err := readRules(ctx, s, s.RulesInForce)
	if err != nil || now.Policy == nil {
		return true, err
	}
	_, requests := now.Policy.Requester(s.PublicKey())
	return !requests, nil
}

func onlyRequester(p *charter.Policy) (string, error) {
	if p == nil || len(p.Requesters) == 0 || slices.ContainsFunc(p.Requesters, func(r charter.Requester) bool { return r.Name != p.Requesters[0].Name }) {
		return "", usageError("ids belong to a requester, so name it with --requester")
	}
	return p.Requesters[0].Name, nil
}

// cancelOwn cancels all at once, since the end of one request can let those behind it be paid.
func cancelOwn(ctx context.Context, s session, ids []string) (problems error) {
	list := make([]client.Decision, len(ids))
	for i, id := range ids {
		list[i] = client.Decision{Verdict: client.Cancelling, Withdrawal: client.Withdrawal{ID: id}}
	}
	deciding, stop := context.WithTimeout(ctx, s.timeout*time.Duration(1+len(ids)/client.MaxTogether))
	defer stop()
	outcomes := s.DecideTogether(deciding, list)
	if slices.ContainsFunc(outcomes, keyNotListed) && onlyReviews(ctx, s) {
		return errApproverCancels
	}
	var unknown []error
	for i, outcome := range outcomes {
		id, r, err := ids[i], outcome.Result, classify(outcome.Err)
		if err != nil {
			err = fmt.Errorf("%q: %w", id, err)
		}
		if _, open := errors.AsType[exitError](err); open {
			unknown = append(unknown, err)
			continue
		}
		problems = errors.Join(problems, err, printResult(s, r))
		if err == nil && r.Address == "" && !s.json {
			fmt.Fprintln(stdout, "No withdrawal had that id, and now none can. If you meant another, it may still be paid.")
		}
	}
	if len(unknown) > 0 {
		return errors.Join(problems, fmt.Errorf("%w\nIt may still be paid, and so may any other id with no result. Run this again", unknown[0]))
	}
	return problems
}

func keyNotListed(d client.Decided) bool {
	e, ok := errors.AsType[*client.Error](d.Err)
	return ok && e.Code == client.CodeKeyNotListed
}

func isUnknown(r client.Result) bool { return r.Status == client.Unknown }

func readPreview(ctx context.Context, s session, change charter.Change) (client.Preview, error) {
	return ask(ctx, s, func(ctx context.Context) (client.Preview, error) { return s.Preview(ctx, change) })
}

func sumOf(p client.Preview) charter.Sum {
	return charter.Sum{Requests: p.Touches.Requests, Amount: bitcoin.Amount(p.Touches.Amount)}
}

// released says what the requests are that a policy lets through.
func released(p client.Preview) string {
	if slices.ContainsFunc(p.Largest, func(r client.Result) bool { return r.Status == client.Pending }) {
		return "held or pending"
	}
	return "held"
}

// checkRelease fails unless a policy says what it releases.
func checkRelease(change charter.Change, held client.Preview) error {
	if change.Releases.Covers(sumOf(held)) {
		return nil
	}
	return fmt.Errorf("nothing was approved: this policy would pay %d %s requests, for %d satoshis. "+
		"If they must never be paid, run 'quorate cancel --held' first, or 'quorate cancel ID'. To pay them, propose the policy with --%s %[1]d",
		held.Touches.Requests, released(held), held.Touches.Amount, releaseFlag)
}

// withBehindFlag lets a command that votes on a policy take the operator's consent for [checkBehind].
func withBehindFlag(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Bool(behindFlag, false, "agree that held requests may be paid once the policy stops those that they wait for")
	return cmd
}

// checkBehind fails if a policy may let requests go on that wait for others, unless the operator has agreed.
func checkBehind(cmd *cobra.Command, held client.Preview) error {
	if agreed, _ := cmd.Flags().GetBool(behindFlag); agreed || held.Behind.Requests == 0 {
		return nil
	}
	return fmt.Errorf("nothing was approved: this policy can stop requests that %d held ones wait for, which may then be paid, for %d satoshis. "+
		"If they must never be paid, run 'quorate cancel ID' first. To let them go on, run this command again with --%s",
		held.Behind.Requests, held.Behind.Amount, behindFlag)
}

// checkCancel fails if an id that a cancel names is neither refused, nor would be.
func checkCancel(held client.Preview) error {
	var problems []error
	for _, r := range held.Missed {
		switch r.Status {
		case client.Refused, client.Unknown:
		case client.Received:
			problems = append(problems, fmt.Errorf("%q can't be cancelled: it has its transaction, or a closed group has given it up already", r.ID))
		default:
			problems = append(problems, fmt.Errorf("%q can't be cancelled: it is %v", r.ID, r.Status))
		}
	}
	return errors.Join(problems...)
}

// checkCancelled fails unless the requests that an operator was shown are refused. That none is held any more
// doesn't prove it: a deposit may have released them. Only the largest have names, so the rest are counted.
func checkCancelled(change charter.Change, shown, after client.Preview, preview func(charter.Change) (client.Preview, error)) error {
	ids := map[string][]string{}
	for _, r := range shown.Largest {
		ids[r.Requester] = append(ids[r.Requester], r.ID)
	}
	var problems []error
	named := change.Cancels != nil && len(change.Cancels.IDs) > 0 // each is then checked, and requesters' own cancels would spoil the count
	if taken := after.Cancelled - shown.Cancelled; taken != shown.Touches.Requests && !named {
		problems = append(problems, fmt.Errorf("%d requests were cancelled, and not the %d that were shown: "+
			"some may have been released and paid during the vote; see 'quorate list'", taken, shown.Touches.Requests))
	}
	for _, requester := range slices.Sorted(maps.Keys(ids)) {
		change.Cancels = &charter.Selection{Requester: requester, IDs: slices.Sorted(slices.Values(ids[requester]))}
		held, err := preview(change)
		if err != nil {
			return err
		}
		problems = append(problems, checkCancel(held))
	}
	return errors.Join(problems...)
}

// printHeld lists the requests that a change touches.
func printHeld(action charter.Action, held client.Preview) {
	for _, r := range held.Missed {
		if isUnknown(r) {
			fmt.Fprintf(stdout, "  uses up %q, since %s has no request with that id\n", r.ID, r.Requester)
		}
	}
	verb, kind := "would pay", released(held)
	if action != charter.SetPolicy {
		verb, kind = "refuses for good", "waiting"
	}
	printRequests(verb, kind, held.Touches, held.Largest)
	printRequests("by stopping others, may pay", "held", held.Behind, held.LargestBehind)
}

func printRequests(verb, kind string, all wire.Sum, largest []client.Result) {
	if all.Requests == 0 {
		return
	}
	fmt.Fprintf(stdout, "  %s %d %s requests, for %d satoshis\n", verb, all.Requests, kind, all.Amount)
	printDue(largest)
	if rest := all.Requests - uint64(len(largest)); rest > 0 {
		fmt.Fprintf(stdout, "    and %d more; see 'quorate list', with --status received and pending\n", rest)
	}
}

func describeSelection(s *charter.Selection) string {
	switch {
	case s.Requester == "":
		return "every held request"
	case len(s.IDs) == 0:
		return "every held request of " + s.Requester
	}
	return fmt.Sprintf("%s's %q", s.Requester, s.IDs)
}
