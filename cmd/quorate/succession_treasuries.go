package main

import (
	"context"
	"fmt"
	"os"

	"quorate/client"
	"quorate/internal/ops/succession"
	"quorate/internal/server/api/wire"
)

// atFirst returns the session for treasury 0, through which a whole group's handover is read.
func (s session) atFirst() session {
	s.Client = s.Treasury(0)
	return s
}

// checkWhole keeps a vote of a succession from naming one of several treasuries, or all of one, which the group would ignore.
func checkWhole(ctx context.Context, s session) error {
	rules, err := ask(ctx, s, s.RulesInForce)
	if err == nil && (rules.OneOfSeveral || rules.Treasuries == 1) {
		return usageError("a group hands over as a whole, so name it with no suffix; 'quorate treasury retire' ends one treasury")
	}
	return err
}

// checkOperators fails if a successor with so many couldn't take over every policy. The close fixes those, but for
// treasury 0's, so afterwards it would be too late to say so.
func checkOperators(ctx context.Context, s session, operators int) (err error) {
	var most wire.Treasury
	for page := (client.Treasuries{Next: 1, More: s.Number() == client.All}); page.More; {
		from := page.Next
		if page, err = ask(ctx, s, func(ctx context.Context) (client.Treasuries, error) { return s.Treasuries(ctx, from, wire.MaxPage) }); err != nil {
			return err
		}
		for _, t := range page.Treasuries {
			if t.OperatorApprovals > most.OperatorApprovals {
				most = t
			}
		}
	}
	if most.OperatorApprovals > max(operators, 1) {
		return usageError("treasury %d needs the approvals of %d operators, so the successor must have as many; "+
			"give its number with --operators, or first lower approvals in that policy", most.Treasury, most.OperatorApprovals)
	}
	return nil
}

func warnOfOutdated(sum succession.Summary) {
	if sum.Outdated != "" {
		fmt.Fprintf(os.Stderr, "The rules of these treasuries have changed since the close: %v. The successor begins with the earlier ones, "+
			"so repeat those votes there before you resume it.\n", sum.Outdated)
	}
}

// readEstate returns the treasuries in a handover file, if there is a file and it has several.
func readEstate(path string) (e succession.Estate, err error) {
	if path == "" {
		return e, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return e, err
	}
	defer func() { _ = file.Close() }()
	if e, err = succession.ReadEstate(file); err != nil {
		return e, fmt.Errorf("%s: %w", path, err)
	}
	return e, nil
}
