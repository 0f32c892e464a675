package live

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/audit"
	"quorate/internal/server/api/wire"
)

var group, payee = chartertest.New(5, 7).Charter, chartertest.New(2, 2).Charter

// world is a treasury and its ledger, with one transaction at each position.
type world struct {
	paid      []ledger.Transaction
	requests  []client.Result
	meanwhile func() // runs before each page is listed
	opening   uint64
	successor func() string // asked for the rules
	arrived   []bitcoin.Coin
	delivery  ledger.Delivery
	hidden    int // how many requests at the list's end belong to another requester
	ledger.Ledger
	ledger.Node
}

const amount, fee, funds = 1000, 10, 1_000_000

func (w *world) pay() string {
	t := bitcoin.Template{
		Inputs:  []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{Index: uint32(len(w.paid))}}},
		Outputs: []bitcoin.Output{{Script: payee.Wallet().Script(), Amount: amount}},
	}
	w.paid = append(w.paid, ledger.Transaction{Position: uint64(len(w.paid) + 1), Fee: fee, Raw: t.AppendUnsigned(nil)})
	return t.ID().String()
}

func (w *world) list(status client.Status, txid string) {
	n := len(w.requests) + 1
	w.requests = append(w.requests, client.Result{Number: uint64(n), Requester: "shop", ID: fmt.Sprintf("%03d", n),
		Address: payee.Address(), Amount: amount, Status: status, TxID: txid})
}

func (w *world) Totals(context.Context, []byte) (ledger.Totals, error) {
	return ledger.Totals{Head: uint64(len(w.paid)), Minted: funds, Unspent: funds - bitcoin.Amount(len(w.paid))*(amount+fee)}, nil
}

func (w *world) Transactions(_ context.Context, _ []byte, after, upTo uint64, each func(ledger.Transaction) error) error {
	for _, t := range w.paid[after:upTo] {
		if err := each(t); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) Delivered(context.Context, []byte) (ledger.Delivery, error) {
	return w.delivery, nil
}

func (w *world) Watch(...[]byte) ledger.Ledger { return w }

func (w *world) Follow(_ context.Context, _ ledger.Point, each func(ledger.Update) error) error {
	return each(ledger.Update{Entries: []ledger.Entry{{Deposits: []ledger.Deposit{{Coins: w.arrived}}}}, Current: true})
}

func (w *world) arrive(txid string) {
	id, _ := bitcoin.ParseTxID(txid)
	w.arrived = append(w.arrived, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id}, Amount: amount})
}

func (w *world) sources() Sources {
	c := *group
	c.Opening.Position = w.opening
	return Sources{
		Charter: &c, Ledger: w,
		List: func(_ context.Context, _ uint32, q client.Query) (client.Page, error) {
			if q.After >= wire.MaxPage { // the search for the end, far beyond these few requests
				return client.Page{Next: q.After}, nil
			}
			if w.meanwhile != nil {
				w.meanwhile()
			}
			end := min(int(q.After)+2, len(w.requests))
			page := client.Page{Results: w.requests[q.After:end], Next: uint64(end), More: end < len(w.requests)}
			if !page.More {
				page.Next += uint64(w.hidden)
			}
			return page, nil
		},
		Treasuries: func(context.Context) (map[uint32][]string, error) {
			if w.successor == nil {
				return map[uint32][]string{0: nil}, nil
			}
			return map[uint32][]string{0: client.Rules{Successor: w.successor()}.Successors()}, nil
		},
	}
}

func (w *world) reconcile(t *testing.T) (Report, string) {
	t.Helper()
	var export strings.Builder
	report, err := Run(t.Context(), w.sources(), &export, func(int64) {})
	if err != nil {
		t.Fatal(err)
	}
	return report, export.String()
}

func TestWhatLeftForATreasuryMustHaveArrived(t *testing.T) {
	for _, swept := range []bool{false, true} {
		w := new(world)
		from, first, second := w.sources(), w.pay(), w.pay()
		if w.arrive(first); swept {
			w.successor = payee.Address
		} else {
			from.Others = map[string]ledger.Node{string(payee.Wallet().Script()): w}
			w.list(client.Confirmed, first)
			w.list(client.Confirmed, second)
		}
		report, err := Run(t.Context(), from, nil, func(int64) {})
		if err != nil || len(report.Examples) != 1 || report.Violations[audit.LostFunds] != 1 || !strings.Contains(report.Examples[0], second) {
			t.Errorf("%+v, %v", report, err)
		}
		w.arrive(second)
		if report, err = Run(t.Context(), from, nil, func(int64) {}); err != nil || !report.Passed() {
			t.Errorf("%+v, %v", report, err)
		}
	}
}

