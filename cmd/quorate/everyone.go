package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"slices"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// forEveryone returns a session in which an operator's or a reader's key lists all requesters' requests, even if it is or was one of them.
func (s session) forEveryone(ctx context.Context) (session, error) {
	key := s.config.Key.Public().(ed25519.PublicKey)
	if _, operator := s.Committee().Member(key); operator {
		s.whose = wire.Everyone
		return s, nil
	}
	if s.Number() == client.All {
		return s, nil
	}
	_, now, err := readRules(ctx, s, s.RulesInForce)
	if err == nil && now.Policy != nil && now.Policy.Reads(key) {
		s.whose = wire.Everyone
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
	if _, operator := s.Committee().Member(s.PublicKey()); err != nil || operator || wide.whose == "" && s.Number() != client.All {
		return wide, err
	}
	listings, err := ask(ctx, s, s.ownListings)
	if err != nil {
		return s, err
	}
	if !slices.ContainsFunc(listings, func(l wire.Listing) bool { return l.Requester != "" }) {
		s.whose = wire.Everyone
	} else if i := slices.IndexFunc(listings, func(l wire.Listing) bool { return l.Requester != "" && l.Reads }); i >= 0 {
		fmt.Fprintf(os.Stderr, "Where this key is or was a requester's, these are only %s's requests. For all that it may read, give --requester '*'.\n", listings[i].Requester)
	}
	return s, nil
}

// ownListings returns the places of the session's key in all treasuries, or in the one that it reads.
func (s session) ownListings(ctx context.Context) ([]wire.Listing, error) {
	if s.Number() == client.All {
		all, err := s.Listings(ctx)
		return all.Listings, err
	}
	own, err := s.Name(ctx)
	return []wire.Listing{{Treasury: s.Number(), Requester: cmp.Or(own.Name, own.Former), Reads: true}}, err
}

// List is the client's, for the requesters that the session speaks of.
func (s session) List(ctx context.Context, q client.Query) (client.Page, error) {
	q.Requester = cmp.Or(q.Requester, s.whose)
	return s.Client.List(ctx, q)
}
