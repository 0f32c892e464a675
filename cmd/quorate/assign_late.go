package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
	"quorate/internal/server/api/wire"
)

// A salvaged group's payment can be mined after its successor was founded. The old operators' checks then list it as
// late, and the successor is not resumed until a vote has told it of each.

func printLate(network bitcoin.Network, payments []succession.Late) {
	for _, late := range payments {
		fmt.Fprintln(stdout, "late     ", describePayment(network, late.Payment))
	}
}

// chooseLate returns the late payments of the session's treasury that no vote has had.
func chooseLate(cmd *cobra.Command, s session) (list charter.Assignments, err error) {
	if s.Charter().Predecessor.Salvage == "" {
		return nil, usageError("--%s is for the successor of a salvaged group", checksFlag)
	}
	err = withCurrentChecks(cmd.Context(), cmd, s, func(checks succession.Current, _ *ledgerNodes, _ ledger.Node) error {
		list, err = untold(cmd.Context(), s, s.Number(), checks.Late()[s.Number()])
		return err
	})
	if err == nil && len(list) == 0 {
		err = errors.New("the checks list no late payment that this treasury lacks")
	}
	return list, err
}

// untold returns those of a treasury's late payments that are not in the history of its rules.
func untold(ctx context.Context, s session, treasury uint32, late charter.Assignments) (charter.Assignments, error) {
	told := map[charter.Assignment]bool{}
	bare := func(a charter.Assignment) charter.Assignment { a.Request = 0; return a }
	_, err := hasEnacted(ctx, s, s.Treasury(treasury), func(change wire.PendingChange) bool {
		if list := charter.ReadChange(codec.NewReader(change.Assigns)).Assigns; list != nil {
			for _, a := range *list {
				told[bare(a)] = true
			}
		}
		return false
	})
	return slices.DeleteFunc(slices.Clone(late), func(a charter.Assignment) bool { return told[bare(a)] }), err
}

func checkLateAssigned(ctx context.Context, s session, late map[uint32]charter.Assignments) error {
	for _, n := range slices.Sorted(maps.Keys(late)) {
		if list, err := untold(ctx, s, n, late[n]); err != nil {
			return err
		} else if len(list) > 0 {
			return fmt.Errorf("the handover lacks %d late payments of treasury %d; vote 'quorate succession assign --treasury NAME.%[2]d --%s FOLDER' first", len(list), n, checksFlag)
		}
	}
	return nil
}
