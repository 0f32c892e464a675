package main

import (
	"cmp"
	"context"
	"crypto/ed25519"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// forEveryone returns a session in which an operator's or a reader's key lists all requesters' requests, even if it is one of them.
func (s session) forEveryone(ctx context.Context) (session, error) {
	key := s.config.Key.Public().(ed25519.PublicKey)
	_, operator := s.Charter().Member(key)
	if !operator && s.Number() == client.All {
		return s, nil
	}
	_, now, err := readRules(ctx, s, s.RulesInForce)
	if err != nil || now.Policy == nil {
		return s, err
	}
	if _, listed := now.Policy.Requester(key); listed && operator || now.Policy.Reads(key) {
		s.whose = wire.Everyone
	}
	return s, nil
}

// List is the client's, for the requesters that the session speaks of.
func (s session) List(ctx context.Context, q client.Query) (client.Page, error) {
	q.Requester = cmp.Or(q.Requester, s.whose)
	return s.Client.List(ctx, q)
}
