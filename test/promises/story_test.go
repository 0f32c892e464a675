package main

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	testTag     runTag = 7
	testFee            = 500
	opening            = 1_000_000
	ms                 = time.Millisecond
	testAddress        = "bcrt1qtreasury"
)

var (
	testTerms   = terms{within: time.Second, pauseWithin: 10 * ms, noticeWithin: 100 * ms}
	testCharter = hash{9}
	shop        = listedKey{"shop", "aa"}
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
	r := result{Status: st.String(), Requester: shop.Name, Number: 1, Waiting: "a reason"}
	switch st {
	case unknown:
		return result{ID: testTag.id(0), Status: r.Status}
	case refused:
		it, r.Number, r.Error = item{1, unpayable}, 2, &apiError{Code: "insufficient_funds", Final: true}
	case committed, submitted, confirmed:
		_, r.TxID = payment(it, 0)
		r.Vout = new(uint32)
	}
	r.ID, r.Address, r.Amount = testTag.id(it.N), testTag.address(it), it.amount()
	return r
}

func callOf(kind string, call, ret time.Duration, it item, r result) *entry {
	return &entry{Kind: kind, Call: call, Return: ret, HTTP: http.StatusOK, Items: []item{it}, Results: []result{r}, Receipts: proofOf(r, 2, 0, 1, 2, 3, 4)}
}

func readOf(call, ret time.Duration, st status) *entry {
	return callOf(kindStatus, call, ret, item{}, said(st))
}

func refusalOf(it item, code string) *entry {
	r := said(refused)
	r.ID, r.Address, r.Amount, r.Error.Code = testTag.id(it.N), testTag.address(it), it.amount(), code
	return callOf(kindSubmit, 0, ms, it, r)
}

// leftOpen is a submission whose answer records nothing.
func leftOpen(call time.Duration, it item, code string) *entry {
	return callOf(kindSubmit, call, call+ms, it, result{ID: testTag.id(it.N), Status: "unknown", Error: &apiError{Code: code}})
}

// leftOpenTogether is a batch whose items are all undecided.
func leftOpenTogether(call time.Duration, first, second item) *entry {
	e, rest := leftOpen(call, first, "undecided"), leftOpen(call, second, "undecided")
	e.Items, e.Results = append(e.Items, rest.Items...), append(e.Results, rest.Results...)
	return e
}

func lasting(d time.Duration, e *entry) *entry {
	e.Return = e.Call + d
	return e
}

// A story is a record with named entries, so that a test can spoil one.
type story map[string]*entry