// watching is another group's node, which has the payee's address among that group's.
type watching struct {
	*world
	failure error
}

func (watching) Endpoint() string { return "other" }

func (n watching) GroupsAt(_ context.Context, scripts []string) (map[string]string, error) {
	if n.failure != nil {
		return nil, n.failure
	}
	return map[string]string{scripts[0]: string(bitcoin.P2WSH(nil))}, nil
}

func TestWhatLeftForAnotherGroupsDepositAddressMustHaveArrived(t *testing.T) {
	w := new(world)
	from, first, second := w.sources(), w.pay(), w.pay()
	w.list(client.Confirmed, first)
	w.list(client.Confirmed, second)
	w.arrive(first)
	from.Others = map[string]ledger.Node{string(bitcoin.P2WSH(nil)): watching{world: w}}
	report, err := Run(t.Context(), from, nil, func(int64) {})
	if err != nil || report.Violations[audit.LostFunds] != 1 || !strings.Contains(report.Examples[0], second) {
		t.Errorf("%+v, %v", report, err)
	}
	from.Others[string(bitcoin.P2WSH(nil))] = watching{w, ledger.ErrNoAnswer}
	if report, err = Run(t.Context(), from, nil, func(int64) {}); err != nil || len(report.Unchecked) != 1 {
		t.Errorf("with that node down: %+v, %v", report, err)
	}
}

func TestASweepToAnOutsideNodeMustHaveLeftThePayers(t *testing.T) {
	for _, kept := range []bool{false, true} {
		w := &world{successor: payee.Address, delivery: ledger.Delivery{Node: "outside:7400", Kept: kept}}
		w.pay()
		if report, err := Run(t.Context(), w.sources(), nil, func(int64) {}); (err == nil && report.Passed()) == kept {
			t.Errorf("kept %v: %+v, %v", kept, report, err)
		}
	}
}

func TestSpendsBeforeTheOpeningAreNotTheGroups(t *testing.T) {
	w := &world{opening: 1}
	w.pay()
	w.list(client.Confirmed, w.pay())
	if report, _ := w.reconcile(t); !report.Passed() || report.Paid != amount {
		t.Errorf("%+v", report)
	}
}

func TestASweepThatIsApprovedDuringTheRunIsNoViolation(t *testing.T) {
	w := new(world)
	w.successor = func() string { w.pay(); return "" } // just after the rules were read
	if report, _ := w.reconcile(t); !report.Passed() {
		t.Errorf("%+v", report)
	}
}

func TestAListThatLeavesOutRequestsGivesNoVerdict(t *testing.T) {
	w := &world{hidden: 1}
	w.list(client.Confirmed, w.pay())
	w.pay()
	if report, err := Run(t.Context(), w.sources(), nil, func(int64) {}); !errors.Is(err, ErrPartial) {
		t.Errorf("%+v, %v", report, err)
	}
}

func TestPaymentsDuringTheRunAreNoViolation(t *testing.T) {
	w := new(world)
	first := w.pay()
	w.list(client.Confirmed, first)
	w.list(client.Submitted, w.pay()) // the signer lags the ledger
	w.list(client.Refused, "")
	w.list(client.Received, "")
	w.meanwhile = func() { w.list(client.Confirmed, w.pay()) }
	report, export := w.reconcile(t)
	if !report.Passed() || report.Payments != 2 || report.Confirmed != 1 || report.Refused != 1 || report.Open != 6 {
		t.Errorf("%+v", report)
	}
	if want := "\n1,shop,'001," + payee.Address() + ",1000,confirmed," + first + ",,0,,,\n"; !strings.Contains(export, want) {
		t.Errorf("the export lacks %q:\n%s", want, export)
	}
}

func TestPlantedFaultsAreFound(t *testing.T) {
	for kind, plant := range map[audit.Kind]func(*world){
		audit.StrayPayment:  func(w *world) { w.pay(); w.list(client.Refused, "") },
		audit.LostRequest:   func(w *world) { w.list(client.Confirmed, strings.Repeat("ab", 32)) },
		audit.DoublePayment: func(w *world) { w.list(client.Confirmed, w.requests[0].TxID) },
		audit.WrongPayment:  func(w *world) { w.requests[0].Amount++ },
	} {
		w := new(world)
		w.list(client.Confirmed, w.pay())
		plant(w)
		if report, _ := w.reconcile(t); report.Violations[kind] != 1 || len(report.Violations) != 1 {
			t.Errorf("planted %s, found %v", kind, report.Violations)
		}
	}
}

