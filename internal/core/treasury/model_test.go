package treasury_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// model is a naive treasury and ledger in maps. It makes no choices of its own: it judges those of
// the real treasury.
type model struct {
	plan int // of the last epoch

	t       *testing.T
	charter *charter.Charter

	coins     map[bitcoin.Outpoint]bitcoin.Amount // unspent by any template, confirmed or not
	maker     map[bitcoin.TxID]uint64             // the template with each txid
	templates []*modelTemplate
	requests  map[string]*modelRequest
	order     []*modelRequest
	cursor    uint64
	deposits  int                         // seen as events
	logged    [request.Refused + 1]uint64 // the requests that have each status, by the events
	firstSeen map[string]int              // by id: the ledger's head when it was first ordered
	outflows  []modelOutflow
	undecided []string // the ids that the present batch has left so
	overtaken []string // those behind which their batch had a request admitted

	// Of the epoch being judged.
	now    int64
	head   int
	paused bool
	after  treasury.Summary
}

type modelOutflow struct {
	at     int64
	amount bitcoin.Amount
}

type modelTemplate struct {
	bitcoin.Template
	parents              []uint64
	inMempool, confirmed bool
}

type modelRequest struct {
	request.Withdrawal
	refused   bool
	allowance bitcoin.Amount // what is left of its bound on fees
	paid      *bitcoin.Outpoint
	logged    request.Status // by the last event
	shown     request.Status // by the last look-up
}

func (m *model) answered(w request.Withdrawal, a request.Answer) {
	m.t.Helper()
	r, known := m.requests[w.ID]
	switch {
	case w.Invalid != nil:
		if a.Err != w.Invalid {
			m.t.Fatalf("an invalid item got %+v", a)
		}
		return
	case !known && !m.recorded(w, a):
		return
	case !known:
		r = &modelRequest{Withdrawal: w, refused: a.Status == request.Refused, allowance: feeBound(m.charter, m.after.FeeRate, w.Script, w.Amount)}
		m.requests[w.ID], m.order = r, append(m.order, r)
		if a.Number != uint64(len(m.order)) {
			m.t.Fatalf("request %d got the number %d", len(m.order), a.Number)
		}
	}
	same := r.Amount == w.Amount && bytes.Equal(r.Script, w.Script)
	if a.Err != nil || a.Retry != (known && same) || a.Conflict != (known && !same) {
		m.t.Fatalf("%q, known %v and same %v, got %+v", w.ID, known, same, a)
	}
	m.matches(r, a.Record)
}

// leftOpen has the other answers after which a later row of the batch may take a request's funds.
var leftOpen = []request.Code{request.CodeFeeLimit, request.CodeShortOfVolume, request.CodeShortOfFunds}

// recorded judges the answer to a new id, and reports whether the id is now used.
func (m *model) recorded(w request.Withdrawal, a request.Answer) bool {
	m.t.Helper()
	head, seen := m.firstSeen[w.ID]
	if !seen {
		m.firstSeen[w.ID] = m.head
	}
	switch c := code(a); {
	case m.paused != (c == request.CodePaused):
		m.t.Fatalf("paused: %v, and %q got %+v", m.paused, w.ID, a)
	case (c == request.CodeShortOfFunds || c == request.CodeShortOfVolume) && !seen:
		m.t.Fatalf("%q gets %s at its first look", w.ID, c)
	case c == request.CodeShortOfFunds && !slices.Contains(m.overtaken, w.ID):
		m.t.Fatalf("nothing has overtaken %q, yet it gets %v", w.ID, a.Err)
	case treasury.TiedClocks([]request.Answer{a}) != "":
		m.t.Fatalf("the honest clocks are right, yet %q gets %v", w.ID, a.Err)
	case c == request.CodeVolumeLimit && m.plan >= 7 && w.Amount+feeBound(m.charter, 1, w.Script, 0) <= m.charter.Policy.VolumeLimit:
		m.t.Fatalf("%q is refused for good, though an empty window has room for %d", w.ID, w.Amount)
	case undecided(a), m.plan >= 8 && slices.Contains(leftOpen, c):
		m.undecided = append(m.undecided, w.ID)
	case c == "":
		m.overtaken, m.undecided = append(m.overtaken, m.undecided...), nil
	case c == request.CodeInsufficientFunds && (!seen || m.after.Position < uint64(head)):
		m.t.Fatalf("%q came at position %d, and is refused at %d", w.ID, head, m.after.Position)
	}
	return code(a) != request.CodePaused && code(a) != request.CodeFeeLimit && !undecided(a) &&
		code(a) != request.CodeShortOfVolume && code(a) != request.CodeShortOfFunds
}

