package payouts

import (
	"context"
	"errors"
	"io"
	"strconv"

	"quorate/client"
	"quorate/internal/api/wire"
	"quorate/internal/outfile"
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

// Pay sends every row that has not reached the status until (Received or Confirmed), and returns
// when each has, or was turned down, or ctx ends. It calls progress with the number of such rows
// after every answer.
func (p *Plan) Pay(ctx context.Context, until client.Status, progress func(done int)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, 2*len(p.Rows)) // room for all, because a callback must not block
	acknowledged := make([]bool, len(p.Rows))
	next, open, done := 0, 0, 0
	for done < len(p.Rows) && ctx.Err() == nil {
		if next < len(p.Rows) && open < window {
			row := next
			next++
			// A refusal is sent again, since the client believes one only from several signers.
			if status := p.Results[row].Status; status >= until && status != client.Refused {
				done++
				continue
			}
			open++
			p.Results[row].Error = nil
			p.client.Send(ctx, p.Rows[row].Withdrawal, func(r client.Result, err error) { answers <- answer{row, r, err} })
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
				done++
			}
			p.record(a)
			progress(done)
		}
	}
	progress(done)
}

func (p *Plan) record(a answer) {
	if a.err == nil {
		p.Results[a.row] = a.result
	} else if no, ok := errors.AsType[*client.Error](a.err); ok && (a.result.Status == client.Refused || no.Code == client.CodeConflict) {
		p.Results[a.row] = client.Result{Status: client.Refused, Error: wire.NewError(no)}
	}
	// Any other error leaves what was last known, and the next run finds out more. That goes for a
	// removed key too: the row may have been admitted before.
}

// Tally counts rows by outcome.
type Tally struct {
	Confirmed int `json:"confirmed"`
	Pending   int `json:"pending"` // acknowledged, so it will be paid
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

var resultColumns = []string{"row", "id", "address", "amount", "status", "txid", "error"}

// ResultFile is the kind of file that WriteResults writes.
var ResultFile = outfile.CSV("a file of payout results", resultColumns)

// WriteResults writes every row with its outcome, as a file that Read accepts too.
func (p *Plan) WriteResults(w io.Writer) error {
	out := NewSheet(w, resultColumns)
	for i, row := range p.Rows {
		r := p.Results[i]
		status, code := r.Status.String(), ""
		if r.Error != nil {
			if code = string(r.Error.Code); r.Error.Code == client.CodeConflict {
				status = code // the id is not refused: it stands for another payment
			}
		}
		out.Row(strconv.Itoa(row.Line), TextCell(row.ID), row.Address, strconv.FormatInt(row.Amount, 10), status, r.TxID, code)
	}
	return out.Flush()
}
