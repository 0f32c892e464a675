package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestPlantedViolationsAreCaught(t *testing.T) {
	testPlants(t, trueStory, map[string]plant{
		"second payment":     {paidTwice, func(s story) { s.pay("tx 2", item{}, 1) }},
		"content never sent": {strayPayment, func(s story) { s.pay("tx 2", item{0, otherAddress}, 1) }},
		"id never sent":      {strayPayment, func(s story) { s.pay("tx 2", item{9, plain}, 1) }},
		"txid changes":       {twoTemplates, func(s story) { s["slow read"].Results[0].TxID = strings.Repeat("0", 64) }},
		"vout changes":       {wrongVout, func(s story) { *s["slow read"].Results[0].Vout = 1 }},
		"vout is missing":    {wrongAnswer, func(s story) { s["slow read"].Results[0].Vout = nil }},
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
		"ack without room":   {withoutRoom, func(s story) { s["window"] = &entry{Kind: kindNoRoom, Call: 90 * ms, Return: 130 * ms} }},
		"false transaction":  {wrongStream, func(s story) { s["fee"] = &entry{Kind: kindEvents, HTTP: 200, TxEvents: []txEvent{{TxID: "00"}}} }},
		"room, yet unavailable": {wrongAnswer, func(s story) {
			s["full"] = callOf(kindSubmit, 100*ms, 110*ms, item{}, result{ID: said(received).ID, Status: "unknown", Error: &apiError{Code: "unavailable"}})
		}},
		"no statement":      {wrongBooks, func(s story) { delete(s, "statement") }},
		"another row":       {wrongBooks, func(s story) { s["statement"].Sheet.Rows[0].Vout++ }},
		"process died":      {failed, func(s story) { s["note"] = &entry{Kind: kindFailure} }},
		"slow":              {tooSlow, func(s story) { s["submit"].Call = -time.Second }},
		"never answered":    {tooSlow, func(s story) { s["lost"] = &entry{Kind: kindSubmit, Items: []item{{2, plain}}} }},
		"conflict not told": {wrongAnswer, func(s story) { s["rival"] = callOf(kindSubmit, 100*ms, 120*ms, item{0, otherAmount}, said(received)) }},
		"bad item taken":    {wrongAnswer, func(s story) { s["dust"] = callOf(kindSubmit, 100*ms, 120*ms, item{0, dust}, said(received)) }},
		"forgery taken":     {wrongAnswer, func(s story) { s["forged"] = callOf(kindForged, 100*ms, 120*ms, item{}, said(received)) }},
		"halted":            {wrongAnswer, func(s story) { s["halt"] = &entry{Kind: kindStatus, HTTP: 503, Error: &apiError{Code: "halted"}} }},
		"timeout is final": {wrongAnswer, func(s story) {
			s["late"] = &entry{Kind: kindSubmit, HTTP: 503, Error: &apiError{Code: "timeout", Final: true}}
		}},
		"no time to retry": {wrongAnswer, func(s story) {
			s["full"] = &entry{Kind: kindSubmit, HTTP: 429, Error: &apiError{Code: "overloaded"}}
		}},
		"settled resend is unanswered": {resendQueued, func(s story) { s["again"] = &entry{Kind: kindResent, Items: []item{{}}} }},
		"settled resend takes a round": {resendQueued, func(s story) {
			s["again"] = &entry{Kind: kindResent, Items: []item{{}}, Results: []result{said(confirmed)}, After: 7, Cursor: 8}
		}},
		"a removed key is served": {unlistedKey, func(s story) { s["again"] = &entry{Kind: kindRemoved, Results: []result{said(confirmed)}} }},
		"undecided is final":      {wrongAnswer, func(s story) { s["undecided"].Results[0].Error.Final = true }},
		"undecided after a no":    {forgotten, func(s story) { s["undecided"].Call = 121 * ms }},
		"undecided for ever":      {tooSlow, func(s story) { s["open"] = leftOpen(0, item{2, unpayable}, "undecided") }},
		"payable is undecided":    {wrongAnswer, func(s story) { s["open"] = leftOpen(0, item{}, "undecided") }},
		"payable first is open":   {wrongAnswer, func(s story) { s["id twice"] = leftOpenTogether(92*ms, item{1, plain}, item{1, unpayable}) }},
		"another id is open":      {wrongAnswer, func(s story) { s["id twice"] = leftOpenTogether(92*ms, item{1, unpayable}, item{}) }},
		"open before, at length":  {wrongAnswer, func(s story) { e := s["ran out"]; slices.Reverse(e.Items); slices.Reverse(e.Results) }},
		"open with time left":     {wrongAnswer, func(s story) { s["ran out"].Return-- }},
		"ran out with a quorum":   {wrongAnswer, func(s story) { delete(s, "its outage") }},
		"paused by nobody":        {wrongAnswer, func(s story) { s["open"] = leftOpen(0, item{}, "paused") }},
		"listed key is not":       {wrongAnswer, func(s story) { s["open"] = leftOpen(0, item{}, "key_not_listed") }},
		"retry called new":        {wrongRetry, func(s story) { s["again"] = callOf(kindSubmit, 130*ms, 140*ms, item{}, said(received)) }},
		"short wait":              {waitCutShort, func(s story) { s["submit"].Wait = true }},
		"list lacks one":          {wrongList, func(s story) { s["list"].Results = s["list"].Results[:1] }},
		"list out of order":       {wrongList, func(s story) { slices.Reverse(s["list"].Results) }},
		"event lost":              {wrongStream, func(s story) { s["stream 2"].Results = nil }},
		"deposit not shown":       {wrongStream, func(s story) { s["mint"] = &entry{Kind: kindMint, Minted: 1} }},
		"money missing":           {wrongBalance, func(s story) { s["z end"].Totals.Unspent-- }},
		"signer's balance":        {wrongBalance, func(s story) { s["z end"].Balances[0].Balance++ }},
		"record is cut short":     {incomplete, func(s story) { delete(s, "z end") }},
		"stale balance": {wrongBalance, func(s story) {
			s["new"], s["old"] = balanceOf(0, balance{Epoch: 2, Cursor: 2}), balanceOf(2*ms, balance{Epoch: 1, Cursor: 1})
		}},
		"paid without quorum": {withoutQuorum, func(s story) {
			s["window"] = &entry{Kind: kindNoQuorum, Call: 90 * ms, Return: 115 * ms}
			s["head 1"] = &entry{Kind: kindHead, Call: 110 * ms, Return: 111 * ms, Totals: &totals{Head: 2}}
		}},
		"payable is refused": {wrongRefusal, func(s story) { s["no"] = refusalOf(item{N: 2}, "insufficient_funds") }},
	})
}

