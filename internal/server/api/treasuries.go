package api

import (
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// listTreasuries answers with a page of the treasuries that the reader may read.
func listTreasuries(c *call, who reader) error {
	from, limit, err := c.page("from", uint64(request.All-1))
	if err != nil {
		return err
	}
	if who.operator != "" { // who would take a part for the whole
		if err := c.widen(); err != nil {
			return err
		}
	}
	if err := c.expect(listWeight); err != nil {
		return err
	}
	out := wire.Treasuries{Next: uint32(from), More: true}
	for out.More && len(out.Treasuries) < limit {
		page := out // the read may outlast a view that has given up
		out, err = view(c, func(t *plan.View) (wire.Treasuries, error) {
			return c.extend(t, page, who, min(limit-len(page.Treasuries), treasuriesInTurn))
		})
		if err != nil {
			return err
		}
	}
	return c.answer(out)
}

// treasuriesInTurn is how many are read in one turn of the signer's loop. Each may be on the disk.
const treasuriesInTurn = 128

// extend adds up to n treasuries to a page.
func (c *call) extend(t *plan.View, page wire.Treasuries, who reader, n int) (wire.Treasuries, error) {
	numbers := c.readable(page.Next, t.Treasuries(), n+1)
	page.More = len(numbers) > n
	if c.overseesAmong(t.Treasuries()) {
		page.Count = t.Treasuries()
	}
	for _, number := range numbers[:min(n, len(numbers))] {
		a, err := t.Account(number)
		if err != nil {
			return page, err
		}
		rules := a.Rules()
		if name, listed := rules.Policy.Requester(c.credential.Key[:]); listed || who.operator != "" || rules.Policy.Reads(c.credential.Key[:]) {
			s, groupPaused := a.Summary(), t.Overview().GroupPaused
			page.Treasuries = append(page.Treasuries, wire.Treasury{
				Treasury: number, Requester: name, Version: rules.Version, Paused: rules.Paused || groupPaused, Closed: rules.Closed,
				Addresses: rules.Policy.Addresses, Balance: int64(s.Balance), Due: groupPaused && !rules.Paused && s.Waiting+s.HeldRequests > 0,
				Successors:        wire.Rules{Successor: rules.Successor, FormerSuccessors: rules.Former}.Successors(),
				OperatorApprovals: operatorApprovals(rules.Policy.Controls), HasScreened: s.Screened > 0,
				MovesWait: string(a.MovesWait()), Frozen: int64(s.Frozen), GivenUp: int64(s.Totals.GivenUp()),
			})
		}
		page.Next = number + 1
	}
	return page, nil
}

// readable returns up to limit of the numbers from one on that the reader may read, of a group with count treasuries.
func (c *call) readable(from, count uint32, limit int) (numbers []uint32) {
	switch {
	case c.overseesAmong(count):
		for n := from; n < count && len(numbers) < limit; n++ {
			numbers = append(numbers, n)
		}
	case c.treasury == request.All:
		numbers = c.group.Keys().Readable(c.credential.Key, from, limit)
	case from <= c.treasury: // its credential may be good for no other
		numbers = append(numbers, c.treasury)
	}
	return numbers
}

func operatorApprovals(c charter.Controls) int {
	if len(c.Approvers) > 0 {
		return 0
	}
	return c.Approvals
}
