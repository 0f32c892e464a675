package wire

import (
	"io"
	"strconv"
	"time"

	"quorate/internal/base/sheet"
	"quorate/internal/core/request"
)

// StatementColumns head a statement as CSV.
var StatementColumns = []string{
	"confirmed_at", "kind", "amount", "fee", "change", "balance", "txid", "vout", "requester", "id", "address", "address_index", "origin", "received_at",
	"speeds_up", "frozen",
}

// StatementCSV writes a statement's pages as one file, between the rows "opening" and "closing".
type StatementCSV struct {
	out    sheet.Sheet
	opened bool
}

// NewStatementCSV starts a file.
func NewStatementCSV(w io.Writer) *StatementCSV {
	return &StatementCSV{out: sheet.New(w, StatementColumns)}
}

// Add writes the next page. Only the last one is followed by the closing row, so a part can't pass for the whole.
func (c *StatementCSV) Add(s Statement) error {
	if !c.opened {
		c.opened = true
		c.balance("opening", s.Began, s.Opening, s.FrozenOpening)
	}
	for _, r := range s.Rows {
		var requester, id, index string
		if r.ID != "" {
			requester, id = sheet.Text(r.Requester), sheet.Text(r.ID)
		} else if r.Origin != "" {
			index = cell(int64(r.AddressIndex))
		}
		c.out.Row(TimeCell(r.ConfirmedAt), r.Kind, cell(r.Amount), cell(r.Fee), cell(r.Change), cell(r.Balance),
			r.TxID, cell(int64(r.Vout)), requester, id, r.Address, index, r.Origin, TimeCell(r.ReceivedAt), r.SpeedsUp, cellIfAny(r.Frozen))
	}
	if !s.More {
		c.balance("closing", time.Time{}, s.Closing, s.FrozenClosing)
	}
	return c.out.Flush()
}

func (c *StatementCSV) balance(kind string, at time.Time, balance, frozen int64) {
	cells := make([]string, len(StatementColumns))
	copy(cells, []string{TimeCell(at), kind, "", "", "", cell(balance)})
	cells[len(cells)-1] = cellIfAny(frozen)
	c.out.Row(cells...)
}

// FigureColumns name a result's [Result.FigureCells].
var FigureColumns = []string{"fee", "received_at", "confirmed_at"}

// LacksFigures reports whether a recorded request lacks a fee or a time that goes with its status.
func (r *Result) LacksFigures() bool {
	undated := r.ReceivedAt.IsZero() || r.Status == request.Confirmed && r.ConfirmedAt.IsZero()
	return r.Number != 0 && (undated || r.TxID != "" && r.Fee == 0)
}

// FigureCells returns the fee and the times for an export, each empty if it is not known.
func (r *Result) FigureCells() []string {
	return []string{cellIfAny(r.Fee), TimeCell(r.ReceivedAt), TimeCell(r.ConfirmedAt)}
}

// TimeCell returns a time as JSON has it, or nothing for the zero time.
func TimeCell(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339)
}

func cellIfAny(n int64) string {
	if n == 0 {
		return ""
	}
	return cell(n)
}

func cell(n int64) string { return strconv.FormatInt(n, 10) }