// spend checks the volume limit, by the true time.
func (m *model) spend(amount bitcoin.Amount) {
	m.t.Helper()
	policy, sum := m.charter.Policy, bitcoin.Amount(0)
	m.outflows = append(slices.DeleteFunc(m.outflows, func(o modelOutflow) bool {
		return m.now-o.at >= policy.VolumeWindow.Milliseconds()
	}), modelOutflow{m.now, amount})
	for _, o := range m.outflows {
		sum += o.amount
	}
	if policy.VolumeLimit > 0 && sum > policy.VolumeLimit {
		m.t.Fatalf("%d left within a window, against a limit of %d", sum, policy.VolumeLimit)
	}
}

// matches checks a record against what the request was, and has been shown as.
func (m *model) matches(r *modelRequest, got request.Record) {
	m.t.Helper()
	if got.Requester != requester || got.ID != r.ID || got.Amount != r.Amount || !bytes.Equal(got.Script, r.Script) ||
		(got.Status == request.Refused) != r.refused || got.Status < max(r.shown, request.Received) {
		m.t.Fatalf("%+v is shown as %+v", r, got)
	}
	r.shown = got.Status
	m.checkTxID(r, got)
}

func (m *model) checkTxID(r *modelRequest, got request.Record) {
	m.t.Helper()
	if got.Status == request.Received || got.Status == request.Refused {
		if got.TxID != (bitcoin.TxID{}) || got.Vout != 0 {
			m.t.Fatalf("%+v shows a txid too early", got)
		}
		return
	}
	if r.paid == nil || (bitcoin.Outpoint{TxID: got.TxID, Index: got.Vout}) != *r.paid {
		m.t.Fatalf("%+v shows the wrong output", got)
	}
	tx := m.templates[m.maker[got.TxID]]
	if got.Status == request.Submitted && !tx.inMempool || got.Status == request.Confirmed && !tx.confirmed {
		m.t.Fatalf("%+v is ahead of the ledger", got)
	}
}

// planned judges a new template as the ledger would, and against the promises.
func (m *model) planned(tr *treasury.Treasury, n uint64) {
	m.t.Helper()
	template, _ := tr.Template(n)
	tx, txid := &modelTemplate{Template: *template}, template.ID()
	if back, _ := tr.TemplateByID(txid); back != n || n != uint64(len(m.templates)) {
		m.t.Fatalf("template %d is known as %d", len(m.templates), back)
	}
	var fee bitcoin.Amount
	rate, wallet := tr.Summary().FeeRate, m.charter.Wallet()
	least := rate
	if m.charter.Policy.MaxFee != charter.MaxFeeCeiling {
		least = 1
	}
	for _, c := range tx.Inputs {
		if amount, unspent := m.coins[c.Outpoint]; !unspent || amount != c.Amount {
			m.t.Fatalf("template %d spends %v, which is no unspent coin", n, c)
		}
		if c.Amount <= least*bitcoin.Amount(wallet.InputVSize()) {
			m.t.Fatalf("template %d spends %d satoshis at a loss", n, c.Amount)
		}
		if parent, own := m.maker[c.TxID]; own {
			if tx.parents = append(tx.parents, parent); !m.templates[parent].inMempool && (tr.Version() < 7 || len(tx.Inputs) > 8) {
				m.t.Fatalf("template %d spends an output of %d, which the ledger hasn't seen", n, parent)
			}
		}
		delete(m.coins, c.Outpoint)
		fee += c.Amount
	}
	payments, amounts := m.paidBy(tr, n)
	for i, o := range tx.Outputs {
		own := bytes.Equal(o.Script, wallet.Script())
		if o.Amount < bitcoin.Dust(o.Script) || !own && i >= payments {
			m.t.Fatalf("template %d has the output %v", n, o)
		}
		if fee -= o.Amount; own {
			m.coins[bitcoin.Outpoint{TxID: txid, Index: uint32(i)}] = o.Amount
		}
	}
	due := rate * bitcoin.Amount(wallet.VSize(len(tx.Inputs), tx.Outputs))
	if givenUp := 400 + 2*rate*bitcoin.Amount(wallet.InputVSize()+len(tx.Inputs)); fee < due/rate*least || fee > due+givenUp {
		m.t.Fatalf("template %d pays a fee of %d where %d is due", n, fee, due)
	}
	if size := len(tx.AppendUnsigned(nil)); size < 65 {
		m.t.Fatalf("template %d has only %d bytes", n, size)
	}
	m.spend(fee + amounts)
	m.charge(tr, n, fee)
	m.maker[txid], m.templates = n, append(m.templates, tx)
}

