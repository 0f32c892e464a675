package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

// A held request leaves its hold in one of two ways: operators cancel it, or a policy releases it. Each
// operator is shown the requests before voting for either.

const releaseFlag = "release-held"

// errNoneHeld answers a cancel that names no ids and would touch nothing. Only ids can show that it has been done already.
var errNoneHeld = errors.New("nothing was approved: no such request is held. Any that were have been cancelled or released since, " +
	"and only a pause holds those of a removed key; see 'quorate list'")

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel {ID... | --held}",
		Short: "Show held requests, and vote to cancel them for good",
		Long: `Show held requests, and vote to cancel them for good.
Once enough operators have, each is refused with the code "cancelled", and no policy can have it paid.`,
	}
	all := cmd.Flags().Bool("held", false, "cancel every held request, or every one of --requester")
	requester := cmd.Flags().String("requester", "", "whose requests; ids need it unless the policy has only one name")
	return approvalCommand(cmd, func(_ session, now review.Rules, ids []string) (charter.Change, error) {
		selection := &charter.Selection{Requester: *requester, IDs: slices.Compact(slices.Sorted(slices.Values(ids)))}
		change := charter.Change{Action: charter.Cancel, Version: now.Version, Cancels: selection}
		if *all == (len(ids) > 0) {
			return change, usageError("give either the ids to cancel, or --held")
		}
		if *all || *requester != "" {
			return change, nil
		}
		listed := now.Policy.Requesters
		if len(listed) == 0 || slices.ContainsFunc(listed, func(r charter.Requester) bool { return r.Name != listed[0].Name }) {
			return change, usageError("ids belong to a requester, so name it with --requester")
		}
		selection.Requester = listed[0].Name
		return change, nil
	})
}

func readPreview(ctx context.Context, s session, change charter.Change) (client.Preview, error) {
	held, err := ask(ctx, s, func(ctx context.Context) (client.Preview, error) { return s.Preview(ctx, change) })
	if no, answered := errors.AsType[*client.Error](err); answered && no.Code == client.CodeNotFound {
		err = errors.New("the signers run an earlier release, which can't show what this does to held requests; " +
			"finish the upgrade first, or vote with their release's program")
	}
	return held, err
}

func sumOf(p client.Preview) charter.Sum {
	return charter.Sum{Requests: p.Touches.Requests, Amount: bitcoin.Amount(p.Touches.Amount)}
}

// checkRelease fails unless a policy says what it releases.
func checkRelease(change charter.Change, held client.Preview) error {
	if change.Releases.Covers(sumOf(held)) {
		return nil
	}
	return fmt.Errorf("nothing was approved: this policy would pay %d held requests, for %d satoshis. "+
		"If they must never be paid, run 'quorate cancel --held' first. To pay them, propose the policy with --%s %[1]d",
		held.Touches.Requests, held.Touches.Amount, releaseFlag)
}

// checkCancel fails if an id that a cancel names is neither refused, nor would be.
func checkCancel(held client.Preview) error {
	var problems []error
	for _, r := range held.Missed {
		switch r.Status {
		case client.Refused:
		case client.Unknown:
			problems = append(problems, fmt.Errorf("%s has no request %q", r.Requester, r.ID))
		case client.Received:
			problems = append(problems, fmt.Errorf("%q can't be cancelled: it is not held, or a closed group has given it up already", r.ID))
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
	if taken := after.Cancelled - shown.Cancelled; taken != shown.Touches.Requests {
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

// printHeld lists the held requests that a change touches.
func printHeld(action charter.Action, held client.Preview) {
	if held.Touches.Requests == 0 {
		return
	}
	verb := "would pay"
	if action == charter.Cancel {
		verb = "refuses for good"
	}
	fmt.Fprintf(stdout, "  %s %d held requests, for %d satoshis\n", verb, held.Touches.Requests, held.Touches.Amount)
	printDue(held.Largest)
	if rest := held.Touches.Requests - uint64(len(held.Largest)); rest > 0 {
		fmt.Fprintf(stdout, "    and %d more; see 'quorate list --status received'\n", rest)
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
