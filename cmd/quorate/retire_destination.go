package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/members"
	"quorate/internal/ops/succession"
)

const endedFlag = "ended"

// checkOtherGroupsTake fails if a retirement's address is one at which another group of the directory credits nothing, or may be.
func (v *vote) checkOtherGroupsTake(ctx context.Context) error {
	all, _, err := v.loadDirectory()
	if err != nil {
		return err
	}
	own := v.Charter()
	ended, _ := v.cmd.Flags().GetStringSlice(endedFlag)
	for _, t := range all.Treasuries {
		if t.Charter.Predecessor.Salvage != "" {
			ended = append(ended, t.Charter.Predecessor.Address)
		}
	}
	var neighbours []succession.Neighbour
	addresses := map[string]string{}
	for _, t := range all.Treasuries {
		if t.Charter.Address() == own.Address() || t.Charter.Network != own.Network {
			continue
		}
		n := succession.Neighbour{Name: t.Name, Ended: slices.Contains(ended, t.Charter.Address())}
		n.Members = func(ctx context.Context) (*charter.Committee, error) {
			if n.Ended {
				return t.Committee(), nil
			}
			ctx, cancel := context.WithTimeout(ctx, v.timeout)
			defer cancel()
			return members.Present(ctx, t, 0)
		}
		neighbours, addresses[t.Name] = append(neighbours, n), t.Charter.Address()
	}
	script, _ := bitcoin.ParseAddress(own.Network, v.change.Successor) // the change has passed its check
	err = succession.CheckDestination(ctx, script, neighbours)
	if silent, ok := errors.AsType[succession.Unasked](err); ok {
		err = fmt.Errorf("%w\nRun this again once that group answers. Only if its signers have stopped for good, give --%s %s", err, endedFlag, addresses[silent.Name])
	}
	if err != nil {
		return classify(fmt.Errorf("nothing was approved: %w", err))
	}
	return nil
}
