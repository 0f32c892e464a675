package payouts

import (
	"errors"
	"io"
	"slices"
	"strconv"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/outfile"
	"quorate/internal/base/sheet"
	"quorate/internal/base/table"
)

var resultColumns = []string{"row", "id", "address", "amount", "status", "txid", "error", "vout", "fee", "received_at", "confirmed_at", payerColumn}

// headBytes is how much of a file's start shows whether it has results.
const headBytes = 64 << 10

var (
	// ResultFile is the kind of file that WriteResults writes, also once a spreadsheet has saved it.
	ResultFile = outfile.Kind{Name: "a file of payout results", Is: areResults}
	// uneditedResults may be overwritten. Others may hold somebody's notes.
	uneditedResults = outfile.CSV(ResultFile.Name, resultColumns[:7], resultColumns[7:]...)
)

func areResults(file io.Reader) bool {
	_, err := table.Read(io.LimitReader(file, headBytes), 1, hasResultColumns)
	return err == nil
}

// hasResultColumns allows them any order, and others beside them.
func hasResultColumns(names []string) bool {
	return !slices.ContainsFunc(resultColumns[:7], func(column string) bool { return !slices.Contains(names, column) })
}

// VoutCell returns a result's vout, or nothing if it has no txid.
func VoutCell(r client.Result) string {
	if r.TxID == "" {
		return ""
	}
	return strconv.FormatUint(uint64(r.Vout), 10)
}

// isResultHeader also takes the shorter ones of earlier releases.
func isResultHeader(names []string) bool {
	same := func(name, column string) bool { return name == table.Name(column) }
	return slices.Contains([]int{7, 8, 11, len(resultColumns)}, len(names)) && slices.EqualFunc(names, resultColumns[:len(names)], same)
}

// Recall reads the results of an earlier run, with which [Prepare] then compares the file.
func (f *File) Recall(results io.Reader, network bitcoin.Network) error {
	rows, err := Read(results, network)
	if errors.Is(err, ErrEmpty) {
		return nil
	}
	f.earlier = append(f.earlier, sentOf(rows)...)
	return err
}

func sentOf(rows []Row) (sent []Row) {
	for _, row := range rows {
		if row.sent {
			sent = append(sent, row)
		}
	}
	return sent
}

// outcomeColumns are those that a group may not be able to fill again. A successor has no inherited request's fee or times.
var outcomeColumns = []string{"txid", "fee", "received_at", "confirmed_at"}

const filledTxID = 1 << 0

// filledOf returns a bit for each of a row's outcomeColumns that has a value.
func filledOf(cell func(column int) string) (filled uint8) {
	for column := range outcomeColumns {
		if cell(column) != "" {
			filled |= 1 << column
		}
	}
	return filled
}

// erases reports whether the plan's results lack a sent row that the last ones have, or a value in it.
func (p *Plan) erases() bool {
	had := make(map[string]uint8, len(p.earlier))
	for _, row := range p.earlier {
		had[row.ID] |= row.filled
	}
	lacks := func(row Row, r client.Result) bool {
		filled := had[row.ID]
		if delete(had, row.ID); filled == 0 {
			return false
		}
		cells := append([]string{r.TxID}, r.FigureCells()...)
		return filled&^filledOf(func(column int) string { return cells[column] }) != 0
	}
	for i, row := range p.Rows {
		if lacks(row, p.Results[i]) {
			return true
		}
	}
	return slices.ContainsFunc(p.kept, func(k recalled) bool { return lacks(k.Row, k.result) }) || len(had) > 0
}

// WriteResults writes every row with its outcome, as a file that [Load] accepts too. Rows that an
// earlier run sent, and that --only now leaves out, come last.
func (p *Plan) WriteResults(w io.Writer) error {
	out := sheet.New(w, resultColumns)
	write := func(row Row, r client.Result) {
		status, code := r.Status.String(), ""
		if r.Error != nil {
			if code = string(r.Error.Code); r.Error.Code == client.CodeConflict {
				status = code // the id is not refused: it stands for another payment
			}
		}
		cells := []string{strconv.Itoa(row.Line), sheet.Text(row.ID), row.Address, strconv.FormatInt(row.Amount, 10), status, r.TxID, code, VoutCell(r)}
		out.Row(append(append(cells, r.FigureCells()...), p.payers[0])...)
	}
	for i, row := range p.Rows {
		write(row, p.Results[i])
	}
	for _, kept := range p.kept {
		write(kept.Row, kept.result)
	}
	return out.Flush()
}
