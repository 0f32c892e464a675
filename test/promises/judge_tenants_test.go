package main

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
)

// A forgery is a copy of a true record, less its health and readings of the ledger, which came from
//
//	promises --treasuries 3 --rate 20 --duration 4s --fault-length 10s
type forgery struct {
	entries []*entry
	truth   *judge
}

func readForgery(t *testing.T) *forgery {
	f := new(forgery)
	if err := readRecord("testdata/treasuries.jsonl.gz", func(e entry) { f.entries = append(f.entries, &e) }); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *forgery) judged() *judge {
	j := newJudge(terms{within: promisedWait, pauseWithin: promisedWait, noticeWithin: promisedNotice})
	for _, e := range f.entries {
		if j.add(*e); f.truth != nil {
			j.receipts.good = f.truth.receipts.good // signatures are most of the work
		}
	}
	j.finish()
	return j
}

func (f *forgery) first(kind string, fits func(*entry) bool) *entry {
	return f.entries[slices.IndexFunc(f.entries, func(e *entry) bool { return e.Kind == kind && (fits == nil || fits(e)) })]
}

func (f *forgery) drop(fits func(*entry) bool) { f.entries = slices.DeleteFunc(f.entries, fits) }

func (f *forgery) add(e entry) { f.entries = append(f.entries, &e) }

// read is the last look-up that gave this status, by when others had given it too.
func (f *forgery) read(status string) (last *result) {
	for _, e := range f.entries {
		for i, r := range e.Results {
			if e.Kind == kindLookup && r.Status == status {
				c := f.truth.tenants.claims[claimKey{r.Treasury, r.Requester, r.ID}]
				if c.first(confirmed, refused).at < e.Call && r.Amount > reviewAbove {
					last = &e.Results[i]
				}
			}
		}
	}
	return last
}

func (f *forgery) rewind(from, to string) {
	r := f.read(from)
	r.Status, r.TxID, r.Vout, r.Error = to, "", nil, nil
}

// again adds an altered copy of a payment to the ledger. It is treasury 0's, to which the judge books coins that are spent already.
func (f *forgery) again(alter func(tx *wire.MsgTx, vout uint32)) {
	paid := func(r result) bool { return r.Status == "confirmed" && r.Treasury == 0 && r.Amount > reviewAbove }
	results := f.first(kindLookup, func(e *entry) bool { return slices.ContainsFunc(e.Results, paid) }).Results
	r := results[slices.IndexFunc(results, paid)]
	var tx wire.MsgTx
	f.first(kindTx, func(e *entry) bool { return tx.Deserialize(bytes.NewReader(e.Tx.Raw)) == nil && tx.TxID() == r.TxID })
	tx.LockTime++
	alter(&tx, *r.Vout)
	var raw bytes.Buffer
	_ = tx.Serialize(&raw)
	f.add(entry{Kind: kindTx, Tx: &transaction{Raw: raw.Bytes()}})
}

func (f *forgery) row(fits func(row) bool) *row {
	f.drop(func(e *entry) bool { return e.Kind == kindPeriod }) // so that only the ledger and the statuses can tell
	rows := f.first(kindBooks, func(e *entry) bool { return slices.ContainsFunc(e.Sheet.Rows, fits) }).Sheet.Rows
	return &rows[slices.IndexFunc(rows, fits)]
}

func (f *forgery) listed() *sheet {
	return f.first(kindBooks, func(e *entry) bool { return len(e.Sheet.Deposits) > 0 }).Sheet
}

func (f *forgery) streamed() *entry {
	return f.first(kindAllEvents, func(e *entry) bool { return len(e.Deposits) > 0 })
}

func (f *forgery) period() *sheet {
	return f.first(kindPeriod, func(e *entry) bool { return e.Sheet.Final && len(e.Sheet.Rows) > 0 }).Sheet
}

// answers changes the result of every submitted item.
func (f *forgery) answers(alter func(order, *result)) {
	for _, e := range f.entries {
		for i := range e.Results {
			if e.Kind == kindOrders {
				alter(e.Orders[i], &e.Results[i])
			}
		}
	}
}

func (f *forgery) stretch(factor float64) {
	for _, e := range f.entries {
		e.Call, e.Return = time.Duration(float64(e.Call)*factor), time.Duration(float64(e.Return)*factor)
	}
}

