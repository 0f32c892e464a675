package treasury

import (
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// This file shows a plan with one treasury as a group of treasuries.

// Account is a view of one treasury.
type Account struct{ *Treasury }

// Overview sums up a group's treasuries.
type Overview struct {
	Treasuries, Paused      uint32
	GroupPaused             bool
	Totals                  Totals
	Waiting, Held, InFlight uint64
}

// Treasuries returns how many the group has.
func (t *Treasury) Treasuries() uint32 { return 1 }

// Account returns the numbered treasury.
func (t *Treasury) Account(n uint32) (Account, error) {
	if n >= t.Treasuries() {
		return Account{}, request.ErrUnknownTreasury
	}
	return Account{t}, nil
}

// Overview returns the group's sums.
func (t *Treasury) Overview() Overview {
	s := t.Summary()
	return Overview{Treasuries: 1, Totals: s.Totals, Waiting: s.Waiting, Held: s.HeldRequests, InFlight: s.InFlight}
}

// GroupRules returns the group's own rules.
func (t *Treasury) GroupRules() Rules { return Rules{} }

// Created returns the latest creations of treasuries.
func (t *Treasury) Created() []charter.Created { return nil }

// Extent returns how far the group has come.
func (t *Treasury) Extent() Extent {
	totals := t.Summary().Totals
	return totals.Extent(t.Requests())
}
