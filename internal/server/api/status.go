package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

func statusOfQuery(c *call, who reader) error {
	return c.lookup(who, "id", wire.Lookup{IDs: c.query.Values["id"]})
}

func statusOfBody(c *call, who reader) error {
	text, err := c.body()
	if err != nil {
		return err
	}
	var body wire.Lookup
	if err := decode(text, &body); err != nil {
		return err
	}
	return c.lookup(who, "ids", body)
}

func (c *call) lookup(who reader, field string, asked wire.Lookup) error {
	scope, err := c.scope(who)
	if err != nil {
		return err
	}
	if scope.Requester == "" && scope.Key == nil || scope.Wide {
		return request.Errorf(request.CodeMalformed, "requester", "ids belong to a requester, so an operator or a reader must name one, at its treasury's path")
	}
	if err := cmp.Or(checkIDs(field, asked.IDs), c.checkTreasuries(asked)); err != nil {
		return err
	}
	w, err := c.parseWish()
	if err != nil {
		return err
	}
	if err := c.expect(len(asked.IDs)); err != nil {
		return err
	}
	if scope.Key != nil {
		return c.lookUpAcross(asked, w)
	}
	records, err := c.records(request.Refs(scope.Requester, asked.IDs...))
	if err != nil {
		return err
	}
	answers := appendAnswers(nil, records)
	for i, r := range records {
		if r.Ambiguous != nil && c.r.Header.Get(wire.HeaderItemErrors) != wire.WithItemErrors {
			// Earlier clients take an error beside unknown for a lie.
			return request.Errorf(request.CodeAmbiguous, field, "%q is ambiguous: %s", asked.IDs[i], r.Ambiguous.Message)
		}
		label(&answers[i], c.treasury, asked.IDs[i])
	}
	c.await(answers, w, func(int) string { return scope.Requester })
	c.itemize(answers, w, request.Pending, orderTimeout)
	return c.results(answers, w.receipts)
}

func checkIDs(field string, ids []string) error {
	if len(ids) == 0 {
		return request.Errorf(request.CodeMalformed, field, "give at least one id")
	}
	if len(ids) > wire.MaxIDs {
		return request.Errorf(request.CodeTooLarge, field, "a look-up holds at most %d ids", wire.MaxIDs)
	}
	for i, id := range ids {
		if bad := request.CheckID(id); bad != nil {
			return request.Errorf(bad.Code, field, "entry %d: %s", i+1, bad.Message)
		}
	}
	return nil
}

func (c *call) records(refs []request.Ref) ([]request.Record, error) {
	ctx, cancel := c.ordering()
	defer cancel()
	return c.group.Lookup(ctx, refs)
}

// wish is the status that a call wants its requests to reach, how long it gives them, and whether it
// wants proof.
type wish struct {
	status   request.Status
	timeout  time.Duration
	receipts bool
}

func (c *call) parseWish() (w wish, err error) {
	w.receipts, err = c.flag("receipts", false)
	if err != nil {
		return w, err
	}
	if w.status, err = c.status("wait"); err != nil {
		return w, err
	}
	if w.status == request.Refused {
		return w, request.Errorf(request.CodeMalformed, "wait", "wait for received, committed, submitted or confirmed: a refusal ends any wait")
	}
	ms, err := c.number("timeout_ms", uint64(defaultWait.Milliseconds()), 1, uint64(wire.MaxWait.Milliseconds()))
	w.timeout = time.Duration(ms) * time.Millisecond
	return w, err
}

// awaitAgain is the pause before a wait is taken up again at a signer that turned it away.
const awaitAgain = 100 * time.Millisecond

// await moves the answers on, until each live request has the wanted status or time is up. It
// can't fail: the answers are already true, and an error would hide an acknowledgement.
func (c *call) await(answers []request.Answer, w wish, requester func(answer int) string) {
	var behind []*request.Answer
	var refs []request.Ref
	for i := range answers {
		if a := &answers[i]; a.Status != request.Unknown && a.Status < w.status && !a.Conflict {
			behind, refs = append(behind, a), append(refs, request.Ref{Requester: requester(i), ID: a.ID})
		}
	}
	if len(refs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), w.timeout)
	defer cancel()
	records, err := c.group.Await(ctx, refs, w.status)
	for err != nil && sleep.For(ctx, awaitAgain) { // the signer lost its quorum or is catching up, which may pass
		records, err = c.group.Await(ctx, refs, w.status)
	}
	late := err != nil
	if late && c.r.Context().Err() == nil {
		records, err = c.records(refs) // how far they came, and why they wait
	}
	if why, ok := errors.AsType[*request.Error](err); ok {
		for _, a := range behind {
			a.Waiting = why.Message
		}
	}
	for i, r := range records {
		if late && w.receipts && r.Status == request.Confirmed && r.Proof.Source == nil {
			behind[i].Waiting = "its confirmation waits for a receipt" // the earlier answer stands
		} else if r.Ambiguous == nil { // under rules 2, a retry doesn't claim what it finds
			behind[i].Record = r
		}
	}
}
