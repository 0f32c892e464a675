package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/identity/directory"
	"quorate/internal/ops/fleet"
)

// A fleetVoter is an operator who casts one vote in many groups.
type fleetVoter struct {
	dir      *string
	operator string
	flags    clientFlags
}

func newFleetVoter(cmd *cobra.Command, dir *string) *fleetVoter {
	v := &fleetVoter{dir: dir}
	cmd.Flags().StringVar(&v.operator, "operator", "", "your own `name`")
	cmd.Flags().StringVar(&v.flags.key, "key", "", "your key `file` for all those groups (default: each one's in your hosts' folders)")
	v.flags.bindTimeout(cmd)
	passphraseFlag(cmd, &v.flags.lock)
	cobra.CheckErr(cmd.MarkFlagRequired("operator"))
	return v
}

// inEach votes in the concerned groups in which the operator has a seat, and returns their number. One that fails holds up no other.
func (v *fleetVoter) inEach(ctx context.Context, concerns func(group string) bool, vote func(s session, group string) error) (groups int, _ error) {
	plan, err := fleet.Open(*v.dir)
	if err != nil {
		return 0, err
	}
	listed, err := directory.Load(filepath.Join(*v.dir, directory.FileName))
	if err != nil {
		return 0, err
	}
	var failed []string
	f, commonKey := &v.flags, v.flags.key
	for i := range plan.Treasuries {
		t := &plan.Treasuries[i]
		if !concerns(t.Name) || plan.SeatOf(t, v.operator) < 0 && t.Joining == nil {
			continue
		}
		err := classify(t.Refresh(ctx, listed))
		seat := plan.SeatOf(t, v.operator)
		if err == nil && seat < 0 {
			continue
		}
		groups++
		fmt.Fprintf(stdout, "%s: ", t.Name)
		var s session
		if err == nil {
			f.dir, f.treasury, f.key = *v.dir, t.Name, cmp.Or(commonKey, t.KeyFile(*v.dir, seat))
			s, err = f.connect(asOperator)
		}
		if err == nil {
			err = vote(s, t.Name)
			s.Close()
		}
		if err != nil {
			fmt.Fprintln(stdout, "failed")
			fmt.Fprintf(os.Stderr, "%s: %v\n", t.Name, err)
			failed = append(failed, t.Name)
		}
	}
	if failed != nil {
		return groups, fmt.Errorf("the vote failed in %d of %d groups: %s", len(failed), groups, strings.Join(failed, ", "))
	}
	return groups, nil
}
