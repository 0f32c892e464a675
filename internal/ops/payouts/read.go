// Package payouts pays the rows of a CSV file, as a program or a spreadsheet saved it.
//
// It reads the columns id, address, amount and payer, and doesn't guess what any other text means. What the file leaves open,
// the payer says in a [Statement]. [Load] checks the whole file against that, [Prepare] compares it
// with what the treasury already knows, and only then does [Plan.Pay] send anything.
//
// The group remembers ids, so a second run pays nothing twice while the ids and the [Sender] are the same.
// payer.go keeps the sender the same, cell.go keeps the ids the same through a spreadsheet, and repeats.go
// notices when they are not.
package payouts

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/table"
	"quorate/internal/core/request"
)

const (
	// MaxRows is the most payouts in one file.
	MaxRows = 1_000_000

	maxFileMiB = 256
	maxFooter  = 50 // rows below the last payout
)

// ErrEmpty is the error of a file that has a header and no rows.
var ErrEmpty = errors.New("the file has no payouts")

// Row is one payout, and the line of the file on which it begins.
type Row struct {
	Line int
	client.Withdrawal
	Payer   string // its cell in that column, or "": see payer.go
	Altered bool   // the id is not its cell, letter for letter
	// TxID, Vout and Treasury are the cells of those columns, if the file has them.
	TxID, Vout, Treasury string
	marked               bool  // its id's cell: see [isMarked]
	sent                 bool  // the file is one of results, and shows that the group knew this id
	refused              bool  // and had refused it
	filled               uint8 // see [filledOf]
}

// Statement is what the payer says of a file. Each field is the flag of that name.
type Statement struct {
	Ignore []string // columns that don't decide what is paid
	Only   []string // column=value: a row is paid if each column so named has one of its values
	// Total and Rows are the control figures, from the payer's own books. They are nil if not stated.
	Total, Rows *int64
	Repeats     int // how many new rows look like earlier payments, and are to be paid all the same
}

// File is a payout file that agrees with its [Statement].
type File struct {
	Rows    []Row // to be paid
	LeftOut int   // by Statement.Only

	leftOut    map[string]int // the line of each such id
	earlier    []Row          // what its results show as sent
	companions []record       // the other files that its runs have left
	idLast     bool           // a cut within an id would leave a sound row
	repeats    int
}

// Load returns the payouts of a file with the columns id, address and amount. It fails if any row
// is bad, or if the file leaves a doubt that the statement doesn't settle.
func Load(in io.Reader, network bitcoin.Network, s Statement) (*File, error) {
	l, err := open(in, s)
	if err != nil {
		return nil, err
	}
	r := reader{layout: l, network: network}
	if err := r.readRows(); err != nil {
		return nil, err
	}
	r.judgeTitles()
	r.judgeFooter()
	r.judgeEnd()
	if err := r.problems.err(); err != nil {
		return nil, err
	}
	if r.all.rows == 0 {
		return nil, ErrEmpty
	} else if len(r.file.Rows) == 0 {
		return nil, fmt.Errorf("nothing was sent: --only leaves no row to pay:%s", l.describe(tested))
	}
	if err := errors.Join(l.checkStated(), r.checkFigures(s)); err != nil {
		return nil, fmt.Errorf("nothing was sent.\n%w", err)
	}
	f := r.file // a copy, which lets the file's text go
	f.earlier, f.idLast, f.repeats = sentOf(f.Rows), l.id == l.last(), s.Repeats
	return &f, nil
}

// Read returns the requests in a file that is a record, and is not to be paid. It passes over
// titles and other columns. No figure vouches for its rows, so each must have one reading.
func Read(in io.Reader, network bitcoin.Network) ([]Row, error) {
	return readRecords(in, network, false)
}

// ReadExact is [Read] for a program's own records, in which each id is its cell, letter for letter.
// An id may come again, as a retry or a conflict.
func ReadExact(in io.Reader, network bitcoin.Network) ([]Row, error) {
	return readRecords(in, network, true)
}

func readRecords(in io.Reader, network bitcoin.Network, exactIDs bool) ([]Row, error) {
	l, err := open(in, Statement{})
	if err != nil {
		return nil, err
	}
	r := reader{layout: l, network: network, exactIDs: exactIDs}
	l.record = true
	for _, title := range l.Titles {
		if l.likeAPayout(title) {
			r.problems.add(title.Line, "it is like a payout, but stands above the header; move it or remove it")
		}
	}
	if err := r.readRows(); err != nil {
		return nil, err
	}
	r.takeFooter()
	if err := errors.Join(r.problems.err(), r.doubts.err()); err != nil {
		return nil, err
	} else if len(r.file.Rows) == 0 {
		return nil, ErrEmpty
	}
	return r.file.Rows, nil
}

