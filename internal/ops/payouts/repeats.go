package payouts

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/client"
)

// A repeat is a new row that may have been paid already, under another id, or as the file's results show, by another sender.
// The group would pay it again, so the payer must first say how many there are.

const maxRepeatsShown = 1000

// record is the rows that an earlier run sent, or may have.
type record struct {
	rows       []Row
	unfinished bool // the run has not heard of every row
	intended   bool // this requester meant to send them, so it is safe to send them again
}

// answerFor returns what the group says of a recorded row's id, unless that may not be the row's request. It is then unknown.
// Results of 0.6.0 and earlier name no payer, so a refusal here since then may be of an equal request beside another sender's.
func (s *search) answerFor(c record, row Row, r client.Result) client.Result {
	other := s.isAnothers(row) || r.Address != "" && paymentOf(row.Address, row.Amount) != paymentOf(r.Address, r.Amount)
	if r.Status == client.Refused {
		other = other || !row.refused && (row.Payer == "" || row.TxID != "")
	} else if len(row.TxID) == len(r.TxID) { // a spreadsheet may have rounded the cell
		other = other || !strings.EqualFold(row.TxID, r.TxID)
	}
	if other && !c.intended {
		return client.Result{}
	}
	return r
}

// recalled is a row of earlier results, with what the group now says of its id.
type recalled struct {
	Row
	result client.Result
}

// original is what a row may repeat: another row, or with no line, a request or a row of the results.
type original struct {
	id   string
	line int
}

// search looks for a file's repeats.
type search struct {
	*Plan
	file  *File
	count func(read int)
	rowOf map[string]int   // by id
	fresh []int            // the new rows
	asked map[payment]int  // how many rows ask for each payment that a new row does
	found map[int]original // by row
	open  map[string]bool  // the ids that an unfinished run of this sender may still bring to the group

	elsewhere []Row // recorded rows that the file still has, and that may be paid though the group shows this sender no such request
}

func (p *Plan) checkRepeats(ctx context.Context, f *File, count func(read int)) error {
	s := search{Plan: p, file: f, count: count, rowOf: make(map[string]int, len(p.Rows)), asked: map[payment]int{}, found: map[int]original{}, open: map[string]bool{}}
	for i, row := range p.Rows {
		if s.rowOf[row.ID] = i; p.Results[i].Status == client.Unknown {
			s.fresh = append(s.fresh, i)
			s.asked[s.payment(i)]++
		}
	}
	gone, err := s.compareRecords(ctx)
	if err != nil || len(s.fresh) == 0 {
		return err
	}
	s.compareRows()
	if err := s.compareHistory(ctx, gone); err != nil {
		return err
	}
	if len(s.found) == 0 || len(s.found) == f.repeats {
		return nil
	}
	return s.refusal(ctx)
}

func (s *search) payment(row int) payment { return paymentOf(s.Rows[row].Address, s.Rows[row].Amount) }

// pays reports whether a request has been paid, or will be.
func pays(r client.Result) bool { return r.Status != client.Unknown && r.Status != client.Refused }

// suspect keeps the first original that is found for a row.
func (s *search) suspect(row int, o original) {
	if _, known := s.found[row]; !known {
		s.found[row] = o
	}
}

func (s *search) has(id string) bool {
	_, chosen := s.rowOf[id]
	return chosen || s.file.leftOut[id] > 0
}

// compareRecords checks the file against what its runs have left, and returns the requests in that which it now lacks.
func (s *search) compareRecords(ctx context.Context) (gone []client.Result, err error) {
	if gone, s.Foreign, err = s.compareRecord(ctx, record{rows: s.file.earlier}); err != nil {
		return nil, err
	}
	for _, c := range s.file.companions {
		var more []client.Result
		if c.unfinished || s.shares(c) {
			more, _, err = s.compareRecord(ctx, c)
		} else {
			more, err = s.samePayments(ctx, c)
		}
		if err != nil {
			return nil, err
		}
		gone = append(gone, more...)
	}
	s.compareGone(gone, true) // by its payments alone, an earlier list would stop every later payroll
	slices.SortFunc(s.kept, func(a, b recalled) int { return strings.Compare(a.ID, b.ID) })
	s.kept = slices.CompactFunc(s.kept, func(a, b recalled) bool { return a.ID == b.ID })
	return gone, nil
}

