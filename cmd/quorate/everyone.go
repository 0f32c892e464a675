package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"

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

// forReading is [session.forEveryone] for a command that prints ids, unless it names a requester. A requester's key that has
// become a reader's keeps to its old name, or its scripts would take another requester's ids for their own.
func (s session) forReading(ctx context.Context, named string) (session, error) {
	if named != "" {
		return s, nil
	}
	wide, err := s.forEveryone(ctx)
	if _, operator := s.Charter().Member(s.PublicKey()); err != nil || operator || wide.whose == "" {
		return wide, err
	}
	own, err := ask(ctx, s, s.Name)
	if err != nil || own.Former == "" {
		return wide, err
	}
	fmt.Fprintf(os.Stderr, "This key was a requester's, so these are only %s's requests. For everyone's, give --requester '*'.\n", own.Former)
	return s, nil
}

// List is the client's, for the requesters that the session speaks of.
func (s session) List(ctx context.Context, q client.Query) (client.Page, error) {
	q.Requester = cmp.Or(q.Requester, s.whose)
	return s.Client.List(ctx, q)
}