// feeBound returns the most that a request may cost if it is admitted at a rate.
func feeBound(c *charter.Charter, rate bitcoin.Amount, script []byte, amount bitcoin.Amount) bitcoin.Amount {
	wallet := c.Wallet()
	size := wallet.VSize(1, []bitcoin.Output{{Script: script}, {Script: wallet.Script()}}) + 3*wallet.InputVSize()
	part := bitcoin.Amount(float64(amount) * float64(c.Policy.FeeBound()) / 1e4)
	return max(part, rate*bitcoin.Amount(size)+bitcoin.Dust(wallet.Script()))
}

// charge holds a template's fee against the bounds of its requests. A consolidation is for the oldest that waits for one.
// A merge is for none, and only while none waits.
func (m *model) charge(tr *treasury.Treasury, n uint64, fee bitcoin.Amount) {
	m.t.Helper()
	var allowed bitcoin.Amount
	for _, number := range tr.Pays(n) {
		allowed += m.order[number-1].allowance
	}
	template, _ := tr.Template(n)
	if _, requests := tr.Payer(n); requests > 0 && fee > allowed {
		m.t.Fatalf("template %d pays a fee of %d for %d inputs, and its %d requests have %d left", n, fee, len(template.Inputs), requests, allowed)
	} else if requests > 0 || len(template.Inputs) == 1 {
		return
	}
	if m.charter.Policy.MaxCoins > 0 && tr.Waiting() == 0 {
		m.checkMerge(n, template, fee, tr.Summary().FeeRate)
		return
	}
	for _, r := range m.order {
		if !r.refused && r.paid == nil && strings.Contains(must(tr.Lookup(requester, r.ID)).Waiting, "consolidated") {
			r.allowance -= fee
			return
		}
	}
	m.t.Fatalf("template %d merges coins for no request", n)
}

// checkMerge holds a merge to the agreed rate, and that to the policy's bound. It has no change to give up, so it pays
// no more than for rounding each input up.
func (m *model) checkMerge(n uint64, tx *bitcoin.Template, fee, rate bitcoin.Amount) {
	m.t.Helper()
	policy, size := m.charter.Policy, m.charter.Wallet().VSize(len(tx.Inputs), tx.Outputs)
	if rate > policy.MergeFeeRate || fee < rate*bitcoin.Amount(size) || fee > rate*bitcoin.Amount(size+len(tx.Inputs)) {
		m.t.Fatalf("merge %d pays %d for %d vbytes at a rate of %d, and the policy allows %d", n, fee, size, rate, policy.MergeFeeRate)
	}
	if before := len(m.coins) - len(tx.Outputs) + len(tx.Inputs); len(tx.Outputs) != 1 || before <= int(policy.MaxCoins) {
		m.t.Fatalf("merge %d makes %d coins, and the treasury had %d of its %d", n, len(tx.Outputs), before, policy.MaxCoins)
	}
}