// samePayments returns the rows of an earlier list that pay what a new row would, and were not refused. There may
// be years of such lists, so it looks up only the rows that show no transaction.
func (s *search) samePayments(ctx context.Context, c record) (same []client.Result, err error) {
	var unsure []Row
	for _, row := range c.rows {
		if s.asked[paymentOf(row.Address, row.Amount)] == 0 {
			continue
		}
		if row.filled&filledTxID == 0 {
			unsure = append(unsure, row)
		} else {
			same = append(same, row.withStatus(client.Unknown))
		}
	}
	results, err := lookUp(ctx, s.client, idsOf(unsure), s.count)
	for i, row := range unsure {
		if r := s.answerFor(c, row, results[i]); r.Status != client.Refused {
			same = append(same, row.withStatus(r.Status))
		}
	}
	return same, err
}

func (r Row) withStatus(status client.Status) client.Result {
	return client.Result{ID: r.ID, Address: r.Address, Amount: r.Amount, Status: status}
}

func (s *search) shares(c record) bool {
	return slices.ContainsFunc(c.rows, func(row Row) bool { return s.has(row.ID) })
}

// compareRecord also reports whether the record has requests that this requester doesn't.
func (s *search) compareRecord(ctx context.Context, c record) (gone []client.Result, foreign bool, err error) {
	var absent []Row
	for _, row := range c.rows {
		if i, present := s.rowOf[row.ID]; !present {
			absent = append(absent, row)
		} else if r := s.Results[i]; r.Status == client.Unknown && r.Error == nil && !c.intended { // the group itself guards an ambiguous id
			foreign = true
			s.suspect(i, original{id: row.ID})
		} else if s.answerFor(c, row, r).Status != r.Status {
			foreign, s.elsewhere = true, append(s.elsewhere, row)
		}
	}
	results, err := lookUp(ctx, s.client, idsOf(absent), s.count)
	if err != nil {
		return nil, false, err
	}
	for i, row := range absent {
		r := s.answerFor(c, row, results[i])
		if r.Status == client.Unknown && c.intended {
			s.open[row.ID] = true
		}
		foreign = foreign || r.Status == client.Unknown
		if row.Line = s.file.leftOut[row.ID]; row.Line > 0 && r.Status != client.Unknown {
			s.kept = append(s.kept, recalled{row, r})
		} else if row.Line > 0 {
			s.elsewhere = append(s.elsewhere, row)
		} else {
			if r.Status != client.Refused {
				gone = append(gone, row.withStatus(r.Status))
			}
			if c.intended && r.Status != client.Unknown {
				s.dropped = append(s.dropped, recalled{absent[i], r})
			}
		}
	}
	unpaid := func(r client.Result) bool { return r.Status != client.Confirmed }
	s.compareGone(gone, !s.shares(c) && !slices.ContainsFunc(gone, unpaid))
	return gone, foreign, nil
}

// compareGone suspects each new row that has taken the place of a sent one, whatever its id.
// But next month's list may be saved under the same name. If this may be the next, since it shares no
// id with the last, all of which is paid, a row passes whose id goes on in the same series.
func (s *search) compareGone(gone []client.Result, next bool) {
	type series struct {
		payment
		name string
	}
	last, recurring := map[payment]original{}, map[series]bool{}
	for _, r := range gone {
		p := paymentOf(r.Address, r.Amount)
		if s.asked[p] > 0 {
			last[p], recurring[series{p, seriesOf(r.ID)}] = original{id: r.ID}, true
		}
	}
	for _, row := range s.fresh {
		if o, paid := last[s.payment(row)]; paid && (!next || !recurring[series{s.payment(row), seriesOf(s.Rows[row].ID)}]) {
			s.suspect(row, o)
		}
	}
}

// compareRows suspects each new row that is another row in a different spelling.
func (s *search) compareRows() {
	var known []int
	for row, r := range s.Results {
		if pays(r) && s.asked[s.payment(row)] > 0 {
			s.asked[s.payment(row)]++
			known = append(known, row)
		}
	}
	rows := newIndex()
	for i, row := range slices.Concat(known, s.fresh) {
		p := s.payment(row)
		if s.asked[p] == 1 {
			continue
		}
		f := formOf(s.Rows[row].ID)
		rows.respelt(p, f, func(others []int) {
			if i >= len(known) && len(others) > 0 {
				s.suspect(row, original{id: s.Rows[others[0]].ID, line: s.Rows[others[0]].Line})
			}
		})
		rows.add(p, f, row)
	}
}