func trueStory() story {
	paid, _ := payment(item{}, 0)
	left := opening - item{}.amount() - testFee
	events := func(reader int, results ...result) *entry {
		results = slices.Clone(results)
		for i := range results {
			results[i].Sequence = uint64(1 + i)
		}
		return &entry{Kind: kindEvents, Reader: reader, Return: 300 * ms, HTTP: http.StatusOK, Results: results, Cursor: 5}
	}
	h := &header{Version: recordVersion, Start: time.Unix(2e9, 0), Tag: testTag, Script: treasuryScript, Threshold: 5,
		Opening: totals{Head: 1, Unspent: opening}, Address: testAddress, Requester: shop, Fingerprint: testCharter[:]}
	for member := range uint8(signers) {
		h.Members = append(h.Members, memberKey(member).Public().(ed25519.PublicKey))
	}
	announcement := callOf(kindConfirmations, 0, 300*ms, item{}, said(confirmed))
	announcement.After, announcement.Cursor = 1, 2
	all := []result{said(received), said(refused), said(committed), said(submitted), said(confirmed)}
	stated := row{movement: movement{Kind: "payment", ID: testTag.id(0), TxID: said(confirmed).TxID, Change: left - opening}, Balance: left}
	return story{
		"a header":      {Kind: kindHeader, Header: h},
		"confirmations": announcement,
		"balance":       balanceOf(200*ms, balance{Balance: left, Available: left, InFlight: 1, Position: 1, Cursor: 2}),
		"history":       {Kind: kindHistory, Cursor: 5, Note: "a hash"},
		"future":        {Kind: kindFuture, HTTP: http.StatusBadRequest, Error: &apiError{Code: "cursor_ahead", Final: true}},
		"submit":        callOf(kindSubmit, 100*ms, 120*ms, item{}, said(received)),
		"refusal":       callOf(kindSubmit, 100*ms, 120*ms, item{1, unpayable}, said(refused)),
		"undecided":     leftOpen(90*ms, item{1, unpayable}, "undecided"),
		"id twice":      leftOpenTogether(92*ms, item{1, unpayable}, item{1, plain}),
		"ran out":       lasting(lastLook, leftOpenTogether(93*ms, item{1, unpayable}, item{})),
		"its outage":    {Kind: kindOutage, Call: 93 * ms, Return: 93 * ms},
		"early read":    readOf(110*ms, 400*ms, unknown), // it overlaps the acknowledgement
		"slow read":     readOf(299*ms, 500*ms, committed),
		"stream 0":      events(0, all...),
		"stream 1":      events(1, all...),
		"stream 2":      events(confirmedOnly, said(confirmed)),
		"head 1":        {Kind: kindHead, Call: 150 * ms, Return: 151 * ms, Totals: &totals{Head: 1}},
		"head 2":        {Kind: kindHead, Call: 310 * ms, Return: 311 * ms, Totals: &totals{Head: 2}},
		"list":          {Kind: kindList, Reader: 1, Call: 600 * ms, Return: 610 * ms, HTTP: http.StatusOK, Results: []result{said(confirmed), said(refused)}},
		"statement":     {Kind: kindBooks, HTTP: http.StatusOK, Sheet: &sheet{Opening: opening, Rows: []row{stated}, Closing: left}},
		"tx":            &paid,
		"z end":         {Kind: kindEnd, Return: time.Second, Totals: &totals{Head: 2, Unspent: left}, Balances: []balance{{Balance: left}}},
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

// A plant spoils a true story, and the judge must find that under one rule.
type plant struct {
	want  rule
	spoil func(s story)
}

func testPlants(t *testing.T, tell func() story, plants map[string]plant) {
	if v := tell().judged(t, testTerms); !v.passed() {
		t.Fatalf("the true story fails:\n%v", v)
	}
	for name, p := range plants {
		t.Run(name, func(t *testing.T) {
			s := tell()
			p.spoil(s)
			if v := s.judged(t, testTerms); v.counts[p.want] == 0 {
				t.Errorf("no %s in\n%v", p.want, v)
			}
		})
	}
}

func memberKey(member uint8) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{member}, ed25519.SeedSize))
}

// proofOf is a receipt for one result, as the second of three leaves, signed one link later.
func proofOf(res result, height uint64, members ...uint8) []proof {
	chain := uint8(outcomes)
	if res.Status == confirmed.String() {
		chain = confirmations
	}
	r := receipt{receiptStart{bound, chain, height, hash{1}, hash{2}, 3}, []uint32{1}, []hash{{3}, {4}}, []hash{{5}}, nil, nil}
	n, _ := testTag.number(res.ID)
	heads, err := r.heads([]fact{{res, testTag.script(item{N: n})}})
	if err != nil {
		return nil
	}
	preimage := join(testCharter, []byte("a block"))
	for _, member := range members {
		s := statement{Member: member, Block: hashOf(preimage)}
		s.Heads[chain] = heads[1]
		s.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(memberKey(member), s.signed(testAddress)))
		r.statements = append(r.statements, s)
	}
	raw := join(r.receiptStart, uint32(1), r.indexes, uint32(2), r.siblings, uint32(1), r.links, uint32(len(members)), r.statements,
		bytes.Repeat(text(preimage), len(members)))
	return []proof{{raw, []int{0}, nil}}
}

func balanceOf(call time.Duration, b balance) *entry {
	return &entry{Kind: kindBalance, Call: call, Return: call + ms, HTTP: http.StatusOK, Balances: []balance{b}}
}
