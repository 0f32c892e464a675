package main

import (
	"bytes"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	testTag runTag = 7
	testFee        = 500
	opening        = 1_000_000
	ms             = time.Millisecond
)

var treasuryScript = append([]byte{0, 32}, make([]byte, 32)...)

// payment spends an opening coin on an item, and returns the ledger's entry and the txid.
func payment(it item, coin uint32, witness ...[]byte) (entry, string) {
	tx := wire.NewMsgTx(2)
	tx.AddTxIn(wire.NewTxIn(wire.NewOutPoint(&chainhash.Hash{1}, coin), nil, witness))
	tx.AddTxOut(wire.NewTxOut(it.amount(), testTag.script(it)))
	var raw bytes.Buffer
	if err := tx.Serialize(&raw); err != nil {
		panic(err)
	}
	return entry{Kind: kindTx, Tx: &transaction{Position: 2, Fee: testFee, Raw: raw.Bytes()}}, tx.TxHash().String()
}

// said is a true result for request 0, which is paid, or 1, which is refused.
func said(st status) result {
	it := item{0, plain}
	r := result{Status: st.String(), Number: 1, Waiting: "a reason"}
	switch st {
	case unknown:
		return result{ID: testTag.id(0), Status: r.Status}
	case refused:
		it, r.Number, r.Error = item{1, unpayable}, 2, &apiError{Code: "insufficient_funds", Final: true}
	case committed, submitted, confirmed:
		_, r.TxID = payment(it, 0)
	}
	r.ID, r.Address, r.Amount = testTag.id(it.N), testTag.address(it), it.amount()
	return r
}

func callOf(kind string, call, ret time.Duration, it item, r result) *entry {
	return &entry{Kind: kind, Call: call, Return: ret, HTTP: http.StatusOK, Items: []item{it}, Results: []result{r}}
}

func readOf(call, ret time.Duration, st status) *entry {
	return callOf(kindStatus, call, ret, item{}, said(st))
}

// leftOpen is a submission whose answer records nothing.
func leftOpen(call time.Duration, it item, code string) *entry {
	return callOf(kindSubmit, call, call+ms, it, result{ID: testTag.id(it.N), Status: "unknown", Error: &apiError{Code: code}})
}

// A story is a record with named entries, so that a test can spoil one.
type story map[string]*entry

func trueStory() story {
	paid, _ := payment(item{}, 0)
	left := opening - item{}.amount() - testFee
	events := func(reader int, results ...result) *entry {
		return &entry{Kind: kindEvents, Reader: reader, Return: 300 * ms, HTTP: http.StatusOK, Results: results, Cursor: 5}
	}
	all := []result{said(received), said(refused), said(committed), said(submitted), said(confirmed)}
	return story{
		"a header":   {Kind: kindHeader, Header: &header{recordVersion, time.Unix(2e9, 0), testTag, treasuryScript, 5, totals{Head: 1, Unspent: opening}}},
		"submit":     callOf(kindSubmit, 100*ms, 120*ms, item{}, said(received)),
		"refusal":    callOf(kindSubmit, 100*ms, 120*ms, item{1, unpayable}, said(refused)),
		"undecided":  leftOpen(90*ms, item{1, unpayable}, "undecided"),
		"early read": readOf(110*ms, 400*ms, unknown), // it overlaps the acknowledgement
		"slow read":  readOf(299*ms, 500*ms, committed),
		"stream 0":   events(0, all...),
		"stream 1":   events(1, all...),
		"stream 2":   events(confirmedOnly, said(confirmed)),
		"head 1":     {Kind: kindHead, Call: 150 * ms, Return: 151 * ms, Totals: &totals{Head: 1}},
		"head 2":     {Kind: kindHead, Call: 310 * ms, Return: 311 * ms, Totals: &totals{Head: 2}},
		"list":       {Kind: kindList, Reader: 1, Call: 600 * ms, Return: 610 * ms, HTTP: http.StatusOK, Results: []result{said(confirmed), said(refused)}},
		"tx":         &paid,
		"z end":      {Kind: kindEnd, Return: time.Second, Totals: &totals{Head: 2, Unspent: left}, Balances: []balance{{Balance: left}}},
	}
}