// compareHistory suspects each new row whose id is like that of an earlier request that the file lacks.
// A request that --only leaves out is a row of the file, so only its other spellings are like it.
func (s *search) compareHistory(ctx context.Context, gone []client.Result) error {
	var originals []original
	var payments []payment
	olds, leftOut, news := newIndex(), newIndex(), newIndex()
	seen := map[string]bool{}
	add := func(id string, p payment) {
		into := olds
		if s.has(id) {
			into = leftOut
		}
		into.add(p, formOf(id), len(originals))
		originals, payments = append(originals, original{id: id}), append(payments, p)
	}
	see := func(results []client.Result) {
		for _, r := range results { // one with a payment and no status is another sender's
			_, chosen := s.rowOf[r.ID]
			if p := paymentOf(r.Address, r.Amount); r.Status != client.Refused && s.asked[p] > 0 && !chosen && !seen[r.ID] {
				seen[r.ID] = true
				add(r.ID, p)
			}
		}
	}
	for _, row := range s.elsewhere {
		if p := paymentOf(row.Address, row.Amount); !row.refused && s.asked[p] > 0 {
			add(row.ID, p)
		}
	}
	if err := s.readHistory(ctx, see); err != nil {
		return err
	}
	see(gone)
	for i, row := range s.fresh {
		p := s.payment(row)
		if olds.payments[p] == nil && leftOut.payments[p] == nil {
			continue
		}
		f := formOf(s.Rows[row].ID)
		f.cuttable = s.file.idLast && i == 0 // a cut copy had all the rows before its last
		suspect := func(numbers []int) {
			if len(numbers) > 0 {
				s.suspect(row, originals[numbers[0]])
			}
		}
		leftOut.respelt(p, f, suspect)
		olds.respelt(p, f, suspect)
		olds.within(p, f, suspect)
		if _, found := s.found[row]; !found {
			news.add(p, f, row)
		}
	}
	for i, o := range originals {
		if s.has(o.id) {
			continue
		}
		news.within(payments[i], formOf(o.id), func(rows []int) {
			for _, row := range rows {
				s.suspect(row, o)
			}
		})
	}
	return nil
}

func (s *search) refusal(ctx context.Context) error {
	var b strings.Builder
	b.WriteString("nothing was sent, because these rows may have been paid already:")
	rows := slices.Sorted(maps.Keys(s.found))
	var ids []string
	for _, i := range rows[:min(len(rows), maxRepeatsShown)] {
		ids = append(ids, s.found[i].id)
	}
	known, err := lookUp(ctx, s.client, ids, s.count)
	if err != nil {
		return err
	}
	for n, i := range rows[:len(ids)] {
		fmt.Fprintf(&b, "\n  row %d: the id %q ", s.Rows[i].Line, s.Rows[i].ID)
		const foreign = "was sent, as the results show, but with another requester's key or to another treasury"
		switch o := s.found[i]; {
		case o.line > 0:
			fmt.Fprintf(&b, "may be %q of row %d, which has the same address and amount", o.id, o.line)
		case pays(known[n]) && paymentOf(known[n].Address, known[n].Amount) == s.payment(i):
			fmt.Fprintf(&b, "may be %q, which has the same address and amount, and is %v", o.id, known[n].Status)
		case s.open[o.id]:
			fmt.Fprintf(&b, "may be %q of an unfinished run, which may still be on its way; 'quorate cancel' would stop that", o.id)
		case o.id != s.Rows[i].ID:
			fmt.Fprintf(&b, "may be %q, which %s", o.id, foreign)
		default:
			b.WriteString(foreign)
		}
	}
	if len(rows) > maxRepeatsShown {
		fmt.Fprintf(&b, "\n  and %d more", len(rows)-maxRepeatsShown)
	}
	if s.file.repeats > 0 {
		fmt.Fprintf(&b, "\nTheir number is not the %d that you stated.", s.file.repeats)
	}
	fmt.Fprintf(&b, "\nUse the ids and the key that first sent them. Only if each is a further payment, add --repeats %d", len(rows))
	return question(b.String())
}
