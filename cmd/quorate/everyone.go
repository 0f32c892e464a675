package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// forEveryone returns a session in which an operator's key lists all requesters' requests, even if the policy lists it too.
func (s session) forEveryone(ctx context.Context) (session, error) {
	key := s.config.Key.Public().(ed25519.PublicKey)
	if _, operator := s.Charter().Member(key); !operator {
		return s, nil
	}
	_, now, err := readRules(ctx, s, s.RulesInForce)
	if err != nil {
		return s, err
	}
	if _, listed := now.Policy.Requester(key); listed {
		s.whose = wire.Everyone
	}
	return s, nil
}

// List is the client's, for the requesters that the session speaks of.
func (s session) List(ctx context.Context, q client.Query) (client.Page, error) {
	q.Requester = cmp.Or(q.Requester, s.whose)
	page, err := s.Client.List(ctx, q)
	if err == nil && len(page.Results) == 0 && q.Requester == wire.Everyone {
		err = checkListsEveryone(ctx, s.Client.List)
	}
	return page, err
}

// checkListsEveryone fails at signers of release 0.3.0, which take [wire.Everyone] for a requester that has sent nothing.
func checkListsEveryone(ctx context.Context, list func(context.Context, client.Query) (client.Page, error)) error {
	first, err := list(ctx, client.Query{Requester: wire.Everyone, Limit: 1})
	if err == nil && first.Next > 0 && len(first.Results) == 0 {
		return errors.New("signers of an earlier release can't show all requests to an operator's key that the policy lists too; use another operator's, or finish the upgrade")
	}
	return err
}