// judged passes a story, in the order of its names, through a file and a judge.
func (s story) judged(t *testing.T, terms terms) *verdict {
	path := filepath.Join(t.TempDir(), recordFile)
	rec, err := newRecorder(path, *s["a header"].Header)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range slices.Sorted(maps.Keys(s))[1:] {
		rec.add(*s[name])
	}
	if err := rec.close(); err != nil {
		t.Fatal(err)
	}
	j := newJudge(terms)
	if err := readRecord(path, j.add); err != nil {
		t.Fatal(err)
	}
	return j.finish()
}

func (s story) pay(name string, it item, coin uint32, witness ...[]byte) {
	e, _ := payment(it, coin, witness...)
	s[name] = &e
}

func TestTrueRecordPasses(t *testing.T) {
	if v := trueStory().judged(t, terms{within: time.Second}); !v.passed() {
		t.Fatal(v)
	}
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	balanceOf := func(call time.Duration, b balance) *entry {
		return &entry{Kind: kindBalance, Call: call, Return: call + ms, HTTP: http.StatusOK, Balances: []balance{b}}
	}
	for name, c := range map[string]struct {
		want  rule
		spoil func(s story)
	}{
		"second payment":     {paidTwice, func(s story) { s.pay("tx 2", item{}, 1) }},
		"content never sent": {strayPayment, func(s story) { s.pay("tx 2", item{0, otherAddress}, 1) }},
		"id never sent":      {strayPayment, func(s story) { s.pay("tx 2", item{9, plain}, 1) }},
		"txid changes":       {twoTemplates, func(s story) { s["slow read"].Results[0].TxID = strings.Repeat("0", 64) }},
		"amount changes":     {twoContents, func(s story) { s["slow read"].Results[0].Amount++ }},
		"refused is paid":    {refusedYetDue, func(s story) { s.pay("tx 2", item{1, unpayable}, 1) }},
		"false signatures":   {badWitness, func(s story) { s.pay("tx", item{}, 0, slices.Repeat([][]byte{{1}}, 7)...) }},
		"shared coin":        {coinSpentTwice, func(s story) { s.pay("tx 2", item{1, unpayable}, 0) }},
		"another template":   {templateLost, func(s story) { s.pay("tx", item{}, 1) }},
		"never paid":         {requestLost, func(s story) { delete(s, "tx") }},
		"unknown after ack":  {forgotten, func(s story) { s["early read"].Call = 121 * ms }},
		"stale read":         {wentBack, func(s story) { s["slow read"].Call = 301 * ms }},
		"stale list":         {wentBack, func(s story) { s["list"].Results[0] = said(submitted) }},
		"read of the future": {neverSent, func(s story) { s["read"] = readOf(10*ms, 20*ms, received) }},
		"early confirmation": {confirmedEarly, func(s story) { s["read"] = readOf(130*ms, 140*ms, confirmed) }},
		"ledger forgets":     {ledgerWentBack, func(s story) { s["head 1"].Totals.Head = 3 }},
		"ack without quorum": {withoutQuorum, func(s story) { s["window"] = &entry{Kind: kindNoQuorum, Call: 90 * ms, Return: 130 * ms} }},
		"process died":       {failed, func(s story) { s["note"] = &entry{Kind: kindFailure} }},
		"slow":               {tooSlow, func(s story) { s["submit"].Call = -time.Second }},
		"never answered":     {tooSlow, func(s story) { s["lost"] = &entry{Kind: kindSubmit, Items: []item{{2, plain}}} }},
		"conflict not told":  {wrongAnswer, func(s story) { s["rival"] = callOf(kindSubmit, 100*ms, 120*ms, item{0, otherAmount}, said(received)) }},
		"bad item taken":     {wrongAnswer, func(s story) { s["dust"] = callOf(kindSubmit, 100*ms, 120*ms, item{0, dust}, said(received)) }},
		"forgery taken":      {wrongAnswer, func(s story) { s["forged"] = callOf(kindForged, 100*ms, 120*ms, item{}, said(received)) }},
		"halted":             {wrongAnswer, func(s story) { s["halt"] = &entry{Kind: kindStatus, HTTP: 503, Error: &apiError{Code: "halted"}} }},
		"timeout is final": {wrongAnswer, func(s story) {
			s["late"] = &entry{Kind: kindSubmit, HTTP: 503, Error: &apiError{Code: "timeout", Final: true}}
		}},
		"undecided is final":   {wrongAnswer, func(s story) { s["undecided"].Results[0].Error.Final = true }},
		"undecided after a no": {forgotten, func(s story) { s["undecided"].Call = 121 * ms }},
		"undecided for ever":   {tooSlow, func(s story) { s["open"] = leftOpen(0, item{2, unpayable}, "undecided") }},
		"payable is undecided": {wrongAnswer, func(s story) { s["open"] = leftOpen(0, item{}, "undecided") }},
		"paused by nobody":     {wrongAnswer, func(s story) { s["open"] = leftOpen(0, item{}, "paused") }},
		"listed key is not":    {wrongAnswer, func(s story) { s["open"] = leftOpen(0, item{}, "key_not_listed") }},
		"retry called new":     {wrongRetry, func(s story) { s["again"] = callOf(kindSubmit, 130*ms, 140*ms, item{}, said(received)) }},
		"short wait":           {waitCutShort, func(s story) { s["submit"].Wait = true }},
		"list lacks one":       {wrongList, func(s story) { s["list"].Results = s["list"].Results[:1] }},
		"list out of order":    {wrongList, func(s story) { slices.Reverse(s["list"].Results) }},
		"event lost":           {wrongStream, func(s story) { s["stream 2"].Results = nil }},
		"deposit not shown":    {wrongStream, func(s story) { s["mint"] = &entry{Kind: kindMint, Minted: 1} }},
		"money missing":        {wrongBalance, func(s story) { s["z end"].Totals.Unspent-- }},
		"signer's balance":     {wrongBalance, func(s story) { s["z end"].Balances[0].Balance++ }},
		"record is cut short":  {incomplete, func(s story) { delete(s, "z end") }},
		"stale balance": {wrongBalance, func(s story) {
			s["new"], s["old"] = balanceOf(0, balance{Epoch: 2, Cursor: 2}), balanceOf(2*ms, balance{Epoch: 1, Cursor: 1})
		}},
		"paid without quorum": {withoutQuorum, func(s story) {
			s["window"] = &entry{Kind: kindNoQuorum, Call: 90 * ms, Return: 115 * ms}
			s["head 1"] = &entry{Kind: kindHead, Call: 110 * ms, Return: 111 * ms, Totals: &totals{Head: 2}}
		}},
		"payable is refused": {wrongRefusal, func(s story) {
			it, r := item{2, plain}, said(refused)
			r.ID, r.Address, r.Amount = testTag.id(it.N), testTag.address(it), it.amount()
			s["no"] = callOf(kindSubmit, 0, ms, it, r)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := trueStory()
			c.spoil(s)
			if v := s.judged(t, terms{within: time.Second}); v.counts[c.want] == 0 {
				t.Errorf("no %s in\n%v", c.want, v)
			}
		})
	}
}

func TestOutagesAreTakenOffTheWait(t *testing.T) {
	// The payment takes from 100 to 300 ms, and the record starts at Unix time 2e9.
	for text, want := range map[string]bool{
		"100ms-250ms":                 true,
		"100ms-200ms 150ms-250ms":     true,
		"2000000000.1-2000000000.25":  true,
		"100ms-200ms 100ms-200ms":     false,
		"0s-100ms 200ms-220ms 1s-60s": false,
	} {
		terms := terms{within: 60 * ms}
		for w := range strings.FieldsSeq(text) {
			if err := terms.outages.Set(w); err != nil {
				t.Fatal(err)
			}
		}
		if v := trueStory().judged(t, terms); v.passed() != want {
			t.Errorf("outages %s: passed is not %v\n%v", text, want, v)
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), recordFile)
	rec, err := newRecorder(path, header{Version: recordVersion + 1})
	if err != nil {
		t.Fatal(err)
	}
	if err := rec.close(); err != nil {
		t.Fatal(err)
	}
	if err := readRecord(path, func(entry) {}); err == nil || !strings.Contains(err.Error(), "version") {
		t.Fatalf("got %v", err)
	}
}
