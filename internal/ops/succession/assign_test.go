package succession

import (
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
)

func TestOnlyBooksThatAgreeWithTheLedgerAndThemselvesSettleAPayment(t *testing.T) {
	at := func(vout uint32) bitcoin.Outpoint { return bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: vout} }
	rent := handover.Content{Script: "landlord", Amount: 7000}
	d := Doubts{
		Payments: []handover.Payment{{Outpoint: at(0), Content: rent}, {Outpoint: at(1), Content: rent}, {Outpoint: at(2), Content: handover.Content{Script: "thief"}}},
		Requests: []request.Record{
			{Number: 1, Requester: "shop", ID: "may", Script: []byte("landlord"), Amount: 7000},
			{Number: 2, Requester: "shop", ID: "june", Script: []byte("landlord"), Amount: 7000},
		},
	}
	books := []Told{{"shop", "may", at(1)}, {"shop", "june", at(0)}, {"shop", "may", at(1)}, {"shop", "settled long ago", at(9)}}
	want := []charter.Assignment{{Payment: at(0), Request: 2}, {Payment: at(1), Request: 1}, {Payment: at(2)}}
	if got, err := d.Settle(books, map[string]bool{"thief": true}); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	if got, err := d.Settle(books[:1], map[string]bool{"landlord": true}); err == nil {
		t.Errorf("June's payment is called foreign, so its id passes for unpaid: %v", got)
	}
	want = []charter.Assignment{{Payment: at(0), Request: charter.Uninherited}}
	if got, err := d.Settle([]Told{{"bank", "may", at(0)}}, nil); err != nil || !slices.Equal(got, want) {
		t.Errorf("another requester's id gives %v, %v", got, err)
	}
	for name, books := range map[string][]Told{
		"one payment for two ids": {{"shop", "may", at(0)}, {"shop", "june", at(0)}},
		"two payments for one id": {{"shop", "may", at(0)}, {"shop", "may", at(1)}},
		"another address":         {{"shop", "may", at(2)}},
		"an unknown id too":       {{"bank", "may", at(0)}, {"shop", "may", at(0)}},
		"an unknown id twice":     {{"bank", "may", at(0)}, {"bank", "may", at(1)}},
	} {
		if got, err := d.Settle(books, nil); err == nil {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
