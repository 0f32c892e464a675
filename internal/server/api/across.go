package api

import (
	"slices"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// This file has the reads that differ when they are of all treasuries.

func (c *call) checkTreasuries(asked wire.Lookup) error {
	switch {
	case c.treasury != request.All && asked.Treasuries != nil:
		return request.Errorf(request.CodeMalformed, "treasuries", "the path names the treasury: look up ids of several at ADDRESS.all")
	case c.treasury == request.All && len(asked.Treasuries) != len(asked.IDs):
		return request.Errorf(request.CodeMalformed, "treasuries", "give one treasury for each id")
	case slices.Contains(asked.Treasuries, request.All):
		return request.Errorf(request.CodeMalformed, "treasuries", "a treasury's number is at most %d", request.All-1)
	}
	return nil
}

// lookUpAcross answers for each id on its own. One in a treasury that doesn't list the key gets only an error.
func (c *call) lookUpAcross(asked wire.Lookup, w wish) error {
	requesters := make([]string, len(asked.IDs))
	_, err := c.holds(func(keys *access.Keys) bool {
		for i, treasury := range asked.Treasuries {
			requesters[i] = keys.Requester(c.credential.Key, treasury)
		}
		return !slices.Contains(requesters, "")
	})
	if err != nil {
		return err
	}
	answers, err := c.answersOf(requesters, asked.IDs)
	if err != nil {
		return err
	}
	c.await(answers, w, func(i int) string { return requesters[i] })
	keys := c.group.Keys() // the state that answered may have removed the key
	for i, treasury := range asked.Treasuries {
		if treasury >= keys.Treasuries() {
			answers[i] = request.Answer{Err: errNoTreasury}
		} else if requesters[i] == "" || keys.Requester(c.credential.Key, treasury) != requesters[i] {
			answers[i] = request.Answer{Err: errUnknownKey}
		}
		label(&answers[i], treasury, asked.IDs[i])
	}
	c.itemize(answers, w, request.Pending, orderTimeout)
	return c.results(answers, w.receipts)
}

// answersOf reads the ids that have a requester.
func (c *call) answersOf(requesters, ids []string) ([]request.Answer, error) {
	answers := make([]request.Answer, len(ids))
	var refs []request.Ref
	var places []int
	for i, requester := range requesters {
		if requester != "" {
			refs, places = append(refs, request.Ref{Requester: requester, ID: ids[i]}), append(places, i)
		}
	}
	if refs == nil {
		return answers, nil
	}
	records, err := c.records(refs)
	for i, r := range records {
		answers[places[i]].Record = r
	}
	return answers, err
}

// progress is a balance that says only how far the group has come.
func progress(c *call) error {
	if c.query.Has("epoch") {
		return request.Errorf(request.CodeMalformed, "epoch", "only one treasury's balance can be read at an epoch")
	}
	out, err := view(c, func(t *plan.View) (wire.Balance, error) {
		s := t.Summary()
		return wire.Balance{Epoch: s.Epoch, Position: s.Position, Height: s.Height, Cursor: s.Cursor}, nil
	})
	if err != nil {
		return err
	}
	return c.answer(out)
}

// names answers with the key's names in a page of treasuries.
func names(c *call) error {
	page, err := c.number("page", 0, 0, uint64(request.All/wire.NamesPage))
	if err != nil {
		return err
	}
	var out wire.Name
	keys, first := c.group.Keys(), uint32(page)*wire.NamesPage
	standings, _ := keys.Standings(c.credential.Key, first, wire.NamesPage)
	for _, s := range standings {
		i, list := int(s.Treasury-first), &out.Names
		if i >= wire.NamesPage || s.Requester == "" {
			continue
		}
		if keys.Requester(c.credential.Key, s.Treasury) == "" {
			list = &out.FormerNames
		}
		_, name := request.SplitRequester(s.Requester)
		*list = append(append(*list, make([]string, i-len(*list))...), name)
	}
	return c.answerAlone(out)
}
