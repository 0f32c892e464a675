package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"quorate/client"
	"quorate/internal/identity/directory"
	"quorate/internal/server/api/wire"
)

// A group's bare name stands for its treasury 0. Its reader may take the answer for the whole group's, so it is told otherwise.

type sessionWork = func(ctx context.Context, s session, args []string) error

// ofOneTreasury has a command say so if it covers only treasury 0 of several, and nobody has asked for that one.
func ofOneTreasury(work sessionWork) sessionWork {
	return func(ctx context.Context, s session, args []string) error {
		return s.notingOthers(ctx, func() error { return work(ctx, s, args) }, nil)
	}
}

// notingOthers finds out beside the work whether there are other treasuries. If so it says that, and then calls more unless it is nil.
func (s session) notingOthers(ctx context.Context, work func() error, more func(ctx context.Context, group string)) error {
	group, bare := s.bareName()
	if !bare {
		return work()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	noted := make(chan struct{})
	go func() {
		defer close(noted)
		if rules, err := ask(ctx, s, s.RulesInForce); err != nil || !rules.OneOfSeveral { // the work meets any error too
			return
		}
		fmt.Fprintf(os.Stderr, "This covers only treasury 0, and the group has others. Name one with --treasury %s.N.\n", group)
		if more != nil {
			more(ctx, group)
		}
	}()
	err := work()
	if exit, _ := errors.AsType[exitError](err); exit.code == exitUnknown || exit.code == exitUsage {
		cancel()
	}
	<-noted
	return err
}

// bareName returns the group's name, and reports whether --treasury has only that, or is not given.
func (f *treasuryFlags) bareName() (group string, bare bool) {
	path, err := f.directoryFile()
	if err != nil || f.number != 0 {
		return "", false
	}
	all, err := directory.Load(path)
	if err != nil {
		return "", false
	}
	named, _ := all.Find(f.treasury)
	if named == nil {
		return "", false
	}
	return named.Name, true
}

// mostNamed is how many treasuries a note lists.
const mostNamed = 20

// noteFrozenElsewhere names the treasuries after the first that have frozen deposits, of those that the key may list.
func (s session) noteFrozenElsewhere(ctx context.Context, group string) {
	s.Client = s.Treasury(client.All)
	var numbers []string
	count := 0
	err := visitTreasuries(ctx, s, func(t wire.Treasury) error {
		if t.Treasury == 0 || t.Frozen == 0 {
			return nil
		}
		count++
		if count <= mostNamed {
			numbers = append(numbers, group+"."+strconv.Itoa(int(t.Treasury)))
		}
		return nil
	})
	if count > mostNamed {
		numbers = append(numbers, fmt.Sprintf("and %d more, which 'quorate wallet waiting' lists", count-mostNamed))
	}
	if count > 0 {
		fmt.Fprintf(os.Stderr, "These have frozen deposits: %s.\n", strings.Join(numbers, ", "))
	}
	if err != nil && ctx.Err() == nil {
		fmt.Fprintf(os.Stderr, "Which of them have frozen deposits is not known: %v\n", err)
	}
}
