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

// forReading is [session.forEveryone] for a command that prints ids, unless it names a requester. A reader's key that is or
// was a requester's keeps to that name, or its scripts would take another requester's ids for their own.
func (s session) forReading(ctx context.Context, named string) (session, error) {
	if named != "" {
		return s, nil
	}
	wide, err := s.forEveryone(ctx)
	if _, operator := s.Charter().Member(s.PublicKey()); err != nil || operator || wide.whose == "" && s.Number() != client.All {
		return wide, err
	}
	own, err := ask(ctx, s, s.ownName)
	if err != nil || own == "" {
		return wide, err
	}
	fmt.Fprintf(os.Stderr, "Where this key is or was a requester's, these are only %s's requests. For all that it may read, give --requester '*'.\n", own)
	return s, nil
}

// ownName returns the name that the session's key has or had as a requester, or among all treasuries
// the first where it could read more.
func (s session) ownName(ctx context.Context) (string, error) {
	if s.Number() != client.All {
		own, err := s.Name(ctx)
		return cmp.Or(own.Name, own.Former), err
	}
	all, err := s.Listings(ctx)
	for _, l := range all.Listings {
		if l.Requester != "" && l.Reads {
			return l.Requester, nil
		}
	}
	return "", err
}

// List is the client's, for the requesters that the session speaks of.
func (s session) List(ctx context.Context, q client.Query) (client.Page, error) {
	q.Requester = cmp.Or(q.Requester, s.whose)
	return s.Client.List(ctx, q)
}
