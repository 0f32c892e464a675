package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/fleet"
)

// countFlags say how 'fleet place' asks a group for the count of its treasuries.
type countFlags struct {
	keys, unfounded []string
	lock            keys.Lock
	timeout         time.Duration
}

func (f *countFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&f.keys, "key", nil, "an operator's key `file`, or GROUP=FILE for one group, if the hosts' folders have none")
	flags.StringSliceVar(&f.unfounded, "unfounded", nil, "`groups` that have never run, and so are not asked")
	flags.DurationVar(&f.timeout, "timeout", 10*time.Second, "how long a group may take to answer")
	passphraseFlag(cmd, &f.lock)
}

// keyFor returns the one that a flag names, or else one of the group's that its hosts' folders have.
func (f *countFlags) keyFor(dir string, group *fleet.Treasury) string {
	var own, common string
	for _, value := range f.keys {
		if name, file, named := strings.Cut(value, "="); !named {
			common = value
		} else if name == group.Name {
			own = file
		}
	}
	for seat := range group.Signers {
		if file := group.KeyFile(dir, seat); exists(file) {
			return cmp.Or(own, common, file)
		}
	}
	return cmp.Or(own, common)
}

// ask goes by the directory of the last placement.
func (f *countFlags) ask(ctx context.Context, dir, group string, placed *fleet.Treasury) (uint32, error) {
	if slices.Contains(f.unfounded, group) {
		return 0, nil
	} else if placed == nil {
		return 0, fmt.Errorf("it has no hosts to ask yet. Place it without the new rows, start it, and then add those. Only if it has never run, give --unfounded %s", group)
	}
	if listed, err := directory.Load(filepath.Join(dir, directory.FileName)); err == nil {
		_ = placed.Refresh(ctx, listed) // if the group doesn't answer, the question below says so
	}
	var rules client.Rules
	flags := clientFlags{treasuryFlags: treasuryFlags{dir: dir, treasury: group}, key: f.keyFor(dir, placed), lock: keys.Lock{File: f.lock.File, Command: f.lock.Command}, timeout: f.timeout}
	s, err := flags.connect(asOperator)
	if err == nil {
		defer s.Close()
		rules, err = ask(ctx, s, s.Treasury(client.All).RulesInForce)
	}
	if err != nil {
		return 0, fmt.Errorf("%w\nThe group must be running, and the key must be one of its operators'. Only if it has never run, give --unfounded %s", err, group)
	}
	return rules.Treasuries, nil
}
