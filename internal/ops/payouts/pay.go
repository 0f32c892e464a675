package payouts

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// window is how many rows may await their acknowledgement. It keeps a large file from crowding out
// the treasury's other requests.
const window = 4000

// answer is one call of the client's callback.
type answer struct {
	row    int
	result client.Result
	err    error
}

// Pay sends every row that has not reached the status until (Confirmed, or else just acknowledged), and returns
// when each has, or was turned down, or ctx ends. It calls progress with the number of such rows
// after every answer.
//
// If a new row is refused, the treasury has changed since [Prepare]. Pay then sends no more, so
// that the other ids are not used up too.
func (p *Plan) Pay(ctx context.Context, until client.Status, progress func(done int)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, 2*len(p.Rows)) // room for all, because a callback must not block
	acknowledged := make([]bool, len(p.Rows))
	unsent := p.due(until)
	open, unfinished, done := 0, 0, len(p.Rows)-len(unsent)
	send := func(rows []int) {
		list := make([]client.Sending, len(rows))
		for i, row := range rows {
			list[i] = p.sending(row, answers)
		}
		open, unfinished = open+len(rows), unfinished+len(rows)
		p.client.SendTogether(ctx, list)
	}
	if fresh := p.due(client.Pending); fitOneBatch(fresh) && ctx.Err() == nil {
		send(fresh)
		unsent = slices.DeleteFunc(unsent, func(row int) bool { return p.isDue(row, client.Pending) })
	}
	for len(unsent)+unfinished > 0 && ctx.Err() == nil {
		if len(unsent) > 0 && open < window {
			send(unsent[:1])
			unsent = unsent[1:]
			continue
		}
		select {
		case <-ctx.Done():
		case a := <-answers:
			first := !acknowledged[a.row]
			if acknowledged[a.row] = true; first {
				open--
			}
			last := a.err != nil || a.result.Status == client.Confirmed
			if until == client.Confirmed && last || until != client.Confirmed && first {
				unfinished, done = unfinished-1, done+1
			}
			if a.result.Status == client.Refused {
				unsent = nil
			}
			p.record(a)
			progress(done)
		}
	}
	progress(done)
}

// Refresh looks up the rows that are acknowledged and not final, since [Plan.Pay] hears nothing between those two answers.
// It calls alive after each part.
func (p *Plan) Refresh(ctx context.Context, alive func()) error {
	open := slices.DeleteFunc(p.due(client.Confirmed), func(row int) bool { return p.Results[row].Status == client.Unknown })
	for rows := range slices.Chunk(open, wire.MaxIDs) {
		ids := make([]string, len(rows))
		for i, row := range rows {
			ids[i] = p.Rows[row].ID
		}
		found, err := p.client.Status(ctx, ids...)
		if err != nil {
			return err
		}
		for i, row := range rows {
			if found[i].Status >= p.Results[row].Status {
				p.record(answer{row: row, result: found[i]})
			}
		}
		alive()
	}
	return nil
}

func (p *Plan) sending(row int, answers chan<- answer) client.Sending {
	return client.Sending{
		Withdrawal: p.Rows[row].Withdrawal, Treasury: p.client.Number(),
		Progress: func(r client.Result, err error) { answers <- answer{row, r, err} },
	}
}

func (p *Plan) withdrawals(rows []int) []client.Withdrawal {
	list := make([]client.Withdrawal, len(rows))
	for i, row := range rows {
		list[i] = p.Rows[row].Withdrawal
	}
	return list
}

// fitOneBatch reports whether these new rows are sent together, and so are judged just as they were estimated.
func fitOneBatch(rows []int) bool { return len(rows) > 0 && len(rows) <= client.MaxTogether }

func (p *Plan) isDue(row int, until client.Status) bool {
	return p.Results[row].Status < until && p.Results[row].Status != client.Refused
}

// due returns the rows to send, from the largest amount down, as [treasury.Overhead] assumes.
func (p *Plan) due(until client.Status) (rows []int) {
	for row := range p.Results {
		if p.isDue(row, until) {
			rows = append(rows, row)
		}
	}
	slices.SortStableFunc(rows, func(a, b int) int { return cmp.Compare(p.Rows[b].Amount, p.Rows[a].Amount) })
	return rows
}

func (p *Plan) record(a answer) {
	if a.err == nil {
		if known := p.Results[a.row]; known.Status == a.result.Status {
			a.result.Waiting = cmp.Or(a.result.Waiting, known.Waiting)
		}
		p.Results[a.row] = a.result
	} else if no, ok := errors.AsType[*client.Error](a.err); ok && no.Code == client.CodeConflict { // the result is another payment's
		p.Results[a.row] = client.Result{Status: client.Refused, Error: wire.NewError(no)}
	} else if ok && a.result.Status == client.Refused {
		a.result.Error = wire.NewError(no)
		p.Results[a.row] = a.result
	} else if ok && p.Results[a.row].Status == client.Unknown {
		p.Results[a.row].Error = wire.NewError(no) // why the row is still open
	}
	// Any other error leaves the last known status, and the next run finds out more. That goes for a
	// removed key too: the row may have been admitted before.
}

// Tally counts rows by outcome.
type Tally struct {
	Confirmed int `json:"confirmed"`
	Pending   int `json:"pending"` // acknowledged, and not final
	Refused   int `json:"refused"` // also conflicts
	Unknown   int `json:"unknown"` // not sent, or sent and not answered
}

// Tally counts the rows as they now stand.
func (p *Plan) Tally() Tally {
	var t Tally
	for _, r := range p.Results {
		switch r.Status {
		case client.Confirmed:
			t.Confirmed++
		case client.Refused:
			t.Refused++
		case client.Unknown:
			t.Unknown++
		default:
			t.Pending++
		}
	}
	return t
}
