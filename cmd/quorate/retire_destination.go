package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/members"
	"quorate/internal/ops/succession"
	"quorate/internal/server/api/wire"
)

// withNeighbourFlags gives the flags of [vote.checkOtherGroupsTake] to a command whose vote names an address.
func withNeighbourFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String(successorFlag, "", "a `folder` with the directory of this group's successor, or of the group whose address it is, if your own doesn't list that")
	return withPredecessorFlags(cmd)
}

const adviceOnDoubt = "an address that is not P2WSH, or one of a running group that a directory lists"

// checkOtherGroupsTake fails if an address is one at which another group credits nothing, or may be.
func (v *vote) checkOtherGroupsTake(ctx context.Context, address string) error {
	script, _ := bitcoin.ParseAddress(v.Charter().Network, address) // the change has passed its check
	if !bitcoin.IsP2WSH(script) {
		return nil
	}
	known, err := v.knownGroups(v.cmd)
	if err != nil {
		return err
	}
	neighbours, addresses, err := v.listedNeighbours(ctx, known, address)
	if err != nil {
		return err
	}
	unlisted, err := v.unlistedNeighbours(ctx, known)
	if err != nil {
		return err
	}
	err = succession.CheckDestination(ctx, script, append(unlisted, neighbours...))
	if silent, ok := errors.AsType[succession.Unasked](err); ok {
		err = fmt.Errorf("%w\n%s", err, adviceOnSilence(addresses[silent.Name]))
	}
	if err != nil {
		return classify(fmt.Errorf("nothing was approved: %w", err))
	}
	return nil
}

// listedNeighbours also returns each one's own address, by name. The voter's group is among them, but other checks say what it bars.
func (v *vote) listedNeighbours(ctx context.Context, known knownGroups, address string) (all []succession.Neighbour, addresses map[string]string, err error) {
	own, addresses := v.Charter(), map[string]string{}
	for _, t := range known.listed {
		n := succession.Neighbour{Name: t.Name}
		if addresses[n.Name] != "" { // two directories may use one name
			n.Name = t.Charter.Address()
		}
		switch {
		case t.Charter.Network != own.Network:
			continue
		case t.Charter.Address() == own.Address():
			n.Present = func(context.Context) (*charter.Committee, error) { return v.Committee(), nil }
		case known.hasEnded(t.Charter.Address()):
			if n, err = v.endedNeighbour(ctx, n.Name, t, known); err != nil {
				return nil, nil, err
			}
		default:
			n = v.runningNeighbour(n.Name, t, address)
		}
		all, addresses[n.Name] = append(all, n), t.Charter.Address()
	}
	return all, addresses, nil
}

func (v *vote) runningNeighbour(name string, t *directory.Treasury, address string) succession.Neighbour {
	return succession.Neighbour{
		Name: name,
		Bars: func(ctx context.Context) (bool, error) {
			ctx, cancel := context.WithTimeout(ctx, v.timeout)
			defer cancel()
			return members.Bars(ctx, t, address)
		},
		Present: func(ctx context.Context) (*charter.Committee, error) {
			ctx, cancel := context.WithTimeout(ctx, v.timeout)
			defer cancel()
			return members.Present(ctx, t, 0)
		},
	}
}

// endedNeighbour trusts the files only of a group that the voter's own comes from, and only as far as its charter bears them out.
func (v *vote) endedNeighbour(ctx context.Context, name string, t *directory.Treasury, known knownGroups) (succession.Neighbour, error) {
	n, earlier := succession.Neighbour{Name: name, Ended: t.Committee()}, known.before(v.Charter())
	switch i := slices.IndexFunc(earlier, func(g succession.EarlierGroup) bool { return g.Address == t.Charter.Address() }); {
	case i < 0:
		n.Doubt = fmt.Errorf("the group %s has ended, and nothing proves that your files have all its wallets, so the address may be one of its own. Give %s",
			name, adviceOnDoubt)
	case !earlier[i].IsShownBy(n.Ended):
		n.Doubt = fmt.Errorf("the group %s has ended, and your files lack its wallet %d, so the address may be one of its own. "+
			"Name a folder with its directory and its latest charter.eras with --%s, or give %s", name, earlier[i].LastWallet, predecessorFlag, adviceOnDoubt)
	default:
		own, err := readSweeps(ctx, v.session)
		n.Inherited = own.watched
		return n, err
	}
	return n, nil
}

// unlistedNeighbours returns the groups that the voter's own charter and votes name, and no directory lists.
func (v *vote) unlistedNeighbours(ctx context.Context, known knownGroups) (all []succession.Neighbour, _ error) {
	for _, g := range known.before(v.Charter()) {
		if known.find(g.Address) == nil {
			all = append(all, succession.Neighbour{Doubt: fmt.Errorf("the address may be a closed one of %s, which the charter names among its predecessors, "+
				"and no directory lists. Name a folder with that group's directory and its latest charter.eras with --%s, or give %s", g.Address, predecessorFlag, adviceOnDoubt)})
		}
	}
	successor, err := v.readSuccessor(ctx)
	if successor != "" && known.find(successor) == nil {
		all = append(all, succession.Neighbour{Doubt: fmt.Errorf("the address may be in a wallet that this group's successor has closed, and the directory doesn't list "+
			"that group. Name a folder of the successor with --%s, or give %s", successorFlag, adviceOnDoubt)})
	}
	return all, err
}

// readSuccessor returns the address of the group that this one has voted to sweep to, if any.
func (v *vote) readSuccessor(ctx context.Context) (successor string, _ error) {
	rules, err := ask(ctx, v.session, v.RulesInForce)
	if err != nil || !rules.Closed {
		return "", err
	}
	swept := v.Client
	if rules.OneOfSeveral {
		swept = v.Treasury(client.All)
	}
	_, err = hasEnacted(ctx, v.session, swept, func(change wire.PendingChange) bool {
		if change.Action == charter.Sweep.String() {
			successor = change.Successor
		}
		return successor != ""
	})
	return successor, err
}
