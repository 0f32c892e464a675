package admin

import (
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// pageRows is how many treasuries the page lists. Each refresh reads them on the signer's loop.
const pageRows = 20

// treasuryPage is a part of the list of treasuries, and the one that is shown in full.
type treasuryPage struct {
	Rows           []treasuryRow
	Earlier, Later *uint32          // the first of the parts beside it, if there are any
	InReview       []request.Record // the oldest pending requests of the one that is shown
	Group          treasury.Rules
	shown          treasuryRow
}

type treasuryRow struct {
	Number  uint32
	Rules   treasury.Rules
	Summary treasury.Summary
}

func readRow(a treasury.Account, n uint32) treasuryRow { return treasuryRow{n, a.Rules(), a.Summary()} }

func readTreasuries(t *plan.View, shown, listed uint32) (p treasuryPage, _ error) {
	if shown >= t.Treasuries() {
		return p, request.ErrUnknownTreasury
	}
	a, err := t.Account(shown)
	if err != nil {
		return p, err
	}
	p.Group, p.shown = t.GroupRules(), readRow(a, shown)
	if p.InReview, err = a.InReview(pageRows); err != nil {
		return p, err
	}
	first := min(listed, t.Treasuries()-1) / pageRows * pageRows
	for n := first; n < min(first+pageRows, t.Treasuries()); n++ {
		if a, err = t.Account(n); err != nil {
			return p, err
		}
		p.Rows = append(p.Rows, readRow(a, n))
	}
	if first > 0 {
		p.Earlier = new(first - pageRows)
	}
	if first+pageRows < t.Treasuries() {
		p.Later = new(first + pageRows)
	}
	return p, nil
}