// paidBy gives each of a template's requests its output, and returns their count and their sum.
func (m *model) paidBy(tr *treasury.Treasury, n uint64) (count int, sum bitcoin.Amount) {
	m.t.Helper()
	template, _ := tr.Template(n)
	var last uint64
	var odd bool
	for vout, number := range tr.Pays(n) {
		payment, _ := tr.Payment(n, vout)
		r, o := m.requests[payment.ID], template.Outputs[vout]
		if int(vout) != count || number <= last || r != m.order[number-1] ||
			r.paid != nil || r.refused || o.Amount != r.Amount || !bytes.Equal(o.Script, r.Script) {
			m.t.Fatalf("output %d of template %d pays %v for %+v", vout, n, o, r)
		}
		r.paid = &bitcoin.Outpoint{TxID: template.ID(), Index: vout}
		count, sum, last, odd = count+1, sum+r.Amount, number, odd || !bytes.Equal(r.Script, treasurytest.Payee)
	}
	if count > 1 && (count > tr.Rules().Policy.ShareUpTo || odd) {
		m.t.Fatalf("template %d pays %d requests: %v", n, count, template.Outputs)
	}
	return count, sum
}

// readEvents checks that each request's events come once each and in order.
func (m *model) readEvents(tr *treasury.Treasury, limit int) {
	m.t.Helper()
	for m.cursor < tr.Cursor() {
		events, next, err := tr.Events(m.cursor, tr.Cursor(), treasury.Filter{Statuses: 0xff, Deposits: true, Transactions: true}, limit)
		if err != nil || next != m.cursor+uint64(len(events)) || len(events) > limit {
			m.t.Fatalf("after %d came %d events up to %d: %v", m.cursor, len(events), next, err)
		}
		m.cursor = next
		for _, e := range events {
			if e.Transaction != nil {
				continue
			}
			if e.Deposit != nil {
				m.deposits++
				continue
			}
			r := m.requests[e.Record.ID]
			want := max(r.logged+1, request.Received)
			if r.refused && r.logged == request.Unknown {
				want = request.Refused
			}
			m.logged[r.logged]--
			m.logged[want]++
			if r.logged = e.Record.Status; r.logged != want {
				m.t.Fatalf("%q is logged as %v instead of %v", r.ID, r.logged, want)
			}
			m.checkTxID(r, e.Record)
		}
	}
	s := tr.Summary()
	if s.Cursor != m.cursor || !slices.Equal(counts(s.Totals)[1:], m.logged[1:]) || s.Totals.Deposits != uint64(m.deposits) {
		m.t.Fatalf("the events up to %d add up to %v, and the summary is %+v", m.cursor, m.logged[1:], s)
	}
}

// counts is by status.
func counts(t treasury.Totals) []uint64 {
	return []uint64{0, 0, t.Received, t.Committed, t.Submitted, t.Confirmed, t.Refused}
}

// checkBooks compares the summary and the lists with the model.
func (m *model) checkBooks(tr *treasury.Treasury) {
	m.t.Helper()
	s := tr.Summary()
	check(tr.CheckLines())
	var held, owed bitcoin.Amount
	for _, amount := range m.coins {
		held += amount
	}
	byStatus := map[request.Status][]string{}
	for _, r := range m.order {
		got, err := tr.Lookup(requester, r.ID)
		if err != nil {
			m.t.Fatal(err)
		}
		m.matches(r, got)
		byStatus[got.Status] = append(byStatus[got.Status], r.ID)
		if !r.refused && r.paid == nil {
			owed += r.Amount
		}
	}
	if total := s.Totals; s.Available+s.Pending != held || s.Owed != owed || total.Opening+total.Deposited != total.Paid+total.Fees+held {
		m.t.Fatalf("%d are held and %d owed, but the summary is %+v", held, owed, s)
	}
	counts := counts(s.Totals)
	for status := request.Received; status <= request.Refused; status++ {
		if got := list(m.t, tr, status); !slices.Equal(got, byStatus[status]) || counts[status] != uint64(len(got)) {
			m.t.Fatalf("%v: %d are listed and %d counted, of %d", status, len(got), counts[status], len(byStatus[status]))
		}
	}
}

func list(t *testing.T, tr *treasury.Treasury, status request.Status) (ids []string) {
	t.Helper()
	for after, more := uint64(0), true; more; {
		var page []request.Record
		var err error
		if page, after, more, err = tr.First().List("", status, after, 100); err != nil {
			t.Fatal(err)
		}
		for _, r := range page {
			ids = append(ids, r.ID)
		}
	}
	return ids
}
