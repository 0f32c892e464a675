package admin

import (
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// pageRows is how many treasuries the page lists. Each refresh reads them on the signer's loop.
const pageRows = 20

// treasuryPage is the part of the list of treasuries that holds the one that is shown.
type treasuryPage struct {
	Rows           []treasuryRow
	Earlier, Later *uint32          // the first of the parts beside it, if there are any
	InReview       []request.Record // the oldest pending requests of the one that is shown
	Group          treasury.Rules
}

type treasuryRow struct {
	Number  uint32
	Rules   treasury.Rules
	Summary treasury.Summary
}

func readTreasuries(t *plan.View, shown uint32) (p treasuryPage, _ error) {
	first := shown - shown%pageRows
	if shown >= t.Treasuries() {
		return p, request.ErrUnknownTreasury
	}
	p.Group = t.GroupRules()
	for n := first; n < min(first+pageRows, t.Treasuries()); n++ {
		a, err := t.Account(n)
		if err != nil {
			return p, err
		}
		p.Rows = append(p.Rows, treasuryRow{n, a.Rules(), a.Summary()})
		if n != shown {
			continue
		}
		if p.InReview, err = a.InReview(pageRows); err != nil {
			return p, err
		}
	}
	if first > 0 {
		p.Earlier = new(first - pageRows)
	}
	if first+pageRows < t.Treasuries() {
		p.Later = new(first + pageRows)
	}
	return p, nil
}