func TestDoctoredRecordsOfManyTreasuriesAreCaught(t *testing.T) {
	truth := readForgery(t).judged()
	if !truth.passed() {
		t.Fatalf("the true record fails:\n%v", &truth.verdict)
	}
	same := func(*wire.MsgTx, uint32) {}
	payment := func(r row) bool { return r.ID != "" }
	for name, plant := range map[string]struct {
		want  rule
		spoil func(*forgery)
	}{
		"second payment": {paidTwice, func(f *forgery) { f.again(same) }},
		"second spend":   {coinSpentTwice, func(f *forgery) { f.again(same) }},
		"stray payment":  {strayPayment, func(f *forgery) { f.again(func(tx *wire.MsgTx, vout uint32) { tx.TxOut[vout].PkScript = []byte{1} }) }},
		"a neighbour's coins": {trespass, func(f *forgery) {
			coins := f.first(kindCoins, nil)
			coins.Deposits = append(coins.Deposits, deposit{TxID: wire.OutPoint{}.Hash.String(), Treasury: 1})
			f.again(func(tx *wire.MsgTx, _ uint32) { tx.AddTxIn(new(wire.TxIn)) })
		}},
		"payments are missing": {requestLost, func(f *forgery) { f.drop(func(e *entry) bool { return e.Kind == kindTx }) }},
		"early confirmation": {confirmedEarly, func(f *forgery) {
			f.drop(func(e *entry) bool { return e.Kind == kindHead })
			f.add(entry{Kind: kindHead, Call: never, Totals: &totals{}})
		}},
		"txid changes":           {twoTemplates, func(f *forgery) { f.read("confirmed").TxID = "00" }},
		"amount changes":         {twoContents, func(f *forgery) { f.read("confirmed").Amount++ }},
		"time changes":           {wrongAnswer, func(f *forgery) { f.read("confirmed").ConfirmedAt = time.Unix(1, 0) }},
		"a neighbour's equal id": {trespass, func(f *forgery) { f.read("confirmed").Treasury++ }},
		"a stranger reads":       {trespass, func(f *forgery) { f.first(kindTrespass, nil).HTTP = http.StatusOK }},
		"a stranger withdraws":   {trespass, func(f *forgery) { f.answers(func(_ order, r *result) { r.Error = nil }) }},
		"never sent":             {neverSent, func(f *forgery) { f.drop(func(e *entry) bool { return e.Kind == kindOrders && e.Key == guest }) }},
		"a cancel is forgotten":  {forgotten, func(f *forgery) { f.rewind("refused", "unknown") }},
		"a refusal is undone":    {wentBack, func(f *forgery) { f.rewind("refused", "received") }},
		"pending again":          {wentBack, func(f *forgery) { f.rewind("confirmed", pending) }},
		"cancelled and paid":     {refusedYetDue, func(f *forgery) { f.rewind("confirmed", "refused") }},
		"ack without quorum":     {withoutQuorum, func(f *forgery) { f.add(entry{Kind: kindNoQuorum, Return: never}) }},
		"ack without room":       {withoutRoom, func(f *forgery) { f.add(entry{Kind: kindNoRoom, Return: never}) }},
		"ack in a pause":         {takenInPause, func(f *forgery) { f.add(entry{Kind: kindBegin, Note: paused}) }},
		"slow":                   {tooSlow, func(f *forgery) { f.stretch(10) }},
		"short delay":            {wrongReview, func(f *forgery) { f.stretch(0.5) }},
		"early expiry":           {wrongRefusal, func(f *forgery) { f.stretch(0.5) }},
		"one approval is enough": {wrongReview, func(f *forgery) { f.drop(func(e *entry) bool { return e.Key == bob }) }},
		"two approvals are not": {wrongReview, func(f *forgery) {
			f.answers(func(o order, r *result) {
				if o.Approve != "" && r.Status == "received" {
					r.Status = pending
				}
			})
		}},
		"nobody cancelled": {wrongRefusal, func(f *forgery) { f.drop(func(e *entry) bool { return len(e.Orders) > 0 && e.Orders[0].Cancel }) }},
		"a cancel is ignored": {wrongAnswer, func(f *forgery) {
			f.answers(func(o order, r *result) {
				if o.Cancel && r.Status == "refused" {
					r.Status, r.Error = pending, nil
				}
			})
		}},
		"no receipts": {noReceipt, func(f *forgery) {
			for _, e := range f.entries {
				e.Receipts = nil
			}
		}},
		"a neighbour's receipt": {badReceipt, func(f *forgery) { f.answers(func(_ order, r *result) { r.Treasury++ }) }},
		"an event is missing": {wrongStream, func(f *forgery) {
			f.first(kindAllEvents, func(e *entry) bool { return len(e.Results) > 0 }).Results = nil
		}},

		"a deposit is not listed":   {wrongDeposits, func(f *forgery) { s := f.listed(); s.Deposits = s.Deposits[1:] }},
		"another customer's":        {wrongDeposits, func(f *forgery) { f.listed().Deposits[0].AddressIndex++ }},
		"another origin":            {wrongDeposits, func(f *forgery) { f.streamed().Deposits[0].Origin = "predecessor" }},
		"a deposit is shown twice":  {wrongDeposits, func(f *forgery) { e := f.streamed(); e.Deposits = append(e.Deposits, e.Deposits[0]) }},
		"a deposit never arrives":   {wrongDeposits, func(f *forgery) { f.first(kindPaidIn, nil).Deposits[0].Amount = 1 }},
		"an address is not watched": {wrongDeposits, func(f *forgery) { f.drop(func(e *entry) bool { return e.Note == watching }) }},

		"a row's fee":     {wrongBooks, func(f *forgery) { f.row(payment).Fee++ }},
		"a row's balance": {wrongBooks, func(f *forgery) { f.row(payment).Balance++ }},
		"a row's time":    {wrongBooks, func(f *forgery) { f.row(payment).ReceivedAt = time.Unix(1, 0) }},
		"the guest's name": {wrongBooks, func(f *forgery) {
			f.row(func(r row) bool { return r.Kind == "payment" && r.ID == "" }).Requester = guest
		}},
		"a period's opening":   {wrongBooks, func(f *forgery) { f.period().Opening++ }},
		"a final period grows": {wrongBooks, func(f *forgery) { s := f.period(); s.Rows, s.Closing = nil, s.Opening }},
	} {
		t.Run(name, func(t *testing.T) {
			f := readForgery(t)
			f.truth = truth
			plant.spoil(f)
			if j := f.judged(); j.counts[plant.want] == 0 {
				t.Errorf("no %s in\n%v", plant.want, &j.verdict)
			}
		})
	}
}