// reader gathers a file's payouts, and all that speaks against them.
type reader struct {
	*layout
	network  bitcoin.Network
	exactIDs bool

	file        File
	lineOf      map[string]int // of each id to pay
	all, chosen figures        // of every payout, and of those to pay
	footer      []table.Row    // the rows with no address since the last payout
	lastRow     table.Row
	comments    comments
	long        longIDs
	widths      widths

	problems Problems // only a change to the file mends these
	doubts   Problems // the control figures settle these
}

func (r *reader) readRows() error {
	r.lineOf, r.file.leftOut = map[string]int{}, map[string]int{}
	for row, err := range r.Rows() {
		switch r.lastRow = row; {
		case err != nil:
			r.problems.add(row.Line, "%v", err)
		case len(r.footer) < maxFooter && !r.hasAddress(row):
			r.footer = append(r.footer, row)
		default:
			r.takeFooter()
			r.take(row)
		}
		if r.all.rows > MaxRows {
			return fmt.Errorf("the file has more than %d payouts; split it", MaxRows)
		} else if r.problems.count >= MaxRows {
			break
		}
	}
	if !r.exactIDs {
		r.long.report(&r.problems)
		r.comments.report(r)
	}
	r.widths.report(&r.doubts)
	return nil
}

// takeFooter reads the rows that were set aside as payouts after all.
func (r *reader) takeFooter() {
	for _, row := range r.footer {
		r.take(row)
	}
	r.footer = nil
}

func (r *reader) take(row table.Row) {
	if err := r.checkShape(row.Cells); err != nil {
		r.problems.add(row.Line, "%v", err)
		return
	}
	r.sample(row)
	if !r.chooses(row) {
		r.leaveOut(row)
		return
	}
	w, err := r.parse(row)
	if err != nil {
		r.problems.add(row.Line, "%v", explain(err))
		return
	}
	treasury, key := row.Cell(slices.Index(r.Names, "treasury")), w.ID
	if r.record { // it may span treasuries, and each has its own ids
		key = treasury + "\n" + w.ID
	}
	if first := max(r.lineOf[key], r.file.leftOut[w.ID]); first > 0 && !r.exactIDs {
		r.problems.add(row.Line, "the id %q is also in row %d", w.ID, first)
		return
	}
	if doubt := r.shifted(row); doubt != "" {
		r.doubts.add(row.Line, "%s", doubt)
	}
	r.long.see(row.Line, row.Cells[r.id])
	r.comments.see(row.Line, row.Cells)
	r.widths.see(r.layout, row)
	r.all.add(w.Amount)
	r.chosen.add(w.Amount)
	r.lineOf[key] = row.Line
	status := row.Cell(r.status)
	r.file.Rows = append(r.file.Rows, Row{
		Line: row.Line, Withdrawal: w, Altered: w.ID != row.Cells[r.id], sent: status != "" && status != client.Unknown.String(),
		filled: filledOf(func(column int) string { return row.Cell(slices.Index(r.Names, outcomeColumns[column])) }),
		TxID:   row.Cell(max(slices.Index(r.Names, "txid"), slices.Index(r.Names, "tx id"))), Vout: row.Cell(slices.Index(r.Names, "vout")),
		Payer: row.Cell(r.payer), marked: isMarked(row.Cells[r.id]), Treasury: treasury, refused: status == client.Refused.String(),
	})
}

// leaveOut counts a row that is not to be paid. It need not be sound: it may still await its address.
func (r *reader) leaveOut(row table.Row) {
	amount, _, _ := readAmount(row.Cell(r.amount))
	r.all.add(amount)
	r.file.LeftOut++
	if id, err := parseID(row.Cells[r.id]); err == nil {
		if first, twice := r.lineOf[id]; twice {
			r.problems.add(row.Line, "the id %q is also in row %d", id, first)
		}
		r.file.leftOut[id] = row.Line
	}
}

func (r *reader) parse(row table.Row) (w client.Withdrawal, err error) {
	for _, column := range []int{r.id, r.address} {
		if strings.ContainsRune(row.Cells[column], table.Unreadable) {
			return w, fmt.Errorf("%s: %.200q has a character that can't be read", r.Names[column], row.Cells[column])
		}
	}
	if r.exactIDs {
		w.ID = row.Cells[r.id]
	} else if w.ID, err = parseID(row.Cells[r.id]); err != nil {
		return w, fmt.Errorf("id: %w", err)
	}
	var sure bool
	if w.Amount, sure, err = readAmount(row.Cell(r.amount)); err != nil {
		return w, fmt.Errorf("amount: %w", err)
	} else if !sure {
		r.doubts.add(row.Line, "amount: %q is ambiguous: its mark may be for thousands or for decimals", row.Cell(r.amount))
	}
	w.Address = row.Cell(r.address)
	if invalid := request.NewWithdrawal(r.network, w.ID, w.Address, bitcoin.Amount(w.Amount)).Invalid; invalid != nil {
		return w, invalid
	}
	return w, nil
}