func TestPlantedReceiptsAreCaught(t *testing.T) {
	resign := func(name string, height uint64, members ...uint8) func(story) {
		return func(s story) { s[name].Receipts = proofOf(s[name].Results[0], height, members...) }
	}
	testPlants(t, trueStory, map[string]plant{
		"bare acknowledgement": {noReceipt, func(s story) { s["submit"].Receipts = nil }},
		"bare refusal":         {noReceipt, func(s story) { s["refusal"].Receipts = nil }},
		"bare confirmation":    {noReceipt, func(s story) { s["confirmations"].Receipts = nil }},
		"two signers":          {badReceipt, resign("submit", 2, 0, 1)},
		"one signer twice":     {badReceipt, resign("submit", 2, 0, 1, 1)},
		"no member":            {badReceipt, resign("submit", 2, 0, 1, 7)},
		"confirmed by four":    {badReceipt, resign("confirmations", 2, 0, 1, 2, 3)},
		"another position":     {badReceipt, resign("confirmations", 3, 0, 1, 2, 3, 4)},
		"another request's":    {badReceipt, func(s story) { s["submit"].Receipts = s["refusal"].Receipts }},
		"another treasury's":   {badReceipt, func(s story) { s["a header"].Header.Address += "x" }},
		"payment left out":     {wrongConfirmations, func(s story) { s["confirmations"].Results, s["confirmations"].Receipts = nil, nil }},
		"payment from before":  {wrongConfirmations, func(s story) { s["confirmations"].After = 2 }},
	})
}

func TestEveryByteOfAReceiptCounts(t *testing.T) {
	res, v := said(received), newVerifier(*trueStory()["a header"].Header)
	raw, facts := proofOf(res, 2, 0, 1, 2)[0].Receipt, []fact{{res, testTag.script(item{})}}
	if _, err := v.verify(raw, facts); err != nil {
		t.Fatal(err)
	}
	for i := range raw {
		changed := slices.Clone(raw)
		changed[i] ^= 0x80
		for _, bad := range [][]byte{changed, raw[:i]} {
			if _, err := v.verify(bad, facts); err == nil {
				t.Errorf("it passes with %d bytes, spoilt at byte %d", len(bad), i)
			}
		}
	}
}

func TestPlantedEventsAndFundsAreCaught(t *testing.T) {
	testPlants(t, trueStory, map[string]plant{
		"cursor behind the figures": {balanceVsEvents, func(s story) { s["balance"].Balances[0].Cursor = 0 }},
		"cursor past the figures":   {balanceVsEvents, func(s story) { s["balance"] = balanceOf(0, balance{Balance: opening, Available: opening, Cursor: 1}) }},
		"one satoshi off":           {balanceVsEvents, func(s story) { s["balance"].Balances[0].Balance++ }},
		"events swapped":            {eventsDiffer, func(s story) { s["stream 1"].Results[0].Sequence, s["stream 1"].Results[1].Sequence = 2, 1 }},
		"sequence jumps":            {eventsDiffer, func(s story) { s["stream 1"].Results[4].Sequence++ }},
		"another history":           {eventsDiffer, func(s story) { s["history 2"] = &entry{Kind: kindHistory, Signer: 1, Cursor: 5, Note: "another"} }},
		"no history":                {eventsDiffer, func(s story) { delete(s, "history") }},
		"future is served":          {wrongCursor, func(s story) { s["future"] = &entry{Kind: kindFuture, HTTP: http.StatusOK, Cursor: farFuture} }},
		"present is future":         {wrongAnswer, func(s story) { s["future"].Kind = kindEvents }},
		"refill is refused":         {staleRefusal, func(s story) { s["no"] = refusalOf(item{2, refilled}, "insufficient_funds") }},
		"64 bytes":                  {tooShort, func(s story) { s.pay("tx 2", item{2, refilled}, 1) }},
		"refusal changes":           {twoContents, func(s story) { s["list"].Results[1].Error.Code = "volume_limit" }},
		"a limit that nobody set":   {wrongRefusal, func(s story) { s["no"] = refusalOf(item{N: 2}, "volume_limit") }},
	})
}