// trio is a world whose nth transaction and request are treasury n's.
type trio struct {
	*world
	short bitcoin.Amount // what treasury 1 lacks, and treasury 2 has too much
}

func (w trio) Books(_ context.Context, _ []byte, each func(uint32, ledger.Totals) error) (err error) {
	for treasury, off := range []bitcoin.Amount{0, -w.short, w.short} {
		err = errors.Join(err, each(uint32(treasury), ledger.Totals{Head: 3, Minted: funds, Unspent: funds - amount - fee + off}))
	}
	return err
}

func TestEachTreasuryIsHeldToItsOwnRequests(t *testing.T) {
	for kind, plant := range map[audit.Kind]func(*trio){
		"":                  func(*trio) {},
		audit.MixedCoins:    func(w *trio) { w.paid[0].Mixed = true },
		audit.MoneyMismatch: func(w *trio) { w.short = 1 },
		audit.WrongPayment:  func(w *trio) { w.paid[1].Treasury, w.paid[2].Treasury = 2, 1 },
	} {
		w := trio{world: new(world)}
		for treasury := range uint32(3) {
			w.list(client.Confirmed, w.pay())
			w.paid[treasury].Treasury, w.requests[treasury].ID = treasury, "the same"
		}
		plant(&w)
		report, err := Run(t.Context(), Sources{
			Charter: group, Ledger: w,
			Treasuries: func(context.Context) (map[uint32][]string, error) { return map[uint32][]string{1: nil, 2: nil}, nil },
			List: func(_ context.Context, treasury uint32, _ client.Query) (client.Page, error) {
				return client.Page{Results: w.requests[treasury:][:1], Next: 3}, nil
			},
		}, nil, func(int64) {})
		if err != nil || report.Confirmed != 2 || report.Passed() != (kind == "") || kind != "" && report.Violations[kind] == 0 {
			t.Errorf("planted %q: %+v, %v", kind, report, err)
		}
	}
}

// Other treasuries leave gaps in every list, so a gap must not hide a stray payment from an operator.
func TestAnOperatorIsToldOfAStrayPaymentDespiteAGap(t *testing.T) {
	w := &world{hidden: 1}
	w.list(client.Confirmed, w.pay())
	w.pay()
	from := w.sources()
	from.SeesAll = true
	if report, err := Run(t.Context(), from, nil, func(int64) {}); err != nil || report.Violations[audit.StrayPayment] != 1 {
		t.Errorf("%+v, %v", report, err)
	}
}

func (w *world) Settle(context.Context) (uint64, error) { return 0, nil }

func TestAFurtherTreasurysSweepMustHaveArrived(t *testing.T) {
	successor := *payee
	successor.Predecessor.Address = group.Address()
	for _, home := range [][]byte{successor.Deriver().Script(bitcoin.Place{Treasury: 1}), group.Deriver().Script(bitcoin.Place{Treasury: 2}), group.Wallet().Script()} {
		w := trio{world: new(world)}
		w.pay()
		w.pay()
		sweep := bitcoin.Template{Inputs: []bitcoin.Coin{{}}, Outputs: []bitcoin.Output{{Script: home, Amount: amount}}}
		w.paid = append(w.paid, ledger.Transaction{Position: 3, Treasury: 1, Fee: fee, Raw: sweep.AppendUnsigned(nil)})
		from := w.sources()
		from.Ledger, from.Listed, from.Others = w, []*charter.Charter{&successor}, map[string]ledger.Node{string(successor.Wallet().Script()): w}
		from.Treasuries = func(context.Context) (map[uint32][]string, error) {
			return map[uint32][]string{1: {bitcoin.FormatAddress(group.Network, home)}}, nil
		}
		for _, lost := range []uint64{1, 0} {
			if report, err := Run(t.Context(), from, nil, func(int64) {}); err != nil || report.Violations[audit.LostFunds] != lost || report.Passed() != (lost == 0) {
				t.Errorf("want %d lost: %+v, %v", lost, report, err)
			}
			w.arrive(sweep.ID().String())
		}
	}
}

func TestAPaymentOfAnInheritedRequestIsAStray(t *testing.T) {
	w := new(world)
	w.list(client.Confirmed, w.pay())
	from := w.sources()
	from.Charter.Predecessor = charter.Predecessor{Address: payee.Address(), Requests: 1}
	if report, err := Run(t.Context(), from, nil, func(int64) {}); err != nil || report.Violations[audit.StrayPayment] != 1 {
		t.Errorf("%+v, %v", report, err)
	}
}
