package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/payouts"
	"quorate/internal/ops/review"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

func unassignedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unassigned",
		Short: "List the payments for which a salvage proved no id, and the requests that fit them",
		Args:  cobra.NoArgs,
	}
	return withSession(cmd, asOperator, func(ctx context.Context, s session, _ []string) error {
		doubts, err := readDoubts(ctx, s, request.All)
		if err != nil {
			return err
		}
		network := s.Charter().Network
		if s.json {
			return printDoubtsAsJSON(network, doubts)
		}
		for _, p := range doubts.Payments {
			fmt.Fprintln(stdout, "payment ", describePayment(network, p))
		}
		for _, r := range doubts.Requests {
			fmt.Fprintf(stdout, "request  %s  %q  %s  %d\n", r.Requester, r.ID, bitcoin.FormatAddress(network, r.Script), r.Amount)
		}
		_, err = fmt.Fprintf(stdout, "%d payments have no id, and %d inherited requests fit them.\n", len(doubts.Payments), len(doubts.Requests))
		return err
	})
}

func describePayment(network bitcoin.Network, p handover.Payment) string {
	text := fmt.Sprintf("%s  %s  %d", p.Text(), bitcoin.FormatAddress(network, []byte(p.Script)), p.Amount)
	if p.Treasury > 0 {
		text += fmt.Sprint("  of treasury ", p.Treasury)
	}
	return text
}

func printDoubtsAsJSON(network bitcoin.Network, d succession.Doubts) error {
	payments, requests := []map[string]any{}, []map[string]any{}
	for _, p := range d.Payments {
		payments = append(payments, map[string]any{
			"txid": p.TxID.String(), "vout": p.Index, "address": bitcoin.FormatAddress(network, []byte(p.Script)), "amount": p.Amount, "treasury": p.Treasury,
		})
	}
	for _, r := range d.Requests {
		treasury, requester := request.SplitRequester(r.Requester)
		requests = append(requests, map[string]any{
			"treasury": treasury, "requester": requester, "id": r.ID, "number": r.Number, "address": bitcoin.FormatAddress(network, r.Script), "amount": r.Amount,
		})
	}
	return printJSON(map[string]any{"payments": payments, "requests": requests})
}

// readDoubts returns those of one treasury, or of all.
func readDoubts(ctx context.Context, s session, treasury uint32) (doubts succession.Doubts, err error) {
	of := func(n uint32) (succession.Group, error) {
		at := s
		at.Client = s.Treasury(n)
		return at.forEveryone(ctx)
	}
	err = readingRequests(ctx, s, func(ctx context.Context, progress func(int64)) error {
		doubts, err = succession.ReadDoubts(ctx, s.atFirst(), of, treasury, progress)
		return err
	})
	return doubts, err
}

func assignCommand() *cobra.Command {
	var records recordFlags
	var foreign []string
	cmd := &cobra.Command{
		Use:   "assign --requests NAME=FILE",
		Short: "Vote to give a salvage's unassigned payments to the requests that they paid",
		Long: `Vote to give a salvage's unassigned payments to the requests that they paid. It can't be undone.

Those requests become confirmed. An address and amount are paid again once no such payment is left.
A payment is assigned only if its transaction's tag proves the records right. One with no tag, such as a
wallet's, stays unassigned for good. An id that the salvage's records lacked is added, under the next number.
A vote is about the one treasury in --treasury.

With --checks it instead adds the payments that the old operators' checks list as late.`,
		Args: cobra.NoArgs,
	}
	records.bind(cmd, "id, address, amount, txid and vout")
	cmd.Flags().StringSliceVar(&foreign, "foreign", nil, "`addresses` whose payments were for no request; only while unassigned payments fill over half of a handover, and never a payee's")
	cmd.Flags().String(checksFlag, "", checksUsage)
	cmd.MarkFlagsOneRequired("requests", "foreign", checksFlag)
	cmd.MarkFlagsMutuallyExclusive("requests", checksFlag)
	cmd.MarkFlagsMutuallyExclusive("foreign", checksFlag)
	return approvalCommand(cmd, func(s session, now review.Rules, _ []string) (charter.Change, error) {
		if now.Closed && !now.Retired {
			return charter.Change{}, errors.New("the group is closed, so its handover is final; assign these payments at its successor")
		} else if now.Retired && !runsPlan(cmd.Context(), s, treasury.RetiredAssignVersion) {
			return charter.Change{}, errors.New("the group's plan assigns no payment in a retired treasury; upgrade every signer, and run this again")
		}
		var list charter.Assignments
		var err error
		var later int
		if cmd.Flags().Changed(checksFlag) {
			list, err = chooseLate(cmd, s)
			later = max(len(list)-charter.MaxLate, 0)
			list = list[:len(list)-later]
		} else {
			list, later, err = chooseAssignments(cmd.Context(), s, now, &records, foreign)
		}
		if later > 0 {
			fmt.Fprintf(os.Stderr, "One vote can't assign all the payments. Run this again for the other %d once it is in force.\n", later)
		}
		return charter.Change{Action: charter.Assign, Version: now.Version, Assigns: &list}, err
	})
}

