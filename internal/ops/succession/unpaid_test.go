package succession

import (
	"context"
	"slices"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

// heir is a successor that lists one request a page, and the ledger's record of its predecessor.
type heir struct {
	Group
	charter  *charter.Charter
	requests []client.Result
	totals   ledger.Totals
	spends   []bitcoin.Template
}

func (h heir) Charter() *charter.Charter { return h.charter }

func (h heir) List(_ context.Context, q client.Query) (page client.Page, _ error) {
	if page.Next = q.After; q.After < uint64(len(h.requests)) {
		r := h.requests[q.After]
		if r.Number, page.Next, page.More = q.After+1, q.After+1, true; r.Status == q.Status {
			page.Results = []client.Result{r}
		}
	}
	return page, nil
}

// Unassigned lists the last two spends, if there are three.
func (h heir) Unassigned(context.Context, uint64) (page client.Unassigned, _ error) {
	for i := 1; len(h.spends) == 3 && i < 3; i++ {
		page.Payments = append(page.Payments, wire.Payment{TxID: h.spends[i].ID().String()})
	}
	return page, nil
}

func (h heir) Totals(context.Context, []byte) (ledger.Totals, error) { return h.totals, nil }

func (h heir) Transactions(_ context.Context, _ []byte, after, _ uint64, each func(ledger.Transaction) error) (err error) {
	for i := int(after); i < len(h.spends) && err == nil; i++ {
		err = each(ledger.Transaction{Raw: h.spends[i].AppendUnsigned(nil)})
	}
	return err
}

func TestASuccessorWaitsUntilItsUnpaidIDsCannotBePaid(t *testing.T) {
	c, payee := *chartertest.New(3, 3).Charter, chartertest.New(4, 4).Charter
	c.Predecessor.Address, c.Predecessor.Requests = chartertest.New(2, 2).Charter.Address(), 2
	spends := make([]bitcoin.Template, 3)
	for i := range spends {
		spends[i] = bitcoin.Template{Inputs: make([]bitcoin.Coin, i+1), Outputs: []bitcoin.Output{{Script: payee.Wallet().Script(), Amount: 5000}}}
	}
	open := client.Result{Status: request.Received}
	open.Address, open.Amount = payee.Address(), 5000
	paid := open
	paid.Status, paid.TxID = request.Confirmed, spends[0].ID().String()
	type list = []client.Result
	for name, test := range map[string]struct {
		requests list
		totals   ledger.Totals
		spends   int
		want     string
	}{
		"the funds have moved":        {list{open, paid}, ledger.Totals{Head: 9}, 1, ""},
		"too little is left":          {list{open, paid}, ledger.Totals{Head: 9, Unspent: 4999}, 1, ""},
		"enough is left":              {list{paid, open}, ledger.Totals{Head: 9, Unspent: 5000}, 1, "move the funds"},
		"a transaction is on its way": {list{paid, open}, ledger.Totals{Head: 9, Mempool: 1}, 1, "unconfirmed"},
		"paid after the salvage":      {list{open, paid}, ledger.Totals{Head: 9}, 2, "salvage again"},
		"handed over as unassigned":   {list{open, paid}, ledger.Totals{Head: 9}, 3, ""},
		"another node":                {list{open, paid}, ledger.Totals{}, 0, "no history"},
		"only its own ids wait":       {list{paid, paid, open}, ledger.Totals{Head: 9, Unspent: 1e6}, 1, ""},
		"an unknown id was paid":      {list{paid, paid}, ledger.Totals{Head: 9}, 2, "salvage again"},
		"an unknown id is on its way": {list{paid, paid}, ledger.Totals{Head: 9, Mempool: 1}, 1, "unconfirmed"},
		"another node, and all paid":  {list{paid, paid}, ledger.Totals{}, 0, "no history"},
		"it has paid before":          {list{open, paid, open, paid}, ledger.Totals{Head: 9, Unspent: 1e6}, 2, ""},
	} {
		h := heir{charter: &c, requests: test.requests, totals: test.totals, spends: spends[:test.spends]}
		err := CheckInherited(t.Context(), h, func([]byte) ledger.History { return h }, func(int64) {})
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The old group went on after the salvage, and paid an id that neither the folder nor the records had.
func TestASuccessorWaitsIfItsHandoverLacksTheLastPayment(t *testing.T) {
	c, payee := *chartertest.New(3, 3).Charter, chartertest.New(4, 4).Charter
	c.Predecessor.Address = chartertest.New(2, 2).Charter.Address()
	spend := func(sequence, lockTime uint32) bitcoin.Template {
		return bitcoin.Template{Inputs: make([]bitcoin.Coin, 1), Outputs: []bitcoin.Output{{Script: payee.Wallet().Script(), Amount: 5000}}, Sequence: sequence, LockTime: lockTime}
	}
	known, move := spend(1<<31+2, 0), spend(0, 0)
	paid := client.Result{Status: request.Confirmed, TxID: known.ID().String()}
	paid.Address, paid.Amount = payee.Address(), 5000
	for name, test := range map[string]struct {
		later bitcoin.Template
		waits bool
	}{
		"a payment":              {spend(1<<31+1, 0), true},
		"a payment of version 4": {spend(0, 77), true},
		"a wallet's spend":       {spend(0xfffffffd, 77), false},
		"another wallet":         {spend(0x80000000, 0), false},
	} {
		for _, length := range []uint64{9, 9 * nearTheEnd} {
			c.Predecessor.Requests = length
			h := heir{charter: &c, requests: []client.Result{paid}, totals: ledger.Totals{Head: length}, spends: []bitcoin.Template{known, test.later, move, move}}
			err := CheckInherited(t.Context(), h, func([]byte) ledger.History { return h }, func(int64) {})
			if (err != nil) != test.waits || err != nil && !strings.Contains(err.Error(), "salvage again") {
				t.Errorf("%s, in a history of %d: %v", name, length, err)
			}
		}
	}
}

func TestOnlyAGroupWithNoTagsIsJudgedByAnUntaggedPayment(t *testing.T) {
	c, old, payee := *chartertest.New(3, 3).Charter, chartertest.New(2, 2).Charter, chartertest.New(4, 4).Charter
	c.Predecessor.Address, c.Predecessor.Requests = old.Address(), 1
	spend := func(to *charter.Charter, amount bitcoin.Amount, sequence uint32) bitcoin.Template {
		return bitcoin.Template{Inputs: make([]bitcoin.Coin, 1), Outputs: []bitcoin.Output{{Script: to.Wallet().Script(), Amount: amount}}, Sequence: sequence}
	}
	for name, test := range map[string]struct {
		tag   uint32
		later bitcoin.Template
		waits bool
	}{
		"a late payment":       {0, spend(payee, 6000, 0), true},
		"a consolidation":      {0, spend(old, 6000, 0), false},
		"a wallet's spend":     {0, spend(payee, 6000, 0xfffffffd), false},
		"a theft, after a tag": {1<<31 + 1, spend(payee, 6000, 0), false},
	} {
		for _, count := range []int{1, 2 * nearTheEnd} {
			known, moves := spend(payee, 5000, test.tag), slices.Repeat([]bitcoin.Template{spend(&c, 7000, 0)}, count)
			paid := client.Result{Status: request.Confirmed, TxID: known.ID().String()}
			paid.Address, paid.Amount = payee.Address(), 5000
			spends := slices.Concat([]bitcoin.Template{known}, moves, []bitcoin.Template{test.later}, moves[:1])
			h := heir{charter: &c, requests: []client.Result{paid}, totals: ledger.Totals{Head: uint64(len(spends))}, spends: spends}
			err := CheckInherited(t.Context(), h, func([]byte) ledger.History { return h }, func(int64) {})
			if (err != nil) != test.waits {
				t.Errorf("%s, after %d moves: %v", name, count, err)
			}
		}
	}
}

// The handover has the last payment, so only the search for an unpaid id's address and amount can find an earlier one.
func TestASuccessorWaitsIfAnEarlierPaymentFitsAnUnpaidID(t *testing.T) {
	c, old, payee := *chartertest.New(3, 3).Charter, chartertest.New(2, 2).Charter, chartertest.New(4, 4).Charter
	c.Predecessor.Address, c.Predecessor.Requests = old.Address(), 3
	payment, change := bitcoin.Output{Script: payee.Wallet().Script(), Amount: 5000}, bitcoin.Output{Script: old.Wallet().Script(), Amount: 5000}
	for name, test := range map[string]struct {
		second bitcoin.Output
		owed   *charter.Charter
		waits  bool
	}{"a payment": {payment, payee, true}, "change": {change, old, false}} {
		earlier, last := tagged(payment, test.second), tagged(payment)
		open := client.Result{Status: request.Received}
		open.Address, open.Amount = test.owed.Address(), 5000
		for _, count := range []int{0, 2 * nearTheEnd} {
			spends := slices.Concat([]bitcoin.Template{earlier}, slices.Repeat([]bitcoin.Template{tagged(change)}, count), []bitcoin.Template{last})
			requests := []client.Result{paidBy(earlier, payee), open, paidBy(last, payee)}
			err := heir{charter: &c, requests: requests, spends: spends}.check(t)
			if (err != nil) != test.waits || err != nil && !strings.Contains(err.Error(), earlier.ID().String()+":1") {
				t.Errorf("%s, before %d others: %v", name, count, err)
			}
		}
	}
}

func TestTheLastPaymentIsFoundAtTheEndOfALongHistory(t *testing.T) {
	c, payee := *chartertest.New(3, 3).Charter, chartertest.New(4, 4).Charter
	c.Predecessor.Address, c.Predecessor.Requests = chartertest.New(2, 2).Charter.Address(), 1
	known := tagged(bitcoin.Output{Script: payee.Wallet().Script(), Amount: 5000})
	h := heir{charter: &c, requests: []client.Result{paidBy(known, payee)}, spends: slices.Repeat([]bitcoin.Template{known}, 2*nearTheEnd)}
	if err := h.check(t); err != nil {
		t.Errorf("with every payment: %v", err)
	}
	h.spends = append(h.spends, tagged(bitcoin.Output{Script: payee.Wallet().Script(), Amount: 6000}))
	if err := h.check(t); err == nil || !strings.Contains(err.Error(), "salvage again") {
		t.Errorf("without the last: %v", err)
	}
}

func TestAnUnusedPredecessorNeedsNoHistory(t *testing.T) {
	c := *chartertest.New(3, 3).Charter
	c.Predecessor.Address = chartertest.New(2, 2).Charter.Address()
	if err := (heir{charter: &c}).check(t); err != nil {
		t.Error(err)
	}
}

// check runs [CheckInherited] on a ledger that has only the spends.
func (h heir) check(t *testing.T) error {
	h.totals.Head = uint64(len(h.spends))
	return CheckInherited(t.Context(), h, func([]byte) ledger.History { return h }, func(int64) {})
}

func tagged(outputs ...bitcoin.Output) bitcoin.Template {
	return bitcoin.Template{Inputs: make([]bitcoin.Coin, 1), Outputs: outputs, Sequence: 1<<31 + 1}
}

func paidBy(spend bitcoin.Template, payee *charter.Charter) client.Result {
	r := client.Result{Status: request.Confirmed, TxID: spend.ID().String()}
	r.Address, r.Amount = payee.Address(), 5000
	return r
}