// ruledStory has a pause, a volume limit and a late key, which all begin before the payment.
func ruledStory() story {
	s := trueStory()
	change := func(kind, state string, call time.Duration) *entry {
		return &entry{Kind: kind, Note: state, Call: call, Return: call + 5*ms}
	}
	s["op 1"], s["op 2"] = change(kindBegin, paused, 20*ms), change(kindBegin, limited, 30*ms)
	s["op 3"] = &entry{Kind: kindDrained, Balances: []balance{{Position: 1}}}
	s["op 4"], s["op 5"] = change(kindLift, paused, 60*ms), change(kindBegin, listed, 70*ms)
	s["op 6"] = &entry{Kind: kindDrained, Balances: []balance{{Position: 2}}}
	s["op 2"].Limit = item{}.amount() + testFee
	s["paused"] = leftOpen(21*ms, item{0, otherAmount}, "paused")
	s["unlisted"] = &entry{Kind: kindSubmit, Late: true, Items: []item{{}}, HTTP: http.StatusForbidden, Error: &apiError{Code: "key_not_listed"}}
	s["submit"].Late = true
	return s
}

func TestPlantedBreachesOfTheRulesAreCaught(t *testing.T) {
	testPlants(t, ruledStory, map[string]plant{
		"slow pause":           {slowPause, func(s story) { s["op 1"].Return = 33 * ms }},
		"slow resume":          {tooSlow, func(s story) { s["op 4"].Return += time.Second }},
		"pause without quorum": {withoutQuorum, func(s story) { s["window"] = &entry{Kind: kindNoQuorum, Call: 19 * ms, Return: 26 * ms} }},
		"admitted in a pause": {takenInPause, func(s story) {
			s["no"] = refusalOf(item{2, unpayable}, "insufficient_funds")
			s["no"].Call, s["no"].Return = 40*ms, 41*ms
		}},
		"paid on resume":        {strayPayment, func(s story) { s.pay("tx", item{0, otherAmount}, 0) }},
		"short with no limit":   {wrongAnswer, func(s story) { s["paused"] = leftOpen(21*ms, item{0, otherAmount}, "short_of_volume") }},
		"refused for a window":  {wrongRefusal, func(s story) { s["no"] = refusalOf(item{N: 2}, "volume_limit"); s["op 2"].Call = 0 }},
		"paused is final":       {wrongAnswer, func(s story) { s["paused"].Results[0].Error.Final = true }},
		"paused after resume":   {wrongAnswer, func(s story) { s["paused"].Call, s["paused"].Return = 66*ms, 67*ms }},
		"known id is paused":    {forgotten, func(s story) { s["paused"].Call = 121 * ms }},
		"unlisted is final":     {wrongAnswer, func(s story) { s["unlisted"].Error.Final = true }},
		"listed key is not":     {wrongAnswer, func(s story) { s["unlisted"].Call, s["unlisted"].Return = 80*ms, 81*ms }},
		"served before listed":  {unlistedKey, func(s story) { s["op 5"].Call, s["op 5"].Return = 121*ms, 122*ms }},
		"key is renamed":        {renamedKey, func(s story) { s["rules"] = &entry{Kind: kindRules, Keys: []listedKey{{"other", shop.Key}}} }},
		"request is renamed":    {renamedKey, func(s story) { s["slow read"].Results[0].Requester = "other" }},
		"fee is over the limit": {overVolume, func(s story) { s["op 2"].Limit-- }},
	})
}

func TestPlantedUndonePaymentsAreCaught(t *testing.T) {
	undone := func() *entry { return callOf(kindUndone, time.Second, time.Second, item{}, said(confirmed)) }
	restored := func() story {
		s := trueStory()
		s["zz 0"], s["zz 1"] = &entry{Kind: kindRestore, Call: time.Second, Items: []item{{}}}, undone()
		for signer := range signers {
			s[fmt.Sprint("zz halt ", signer)] = &entry{Kind: kindUndone, Signer: signer, Return: time.Second + ms, Error: &apiError{Code: "halted"}}
		}
		return s
	}
	testPlants(t, restored, map[string]plant{
		"never halts":             {undoneConfirmed, func(s story) { delete(s, "zz halt 3") }},
		"halts late":              {undoneConfirmed, func(s story) { s["zz halt 3"].Return += time.Second }},
		"confirms after halting":  {undoneConfirmed, func(s story) { s["zz late"] = undone() }},
		"confirms after starting": {undoneConfirmed, func(s story) { s["zz 0"].Restarted = true }},
	})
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