func chooseAssignments(ctx context.Context, s session, now review.Rules, records *recordFlags, foreign []string) (_ charter.Assignments, later int, _ error) {
	network, scripts := s.Charter().Network, map[string]bool{}
	for _, address := range foreign {
		script, err := bitcoin.ParseAddress(network, address)
		if err != nil {
			return nil, 0, usageError("--foreign: %v", err)
		}
		scripts[string(script)] = true
	}
	listed, _, err := s.loadDirectory()
	if err != nil {
		return nil, 0, err
	}
	books, err := records.readTold(listed, network)
	if err != nil {
		return nil, 0, err
	}
	doubts, err := readDoubts(ctx, s, s.Number())
	if err != nil {
		return nil, 0, err
	}
	list, err := doubts.Settle(books, scripts)
	if err == nil && list == nil {
		err = errors.New("that settles no payment which is still unassigned; see 'quorate succession unassigned'")
	}
	if err != nil {
		return nil, 0, err
	}
	if list, err = keepProven(ctx, s, doubts, books, list); err != nil {
		return nil, 0, err
	}
	if list, err = keepAdoptable(ctx, s, now, books, list); err != nil {
		return nil, 0, err
	}
	vote, later := succession.Spell(books, list)
	return vote, later, nil
}

// keepAdoptable leaves out the proven assignments whose ids the group lacks and can't add, and says what to do about those.
func keepAdoptable(ctx context.Context, s session, now review.Rules, books []succession.Told, list []charter.Assignment) ([]charter.Assignment, error) {
	lacking := map[bitcoin.Outpoint]bool{}
	for _, a := range list {
		lacking[a.Payment] = a.Request == charter.Uninherited
	}
	var obstacles []error
	for _, told := range books {
		if !lacking[told.Outpoint] {
			continue
		}
		lacking[told.Outpoint] = false
		obstacle, err := obstacleToAdopting(ctx, s, now, told)
		if err != nil {
			return nil, err
		} else if obstacle != "" {
			list = slices.DeleteFunc(list, func(a charter.Assignment) bool { return a.Payment == told.Outpoint })
			obstacles = append(obstacles, fmt.Errorf("the tag of %s proves that it paid %s's %q, so book that as paid. But it stays unassigned, since %s",
				told.Text(), told.Requester, told.ID, obstacle))
		}
	}
	if len(list) == 0 {
		return nil, errors.Join(obstacles...)
	}
	for _, obstacle := range obstacles {
		fmt.Fprintf(os.Stderr, "Note: %v.\n", obstacle)
	}
	return list, nil
}

func obstacleToAdopting(ctx context.Context, s session, now review.Rules, told succession.Told) (string, error) {
	_, name := request.SplitRequester(told.Requester)
	if !runsPlan(ctx, s, charter.FirstAdoptingPlan) {
		return "the group's plan can't add an id; upgrade every signer, and run this again", nil
	}
	if !slices.ContainsFunc(now.Policy.Requesters, func(r charter.Requester) bool { return r.Name == name }) {
		return "the policy has no such requester; list it, and run this again", nil
	}
	results, err := ask(ctx, s, func(ctx context.Context) ([]client.Result, error) { return s.StatusOf(ctx, name, told.ID) })
	if err != nil || results[0].Number == 0 {
		return "", err
	}
	return fmt.Sprintf("that id is recorded as request %d, which is %v", results[0].Number, results[0].Status), nil
}

// runsPlan reports whether any signer says that the group has reached a plan.
func runsPlan(ctx context.Context, s session, plan int) bool {
	reached := s.Charter().PlanVersion >= plan
	for signer := 0; signer < s.Charter().Size() && !reached; signer++ {
		health, err := ask(ctx, s, func(ctx context.Context) (client.Health, error) { return s.Health(ctx, signer) })
		reached = err == nil && health.PlanVersion >= plan
	}
	return reached
}

