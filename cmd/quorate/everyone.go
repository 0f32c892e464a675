package main

import (
	"cmp"
	"context"
	"crypto/ed25519"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// forEveryone returns a session in which an operator's or a reader's key lists all requesters' requests, even if it is or was one of them.
func (s session) forEveryone(ctx context.Context) (session, error) {
	key := s.config.Key.Public().(ed25519.PublicKey)
	_, operator := s.Charter().Member(key)
	if s.Number() == client.All {
		if operator {
			s.whose = wire.Everyone
		}
		return s, nil
	}
	_, now, err := readRules(ctx, s, s.RulesInForce)
	if err != nil || now.Policy == nil {
		return s, err
	}
	if _, listed := now.Policy.Requester(key); listed && operator || now.Policy.Reads(key) {
		s.whose = wire.Everyone
	} else if operator {
		var own client.Name
		if own, err = ask(ctx, s, s.Name); own.Former != "" {
			s.whose = wire.Everyone
		}
	}
	return s, err
}

// List is the client's, for the requesters that the session speaks of.
func (s session) List(ctx context.Context, q client.Query) (client.Page, error) {
	q.Requester = cmp.Or(q.Requester, s.whose)
	return s.Client.List(ctx, q)
}