// keepProven leaves out the assignments that no tag can prove, and says so.
func keepProven(ctx context.Context, s session, doubts succession.Doubts, books []succession.Told, list []charter.Assignment) ([]charter.Assignment, error) {
	unprovable, err := checkTags(ctx, s, doubts, books, list)
	if err != nil || unprovable == nil {
		return list, err
	}
	if len(unprovable) == len(list) {
		return nil, unprovable
	}
	fmt.Fprintf(os.Stderr, "Note: %v.\n", unprovable)
	dropped := map[charter.Assignment]bool{}
	for _, a := range unprovable {
		dropped[a] = true
	}
	return slices.DeleteFunc(list, func(a charter.Assignment) bool { return dropped[a] }), nil
}

// checkTags holds assignments against the earlier groups' transactions. Only a group's charter has the key of their tags.
func checkTags(ctx context.Context, s session, doubts succession.Doubts, books []succession.Told, list []charter.Assignment) (all salvage.Unprovable, _ error) {
	nodes, err := s.openLedgers()
	if err != nil {
		return nil, err
	}
	defer nodes.close()
	for old, err := range succession.Forebears(s.Charter(), nodes.charterOf) {
		if err != nil {
			return nil, fmt.Errorf("the payments' tags must be checked: %w", err)
		}
		if err := nodes.search(ctx, old.Address(), make(ledger.Extent, s.Charter().Predecessor.Treasuries)); err != nil {
			return nil, err
		}
		list, err = salvage.CheckAssigned(ctx, nodes.of(old.Wallet().Script()), nodes.committeeOf(old.Address()), doubts, books, list)
		if some, ok := errors.AsType[salvage.Unprovable](err); ok {
			all, err = append(all, some...), nil
		}
		if err != nil || len(list) == 0 {
			return all, err
		}
	}
	return nil, fmt.Errorf("no earlier group's ledger has the payment %s; check the directory's ledgers", list[0].Payment.Text())
}

func printAssignments(list charter.Assignments) {
	for a := range list.Adoptions() {
		fmt.Fprintf(stdout, "  %s paid %s's %q, which is added as a request\n", a.Payment.Text(), a.Requester, a.ID)
	}
	for _, a := range list {
		switch {
		case !a.Numbered():
		case a.Request == 0 && list.Late():
			fmt.Fprintf(stdout, "  %s paid %d satoshis for no known id, and becomes unassigned\n", a.Payment.Text(), a.Amount)
		case a.Request == 0:
			fmt.Fprintf(stdout, "  %s paid no request\n", a.Payment.Text())
		default:
			fmt.Fprintf(stdout, "  %s paid request %d\n", a.Payment.Text(), a.Request)
		}
	}
}

// allAssigned reports whether none of the list's payments is unassigned any more, or if they are late, whether the group has them.
func allAssigned(ctx context.Context, s session, list charter.Assignments) (bool, error) {
	if list.Late() {
		left, err := untold(ctx, s, s.Number(), list)
		return len(left) == 0, err
	}
	listed := map[bitcoin.Outpoint]bool{}
	for _, a := range list {
		listed[a.Payment] = true
	}
	doubts, err := readDoubts(ctx, s, s.Number())
	return !slices.ContainsFunc(doubts.Payments, func(p handover.Payment) bool { return listed[p.Outpoint] }), err
}

// readTold returns the rows that have a txid.
func (f *recordFlags) readTold(listed *directory.Directory, network bitcoin.Network) (books []succession.Told, err error) {
	err = f.eachRow(listed, network, func(requester string, row payouts.Row) error {
		if row.TxID == "" {
			return nil
		}
		txid, err := bitcoin.ParseTxID(row.TxID)
		if err != nil {
			return fmt.Errorf("txid: %w; leave the cell empty if there is none", err)
		}
		vout, err := strconv.ParseUint(row.Vout, 10, 32)
		if err != nil {
			return fmt.Errorf("vout: %q is not the number of an output", row.Vout)
		}
		books = append(books, succession.Told{Requester: requester, ID: row.ID, Outpoint: bitcoin.Outpoint{TxID: txid, Index: uint32(vout)}})
		return nil
	})
	return books, err
}
